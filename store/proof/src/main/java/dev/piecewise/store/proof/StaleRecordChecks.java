package dev.piecewise.store.proof;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Event;
import dev.piecewise.checker.Faults;
import dev.piecewise.checker.Monitor;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.View;
import dev.piecewise.machine.Crash;
import dev.piecewise.store.contracts.placement.DiskMark;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.Witness;
import dev.piecewise.store.contracts.placement.model.PlacementPieces;
import dev.piecewise.store.placement.DirectoryProtocol;
import dev.piecewise.store.placement.MarkHistory;
import dev.piecewise.store.placement.NodeAgent;
import dev.piecewise.store.placement.RestartRules;
import dev.piecewise.store.placement.checks.PlacementScenario;
import dev.piecewise.store.replication.Replica;
import dev.piecewise.store.replication.ReplicaStatus;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The whole store on three nodes, whose disks run ahead of the record before an outage. Such a disk
 * may be a snapshot from any time since. So most of them elect nobody (B236), while one alone stops
 * nobody (B342).
 */
final class StaleRecordChecks {
  private static final int STALE_AT_MARKS = 3;
  private static final List<Integer> NODES = StoreScenario.NODES;
  private static final List<Integer> GROUPS = List.of(0, ReplicaGroup.DIRECTORY);
  private static final PlacementScenario SITES =
      PlacementScenario.of(3, NODES, List.of(NODES)).restartingBy(RestartRules.AFTER_A_CRASH);
  private static final Bounds BOUNDS = Bounds.standard().inFlight(120);

  private StaleRecordChecks() {}

  static List<Check> all() {
    return List.of(mostDisks(), oneDisk());
  }

  private static Check mostDisks() {
    Search outage = afterAhead(2, Search.deep(BOUNDS.crashes(3).damagedDisks(3), 20_000, 6));
    return store("most-disks")
        .faults(Faults.lossy().crashing(Crash.INTACT_DISK, Crash.OLDER_DISK))
        .damageOnlyWhen("no node has come back", OutageMonitor::noNodeIsBack)
        .invariant(
            "with most disks well ahead of the record, no replica on them counts",
            view ->
                !areMostUnproven(view)
                    || GROUPS.stream()
                        .flatMap(group -> replicas(group, unproven(view), view))
                        .noneMatch(ReplicaStatus::trusted))
        .reachesMark("stale record found", "too many logs lost")
        .search(
            Search.deep(BOUNDS, 60, 1_500)
                .from(
                    "most such disks have crashed", StaleRecordChecks::areMostUnproven, outage, 8));
  }

  private static Check oneDisk() {
    return store("one-disk")
        .faults(Faults.lossy().crashing(Crash.INTACT_DISK))
        .patience(30_000)
        .finishes(
            "every replica counts again, unless most disks are well ahead of the record",
            view -> areMostUnproven(view) || allAreTrusted(view))
        .reachesMark("stale record found")
        .search(afterAhead(1, Search.deep(BOUNDS.crashes(3), 60, 300)));
  }

  private static Check store(String name) {
    return Check.named("store.stale-record." + name)
        .of(
            ReshardingChecks.store(SITES, PlacementScenario.CALM)
                .watchedBy("recorded marks", RecordedMarks::new))
        .within(
            PlacementPieces.anyOperator(NODES, List.of(), 0)
                .watchedBy("outage", OutageMonitor::new));
  }

  private static Search afterAhead(int disks, Search next) {
    Predicate<View> areAhead =
        view ->
            allAreTrusted(view) && NODES.stream().filter(it -> isAhead(it, view)).count() == disks;
    return next.from(
        "disks are ahead of the record", areAhead, Search.deep(BOUNDS, 2_000, 4_000), 4);
  }

  private static boolean areMostUnproven(View view) {
    return 2 * unproven(view).size() > NODES.size();
  }

  /** The nodes that have crashed on a disk for which the record cannot vouch. */
  private static List<Integer> unproven(View view) {
    return NODES.stream()
        .filter(node -> OutageMonitor.hasCrashed(node, view) && isAhead(node, view))
        .toList();
  }

  /** Judges by the disk's last mark, or after a crash by the last of its earlier starts. */
  private static boolean isAhead(int node, View view) {
    NodeAgent agent = view.at(DirectoryProtocol.HOST.at(node), NodeAgent.class);
    boolean hasRestarted = agent != null && OutageMonitor.hasCrashed(node, view);
    return view.durableDisk(DirectoryProtocol.HOST.at(node)).values().stream()
        .filter(MarkHistory.class::isInstance)
        .flatMap(history -> ((MarkHistory) history).starts().stream())
        .filter(mark -> !hasRestarted || mark.start() != agent.status().start())
        .reduce((_, later) -> later)
        .filter(mark -> view.only(RecordedMarks.class).lacking(mark) >= STALE_AT_MARKS)
        .isPresent();
  }

  private static boolean allAreTrusted(View view) {
    return GROUPS.stream()
        .allMatch(
            group ->
                replicas(group, NODES, view).filter(ReplicaStatus::trusted).count()
                    == NODES.size());
  }

  private static Stream<ReplicaStatus> replicas(int group, List<Integer> nodes, View view) {
    return StoreScenario.started(view, ReplicaGroup.nameOf(group), nodes).stream()
        .map(Replica::status);
  }

  /** The marks that the witness or the directory has ever shown to have. */
  private static final class RecordedMarks implements Monitor {
    /** The highest count, by node and start. */
    private final TreeMap<Integer, TreeMap<Long, Long>> counts = new TreeMap<>();

    long lacking(DiskMark mark) {
      return mark.count()
          - counts.getOrDefault(mark.node(), new TreeMap<>()).getOrDefault(mark.start(), 0L);
    }

    @Override
    public void observe(Event event) {
      switch (event) {
        case Event.Sent(_, Witness.StartRecorded(_, DiskMark mark), _) -> add(mark);
        case Event.Sent(_, Witness.Written written, _) ->
            written.record().marks().forEach(this::add);
        case Event.Sent(_, Witness.Contents contents, _) -> {
          contents.latest().ifPresent(record -> record.marks().forEach(this::add));
          contents.starts().forEach(this::add);
        }
        case Event.Sent(_, DirectoryProtocol.MarkOnRecord answer, _) ->
            answer.mark().ifPresent(this::add);
        default -> {}
      }
    }

    private void add(DiskMark mark) {
      counts
          .computeIfAbsent(mark.node(), _ -> new TreeMap<>())
          .merge(mark.start(), mark.count(), Math::max);
    }
  }
}
