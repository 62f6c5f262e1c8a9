package dev.piecewise.store.admin;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.cli.TestCluster;
import dev.piecewise.machine.Ref;
import dev.piecewise.runtime.codec.Envelope;
import dev.piecewise.runtime.net.FrameBatcher;
import dev.piecewise.runtime.net.Network;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.identity.generation.NodeGeneration;
import dev.piecewise.store.identity.version.NodeVersion;
import dev.piecewise.store.identity.version.Release;
import dev.piecewise.store.identity.version.VersionAdmission;
import dev.piecewise.store.node.ClusterConfig;
import dev.piecewise.store.node.RecordingPlan;
import dev.piecewise.store.placement.DirectoryProtocol;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A node that was declared lost wakes up. It is played by hand, so it never learns of that. */
@Timeout(300)
class RemovedPeerTest implements Network.Listener {
  private static final int LOST = 1;
  private static final String DROPPED = "runtime: messages from or to an excluded node";

  private final BlockingQueue<Ref<?>> topology = new LinkedBlockingQueue<>();
  private final Queue<Ref<?>> anythingElse = new ConcurrentLinkedQueue<>();

  @TempDir Path dir;

  @Test
  void itIsToldOfTheTopologyAndNothingElseEvenAfterARestart() throws Exception {
    try (var cluster = TestCluster.start(dir, 1, 1, "--coordinators=1")) {
      cluster.kill(LOST);
      cluster.run("recover", "--lost", LOST, "--accept-data-loss").succeeds();
      wake(cluster);
      cluster.kill(0);
      cluster.start(0);
      cluster.awaitHealthy();
      wake(cluster);
    }
  }

  private void wake(TestCluster cluster) throws Exception {
    ClusterConfig config = new ClusterFolder(dir).config().orElseThrow();
    var settings =
        new Network.Settings(
            config.identity(),
            cluster.secret(),
            LOST,
            config.node(LOST).peer().resolve(),
            Duration.ofSeconds(60),
            Duration.ZERO);
    try (var network = new Network(settings, RecordingPlan.codec(), this)) {
      network.admitBy(
          new VersionAdmission(
              new NodeVersion(Release.THIS, cluster.data(LOST)),
              new NodeGeneration(cluster.data(LOST), true, LOST, Map.of())));
      network.meet(0, config.node(0).peer().resolve());
      network.listen();
      FrameBatcher frameBatcher = network.newOutbox();
      long before = cluster.marks(DROPPED, 0);
      topology.clear();
      do {
        frameBatcher.add(new Envelope(Shard.at(0, 0), new Shard.Probe(Shard.CLIENT.at(LOST, "0"))));
        frameBatcher.add(
            new Envelope(
                DirectoryProtocol.HOST.at(0), new DirectoryProtocol.TopologyQuery(LOST, 0)));
        frameBatcher.flush();
      } while (topology.poll(1, SECONDS) == null);

      cluster.await(
          "the probe is dropped or answered",
          _ -> cluster.marks(DROPPED, 0) > before || !anythingElse.isEmpty());
      assertThat(anythingElse).isEmpty();
    }
  }

  @Override
  public boolean hasRoom() {
    return true;
  }

  @Override
  public void receive(Ref<?> to, byte[] bytes, int offset, int length) {
    (to.face().equals(DirectoryProtocol.HOST) ? topology : anythingElse).add(to);
  }

  @Override
  public void flush() {}

  @Override
  public void suspect(int node) {}

  @Override
  public void count(String event) {}

  @Override
  public void fail(Throwable cause) {}
}
