package dev.piecewise.store.participant.checks;

import static dev.piecewise.store.participant.checks.Participants.TIGHT;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.View;
import dev.piecewise.store.contracts.shard.model.AnyCoordinator;
import dev.piecewise.store.contracts.shard.model.AnyCoordinator.Habits;
import dev.piecewise.store.contracts.shard.model.Errand;
import java.util.List;

/** Long random runs of many attempts on shared keys, through crashes and changes of leader. */
final class DeepChecks {
  private static final Habits ERRATIC = new Habits(3, true, false, Integer.MAX_VALUE);
  private static final Habits PATIENT = new Habits(2, false, false, Integer.MAX_VALUE);
  private static final Habits HASTY = new Habits(2, true, false, 4);
  private static final Habits IN_TURN = new Habits(2, false, true, 1);
  private static final Habits THOROUGH = new Habits(2, false, true, Integer.MAX_VALUE);

  /**
   * Any unanswered attempt may have its vote in the model, so a refinement check has to keep their
   * number down. Attempts that are answered and still hold their keys do not count.
   */
  private static final Habits MEASURED = new Habits(2, false, true, 2);

  private static final Bounds STORMY =
      Bounds.standard().crashes(3).damagedDisks(1).duplicates(18).mishaps(8);

  private static final int LAST_GENERATION = 3;

  private DeepChecks() {}

  static List<Check> all() {
    return List.of(
        bank(),
        poverty(),
        povertyInAStorm(),
        rivals(),
        longLived(),
        refinement("contention", Cluster.of(TIGHT, 2, 1), Workloads.CONTENTION, 200)
            .reaches("two attempts hold keys", view -> Books.mostUndecided(view) >= 2)
            .reachesMark(
                "wounded a younger holder", "forgot votes", "asked about an abridged vote"),
        refinement("bank", Cluster.of(TIGHT, 2, 1, 1), Workloads.BANK, 100)
            .reachesMark("recovered an undecided attempt", "asked about a forgotten attempt"),
        refinement("surveys", Cluster.of(TIGHT, 2, 1), Workloads.SURVEYS, 100)
            .reaches("everything is answered", DeepChecks::isAnswered),
        refinement("large-values", Cluster.of(TIGHT, 2, 1), Workloads.LARGE_VALUES, 300)
            .invariant("bodies match outlines", Books::bodiesMatchOutlines)
            .reachesMark("fetched a large value", "recovered an undecided attempt"),
        largeValuesAreServed(),
        declined(),
        heldVotes(),
        untoldWhileAging(),
        dean(),
        advised(),
        refinement("contention-at-length", Cluster.of(TIGHT, 2, 1), Workloads.CONTENTION, 1_000)
            .reachesMark("wounded a younger holder", "forgot votes")
            .onRequest(),
        refinement("bank-at-length", Cluster.of(TIGHT, 2, 1, 1), Workloads.BANK, 1_000)
            .reachesMark("recovered an undecided attempt")
            .onRequest(),
        refinement("surveys-at-length", Cluster.of(TIGHT, 2, 1), Workloads.SURVEYS, 1_000)
            .reaches("everything is answered", DeepChecks::isAnswered)
            .onRequest(),
        agingRefinement().lengthy(),
        anything(),
        inTurn(),
        anythingIsServed(),
        coordinatorsDie(),
        coordinatorsPersist());
  }

  private static Check bank() {
    return keepingBooks(
            Cluster.of(TIGHT, 3, 2, 2).allReal("participant.safety.bank", Workloads.BANK, ERRATIC))
        .reaches("two replicas serve", Books::twoServeOneShard)
        .reaches("three attempts hold keys on a shard", view -> Books.mostUndecided(view) >= 3)
        .reachesMark("resolved to commit", "asked about a forgotten attempt", "overloaded")
        .search(Search.deep(STORMY, 2_000, 800));
  }

  /** Few timers and mishaps, or most attempts would be refused before they meet. */
  private static Check poverty() {
    return keepingBooks(
            Cluster.of(Participants.PLAIN, 1, 1)
                .allReal("participant.safety.poverty", Workloads.POVERTY, PATIENT))
        .reachesMark("wounded a younger holder", "refused as busy")
        .search(Search.deep(STORMY.timers(6).mishaps(2), 5_000, 300));
  }

