package dev.piecewise.store.coordinator;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.contracts.store.CommandResult;
import dev.piecewise.store.contracts.store.Store;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Decides which requests begin, which wait and which are refused. No shard has heard of a request
 * that is still here, so refusing it is cheap, and true.
 *
 * <p>It is one adaptive {@link ConcurrencyLimit} with one {@link AdmissionQueue} before it, once
 * for the cluster and once for each shard. A request counts against the cluster's limit until its
 * first vote, and against a shard's until that shard's vote. So the cluster's limit falls only when
 * all shards are behind, and what waits for a slow or dead shard is in nobody else's way.
 *
 * <p>Reads of one key have a limit of their own, and count against no other. They hold no keys, and
 * one that waits for a hot key says nothing about the load.
 *
 * <p>So have the {@link KeyspaceHandlers}, which may wait at a healthy shard for as long as an
 * attempt is in doubt there. Their limit is fixed, and they keep their permits, which bound the
 * keys they gather.
 */
final class AdmissionControl {
  /** One resend in so many transactions makes it worth looking every id up first. */
  private static final int TRANSACTIONS_PER_RESEND = 16;

  private static final int MOST_RESEND_CREDIT = 8 * TRANSACTIONS_PER_RESEND;

  /**
   * A request holds its permit until its first vote, but waits several times as long for its turn
   * to reply.
   */
  private static final int UNANSWERED_PER_PERMIT = 16;

  private static final String BATCH_REFUSED = "refused: batch for a shard without a leader";

  private final CoordinatorSettings coordinatorSettings;
  private final CoordinatorSettings.Admission limits;
  private final DeadlineTracker deadlines;
  private final RoutingTable routingTable;
  private final LatencyTarget target;
  private final ShedClients shed;
  private final AdmissionQueue cluster;
  private final AdmissionQueue reads;
  private final AdmissionQueue sweeps;
  private final Map<Integer, AdmissionQueue> byShard = new HashMap<>();

  /** The shards that have a queue, or had one at the last tick. */
  private final SortedSet<Integer> congested = new TreeSet<>();

  /** Those of them that may have room. */
  private final Deque<Integer> toRecheck = new ArrayDeque<>();

  /** How many requests each client has in the queues, if any. */
  private final Map<Ref<?>, Integer> waitingByClient = new HashMap<>();

  private int admittedWeight;
  private int waitingWeight;

  /** Of all open requests: those that wait, those that run, and those that stand aside. */
  private long openBytes;

  /** Rises with each resend that is met, and falls with each transaction that is admitted. */
  private int resendCredit;

  AdmissionControl(
      RoutingTable routingTable,
      DeadlineTracker deadlines,
      CoordinatorSettings coordinatorSettings) {
    this.deadlines = deadlines;
    this.routingTable = routingTable;
    this.coordinatorSettings = coordinatorSettings;
    limits = coordinatorSettings.admission();
    target = new LatencyTarget(limits.slackMillis());
    shed = new ShedClients(limits.shedding().calmTicks());
    cluster = newFirstQueue(coordinatorSettings);
    reads = newFirstQueue(coordinatorSettings);
    sweeps = newFirstQueue(coordinatorSettings);
  }

  private static AdmissionQueue newFirstQueue(CoordinatorSettings coordinatorSettings) {
    int least = coordinatorSettings.admission().leastRequests();
    return new AdmissionQueue(
        AdmissionQueue.NO_SHARD, new ConcurrencyLimit(least, 2 * least), coordinatorSettings);
  }

  boolean needsTicks() {
    return !cluster.isEmpty()
        || !reads.isEmpty()
        || !sweeps.isEmpty()
        || !shed.isEmpty()
        || !congested.isEmpty();
  }

