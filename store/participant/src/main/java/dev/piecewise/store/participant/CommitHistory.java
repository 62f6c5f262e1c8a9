package dev.piecewise.store.participant;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.shard.Subtransaction;
import dev.piecewise.store.participant.ShardRow.CommittedPart;
import java.util.Optional;

/**
 * Records which ids have written here, for as long as their outcomes are kept. If the shard of such
 * an id goes back, this is all that shows its transaction to be applied in part.
 *
 * <p>Only a forced recovery reads it, so the parts that one write commits share a row. The rows are
 * in the order of their ids' latest deadline, and go by ranges. See journal/bug-242-lost-list.md.
 */
final class CommitHistory {
  private final WritePipeline writePipeline;

  /** What the open write has committed, and has no row for yet. */
  private final HistoryRows open = new HistoryRows();

  private boolean isOn;

  CommitHistory(WritePipeline writePipeline) {
    this.writePipeline = writePipeline;
  }

  void turnOn() {
    isOn = true;
  }

  /** A part that lies wholly in its id's slot needs no record: no split can part the two. */
  void add(PendingRequest committed) {
    if (!isOn || !committed.subtransaction.mayWrite()) {
      return;
    }
    Optional<Subtransaction.IdClaim> claim = committed.subtransaction.claim();
    Optional<Bytes> id = committed.transactionId();
    if (id.isEmpty() || (claim.isPresent() && committed.isInOneSlot())) {
      return;
    }
    open.add(
        new CommittedPart(committed.attemptId, id.get(), committed.ownSlots()), writePipeline::put);
  }

  /** A yes alone does not show how its attempt has ended, and most attempts leave no history. */
  void addAbort(PendingRequest aborted) {
    if (isOn) {
      writePipeline.put(
          RowKeys.abortRecord(aborted.attemptId), new ShardRow.AbortRecord(aborted.slots));
    }
  }

  /** Puts what has been added into the open write. */
  void store() {
    open.flush(writePipeline::put);
  }

  void forgetDeadlinesBefore(long millis) {
    if (isOn && millis > 0) {
      writePipeline.deleteRange(RowKeys.historyFrom(0), RowKeys.historyFrom(millis));
    }
  }
}