  private static Check povertyInAStorm() {
    return keepingBooks(
            Cluster.of(TIGHT, 2, 1)
                .allReal("participant.safety.poverty-in-a-storm", Workloads.POVERTY, THOROUGH))
        .reachesMark("wounded a younger holder", "refused as busy")
        .search(Search.deep(STORMY, 2_000, 400));
  }

  /**
   * A deposed leader soon learns of it in a random run, so this one is staged: first two replicas
   * serve before anything is sent, then both vote on the same attempt, then anything may happen.
   */
  private static Check rivals() {
    Bounds calm = Bounds.standard().timers(0).mishaps(0);
    Search toRivals = Search.deep(calm.mishaps(1).inFlight(1), 100_000, 30);
    Search toBothVoting =
        Search.deep(calm, 100_000, 60)
            .from(
                "two replicas serve",
                view -> Books.twoServeOneShard(view) && !view.only(AnyCoordinator.class).hasBegun(),
                toRivals,
                2);
    return Cluster.of(Participants.PLAIN, 2, 1)
        .allReal("participant.safety.rival-leaders", Workloads.DEPOSIT_AND_PAY, PATIENT)
        .invariant("money is conserved", Books::moneyIsConserved)
        .reaches("the payment commits", view -> view.only(AnyCoordinator.class).commits() == 1)
        .search(
            Search.deep(calm, 10_000, 100)
                .from("both hold keys", Books::twoReplicasHoldKeys, toBothVoting, 30));
  }

  private static Check longLived() {
    return Cluster.of(TIGHT, 2, 1)
        .agingUpTo(Integer.MAX_VALUE)
        .allReal("participant.safety.long-lived", Workloads.LONG_LIVED, THOROUGH)
        .clockReadings(Workloads.DEADLINE_MILLIS - 1, Workloads.DEADLINE_MILLIS + 1)
        .reaches("three crashes", view -> view.crashes() == 3)
        .reachesMark("forgot an id", "forgot a deleted key")
        .search(Search.deep(STORMY, 1_000, 500));
  }

  private static Check refinement(String name, Cluster cluster, List<Errand> errands, int runs) {
    return cluster
        .refinement("participant.refines-shard." + name, errands, MEASURED)
        .reaches("three crashes", view -> view.crashes() == 3)
        .search(Search.deep(STORMY, runs, 400));
  }

  /** Few timers and mishaps again, so that attempts meet. */
  private static Check anything() {
    return Cluster.of(TIGHT, 2, 1)
        .refinementBesideReal("participant.refines-shard.anything", Workloads.ANYTHING_LARGE, HASTY)
        .invariant("bodies match outlines", Books::bodiesMatchOutlines)
        .reachesMark("waited for keys", "wounded a younger holder", "fetched a large value")
        .search(Search.deep(STORMY.timers(12).mishaps(3), 500, 500));
  }

  /**
   * Elsewhere most requests are sent before any is answered, and so may take effect in any order.
   * Here each must see all that came before it, whichever replica it meets.
   */
  private static Check inTurn() {
    return Cluster.of(Participants.PLAIN, 2)
        .refinement(
            "participant.refines-shard.in-turn",
            Workloads.repeated(Workloads.WRITE_AND_READ),
            IN_TURN)
        .reaches("two replicas serve", Books::twoServeOneShard)
        .search(Search.deep(STORMY.timers(6), 500, 300));
  }

  private static Check anythingIsServed() {
    return Cluster.of(TIGHT, 2, 1)
        .allReal("participant.progress.anything", Workloads.ANYTHING, THOROUGH)
        .patience(10_000)
        .finishes("every request is answered", DeepChecks::isAnswered)
        .finishes("no key stays locked", Books::noKeyIsLocked)
        .reachesMark("waited for keys")
        .search(Search.deep(STORMY, 300, 300));
  }

