package dev.piecewise.store.coordinator;

import dev.piecewise.machine.Trial;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.contracts.store.CommandResult;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Decides which requests begin, which wait and which are refused. No shard has heard of a request
 * that is still here, so it holds no keys, and refusing it is cheap and true. See docs/overload.md.
 *
 * <p>A request passes one {@link AdmissionWindow} for its kind, and holds that permit until its
 * first vote, which no one slow shard can delay. A transaction also holds a permit of each of its
 * shards, until that shard's vote. So what waits for a slow or dead shard is in nobody else's way.
 */
final class AdmissionControl {
  /** The permits of a shard that is seldom used, if its share allows. */
  static final int IDLE_FOR_A_SHARD = 4;

  /** Look-ups are owed for no more than so many copies. */
  private static final int COPIES_REMEMBERED = 8;

  /** No shard counts as swamped with fewer overdue calls, however small its window is. */
  private static final int FEW_OVERDUE = 8;

  private static final String BATCH_REFUSED = "refused: batch for a shard without a leader";

  final OverdueCalls overdueCalls = new OverdueCalls();

  private final CoordinatorSettings settings;
  private final CoordinatorSettings.Admission limits;
  private final DeadlineTracker deadlines;
  private final RoutingTable routingTable;
  private final ShedClients shed;
  private final QueueProbe probe;
  private final StalledKeys stalledKeys = new StalledKeys();
  private final AdmissionWindow transactions;

  /** Reads of one key hold nothing, and one that waits for a hot key says nothing of the load. */
  private final AdmissionWindow reads;

  /** The {@link KeyspaceHandlers} keep their permits, which bound the keys that they gather. */
  private final AdmissionWindow sweeps;

  /** A forwarded request passes the windows of its shards at the delegate. */
  private final AdmissionWindow forwards;

  private final Map<Integer, AdmissionWindow> byShard = new HashMap<>();

  /** The shards that have a queue, or had one at the last tick. */
  private final SortedSet<Integer> congested = new TreeSet<>();

  /** Those of them that may have room. */
  private final SequencedSet<Integer> toRecheck = new LinkedHashSet<>();

  private boolean shardsHaveTheTurn;

  /** Whether the last tick found that the queue of transactions stands still. */
  private boolean seeksOldest;

  /** While requests wait, for how long the window for transactions has had none. */
  private int ticksWithoutAVote;

  private int permitsOfAShard;
  private int lookUps;
  final DoorBudget budget = new DoorBudget();
  private double copyShare;
  private int admittedWeight;
  private int waitingWeight;

  /** Of all open requests: those that wait, those that run, and those that stand aside. */
  private long openBytes;

  /** A running median of how long first votes take. */
  private int delayTicks;

  /** A delay that the narrowest window did not cure, and so is that of slow disks or links. */
  private int unavoidableTicks;

  AdmissionControl(
      RoutingTable routingTable, DeadlineTracker deadlines, CoordinatorSettings settings) {
    this.deadlines = deadlines;
    this.routingTable = routingTable;
    this.settings = settings;
    limits = settings.admission();
    shed = new ShedClients(limits.shedding());
    probe = new QueueProbe(settings);
    transactions = new AdmissionWindow(AdmissionWindow.NO_SHARD, limits.window(), limits.window());
    reads = new AdmissionWindow(AdmissionWindow.NO_SHARD, limits.window(), 2 * limits.window());
    sweeps = new AdmissionWindow(AdmissionWindow.NO_SHARD, limits.window(), 2 * limits.window());
    forwards =
        new AdmissionWindow(
            AdmissionWindow.NO_SHARD, Math.ceilDiv(limits.window(), 8), limits.window());
    followMap();
  }

  /** The nodes share each shard's window, so its sum does not grow with the cluster. */
  void followMap() {
    permitsOfAShard = Math.ceilDiv(limits.shardWindow(), routingTable.map().nodeCount());
  }

  /** In a large cluster the leader counts those that really share it. */
  void share(int shard, int coordinators, Context context) {
    AdmissionWindow window = windowOf(shard);
    window.advisedPermits = Math.ceilDiv(limits.shardWindow(), Math.max(1, coordinators));
    window.advisedUntilMillis = context.elapsedMillis() + HotShards.LEASE_MILLIS;
  }

