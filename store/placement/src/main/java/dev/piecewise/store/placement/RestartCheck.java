package dev.piecewise.store.placement;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Disk;
import dev.piecewise.store.contracts.placement.DiskVerdict;
import dev.piecewise.store.contracts.placement.EarlierRun;
import dev.piecewise.store.contracts.placement.Identity;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.placement.TopologyRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Decides when a node that has started may count in an election from disks. Two things must hold:
 * it has stored what follows from the {@link Identity}'s verdict on its disk, and it has the
 * topology that the witnesses had at its start, or a later one. See docs/old-disks.md.
 */
final class RestartCheck {
  /** Far longer than an election takes. */
  static final int SILENT_DIRECTORY_TICKS = 15;

  /** How long a node without a topology asks only its peers for one. */
  private static final int PEERS_FIRST_TICKS = 3;

  /** The reminder of a sync. */
  record Stored() {}

  private final LocalReplicas localReplicas;
  private final boolean wasEmpty;
  private final long place;
  private final boolean isInItsOwnPlace;

  /** Witnesses that have not gone back have a topology of this epoch too. */
  private final long epochAtStart;

  private DiskVerdict verdict = DiskVerdict.WAITING;
  private int unsyncedVerdicts;

  /**
   * Stored: an unvouched disk stays in doubt through restarts. Its marks go on record once one
   * replica answers a leader, and the others may still be behind.
   */
  private boolean wasInDoubt;

  /** What the witnesses had when the disk was judged. */
  private Optional<Topology> recorded = Optional.empty();

  private Optional<Long> trustSince = Optional.empty();
  private boolean hasRecentTopology;
  private boolean isDistrusted;
  private int silentDirectoryTicks;
  private int ticksWithoutTopology;

  /** Asks for the verdict. The agent has not yet written to a disk that {@code isEmpty}. */
  RestartCheck(
      LocalReplicas localReplicas,
      NodeAgent.Setting setting,
      boolean isEmpty,
      Topology topology,
      Context context) {
    this.localReplicas = localReplicas;
    Disk disk = context.disk();
    if (isEmpty) {
      // Stored at once, or the topology that comes next would make this an upgraded disk.
      disk.write(List.of(new Disk.Put(DirectoryRows.UNUSED, false)));
    }
    Identity.Origin origin = originOf(disk);
    wasEmpty = origin == Identity.Origin.EMPTY;
    wasInDoubt = disk.get(DirectoryRows.IN_DOUBT) instanceof Boolean stored && stored;
    epochAtStart = topology.epoch();
    place = setting.place();
    isInItsOwnPlace = disk.get(DirectoryRows.PLACE) instanceof Long last && last == place;

    Optional<EarlierRun> earlier =
        Optional.of(origin)
            .filter(Identity.Origin.UPGRADED::equals)
            .map(_ -> MarkHistory.earlierRunOn(disk, setting.place(), setting.earlierEnd()));
    send(new Identity.Open(context.self(Identity.AGENT), origin, earlier), context);
  }

  private static Identity.Origin originOf(Disk disk) {
    if (disk.get(DirectoryRows.IN_DOUBT) != null) {
      return Identity.Origin.JUDGED;
    } else if (disk.get(DirectoryRows.UNUSED) instanceof Boolean isFounded) {
      return isFounded ? Identity.Origin.FOUNDED : Identity.Origin.EMPTY;
    }
    return Identity.Origin.UPGRADED;
  }

  /** For operators. An empty disk has no replica that could have gone back. */
  DiskVerdict verdict() {
    if (verdict == DiskVerdict.CURRENT || (verdict == DiskVerdict.OLD && wasEmpty)) {
      return hasPassed() ? DiskVerdict.CURRENT : DiskVerdict.WAITING;
    }
    return verdict;
  }

  /** See {@link Identity.TrustSince}. */
  Optional<Long> trustSince() {
    return trustSince;
  }

  boolean hasPassed() {
    return isStored() && hasRecentTopology && verdict != DiskVerdict.UNVOUCHED;
  }

  /**
   * One disk that may be old is no worse than one that is erased, and must not stop an election.
   */
  boolean mayElectAsALostLog() {
    return isStored() && hasRecentTopology && verdict == DiskVerdict.UNVOUCHED;
  }

  /**
   * Whether the disk is old, and has a topology that the witnesses' has not come from. Only the
   * directory can replace that, and after a power cut its election may need this node, as a lost
   * log.
   */
  boolean mayElectOnlyTheDirectory(Topology own) {
    return isStored()
        && verdict == DiskVerdict.OLD
        && !own.equals(Topology.NONE)
        && recorded
            .filter(it -> it.epoch() > own.epoch() ? !it.descendsFrom(own) : !reaches(own, it))
            .isPresent();
  }

  private boolean isStored() {
    return verdict != DiskVerdict.WAITING && unsyncedVerdicts == 0;
  }

  /** Why it has not passed, if that is not up to the disk. */
  Optional<String> problem() {
    return recorded
        .filter(_ -> !hasRecentTopology)
        .map(
            it ->
                it.epoch() < epochAtStart
                    ? "the witnesses have an older topology than this node"
                    : "the witnesses have a topology that this node's disk cannot take");
  }

