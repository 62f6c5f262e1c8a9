package dev.piecewise.store.node.monitor;

import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.frontend.monitor.Readiness;
import dev.piecewise.store.node.DiskReport;
import dev.piecewise.store.node.FaultReport;
import dev.piecewise.store.node.NodeReport;
import dev.piecewise.store.placement.LeadDelay;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.slf4j.event.Level;

/**
 * Logs what has changed between two samples of a node. Shards of which the same is said share a
 * line, and beyond a burst there is at most one line a second.
 */
final class EventLog {
  static final int BURST_LINES = 100;

  /** Samples without a leader, after which it is more than an election. */
  static final int LEADERLESS_SAMPLES = 4;

  static final int SILENT_WITNESS_SAMPLES = 4;

  private static final long NANOS_PER_LINE = TimeUnit.SECONDS.toNanos(1);
  private static final long NANOS_PER_DISK_WARNING = TimeUnit.SECONDS.toNanos(10);

  private record Statement(Level level, String text) {}

  private final BiConsumer<Level, String> out;
  private final Supplier<Readiness> readiness;

  /** What the present sample has to say, and of which groups. */
  private final Map<Statement, List<Integer>> statements = new LinkedHashMap<>();

  private final Map<Integer, Integer> leaderlessSamples = new HashMap<>();
  private final Map<String, Integer> silentSamples = new HashMap<>();
  private Map<Integer, NodeReport.Replica> replicas = Map.of();
  private Map<Integer, ReplicaGroup> groups = Map.of();
  private long epoch = Long.MIN_VALUE;
  private List<Integer> unreachable = List.of();
  private List<Integer> relayed = List.of();
  private boolean wasSlow;
  private boolean wasDiskFull;
  private boolean refusedData;
  private Readiness lastReadiness = Readiness.STARTING;
  private String problem;
  private long problemSamples;
  private long slowSyncs;
  private long nanosSinceDiskWarning = NANOS_PER_DISK_WARNING;
  private OptionalLong lastNanos = OptionalLong.empty();
  private long creditNanos = BURST_LINES * NANOS_PER_LINE;
  private long omitted;

  EventLog(BiConsumer<Level, String> out, Supplier<Readiness> readiness) {
    this.out = out;
    this.readiness = readiness;
  }

  void compare(NodeSample sample) {
    long elapsedNanos = sample.takenNanos() - lastNanos.orElse(sample.takenNanos());
    lastNanos = OptionalLong.of(sample.takenNanos());
    creditNanos = Math.min(BURST_LINES * NANOS_PER_LINE, creditNanos + elapsedNanos);
    nanosSinceDiskWarning += elapsedNanos;

    comparePeers(sample.unreachable());
    compareLinks(sample.report().faults().brokenLinks().keySet().stream().sorted().toList());
    compareWitnesses(sample.report().disk());
    compareTopology(sample.topology(), sample.report().id());
    compareReplicas(sample.replicas());
    statements.forEach((it, ids) -> log(it.level(), IdLists.groups(ids) + ": " + it.text() + "."));
    statements.clear();
    compareDisk(sample.slowSyncs());
    compareSpace(sample.report().faults().space());
    compareHealth(sample.report().faults().slowness());
    compareReadiness(readiness.get());
    if (omitted > 0 && creditNanos >= 2 * NANOS_PER_LINE) {
      log(Level.WARN, "Events came faster than they are logged.");
    }
  }

  private void comparePeers(List<Integer> now) {
    List<Integer> lost = now.stream().filter(id -> !unreachable.contains(id)).toList();
    List<Integer> back = unreachable.stream().filter(id -> !now.contains(id)).toList();
    if (!lost.isEmpty()) {
      log(Level.WARN, "Peer lost: cannot reach " + IdLists.nodes(lost) + ".");
    }
    if (!back.isEmpty()) {
      log(Level.INFO, "Peer no longer missed: " + IdLists.nodes(back) + ".");
    }
    unreachable = now;
  }

  private void compareLinks(List<Integer> now) {
    List<Integer> broken = now.stream().filter(id -> !relayed.contains(id)).toList();
    List<Integer> ended = relayed.stream().filter(id -> !now.contains(id)).toList();
    if (!broken.isEmpty()) {
      log(Level.WARN, "Link broken: reaching " + IdLists.nodes(broken) + " through a relay.");
    }
    if (!ended.isEmpty()) {
      log(Level.INFO, "Peer no longer relayed: " + IdLists.nodes(ended) + ".");
    }
    relayed = now;
  }

  private void compareHealth(LeadDelay slowness) {
    if (slowness != null && !wasSlow) {
      log(
          Level.WARN,
          "This node is slow, and hands its leads over. It adds %d ms for CPU, %d for disk and %d for network."
              .formatted(slowness.cpu(), slowness.disk(), slowness.network()));
    } else if (slowness == null && wasSlow) {
      log(Level.INFO, "This node is no longer slow.");
    }
    wasSlow = slowness != null;
  }

  private void compareSpace(FaultReport.Space now) {
    if (now.diskFull() != wasDiskFull) {
      wasDiskFull = now.diskFull();
      log(
          wasDiskFull ? Level.WARN : Level.INFO,
          wasDiskFull ? "The disk is nearly full." : "The disk has room again.");
    }
    if (now.fullSlots().isEmpty() == refusedData) {
      refusedData = !refusedData;
      log(
          refusedData ? Level.WARN : Level.INFO,
          refusedData
              ? "Refusing writes that add data to shards on nearly full disks."
              : "Taking all writes again.");
    }
  }

