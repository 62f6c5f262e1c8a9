package dev.piecewise.store.participant;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Disk;
import dev.piecewise.store.contracts.shard.Reconciliation;
import dev.piecewise.store.contracts.table.Table;
import java.util.List;
import java.util.Optional;

/**
 * Scans the ids of one slot for the outcome that an attempt wrote. Outcomes are kept far longer
 * than votes, so this is often the only proof left that an attempt committed.
 */
final class OutcomeSearch {
  private final long leadership;
  private final WritePipeline writePipeline;
  private final SlotOwnership slotOwnership;
  private final int pageRows;

  /** Null unless the table is being asked. Other requests are dropped meanwhile, and resent. */
  private Reconciliation.FindOutcome request;

  /** The attempt's id, if it held keys here when the search began. */
  private Optional<Bytes> heldId = Optional.empty();

  OutcomeSearch(
      long leadership, WritePipeline writePipeline, SlotOwnership slotOwnership, int pageRows) {
    this.leadership = leadership;
    this.writePipeline = writePipeline;
    this.slotOwnership = slotOwnership;
    this.pageRows = pageRows;
  }

  void begin(Reconciliation.FindOutcome order, Optional<Bytes> held, Context context) {
    if (request == null && slotOwnership.owns(order.slot())) {
      request = order;
      heldId = held;
      scanFrom(RowKeys.idsIn(order.slot()).from(), context);
    }
  }

  void scanned(List<Disk.Row> page, Context context) {
    Optional<Bytes> id =
        page.stream()
            .filter(row -> ((ShardRow.OutcomeRecord) row.value()).isFrom(request.attempt()))
            .map(row -> RowKeys.keyIn(row.key()))
            .findFirst();
    if (id.isEmpty() && page.size() == pageRows) {
      scanFrom(RowKeys.after(page.getLast().key()), context);
      return;
    }
    // A split may have taken the rows away during the scan.
    if (slotOwnership.owns(request.slot())) {
      var evidence =
          new Reconciliation.Evidence(
              request.attempt(), request.slot(), id.or(() -> heldId), id.isPresent());
      writePipeline.sendOnceConfirmed(request.reconciler(), evidence);
    }
    request = null;
    heldId = Optional.empty();
  }

  private void scanFrom(Bytes row, Context context) {
    Bytes end = RowKeys.idsIn(request.slot()).to();
    writePipeline.sendOnceDurable(
        context.self(Table.REPLICA),
        new Table.Scan(leadership, ReadPurpose.OUTCOMES.id(), row, end, pageRows));
  }
}
