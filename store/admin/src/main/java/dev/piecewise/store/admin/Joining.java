package dev.piecewise.store.admin;

import dev.piecewise.runtime.net.ClusterSecret;
import dev.piecewise.store.node.Address;
import dev.piecewise.store.node.ClusterConfig;
import dev.piecewise.store.node.Connectivity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Option;

/** The flags with which a node on a real machine enters a running cluster. */
final class Joining {
  static final Duration LIMIT = Duration.ofMinutes(1);

  @Option(
      names = "--join",
      paramLabel = "HOST:PORT",
      required = true,
      description = "The client address of any node of a running cluster.")
  private String contact;

  @Option(
      names = "--as",
      paramLabel = "CLIENT,PEER",
      required = true,
      description = "This node's two addresses. One that the cluster knows gets its old id.")
  private String addresses;

  /**
   * Off by default: see {@code coordinatorOnly} in {@code ClusterConfig.Member}. No journal entry
   * covers it.
   */
  @Option(names = "--no-shards", description = "It only coordinates.")
  private boolean coordinatorOnly;

  /**
   * The cluster, with this node in it. The description is kept in the data folder, so that a
   * restart needs neither the directory nor the contact.
   */
  ClusterConfig enter(
      Path data, TuningOptions tuning, ClusterSecret clusterSecret, ListenOptions listening)
      throws IOException, InterruptedException {
    Path file = data.resolve("cluster.json");
    if (Files.exists(file)) {
      return Folders.readConfig(file);
    }
    ClusterConfig.Member self = self();
    Connectivity own = listening.approve(listening.applyTo(Connectivity.PLAIN), self);
    var bound =
        new ClusterConfig.Member(own.clientListenerOf(self), own.peerListenerOf(self), false);
    Address first = Exit.onBadInput(() -> Address.parse(contact));

    Provisioning.awaitName(first);
    ClusterConfig config = ClusterSnapshot.configAt(first, own);
    requireAllowed(tuning, config);
    if (idIn(config).isEmpty()) {
      if (Files.exists(data.resolve("owner"))) {
        throw new Exit(
            Exit.BAD_INPUT, data + " is another node's folder: a new node needs an empty one.");
      }
      Ports.requireFree(List.of(bound));
      ChangeSubmission.requireDone(
          ChangeSubmission.toJoin(self, clusterSecret).put(ClusterSnapshot.of(config), LIMIT));
      config = ClusterSnapshot.of(config).config();
    }
    if (idIn(config).isEmpty()) {
      throw new Exit(Exit.FAILED, "this node has joined, but no node says so yet: start it again.");
    }
    config = config.withTuning(config.tuning().inherited());
    if (self.zone() != null) {
      config = config.withZone(idIn(config).orElseThrow(), self.zone());
    }
    Folders.occupy(data);
    Folders.writeConfig(file, config.withConnectivity(Connectivity.PLAIN));
    return config;
  }

  /** A node that would be refused for its settings must not be given an id first. */
  private static void requireAllowed(TuningOptions tuning, ClusterConfig config) {
    Exit.onBadInput(() -> config.withTuning(tuning.applyTo(config.tuning())));
  }

  Optional<Integer> idIn(ClusterConfig config) {
    Address peer = self().peer();
    return config.ids().stream().filter(id -> config.node(id).peer().equals(peer)).findFirst();
  }

  private ClusterConfig.Member self() {
    return Exit.onBadInput(() -> NodeCommand.member(addresses, coordinatorOnly)).asJoined();
  }
}
