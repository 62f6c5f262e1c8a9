package dev.piecewise.store.replication;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.log.LogDependency;
import dev.piecewise.store.contracts.log.LogExtent;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Three replicas with the standard settings, driven by hand at sizes that no search could reach.
 * Syncs are instant, and each client saves a command as soon as it is applied.
 */
final class DrivenGroup {
  private static final List<Integer> ALL = List.of(0, 1, 2);

  private final Queue<Runnable> work = new ArrayDeque<>();
  private final List<Node> nodes;

  record Backup(Map<Bytes, Object> rows, List<Object> applied) {}

  long clockMillis;

  /** Unless this is null, what a node misses while it is cut off waits in it. */
  List<Runnable> delayed;

  /** The group that its commands depend on, if any. */
  DrivenGroup dependency;

  /** The group that depends on its commands, if that is asked. */
  DrivenGroup dependent;

  /** Unless this is null, canvasses wait in it. */
  List<Runnable> stalledCanvasses;

  private final List<Log.RollbackCheckReply> objections = new ArrayList<>();
  private final List<LogDependency> answers = new ArrayList<>();

  /** The first node leads. */
  DrivenGroup() {
    this(0);
  }

  /** The same, with more nodes, whose disks are empty. */
  DrivenGroup(int spares) {
    nodes = IntStream.range(0, ALL.size() + spares).mapToObj(Node::new).toList();
    ALL.forEach(id -> node(id).rows.putAll(Replication.foundingRows(ALL)));
    nodes.forEach(Node::boot);
    node(0).fire(ReplicaTimer.Plain.TIMEOUT);
    node(0).beat(2);
  }

  Node node(int id) {
    return nodes.get(id);
  }

  /** Lets timers fire for long enough to elect a leader, and empties each estranged replica. */
  void run() {
    for (int round = 0; round < 10; round++) {
      for (Node node : nodes) {
        if (node.status().leader() == Log.NOBODY
            || !node(node.status().leader()).status().elected()) {
          node.fire(ReplicaTimer.Plain.TIMEOUT);
        }
        node.askToCorroborate();
        node.beat(1);
        if (node.estranged) {
          node.estranged = false;
          node.bootEmpty();
        }
      }
    }
  }

  void restartAll() {
    nodes.forEach(Node::boot);
    run();
  }

  Optional<Node> leader() {
    return nodes.stream().filter(node -> node.status().leading()).findAny();
  }

  void settle() {
    while (!work.isEmpty()) {
      work.remove().run();
    }
  }

  final class Node implements Context, Disk {
    final TreeMap<Bytes, Object> rows = new TreeMap<>();
    final List<Object> applied = new ArrayList<>();

    /** The size of each pool, and what the node's other replicas hold of it. */
    final Map<String, Long> poolBytes = new HashMap<>();

    final Map<String, Long> othersHold = new HashMap<>();
    long place = StoredLog.ANYWHERE;
    int replicasOnNode = 1;
    boolean cutOff;
    boolean missesHandovers;
    boolean hasSilentClient;
    int commandsRead;
    int fetches;
    boolean estranged;
    LogDependency begun;
    int askings;
    private List<LogDependency> awaited = List.of();

    private final int id;
    private final Set<Object> timers = new HashSet<>();
    private final Map<String, Long> holds = new HashMap<>();
    private Replica replica;
    private long incarnation;
    long leadership;
    long confirmed;

    boolean lacksLease;

    /** Unless this is null, syncs wait in it. */
    private Queue<Runnable> hungSyncs;

    private long position;

    private Node(int id) {
      this.id = id;
    }

    void boot() {
      boot(new Log.ListedInTopology(0, ALL));
    }

    void boot(Log.ListedInTopology listing) {
      timers.clear();
      awaited = List.of();
      incarnation++;
      replica = new Replica(ReplicationSettings.standard(), place, 0);
      replica.start(this);
      replica.receive(listing, this);
      replica.receive(
          new Log.Open(position, applied.isEmpty() ? Log.NO_STAMP : Log.stampOf(applied.getLast())),
          this);
    }

    void bootEmpty() {
      restore(new Backup(Map.of(), List.of()));
      boot();
    }

    void hangDisk() {
      hungSyncs = new ArrayDeque<>();
    }

    void releaseDisk() {
      work.addAll(hungSyncs);
      hungSyncs = null;
      settle();
    }

    Backup backUp() {
      return new Backup(Map.copyOf(rows), List.copyOf(applied));
    }

    /** It takes effect at the next boot. */
    void restore(Backup backup) {
      rows.clear();
      rows.putAll(backup.rows());
      applied.clear();
      applied.addAll(backup.applied());
      position = applied.size();
    }

    void finishCopyAt(long copied) {
      position = copied;
      replica.receive(new Log.Open(position, Log.NO_STAMP), this);
      settle();
    }

    void propose(Object command, int times) {
      for (int count = 0; count < times; count++) {
        replica.receive(new Log.Propose(leadership, command), this);
        settle();
      }
    }

    void take(Object message) {
      replica.receive(message, this);
      settle();
    }

    void beat(int times) {
      for (int count = 0; count < times; count++) {
        fire(ReplicaTimer.Plain.HEARTBEAT);
      }
    }

    void suspect(int follower) {
      replica.remind(new ReplicaTimer.FollowerSuspected(follower), this);
    }

    void fire(Object reminder) {
      remindIfSet(reminder);
      settle();
    }

    private void remindIfSet(Object reminder) {
      if (timers.remove(reminder)) {
        replica.remind(reminder, this);
      }
    }

