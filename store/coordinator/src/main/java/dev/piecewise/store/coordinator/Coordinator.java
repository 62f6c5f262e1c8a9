package dev.piecewise.store.coordinator;

import dev.piecewise.machine.Blueprint;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.Require;
import dev.piecewise.machine.UnexpectedInput;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.contracts.store.Store;
import dev.piecewise.store.contracts.store.Wait;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;

/** Makes the shards look like one store. A node may run any number, each under its own name. */
public final class Coordinator implements Machine<Object> {
  /** All that it serves, with the main one first. */
  public static final List<Interface<?>> INTERFACES =
      List.of(
          Store.COORDINATOR,
          Shard.CLIENT,
          Store.MAP_READER,
          Store.DEPARTURES,
          Store.DEADLINES,
          Forwarding.COORDINATOR);

  private enum Reminder {
    TICK
  }

  /** The node's pool of memory for open requests. */
  public static final String REQUEST_MEMORY = "requests";

  /** The node's pool of memory for what their unfinished rounds have read. */
  public static final String RESULT_MEMORY = "results";

  /** Marked once for an id, by the coordinator whose attempt has committed it. */
  public static final String COMMITTED = "committed an id";

  /** The same for the attempt that has put a decline on record. */
  public static final String DECLINED = "declined an id";

  private final CoordinatorSettings coordinatorSettings;
  private final RoutingTable routingTable;
  private final AttemptIdGenerator attemptIdGenerator = new AttemptIdGenerator();
  private final DeadlineTracker deadlines;
  private final AdmissionControl admission;
  private final HotShards hotShards;
  private final RequestScheduler requestScheduler;
  private final Forwarder forwarder;
  private boolean ticking;

  public Coordinator(ShardMap map, CoordinatorSettings coordinatorSettings) {
    this.coordinatorSettings = coordinatorSettings;
    this.routingTable = new RoutingTable(map, coordinatorSettings);
    this.deadlines = new DeadlineTracker(coordinatorSettings);
    this.admission = new AdmissionControl(routingTable, deadlines, coordinatorSettings);
    this.hotShards = new HotShards(routingTable);
    this.requestScheduler =
        new RequestScheduler(
            routingTable, attemptIdGenerator, admission, deadlines, coordinatorSettings);
    this.forwarder =
        new Forwarder(
            requestScheduler, attemptIdGenerator, admission, hotShards, coordinatorSettings);
  }

  public static Blueprint blueprint(ShardMap map, CoordinatorSettings coordinatorSettings) {
    return new Blueprint(INTERFACES, _ -> new Coordinator(map, coordinatorSettings));
  }

  /**
   * For each shard, the node that requests go to, or {@link Shard#NO_LEADER} during a search. It is
   * only as fresh as the last request to that shard.
   */
  public SortedMap<Integer, Integer> leaders() {
    return routingTable.leaders();
  }

  public int openRequests() {
    return requestScheduler.size();
  }

  public ClientShare shareOf(Ref<Store.Reply> client) {
    return admission.shareOf(client);
  }

  /** What it has been told of where the shards are. */
  public ShardMap map() {
    return routingTable.map();
  }

  /** Whether it has no work in hand, counts none, and has stopped its timer. */
  public boolean isAtRest() {
    return !ticking && requestScheduler.isAtRest() && admission.isAtRest();
  }

  @Override
  public void receive(Object message, Context context) {
    deadlines.advance(context);
    switch (message) {
      case Store.Request request -> offer(request, context);
      case Store.Departure(var client) -> admission.refuseWaiting(client, context);
      case Store.EarlierDeadlines earlier -> deadlines.bringForward(earlier);
      case Shard.Reply reply -> hear(reply, context);
      case Forwarding.Message forwarding -> hear(forwarding, context);
      case ShardMap map -> adopt(withKnownNodes(map), context);
      default -> throw new UnexpectedInput("a coordinator does not take " + message);
    }
    moveOn(context);
  }

  @Override
  public void remind(Object reminder, Context context) {
    deadlines.advance(context);
    if (reminder instanceof Forwarder.Suspicion suspicion) {
      forwarder.giveUpDelegate(suspicion, context);
    } else {
      ticking = false;
      routingTable.tick(context);
      admission.findRequestsInTheWay();
      requestScheduler.tick(context);
      forwarder.tick(context);
      admission.tick(context);
    }
    moveOn(context);
  }

