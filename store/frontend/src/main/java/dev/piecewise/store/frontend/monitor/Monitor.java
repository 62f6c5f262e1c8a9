package dev.piecewise.store.frontend.monitor;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Ref;
import dev.piecewise.runtime.Node;
import dev.piecewise.runtime.NodeObserver;
import dev.piecewise.store.contracts.placement.FullSlots;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.store.Store;
import dev.piecewise.store.contracts.store.Wait;
import dev.piecewise.store.coordinator.Coordinator;
import dev.piecewise.store.frontend.command.ClusterTime;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** All that is measured in one life of a node. Any thread may read it, and none has to wait. */
public final class Monitor implements NodeObserver {
  private final CommandStats commands = new CommandStats();
  private final SlowLog slowLog = new SlowLog();
  private final HotKeys hotKeys = new HotKeys();
  private final KeyCounter keys = new KeyCounter();
  private final LatencyHistogram logSyncs = new LatencyHistogram();
  private final AtomicBoolean shardAnswered = new AtomicBoolean();

  /** By the name of the client's connection. */
  private final Map<String, RequestTracker> trackers = new ConcurrentHashMap<>();

  private volatile boolean stopped;
  private volatile FullSlots fullSlots = FullSlots.NONE;
  private volatile BooleanSupplier lacksLease = () -> false;
  private volatile Supplier<Optional<ClusterTime>> clock = Optional::empty;
  private volatile BooleanSupplier isOpenToAll = () -> false;
  private volatile Supplier<List<String>> nodes = List::of;
  private volatile Readiness readiness = Readiness.STARTING;
  private volatile Optional<NodeStatus> sample = Optional.empty();

  /** Begins to watch the cluster, as one of this node's coordinators sees it. */
  public void start(Node node, Ref<Store.Request> coordinator) {
    keys.start(node, coordinator);
    node.attach(
        coordinator,
        _ ->
            new ReadinessProbe(
                () -> node.inspectNow(coordinator, Coordinator.class).orElseThrow().map(),
                () -> shardAnswered.getAndSet(false),
                node::isCongested,
                found -> readiness = found),
        Shard.CLIENT);
  }

  /** The node's life is ending, though its process may begin another. */
  public void stop() {
    stopped = true;
  }

  /** Tells a tracker what the requests of this connection wait for, until {@link #forget}. */
  public void track(Ref<?> connection, RequestTracker tracker) {
    trackers.put(connection.name(), tracker);
  }

  public void forget(Ref<?> connection) {
    trackers.remove(connection.name());
  }

  @Override
  public void observe(Object subject, Object event) {
    if (subject instanceof Store.Request request) {
      if (event instanceof Shard.Reply && !shardAnswered.get()) {
        shardAnswered.set(true);
      }
      RequestTracker tracker = trackers.get(request.client().name());
      if (tracker != null) {
        tracker.observe(request.command(), event);
      }
    } else if (subject instanceof Bytes key && event == Wait.LOCK) {
      hotKeys.waitedFor(key, System.nanoTime());
    } else if (event instanceof FullSlots slots) {
      fullSlots = slots;
    }
  }

  public FullSlots fullSlots() {
    return fullSlots;
  }

  @Override
  public void logSynced(long nanos) {
    logSyncs.record(nanos);
  }

  public CommandStats commands() {
    return commands;
  }

  public SlowLog slowLog() {
    return slowLog;
  }

  public HotKeys hotKeys() {
    return hotKeys;
  }

  public KeyCounter keys() {
    return keys;
  }

  public LatencyHistogram logSyncs() {
    return logSyncs;
  }

  public Readiness readiness() {
    if (stopped) {
      return Readiness.STOPPED;
    }
    Readiness found = readiness;
    return found == Readiness.READY && lacksLease.getAsBoolean() ? Readiness.NO_LEASE : found;
  }

  /** The node is not ready while this holds. */
  public void watchLease(BooleanSupplier isLacking) {
    lacksLease = isLacking;
  }

  public void watchClock(Supplier<Optional<ClusterTime>> time) {
    clock = time;
  }

  /** Empty while the node cannot tell it. */
  public Optional<ClusterTime> time() {
    return clock.get();
  }

  public void watchNodes(Supplier<List<String>> addresses) {
    nodes = addresses;
  }

  /** Their client addresses. A node that is cut off lists none, since they may all have changed. */
  public List<String> nodes() {
    return readiness() == Readiness.CUT_OFF ? List.of() : nodes.get();
  }

  public void watchAccess(BooleanSupplier isOpen) {
    isOpenToAll = isOpen;
  }

  /** Whether it is known that a client needs no login to read every key. */
  public boolean isOpenToAll() {
    return isOpenToAll.getAsBoolean();
  }

  /** Why requests are to be refused without being tried, if they are. */
  public Optional<String> outage() {
    Readiness now = readiness();
    return now == Readiness.CUT_OFF || now == Readiness.NO_LEADER
        ? Optional.of(now.text())
        : Optional.empty();
  }

  /** The latest, which is empty just after the start. */
  public Optional<NodeStatus> sample() {
    return sample;
  }

  public void sampled(NodeStatus latest) {
    sample = Optional.of(latest);
    commands.measureRate(latest.takenNanos());
  }
}
