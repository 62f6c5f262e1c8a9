package dev.piecewise.store.participant;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.table.Table;
import java.util.ArrayList;
import java.util.List;

/** Reads what earlier leaders have left. Nothing is served until all their locks are held again. */
final class LeaderRecovery {
  private final long leadership;
  private final WritePipeline writePipeline;
  private final SlotOwnership slotOwnership;
  private final SplitCheckpoint splitCheckpoint;
  private final Keyspace keyspace;
  private final ShardAdmission shardAdmission;
  private final long forcedAt;
  private final SplitReceiver splitReceiver;
  private final SplitChildRecovery splitChildRecovery;
  private final VoteGarbageCollector voteGarbageCollector;
  private final CommittedVotes committedVotes;
  private final long horizonMillis;

  /** Whether the table must be mended before anything is recovered from it. */
  private boolean torn;

  private boolean undecidedScanned;
  private int recoveriesLeft;

  LeaderRecovery(
      long leadership,
      WritePipeline writePipeline,
      SlotOwnership slotOwnership,
      SplitCheckpoint splitCheckpoint,
      Keyspace keyspace,
      ShardAdmission shardAdmission,
      long forcedAt,
      VoteGarbageCollector voteGarbageCollector,
      CommittedVotes committedVotes,
      long horizonMillis,
      SplitReceiver splitReceiver,
      SplitChildRecovery splitChildRecovery) {
    this.leadership = leadership;
    this.writePipeline = writePipeline;
    this.slotOwnership = slotOwnership;
    this.splitCheckpoint = splitCheckpoint;
    this.keyspace = keyspace;
    this.shardAdmission = shardAdmission;
    this.forcedAt = forcedAt;
    this.voteGarbageCollector = voteGarbageCollector;
    this.committedVotes = committedVotes;
    this.horizonMillis = horizonMillis;
    this.splitReceiver = splitReceiver;
    this.splitChildRecovery = splitChildRecovery;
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

  /** Takes the numbered rows and the packs, and returns the tasks that hold keys again. */
  List<RowTask.Recovery> recoverUndecided(List<Disk.Row> stored, Context context) {
    List<Disk.Row> rows = CommittedYes.resolve(stored);
    Require.that(!undecidedScanned, "a table is scanned once for each recovery");
    if (torn) {
      torn = false;
      splitCheckpoint.drop();
      if (slotOwnership.ownsAny()) {
        splitChildRecovery.mend(rows, context);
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
    if (!voteGarbageCollector.hasHistoryBegun() || !keyspace.hasHistoryBegun()) {
      keyspace.beginHistory(
          voteGarbageCollector.beginHistory(), context.clockMillis() + horizonMillis);
    }
    committedVotes.recover(rows);
    var recoveries = new ArrayList<RowTask.Recovery>();
    for (Disk.Row row : rows) {
      if (row.value() instanceof ShardRow.Prepared prepared) {
        PendingRequest pendingRequest = PendingRequest.of(prepared);
        shardAdmission.begin(pendingRequest);
        recoveries.add(
            new RowTask.Recovery(pendingRequest, prepared, RowKeys.rowNumberIn(row.key())));
      }
    }
    recoveriesLeft = recoveries.size();
    return recoveries;
  }

  void onAttemptRecovered() {
    Require.that(recoveriesLeft > 0, "each undecided attempt is recovered once");
    recoveriesLeft--;
  }

  private List<Table.Request> firstQueries() {

    return List.of(
        new Table.Read(leadership, ReadPurpose.SUMMARY.id(), RowKeys.SUMMARY),
        new Table.Scan(
            leadership,
            ReadPurpose.UNDECIDED.id(),
            RowKeys.UNDECIDED_FROM,
            RowKeys.PACKS_TO,
            Integer.MAX_VALUE));
  }
}
