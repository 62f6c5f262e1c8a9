package dev.piecewise.store.placement;

import dev.piecewise.store.contracts.placement.DiskMark;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;

/** The latest mark that the directory's leader knows of each node. It runs ahead of the log. */
final class ReportedMarks {
  private final TopologyStore topologyStore;
  private final TreeMap<Integer, DiskMark> latest = new TreeMap<>();

  /** Whether some node waits for its start to be logged, and no write has it yet. */
  private boolean hasNewStart;

  ReportedMarks(TopologyStore topologyStore) {
    this.topologyStore = topologyStore;
    topologyStore.loggedMarks().marks().forEach(mark -> latest.put(mark.node(), mark));
  }

  /** A report may be late, or come from a process that has been replaced. */
  void hear(DiskMark mark) {
    DiskMark known = latest.get(mark.node());
    if (known == null || mark.serial() > known.serial()) {
      hasNewStart = true;
      latest.put(mark.node(), mark);
    } else if (mark.start() == known.start() && mark.count() > known.count()) {
      latest.put(mark.node(), mark);
    }
  }

  /**
   * What a start is to compare its disk with. It is shown its own mark only once that is logged.
   */
  Optional<DiskMark> shownTo(int node, long start) {
    return Optional.ofNullable(latest.get(node))
        .filter(mark -> mark.start() != start)
        .or(() -> topologyStore.loggedMarks().of(node));
  }

  /** Puts the marks in the next write. */
  void log() {
    if (topologyStore.hasRoom()) {
      hasNewStart = false;
      latest.keySet().removeIf(topologyStore.committed()::isRemoved);
      topologyStore.put(new LoggedMarks(List.copyOf(latest.values())));
    }
  }

  /**
   * After a power cut all nodes start at once, so those that come during a write share the next.
   */
  void logNewStarts() {
    if (hasNewStart && topologyStore.isIdle()) {
      log();
    }
  }
}