  private int mostPermitsOf(AdmissionWindow shard, Context context) {
    if (shard.advisedPermits > 0 && shard.advisedUntilMillis <= context.elapsedMillis()) {
      shard.advisedPermits = 0;
    }
    return shareOf(shard);
  }

  private int shareOf(AdmissionWindow shard) {
    return shard.advisedPermits > 0 ? shard.advisedPermits : permitsOfAShard;
  }

  boolean needsTicks() {
    return waitingWeight > 0 || shed.needTicks() || !congested.isEmpty();
  }

  boolean isAtRest() {
    return admittedWeight == 0
        && waitingWeight == 0
        && openBytes == 0
        && deadlines.isEmpty()
        && stalledKeys.isEmpty()
        && Stream.concat(
                Stream.of(transactions, reads, sweeps, forwards), byShard.values().stream())
            .allMatch(AdmissionWindow::isIdle);
  }

  long openBytes() {
    return openBytes;
  }

  /** How long shards are taking to answer. */
  int delayTicks() {
    return delayTicks;
  }

  ClientShare shareOf(Ref<?> client) {
    return shed.include(client)
        ? new ClientShare(Math.ceilDiv(budgetOfShedClients(), shed.size()) + (Trial.OUTCOMES.on() ? deadlines.answeredAhead(client) : 0), true)
        : new ClientShare(
            Math.ceilDiv(limits.admittedWeight() / 2, 1 + deadlines.clients()), false);
  }

  /**
   * What the windows can begin at once, and half as much for the time from a first vote to the
   * reply. More would only wait, until its client had sent a copy to another node.
   */
  private int budgetOfShedClients() {
    if (Trial.T.on()) {
      return budget.requests();
    }
    if (Trial.FIXED.on()) {
      return Trial.FIXED.get();
    }
    return transactions.permits() * Trial.BUDGET.get() / 100 + reads.permits() + forwards.permits();
  }

  /** Returns the request if it may begin now. If not, it may yet come from {@link #next}. */
  OpenRequest offer(OpenRequest open, Context context) {
    open.offeredMillis = context.elapsedMillis();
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
    AdmissionWindow first = firstWindowOf(open);
    if (first.isEmpty() && hasRoom(first)) {
      return offerToShards(open, context);
    }
    enqueue(open, first, context);
    return null;
  }

  /** A request that has waited and may begin now, or null. */
  OpenRequest next(Context context) {
    OpenRequest open = shardsHaveTheTurn ? nextFromShards() : null;
    // Reads are light and few at a time. Heavy writes that went first would take all the memory.
    open = open != null ? open : nextFrom(reads, context);
    open = open != null ? open : nextFrom(sweeps, context);
    open = open != null ? open : nextFrom(forwards, context);
    if (open == null) {
      open = nextFrom(transactions, context);
      shardsHaveTheTurn |= open != null;
    }
    open = open != null ? open : nextFromShards();
    return open != null ? open : nextOldest(context);
  }

  /**
   * The shards' queues take turns, and together have every other permit of the window for
   * transactions. They overdraw it only while it gets no votes. Otherwise they would build a queue
   * at the leaders, whose delay would pass for {@link #unavoidableTicks}.
   */
  private OpenRequest nextFromShards() {
    if (!(transactions.hasRoom() || ticksWithoutAVote >= settings.quietTicks() + delayTicks)) {
      return null;
    }
    while (!toRecheck.isEmpty()) {
      AdmissionWindow shard = windowOf(toRecheck.removeFirst());
      if (!shard.isEmpty() && hasRoom(shard)) {
        toRecheck.add(shard.shard);
        shardsHaveTheTurn = false;
        if (!stalledKeys.isEmpty()) {
          shard.giveTurnTo(stalledKeys::areNotNeededBy);
        }
        // It waits for one shard only. A wide request might never find room at all of them at once.
        OpenRequest open = dequeue(shard);
        return admit(open, shardsOf(open));
      }
    }
    return null;
  }

