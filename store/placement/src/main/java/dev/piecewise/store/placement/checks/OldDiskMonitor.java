package dev.piecewise.store.placement.checks;

import dev.piecewise.checker.Event;
import dev.piecewise.checker.Monitor;
import dev.piecewise.checker.View;
import dev.piecewise.machine.Crash;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.placement.DiskVerdict;
import dev.piecewise.store.contracts.placement.Identity;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.ReplicaLifecycle;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.placement.DirectoryProtocol;
import dev.piecewise.store.placement.NodeAgent;
import java.util.TreeMap;

/**
 * The promises of docs/old-disks.md, for the replicas of one shard that does not move. Any disks
 * may go back, and the witnesses do not.
 */
public final class OldDiskMonitor implements Monitor {
  private static final class Node {
    /** Whether its disk has gone back, and its replica has not stored that since. */
    boolean isBehind;

    /** Likewise, whether it has been found unvouched. */
    boolean isUnvouched;

    /** The latest topology that the directory had told anyone at the node's last crash. */
    long toldBefore = Topology.NONE.epoch();

    long epoch = Topology.NONE.epoch();
    boolean hasCrashed;
    boolean hasGoneBack;
    boolean isErased;

    /** Whether its agent has had an input in this start. */
    boolean hasHeard;

    boolean hasHeardTheDirectory;
    boolean isJudged;
    boolean isWarned;
    boolean isInDoubt;

    /** Whether its replica was listed in this start with no word of a rollback. */
    boolean counts;
  }

  private final int shard;
  private final TreeMap<Integer, Node> nodes = new TreeMap<>();
  private long told = Topology.NONE.epoch();

  public OldDiskMonitor(int shard) {
    this.shard = shard;
  }

  public static boolean noOldDiskCounts(View view) {
    return view.only(OldDiskMonitor.class).nodes.values().stream()
        .noneMatch(node -> node.counts && node.isBehind);
  }

  public static boolean noUnvouchedDiskCounts(View view) {
    return view.only(OldDiskMonitor.class).nodes.values().stream()
        .noneMatch(node -> node.counts && node.isUnvouched);
  }

  public static boolean hasGoneBack(int id, View view) {
    Node node = view.only(OldDiskMonitor.class).nodes.get(id);
    return node != null && node.hasGoneBack;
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

  /** How many restarted replicas count on the witnesses' word alone. */
  public long countingWithoutTheDirectory() {
    return nodes.values().stream()
        .filter(node -> node.counts && node.hasCrashed && !node.hasHeardTheDirectory)
        .count();
  }

  @Override
  public void observe(Event event) {
    switch (event) {
      case Event.Crashed(int node, Crash crash) -> onCrash(node(node), crash);
      case Event.Sent(_, DirectoryProtocol.TopologyUpdate news, _) when news.leader() >= 0 ->
          told = Math.max(told, news.changes().epoch());
      case Event.Delivered(Ref<?> to, Identity.Judged judged) -> {
        Node node = heard(to);
        node.isJudged = true;
        node.isUnvouched |= judged.verdict() == DiskVerdict.UNVOUCHED;
      }
      case Event.Delivered(Ref<?> to, DirectoryProtocol.ToNodeAgent message) ->
          heard(to).hasHeardTheDirectory |=
              message instanceof DirectoryProtocol.TopologyUpdate news && news.leader() >= 0;
      case Event.Sent(Ref<?> to, Topology topology, _) -> node(to.node()).epoch = topology.epoch();
      case Event.Sent(Ref<?> to, ReplicaLifecycle.DiskRolledBack(), _) when isWatched(to) ->
          node(to.node()).isWarned = true;
      case Event.Sent(Ref<?> to, ReplicaLifecycle.RollbackStored(int group), _)
          when group == shard ->
          forgive(node(to.node()));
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

  /** A disk on which the agent has found no topology has no replica either. */
  private Node heard(Ref<?> agent) {
    Node node = node(agent.node());
    if (!node.hasHeard && node.epoch == Topology.NONE.epoch()) {
      forgive(node);
    }
    node.hasHeard = true;
    return node;
  }

  private static void forgive(Node node) {
    node.isBehind = false;
    node.isUnvouched = false;
  }

  private void onCrash(Node node, Crash crash) {
    node.toldBefore = told;
    node.epoch = Topology.NONE.epoch();
    node.hasCrashed = true;
    node.isBehind |= crash == Crash.OLDER_DISK;
    // An erased disk that has run lacks the marks of the one before, until it has sent its own.
    node.hasGoneBack |= crash == Crash.OLDER_DISK || (node.isErased && node.isJudged);
    node.isErased |= crash == Crash.EMPTY_DISK;
    node.hasHeard = false;
    node.hasHeardTheDirectory = false;
    node.isJudged = false;
    node.isWarned = false;
    node.isInDoubt = false;
    node.counts = false;
  }

  private static void onListed(Node node, boolean isWatched) {
    Require.that(
        node.epoch >= node.toldBefore,
        "a replica is listed only by a topology as late as any told before its node started");
    Require.that(node.isJudged, "a start is on record before its replicas count");
    node.counts |= isWatched && !node.isWarned && !node.isInDoubt;
  }

  private boolean isWatched(Ref<?> tenant) {
    return ReplicaGroup.idOf(tenant.name()) == shard;
  }

  private Node node(int id) {
    return nodes.computeIfAbsent(id, _ -> new Node());
  }
}
