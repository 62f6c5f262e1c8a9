package dev.piecewise.store.admin;

import dev.piecewise.store.contracts.placement.DiskVerdict;
import dev.piecewise.store.contracts.placement.Witness;
import dev.piecewise.store.server.generation.NodeLease;
import dev.piecewise.store.server.node.NodeReport;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "witness",
    sortOptions = false,
    description = {
      "Names the cluster's witness, by which it knows disks that have gone back.",
      "The folder is made if need be, and every node that runs must see it at this path. Returns"
          + " once it could vouch for each of them after a power cut."
    })
public final class WitnessCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "FOLDER",
      description =
          "An unused folder outside every node's disk, such as one on a file share. With none, a"
              + " restart of all nodes waits for resume.")
  private String given;

  /**
   * Ends the wait for a former witness that is out of reach. It is off since that one could confirm
   * old disks if it came back. Turn it on once it is gone for good. See
   * journal/bug-208-former-witnesses.md.
   */
  @Option(
      names = "--forget-former",
      description =
          "Your word that every earlier witness is erased or gone for good. The cluster stops"
              + " trying to tell them of this one, which may be the present one.")
  private boolean forgetsFormer;

  @Mixin private ChangeOptions change;

  @Override
  public Integer call() throws InterruptedException {
    ClusterSnapshot cluster = ClusterSnapshot.of(change.target().config());
    List<Path> dataFolders =
        cluster.reports().values().stream().map(report -> Path.of(report.data())).toList();
    Optional<Path> folder = WitnessArgument.folderOf(given, dataFolders);
    String location = folder.map(change.target()::locationOf).orElse(Witness.NONE);
    if (cluster.reports().isEmpty()) {
      throw new Exit(Exit.FAILED, "no node of the cluster answers.");
    } else if (cluster.status().directoryLeader() == null && Resumption.isNeededIn(cluster)) {
      throw new Exit(
          Exit.FAILED, "the cluster waits after a restart or a pause: run resume first.");
    }
    requireLeases(cluster);
    if (folder.isPresent()) {
      requireNoneReplaced(cluster);
      var requests = new WitnessRequests(cluster.config(), change.target().secret());
      List<Integer> nodes = List.copyOf(cluster.reports().keySet());
      requireNone(requests.askAll(nodes.subList(0, 1), _ -> List.of("RESERVE", location)));
      requireNone(requests.askAll(nodes, _ -> List.of("CHECK", location)));
    }
    return change.make(
        forgetsFormer ? List.of("WITNESS", location, "FORGET") : List.of("WITNESS", location),
        _ ->
            folder
                .map(it -> "The witness is " + it + ".")
                .orElse("The cluster has no witness: a restart of all nodes waits for resume."),
        ClusterProgress::ofChanges,
        WitnessCommand::unrecordedIn);
  }

  /** Nodes that a recovery has given up would get their leases back from another witness. */
  private static void requireLeases(ClusterSnapshot cluster) throws InterruptedException {
    if (lacksALease(cluster)) {
      // A node that has just started or woken may be about to get one.
      Thread.sleep(NodeLease.VALIDITY);
      if (lacksALease(ClusterSnapshot.of(cluster.config()))) {
        throw new Exit(
            Exit.FAILED,
            "some nodes have no lease, so recover may have given them up. If it has not been run on"
                + " the nodes that are silent, run resume first.");
      }
    }
  }

  private static boolean lacksALease(ClusterSnapshot cluster) {
    return cluster.reports().values().stream().anyMatch(it -> it.disk().awaitsLease());
  }

  /** The directory's first record has the marks of a second ago, which may be stale by now. */
  private static Optional<String> unrecordedIn(ClusterSnapshot cluster) {
    Collection<NodeReport> reports = cluster.reports().values();
    long latest = reports.stream().mapToLong(NodeReport::epoch).reduce(0, Math::max);
    List<Integer> nodes =
        reports.stream()
            .filter(it -> it.disk().verdict() == DiskVerdict.CURRENT)
            .filter(it -> it.epoch() < latest || it.disk().unrecorded())
            .map(NodeReport::id)
            .toList();
    return nodes.isEmpty()
        ? Optional.empty()
        : Optional.of("the witness has no mark of " + Diagnosis.name(nodes) + " yet");
  }

  /** A new witness may lack the clones' starts, and would refute the peers that report them. */
  private static void requireNoneReplaced(ClusterSnapshot cluster) {
    List<Integer> nodes =
        cluster.reports().values().stream()
            .filter(it -> it.disk().lease().replaced())
            .map(NodeReport::id)
            .sorted()
            .toList();
    if (!nodes.isEmpty()) {
      throw new Exit(
          Exit.FAILED,
          ("clones may have replaced %s. Bring the witness back, or else first start each on an"
                  + " empty folder.")
              .formatted(Diagnosis.name(nodes)));
    }
  }

  private static void requireNone(SortedMap<Integer, String> problems) {
    if (!problems.isEmpty()) {
      throw new Exit(
          Exit.BAD_INPUT,
          "the witness must be an unused folder that all nodes share, but for node %d, %s."
              .formatted(problems.firstKey(), problems.firstEntry().getValue()));
    }
  }
}
