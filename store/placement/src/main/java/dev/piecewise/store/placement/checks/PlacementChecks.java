package dev.piecewise.store.placement.checks;

import static dev.piecewise.store.placement.checks.PlacementScenario.SMALL;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Faults;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.Suite;
import dev.piecewise.machine.Crash;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.TopologyChange;
import dev.piecewise.store.contracts.placement.TopologyChange.Drain;
import dev.piecewise.store.contracts.placement.TopologyChange.Join;
import dev.piecewise.store.contracts.placement.TopologyChange.Lead;
import dev.piecewise.store.contracts.placement.TopologyChange.Move;
import dev.piecewise.store.contracts.placement.TopologyChange.Split;
import dev.piecewise.store.contracts.placement.TopologyChange.Undrain;
import dev.piecewise.store.contracts.placement.TopologyChange.Unpin;
import dev.piecewise.store.contracts.placement.model.AnyOperator;
import dev.piecewise.store.contracts.placement.model.PlacementPieces;
import dev.piecewise.store.contracts.placement.model.TopologyAgreementMonitor;
import dev.piecewise.store.placement.PlacementDirectory;
import dev.piecewise.store.placement.PlacementSettings;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Real directories and hosts, on models of the directory's table and of the shards. */
public final class PlacementChecks implements Suite {
  static final Faults FAULTS =
      Faults.lossy().crashing(Crash.INTACT_DISK, Crash.EMPTY_DISK, Crash.OLDER_DISK);
  static final Bounds STORM =
      Bounds.standard().crashes(4).damagedDisks(3).duplicates(40).mishaps(6).inFlight(40);

  /** A group of two cannot outlive a member, so repairs need groups of three. */
  static final PlacementScenario LARGE =
      PlacementScenario.of(5, List.of(0, 1, 2), List.of(List.of(0, 1, 2), List.of(1, 2, 3)));

  /** Splits of a parent and its child, a repeat, a move, and some that cannot be done. */
  private static final List<TopologyChange> RESHARDING =
      List.of(
          new Split(0, Optional.empty()),
          new Move(0, List.of(2, 0)),
          new Split(0, Optional.of(4096)),
          new Split(2, Optional.empty()),
          new Split(1, Optional.of(8192)),
          new Move(1, List.of(0, 0)),
          new Move(2, List.of(1, 2)),
          new Unpin(0));

  /** A node loses a replica and gets it back, which is when a late topology is dangerous. */
  private static final List<TopologyChange> TO_AND_FRO =
      List.of(
          new Move(0, List.of(2, 1)),
          new Move(0, List.of(0, 1)),
          new Move(0, List.of(2, 0)),
          new Move(0, List.of(1, 2)));

  private static final List<TopologyChange> UPKEEP =
      List.of(
          new Drain(1),
          new Drain(2),
          new Drain(3),
          new Split(1, Optional.empty()),
          new Move(0, List.of(1, 0, 4)),
          new Undrain(1),
          new Join(PlacementScenario.addressesOf(2), true),
          new Move(ReplicaGroup.DIRECTORY, List.of(4, 1, 0)));

  @Override
  public List<Check> checks() {
    return Stream.of(
            protocol(),
            PolicyChecks.all(),
            FaultDomainChecks.all(),
            DiskSpaceChecks.all(),
            HealthChecks.all(),
            RemovalChecks.all(),
            UserChecks.all(),
            NodeOutageChecks.all(),
            OldDiskChecks.all())
        .flatMap(List::stream)
        .toList();
  }

  private static List<Check> protocol() {
    return List.of(
        resharding(),
        toAndFro(),
        afterTwoMoves(),
        upkeep(),
        leads(),
        progress("placement.progress", PlacementScenario.RESTLESS).reachesMark("repair begun"),
        // A needless repair would shake loose a task that is stuck.
        progress("placement.unaided-progress", PlacementScenario.CALM));
  }

  private static Check resharding() {
    return refinement(
            "placement.refines-model.resharding", SMALL, PlacementScenario.CALM, RESHARDING, 2)
        .reaches("eight answers", view -> view.only(AnyOperator.class).outcomes().size() == 8)
        .reachesMark("shard split", "shard moved", "request held up", "replica erased")
        .search(Search.deep(STORM, 100, 2_500));
  }

  private static Check toAndFro() {
    return refinement(
            "placement.refines-model.to-and-fro", SMALL, PlacementScenario.CALM, TO_AND_FRO, 1)
        .reachesMark("replica wanted again while leaving")
        .search(Search.deep(STORM, 400, 1_500));
  }

  /** Crashes, old disks and deposed leaders, once there are old topologies to bring back. */
  private static Check afterTwoMoves() {
    return refinement(
            "placement.refines-model.after-two-moves", SMALL, PlacementScenario.CALM, TO_AND_FRO, 1)
        .reachesMark("replica erased")
        .search(
            Search.deep(STORM, 3_000, 120)
                .from(
                    "a node is getting a replica back, while two directories think that they lead",
                    view ->
                        view.only(TopologyAgreementMonitor.class).latest().epoch() == 3
                            && view.all(PlacementDirectory.class).stream()
                                    .filter(PlacementDirectory::isServing)
                                    .count()
                                > 1,
                    Search.deep(STORM.crashes(1).damagedDisks(0), 4_000, 500),
                    20));
  }

  private static Check upkeep() {
    return refinement(
            "placement.refines-model.upkeep", LARGE, PlacementScenario.RESTLESS, UPKEEP, 2)
        .reachesMark("repair begun", "drain move begun", "balancing move begun")
        .reachesMark("move aimed anew", "split rolled back", "directory moved")
        .reachesMark("newcomers caught up", "shard moved")
        .search(Search.deep(STORM, 100, 2_500));
  }

  /** Leads are asked for while nodes seem to die, and come back. */
  private static Check leads() {
    List<TopologyChange> changes =
        List.of(
            new Lead(0, 2),
            new Lead(1, 4),
            new Lead(1, 9),
            new Lead(ReplicaGroup.DIRECTORY, 1),
            new Unpin(0),
            new Lead(0, 2));
    return refinement(
            "placement.refines-model.leads", LARGE, PlacementScenario.RESTLESS, changes, 2)
        .reachesMark("shard moved", "directory moved", "repair called off")
        .search(Search.deep(STORM, 40, 1_500));
  }

  private static Check progress(String name, PlacementSettings.Patience patience) {
    return Check.named(name)
        .of(LARGE.onModels(patience, 3))
        .within(PlacementPieces.anyOperator(LARGE.nodes(), UPKEEP.subList(2, 6), 2))
        .faults(FAULTS)
        .patience(30_000)
        .finishes("every change ends, and each node runs just its replicas", LARGE::isSettled)
        .reachesMark("shard split", "shard moved")
        .search(Search.deep(STORM, 100, 800));
  }

  private static Check refinement(
      String name,
      PlacementScenario placementScenario,
      PlacementSettings.Patience patience,
      List<TopologyChange> changes,
      int window) {
    return Check.named(name)
        .of(placementScenario.onModels(patience, 3))
        .refines(PlacementPieces.model(placementScenario.founding(), placementScenario.replicas()))
        .within(PlacementPieces.anyOperator(placementScenario.nodes(), changes, window))
        .faults(FAULTS);
  }
}
