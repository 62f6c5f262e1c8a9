package dev.piecewise.store.node;

import dev.piecewise.runtime.Node;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.placement.DirectoryProtocol;
import dev.piecewise.store.placement.NodeAgent;
import dev.piecewise.store.replication.Replica;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Looks at a node's restart check from outside, and ends it once leaders have made it needless. */
record RestartProgress(Node node) {

  /**
   * The witnesses do not vouch for this disk, but peers that kept running do: each replica has been
   * brought up to date by a leader.
   */
  void resumeIfCaughtUp() {
    var _ =
        agent(it -> Optional.of(it.status()).filter(_ -> it.lacksOnlyProofOfDisk()))
            .thenAccept(waiting -> waiting.ifPresent(this::resumeIfTrusted));
  }

  private void resumeIfTrusted(NodeAgent.Status status) {
    var order = new DirectoryProtocol.Resume(status.start(), status.topology().epoch(), List.of());
    var _ =
        status.groups().stream()
            .map(group -> Log.REPLICA.at(node.id(), ReplicaGroup.nameOf(group)))
            .map(log -> node.inspect(log, Replica.class, it -> it.status().trusted()))
            .reduce(
                CompletableFuture.completedFuture(true),
                (a, b) -> a.thenCombine(b, Boolean::logicalAnd))
            .thenAccept(
                areAllTrusted -> {
                  if (areAllTrusted) {
                    node.send(DirectoryProtocol.HOST.at(node.id()), order);
                  }
                });
  }

  private <T> CompletableFuture<T> agent(Function<NodeAgent, T> look) {
    return node.inspect(DirectoryProtocol.HOST.at(node.id()), NodeAgent.class, look);
  }
}