  /** Returns the changes that the node must adopt before it does anything else. */
  Optional<Topology> hear(Identity.ToAgent message, Topology own, Context context) {
    return switch (message) {
      case Identity.TrustSince(long start) -> {
        trustSince = Optional.of(start);
        yield Optional.empty();
      }
      case Identity.Judged(DiskVerdict judged, Optional<TopologyRecord> latest) -> {
        recorded = latest.map(TopologyRecord::topology);
        DiskVerdict found =
            judged == DiskVerdict.CURRENT && wasInDoubt ? DiskVerdict.UNVOUCHED : judged;
        store(found == DiskVerdict.UNVOUCHED && isDistrusted ? DiskVerdict.OLD : found, context);
        yield changesIn(recorded, own);
      }
      case Identity.Latest(Optional<TopologyRecord> latest) -> {
        Optional<Topology> untold = changesIn(latest.map(TopologyRecord::topology), own);
        if (untold.isPresent()) {
          context.mark("topology taken from the witnesses while the directory is silent");
        }
        yield untold;
      }
    };
  }

  /** The witnesses' topology, if it tells an old disk to stop. A copy may await a recovery. */
  Optional<Topology> removalOf(int node, Topology own) {
    return recorded
        .filter(_ -> verdict == DiskVerdict.OLD && isInItsOwnPlace && !isDistrusted)
        .filter(it -> it.isRemoved(node) && it.descendsFrom(own));
  }

  /** Returns the witnesses' topology, once no peer has had one for this node. */
  Optional<Topology> tick(Topology own) {
    ticksWithoutTopology =
        own.equals(Topology.NONE) ? Math.min(ticksWithoutTopology + 1, PEERS_FIRST_TICKS) : 0;
    return ticksWithoutTopology == PEERS_FIRST_TICKS ? changesIn(recorded, own) : Optional.empty();
  }

  /**
   * An old disk keeps the topology that fits its data, in case it is to be recovered. An empty one
   * prefers its peers', since it would pass the witnesses' on to them.
   */
  private Optional<Topology> changesIn(Optional<Topology> witnessed, Topology own) {
    boolean hasAskedPeers = own.equals(Topology.NONE) && ticksWithoutTopology == PEERS_FIRST_TICKS;
    return witnessed
        .filter(_ -> verdict != DiskVerdict.OLD || hasAskedPeers)
        .filter(it -> it.epoch() > own.epoch() && it.descendsFrom(own))
        .map(it -> it.since(own.epoch()));
  }

  private void store(DiskVerdict found, Context context) {
    verdict = found;
    var changes = new ArrayList<Disk.Change>();
    if (verdict == DiskVerdict.OLD) {
      if (!wasEmpty) {
        context.mark("old disk found");
      }
      changes.add(localReplicas.markRolledBack());
    } else if (verdict == DiskVerdict.UNVOUCHED) {
      context.mark("unvouched disk found");
    }
    if (verdict == DiskVerdict.CURRENT || wasEmpty) {
      changes.add(new Disk.Put(DirectoryRows.PLACE, place));
    }
    changes.add(new Disk.Put(DirectoryRows.IN_DOUBT, verdict == DiskVerdict.UNVOUCHED));
    changes.add(new Disk.Delete(DirectoryRows.UNUSED));
    changes.add(new Disk.Delete(DirectoryRows.MARKS));
    context.disk().write(changes);
    context.disk().sync(new Stored());
    unsyncedVerdicts++;
  }

  void onStored(Context context) {
    if (--unsyncedVerdicts == 0) {
      send(new Identity.VerdictStored(), context);
    }
  }

  /** The node has this topology on its disk. */
  void onTopology(Topology own) {
    hasRecentTopology |=
        verdict != DiskVerdict.WAITING && recorded.map(it -> reaches(own, it)).orElse(true);
  }

  /** The node may have heard of a later topology since its start, but had none before. */
  private boolean reaches(Topology own, Topology witnessed) {
    return witnessed.epoch() >= epochAtStart
        && own.epoch() >= witnessed.epoch()
        && own.descendsFrom(witnessed);
  }

  /** A directory that serves has shown the node's topology to be the latest. */
  void onSure(Context context) {
    hasRecentTopology = true;
    send(new Identity.Claim(), context);
  }

  /** Takes an operator's word for the disk and the topology. It is no help to an old disk. */
  void resume(List<Integer> absent, Context context) {
    if (verdict != DiskVerdict.WAITING && !hasPassed()) {
      context.mark("resumed by an operator");
      if (verdict == DiskVerdict.UNVOUCHED) {
        store(DiskVerdict.CURRENT, context);
      }
      onSure(context);
    }
    if (verdict == DiskVerdict.CURRENT && !absent.isEmpty()) {
      localReplicas.vouch(absent, context);
    }
  }

  /** A recovery goes on from this node's topology, and from its disk as if that were old. */
  void distrust(Context context) {
    isDistrusted = true;
    if (verdict != DiskVerdict.WAITING && verdict != DiskVerdict.OLD && !hasPassed()) {
      store(DiskVerdict.OLD, context);
    }
    onSure(context);
  }

  /**
   * A tick on one of the directory's nodes. The witnesses may have a topology of which no node was
   * told. An old disk then counts only once another node has passed that on, and the directory's
   * election may need it. So this node reads the witnesses, as it would if it restarted.
   */
  void watchDirectory(boolean isSilent, Context context) {
    silentDirectoryTicks = isSilent && hasPassed() ? silentDirectoryTicks + 1 : 0;
    if (silentDirectoryTicks == SILENT_DIRECTORY_TICKS) {
      silentDirectoryTicks = 0;
      send(new Identity.Get(), context);
    }
  }

  private static void send(Identity.Request request, Context context) {
    context.send(Identity.NODE.at(context.self().node()), request);
  }
}
