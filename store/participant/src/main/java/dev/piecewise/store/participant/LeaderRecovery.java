package dev.piecewise.store.participant;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.table.Table;
import java.util.ArrayList;
import java.util.List;

/** Reads what earlier leaders have left. Nothing is served until all their locks are held again. */
final class LeaderRecovery {
  private final long reign;
  private final WritePipeline writePipeline;
  private final SlotOwnership slotOwnership;
  private final SplitCheckpoint splitCheckpoint;
  private final Keyspace keyspace;
  private final ShardAdmission shardAdmission;
  private final long forcedAt;
  private final SplitReceiver splitReceiver;
  private final SplitChildRecovery splitChildRecovery;
  private final boolean hasUpkeep;

  /** Whether the table must be mended before anything is recovered from it. */
  private boolean torn;

  private boolean undecidedScanned;
  private int recoveriesLeft;

  LeaderRecovery(
      long reign,
      WritePipeline writePipeline,
      SlotOwnership slotOwnership,
      SplitCheckpoint splitCheckpoint,
      Keyspace keyspace,
      ShardAdmission shardAdmission,
      long forcedAt,
      SplitReceiver splitReceiver,
      SplitChildRecovery splitChildRecovery,
      boolean hasUpkeep) {
    this.reign = reign;
    this.writePipeline = writePipeline;
    this.slotOwnership = slotOwnership;
    this.splitCheckpoint = splitCheckpoint;
    this.keyspace = keyspace;
    this.shardAdmission = shardAdmission;
    this.forcedAt = forcedAt;
    this.splitReceiver = splitReceiver;
    this.splitChildRecovery = splitChildRecovery;
    this.hasUpkeep = hasUpkeep;
  }

  void begin(Context context) {
    firstQueries().forEach(query -> context.send(context.self(Table.REPLICA), query));
  }

  /** The table is about to own slots, and is then like that of a shard whose leader has died. */
  void beginAgain(Context context) {
    undecidedScanned = false;
    firstQueries().forEach(it -> writePipeline.sendOnceDurable(context.self(Table.REPLICA), it));
  }

  void onTorn() {
    torn = true;
  }

  boolean isDone() {
    return undecidedScanned && recoveriesLeft == 0;
  }

  /** Takes the rows of the undecided attempts, and returns the tasks that hold their keys again. */
  List<RowTask.Recovery> recoverUndecided(List<Disk.Row> rows, Context context) {
    Require.that(!undecidedScanned, "a table is scanned once for each recovery");
    if (torn) {
      torn = false;
      splitCheckpoint.drop();
      if (slotOwnership.ownsAny()) {
        splitChildRecovery.mend(context);
        return List.of();
      }
      splitReceiver.onTorn();
      writePipeline.delete(Table.TORN);
    }
    undecidedScanned = true;
    if (!slotOwnership.ownsAny()) {
      return List.of();
    }
    keyspace.noteForced(forcedAt);
    recoveriesLeft = rows.size();
    var recoveries = new ArrayList<RowTask.Recovery>();
    for (Disk.Row row : rows) {
      var prepared = (ShardRow.Prepared) row.value();
      PendingRequest pendingRequest = PendingRequest.of(prepared);
      shardAdmission.begin(pendingRequest);
      recoveries.add(new RowTask.Recovery(pendingRequest, prepared, RowKeys.seatIn(row.key())));
    }
    return recoveries;
  }

  void onAttemptRecovered() {
    Require.that(recoveriesLeft > 0, "each undecided attempt is recovered once");
    recoveriesLeft--;
  }

  private List<Table.Request> firstQueries() {
    var summary = new ArrayList<>(RowKeys.SUMMARY);
    if (hasUpkeep) {
      summary.addAll(RowKeys.UPKEEP);
    }
    return List.of(
        new Table.Read(reign, ReadPurpose.SUMMARY.id(), summary),
        new Table.Scan(
            reign,
            ReadPurpose.UNDECIDED.id(),
            RowKeys.UNDECIDED_FROM,
            RowKeys.UNDECIDED_TO,
            Integer.MAX_VALUE));
  }
}
