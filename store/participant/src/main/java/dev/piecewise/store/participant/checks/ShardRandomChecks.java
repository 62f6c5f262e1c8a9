package dev.piecewise.store.participant.checks;

import static dev.piecewise.store.participant.checks.ParticipantPieces.TIGHT;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.View;
import dev.piecewise.store.contracts.shard.model.AnyCoordinator;
import dev.piecewise.store.contracts.shard.model.AnyCoordinator.Habits;
import dev.piecewise.store.contracts.shard.model.ShardWorkItem;
import dev.piecewise.store.participant.Participant;
import java.util.List;

/** Long random runs of many attempts on shared keys, through crashes and changes of leader. */
final class ShardRandomChecks {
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

  private ShardRandomChecks() {}

  static List<Check> all() {
    return List.of(
        bank(),
        poverty(),
        povertyInAStorm(),
        rivals(),
        longLived(),
        refinement("contention", ShardScenario.of(TIGHT, 2, 1), ShardWorkloads.CONTENTION, 200)
            .reaches("two attempts hold keys", view -> ShardStates.mostUndecided(view) >= 2)
            .reachesMark(
                "wounded a younger holder", "forgot votes", "asked about an abridged vote"),
        refinement("bank", ShardScenario.of(TIGHT, 2, 1, 1), ShardWorkloads.BANK, 100)
            .reachesMark("recovered an undecided attempt", "asked about a forgotten attempt"),
        refinement("surveys", ShardScenario.of(TIGHT, 2, 1), ShardWorkloads.SURVEYS, 100)
            .reaches("everything is answered", ShardRandomChecks::isAnswered),
        refinement("large-values", ShardScenario.of(TIGHT, 2, 1), ShardWorkloads.LARGE_VALUES, 300)
            .invariant("bodies match outlines", ShardStates::bodiesMatchOutlines)
            .reachesMark("fetched a large value", "recovered an undecided attempt"),
        refinement("receipts", ShardScenario.of(TIGHT, 2, 1), ShardWorkloads.RECEIPTS, 200)
            .reachesMark("recovered an undecided attempt", "resolved to commit"),
        refinement("ranges", ShardScenario.of(TIGHT, 2, 1), ShardWorkloads.RANGES, 150)
            .reachesMark("ended a page within a range"),
        largeValuesAreServed(),
        declined(),
        heldVotes(),
        awaitedFunds(),
        fundsAreAnswered(),
        untoldWhileAging(),
        dean(),
        advised(),
        refinement(
                "contention-at-length",
                ShardScenario.of(TIGHT, 2, 1),
                ShardWorkloads.CONTENTION,
                1_000)
            .reachesMark("wounded a younger holder", "forgot votes")
            .onRequest(),
        refinement("bank-at-length", ShardScenario.of(TIGHT, 2, 1, 1), ShardWorkloads.BANK, 1_000)
            .reachesMark("recovered an undecided attempt")
            .onRequest(),
        refinement(
                "surveys-at-length", ShardScenario.of(TIGHT, 2, 1), ShardWorkloads.SURVEYS, 1_000)
            .reaches("everything is answered", ShardRandomChecks::isAnswered)
            .onRequest(),
        agingRefinement().lengthy(),
        anything(),
        inTurn(),
        anythingIsServed(),
        coordinatorsDie(),
        coordinatorsPersist(),
        wide());
  }

  private static Check bank() {
    return keepingBooks(
            ShardScenario.of(TIGHT, 3, 2, 2)
                .allReal("participant.safety.bank", ShardWorkloads.BANK, ERRATIC))
        .reaches("two replicas serve", ShardStates::twoServeOneShard)
        .reaches(
            "three attempts hold keys on a shard", view -> ShardStates.mostUndecided(view) >= 3)
        .reachesMark("resolved to commit", "asked about a forgotten attempt", "overloaded")
        .reachesMark("filled a pack of votes", "found a vote in a pack")
        .drawingSettings()
        .search(Search.deep(STORMY, 2_000, 800));
  }

  /** Few timers and mishaps, or most attempts would be refused before they meet. */
  private static Check poverty() {
    return keepingBooks(
            ShardScenario.of(ParticipantPieces.PLAIN, 1, 1)
                .allReal("participant.safety.poverty", ShardWorkloads.POVERTY, PATIENT))
        .reachesMark("wounded a younger holder", "refused as busy")
        .search(Search.deep(STORMY.timers(6).mishaps(2), 5_000, 300));
  }

