package dev.piecewise.store.proof.conform;

import dev.piecewise.checker.conform.GuidedValidator;
import dev.piecewise.checker.conform.RecordingPartition;
import dev.piecewise.checker.conform.TraceValidator;
import dev.piecewise.checker.conform.ValidationInconclusive;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.SpillableMap;
import dev.piecewise.runtime.codec.Codec;
import dev.piecewise.runtime.record.Recording;
import dev.piecewise.store.contracts.log.model.LogModel;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.placement.model.PlacementModel;
import dev.piecewise.store.contracts.shard.SlotRange;
import dev.piecewise.store.contracts.shard.VoteEvaluator;
import dev.piecewise.store.contracts.shard.model.ShardModel;
import dev.piecewise.store.node.ClusterConfig;
import dev.piecewise.store.participant.ParticipantSettings;
import dev.piecewise.store.placement.DirectoryRows;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Makes each model, with its guide, in the state in which the recording found the real thing. */
final class ValidatorFactory {
  private final ClusterConfig config;
  private final List<Integer> nodes;
  private final RecordingPartition.Storage storage;
  private final Topology topology;
  private final Map<String, InitialGroupState> beginnings = new HashMap<>();

  /** Prepares for the directory, and for those groups whose ids pass a test. */
  ValidatorFactory(
      ClusterConfig config,
      Recording recording,
      Codec codec,
      IntPredicate groups,
      RecordingPartition.Storage storage)
      throws IOException {
    this.config = config;
    this.storage = storage;
    nodes = recording.nodes();
    String directory = ReplicaGroup.nameOf(ReplicaGroup.DIRECTORY);
    beginnings.putAll(InitialGroupState.of(List.of(directory), recording, codec, storage));
    var rows = new ArrayList<Disk.Row>();
    beginnings.get(directory).readRows(rows::add);
    topology = DirectoryRows.topologyIn(rows, config.foundingTopology());
    List<String> shards =
        topology.groups().stream()
            .filter(
                it ->
                    it.id() != ReplicaGroup.DIRECTORY
                        && groups.test(it.id())
                        && !it.hosts().isEmpty())
            .map(it -> ReplicaGroup.nameOf(it.id()))
            .toList();
    if (!shards.isEmpty()) {
      beginnings.putAll(InitialGroupState.of(shards, recording, codec, storage));
    }
  }

  /** False for the leftovers of a split that was called off before the recording. */
  boolean isAlive(int group) {
    return topology.group(group).map(it -> !it.hosts().isEmpty()).orElse(true);
  }

  /** The commands that are older than the recording. */
  long startingLength(int group) {
    InitialGroupState initialGroupState = beginnings.get(ReplicaGroup.nameOf(group));
    return initialGroupState == null ? 0 : initialGroupState.length();
  }

  /** A group that is founded during the recording is told its members by its hosts. */
  TraceValidator log(int group) {
    String name = ReplicaGroup.nameOf(group);
    String title =
        group == ReplicaGroup.DIRECTORY ? "log of the directory" : "log of shard " + name;
    return orLost(
        title,
        () -> {
          var members = new TreeSet<Integer>();
          topology.group(group).ifPresent(it -> members.addAll(it.hosts()));
          topology.group(group).ifPresent(_ -> members.addAll(beginnings.get(name).nodes));
          List<Integer> spares = nodes.stream().filter(node -> !members.contains(node)).toList();
          SpillableMap<Long, Object> committed = storage.create();
          long length = startingLength(group);
          var model = new LogModel(name, List.copyOf(members), spares, committed, length);
          return new GuidedValidator<>(
              title, LogGuide.BOUNDARY, model, new LogGuide(committed, length));
        });
  }

  /** A founding shard, and all that have been or will be split off from it. */
  TraceValidator lineage(int founder) {
    String title = "shard " + founder + " and its offspring";
    return orLost(
        title,
        () -> {
          requireNoSplit(kinOf(founder, topology.groups()));
          int kept = ParticipantSettings.GENERATIONS_KEPT;
          var aging = new ShardModel.Aging(kept, Integer.MAX_VALUE);
          var model = new ShardModel(config.shardMap(), founder, aging, storage);
          var guide = new ShardGuide(storage);
          for (ReplicaGroup shard : kinOf(founder, topology.shards()).toList()) {
            SlotRange slots = shard.share().orElseThrow().slots();
            var rows = new ShardRows(shard.id(), slots, VoteEvaluator.first(kept), model, storage);
            beginnings.get(ReplicaGroup.nameOf(shard.id())).readRows(rows::add);
            rows.finish(guide);
          }
          return new GuidedValidator<>(title, ShardGuide.BOUNDARY, model, guide);
        });
  }

  TraceValidator placement() {
    return orLost(
        "placement",
        () -> {
          requireNoSplit(topology.groups().stream());
          var model = new PlacementModel(topology, config.wantedReplicas());
          return new GuidedValidator<>(
              "placement", PlacementGuide.BOUNDARY, model, new PlacementGuide());
        });
  }

  private Stream<ReplicaGroup> kinOf(int founder, List<ReplicaGroup> groups) {
    return groups.stream().filter(it -> it.id() >= 0 && it.id() % config.shards() == founder);
  }

  private static void requireNoSplit(Stream<ReplicaGroup> groups) {
    if (groups.anyMatch(
        replicaGroup -> replicaGroup.task().orElse(null) instanceof ReplicaGroup.Birth)) {
      throw new ValidationInconclusive("the recording starts in the middle of a split");
    }
  }

  private static TraceValidator orLost(String title, Supplier<TraceValidator> maker) {
    try {
      return maker.get();
    } catch (ValidationInconclusive validationInconclusive) {
      return new TraceValidator.Stranded(title, validationInconclusive.getMessage());
    }
  }
}
