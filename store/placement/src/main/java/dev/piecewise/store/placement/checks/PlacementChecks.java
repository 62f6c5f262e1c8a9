package dev.piecewise.store.placement.checks;

import static dev.piecewise.store.placement.checks.Sites.SMALL;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Faults;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.Suite;
import dev.piecewise.machine.Crash;
import dev.piecewise.store.contracts.placement.Change;
import dev.piecewise.store.contracts.placement.Change.Drain;
import dev.piecewise.store.contracts.placement.Change.Join;
import dev.piecewise.store.contracts.placement.Change.Move;
import dev.piecewise.store.contracts.placement.Change.Split;
import dev.piecewise.store.contracts.placement.Change.Undrain;
import dev.piecewise.store.contracts.placement.Change.Unpin;
import dev.piecewise.store.contracts.placement.Group;
import dev.piecewise.store.contracts.placement.model.AnyOperator;
import dev.piecewise.store.contracts.placement.model.Placements;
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
  static final Sites LARGE =
      Sites.of(5, List.of(0, 1, 2), List.of(List.of(0, 1, 2), List.of(1, 2, 3)));

  /** Splits of a parent and its child, a repeat, a move, and some that cannot be done. */
  private static final List<Change> RESHARDING =
      List.of(
          new Split(0, Optional.empty()),
          new Move(0, List.of(2, 0)),
          new Split(0, Optional.of(4096)),
          new Split(2, Optional.empty()),
          new Split(1, Optional.of(8192)),
          new Move(1, List.of(0, 0)),
          new Move(2, List.of(1, 2)),
          new Unpin(0));

  /** A node loses a replica and gets it back, which is when a late chart is dangerous. */
  private static final List<Change> TO_AND_FRO =
      List.of(
          new Move(0, List.of(2, 1)),
          new Move(0, List.of(0, 1)),
          new Move(0, List.of(2, 0)),
          new Move(0, List.of(1, 2)));

  private static final List<Change> UPKEEP =
      List.of(
          new Drain(1),
          new Drain(2),
          new Drain(3),
          new Split(1, Optional.empty()),
          new Move(0, List.of(1, 0, 4)),
          new Undrain(1),
          new Join(Sites.addressesOf(2), true),
          new Move(Group.DIRECTORY, List.of(4, 1, 0)));

  @Override
  public List<Check> checks() {
    return Stream.of(
            protocol(), PolicyChecks.all(), RemovalChecks.all(), List.of(TopologySyncCheck.check()))
        .flatMap(List::stream)
        .toList();
  }

  private static List<Check> protocol() {
    return List.of(
        resharding(),
        toAndFro(),
        upkeep(),
        progress("placement.progress", Sites.RESTLESS).reachesMark("repair begun"),
        // A needless repair would shake loose a task that is stuck.
        progress("placement.unaided-progress", Sites.CALM));
  }

  private static Check resharding() {
    return refinement("placement.refines-model.resharding", SMALL, Sites.CALM, RESHARDING, 2)
        .reaches("eight answers", view -> view.only(AnyOperator.class).outcomes().size() == 8)
        .reachesMark("shard split", "shard moved", "request held up", "replica erased")
        .search(Search.deep(STORM, 100, 2_500));
  }

  private static Check toAndFro() {
    return refinement("placement.refines-model.to-and-fro", SMALL, Sites.CALM, TO_AND_FRO, 1)
        .reachesMark("replica wanted again while leaving")
        .search(Search.deep(STORM, 400, 1_500));
  }

  private static Check upkeep() {
    return refinement("placement.refines-model.upkeep", LARGE, Sites.RESTLESS, UPKEEP, 2)
        .reachesMark("repair begun", "drain move begun", "balancing move begun")
        .reachesMark("move aimed anew", "split rolled back", "directory moved")
        .search(Search.deep(STORM, 100, 2_500));
  }

  private static Check progress(String name, PlacementSettings.Patience patience) {
    return Check.named(name)
        .of(LARGE.onModels(patience, 3))
        .within(Placements.anyOperator(LARGE.nodes(), UPKEEP.subList(2, 6), 2))
        .faults(FAULTS)
        .patience(30_000)
        .finishes("every change ends, and each node runs just its replicas", LARGE::isSettled)
        .reachesMark("shard split", "shard moved")
        .search(Search.deep(STORM, 100, 800));
  }

  private static Check refinement(
      String name,
      Sites sites,
      PlacementSettings.Patience patience,
      List<Change> changes,
      int window) {
    return Check.named(name)
        .of(sites.onModels(patience, 3))
        .refines(Placements.model(sites.founding(), sites.replicas()))
        .within(Placements.anyOperator(sites.nodes(), changes, window))
        .faults(FAULTS);
  }
}
