package dev.piecewise.store.placement.checks;

import dev.piecewise.checker.Event;
import dev.piecewise.checker.Monitor;
import dev.piecewise.checker.View;
import dev.piecewise.machine.Crash;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.placement.DiskMark;
import dev.piecewise.store.contracts.placement.DiskVerdict;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.ReplicaLifecycle;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.placement.Witness;
import dev.piecewise.store.placement.DirectoryProtocol;
import dev.piecewise.store.placement.MarkHistory;
import dev.piecewise.store.placement.NodeAgent;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The promises of docs/old-disks.md, for the replicas of one shard that does not move. Any disks
 * may go back, and the witness does not.
 */
public final class OldDiskMonitor implements Monitor {
  private static final class Node {
    /** By start, the last mark that the witness has acknowledged in a record. */
    final TreeMap<Long, DiskMark> recorded = new TreeMap<>();

    /** The starts that it has acknowledged by themselves. */
    final List<DiskMark> starts = new ArrayList<>();

    /** The same two as they were at the node's last crash. Its disk must have reached them. */
    List<DiskMark> recordedBefore = List.of();

    List<DiskMark> startsBefore = List.of();

    /** Marks up to this serial no longer count, since the replica has stored that it lacks them. */
    long forgiven;

    /** The highest serial that the node has shown, and the same before this start. */
    long shown;

    long shownBefore;

    /** The latest topology that the directory had told anyone at the node's last crash. */
    long toldBefore = Topology.NONE.epoch();

    long epoch = Topology.NONE.epoch();
    boolean hasGoneBack;
    boolean isErased;

    boolean hasHeardTheDirectory;
    boolean isWarned;
    boolean isInDoubt;
    boolean isOnRecord;

    /** Whether its replica was listed in this start with no word of a rollback. */
    boolean counts;
  }

  private final int shard;
  private final TreeMap<Integer, Node> nodes = new TreeMap<>();
  private long told = Topology.NONE.epoch();

  public OldDiskMonitor(int shard) {
    this.shard = shard;
  }

  /** A replica counts only on a disk that has reached every mark which was on record. */
  public static boolean noOldDiskCounts(View view) {
    OldDiskMonitor monitor = view.only(OldDiskMonitor.class);
    return monitor.nodes.keySet().stream()
        .noneMatch(node -> monitor.nodes.get(node).counts && isBehind(node, view));
  }

  /** Whether a node's disk lacks a mark of which its replica must be warned. */
  private static boolean isBehind(int id, View view) {
    Node node = view.only(OldDiskMonitor.class).nodes.get(id);
    // The directory learns of a start in the witness only with its next record.
    Stream<DiskMark> starts = node.hasHeardTheDirectory ? Stream.of() : node.startsBefore.stream();
    return lacksAny(
        Stream.concat(node.recordedBefore.stream(), starts)
            .filter(mark -> mark.serial() > node.forgiven),
        id,
        view);
  }

  /** Whether a node has restarted on a disk that is behind the witness's record. */
  public static boolean lacksARecordedMark(int id, View view) {
    Node node = view.only(OldDiskMonitor.class).nodes.get(id);
    return node != null && lacksAny(node.recordedBefore.stream(), id, view);
  }

  private static boolean lacksAny(Stream<DiskMark> marks, int node, View view) {
    List<DiskMark> reached =
        view.durableDisk(DirectoryProtocol.HOST.at(node)).values().stream()
            .filter(MarkHistory.class::isInstance)
            .flatMap(history -> ((MarkHistory) history).starts().stream())
            .toList();
    return marks.anyMatch(
        mark ->
            reached.stream()
                .noneMatch(own -> own.start() == mark.start() && own.count() >= mark.count()));
  }

  /** Neither a power cut nor an erased disk makes a node take its disk for an old one. */
  public static boolean noFalseAlarm(View view) {
    return view.only(OldDiskMonitor.class).nodes.entrySet().stream()
        .filter(node -> !node.getValue().hasGoneBack)
        .map(node -> view.at(DirectoryProtocol.HOST.at(node.getKey()), NodeAgent.class))
        .noneMatch(agent -> agent != null && agent.status().disk() == DiskVerdict.OLD);
  }

  /** How many replicas have been warned since their nodes started. */
  public long warned() {
    return nodes.values().stream().filter(node -> node.isWarned).count();
  }

