package dev.piecewise.store.participant;

import dev.piecewise.machine.BrokenPromise;
import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.shard.Reconciliation;
import java.util.List;
import java.util.Optional;

/** A leader's side of a {@link Reconciliation}, which an operator begins after a loss. */
final class ReconciliationHandler {
  private final int shard;
  private final WritePipeline writePipeline;
  private final SlotOwnership slotOwnership;
  private final Keyspace keyspace;
  private final VerifiedRecoveryPoints verifiedRecoveryPoints;
  private final long forcedAt;
  private final PreparedTransactions preparedTransactions;
  private final VoteGarbageCollector voteGarbageCollector;
  private final PartialVoteCollector partialVoteCollector;
  private final SplitSender splitSender;
  private final SplitReceiver splitReceiver;
  private final SplitChildRecovery splitChildRecovery;
  private final OutcomeSearch outcomeSearch;
  private final UncertainOutcomes uncertainOutcomes;

  ReconciliationHandler(
      int shard,
      WritePipeline writePipeline,
      SlotOwnership slotOwnership,
      Keyspace keyspace,
      VerifiedRecoveryPoints verifiedRecoveryPoints,
      long forcedAt,
      PreparedTransactions preparedTransactions,
      VoteGarbageCollector voteGarbageCollector,
      PartialVoteCollector partialVoteCollector,
      SplitSender splitSender,
      SplitReceiver splitReceiver,
      SplitChildRecovery splitChildRecovery,
      OutcomeSearch outcomeSearch,
      UncertainOutcomes uncertainOutcomes) {
    this.shard = shard;
    this.writePipeline = writePipeline;
    this.slotOwnership = slotOwnership;
    this.keyspace = keyspace;
    this.verifiedRecoveryPoints = verifiedRecoveryPoints;
    this.forcedAt = forcedAt;
    this.preparedTransactions = preparedTransactions;
    this.voteGarbageCollector = voteGarbageCollector;
    this.partialVoteCollector = partialVoteCollector;
    this.splitSender = splitSender;
    this.splitReceiver = splitReceiver;
    this.splitChildRecovery = splitChildRecovery;
    this.outcomeSearch = outcomeSearch;
    this.uncertainOutcomes = uncertainOutcomes;
  }

  void take(Reconciliation.Order order, Context context) {
    switch (order) {
      case Reconciliation.Inspect inspect -> inspect(inspect, context);
      case Reconciliation.HandOver(var range) -> splitSender.handOver(range, context);
      case Reconciliation.Adopt(var slots) -> splitChildRecovery.begin(slots, context);
      case Reconciliation.NoteLoss(long name) -> keyspace.noteLoss(name, forcedAt);
      case Reconciliation.FindOutcome find -> search(find, context);
      case Reconciliation.ForceDecision decision -> preparedTransactions.force(decision, context);
      case Reconciliation.MarkGuess guess -> uncertainOutcomes.add(guess);
      case Reconciliation.Reopen _ -> reopen(context);
      case Reconciliation.MarkUncertain _,
          Reconciliation.RaiseFence _,
          Reconciliation.RetractVote _ ->
          throw new BrokenPromise("this order is taken before it comes here");
    }
  }

  private void reopen(Context context) {
    if (!keyspace.fence().closed().isEmpty()) {
      context.mark("reopened its slots");
      keyspace.setFence(keyspace.fence().reopened());
    }
  }

  /** The seal keeps a late part from bringing an id that the search has missed. */
  private void search(Reconciliation.FindOutcome order, Context context) {
    voteGarbageCollector.restoreSeal(order.attempt().stamp() + 1, context);
    outcomeSearch.begin(order, preparedTransactions.idOf(order.attempt()), context);
  }

  private void inspect(Reconciliation.Inspect order, Context context) {
    boolean owner = slotOwnership.ownsAny();
    boolean needsAnotherRound =
        !owner
            || splitSender.isTransferring()
            || preparedTransactions.possibleOrphans(order.forgottenBelow()) > 0;
    // A forced log goes on without a rollback check.
    if (order.round() == 1 || !needsAnotherRound) {
      verifiedRecoveryPoints.invalidateAll();
    } else {
      // Rounds may come faster than the answer that would end the split, or decide the attempt.
      verifiedRecoveryPoints.forgetAnswers();
    }
    if (owner) {
      voteGarbageCollector.restoreSeal(order.forgottenBelow(), context);
      splitSender.checkChild(context);
    }
    writePipeline.sendOnceConfirmed(
        order.reconciler(),
        new Reconciliation.State(
            order.round(),
            shard,
            owner ? Optional.of(slotOwnership.heldSlots()) : Optional.empty(),
            owner ? slotOwnership.splitPoints() : List.of(),
            slotOwnership.rangeStarts(),
            splitReceiver.epoch(),
            splitSender.isTransferring(),
            Math.max(voteGarbageCollector.forgottenBelow(), partialVoteCollector.collectedBelow()),
            preparedTransactions.possibleOrphans(order.forgottenBelow()),
            preparedTransactions.oldestOrphans()));
  }
}
