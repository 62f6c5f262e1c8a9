package dev.piecewise.store.placement;

import dev.piecewise.store.contracts.placement.DiskMark;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;

/** The latest mark that the directory's leader knows of each node. It runs ahead of the log. */
final class ReportedMarks {
  /** The first tick may come at once, so this is between one and two of them. */
  private static final int TICKS_OF_SILENCE = 2;

  private final TopologyStore topologyStore;
  private final TreeMap<Integer, DiskMark> latest = new TreeMap<>();

  /** By node, the ticks since its latest mark was heard. Absent for none. */
  private final TreeMap<Integer, Integer> silence = new TreeMap<>();

  /** By node, the serial in its last heartbeat. */
  private final TreeMap<Integer, Long> speakers = new TreeMap<>();

  /** Whether some node waits for its start to be logged, and no write has it yet. */
  private boolean hasNewStart;

  ReportedMarks(TopologyStore topologyStore) {
    this.topologyStore = topologyStore;
    topologyStore.loggedMarks().marks().forEach(mark -> latest.put(mark.node(), mark));
  }

  /** From a heartbeat. */
  void hear(DiskMark mark) {
    speakers.put(mark.node(), mark.serial());
    hearOf(mark);
  }

  /** A report may be late, or come from a process that has been replaced. */
  void hearOf(DiskMark mark) {
    DiskMark known = latest.get(mark.node());
    if (isNewStart(mark)) {
      hasNewStart = true;
      latest.put(mark.node(), mark);
    } else if (mark.start() == known.start() && mark.count() > known.count()) {
      latest.put(mark.node(), mark);
    }
    if (latest.get(mark.node()).start() == mark.start()) {
      silence.remove(mark.node());
    }
  }

  boolean isNewStart(DiskMark mark) {
    DiskMark known = latest.get(mark.node());
    return known == null || mark.serial() > known.serial();
  }

  void tick() {
    for (int node : latest.keySet()) {
      silence.merge(node, 1, (ticks, _) -> Math.min(ticks + 1, TICKS_OF_SILENCE));
    }
  }

  /**
   * Whether the mark's process was replaced by one that has fallen silent. It must then compare its
   * disk anew and take the record back, or it would seem old at its next start, however long it has
   * been caught up. Its fellows fence one such process, but two may be a majority.
   */
  boolean hasOutlivedItsReplacement(DiskMark mark) {
    return latest.get(mark.node()).start() != mark.start()
        && silence.getOrDefault(mark.node(), 0) == TICKS_OF_SILENCE
        && latest.values().stream()
            .noneMatch(it -> it.node() != mark.node() && hasReplacedASpeaker(it));
  }

  private boolean hasReplacedASpeaker(DiskMark mark) {
    return speakers.getOrDefault(mark.node(), Long.MAX_VALUE) < mark.serial();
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
