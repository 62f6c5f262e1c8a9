package dev.piecewise.store.placement.checks;

import static dev.piecewise.store.placement.checks.PlacementChecks.FAULTS;
import static dev.piecewise.store.placement.checks.PlacementChecks.STORM;
import static dev.piecewise.store.placement.checks.PolicyChecks.TRUSTING;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Faults;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.View;
import dev.piecewise.machine.Crash;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.placement.TopologyChange;
import dev.piecewise.store.contracts.placement.model.IdentityModel;
import dev.piecewise.store.contracts.placement.model.IdentityModel.Witnesses;
import dev.piecewise.store.contracts.placement.model.PlacementPieces;
import dev.piecewise.store.contracts.placement.model.TopologyAgreementMonitor;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.placement.DirectoryProtocol;
import dev.piecewise.store.placement.NodeAgent;
import java.util.List;
import java.util.Optional;

/**
 * Any disks go back, any number of times, and the witnesses do not. The directory is on node 0
 * alone, so that it is often out of reach. Shard 0 stays where it is, and shard 1 moves.
 */
final class OldDiskChecks {

  private static final List<Integer> DIRECTORY = List.of(0);
  private static final PlacementScenario SITES =
      PlacementScenario.of(3, List.of(0, 1), List.of(List.of(1, 2), List.of(0, 1)))
          .witnessedBy(Witnesses.SOUND);

  private static final List<TopologyChange> MOVES =
      List.of(
          new TopologyChange.Unpin(0),
          new TopologyChange.Move(1, List.of(0, 2)),
          new TopologyChange.Move(1, List.of(0, 1)));

  private OldDiskChecks() {}

  static List<Check> all() {
    return List.of(
        anyDisks(),
        deposedLeader(),
        anyCrashes("placement.old-disks.erased-too"),
        duringMoves(),
        powerCut(),
        staleRecord());
  }

  /** Any disk may run ahead of its marks. */
  private static Check staleRecord() {
    return Check.named("placement.old-disks.stale-record")
        .of(watched(SITES.witnessedBy(Witnesses.LAGGING)))
        .within(PlacementPieces.anyOperator(DIRECTORY, List.of(), 0))
        .faults(Faults.lossy().crashing(Crash.INTACT_DISK, Crash.OLDER_DISK))
        .invariant("no replica counts on an old disk", OldDiskMonitor::noOldDiskCounts)
        .invariant("an intact disk is never taken for old", OldDiskMonitor::noFalseAlarm)
        .invariant("a stale record vouches for no disk", OldDiskMonitor::noUnvouchedDiskCounts)
        .reachesMark("unvouched disk found", "old disk found")
        .search(Search.deep(STORM.crashes(6).damagedDisks(3), 1_000, 400));
  }

  /** The lead passes between two nodes, while records are on their way to the witnesses. */
  private static Check deposedLeader() {
    return Check.named("placement.old-disks.deposed-leader")
        .of(watched(SITES, List.of(0, 1)))
        .within(PlacementPieces.anyOperator(DIRECTORY, MOVES, MOVES.size()))
        .faults(Faults.lossy().crashing(Crash.INTACT_DISK))
        .invariant("nodes are told only what the witness has", OldDiskChecks::isWitnessed)
        .reaches(
            "a deposed leader's write lands late",
            view -> view.only(IdentityModel.class).hasStoredLate())
        .reachesMark("witness record superseded")
        .search(Search.deep(STORM.crashes(3), 500, 600));
  }

  private static Check anyDisks() {
    return safety("placement.old-disks", SITES)
        .faults(Faults.lossy().crashing(Crash.INTACT_DISK, Crash.OLDER_DISK))
        .reaches("two disks are found old", view -> monitor(view).warned() == 2)
        .reaches(
            "a replica counts on the witness's word",
            view -> monitor(view).countingWithoutTheDirectory() > 0)
        .reachesMark("shard moved")
        .search(Search.deep(STORM.crashes(6).damagedDisks(4), 3_000, 400));
  }

  private static Check anyCrashes(String name) {
    return safety(name, SITES)
        .faults(FAULTS)
        .reachesMark("old disk found")
        .search(Search.deep(STORM.crashes(6).damagedDisks(3), 1_000, 400));
  }

  /** Its runs are longer, so that more get through both stages. */
  private static Check duringMoves() {
    return anyCrashes("placement.old-disks.erased-too.moves")
        .reachesMark("newcomers caught up", "shard moved")
        .search(Search.deep(STORM.crashes(6).damagedDisks(3), 300, 1_200));
  }

  /** The directory never returns, and the witnesses alone let the other nodes count again. */
  private static Check powerCut() {
    return Check.named("placement.old-disks.without-the-directory")
        .of(watched(SITES, List.of()))
        .within(PlacementPieces.anyOperator(DIRECTORY, List.of(), 0))
        .faults(Faults.lossy().crashing(Crash.INTACT_DISK, Crash.OLDER_DISK))
        .invariant("no replica counts on an old disk", OldDiskMonitor::noOldDiskCounts)
        .invariant("an intact disk is never taken for old", OldDiskMonitor::noFalseAlarm)
        .patience(3_000)
        .finishes("every node lists its replicas", OldDiskChecks::allAreInformed)
        .reachesMark("old disk found")
        .search(Search.deep(STORM.crashes(6).damagedDisks(3), 300, 120));
  }

  private static Check safety(String name, PlacementScenario sites) {
    return Check.named(name)
        .of(watched(sites))
        .within(PlacementPieces.anyOperator(DIRECTORY, MOVES, 1))
        .invariant("no replica counts on an old disk", OldDiskMonitor::noOldDiskCounts)
        .invariant("an intact disk is never taken for old", OldDiskMonitor::noFalseAlarm)
        .invariant("nodes are told only what the witness has", OldDiskChecks::isWitnessed);
  }

  private static Piece watched(PlacementScenario scenario) {
    return watched(scenario, DIRECTORY);
  }

  private static Piece watched(PlacementScenario scenario, List<Integer> directory) {
    return scenario
        .withModels(TRUSTING, 0, directory)
        .watchedBy("old disks", () -> new OldDiskMonitor(0));
  }

  private static OldDiskMonitor monitor(View view) {
    return view.only(OldDiskMonitor.class);
  }

  private static boolean isWitnessed(View view) {
    Topology latest = view.only(TopologyAgreementMonitor.class).latest();
    Optional<Long> witnessed =
        view.only(IdentityModel.class).latest().map(it -> it.topology().epoch());
    return latest.epoch() <= witnessed.orElse(ShardMap.FOUNDING);
  }

  private static boolean allAreInformed(View view) {
    return SITES.nodes().stream()
        .map(node -> view.at(DirectoryProtocol.HOST.at(node), NodeAgent.class))
        .allMatch(agent -> agent != null && agent.status().informed());
  }
}