  private static Check declined() {
    return Cluster.of(Participants.PLAIN, 1, 1, 1)
        .refinementBesideReal(
            "participant.refines-shard.declined", Workloads.DECLINED_AND_READ, PATIENT)
        .reachesMark("waited for keys", "resolved to abort")
        .search(Search.deep(Bounds.standard().timers(3).mishaps(0), 3_000, 100));
  }

  private static Check heldVotes() {
    return Cluster.of(Participants.PLAIN, 2, 1)
        .refinementBesideReal(
            "participant.refines-shard.held-votes", Workloads.TWO_CREDITS_AND_READ, PATIENT)
        .reachesMark("held a vote back", "recovered an undecided attempt")
        .search(Search.deep(Bounds.standard().timers(2).mishaps(1).duplicates(1), 5_000, 120));
  }

  private static Check untoldWhileAging() {
    int timers = 2;
    return Cluster.of(Participants.PLAIN, 1, 1)
        .agingUpTo(timers)
        .refinementBesideReal(
            "participant.refines-shard.untold-while-aging", Workloads.CREDIT_AND_READS, PATIENT)
        .reachesMark("waited for keys")
        .search(Search.deep(Bounds.standard().timers(timers).mishaps(0), 3_000, 80));
  }

  /** Real fellows settle far more often than models, which may. */
  private static Check dean() {
    return Cluster.of(TIGHT, 2, 1, 1)
        .refinementBesideReal("participant.refines-shard.dean", Workloads.BANK, MEASURED)
        .reachesMark("forgot votes on advice")
        .search(Search.deep(STORMY, 100, 600));
  }

  private static Check advised() {
    return Cluster.of(TIGHT, 1, 1, 2)
        .refinementOfLast("participant.refines-shard.advised", Workloads.BANK, MEASURED)
        .reachesMark("forgot votes on advice")
        .search(Search.deep(STORMY, 100, 600));
  }

  private static Check agingRefinement() {
    Cluster cluster = Cluster.of(TIGHT, 2, 1).agingUpTo(LAST_GENERATION + 1);
    return refinement("long-lived", cluster, Workloads.LONG_LIVED, 300)
        .onlyWhile(
            "generation <= " + LAST_GENERATION, it -> Books.generation(it) <= LAST_GENERATION)
        .clockReadings(Workloads.DEADLINE_MILLIS - 1, Workloads.DEADLINE_MILLIS + 1);
  }

  private static Check coordinatorsDie() {
    return keepingBooks(
            Cluster.of(TIGHT, 2, 2, 2)
                .allReal("participant.progress.coordinators-die", Workloads.BANK, ERRATIC))
        .patience(10_000)
        .finishes("no key stays locked", Books::noKeyIsLocked)
        .finishes("every vote is forgotten", Books::everyVoteIsForgotten)
        .reachesMark("resolved to commit", "resolved to abort")
        .reachesMark("forgot votes", "forgot votes on advice")
        .search(Search.deep(STORMY, 1_000, 400));
  }

  private static Check coordinatorsPersist() {
    return Cluster.of(TIGHT, 2, 2)
        .allReal("participant.progress.coordinators-persist", Workloads.CONTENTION, THOROUGH)
        .patience(10_000)
        .finishes("every request is answered", DeepChecks::isAnswered)
        .reaches("three crashes", view -> view.crashes() == 3)
        .search(Search.deep(STORMY, 500, 400));
  }

  private static Check largeValuesAreServed() {
    return Cluster.of(TIGHT, 2, 1)
        .allReal("participant.progress.large-values", Workloads.LARGE_VALUES, THOROUGH)
        .invariant("bodies match outlines", Books::bodiesMatchOutlines)
        .patience(10_000)
        .finishes("every request is answered", DeepChecks::isAnswered)
        .reachesMark("fetched a large value", "recovered an undecided attempt")
        .search(Search.deep(STORMY, 1_000, 300));
  }

  private static Check keepingBooks(Check check) {
    return check
        .invariant("nobody is overdrawn", Books::noneOverdrawn)
        .invariant("money is conserved", Books::moneyIsConserved)
        .reaches("three crashes", view -> view.crashes() == 3);
  }

  private static boolean isAnswered(View view) {
    return view.only(AnyCoordinator.class).isAnswered();
  }
}
