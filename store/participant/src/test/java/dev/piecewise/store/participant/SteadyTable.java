package dev.piecewise.store.participant;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Machine;
import dev.piecewise.store.contracts.log.LeadershipStart;
import dev.piecewise.store.contracts.log.LogDependency;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.table.SizeEstimates;
import dev.piecewise.store.contracts.table.Table;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;

/** A table that always leads, and commits at a given pace. */
final class SteadyTable implements Machine<Object> {
  private final Pace pace;
  private final SplittableRandom random;
  private final Deque<Table.Write> uncommitted = new ArrayDeque<>();

  /** The writes whose time has come, though that of an earlier one may not have. */
  private final Set<Long> ripe = new HashSet<>();

  final NavigableMap<Bytes, Object> rows;
  long writes;

  /** What it has been advised about keeping the lead, in order. */
  final List<Boolean> leadKept = new ArrayList<>();

  private long leadership = 1;

  /** What it tells later leaderships of a forced restart. */
  long forcedAt;

  /** Names its log's recovery point. */
  long recoveryPoint = 1;

  /** While set, it commits nothing. */
  boolean stalled;

  /** Added to the next commit. */
  long pauseMicros;

  /** The weight of all the rows that have been read or scanned, and of the heaviest answer. */
  long bytesRead;

  long mostBytesInAnswer;

  SteadyTable(Map<Bytes, ?> rows) {
    this(rows, Pace.STEADY, 0);
  }

  SteadyTable(Map<Bytes, ?> rows, Pace pace, long seed) {
    this.pace = pace;
    random = new SplittableRandom(seed);
    this.rows = new TreeMap<>(rows);
  }

  @Override
  public void start(Context context) {
    // A test may have begun a later leadership already.
    if (leadership == 1) {
      lead(context);
    }
  }

  /** As if another replica had been elected. The writes that are not committed are lost. */
  void beginNextLeadership(Context context) {
    uncommitted.forEach(write -> context.cancel(write.number()));
    uncommitted.clear();
    ripe.clear();
    leadership++;
    lead(context);
  }

  /** Its values, as {@link CommittedYes#resolve} gives them. */
  Stream<Object> values() {
    List<Disk.Row> all =
        rows.entrySet().stream().map(row -> new Disk.Row(row.getKey(), row.getValue())).toList();
    return CommittedYes.resolve(all).stream().map(Disk.Row::value);
  }

  /** The attempts that it has a vote on. */
  List<AttemptId> votes() {
    return rows.entrySet().stream()
        .flatMap(row -> StoredVote.in(row.getKey(), row.getValue()).stream())
        .map(StoredVote::attempt)
        .distinct()
        .toList();
  }

  private void lead(Context context) {
    var position =
        new LogDependency(
            ReplicaGroup.idOf(context.self().name()), 1, recoveryPoint, leadership, writes);
    reply(
        new Table.BecameLeader(leadership, new LeadershipStart(position, List.of(), forcedAt)),
        context);
    if (rows.containsKey(Table.TORN)) {
      reply(new Table.Torn(leadership), context);
    }
  }

  @Override
  public void receive(Object request, Context context) {
    switch (request) {
      case Table.Request stale when stale.leadership() != leadership -> {}

      case Table.KeepLeadership(_, boolean keep) -> leadKept.add(keep);
      case Table.Write _ when stalled -> {}
      case Table.Write write -> {
        uncommitted.add(write);
        context.setTimer(
            write.number(), Duration.of(pace.commit(random) + pauseMicros, ChronoUnit.MICROS));
        pauseMicros = 0;
      }
      case Table.ConfirmLeadership confirmLeadership ->
          context.setTimer(confirmLeadership, Duration.of(pace.confirmation(), ChronoUnit.MICROS));
      case Table.Read read ->
          answer(read, read.keys().stream().filter(rows::containsKey).toList(), context);
      case Table.Scan scan -> {
        var keys = new ArrayList<Bytes>();
        long bytes = 0;
        for (var row : rows.subMap(scan.from(), scan.to()).entrySet()) {
          if (keys.size() == scan.limit() || bytes >= scan.bytes()) {
            break;
          }
          keys.add(row.getKey());
          bytes += SizeEstimates.of(row.getKey(), row.getValue());
        }
        answer(scan, keys, context);
      }
      default -> throw new IllegalArgumentException(request.toString());
    }
  }

  @Override
  public void remind(Object request, Context context) {
    if (request instanceof Long number) {
      ripe.add(number);
      while (!uncommitted.isEmpty() && ripe.remove(uncommitted.getFirst().number())) {
        Table.Write write = uncommitted.removeFirst();
        writes++;
        write.changes().forEach(this::apply);
        reply(new Table.Written(leadership, write.number()), context);
      }
    } else if (((Table.ConfirmLeadership) request).leadership() == leadership) {
      reply(
          new Table.LeadershipConfirmed(leadership, ((Table.ConfirmLeadership) request).number()),
          context);
    }
  }

  private void apply(Disk.Change change) {
    switch (change) {
      case Disk.Put(Bytes key, Object value) -> rows.put(key, value);
      case Disk.Delete(Bytes key) -> rows.remove(key);
      case Disk.DeleteRange(Bytes from, Bytes to) -> rows.subMap(from, to).clear();
    }
  }

  private void answer(Table.Query query, List<Bytes> keys, Context context) {
    var found = keys.stream().map(key -> new Disk.Row(key, rows.get(key))).toList();
    long bytes = found.stream().mapToLong(row -> ((ShardRow) row.value()).approximateBytes()).sum();
    bytesRead += bytes;
    mostBytesInAnswer = Math.max(mostBytesInAnswer, bytes);
    reply(new Table.Rows(leadership, query.id(), found), context);
  }

  private static void reply(Table.Reply reply, Context context) {
    context.send(context.self(Table.CLIENT), reply);
  }
}