  private void offer(Store.Request request, Context context) {
    context.observe(request, Wait.ADMISSION);
    var open = new OpenRequest(request, coordinatorSettings);
    open.route = hotShards.routeFor(open, context);
    offer(open, context);
  }

  /** Each origin counts as one client, so they take turns, and one that sends copies is shed. */
  private void offer(Forwarding.Request forwarded, Context context) {
    long deadlineMillis =
        context.elapsedMillis() + coordinatorSettings.millisOf(coordinatorSettings.patienceTicks());
    var open =
        new OpenRequest(
            new Store.Request(
                forwarded.origin().as(Store.CLIENT), 0, forwarded.command(), false, deadlineMillis),
            coordinatorSettings);
    Require.ofSender(open.isSafeToRepeat(), "only what is safe to repeat is forwarded");
    context.mark("acted as a delegate");
    open.origin =
        new OpenRequest.Origin(forwarded, Optional.ofNullable(hotShards.adviceFor(open, context)));
    offer(open, context);
  }

  private void offer(OpenRequest open, Context context) {
    if (admission.offer(open, context) != null) {
      begin(open, context);
    }
  }

  private void begin(OpenRequest open, Context context) {
    RunningRequest request = requestScheduler.prepare(open, context);
    if (!forwarder.tryToForward(request, context)) {
      requestScheduler.startOrCombine(request, context);
    }
  }

  private void hear(Forwarding.Message message, Context context) {
    switch (message) {
      case Forwarding.Request request -> offer(request, context);
      case Forwarding.Reply reply -> forwarder.hear(reply, context);
      case Forwarding.WindowShare(int shard, int coordinators) ->
          admission.share(shard, coordinators, context);
      case Forwarding.HotShard advice -> {
        hotShards.take(advice, context);
        if (advice.delegates().contains(context.self(Forwarding.COORDINATOR))) {
          admission.share(advice.shard(), advice.delegates().size(), context);
        }
      }
    }
  }

  private void hear(Shard.Reply reply, Context context) {
    switch (reply) {
      case Shard.Voted voted -> requestScheduler.hear(voted.attempt(), reply, context);

      case Shard.Forgotten forgotten -> requestScheduler.hear(forgotten.attempt(), reply, context);
      case Shard.Keys keys -> requestScheduler.hear(keys.attempt(), reply, context);
      case Shard.Counted counted -> requestScheduler.hear(counted.attempt(), reply, context);
      case Shard.Sealed(long below) -> attemptIdGenerator.sealed(below);
      case Shard.ClockHint(long millis) -> attemptIdGenerator.heardOfBirth(millis, context);
      case Shard.Overloaded(int shard) -> routingTable.pause(shard);
      case Shard.Rerouted(ShardMap.Range route) -> adopt(routingTable.map().with(route), context);
      case Shard.Relocated(ShardMap.Owner owner) -> adopt(routingTable.map().with(owner), context);
      case Shard.Leader hint -> {
        if (routingTable.hear(hint, context)) {
          context.mark("found a leader");
          requestScheduler.resendTo(hint.shard(), context);
        }
        admission.hear(hint, context);
      }
    }
  }

  /**
   * The topology replaces the routes that only shards have told of, since a forced recovery may
   * have undone their splits. If it has not, the parent tells the route again.
   */
  private ShardMap withKnownNodes(ShardMap topology) {
    ShardMap map = topology;
    for (ShardMap.Owner owner : routingTable.map().owners()) {
      map = map.with(owner);
    }
    return map;
  }

  private void adopt(ShardMap map, Context context) {
    ShardMap former = routingTable.map();
    if (!map.equals(former)) {
      context.mark("map is stale");
      routingTable.adopt(map);
      admission.followMap();
      requestScheduler.reroute(former, context);
    }
  }

  /** Follows every input: begins whatever there is room for now, and ticks while there is work. */
  private void moveOn(Context context) {
    for (OpenRequest open = admission.next(context); open != null; open = admission.next(context)) {
      begin(open, context);
    }
    context.nowHolds(REQUEST_MEMORY, admission.openBytes());
    context.nowHolds(RESULT_MEMORY, requestScheduler.resultBytes());
    boolean busy =
        requestScheduler.size() > 0 || admission.needsTicks() || routingTable.needTicks();
    if (busy && !ticking) {
      context.setTimer(Reminder.TICK, coordinatorSettings.tick());
    } else if (ticking && !busy) {
      context.cancel(Reminder.TICK);
    }
    ticking = busy;
  }
}
