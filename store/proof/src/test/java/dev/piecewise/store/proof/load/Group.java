package dev.piecewise.store.proof.load;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Machine;
import dev.piecewise.store.contracts.log.LeadershipStart;
import dev.piecewise.store.contracts.log.LogDependency;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.table.Table;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.stream.Stream;

/** Stands for one shard's three tables. A write costs each its time, and waits for a follower. */
final class Group {
  private static final long SYNC_MICROS = 2_000;
  private static final long READ_MICROS = 100;

  private final Processors processors;
  private final Map<Bytes, Object> rows;

  /** The leader first. */
  private final List<Processors.Host> replicas = new ArrayList<>();

  private final Queue<Table.Write> uncommitted = new ArrayDeque<>();

  Group(Processors processors, Map<Bytes, ?> rows) {
    this.processors = processors;
    this.rows = new HashMap<>(rows);
  }

  void addReplica(int node, int shard, int thread) {
    Machine<Object> table = (request, context) -> serve((Table.Request) request, context);
    var address = Table.REPLICA.at(node, Integer.toString(shard));
    replicas.add(processors.add(table, address, thread, List.of(Table.REPLICA)));
  }

  void lose(int node) {
    boolean led = replicas.getFirst().self().node() == node;
    replicas.removeIf(replica -> replica.self().node() == node);
    if (led) {
      uncommitted.clear();
      elect();
    }
  }

  void elect() {
    Processors.Host leader = replicas.getFirst();
    for (Processors.Host replica : replicas) {
      var news =
          replica == leader
              ? new Table.BecameLeader(
                  1,
                  new LeadershipStart(
                      LogDependency.startOf(ReplicaGroup.idOf(leader.self().name()))))
              : new Table.BecameFollower(leader.self().node());
      replica.queue(0, () -> reply(news, replica));
    }
  }

  private void serve(Table.Request request, Context context) {
    switch (request) {
      case Table.Write write -> {
        uncommitted.add(write);
        askFollowers(write, SYNC_MICROS, () -> commitUpTo(write.number(), context));
      }
      case Table.ConfirmLeadership confirmLeadership ->
          askFollowers(
              confirmLeadership,
              0,
              () -> reply(new Table.LeadershipConfirmed(1, confirmLeadership.number()), context));
      case Table.Read read -> answer(read, read.keys().stream(), context);
      case Table.Scan scan ->
          answer(scan, rows.keySet().stream().filter(it -> covers(scan, it)).sorted(), context);
      default -> throw new AssertionError(request);
    }
  }

  private static boolean covers(Table.Scan scan, Bytes key) {
    return key.compareTo(scan.from()) >= 0 && key.compareTo(scan.to()) < 0;
  }

  private void askFollowers(Table.Request request, long syncMicros, Runnable once) {
    Processors.Host leader = replicas.getFirst();
    boolean[] heard = {false};
    Runnable hear =
        () -> {
          if (!heard[0]) {
            heard[0] = true;
            once.run();
          }
        };
    Runnable acknowledge =
        () ->
            processors.after(
                syncMicros + Processors.LINK_MICROS, () -> leader.queue(Costs.END_OF_A_LINK, hear));
    for (Processors.Host follower : replicas.subList(1, replicas.size())) {
      processors.after(
          Processors.LINK_MICROS, () -> follower.queue(Costs.micros(request), acknowledge));
    }
  }

  private void commitUpTo(long number, Context context) {
    while (!uncommitted.isEmpty() && uncommitted.peek().number() <= number) {
      Table.Write write = uncommitted.remove();
      for (Disk.Change change : write.changes()) {
        if (change instanceof Disk.Put(Bytes key, Object value)) {
          rows.put(key, value);
        } else if (change instanceof Disk.Delete(Bytes key)) {
          rows.remove(key);
        }
      }
      reply(new Table.Written(1, write.number()), context);
    }
  }

  /** The rows are read on another thread, so the answer waits its turn again. */
  private void answer(Table.Query query, Stream<Bytes> keys, Context context) {
    Processors.Host leader = replicas.getFirst();
    Runnable read =
        () -> {
          Stream<Disk.Row> found =
              keys.map(key -> rows.containsKey(key) ? new Disk.Row(key, rows.get(key)) : null);
          reply(new Table.Rows(1, query.id(), found.filter(Objects::nonNull).toList()), context);
        };
    processors.after(READ_MICROS, () -> leader.queue(0, read));
  }

  private static void reply(Table.Reply reply, Context context) {
    context.send(context.self(Table.CLIENT), reply);
  }
}