    /** Does for the owner what a host does, in one round. */
    void askToCorroborate() {
      for (LogDependency logDependency : awaited) {
        dependency.answers.clear();
        dependency.nodes.stream()
            .filter(node -> !node.cutOff)
            .forEach(node -> node.take(new Log.VerifyDependency(logDependency.origin(), id)));
        if (dependency.answers.stream().anyMatch(place -> place.covers(logDependency))) {
          take(new Log.DependenciesVerified(List.of(logDependency)));
        }
      }
    }

    private void canvass(LogExtent end) {
      boolean missesWrites = false;
      if (dependent != null) {
        dependent.objections.clear();
        dependent.nodes.forEach(
            node -> node.take(new Log.RollbackCheck(List.of(end), List.of(), id, 0)));
        missesWrites =
            dependent.objections.stream().anyMatch(it -> it.trusted() && !it.shards().isEmpty());
      }
      replica.receive(new Log.RollbackCheckResult(end.end(), missesWrites), this);
    }

    Log.RollbackCheckReply answerRollbackCheck() {
      take(new Log.RollbackCheck(List.of(), List.of(), id, 0));
      return objections.getLast();
    }

    ReplicaStatus status() {
      return replica.status();
    }

    long commandsOnDisk() {
      return rows.values().stream().filter(RaftEntry.Command.class::isInstance).count();
    }

    @Override
    public <M> void send(Ref<M> to, M message) {
      Node receiver = nodes.get(to.node());
      switch (message) {
        case Log.BecameLeader becameLeader -> {
          leadership = becameLeader.leadership();
          begun = becameLeader.start().position();
        }
        case Log.DependenciesUnverified(var places) -> {
          awaited = places;
          askings++;
        }
        case Log.RollbackCheckNeeded(var end) ->
            (stalledCanvasses == null ? work : stalledCanvasses).add(() -> canvass(end));
        case Log.RollbackCheckReply answer -> objections.add(answer);
        case Log.HeldPosition heldPosition -> answers.add(heldPosition.place());
        case Log.LeadershipConfirmed answer -> confirmed = answer.id();
        case Log.FetchSnapshot _ -> fetches++;
        case Log.HistoryDiverged _ -> estranged = true;
        case Log.Apply(long at, Object command) -> {
          position = at;
          applied.add(command);
          if (!hasSilentClient) {
            work.add(() -> replica.receive(new Log.Applied(at), this));
            work.add(() -> replica.receive(new Log.Checkpointed(at), this));
          }
        }
        case Raft.TimeoutNow _ when receiver.missesHandovers -> {}
        case Raft.Message _ when !cutOff && !receiver.cutOff ->
            work.add(() -> receiver.replica.receive(message, receiver));
        case Raft.Message _ when delayed != null ->
            delayed.add(() -> receiver.replica.receive(message, receiver));
        default -> {}
      }
    }

    @Override
    public long evenShareOf(String pool) {
      return poolBytes.getOrDefault(pool, Long.MAX_VALUE) / replicasOnNode;
    }

    @Override
    public boolean tryToReserve(String pool, long bytes) {
      return holds.getOrDefault(pool, 0L) + othersHold.getOrDefault(pool, 0L) + bytes
          < poolBytes.getOrDefault(pool, Long.MAX_VALUE);
    }

    @Override
    public void nowHolds(String pool, long bytes) {
      holds.put(pool, bytes);
    }

    @Override
    public Object get(Bytes key) {
      commandsRead += rows.get(key) instanceof RaftEntry.Command ? 1 : 0;
      return rows.get(key);
    }

    @Override
    public List<Row> scan(Bytes from, Bytes to, int limit) {
      return rows.subMap(from, to).entrySet().stream()
          .limit(limit)
          .map(row -> new Row(row.getKey(), row.getValue()))
          .toList();
    }

    @Override
    public void write(List<? extends Change> changes) {
      for (Change change : changes) {
        switch (change) {
          case Put(var key, var value) -> rows.put(key, value);
          case Delete(var key) -> rows.remove(key);
          case DeleteRange(var from, var to) -> rows.subMap(from, to).clear();
        }
      }
    }

    @Override
    public void sync(Object reminder) {
      (isDiskHung() ? hungSyncs : work).add(() -> replica.remind(reminder, this));
    }

    @Override
    public boolean isDiskHung() {
      return hungSyncs != null;
    }

    @Override
    public boolean lacksLease() {
      return lacksLease;
    }

    @Override
    public Ref<?> self() {
      return Log.REPLICA.at(id);
    }

    @Override
    public Disk disk() {
      return this;
    }

    @Override
    public void setTimer(Object reminder, Duration earliest, Duration latest) {
      timers.add(reminder);
    }

    @Override
    public void cancel(Object reminder) {
      timers.remove(reminder);
    }

    @Override
    public void soon(Object reminder) {
      if (timers.add(reminder)) {
        work.add(() -> remindIfSet(reminder));
      }
    }

    @Override
    public long incarnation() {
      return incarnation;
    }

    @Override
    public long clockMillis() {
      return clockMillis;
    }

    @Override
    public int choose(int bound) {
      return 0;
    }

    @Override
    public void mark(String name) {}

    @Override
    public void onSuspicion(int node, Object reminder) {}

    @Override
    public void stop() {
      throw new UnsupportedOperationException();
    }

    @Override
    public <M> Ref<M> create(Interface<M> face) {
      throw new UnsupportedOperationException();
    }

    @Override
    public <M> Ref<M> create(Interface<M> face, String name) {
      throw new UnsupportedOperationException();
    }
  }
}
