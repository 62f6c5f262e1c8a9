package dev.piecewise.store.node;

import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Ref;
import dev.piecewise.runtime.NodeSettings;
import dev.piecewise.runtime.StartRefused;
import dev.piecewise.runtime.codec.Codec;
import dev.piecewise.runtime.codec.Json;
import dev.piecewise.runtime.disk.DurableFiles;
import dev.piecewise.runtime.record.Recorder;
import dev.piecewise.runtime.record.RecordingScope;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.placement.Placement;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.shard.PeerShard;
import dev.piecewise.store.contracts.shard.RecoveryPointCheck;
import dev.piecewise.store.contracts.shard.Resharding;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.table.Table;
import dev.piecewise.store.placement.NodeAgent;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What a cluster records for {@code conform}: the messages across the boundaries of its logs, its
 * shards and placement. A null takes the default.
 *
 * @param shards "none", "all", a share such as "10%", or founding shards such as "3,7". Whatever is
 *     split off from a recorded shard is recorded too. A recording lets {@code conform} hold real
 *     nodes to the models, which caught a planted bug that the ledger's audit passed. It is off for
 *     its cost: at 20,000 transfers a second, a short run wrote 320 MiB with 10% and 3.7 GiB with
 *     all. On a smaller cluster, recording was in 2.7% and 12.9% of a profile's Java samples. Turn
 *     it on to try a new version or to look for a fault, and under heavy load only for a share. See
 *     journal/conformance.md
 * @param folder gets a folder for each node; empty for one beside the node's data folder
 * @param limitMib for each node
 */
public record RecordingPlan(String shards, String folder, Integer limitMib) {
  public static final RecordingPlan NONE = new RecordingPlan(null, null, null);

  private static final String CONFIG = "cluster.json";

  public RecordingPlan {
    shards = Objects.requireNonNullElse(shards, "none");
    folder = Objects.requireNonNullElse(folder, "");
    limitMib = Objects.requireNonNullElse(limitMib, 16 << 10);
    ClusterConfig.require(
        shards.matches("none|all|([1-9][0-9]?|100)%|[0-9]{1,5}(,[0-9]{1,5})*"),
        "record none, all, a share such as 10%, or shards such as 3,7, but not '" + shards + "'");
    ClusterConfig.require(limitMib > 0, "a recording's limit must be above zero");
  }

  /** The founding shards that are recorded, out of so many. A share is spread evenly. */
  public List<Integer> sampleOf(int founding) {
    if (shards.equals("none")) {
      return List.of();
    }
    if (shards.equals("all") || shards.endsWith("%")) {
      int percent = shards.equals("all") ? 100 : Integer.parseInt(shards.replace("%", ""));
      int count = Math.ceilDiv(founding * percent, 100);
      return IntStream.range(0, count).mapToObj(place -> place * founding / count).toList();
    }
    return Stream.of(shards.split(","))
        .map(id -> Integer.parseInt(id) % founding)
        .distinct()
        .toList();
  }

  public Path folderOf(int node, Path data) {
    return folder.isEmpty()
        ? Path.of(data.toAbsolutePath().normalize() + ".recording")
        : Path.of(folder, "node-" + node);
  }

  public static Codec codec() {
    return NodeWiring.codec();
  }

  /** The cluster as it was described when a node's recording began. */
  public static ClusterConfig configIn(Path nodeFolder) throws IOException {
    return Json.read(Files.readString(nodeFolder.resolve(CONFIG)), ClusterConfig.class);
  }

  /** Has a node that is about to start go on with its recording, begin one, or end one. */
  NodeSettings applyTo(NodeSettings settings, ClusterConfig config, int node, Path data) {
    List<Integer> sample = sampleOf(config.shards());
    String label = config.identity() + " " + sample;
    Path own = folderOf(node, data);
    try {
      Recorder.setAsideUnless(own, label);
      if (sample.isEmpty()) {
        return settings;
      }
      if (!Files.exists(own.resolve("scope"))) {
        DurableFiles.create(own);
        Files.writeString(own.resolve(CONFIG), Json.write(config));
      }
    } catch (IOException failure) {
      throw new StartRefused("Cannot record in " + own + ": " + failure + ".", failure);
    }
    return settings.recording(
        new RecordingScope(
            own, label, it -> watch(it, sample, config.shards()), (long) limitMib << 20));
  }

  private static Optional<RecordingScope.Watch> watch(
      Ref<?> machine, List<Integer> sample, int founding) {
    Interface<?> face = machine.face();
    if (face.equals(NodeAgent.INTERFACES.getFirst())) {
      String directory = ReplicaGroup.nameOf(ReplicaGroup.DIRECTORY);
      return Optional.of(
          new RecordingScope.Watch(directory, RecordingPlan::crossesPlacement, false));
    }
    RecordingScope.Watch watch;
    if (face.equals(Log.REPLICA)) {
      watch = new RecordingScope.Watch(machine.name(), RecordingPlan::crossesLog, false);
    } else if (face.equals(Table.REPLICA)) {
      watch = new RecordingScope.Watch(machine.name(), _ -> false, true);
    } else if (face.equals(Shard.REPLICA)) {
      watch = new RecordingScope.Watch(machine.name(), RecordingPlan::crossesShard, false);
    } else {
      return Optional.empty();
    }
    int group = ReplicaGroup.idOf(machine.name());
    return Optional.of(watch)
        .filter(_ -> group == ReplicaGroup.DIRECTORY || sample.contains(group % founding));
  }

  private static boolean crossesLog(Object message) {
    return !(message instanceof Log.DependencyMessage)
        && (message instanceof Log.Request
            || message instanceof Log.Notice
            || message instanceof Log.Erased);
  }

  /** The start and end of a leadership are there to tell which requests have been dropped. */
  private static boolean crossesShard(Object message) {
    return message instanceof Shard.Request
        || message instanceof Shard.Reply
        || message instanceof PeerShard.Message
        || message instanceof RecoveryPointCheck.Question
        || message instanceof RecoveryPointCheck.Answer
        || message instanceof Resharding.Order
        || message instanceof Resharding.Report
        || message instanceof Table.BecameLeader
        || message instanceof Table.BecameFollower;
  }

  private static boolean crossesPlacement(Object message) {
    return message instanceof Placement.Ask || message instanceof Placement.Answer;
  }
}
