package dev.piecewise.store.placement.checks;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Faults;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.View;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Crash;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.UnexpectedInput;
import dev.piecewise.store.contracts.placement.Placement;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.placement.TopologyChange;
import dev.piecewise.store.contracts.placement.model.PlacementPieces;
import dev.piecewise.store.contracts.placement.model.TopologyAgreementMonitor;
import dev.piecewise.store.contracts.shard.SlotRange;
import dev.piecewise.store.placement.DirectoryProtocol;
import dev.piecewise.store.placement.FullDiskDetector;
import dev.piecewise.store.placement.PlacementSettings.Patience;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * Placement fills no disk, and clients are refused just where a full disk would cost a majority.
 */
final class DiskSpaceChecks {
  private static final Interface<Placement.Answer> SAMPLER =
      Interface.of("disk sampler", Placement.Answer.class);

  private static final long TABLE_BYTES = 100;

  /** Every shard has a replica on node 3, which may die. Node 0 is the only spare. */
  private static final PlacementScenario TIGHT =
      PlacementScenario.of(
          4, List.of(0, 1, 2), List.of(List.of(3, 1, 2), List.of(1, 3, 2), List.of(2, 3, 1)));

  /** For one table and its merge, but not for two. */
  private static final long SPARE_BYTES = 3 * TABLE_BYTES;

  private static final Topology OVERLAPPING =
      PlacementScenario.of(4, List.of(0), List.of(List.of(0, 1, 2), List.of(1, 2, 3))).founding();

  private DiskSpaceChecks() {}

  private abstract static class Sampler implements Machine<Placement.Answer> {
    record Tick() {}

    @Override
    public void receive(Placement.Answer message, Context context) {
      throw new UnexpectedInput("a sampler takes nothing");
    }
  }

  /** Reports late, and never notices an arriving replica. */
  private static final class StaleSampler extends Sampler {
    @Override
    public void start(Context context) {
      context.setTimer(new Tick(), Duration.ofSeconds(1));
    }

    @Override
    public void remind(Object reminder, Context context) {
      int node = context.self().node();
      List<DirectoryProtocol.TableSize> tables =
          TIGHT.founding().shards().stream()
              .filter(shard -> shard.members().contains(node))
              .map(shard -> new DirectoryProtocol.TableSize(shard.id(), TABLE_BYTES))
              .toList();
      context.send(
          DirectoryProtocol.HOST.at(node), new DirectoryProtocol.DiskSpace(SPARE_BYTES, 0, tables));
    }
  }

  /** Its disk fills and empties a few times. */
  private static final class AnyDisk extends Sampler {
    private int changesLeft = 3;
    private boolean isFull;

    @Override
    public void start(Context context) {
      context.send(FullDiskDetector.at(context.self().node()).as(Placement.WATCHER), OVERLAPPING);
      context.setTimer(new Tick(), Duration.ofSeconds(1));
    }

    @Override
    public void remind(Object reminder, Context context) {
      isFull = context.chooseBoolean();
      context.send(
          FullDiskDetector.at(context.self().node()), new FullDiskDetector.Measured(isFull));
      if (--changesLeft > 0) {
        context.setTimer(reminder, Duration.ofSeconds(1));
      }
    }
  }

  static List<Check> all() {
    return List.of(noDiskIsFilled(), fullDisks());
  }

  private static Check noDiskIsFilled() {
    Piece samplers = Piece.model("disk samplers").bind(_ -> new StaleSampler(), SAMPLER);
    for (int node : TIGHT.nodes()) {
      samplers = samplers.start(SAMPLER.at(node));
    }
    List<TopologyChange> changes =
        List.of(
            new TopologyChange.Move(1, List.of(0, 1, 2)),
            new TopologyChange.Move(2, List.of(0, 1, 2)),
            new TopologyChange.Split(0, Optional.empty()));
    var patience = new Patience(2, 3, Optional.of(0), true);
    return Check.named("placement.disk-space")
        .of(TIGHT.withModels(patience, 1, List.of(0, 1, 2)).and(samplers))
        .within(PlacementPieces.anyOperator(List.of(0), changes, 2))
        .faults(Faults.lossy().crashing(Crash.FOR_GOOD).onNodes(3))
        .invariant("no node is sent more than its disk holds", view -> shardsFor(0, view) <= 1)
        .reaches("a replica goes where it fits", view -> shardsFor(0, view) == 1)
        .reachesMark("repair begun", "balancing move begun", "refused for want of room")
        .search(Search.deep(PlacementChecks.STORM.crashes(1), 40, 600));
  }

  private static long shardsFor(int node, View view) {
    return view.only(TopologyAgreementMonitor.class).latest().groups().stream()
        .filter(group -> group.id() != ReplicaGroup.DIRECTORY && group.destination().contains(node))
        .count();
  }

  private static Check fullDisks() {
    Piece detectors = Piece.real("full disks").bind(FullDiskDetector.blueprint());
    Piece disks = Piece.model("any disks").bind(_ -> new AnyDisk(), SAMPLER);
    for (int node = 0; node < OVERLAPPING.members().size(); node++) {
      detectors = detectors.start(FullDiskDetector.at(node));
      disks = disks.start(SAMPLER.at(node));
    }
    return Check.named("placement.full-disks")
        .of(detectors)
        .within(disks)
        .faults(Faults.lossy().crashing(Crash.FOR_GOOD).onNodes(2))
        .patience(5_000)
        .finishes(
            "every node refuses data for just the shards whose majority needs a full disk",
            DiskSpaceChecks::allKnowTheFullSlots)
        .reachesMark("slots are full", "slots take data again")
        .search(Search.deep(Bounds.standard().crashes(1).duplicates(4).mishaps(6), 100, 200));
  }

  private static boolean allKnowTheFullSlots(View view) {
    List<SlotRange> full =
        OVERLAPPING.shards().stream()
            .filter(shard -> needsAFullDisk(shard, view))
            .map(shard -> shard.share().orElseThrow().slots())
            .toList();
    return view.all(AnyDisk.class).stream().allMatch(disk -> disk.changesLeft == 0)
        && view.all(FullDiskDetector.class).stream()
            .allMatch(detector -> detector.fullSlots().ranges().equals(full));
  }

  private static boolean needsAFullDisk(ReplicaGroup shard, View view) {
    List<AnyDisk> running =
        shard.members().stream()
            .map(node -> view.at(SAMPLER.at(node), AnyDisk.class))
            .filter(Objects::nonNull)
            .toList();
    long withRoom = running.stream().filter(disk -> !disk.isFull).count();
    return withRoom < running.size() && 2 * withRoom <= shard.members().size();
  }
}
