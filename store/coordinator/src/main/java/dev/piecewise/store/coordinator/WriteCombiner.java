package dev.piecewise.store.coordinator;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpResult;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.contracts.store.CommandResult;
import dev.piecewise.store.contracts.store.Wait;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Lets plain writes of the very same keys share a commit. Across shards each would need those keys
 * to itself for a whole commit. So while one is under way the others wait here, and then run in
 * order as one transaction. They need the same shards, so none is put in doubt by another's keys.
 * See journal/combined-writes.md.
 */
final class WriteCombiner {
  /** Of one combined transaction: some hundred small writes, or half a megabyte. */
  private static final int MOST_WEIGHT = 128;

  /** The requests that one transaction stands for, in the order of their operations. */
  record Group(List<Bytes> keys, List<RunningRequest> members) {}

  private final RequestScheduler scheduler;
  private final RoutingTable routingTable;
  private final AdmissionControl admission;

  /** For the keys of each group that is under way, the requests that wait for it to end. */
  private final Map<List<Bytes>, Deque<RunningRequest>> waiting = new LinkedHashMap<>();

  WriteCombiner(RequestScheduler scheduler, RoutingTable routingTable, AdmissionControl admission) {
    this.scheduler = scheduler;
    this.routingTable = routingTable;
    this.admission = admission;
  }

  boolean isAtRest() {
    return waiting.isEmpty();
  }

  /** Returns false, and does nothing, unless the request is a small plain write across shards. */
  boolean tryToTake(RunningRequest request, Context context) {
    if (!(request.open.request.command() instanceof Command.Run(List<Op> ops))
        || request.open.isHeavy()
        || !ops.stream().allMatch(WriteCombiner::isPlainWrite)
        || !spansShards(ops)) {
      return false;
    }
    List<Bytes> keys = ops.stream().map(Op::key).sorted().distinct().toList();
    Deque<RunningRequest> queue = waiting.get(keys);
    if (queue == null) {
      waiting.put(keys, new ArrayDeque<>());
      start(new Group(keys, List.of(request)), context);
    } else {
      // It adds nothing to the shards' work for now, and must not keep out other keys' requests.
      admission.release(request.open);
      context.observe(request.open.request, Wait.SHARDS);
      queue.add(request);
    }
    return true;
  }

  /** These seldom fail, and their results are small. */
  private static boolean isPlainWrite(Op op) {
    return op instanceof Op.Set
        || op instanceof Op.Increment
        || op instanceof Op.Delete
        || op instanceof Op.Erase;
  }

  private boolean spansShards(List<Op> ops) {
    int first = shardOf(ops.getFirst());
    return ops.stream().anyMatch(op -> shardOf(op) != first);
  }

  private int shardOf(Op op) {
    return routingTable.map().ownerOf(Slots.of(op.key())).shard();
  }

  /** The group has its most urgent member's time, so that no write begins after its deadline. */
  private void start(Group group, Context context) {
    RunningRequest first = group.members().getFirst();
    OpenRequest mostUrgent = first.open;
    var ops = new ArrayList<Op>();
    for (RunningRequest member : group.members()) {
      ops.addAll(member.open.ops());
      mostUrgent = member.open.deadline.isBefore(mostUrgent.deadline) ? member.open : mostUrgent;
    }
    var combined =
        new RunningRequest(
            mostUrgent, new PlainTransaction(List.copyOf(ops)), first.transactionAge);
    combined.ticks = first.ticks;
    combined.group = group;
    scheduler.start(combined, context);
  }

  /** Takes the outcome of a group's transaction. */
  void end(Group group, CommandResult result, Context context) {
    if (result instanceof CommandResult.Committed(List<OpResult> results)) {
      int from = 0;
      for (RunningRequest member : group.members()) {
        int to = from + member.open.ops().size();
        scheduler.answer(
            member, new CommandResult.Committed(List.copyOf(results.subList(from, to))), context);
        from = to;
      }
    } else if (result instanceof CommandResult.Declined && group.members().size() > 1) {
      context.mark("ran combined writes apart");
      group.members().forEach(member -> scheduler.start(member, context));
    } else {
      group.members().forEach(member -> scheduler.answer(member, result, context));
    }
    startNext(group.keys(), context);
  }

  private void startNext(List<Bytes> keys, Context context) {
    Deque<RunningRequest> queue = waiting.get(keys);
    refuseOverdue(queue, context);
    if (queue.isEmpty()) {
      waiting.remove(keys);
      return;
    }
    var members = new ArrayList<RunningRequest>();
    for (int weight = 0; weight < MOST_WEIGHT && !queue.isEmpty(); ) {
      members.add(queue.removeFirst());
      weight += members.getLast().open.weight;
    }
    if (members.size() > 1) {
      context.mark("combined writes");
    }
    start(new Group(keys, List.copyOf(members)), context);
  }

  void tick(Context context) {
    for (Deque<RunningRequest> queue : waiting.values()) {
      queue.forEach(request -> request.ticks++);
      refuseOverdue(queue, context);
    }
  }

  private void refuseOverdue(Deque<RunningRequest> queue, Context context) {
    queue.removeIf(request -> scheduler.refuseIfOverdue(request, context));
  }
}
