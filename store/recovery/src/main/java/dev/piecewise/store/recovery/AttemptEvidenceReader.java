package dev.piecewise.store.recovery;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.runtime.Node;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.Subtransaction;
import dev.piecewise.store.contracts.shard.Vote;
import dev.piecewise.store.contracts.table.Table;
import dev.piecewise.store.participant.CommittedYes;
import dev.piecewise.store.participant.RowKeys;
import dev.piecewise.store.participant.ShardRow;
import dev.piecewise.store.participant.StoredVote;
import dev.piecewise.store.recovery.AttemptEvidence.CopyRow;
import dev.piecewise.store.recovery.AttemptEvidence.Kind;
import dev.piecewise.store.recovery.AttemptEvidence.LocalWrites;
import dev.piecewise.store.recovery.AttemptEvidence.RowHolder;
import dev.piecewise.store.recovery.AttemptEvidence.Sign;
import dev.piecewise.store.replication.Replica;
import dev.piecewise.store.table.StoredTable;
import dev.piecewise.store.table.TableBatch;
import dev.piecewise.store.table.TableReplica;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Reads one page of {@link AttemptEvidence} from the disks of a replica, which need not have a
 * leader. It takes small steps on the replica's thread, since the shard may be serving.
 */
final class AttemptEvidenceReader {
  private static final int ROWS_IN_A_STEP = 128;
  private static final int MOST_SIGNS = 2_000;
  private static final Duration LONGEST_PAGE = Duration.ofSeconds(1);

  private final Node node;
  private final String name;
  private final long leastStamp;
  private final long began = System.nanoTime();
  private final List<Sign> signs = new ArrayList<>();
  private final List<RowHolder> rowNumbers = new ArrayList<>();
  private final Set<ShardRow.CollectedRange> collected = new LinkedHashSet<>();
  private final List<LocalWrites> writes = new ArrayList<>();
  private AttemptEvidence.History history = AttemptEvidence.History.NOT_SHOWN;
  private boolean committed;
  private int namesWritten;
  private long forgottenBelow;

  AttemptEvidenceReader(Node node, int shard, long leastStamp) {
    this.node = node;
    this.name = ReplicaGroup.nameOf(shard);
    this.leastStamp = leastStamp;
  }

  AttemptEvidence rows(Bytes first) {
    if (HexFormat.of().formatHex(first.unwrap()).equals(AttemptEvidence.FROM_IDS)) {
      readRecordsOnTheirWay();
    }
    Bytes next = first;
    do {
      List<Disk.Row> rows = scan(next, Table.END);
      if (rows.isEmpty()) {
        return page(null);
      }
      for (Disk.Row row : rows) {
        read(row.key(), row.value());
        next = RowKeys.after(row.key());
        if (signs.size() >= MOST_SIGNS) {
          break;
        }
      }
    } while (hasRoom());
    return page(HexFormat.of().formatHex(next.unwrap()));
  }

  /**
   * A serving shard moves these to its history, which a reading in order may have passed by then.
   */
  private void readRecordsOnTheirWay() {
    List<Disk.Row> rows = scan(RowKeys.UNDECIDED_FROM, RowKeys.UNDECIDED_TO);
    while (!rows.isEmpty()) {
      rows.forEach(row -> ShardRow.historyIn(row.value()).forEach(this::note));
      rows = scan(RowKeys.after(rows.getLast().key()), RowKeys.UNDECIDED_TO);
    }
  }

  private List<Disk.Row> scan(Bytes from, Bytes to) {
    return inspectTable(
        disk -> {
          List<Disk.Row> rows = disk.scan(from, to, ROWS_IN_A_STEP);
          return isExact(disk)
                  && disk.get(RowKeys.COMMITTED_ROWS) instanceof ShardRow.CommittedRows numbers
              ? rows.stream().map(row -> CommittedYes.resolve(row, numbers)).toList()
              : rows;
        });
  }

  private LoggedCommits.StoredRow numberedRow(int number) {
    return inspectTable(
        disk ->
            new LoggedCommits.StoredRow(
                positionIn(disk), isExact(disk) ? disk.get(RowKeys.undecided(number)) : null));
  }

  /** In mid-copy, rows are of different moments, and a number may be another attempt's. */
  private static boolean isExact(Disk disk) {
    return !(disk.get(StoredTable.COPIED_KEY) instanceof Long latest && latest > positionIn(disk));
  }

  private static long positionIn(Disk disk) {
    return disk.get(StoredTable.POSITION_KEY) instanceof Long position ? position : 0;
  }

  private <T> T inspectTable(Function<Disk, T> look) {
    return node.inspectDisk(
            Table.REPLICA.at(node.id(), name), TableReplica.class, (_, disk) -> look.apply(disk))
        .join();
  }

  /**
   * A command that the log has forgotten meanwhile is in the table. A page ends where the commands
   * begin that may never have committed.
   */
  AttemptEvidence log(long first, long last) {
    long committedUpTo =
        commandAt(node, name, last)
            .filter(it -> it.commitLag() > 0)
            .map(it -> last - it.commitLag())
            .orElse(0L);
    committed = first <= committedUpTo;
    var commits = new LoggedCommits(first, it -> changesAt(node, name, it), this::numberedRow);
    for (long next = first; next <= last; next++) {
      if (next > first && (!hasRoom() || next == committedUpTo + 1)) {
        return page(Long.toString(next));
      }
      List<Disk.Change> changes = changesAt(node, name, next).orElse(List.of());
      if (!committed) {
        noteLocalWrites(changes);
      }
      for (Disk.Change change : changes) {
        if (change instanceof Disk.Put(Bytes key, Object value)) {
          read(key, value);
        }
        noteRowHolder(change);
      }
      for (LoggedCommits.Commit commit : commits.in(next, changes)) {
        rowNumbers.add(new RowHolder(commit.rowNumber(), null));
        commit.vote().flatMap(CommittedYes::history).ifPresent(this::note);
      }
    }
    return page(null);
  }

