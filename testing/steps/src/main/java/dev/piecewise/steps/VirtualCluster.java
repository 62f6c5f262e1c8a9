package dev.piecewise.steps;

import dev.piecewise.runtime.codec.Codec;
import dev.piecewise.runtime.codec.Encoder;
import dev.piecewise.store.server.node.Address;
import dev.piecewise.store.server.node.BulkLoader;
import dev.piecewise.store.server.node.ClusterConfig;
import dev.piecewise.store.server.node.ClusterIdentity;
import dev.piecewise.store.server.node.Json;
import dev.piecewise.store.server.node.KeySource;
import dev.piecewise.store.server.node.SimulatedWiring;
import dev.piecewise.store.server.node.Tuning;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Nodes on one thread, in virtual time, with free processors. The machines, the codec, the shared
 * log and RocksDB are real. There are no sockets and no faults.
 */
final class VirtualCluster implements AutoCloseable {
  static final String MARKS = "marks";

  private static final long TICK_MICROS = 50;
  private static final long EPOCH_MILLIS = 1_800_000_000_000L;

  final Scenario scenario;
  final ClusterConfig config;
  final SplittableRandom random;
  final List<VirtualNode> nodes = new ArrayList<>();
  final Codec codec = SimulatedWiring.codec();
  final Encoder encoder = codec.newEncoder();
  final Meter meter = new Meter();
  final Meter.Group counts = meter.group("counts");
  final Meter.Group marks = meter.group(MARKS);
  final Meter.Group encoding = meter.group("encode");
  final Meter.Group decoding = meter.group("decode");
  final Meter.Group disks = meter.group("disk");
  final Meter.Group harness = meter.group("harness");
  long nowMicros;

  VirtualCluster(Scenario scenario, KeySource keys, Path folder) throws IOException {
    this.scenario = scenario;
    this.config = configOf(scenario);
    this.random = new SplittableRandom(scenario.seed);
    try (var loader = BulkLoader.pack(config, config.ids(), keys, folder.resolve("load"))) {
      for (int id : config.ids()) {
        nodes.add(new VirtualNode(this, id, folder.resolve("node-" + id)));
      }
      nodes.parallelStream().forEach(node -> node.found(loader));
    }
    nodes.forEach(VirtualNode::start);
  }

  private static ClusterConfig configOf(Scenario scenario) {
    List<ClusterConfig.Member> members =
        IntStream.range(0, scenario.nodes + scenario.coordinators)
            .mapToObj(
                id ->
                    new ClusterConfig.Member(
                        new Address("127.0.0.1", 1 + id),
                        new Address("127.0.0.2", 1 + id),
                        id >= scenario.nodes))
            .toList();
    Tuning tuning = Json.read("{\"threads\": " + scenario.loops + "}", Tuning.class);
    return new ClusterConfig("steps", scenario.shards, members, tuning)
        .foundedAs(ClusterIdentity.draw(tuning));
  }

  long clockMillis() {
    return EPOCH_MILLIS + nowMicros / 1000;
  }

  void runUntil(long endMicros) {
    for (; nowMicros < endMicros; nowMicros += TICK_MICROS) {
      for (int id = 0; id < nodes.size(); id++) {
        nodes.get(id).tick();
      }
    }
  }

  @Override
  public void close() {
    nodes.parallelStream().forEach(VirtualNode::close);
  }
}
