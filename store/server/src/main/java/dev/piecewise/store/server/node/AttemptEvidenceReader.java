package dev.piecewise.store.server.node;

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
import dev.piecewise.store.participant.RowKeys;
import dev.piecewise.store.participant.ShardRow;
import dev.piecewise.store.replication.Replica;
import dev.piecewise.store.server.node.AttemptEvidence.Kind;
import dev.piecewise.store.server.node.AttemptEvidence.Seat;
import dev.piecewise.store.server.node.AttemptEvidence.Sign;
import dev.piecewise.store.table.TableBatch;
import dev.piecewise.store.table.TableReplica;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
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
  private final List<Seat> seats = new ArrayList<>();
  private final Set<ShardRow.CollectedRange> thinned = new LinkedHashSet<>();
  private long forgottenBelow;

  AttemptEvidenceReader(Node node, int shard, long leastStamp) {
    this.node = node;
    this.name = ReplicaGroup.nameOf(shard);
    this.leastStamp = leastStamp;
  }

  AttemptEvidence rows(Bytes first) {
    Bytes next = first;
    do {
      Bytes from = next;
      List<Disk.Row> rows =
          node.inspectDisk(
                  Table.REPLICA.at(node.id(), name),
                  TableReplica.class,
                  (_, disk) -> disk.scan(from, Table.END, ROWS_IN_A_STEP))
              .join();
      if (rows.isEmpty()) {
        return page(null);
      }
      for (Disk.Row row : rows) {
        read(row.key(), row.value());
        next = row.key().concat(Bytes.of("\0"));
        if (signs.size() >= MOST_SIGNS) {
          break;
        }
      }
    } while (hasRoom());
    return page(HexFormat.of().formatHex(next.unwrap()));
  }

  /** A command that the log has forgotten meanwhile is in the table. */
  AttemptEvidence log(long first, long last) {
    for (long next = first; next <= last; next++) {
      if (next > first && !hasRoom()) {
        return page(Long.toString(next));
      }
      for (Disk.Change change : changesAt(node, name, next).orElse(List.of())) {
        if (change instanceof Disk.Put(Bytes key, Object value)) {
          read(key, value);
        }
        noteSeat(change);
      }
    }
    return page(null);
  }

  static Optional<List<Disk.Change>> changesAt(Node node, String group, long position) {
    return node.inspectDisk(
            Log.REPLICA.at(node.id(), group),
            Replica.class,
            (log, disk) -> log.commandAt(position, disk).map(it -> ((TableBatch) it).changes()))
        .join();
  }

  private void noteSeat(Disk.Change change) {
    if (change instanceof Disk.Put(Bytes row, ShardRow.Prepared held)) {
      seats.add(new Seat(RowKeys.seatIn(row), held.attempt()));
    } else if (change instanceof Disk.Delete(Bytes row) && RowKeys.isUndecided(row)) {
      seats.add(new Seat(RowKeys.seatIn(row), null));
    }
  }

  private void read(Bytes row, Object value) {
    switch (value) {
      case ShardRow.Watermarks marks ->
          forgottenBelow = Math.max(forgottenBelow, marks.forgottenBelow());
      case ShardRow.PartialGcProgress it -> thinned.addAll(it.stretches());
      case ShardRow.VoteRecord(Vote vote, var slots, var id) ->
          note(
              RowKeys.attemptIn(row),
              vote instanceof Vote.Yes ? Kind.YES : Kind.NO,
              slots,
              id,
              List.of());
      case ShardRow.AbridgedVote(var slots, var id) ->
          note(RowKeys.attemptIn(row), Kind.YES, slots, id, List.of());
      case ShardRow.AbortRecord(var slots) ->
          note(RowKeys.attemptIn(row), Kind.ABORTED, slots, Optional.empty(), List.of());
      case ShardRow.Prepared(var attemptId, _, var slots, Subtransaction subtransaction, _) ->
          note(
              attemptId,
              Kind.KEYS,
              slots,
              subtransaction.claim().map(Subtransaction.IdClaim::id),
              subtransaction.ops().stream().map(Op::key).distinct().map(Bytes::utf8).toList());
      case ShardRow.OutcomeRecord(_, _, var attempt, var slots, _) when attempt.isPresent() ->
          note(attempt.get(), Kind.OUTCOME, slots, Optional.of(RowKeys.keyIn(row)), List.of());
      case ShardRow.CommittedParts(var parts) -> parts.forEach(this::note);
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
    return signs.size() + seats.size() < MOST_SIGNS
        && System.nanoTime() - began < LONGEST_PAGE.toNanos();
  }

  private AttemptEvidence page(String next) {
    return new AttemptEvidence(next, forgottenBelow, List.copyOf(thinned), signs, seats);
  }
}
