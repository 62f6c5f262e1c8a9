package dev.piecewise.store.admin;

import dev.piecewise.cli.TestCluster;
import dev.piecewise.machine.Ref;
import dev.piecewise.runtime.codec.Envelope;
import dev.piecewise.runtime.net.FrameBatcher;
import dev.piecewise.runtime.net.Network;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.placement.ReplicaLifecycle;
import dev.piecewise.store.identity.generation.NodeGeneration;
import dev.piecewise.store.identity.version.NodeVersion;
import dev.piecewise.store.identity.version.Release;
import dev.piecewise.store.identity.version.VersionAdmission;
import dev.piecewise.store.node.RecordingPlan;
import dev.piecewise.store.replication.Raft;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A peer that has the secret, and whose frames and messages are well formed, and make no sense. */
@Timeout(180)
class AbsurdPeerTest implements Network.Listener {
  @TempDir Path dir;

  @Test
  void theWorstThatNonsenseDoesIsARestart() throws Exception {
    var cluster = TestCluster.start(dir, 1, 1);
    var folder = new ClusterFolder(dir);
    var config = folder.config().orElseThrow();
    var home = new InetSocketAddress("127.0.9.66", 0);
    var settings =
        new Network.Settings(
            config.identity(), cluster.secret(), 66, home, Duration.ofSeconds(60), Duration.ZERO);
    try (var stranger = new Network(settings, RecordingPlan.codec(), this)) {
      Scenes.set(cluster, 0, "kept", "yes");
      stranger.admitBy(
          new VersionAdmission(
              new NodeVersion(Release.THIS, folder.data(0)),
              new NodeGeneration(folder.data(66), true, 66, Map.of())));
      stranger.meet(0, config.node(0).peer().resolve());
      FrameBatcher frameBatcher = stranger.newOutbox();

      // Once in the log, this would stop the node at every start.
      frameBatcher.add(new Envelope(Log.REPLICA.at(0, "0"), new Log.Propose(1, "no batch")));
      // These would erase the shard, or have its host believe that it is gone.
      frameBatcher.add(
          new Envelope(ReplicaLifecycle.TENANT.at(0, "0"), new ReplicaLifecycle.Leave(false)));
      frameBatcher.add(new Envelope(Log.OWNER.at(0, "0"), new Log.Erased()));
      frameBatcher.add(new Envelope(ReplicaLifecycle.LANDLORD.at(0), new ReplicaLifecycle.Left(0)));
      frameBatcher.flush();
      cluster.await(
          "they are dropped",
          _ -> cluster.marks("runtime: messages from afar to a local interface", 0) == 4);

      var headless =
          new Raft.AppendEntries(9, 66, 1, null, List.of(), 0, 0, 0, Optional.empty(), null);
      frameBatcher.add(new Envelope(Raft.PEER.at(0, "0"), headless));
      frameBatcher.flush();
      cluster.awaitLog(0, "serves again");
      cluster.awaitHealthy();
      Scenes.assertHolds(cluster, 0, "kept", "yes");
    } finally {
      cluster.killAll();
    }
  }

  @Override
  public boolean hasRoom() {
    return false;
  }

  @Override
  public void receive(Ref<?> to, byte[] bytes, int offset, int length) {}

  @Override
  public void flush() {}

  @Override
  public void suspect(int node) {}

  @Override
  public void count(String event) {}

  @Override
  public void fail(Throwable cause) {}
}
