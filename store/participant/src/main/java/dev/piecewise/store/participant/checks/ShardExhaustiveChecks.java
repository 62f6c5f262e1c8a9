package dev.piecewise.store.participant.checks;

import static dev.piecewise.store.participant.checks.ParticipantPieces.PLAIN;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Search;
import dev.piecewise.store.contracts.shard.model.AnyCoordinator;
import dev.piecewise.store.contracts.shard.model.AnyCoordinator.Habits;
import dev.piecewise.store.contracts.shard.model.ShardWorkItem;
import java.util.List;

/** Every state of a few small situations, each chosen for one mechanism. */
final class ShardExhaustiveChecks {
  private static final Habits ONCE = new Habits(1, false, false, Integer.MAX_VALUE);
  private static final Bounds CALM = Bounds.standard().mishaps(0).timers(0);

  private ShardExhaustiveChecks() {}

  static List<Check> all() {
    return List.of(
        twoConflicting("two-conflicting", 1, CALM.inFlight(2)),
        twoConflicting("two-conflicting-failover", 2, CALM.mishaps(1).inFlight(2).queued(3))
            .lengthy(),
        twoDebits(),
        besideModel(),
        declined().lengthy(),
        pipeline(),
        staleLeader(),
        largeReplaced(),
        aging("late-retry", ShardWorkloads.LATE_RETRY).reachesMark("forgot an id"),
        aging("held-up-copy", ShardWorkloads.HELD_UP_COPY)
            .invariant(
                "a copy that was held up is not applied", ShardStates::atMostOneCoinIsDeposited)
            .reachesMark("kept an id for ever"),
        aging("long-watch", ShardWorkloads.LONG_WATCH).reachesMark("forgot a deleted key"),
        expiry("expiry", ShardWorkloads.EXPIRING),
        expiry("undated-expiry", ShardWorkloads.EXPIRING_UNDATED),
        abandonedAttempt());
  }

  private static Check twoConflicting(String name, int replicas, Bounds bounds) {
    return ShardScenario.of(PLAIN, replicas, 1)
        .withInstantFetchers()
        .allReal("participant.safety." + name, ShardWorkloads.TWO_CONFLICTING, ONCE)
        .invariant("money is conserved", ShardStates::moneyIsConserved)
        .reaches("both commit", view -> view.only(AnyCoordinator.class).commits() == 2)
        .reachesMark("wounded a younger holder", "refused a waiter on request")
        .search(Search.exhaustive(bounds));
  }

  private static Check twoDebits() {
    return ShardScenario.of(PLAIN, 1, 1)
        .refinementBesideReal(
            "participant.refines-shard.two-debits", ShardWorkloads.TWO_DEBITS, ONCE)
        .reachesMark("waited for keys", "wounded a younger holder", "resolved to commit")
        .search(Search.exhaustive(CALM.inFlight(2).queued(3)));
  }

  /** The model asks without end, so only the participant's own limit keeps its queues short. */
  private static Check besideModel() {
    return ShardScenario.of(ParticipantPieces.plain(1), 1, 1)
        .refinement("participant.refines-shard.resolution", ShardWorkloads.ONE_TRANSFER, ONCE)
        .reachesMark("resolved to commit", "resolved to abort", "refused an attempt unseen")
        .search(Search.exhaustive(CALM.timers(1).inFlight(2).queued(2)));
  }

  private static Check declined() {
    return ShardScenario.of(PLAIN, 1, 1, 1)
        .refinementBesideReal(
            "participant.refines-shard.declined-everywhere", ShardWorkloads.DECLINED_AND_READ, ONCE)
        .reachesMark("waited for keys", "resolved to abort")
        .search(Search.exhaustive(CALM.timers(1).inFlight(2).queued(2)));
  }

  private static Check pipeline() {
    return ShardScenario.of(PLAIN, 1)
        .refinement("participant.refines-shard.pipeline", ShardWorkloads.THREE_IN_A_ROW, ONCE)
        .reaches("all are answered", view -> view.only(AnyCoordinator.class).isAnswered())
        .search(Search.exhaustive(CALM.crashes(1).inFlight(2).queued(3)));
  }

  private static Check staleLeader() {
    return ShardScenario.of(PLAIN, 2)
        .refinement("participant.refines-shard.stale-leader", ShardWorkloads.WRITE_AND_READ, ONCE)
        .reaches("two replicas serve", ShardStates::twoServeOneShard)
        .reachesMark("answered from the record")
        .search(Search.exhaustive(CALM.mishaps(1).crashes(1).duplicates(1).inFlight(1).queued(2)));
  }

  private static Check largeReplaced() {
    return ShardScenario.of(PLAIN, 1)
        .refinement("participant.refines-shard.large-replaced", ShardWorkloads.LARGE_REPLACED, ONCE)
        .invariant("bodies match outlines", ShardStates::bodiesMatchOutlines)
        .reachesMark("fetched a large value")
        .search(Search.exhaustive(CALM.inFlight(2).queued(3)));
  }

  /** Two generations must pass before anything is forgotten, and a patrol writes it down. */
  private static Check aging(String name, List<ShardWorkItem> errands) {
    int timers = 3;
    return ShardScenario.of(PLAIN, 1)
        .agingUpTo(timers)
        .refinement("participant.refines-shard." + name, errands, ONCE)
        .clockReadings(ShardWorkloads.DEADLINE_MILLIS - 1, ShardWorkloads.DEADLINE_MILLIS + 1)
        .search(Search.exhaustive(CALM.timers(timers).inFlight(2).queued(3)));
  }

  /** The leader may be deposed, or crash, between raising the bound and committing it. */
  private static Check expiry(String name, List<ShardWorkItem> errands) {
    return ShardScenario.of(PLAIN, 2)
        .refinement("participant.refines-shard." + name, errands, ONCE)
        .clockReadings(ShardWorkloads.DEADLINE_MILLIS + 1)
        .reachesMark("expired a deadline")
        .search(Search.exhaustive(CALM.mishaps(1).crashes(1).inFlight(2).queued(2)));
  }

  private static Check abandonedAttempt() {
    return ShardScenario.of(PLAIN, 2, 1)
        .withInstantFetchers()
        .allReal("participant.progress.abandoned-attempt", ShardWorkloads.ONE_TRANSFER, ONCE)
        .invariant("money is conserved", ShardStates::moneyIsConserved)
        .patience(10_000)
        .finishes("no key stays locked", ShardStates::noKeyIsLocked)
        .reachesMark("recovered an undecided attempt", "resolved to commit", "resolved to abort")
        .search(Search.exhaustive(CALM.crashes(1).timers(1).inFlight(2).queued(3)));
  }
}