  /** A witness that has not answered since the start is missed only after some samples. */
  private void compareWitnesses(DiskReport disk) {
    for (DiskReport.WitnessContact witness : disk.witnesses()) {
      if (witness.isAnswering()) {
        Integer silent = silentSamples.remove(witness.address());
        if (silent != null && silent >= SILENT_WITNESS_SAMPLES) {
          log(Level.INFO, "Witness no longer missed: " + witness.address() + ".");
        }
      } else if (silentSamples.merge(witness.address(), 1, Integer::sum)
          == SILENT_WITNESS_SAMPLES) {
        log(Level.WARN, "Witness lost: " + witness.address() + " does not answer, or is empty.");
      }
    }
    problemSamples = Objects.equals(disk.problem(), problem) ? problemSamples + 1 : 1;
    problem = disk.problem();
    if (problem != null && problemSamples == SILENT_WITNESS_SAMPLES) {
      log(Level.WARN, "This node does not serve: " + problem + ".");
    }
  }

  private void compareTopology(Topology topology, int self) {
    if (topology.epoch() == epoch) {
      return;
    }
    var now = new HashMap<Integer, ReplicaGroup>();
    for (ReplicaGroup group : topology.groups()) {
      now.put(group.id(), group);
      ReplicaGroup before = groups.get(group.id());
      boolean concerned =
          group.hosts().contains(self) || (before != null && before.hosts().contains(self));
      boolean changed =
          before == null
              ? !groups.isEmpty() || group.task().isPresent()
              : !before.task().equals(group.task()) || !before.members().equals(group.members());
      if (concerned && changed) {
        state(Level.INFO, group.id(), placementOf(group));
      }
    }
    groups = now;
    epoch = topology.epoch();
  }

  private String placementOf(ReplicaGroup group) {
    String members = IdLists.nodes(group.members());
    if (group.task().isEmpty()) {
      return "now on " + members;
    } else if (group.task().get() instanceof ReplicaGroup.Moving moving) {
      boolean repairs =
          group.members().stream()
              .anyMatch(id -> unreachable.contains(id) && !moving.to().contains(id));
      return (repairs ? "being repaired, by a move from " : "moving from ")
          + members
          + " to "
          + IdLists.nodes(moving.to());
    }
    return "being split off, on " + members;
  }

  private void compareReplicas(List<NodeReport.Replica> all) {
    var now = new HashMap<Integer, NodeReport.Replica>();
    for (NodeReport.Replica replica : all) {
      now.put(replica.shard(), replica);
      NodeReport.Replica before = replicas.get(replica.shard());
      compareLeaders(before, replica);
      if (before == null ? !replica.caughtUp() : before.state() != replica.state()) {
        String state = replica.state().name().toLowerCase(Locale.ROOT).replace('_', ' ');
        state(
            Level.INFO,
            replica.shard(),
            replica.caughtUp()
                ? "this node's replica has caught up"
                : "this node's replica has to catch up (" + state + ")");
      }
    }
    leaderlessSamples.keySet().retainAll(now.keySet());
    replicas = now;
  }

  /** The earlier report is null if the replica is new. */
  private void compareLeaders(NodeReport.Replica before, NodeReport.Replica now) {
    int id = now.shard();
    boolean newTerm = before == null || before.term() != now.term();
    boolean served = before != null && before.serving();
    if (now.serving() && (newTerm || !served)) {
      state(Level.INFO, id, "this node was elected leader in term " + now.term());
    } else if (served && !now.serving()) {
      state(Level.INFO, id, "this node is no longer the leader");
    } else if (now.knowsLeader() && (newTerm || !before.knowsLeader())) {
      state(Level.INFO, id, "a leader is known in term " + now.term());
    }
    if (now.knowsLeader()) {
      leaderlessSamples.remove(id);
    } else if (leaderlessSamples.merge(id, 1, Integer::sum) == LEADERLESS_SAMPLES) {
      List<Integer> members = groups.containsKey(id) ? groups.get(id).members() : List.of();
      List<Integer> missed = members.stream().filter(unreachable::contains).toList();
      state(
          Level.WARN,
          id,
          !missed.isEmpty() && 2 * missed.size() >= members.size()
              ? "no leader, and no quorum without " + IdLists.nodes(missed)
              : "this node knows no leader");
    }
  }

  private void compareDisk(long now) {
    if (now > slowSyncs && nanosSinceDiskWarning >= NANOS_PER_DISK_WARNING) {
      out.accept(
          Level.WARN,
          "This node's disk is slow. Syncs of the log that took over %d ms: %d more."
              .formatted(NodeSample.SLOW_SYNC.toMillis(), now - slowSyncs));
      slowSyncs = now;
      nanosSinceDiskWarning = 0;
    }
  }

  /** Never left out. It takes seconds to lose readiness, which bounds these lines. */
  private void compareReadiness(Readiness now) {
    if (now != lastReadiness) {
      out.accept(
          now == Readiness.READY ? Level.INFO : Level.WARN, "Readiness: " + now.text() + ".");
      lastReadiness = now;
    }
  }

  private void state(Level level, int group, String text) {
    statements.computeIfAbsent(new Statement(level, text), _ -> new ArrayList<>()).add(group);
  }

  private void log(Level level, String line) {
    if (creditNanos < NANOS_PER_LINE) {
      omitted++;
      return;
    }
    creditNanos -= NANOS_PER_LINE;
    out.accept(level, omitted == 0 ? line : line + " Earlier lines left out: " + omitted + ".");
    omitted = 0;
  }
}
