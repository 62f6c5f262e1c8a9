package dev.piecewise.store.placement;

import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.placement.DirectoryProtocol.DiskSpace;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;

/** What the nodes have last said of their disks, and so where another replica fits. */
final class DiskSpaces {
  /** A node rewrites so many tables at once, and holds each twice meanwhile. */
  private static final int MERGES_AT_ONCE = 2;

  private record Report(long spareBytes, long marginBytes, TreeMap<Integer, Long> tables) {}

  /**
   * A node once its tasks are done.
   *
   * @param leastMergedBytes a table beyond this size raises the room that its merges need
   */
  private record Outlook(TreeMap<Integer, Long> tables, long spareBytes, long leastMergedBytes) {}

  private final NodeLiveness nodeLiveness;
  private final boolean countsBytes;
  private final TreeMap<Integer, Report> reports = new TreeMap<>();

  DiskSpaces(NodeLiveness nodeLiveness, PlacementSettings.Patience patience) {
    countsBytes = patience.awaitsDiskSpace();
    this.nodeLiveness = nodeLiveness;
  }

  void hear(int node, DiskSpace space) {
    var tables = new TreeMap<Integer, Long>();
    space.tables().forEach(table -> tables.put(table.group(), table.bytes()));
    reports.put(node, new Report(space.spareBytes(), space.marginBytes(), tables));
  }

  boolean isFull(int node) {
    return reports.containsKey(node) && reports.get(node).spareBytes() < 0;
  }

  long bytesOn(int node, int group) {
    return reports.containsKey(node) ? reports.get(node).tables().getOrDefault(group, 0L) : 0;
  }

  /** Whether each of these nodes has reported, or will not. Until then nothing fits. */
  boolean knows(Collection<Integer> nodes) {
    return !countsBytes
        || nodes.stream().allMatch(node -> reports.containsKey(node) || nodeLiveness.isDown(node));
  }

  Forecast after(Topology topology) {
    return new Forecast(topology);
  }

  /**
   * The disks as they will be once the tasks of a topology are done. No space that a task will free
   * is counted on.
   */
  final class Forecast {
    private final Topology topology;

    /** By node, the groups that it is to hold. Null until it is needed. */
    private TreeMap<Integer, List<ReplicaGroup>> destined;

    /** The planner asks about many pairs, on an event loop, so each side is worked out once. */
    private final TreeMap<Integer, Outlook> outlooks = new TreeMap<>();

    private final TreeMap<Integer, Long> bytesByGroup = new TreeMap<>();

    private Forecast(Topology topology) {
      this.topology = topology;
    }

    /** Whether the node has room for a replica of this shard. The directory's are small. */
    boolean fits(int node, ReplicaGroup group) {
      if (!countsBytes || group.id() == ReplicaGroup.DIRECTORY) {
        return true;
      }
      if (!reports.containsKey(node) || !knows(sourceOf(group).members())) {
        return false;
      }
      Outlook outlook = outlooks.computeIfAbsent(node, this::outlookOf);
      long bytes = bytesOf(group);
      long added = Math.max(0, bytes - outlook.tables().getOrDefault(group.id(), 0L));
      long addedToMerges = Math.clamp(bytes - outlook.leastMergedBytes(), 0, added);
      return added + addedToMerges <= outlook.spareBytes();
    }

    private Outlook outlookOf(int node) {
      Report report = reports.get(node);
      var tables = new TreeMap<>(report.tables());
      for (ReplicaGroup held : destinedFor(node)) {
        long bytes = bytesOf(held);
        boolean isArriving = held.share().isEmpty() || !held.members().contains(node);
        // Replicas differ by what they have yet to merge. One that is far smaller is being copied.
        if (isArriving || 2 * tables.getOrDefault(held.id(), 0L) < bytes) {
          tables.merge(held.id(), bytes, Math::max);
        }
      }
      long growth = peakBytesOf(tables.values()) - peakBytesOf(report.tables().values());
      List<Long> merged = largestOf(tables.values());
      return new Outlook(
          tables,
          report.spareBytes() - report.marginBytes() - growth,
          merged.size() < MERGES_AT_ONCE ? 0 : merged.getLast());
    }

    private List<ReplicaGroup> destinedFor(int node) {
      if (destined == null) {
        destined = new TreeMap<>();
        for (ReplicaGroup group : topology.groups()) {
          group
              .destination()
              .forEach(it -> destined.computeIfAbsent(it, _ -> new ArrayList<>()).add(group));
        }
      }
      return destined.getOrDefault(node, List.of());
    }

    /** Nearly all of a parent's rows may be in the slots of its child. */
    private ReplicaGroup sourceOf(ReplicaGroup group) {
      return group.task().orElse(null) instanceof ReplicaGroup.Birth birth
          ? topology.group(birth.parent()).orElse(group)
          : group;
    }

    private long bytesOf(ReplicaGroup group) {
      ReplicaGroup source = sourceOf(group);
      Long bytes = bytesByGroup.get(source.id());
      if (bytes == null) {
        bytes = medianBytesOf(source);
        bytesByGroup.put(source.id(), bytes);
      }
      return bytes;
    }

    /**
     * Of its members' tables, since one may be empty, or hold two copies. A report may be from
     * before the split that made the shard, and its parent then stands in.
     */
    private long medianBytesOf(ReplicaGroup shard) {
      var sizes = new ArrayList<Long>();
      for (int member : shard.members()) {
        Report report = reports.get(member);
        if (report != null) {
          Long bytes = report.tables().get(shard.id());
          sizes.add(bytes != null ? bytes : parentBytesOf(shard));
        }
      }
      Collections.sort(sizes);
      return sizes.isEmpty() ? 0 : sizes.get(sizes.size() / 2);
    }

    private long parentBytesOf(ReplicaGroup shard) {
      return shard.share().flatMap(it -> topology.group(it.parent())).map(this::bytesOf).orElse(0L);
    }
  }

  private static long peakBytesOf(Collection<Long> tables) {
    return tables.stream().reduce(0L, Long::sum) + largestOf(tables).stream().reduce(0L, Long::sum);
  }

  private static List<Long> largestOf(Collection<Long> tables) {
    return tables.stream().sorted(Comparator.reverseOrder()).limit(MERGES_AT_ONCE).toList();
  }
}