  /**
   * A pipeline whose key is held keeps the window full for as long as that lasts. Each client's
   * oldest request passes such pipelines.
   */
  private OpenRequest nextOldest(Context context) {
    while (seeksOldest
        && admittedWeight < limits.admittedWeight()
        && transactions.hasRoomForAnOldest()
        && transactions.giveTurnTo(this::isOldestAndFree)) {
      OpenRequest open = offerToShards(dequeue(transactions), context);
      if (open != null) {
        return open;
      }
    }
    seeksOldest = false;
    return null;
  }

  private boolean isOldestAndFree(OpenRequest open) {
    return deadlines.isOldest(open) && stalledKeys.areNotNeededBy(open);
  }

  /** Or those who are still there would wait behind work that is done for nobody. */
  void refuseWaiting(Ref<?> departed, Context context) {
    Consumer<OpenRequest> refuse = refusing("refused: client has gone", context);
    for (AdmissionWindow window : windowsWithQueues()) {
      if (window.waitingClients().contains(departed)) {
        window.removeOldestIf(open -> open.request.client().equals(departed), refuse);
      }
    }
  }

  /** A transaction turned out to have been sent before. */
  void metCopy(OpenRequest open) {
    shed.noteCopy(open.request.client());
    if (deadlines.hasJustWoken()) {
      // The backlog is as old as the stall, and most of it is still in the sockets.
      shed.noteBacklog(open.request.client());
    }
    open.wasACopy = true;
    Trial.Count.copy.add(1);
    copyShare += 1.0 / 64;
    int perCopy = Trial.LOOKUPS.get();
    lookUps = Math.min(lookUps + perCopy, COPIES_REMEMBERED * perCopy);
  }

  /**
   * Whether a transaction that begins now is likely enough to be a copy to look its id up first.
   */
  boolean spendLookUp() {
    copyShare -= copyShare / 64;
    if (Trial.LOOKPCT.on()) {
      return copyShare * 100 > Trial.LOOKPCT.get();
    }
    boolean isLikely = lookUps > 0;
    lookUps -= isLikely ? 1 : 0;
    return isLikely;
  }

  /** A replica has said who leads, which may have made its shard reachable. */
  void hear(Shard.Leader hint, Context context) {
    probe.hear(hint, context);
    if (congested.contains(hint.shard())) {
      toRecheck.add(hint.shard());
    }
  }

  /**
   * Notes that a shard has done its part, after so many ticks. They include a look-up of the id.
   */
  void voted(OpenRequest open, int shard, int ticks, Context context) {
    if (open.permits == null || open.isSweep()) {
      return;
    }
    if (!open.hasHadAVote) {
      open.hasHadAVote = true;
      AdmissionWindow first = firstWindowOf(open);
      noteFirstVote(first, shard, ticks, context);
      first.noteFlow(ticks, open.wasACopy, context.elapsedMillis());
      releaseIfHeld(first, open);
    }
    for (int index = 0; index < open.permits.size(); index++) {
      if (open.permits.get(index).shard == shard) {
        AdmissionWindow window = open.permits.remove(index);
        window.noteVote(ticks <= longestWaitTicks(shard), mostPermitsOf(window, context));
        window.noteFlow(ticks, open.wasACopy, context.elapsedMillis());
        release(window, open);
        return;
      }
    }
  }

  /** A wait for a hot key takes longer than a vote, and is no sign of a backlog. */
  private int longestWaitTicks() {
    return limits.timelyTicks() + 1 + delayTicks * 3 / 2;
  }

  private int longestWaitTicks(int shard) {
    return Math.max(longestWaitTicks(), limits.timelyTicks() + 1 + distanceTicks(shard));
  }

  private int distanceTicks(int shard) {
    LeaderLocator leaderLocator = routingTable.ofShard(shard);
    return leaderLocator == null ? 0 : leaderLocator.distanceTicks();
  }