  private static Check povertyInAStorm() {
    return keepingBooks(
            ShardScenario.of(TIGHT, 2, 1)
                .allReal("participant.safety.poverty-in-a-storm", ShardWorkloads.POVERTY, THOROUGH))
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
                view ->
                    ShardStates.twoServeOneShard(view)
                        && !view.only(AnyCoordinator.class).hasBegun(),
                toRivals,
                2);
    return ShardScenario.of(ParticipantPieces.PLAIN, 2, 1)
        .allReal("participant.safety.rival-leaders", ShardWorkloads.DEPOSIT_AND_PAY, PATIENT)
        .invariant("money is conserved", ShardStates::moneyIsConserved)
        .reaches("the payment commits", view -> view.only(AnyCoordinator.class).commits() == 1)
        .search(
            Search.deep(calm, 10_000, 100)
                .from("both hold keys", ShardStates::twoReplicasHoldKeys, toBothVoting, 30));
  }

  private static Check longLived() {
    return ShardScenario.of(TIGHT, 2, 1)
        .agingUpTo(Integer.MAX_VALUE)
        .allReal("participant.safety.long-lived", ShardWorkloads.LONG_LIVED, THOROUGH)
        .clockReadings(ShardWorkloads.DEADLINE_MILLIS - 1, ShardWorkloads.DEADLINE_MILLIS + 1)
        .reaches("three crashes", view -> view.crashes() == 3)
        .reachesMark("forgot an id", "forgot a deleted key")
        .drawingSettings()
        .search(Search.deep(STORMY, 1_000, 500));
  }

  private static Check refinement(
      String name, ShardScenario shardScenario, List<ShardWorkItem> errands, int runs) {
    return shardScenario
        .refinement("participant.refines-shard." + name, errands, MEASURED)
        .reaches("three crashes", view -> view.crashes() == 3)
        .drawingSettings()
        .search(Search.deep(STORMY, runs, 400));
  }

  /** Few timers and mishaps again, so that attempts meet. */
  private static Check anything() {
    return ShardScenario.of(TIGHT, 2, 1)
        .refinementBesideReal(
            "participant.refines-shard.anything", ShardWorkloads.ANYTHING_LARGE, HASTY)
        .invariant("bodies match outlines", ShardStates::bodiesMatchOutlines)
        .reachesMark("waited for keys", "wounded a younger holder", "fetched a large value")
        .drawingSettings()
        .search(Search.deep(STORMY.timers(12).mishaps(3), 500, 500));
  }

  /**
   * Elsewhere most requests are sent before any is answered, and so may take effect in any order.
   * Here each must see all that came before it, whichever replica it meets.
   */
  private static Check inTurn() {
    return ShardScenario.of(ParticipantPieces.PLAIN, 2)
        .refinement(
            "participant.refines-shard.in-turn",
            ShardWorkloads.repeated(ShardWorkloads.WRITE_AND_READ),
            IN_TURN)
        .reaches("two replicas serve", ShardStates::twoServeOneShard)
        .search(Search.deep(STORMY.timers(6), 500, 300));
  }

  private static Check anythingIsServed() {
    return ShardScenario.of(TIGHT, 2, 1)
        .allReal("participant.progress.anything", ShardWorkloads.ANYTHING, THOROUGH)
        .patience(10_000)
        .finishes("every request is answered", ShardRandomChecks::isAnswered)
        .finishes("no key stays locked", ShardStates::noKeyIsLocked)
        .reachesMark("waited for keys")
        .drawingSettings()
        .search(Search.deep(STORMY, 300, 300));
  }

  private static Check declined() {
    return ShardScenario.of(ParticipantPieces.PLAIN, 1, 1, 1)
        .refinementBesideReal(
            "participant.refines-shard.declined", ShardWorkloads.DECLINED_AND_READ, PATIENT)
        .reachesMark("waited for keys", "resolved to abort")
        .search(Search.deep(Bounds.standard().timers(3).mishaps(0), 3_000, 100));
  }

  /** Ten shards are the fewest on which an attempt has backup coordinators. */
  private static Check wide() {
    var scenario = ShardScenario.of(ParticipantPieces.PLAIN, 2, 1, 1, 1, 1, 1, 1, 1, 1, 1);
    Search toAllVotes = Search.deep(Bounds.standard().timers(0).mishaps(0), 1_000, 2_000);
    return scenario
        .refinementBesideReal(
            "participant.refines-shard.wide", ShardWorkloads.wide(scenario.map()), MEASURED)
        .reachesMark("announced a decision", "resolved to commit", "resolved to abort")
        .search(
            Search.deep(Bounds.standard().timers(6).mishaps(1), 300, 1_500)
                .from(
                    "every shard holds keys",
                    view ->
                        view.all(Participant.class).stream()
                                .filter(it -> it.status().undecided() > 0)
                                .count()
                            >= scenario.map().owners().size(),
                    toAllVotes,
                    30));
  }

  private static Check heldVotes() {
    return ShardScenario.of(ParticipantPieces.PLAIN, 2, 1)
        .refinementBesideReal(
            "participant.refines-shard.held-votes", ShardWorkloads.TWO_CREDITS_AND_READ, PATIENT)
        .reachesMark("held a vote back", "recovered an undecided attempt")
        .search(Search.deep(Bounds.standard().timers(2).mishaps(1).duplicates(1), 5_000, 120));
  }

  private static Check awaitedFunds() {
    return ShardScenario.of(ParticipantPieces.PLAIN, 2, 1)
        .refinementBesideReal(
            "participant.refines-shard.funds", ShardWorkloads.AWAITED_FUNDS, MEASURED)
        .reachesMark("waited for funds", "reserved funds", "refused a debit that lacks funds")
        .reachesMark("refused a copy of a debit")
        .search(Search.deep(Bounds.standard().timers(3).mishaps(1).duplicates(1), 600, 300));
  }

  private static Check fundsAreAnswered() {
    return ShardScenario.of(ParticipantPieces.ROOMY, 2, 1)
        .allReal("participant.progress.funds", ShardWorkloads.AWAITED_FUNDS, THOROUGH)
        .invariant("nobody is overdrawn", ShardStates::noneOverdrawn)
        .patience(10_000)
        .finishes("every request is answered", ShardRandomChecks::isAnswered)
        .finishes("no key stays locked", ShardStates::noKeyIsLocked)
        .reachesMark("waited for funds", "reserved funds", "refused a copy of a debit")
        .drawingSettings()
        .search(Search.deep(STORMY.timers(12).mishaps(2), 400, 300));
  }

  private static Check untoldWhileAging() {
    int timers = 2;
    return ShardScenario.of(ParticipantPieces.PLAIN, 1, 1)
        .agingUpTo(timers)
        .refinementBesideReal(
            "participant.refines-shard.untold-while-aging",
            ShardWorkloads.CREDIT_AND_READS,
            PATIENT)
        .reachesMark("waited for keys")
        .search(Search.deep(Bounds.standard().timers(timers).mishaps(0), 3_000, 80));
  }

  /** Real peers settle far more often than models, which may. */
  private static Check dean() {
    return ShardScenario.of(TIGHT, 2, 1, 1)
        .refinementBesideReal("participant.refines-shard.dean", ShardWorkloads.BANK, MEASURED)
        .reachesMark("forgot votes on advice")
        .search(Search.deep(STORMY, 100, 600));
  }

  private static Check advised() {
    return ShardScenario.of(TIGHT, 1, 1, 2)
        .refinementOfLast("participant.refines-shard.advised", ShardWorkloads.BANK, MEASURED)
        .reachesMark("forgot votes on advice")
        .search(Search.deep(STORMY, 100, 600));
  }

  private static Check agingRefinement() {
    ShardScenario shardScenario = ShardScenario.of(TIGHT, 2, 1).agingUpTo(LAST_GENERATION + 1);
    return refinement("long-lived", shardScenario, ShardWorkloads.LONG_LIVED, 300)
        .onlyWhile(
            "generation <= " + LAST_GENERATION, it -> ShardStates.generation(it) <= LAST_GENERATION)
        .clockReadings(ShardWorkloads.DEADLINE_MILLIS - 1, ShardWorkloads.DEADLINE_MILLIS + 1);
  }

  private static Check coordinatorsDie() {
    return keepingBooks(
            ShardScenario.of(TIGHT, 2, 2, 2)
                .allReal("participant.progress.coordinators-die", ShardWorkloads.BANK, ERRATIC))
        .patience(10_000)
        .finishes("no key stays locked", ShardStates::noKeyIsLocked)
        .finishes("every vote is forgotten", ShardStates::everyVoteIsForgotten)
        .reachesMark("resolved to commit", "resolved to abort")
        .reachesMark("forgot votes", "forgot votes on advice")
        .search(Search.deep(STORMY, 1_000, 400));
  }

  private static Check coordinatorsPersist() {
    return ShardScenario.of(TIGHT, 2, 2)
        .allReal("participant.progress.coordinators-persist", ShardWorkloads.CONTENTION, THOROUGH)
        .patience(10_000)
        .finishes("every request is answered", ShardRandomChecks::isAnswered)
        .reaches("three crashes", view -> view.crashes() == 3)
        .search(Search.deep(STORMY, 500, 400));
  }

  private static Check largeValuesAreServed() {
    return ShardScenario.of(TIGHT, 2, 1)
        .allReal("participant.progress.large-values", ShardWorkloads.LARGE_VALUES, THOROUGH)
        .invariant("bodies match outlines", ShardStates::bodiesMatchOutlines)
        .patience(10_000)
        .finishes("every request is answered", ShardRandomChecks::isAnswered)
        .reachesMark("fetched a large value", "recovered an undecided attempt")
        .drawingSettings()
        .search(Search.deep(STORMY, 1_000, 300));
  }

  private static Check keepingBooks(Check check) {
    return check
        .invariant("nobody is overdrawn", ShardStates::noneOverdrawn)
        .invariant("money is conserved", ShardStates::moneyIsConserved)
        .reaches("three crashes", view -> view.crashes() == 3);
  }

  private static boolean isAnswered(View view) {
    return view.only(AnyCoordinator.class).isAnswered();
  }
}