  static Optional<List<Disk.Change>> changesAt(Node node, String group, long position) {
    return commandAt(node, group, position).map(TableBatch::changes);
  }

  private static Optional<TableBatch> commandAt(Node node, String group, long position) {
    return node.inspectDisk(
            Log.REPLICA.at(node.id(), group),
            Replica.class,
            (log, disk) -> log.commandAt(position, disk).map(TableBatch.class::cast))
        .join();
  }

  /** A yes that names no slots is on a transaction within the shard, which commits with it. */
  private void noteLocalWrites(List<Disk.Change> changes) {
    AttemptId attempt = null;
    var ids = new ArrayList<String>();
    var keys = new ArrayList<String>();
    for (Disk.Change change : changes) {
      switch (change) {
        case Disk.Put(Bytes row, ShardRow.VoteRecord(Vote.Yes _, var slots, _))
            when slots.isEmpty() ->
            attempt = RowKeys.attemptIn(row);
        case Disk.Put(Bytes row, ShardRow.OutcomeRecord id)
            when id.attempt().isEmpty() && !id.outcome().isUncertain() ->
            ids.add(MarkedIds.hexOf(RowKeys.keyIn(row)));
        case Disk.Put(Bytes row, ShardRow.Data _) -> keys.add(RowKeys.keyIn(row).utf8());
        default -> {}
      }
    }
    if (attempt != null) {
      writes.add(new LocalWrites(attempt.stamp(), ids, keys));
      namesWritten += ids.size() + keys.size();
    }
  }

  private void noteRowHolder(Disk.Change change) {
    if (change instanceof Disk.Put(Bytes row, ShardRow.Prepared held)) {
      rowNumbers.add(new RowHolder(RowKeys.rowNumberIn(row), held.attempt()));
    } else if (change instanceof Disk.Delete(Bytes row) && RowKeys.isUndecided(row)) {
      rowNumbers.add(new RowHolder(RowKeys.rowNumberIn(row), null));
    }
  }

  private void read(Bytes row, Object value) {
    for (StoredVote it : StoredVote.in(row, value)) {
      Kind kind = it.vote() instanceof Vote.Yes ? Kind.YES : Kind.NO;
      note(it.attempt(), kind, it.slots(), it.id(), List.of());
    }
    ShardRow.historyIn(value).stream().filter(it -> !it.slots().isEmpty()).forEach(this::note);
    switch (value) {
      case ShardRow.Watermarks marks -> {
        forgottenBelow = Math.max(forgottenBelow, marks.forgottenBelow());
        history = history.with(marks);
      }
      case ShardRow.Generation generation -> history = history.with(generation);
      case ShardRow.LastReceivedChunk _ -> history = history.with(CopyRow.CHUNK);
      case ShardRow.OwnershipRecord _ -> history = history.with(CopyRow.OWNERSHIP);
      case Object _ when row.equals(Table.TORN) -> history = history.with(CopyRow.TORN);
      case ShardRow.PartialGcProgress it -> collected.addAll(it.stretches());
      case ShardRow.AbortRecord(var slots) ->
          note(RowKeys.attemptIn(row), Kind.ABORTED, slots, Optional.empty(), List.of());
      case ShardRow.Prepared(var attemptId, _, var slots, Subtransaction subtransaction, _, _) ->
          note(
              attemptId,
              Kind.KEYS,
              slots,
              subtransaction.claim().map(Subtransaction.IdClaim::id),
              subtransaction.ops().stream().map(Op::key).distinct().map(Bytes::utf8).toList());
      case ShardRow.OutcomeRecord(_, _, var attempt, var slots, _, _) when attempt.isPresent() ->
          note(attempt.get(), Kind.OUTCOME, slots, Optional.of(RowKeys.keyIn(row)), List.of());
      default -> {}
    }
  }

  private void note(ShardRow.CommittedPart part) {
    List<Integer> slots =
        Stream.concat(Stream.of(Slots.of(part.id())), part.slots().stream()).distinct().toList();
    note(part.attempt(), Kind.OUTCOME, slots, Optional.of(part.id()), List.of());
  }

  private void note(
      AttemptId attemptId, Kind kind, List<Integer> slots, Optional<Bytes> id, List<String> keys) {
    if (attemptId.stamp() >= leastStamp && (kind == Kind.NO || !slots.isEmpty())) {
      signs.add(
          new Sign(
              attemptId,
              kind,
              slots,
              id.map(Bytes::utf8).orElse(null),
              id.map(MarkedIds::hexOf).orElse(null),
              keys));
    }
  }

  private boolean hasRoom() {
    return signs.size() + rowNumbers.size() + namesWritten < MOST_SIGNS
        && System.nanoTime() - began < LONGEST_PAGE.toNanos();
  }

  private AttemptEvidence page(String next) {
    return new AttemptEvidence(
        next,
        forgottenBelow,
        List.copyOf(collected),
        signs,
        rowNumbers,
        history,
        committed,
        writes);
  }
}
