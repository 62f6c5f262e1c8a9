package dev.piecewise.store.placement.checks;

import dev.piecewise.checker.Event;
import dev.piecewise.checker.Monitor;
import dev.piecewise.checker.View;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.placement.DiskMark;
import dev.piecewise.store.contracts.placement.ReplicaLifecycle;
import dev.piecewise.store.contracts.placement.Witness;
import dev.piecewise.store.placement.DirectoryProtocol;
import dev.piecewise.store.placement.MarkHistory;
import dev.piecewise.store.placement.RestartRules;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;

/** What each node has been told of the record since it started, when it lists its replicas. */
final class RecordEvidenceMonitor implements Monitor {
  static final RestartRules RULES = new RestartRules(true, 2, 1);

  private static final class Start {
    /** By start, the highest count that it has been shown. */
    final TreeMap<Long, Long> shown = new TreeMap<>();

    boolean isAnnounced;
    boolean hasLookedAgain;
    boolean lists;
    boolean isInDoubt;
  }

  private final TreeMap<Integer, Start> starts = new TreeMap<>();

  static boolean noStaleRecordVouches(View view) {
    return believed(view)
        .allMatch(
            node -> {
              List<DiskMark> reached = historyOf(node, view).starts();
              DiskMark last = reached.size() < 2 ? null : reached.get(reached.size() - 2);
              return last == null
                  || last.count() - startOf(node, view).shown.getOrDefault(last.start(), 0L)
                      < RULES.staleAtMarks();
            });
  }

  static boolean everyLeaseIsOutwaited(View view) {
    return believed(view).allMatch(node -> startOf(node, view).hasLookedAgain);
  }

  /** The nodes that list their replicas on a disk which has never been found old. */
  private static Stream<Integer> believed(View view) {
    return view.only(RecordEvidenceMonitor.class).starts.keySet().stream()
        .filter(
            node ->
                startOf(node, view).lists
                    && !startOf(node, view).isInDoubt
                    && historyOf(node, view).coversBelow() == 0);
  }

  private static Start startOf(int node, View view) {
    return view.only(RecordEvidenceMonitor.class).starts.get(node);
  }

  private static MarkHistory historyOf(int node, View view) {
    return view.durableDisk(DirectoryProtocol.HOST.at(node)).values().stream()
        .filter(MarkHistory.class::isInstance)
        .map(MarkHistory.class::cast)
        .findAny()
        .orElseThrow();
  }

  @Override
  public void observe(Event event) {
    switch (event) {
      case Event.Crashed(int node, _) -> starts.remove(node);
      case Event.Delivered(Ref<?> to, DirectoryProtocol.MarkOnRecord answer) ->
          answer.mark().ifPresent(mark -> show(to, mark));
      case Event.Delivered(Ref<?> to, Witness.Contents contents) -> {
        contents.latest().ifPresent(record -> record.marks().forEach(mark -> show(to, mark)));
        contents.starts().forEach(mark -> show(to, mark));
        start(to).hasLookedAgain |= start(to).isAnnounced;
      }
      case Event.Delivered(Ref<?> to, Witness.StartRecorded _) -> start(to).isAnnounced = true;
      case Event.Sent(Ref<?> to, ReplicaLifecycle.ListedInTopology _, _) -> start(to).lists = true;
      case Event.Sent(Ref<?> to, ReplicaLifecycle.DiskInDoubt(boolean isInDoubt), _) ->
          start(to).isInDoubt = isInDoubt;
      default -> {}
    }
  }

  private void show(Ref<?> to, DiskMark mark) {
    if (mark.node() == to.node()) {
      start(to).shown.merge(mark.start(), mark.count(), Math::max);
    }
  }

  private Start start(Ref<?> at) {
    return starts.computeIfAbsent(at.node(), _ -> new Start());
  }
}
