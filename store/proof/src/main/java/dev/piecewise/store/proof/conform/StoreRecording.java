package dev.piecewise.store.proof.conform;

import dev.piecewise.checker.conform.RecordingPartition;
import dev.piecewise.checker.conform.ValidationInconclusive;
import dev.piecewise.runtime.codec.Codec;
import dev.piecewise.runtime.record.Recording;
import dev.piecewise.runtime.record.RecordingGap;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.node.ClusterConfig;
import dev.piecewise.store.node.RecordingPlan;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/** What the nodes of one cluster have recorded, as work for the checker. */
public final class StoreRecording {
  /** Those of the models, their guides, and the messages and rows that an excerpt may hold. */
  public static final List<String> PACKAGES =
      List.of(
          "dev.piecewise.store.contracts",
          "dev.piecewise.store.participant",
          "dev.piecewise.store.placement",
          "dev.piecewise.store.table",
          "dev.piecewise.store.proof.conform");

  private record Share(Set<Integer> founders, long weight) {}

  private final Codec codec = RecordingPlan.codec();
  private final Recording recording;
  private final ClusterConfig config;

  /**
   * @throws IllegalArgumentException if the folders are not the parts of one recording
   */
  public StoreRecording(List<Path> nodeFolders) throws RecordingGap, IOException {
    recording = new Recording(nodeFolders, codec);
    config = RecordingPlan.configIn(nodeFolders.getFirst());
  }

  public Recording recording() {
    return recording;
  }

  /** Deals the lineages and placement to so many threads, or fewer: the busiest first. */
  public List<RecordingPartition> subjects(int threads) {
    var weights = new TreeMap<Integer, Long>(Map.of(ReplicaGroup.DIRECTORY, 1L));
    config.tuning().recording().sampleOf(config.shards()).forEach(id -> weights.put(id, 1L));
    recording
        .weights()
        .forEach((name, it) -> weights.merge(founderOf(ReplicaGroup.idOf(name)), it, Long::sum));
    var shares = new PriorityQueue<Share>(Comparator.comparingLong(Share::weight));
    for (int founder :
        weights.keySet().stream().sorted(Comparator.comparing(weights::get)).toList().reversed()) {
      Share share = shares.size() < threads ? new Share(new HashSet<>(), 0) : shares.remove();
      share.founders().add(founder);
      shares.add(new Share(share.founders(), share.weight() + weights.get(founder)));
    }
    return shares.stream().map(it -> subject(id -> it.founders().contains(founderOf(id)))).toList();
  }

  private int founderOf(int group) {
    return group == ReplicaGroup.DIRECTORY ? group : group % config.shards();
  }

  private RecordingPartition subject(IntPredicate groups) {
    return (storage, sink) -> {
      try {
        RecordRouter recordRouter;
        try {
          var validatorFactory = new ValidatorFactory(config, recording, codec, groups, storage);
          recordRouter =
              new RecordRouter(validatorFactory, config.shards(), codec.newEncoder(), sink);
        } catch (ValidationInconclusive noStart) {
          // If there is a gap, it is the better explanation.
          recording.read(_ -> false, _ -> true);
          throw noStart;
        }
        recording.read(name -> groups.test(ReplicaGroup.idOf(name)), recordRouter::route);
      } catch (RecordingGap recordingGap) {
        throw new ValidationInconclusive(recordingGap.getMessage());
      }
    };
  }
}