  private void noteFirstVote(AdmissionWindow window, int shard, int ticks, Context context) {
    if (window == transactions) {
      ticksWithoutAVote = 0;
      delayTicks += Integer.signum(Math.min(ticks, settings.patienceTicks() / 4) - delayTicks);
      unavoidableTicks = window.isNarrowest() ? delayTicks : Math.min(unavoidableTicks, delayTicks);
    }
    LeaderLocator voter = routingTable.ofShard(shard);
    if (window == forwards && voter != null) {
      voter.answeredAfter(ticks);
    }
    int timelyTicks =
        window == forwards
            ? 2 * longestWaitTicks(shard)
            : Math.max(Trial.TIMELY.get() + distanceTicks(shard), unavoidableTicks * 3 / 2);
    boolean isTimely =
        ticks <= timelyTicks || (window != forwards && waitedOnlyForDisks(voter, ticks, context));
    boolean isForgiven =
        window == transactions
            && ticks <= timelyTicks + limits.timelyTicks() * 2 / 3
            && window.isNarrow();
    if (isTimely || !isForgiven) {
      window.noteVote(isTimely, limits.admittedWeight());
    }
  }

  /** A narrower window would not cure that. A very late vote may have met a disk's own queue. */
  private boolean waitedOnlyForDisks(LeaderLocator voter, int ticks, Context context) {
    return ticks <= settings.slowSyncTicks() && probe.findsNoQueue(voter, context);
  }

  /** Frees its permits at the shards, or a few that wait for one key would shut out the rest. */
  void overdue(OpenRequest open, Context context) {
    stalledKeys.add(open);
    releaseIfHeld(forwards, open);
    if (open.permits != null) {
      for (AdmissionWindow window : open.permits) {
        if (window.isForAShard()) {
          window.noteVote(false, mostPermitsOf(window, context));
          release(window, open);
        }
      }
      open.permits.removeIf(AdmissionWindow::isForAShard);
    }
  }

  /** A shard has answered a call after so many ticks, and not with a refusal. */
  void answered(int shard, int ticks) {
    if (ticks <= longestWaitTicks(shard)) {
      overdueCalls.excuse(shard, settings.resendTicks());
    }
  }

  /** Counts one, oldest first, and returns whether so few are older that it may be sent again. */
  boolean countOverdueCall(int shard) {
    return 2 * overdueCalls.add(shard) <= mostOverdueCallsOf(shard);
  }

  /** Whether a shard has left a whole window unanswered. It then gets one new request at a time. */
  boolean isSwamped(int shard) {
    return overdueCalls.heldAgainst(shard) >= mostOverdueCallsOf(shard);
  }

  private int mostOverdueCallsOf(int shard) {
    return Math.max(FEW_OVERDUE, shareOf(windowOf(shard)));
  }

  /** A quick refusal must not pass for a timely answer. */
  void refusedByADelegate() {
    forwards.noteVote(false, limits.admittedWeight());
  }

  /** A read that waits for its key must not keep out the reads of other keys. */
  void releaseIfRead(OpenRequest open) {
    releaseIfHeld(reads, open);
  }

  /** Frees the permits of a request that costs the shards nothing more for now. May be repeated. */
  void release(OpenRequest open) {
    if (open.permits != null) {
      for (AdmissionWindow window : open.permits) {
        release(window, open);
      }
      open.permits = null;
      admittedWeight -= open.weight;
    }
  }

  /** Frees all that a request has, once it has ended. */
  void finish(OpenRequest open) {
    release(open);
    stalledKeys.remove(open);
    openBytes -= open.memoryBytes;
    deadlines.answered(open);
  }

  /** A request has its answer, though it goes on. */
  void answeredEarly(OpenRequest open) {
    if (open.holdsUpAnswers) {
      shed.noteRefusal(open.request.client());
    }
    deadlines.answered(open);
  }

  /** Whether an admitted request has held up the later replies to a shed client for long enough. */
  boolean holdsUpAShedClient(OpenRequest open, int ticks) {
    // It may take a check of the stamp, a lookup and a vote. With less time none could ever end.
    return ticks >= (Trial.ANSWER.on() ? Trial.ANSWER.get() : limits.shedding().answerTicks() + 3 * delayTicks)
        && shed.include(open.request.client());
  }