  boolean isAtRest() {
    return admittedWeight == 0
        && waitingWeight == 0
        && openBytes == 0
        && deadlines.isEmpty()
        && cluster.limit.isIdle()
        && reads.limit.isIdle()
        && sweeps.limit.isIdle()
        && byShard.values().stream().allMatch(shard -> shard.limit.isIdle());
  }

  long openBytes() {
    return openBytes;
  }

  /** How long shards are taking to answer, in ticks. */
  int delayTicks() {
    return (int) (target.usualMillis() / coordinatorSettings.tick().toMillis());
  }

  int mostUnansweredFor(Ref<?> client) {
    return shed.include(client)
        ? UNANSWERED_PER_PERMIT * Math.ceilDiv(cluster.limit.value(), shed.size())
        : Integer.MAX_VALUE;
  }

  /** Returns the request if it may begin now. If not, it may yet come from {@link #next}. */
  OpenRequest offer(Store.Request request, Context context) {
    var open = new OpenRequest(request, coordinatorSettings);
    deadlines.opened(open, context);
    openBytes += open.memoryBytes;
    if (open.deadline.hasPassed(context)) {
      refuse(open, "refused: past its deadline", context);
      return null;
    }
    if (!context.tryToReserve(Coordinator.REQUEST_MEMORY, open.memoryBytes)) {
      refuse(open, "refused: no memory", context);
      return null;
    }
    AdmissionQueue first = firstQueueOf(open);
    if (first.isEmpty() && hasRoom(first)) {
      return offerToShards(open, context);
    }
    enqueue(open, first, context);
    return null;
  }

  /** A request that has waited and may begin now, or null. */
  OpenRequest next(Context context) {
    for (; !toRecheck.isEmpty(); toRecheck.removeFirst()) {
      AdmissionQueue shard = queueOf(toRecheck.getFirst());
      if (!shard.isEmpty() && hasRoom(shard)) {
        // It waits for one shard only. A wide request might never find room at all of them at once.
        OpenRequest open = dequeue(shard);
        return admit(open, shardsOf(open));
      }
    }
    // Reads are light and few at a time. Heavy writes that went first would take all the memory.
    OpenRequest open = nextFrom(reads, context);
    open = open != null ? open : nextFrom(sweeps, context);
    return open != null ? open : nextFrom(cluster, context);
  }

  /** Or those who are still there would wait behind work that is done for nobody. */
  void refuseWaiting(Ref<?> departed, Context context) {
    if (waitingByClient.containsKey(departed)) {
      Consumer<OpenRequest> refuse = refusing("refused: client has gone", context);
      Stream.concat(Stream.of(cluster, reads, sweeps), congested.stream().map(this::queueOf))
          .forEach(queue -> queue.removeAllOf(departed, refuse));
    }
  }

  /** A transaction turned out to have been sent before. */
  void metResend() {
    if (limits.adapts()) {
      resendCredit = Math.min(MOST_RESEND_CREDIT, resendCredit + TRANSACTIONS_PER_RESEND);
    }
  }

  /** Whether so many transactions are resends that the next one may well be. */
  boolean clientsResend() {
    return resendCredit > 0;
  }

  /** A replica has said who leads. That ends a probe, and may have made its shard reachable. */
  void heardOf(int shard, Context context) {
    target.heardOf(shard, context);
    if (congested.contains(shard)) {
      toRecheck.add(shard);
    }
  }

  /** Frees the permits of a request that costs the shards nothing more for now. May be repeated. */
  void release(OpenRequest open) {
    if (open.permits != null) {
      open.permits.forEach(this::release);
      open.permits = null;
      admittedWeight -= open.weight;
    }
  }

  /** Frees all that a request has, once it has ended. */
  void finish(OpenRequest open) {
    release(open);
    openBytes -= open.memoryBytes;
    deadlines.ended(open);
  }

  /** A read that waits for its key must not keep out the reads of other keys. */
  void releaseIfRead(OpenRequest open) {
    if (open.permits != null && open.permits.remove(reads)) {
      release(reads);
    }
  }