  /** How many restarted replicas count on the witness's word alone. */
  public long countingWithoutTheDirectory() {
    return nodes.values().stream()
        .filter(node -> node.counts && !node.hasHeardTheDirectory && !node.recordedBefore.isEmpty())
        .count();
  }

  @Override
  public void observe(Event event) {
    switch (event) {
      case Event.Crashed(int node, Crash crash) -> onCrash(node(node), crash);
      case Event.Sent(_, Witness.Written written, _) ->
          written.record().marks().forEach(this::record);
      case Event.Sent(_, Witness.RecordStart(_, DiskMark mark, _), _) -> show(mark);
      case Event.Sent(_, Witness.StartRecorded(_, DiskMark mark), _) -> {
        node(mark.node()).starts.add(mark);
        node(mark.node()).isOnRecord = true;
      }
      case Event.Sent(_, DirectoryProtocol.Heartbeat heartbeat, _) ->
          heartbeat.mark().ifPresent(this::show);
      case Event.Sent(_, DirectoryProtocol.TopologyUpdate news, _) when news.leader() >= 0 ->
          told = Math.max(told, news.changes().epoch());
      case Event.Delivered(Ref<?> to, DirectoryProtocol.MarkOnRecord answer) -> {
        Node node = node(to.node());
        node.hasHeardTheDirectory = true;
        if (answer.mark().filter(it -> it.start() == answer.start()).isPresent()) {
          node.isOnRecord = true;
          // From here on, it is a disk that lacks the marks of the one before.
          node.hasGoneBack |= node.isErased;
        }
      }
      case Event.Sent(Ref<?> to, Topology topology, _) -> node(to.node()).epoch = topology.epoch();
      case Event.Sent(Ref<?> to, ReplicaLifecycle.DiskRolledBack(), _) when isWatched(to) ->
          node(to.node()).isWarned = true;
      case Event.Sent(Ref<?> to, ReplicaLifecycle.RollbackStored(int group), _)
          when group == shard ->
          node(to.node()).forgiven =
              Math.max(node(to.node()).forgiven, node(to.node()).shownBefore);
      case Event.Sent(Ref<?> to, ReplicaLifecycle.ListedInTopology _, _) ->
          onListed(node(to.node()), isWatched(to));
      case Event.Sent(Ref<?> to, ReplicaLifecycle.DiskInDoubt(boolean isInDoubt), _) -> {
        node(to.node()).isInDoubt = isInDoubt;
        if (!isInDoubt) {
          onListed(node(to.node()), isWatched(to));
        }
      }
      default -> {}
    }
  }

  private void onCrash(Node node, Crash crash) {
    node.recordedBefore = List.copyOf(node.recorded.values());
    node.startsBefore = List.copyOf(node.starts);
    node.shownBefore = node.shown;
    node.toldBefore = told;
    node.epoch = Topology.NONE.epoch();
    node.hasGoneBack |= crash == Crash.OLDER_DISK;
    if (crash == Crash.EMPTY_DISK) {
      // A snapshot from just after one erasure cannot tell a later one from an earlier one.
      node.forgiven = node.isErased ? Long.MAX_VALUE : Math.max(node.forgiven, node.shown);
      node.isErased = true;
    }
    node.hasHeardTheDirectory = false;
    node.isWarned = false;
    node.isInDoubt = false;
    node.isOnRecord = false;
    node.counts = false;
  }

  /** A mark that reaches the witness after its node has restarted comes too late to be compared. */
  private void record(DiskMark mark) {
    Node node = node(mark.node());
    if (mark.serial() > node.shownBefore) {
      node.recorded.put(mark.start(), mark);
    }
  }

  private void show(DiskMark mark) {
    node(mark.node()).shown = Math.max(node(mark.node()).shown, mark.serial());
  }

  private static void onListed(Node node, boolean isWatched) {
    Require.that(
        node.epoch >= node.toldBefore,
        "a replica is listed only by a topology as late as any told before its node started");
    boolean hasAlwaysBeenIntact = !node.hasGoneBack && !node.isErased;
    Require.that(
        node.isOnRecord || node.isInDoubt || !hasAlwaysBeenIntact,
        "a start is on record before its replicas count");
    node.counts |= isWatched && !node.isWarned && !node.isInDoubt;
  }

  private boolean isWatched(Ref<?> tenant) {
    return ReplicaGroup.idOf(tenant.name()) == shard;
  }

  private Node node(int id) {
    return nodes.computeIfAbsent(id, _ -> new Node());
  }
}
