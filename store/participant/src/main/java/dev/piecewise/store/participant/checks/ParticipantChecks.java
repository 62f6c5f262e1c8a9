package dev.piecewise.store.participant.checks;

import static dev.piecewise.store.participant.checks.Participants.PLAIN;
import static dev.piecewise.store.participant.checks.Participants.TIGHT;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.Suite;
import dev.piecewise.checker.View;
import dev.piecewise.store.contracts.shard.model.AnyCoordinator;
import dev.piecewise.store.contracts.shard.model.AnyCoordinator.Habits;
import java.util.List;

/** The participant is safe, does only what the shard model allows, and leaves no key locked. */
public final class ParticipantChecks implements Suite {
  private static final Habits ONCE = new Habits(1, false, false);
  private static final Habits TWICE = new Habits(2, false, false);
  private static final Habits ERRATIC = new Habits(3, true, false);
  private static final Habits PERSISTENT = new Habits(1, false, true);

  private static final Bounds CALM = Bounds.standard().mishaps(0).timers(0);
  private static final Bounds STORMY =
      Bounds.standard().crashes(3).damagedDisks(1).duplicates(6).mishaps(8);

  private static final int LAST_GENERATION = 4;

  @Override
  public List<Check> checks() {
    return List.of(
        twoConflicting(),
        twoDebits(),
        staleLeader(),
        abandonedAttempt(),
        bank(),
        contention(),
        bankRefinement(),
        surveys(),
        aging(),
        noKeyStaysLocked(),
        everythingIsAnswered());
  }

  private static Check twoConflicting() {
    return Cluster.of(PLAIN, 1, 1)
        .allReal("participant.safety.two-conflicting", Workloads.TWO_CONFLICTING, ONCE)
        .invariant("money is conserved", Books::moneyIsConserved)
        .reaches("both commit", view -> commits(view) == 2)
        .reachesMark("wounded a younger holder", "refused a waiter on request")
        .search(Search.exhaustive(CALM.inFlight(2)));
  }

  private static Check twoDebits() {
    return Cluster.of(PLAIN, 1, 1)
        .refinement("participant.refines-shard.two-debits", Workloads.TWO_DEBITS, ONCE)
        .reachesMark("waited for keys", "wounded a younger holder")
        .search(Search.exhaustive(CALM.inFlight(2)));
  }

  private static Check staleLeader() {
    return Cluster.of(PLAIN, 2)
        .refinement("participant.refines-shard.stale-leader", Workloads.WRITE_AND_READ, TWICE)
        .reaches("two replicas serve", Books::twoServeOneShard)
        .reachesMark("answered from the record")
        .search(Search.exhaustive(CALM.mishaps(1).crashes(1).inFlight(1)));
  }

  private static Check abandonedAttempt() {
    return Cluster.of(PLAIN, 2, 1)
        .allReal("participant.progress.abandoned-attempt", Workloads.ONE_TRANSFER, ONCE)
        .invariant("money is conserved", Books::moneyIsConserved)
        .finishes("no key stays locked", Books::noKeyIsLocked)
        .reachesMark("recovered an undecided attempt", "resolved to commit", "resolved to abort")
        .search(Search.exhaustive(CALM.crashes(1).timers(1).inFlight(2)));
  }

  private static Check bank() {
    return Cluster.of(TIGHT, 3, 2, 2)
        .allReal("participant.safety.bank", Workloads.BANK, ERRATIC)
        .invariant("nobody is overdrawn", Books::noneOverdrawn)
        .invariant("money is conserved", Books::moneyIsConserved)
        .reaches("three crashes", view -> view.crashes() == 3)
        .reaches("two replicas serve", Books::twoServeOneShard)
        .reaches("three attempts hold keys on a shard", view -> Books.mostUndecided(view) >= 3)
        .reachesMark("resolved to commit", "asked about a forgotten attempt")
        .search(Search.deep(STORMY, 2_000, 800));
  }

  private static Check contention() {
    return Cluster.of(TIGHT, 2, 1)
        .refinement("participant.refines-shard.contention", Workloads.CONTENTION, ERRATIC)
        .reaches("three crashes", view -> view.crashes() == 3)
        .reaches("two attempts hold keys", view -> Books.mostUndecided(view) >= 2)
        .reachesMark("wounded a younger holder", "refused as busy", "overloaded", "forgot votes")
        .search(Search.deep(STORMY, 1_000, 400));
  }

  private static Check bankRefinement() {
    return Cluster.of(TIGHT, 2, 1, 1)
        .refinement("participant.refines-shard.bank", Workloads.BANK, ERRATIC)
        .reaches("three crashes", view -> view.crashes() == 3)
        .reachesMark("recovered an undecided attempt", "asked about a forgotten attempt")
        .search(Search.deep(STORMY, 1_000, 500));
  }

  private static Check surveys() {
    return Cluster.of(TIGHT, 2, 1)
        .refinement("participant.refines-shard.surveys", Workloads.SURVEYS, ERRATIC)
        .reaches("three crashes", view -> view.crashes() == 3)
        .reaches("everything is answered", ParticipantChecks::isAnswered)
        .search(Search.deep(STORMY, 1_000, 300));
  }

  private static Check aging() {
    return Cluster.of(TIGHT, 2, 1)
        .agingUpTo(LAST_GENERATION)
        .refinement("participant.refines-shard.aging", Workloads.LONG_LIVED, ERRATIC)
        .onlyWhile("generation < " + LAST_GENERATION, it -> Books.generation(it) < LAST_GENERATION)
        .clockReadings(Workloads.DEADLINE_MILLIS - 1, Workloads.DEADLINE_MILLIS + 1)
        .reachesMark("forgot an id", "forgot a deleted key")
        .search(Search.deep(STORMY, 1_000, 300));
  }

  private static Check noKeyStaysLocked() {
    return Cluster.of(TIGHT, 2, 2, 2)
        .allReal("participant.progress.coordinators-die", Workloads.BANK, ERRATIC)
        .finishes("no key stays locked", Books::noKeyIsLocked)
        .finishes("every vote is forgotten", Books::everyVoteIsForgotten)
        .reaches("three crashes", view -> view.crashes() == 3)
        .reachesMark("resolved to commit", "resolved to abort", "forgot votes")
        .search(Search.deep(STORMY, 300, 400));
  }

  private static Check everythingIsAnswered() {
    return Cluster.of(TIGHT, 2, 2)
        .allReal("participant.progress.coordinators-persist", Workloads.CONTENTION, PERSISTENT)
        .finishes("every request is answered", ParticipantChecks::isAnswered)
        .reaches("three crashes", view -> view.crashes() == 3)
        .search(Search.deep(STORMY.inFlight(30), 300, 300));
  }

  private static long commits(View view) {
    return view.only(AnyCoordinator.class).commits();
  }

  private static boolean isAnswered(View view) {
    return view.only(AnyCoordinator.class).isAnswered();
  }
}