  /** Whether an admitted request has held up the later replies to a shed client for long enough. */
  boolean isPastDeadline(OpenRequest open, int ticks) {
    // It may take a check of the stamp, a lookup and a vote. With less time none could ever end.
    return ticks >= limits.shedding().answerTicks() + 3 * delayTicks()
        && shed.include(open.request.client());
  }

  /** Frees its permits at the shards, or a few that wait for one key would shut out the rest. */
  void overdue(OpenRequest open) {
    if (open.permits != null) {
      for (AdmissionQueue shard : open.permits) {
        if (shard.isForAShard()) {
          shard.limit.answered(LatencyTarget.LONGEST_MILLIS, 0);
          release(shard);
        }
      }
      open.permits.removeIf(AdmissionQueue::isForAShard);
    }
  }

  /** The time, for {@link #voted}. Fixed limits need no clock. */
  long nowMillis(Context context) {
    return limits.adapts() ? context.clockMillis() : 0;
  }

  /** Notes that the owner of a slot has done its part. A jump of the clock spoils a few samples. */
  void voted(OpenRequest open, int slot, long askedAtMillis, boolean logged, Context context) {
    if (open.permits == null || !limits.adapts()) {
      return;
    }
    long nowMillis = context.clockMillis();
    int millis = Math.clamp(nowMillis - askedAtMillis, 0, LatencyTarget.LONGEST_MILLIS);
    LeaderLocator leaderLocator = routingTable.of(slot);
    routingTable.responsive.heard(leaderLocator.leaderNode());
    if (open.permits.remove(reads)) {
      reads.limit.answered(millis, target.clusterMillis());
      release(reads);
    } else if (open.permits.remove(cluster)) {
      target.heard(millis, logged, cluster.limit.isNearLeast(), nowMillis);
      target.probeIfLate(millis, leaderLocator, nowMillis, context);
      cluster.limit.answered(millis, target.clusterMillis());
      release(cluster);
    }
    AdmissionQueue shard = queueOf(leaderLocator.shard());
    if (open.permits.remove(shard)) {
      shard.limit.answered(millis, target.shardMillis());
      release(shard);
    }
  }

  void tick(Context context) {
    shed.tick();
    tick(cluster, "refused: overload", context);
    tick(reads, "refused: overload", context);
    tick(sweeps, "refused: overload", context);
    congested.removeIf(shard -> queueOf(shard).isEmpty());
    for (int shard : congested) {
      tick(queueOf(shard), "refused: slow shard", context);
      if (isAway(queueOf(shard))) {
        queueOf(shard).removeFirstIf(OpenRequest::isBatch, refusing(BATCH_REFUSED, context));
      }
    }
    toRecheck.addAll(congested);
  }

  private OpenRequest nextFrom(AdmissionQueue first, Context context) {
    while (!first.isEmpty() && hasRoom(first)) {
      OpenRequest open = offerToShards(dequeue(first), context);
      if (open != null) {
        return open;
      }
    }
    return null;
  }

  private AdmissionQueue firstQueueOf(OpenRequest open) {
    if (!limits.adapts()) {
      return cluster;
    }
    return open.isReadOfOneKey() ? reads : open.isSweep() ? sweeps : cluster;
  }

  /** A shard that is down has room, since its requests are about to be refused. */
  private boolean hasRoom(AdmissionQueue queue) {
    boolean belowLimits = admittedWeight < limits.admittedWeight() && queue.limit.hasRoom();
    if (!queue.isForAShard()) {
      return belowLimits;
    }
    LeaderLocator leaderLocator = routingTable.ofShard(queue.shard);
    return leaderLocator == null
        || leaderLocator.isDown()
        || routingTable.isCutOff()
        || (leaderLocator.isOpen() && belowLimits);
  }