  /** Begins a tick, by finding the requests that {@link OpenRequest#holdsUpAnswers}. */
  void findRequestsInTheWay() {
    shed.findRequestsInTheWay(
        deadlines,
        Trial.GIVE.on() ? Trial.GIVE.get() : Math.max(limits.shedding().giveWayTicks(), limits.timelyTicks() + 1 + 3 * delayTicks));
  }

  void tick(Context context) {
    Trial.Count.ticks.add(1);
    Trial.Count.budget.add(budgetOfShedClients());
    Trial.Count.base.add(budget.base());
    Trial.Count.permits.add(transactions.permits());
    Trial.Count.inUse.add(transactions.inUse());
    Trial.Count.shed.add(shed.size());
    Trial.Count.waiting.add(waitingWeight);
    Trial.Count.shardQ.add(congested.size());
    Trial.Count.delay.add(10 * delayTicks);
    Trial.Count.running.add(admittedWeight);
    shed.tick();
    congested.removeIf(shard -> windowOf(shard).isEmpty());
    if (waitingWeight == 0) {
      ticksWithoutAVote = 0;
      return;
    }
    ticksWithoutAVote = Math.min(ticksWithoutAVote + 1, settings.quietTicks() + delayTicks);
    for (AdmissionWindow window : windowsWithQueues()) {
      window.tick();
      if (window.backlogTicks() >= Trial.BACKLOG.get()) {
        window.waitingClients().forEach(shed::noteBacklog);
      }
      window.removeOldestIf(
          open -> hasWaitedTooLong(open, window, context),
          refusing(window.isForAShard() ? "refused: slow shard" : "refused: overload", context)
              .andThen(open -> shed.noteRefusal(open.request.client())));
      // A client's later requests may be due before its first here.
      window.sweepEvery(
          settings.resendTicks(),
          deadlines::isLate,
          refusing("refused: past its deadline", context));
      if (isAway(window)) {
        window.removeOldestIf(OpenRequest::isBatch, refusing(BATCH_REFUSED, context));
      }
      window.giveAHeavyTurnTo(open -> isSmallAndUrgent(open, context));
    }
    toRecheck.addAll(congested);
    seeksOldest = transactions.ticksSinceServed() > settings.resendTicks();
  }

  /** Half of its time has gone. A crowd of heavy requests would take the rest (B417). */
  private boolean isSmallAndUrgent(OpenRequest open, Context context) {
    return open.weight == 1
        && open.deadline.hasPassedBy(-settings.millisOf(settings.patienceTicks()) / 2, context);
  }

  /** One that began with no time left would only take the place of one that has some. */
  private boolean hasWaitedTooLong(OpenRequest open, AdmissionWindow window, Context context) {
    int ticks = window.ticksWaitedBy(open);
    return (ticks >= Trial.WAIT.get() && shed.include(open.request.client()))
        || (open.holdsUpAnswers && (window.isForAShard() || window == forwards))
        || Math.min(ticks, window.ticksSinceServed()) >= settings.patienceTicks()
        || open.deadline.hasPassedBy(-settings.millisOf(settings.resendTicks()), context);
  }

  private List<AdmissionWindow> windowsWithQueues() {
    return Stream.concat(
            Stream.of(transactions, reads, sweeps, forwards),
            congested.stream().map(this::windowOf))
        .filter(window -> !window.isEmpty())
        .toList();
  }

  private OpenRequest nextFrom(AdmissionWindow first, Context context) {
    while (!first.isEmpty() && hasRoom(first)) {
      OpenRequest open = offerToShards(dequeue(first), context);
      if (open != null) {
        return open;
      }
    }
    return null;
  }

  private AdmissionWindow firstWindowOf(OpenRequest open) {
    if (open.route != null) {
      return forwards;
    }
    return open.isReadOfOneKey() ? reads : open.isSweep() ? sweeps : transactions;
  }

  /** A shard that is down has room, since its requests are about to be refused. */
  private boolean hasRoom(AdmissionWindow window) {
    boolean belowLimits = admittedWeight < limits.admittedWeight() && window.hasRoom();
    if (!window.isForAShard()) {
      return belowLimits;
    }
    LeaderLocator leaderLocator = routingTable.ofShard(window.shard);
    return leaderLocator == null
        || leaderLocator.isDown()
        || routingTable.isCutOff()
        || (leaderLocator.isOpen()
            && belowLimits
            && (window.isUnused() || !isSwamped(window.shard)));
  }

