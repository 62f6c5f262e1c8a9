package dev.piecewise.store.server.node;

import dev.piecewise.machine.Interface;
import dev.piecewise.runtime.Node;
import dev.piecewise.runtime.NodeSettings;
import dev.piecewise.runtime.StartRefused;
import dev.piecewise.runtime.Uptime;
import dev.piecewise.runtime.codec.Codec;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.replication.Raft;
import dev.piecewise.store.server.generation.GenerationAdmin;
import dev.piecewise.store.server.generation.GenerationState;
import dev.piecewise.store.server.generation.LeaseRenewer;
import dev.piecewise.store.server.generation.MissedStarts;
import dev.piecewise.store.server.generation.NodeGeneration;
import dev.piecewise.store.server.generation.NodeLease;
import dev.piecewise.store.server.generation.PeerStarts;
import dev.piecewise.store.server.generation.ProcessFence;
import dev.piecewise.store.server.generation.WitnessPoller;
import dev.piecewise.store.server.version.NodeVersion;
import dev.piecewise.store.server.version.VersionAdmission;
import dev.piecewise.store.server.witness.WitnessAccess;
import dev.piecewise.store.server.witness.WitnessForwarding;
import dev.piecewise.store.server.witness.WitnessLocation;
import dev.piecewise.store.server.witness.WitnessRedirect;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** Connects a node's {@link NodeGeneration} with its folder, its network and its witness. */
final class GenerationWiring implements AutoCloseable {
  private static final Duration DISK_READ_PERIOD = Duration.ofMillis(50);

  private final Path folder;
  private final NodeGeneration generation;
  private final WitnessRedirect redirect;
  private final NodeLease lease = new NodeLease(Uptime.SYSTEM);
  private final ProcessFence fence = lease.fence();
  private final MissedStarts missedStarts = lease.missedStarts();
  private final PeerStarts peerStarts;

  private boolean hasTopology;

  /** Null until the node serves. */
  private WitnessPoller poller;

  private LeaseRenewer renewer;
  private WitnessForwarding forwarding;

  GenerationWiring(ClusterConfig config, int id, Path folder) throws IOException {
    this.folder = folder;
    peerStarts = new PeerStarts(folder);
    generation = new NodeGeneration(folder, Node.hasStores(folder), id, config.peerAddresses());
    redirect = new WitnessRedirect(folder);
  }

  WitnessRedirect redirect() {
    return redirect;
  }

  NodeGeneration generation() {
    return generation;
  }

  NodeSettings applyTo(NodeSettings settings, NodeVersion version) {
    return settings
        .admission(new VersionAdmission(version, generation))
        .discardingStores(generation.state().stores() == GenerationState.Stores.ABANDONED);
  }

  /** Comes before the node's machines start, so that none runs if the witness knows better. */
  void start(Node node, String founding, Codec codec, Consumer<Throwable> onFailure) {
    forwarding = new WitnessForwarding(codec);
    poller =
        new WitnessPoller(
            new WitnessAccess(folder, founding),
            forwarding,
            WitnessLocation.storedIn(folder),
            redirect,
            generation::learn,
            (mark, itsGeneration) -> {
              if (mark.node() == node.id()) {
                fence.onStartOnRecord(itsGeneration, mark.serial());
                if (itsGeneration == generation.ofWitness()
                    && mark.serial() != PeerStarts.REMOVED) {
                  missedStarts.onStartOnRecord(mark.serial());
                }
              } else if (peerStarts.note(mark, itsGeneration)) {
                fence.onPeerStarted();
                var _ = node.reviewPeers();
              }
            },
            (marks, itsGeneration) -> {
              if (peerStarts.noteListing(marks, itsGeneration)) {
                var _ = node.reviewPeers();
              }
            });
    renewer =
        new LeaseRenewer(
            lease, poller, () -> generation.possibleSurvivors(node::roundTrip), Uptime.SYSTEM);
    node.restrict(this::mayExchange);
    generation.listen(
        new NodeGeneration.Listener() {
          @Override
          public void changed() {
            redirect.noteGeneration(generation.state().current().id());
            var _ = node.reviewPeers();
          }

          @Override
          public void restart(String reason) {
            onFailure.accept(new HistoryAbandoned(reason));
          }

          @Override
          public void removed() {
            onFailure.accept(new NodeRemoved(node.id()));
          }

          @Override
          public void unknown(String reason) {
            onFailure.accept(new StartRefused(reason));
          }

          @Override
          public void failed(UncheckedIOException failure) {
            onFailure.accept(failure);
          }

          @Override
          public List<Long> startsOf(int peer) {
            return peerStarts.serialsOf(peer, generation.state().current().id());
          }

          @Override
          public void startReported(long serial) {
            lease.onStartReported(serial);
          }
        });
    redirect.noteGeneration(generation.state().current().id());
  }

  /** The node's network has been started. */
  void keepLease(RestartProgress restart) {
    renewer.start();
    restart.markHistory().ifPresent(missedStarts::onDiskRead);
    Thread.ofVirtual().name("missed starts").start(() -> followDisk(restart));
  }

  /**
   * The restart check may yet find the disk old, and then it need not know any start. A copied one
   * must know them all once the directory has logged it, so the peers' hellos are then read again.
   */
  private void followDisk(RestartProgress restart) {
    while (!generation.isStopping()) {
      boolean wasOriginal = missedStarts.isDiskOriginal();
      if (!wasOriginal || !missedStarts.isEmpty()) {
        restart.markHistory().ifPresent(missedStarts::onDiskRead);
        if (!wasOriginal && missedStarts.isDiskOriginal()) {
          var _ = restart.node().reviewPeers();
        }
      }
      LockSupport.parkNanos(DISK_READ_PERIOD.toNanos());
    }
  }

  NodeLease lease() {
    return lease;
  }

  void noteTopology(Topology topology) {
    redirect.noteTopology(topology);
    topology.settings().ifPresent(settings -> poller.moveTo(settings.witness()));
    // After the witness, which decides how many of the peers a lease needs.
    generation.noteTopology(topology);
    if (!hasTopology) {
      hasTopology = true;
      renewer.retry();
    }
  }

  void storePeerStarts() throws IOException {
    peerStarts.store();
  }

  /** False for the moment that the node needs to learn whether it has a lease, or to stop. */
  boolean mayServe() {
    // In this order, since a try ends only after what it has read is known.
    return (renewer.hasTriedLately() || lease.isHeld()) && !generation.isStopping();
  }

  /** Whether what the node's machines have said until now may be passed on. */
  boolean holdsLease() {
    return generation.mayAnswerUnder(lease);
  }

  /**
   * Peers need no lease of this node's. Their own shows that there has been no recovery, though not
   * that this process is still its node's.
   */
  private boolean mayExchange(Interface<?> face) {
    if (face.equals(Raft.PEER)) {
      return missedStarts.isEmpty() && fence.mayReplicate(generation.state().current().id());
    }
    return !(face.equals(Shard.REPLICA) || face.equals(Shard.CLIENT))
        || (missedStarts.isEmpty() && fence.isClear());
  }

  GenerationAdmin admin(WitnessAccess access) {
    return new GenerationAdmin(generation, lease, peerStarts, poller, access, forwarding, redirect);
  }

  @Override
  public void close() {
    if (renewer != null) {
      renewer.close();
    }
    generation.close();
  }
}
