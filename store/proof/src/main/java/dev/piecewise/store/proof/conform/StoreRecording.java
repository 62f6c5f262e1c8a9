package dev.piecewise.store.proof.conform;

import dev.piecewise.checker.conform.Lost;
import dev.piecewise.checker.conform.Subject;
import dev.piecewise.runtime.codec.Codec;
import dev.piecewise.runtime.record.Gap;
import dev.piecewise.runtime.record.Recording;
import dev.piecewise.store.contracts.placement.Group;
import dev.piecewise.store.server.node.ClusterConfig;
import dev.piecewise.store.server.node.RecordingPlan;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** What the nodes of one cluster have recorded, as work for the checker. */
public final class StoreRecording {
  private final Codec codec = RecordingPlan.codec();
  private final Recording recording;
  private final ClusterConfig config;

  /**
   * @throws IllegalArgumentException if the folders are not the parts of one recording
   */
  public StoreRecording(List<Path> nodeFolders) throws Gap, IOException {
    recording = new Recording(nodeFolders, codec);
    config = RecordingPlan.configIn(nodeFolders.getFirst());
  }

  public Recording recording() {
    return recording;
  }

  /** The founding shards that were recorded, each with its offspring. */
  public List<Integer> lineages() {
    return config.tuning().recording().sampleOf(config.shards());
  }

  /** Deals the lineages to so many threads, or fewer. The first also gets placement. */
  public List<Subject> subjects(int threads) {
    List<Integer> lineages = lineages();
    int shares = Math.min(threads, lineages.size());
    var subjects = new ArrayList<Subject>();
    for (int share = 0; share < shares; share++) {
      int first = share;
      Set<Integer> own =
          IntStream.iterate(first, place -> place < lineages.size(), place -> place + shares)
              .mapToObj(lineages::get)
              .collect(Collectors.toSet());
      subjects.add(
          subject(id -> id == Group.DIRECTORY ? first == 0 : own.contains(id % config.shards())));
    }
    return subjects;
  }

  private Subject subject(IntPredicate groups) {
    return (storage, sink) -> {
      try {
        Router router;
        try {
          var followers = new Followers(config, recording, codec, groups, storage);
          router = new Router(followers, config.shards(), codec.newEncoder(), sink);
        } catch (Lost noStart) {
          // If there is a gap, it is the better explanation.
          recording.read(_ -> false, _ -> true);
          throw noStart;
        }
        recording.read(name -> groups.test(Group.idOf(name)), router::route);
      } catch (Gap gap) {
        throw new Lost(gap.getMessage());
      }
    };
  }
}