  private boolean isAway(AdmissionQueue shard) {
    LeaderLocator leaderLocator = routingTable.ofShard(shard.shard);
    return leaderLocator != null && leaderLocator.isAway();
  }

  private OpenRequest offerToShards(OpenRequest open, Context context) {
    List<AdmissionQueue> shards = shardsOf(open);
    if (open.isBatch() && shards.stream().anyMatch(this::isAway)) {
      refuse(open, BATCH_REFUSED, context);
      return null;
    }
    for (AdmissionQueue queue : shards) {
      if (!queue.isEmpty() || !hasRoom(queue)) {
        congested.add(queue.shard);
        enqueue(open, queue, context);
        return null;
      }
    }
    return admit(open, shards);
  }

  private OpenRequest admit(OpenRequest open, List<AdmissionQueue> shards) {
    open.permits = shards;
    open.permits.add(firstQueueOf(open));
    for (AdmissionQueue queue : open.permits) {
      queue.limit.acquire();
    }
    admittedWeight += open.weight;
    if (resendCredit > 0 && open.request.command() instanceof Command.RunOnce) {
      resendCredit--;
    }
    return open;
  }

  private void release(AdmissionQueue queue) {
    queue.limit.release();
    if (queue.isForAShard() && !queue.isEmpty()) {
      toRecheck.add(queue.shard);
    }
  }

  /** Neither heavy requests nor the queues of slow shards may fill the memory that all share. */
  private void enqueue(OpenRequest open, AdmissionQueue queue, Context context) {
    int most = limits.waitingWeight();
    if (waitingWeight >= (!queue.isForAShard() && open.weight == 1 ? most : most * 3 / 4)) {
      if (!open.request.patient()) {
        shed.add(open.request.client());
      }
      refuse(open, "refused: too much work", context);
      return;
    }
    context.mark(queue.isForAShard() ? "waited for a slow shard" : "waited for admission");
    waitingWeight += open.weight;
    waitingByClient.merge(open.request.client(), 1, Integer::sum);
    queue.add(open);
  }

  private OpenRequest dequeue(AdmissionQueue queue) {
    OpenRequest open = queue.next();
    stopWaiting(open);
    return open;
  }

  private void stopWaiting(OpenRequest open) {
    waitingWeight -= open.weight;
    waitingByClient.compute(open.request.client(), (_, count) -> count == 1 ? null : count - 1);
  }

  private List<AdmissionQueue> shardsOf(OpenRequest open) {
    var shards = new ArrayList<AdmissionQueue>(4);
    if (!limits.adapts() || open.isReadOfOneKey()) {
      return shards;
    }
    if (open.request.command() instanceof Command.RunOnce once) {
      shards.add(queueOf(routingTable.of(Slots.of(once.id())).shard()));
    }
    for (Op op : open.ops()) {
      AdmissionQueue shard = queueOf(routingTable.of(Slots.of(op.key())).shard());
      if (!shards.contains(shard)) {
        shards.add(shard);
      }
    }
    return shards;
  }

  private AdmissionQueue queueOf(int shard) {
    AdmissionQueue queue = byShard.get(shard);
    if (queue == null) {
      queue =
          new AdmissionQueue(
              shard, new ConcurrencyLimit(1, limits.firstForAShard()), coordinatorSettings);
      byShard.put(shard, queue);
    }
    return queue;
  }

  private void tick(AdmissionQueue queue, String why, Context context) {
    queue.tick(
        waitingWeight, waitingByClient, clientsResend(), shed, refusing(why, context), context);
  }

  /** For the requests that a queue hands over. */
  private Consumer<OpenRequest> refusing(String why, Context context) {
    return open -> {
      stopWaiting(open);
      refuse(open, why, context);
    };
  }

  private void refuse(OpenRequest open, String why, Context context) {
    finish(open);
    context.mark(why);
    context.send(
        open.request.client(), new Store.Reply(open.request.tag(), new CommandResult.TryAgain()));
  }
}