  private boolean isAway(AdmissionWindow window) {
    LeaderLocator leaderLocator = routingTable.ofShard(window.shard);
    return leaderLocator != null && leaderLocator.isAway();
  }

  private OpenRequest offerToShards(OpenRequest open, Context context) {
    List<AdmissionWindow> shards = shardsOf(open);
    if (open.isBatch() && shards.stream().anyMatch(this::isAway)) {
      refuse(open, BATCH_REFUSED, context);
      return null;
    }
    for (AdmissionWindow window : shards) {
      if (!window.isEmpty() || !hasRoom(window)) {
        congested.add(window.shard);
        enqueue(open, window, context);
        return null;
      }
    }
    return admit(open, shards);
  }

  private OpenRequest admit(OpenRequest open, List<AdmissionWindow> shards) {
    open.admittedAsOldest = isOldestAndFree(open);
    open.permits = shards;
    open.permits.add(firstWindowOf(open));
    for (AdmissionWindow window : open.permits) {
      window.acquire(open);
    }
    admittedWeight += open.weight;
    return open;
  }

  private void releaseIfHeld(AdmissionWindow window, OpenRequest open) {
    if (open.permits != null && open.permits.remove(window)) {
      release(window, open);
    }
  }

  private void release(AdmissionWindow window, OpenRequest open) {
    window.release(open);
    if (window.isForAShard() && !window.isEmpty()) {
      toRecheck.add(window.shard);
    }
  }

  /** Neither heavy requests nor the queues of slow shards may fill the memory that all share. */
  private void enqueue(OpenRequest open, AdmissionWindow window, Context context) {
    int most = limits.waitingWeight();
    if (waitingWeight >= (!window.isForAShard() && open.weight == 1 ? most : most * 3 / 4)) {
      if (!open.request.patient()) {
        shed.noteOverflow(open.request.client());
      }
      refuse(open, "refused: too much work", context);
      return;
    }
    context.mark(window.isForAShard() ? "waited for a slow shard" : "waited for admission");
    waitingWeight += open.weight;
    window.add(open);
  }

  private OpenRequest dequeue(AdmissionWindow window) {
    OpenRequest open = window.next();
    waitingWeight -= open.weight;
    return open;
  }

  private List<AdmissionWindow> shardsOf(OpenRequest open) {
    var shards = new ArrayList<AdmissionWindow>(4);
    if (open.isReadOfOneKey() && !overdueCalls.isEmpty()) {
      open.metASwampedShard |=
          isSwamped(routingTable.of(Slots.of(open.ops().getFirst().key())).shard());
    }
    if ((open.isReadOfOneKey() && !open.metASwampedShard) || open.route != null) {
      return shards;
    }
    if (open.request.command() instanceof Command.RunOnce once) {
      shards.add(windowOf(routingTable.of(Slots.of(once.id())).shard()));
    }
    for (Op op : open.ops()) {
      AdmissionWindow shard = windowOf(routingTable.of(Slots.of(op.key())).shard());
      if (!shards.contains(shard)) {
        shards.add(shard);
      }
    }
    return shards;
  }

  private AdmissionWindow windowOf(int shard) {
    AdmissionWindow window = byShard.get(shard);
    if (window == null) {
      window = new AdmissionWindow(shard, 1, Math.min(IDLE_FOR_A_SHARD, permitsOfAShard));
      byShard.put(shard, window);
    }
    return window;
  }

  /** For the requests that a window hands over. */
  private Consumer<OpenRequest> refusing(String why, Context context) {
    return open -> {
      waitingWeight -= open.weight;
      refuse(open, why, context);
    };
  }

  private void refuse(OpenRequest open, String why, Context context) {
    finish(open);
    context.mark(why);
    Trial.Count.queue.add(1);
    open.reply(new CommandResult.TryAgain(), context);
  }
}
