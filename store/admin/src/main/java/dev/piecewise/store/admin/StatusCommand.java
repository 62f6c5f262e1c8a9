package dev.piecewise.store.admin;

import dev.piecewise.runtime.codec.Json;
import dev.piecewise.store.admin.Status.Health;
import java.io.PrintWriter;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "status", description = "Shows the state of a cluster's nodes and shards.")
public final class StatusCommand implements Callable<Integer> {
  private static final int MOST_SHARDS_LISTED = 16;

  @Spec private CommandSpec spec;
  @Mixin private TargetOptions target;

  @Option(names = "--json", description = "Prints one JSON document, with every shard.")
  private boolean json;

  @Option(
      names = "--safe-to-stop",
      paramLabel = "NODE",
      description =
          "Only says whether all shards would serve on without this node, on nodes that are warm."
              + " Exits with 1 if not.")
  private Integer stopping;

  @Override
  public Integer call() {
    if (stopping != null) {
      return judgeStop(stopping);
    }
    Status status = target.status(spec.commandLine().getErr()::println);
    PrintWriter out = spec.commandLine().getOut();
    if (json) {
      out.println(Json.write(status));
    } else {
      printNodes(status, out);
      printWitnesses(status, out);
      printVersion(status.version(), out);
      printShards(status, out);
      printSpace(status, out);
      printBlocked(status, out);
      printZones(status, out);
    }
    return Exit.HELD;
  }

  private int judgeStop(int node) {
    ClusterSnapshot cluster = ClusterSnapshot.of(target.config());
    var _ = Exit.onBadInput(() -> cluster.config().node(node));
    Optional<String> objection = cluster.objectionToStopping(node);
    PrintWriter out = spec.commandLine().getOut();
    if (json) {
      out.println(Json.write(new StopVerdict(objection.isEmpty(), objection.orElse(null))));
    } else {
      out.println(
          objection
              .map(reason -> "Node " + node + " is not safe to stop: " + reason + ".")
              .orElse("Node " + node + " is safe to stop."));
    }
    return objection.isEmpty() ? Exit.HELD : Exit.FAILED;
  }

  /** The reason is null if it is safe. */
  record StopVerdict(boolean safeToStop, String reason) {}

  private static void printNodes(Status status, PrintWriter out) {
    String row = "%4s  %-10s  %-21s  %-21s  %8s  %6s  %5s  %11s  %s%n";
    out.printf(
        row, "node", "state", "client", "peer", "pid", "holds", "leads", "coordinated", "http");
    for (Status.Node node : status.nodes()) {
      out.printf(
          row,
          node.id(),
          node.state(),
          node.client(),
          node.peer(),
          Objects.toString(node.pid(), "-"),
          node.drained() ? "(" + status.heldBy(node.id()) + ")" : status.heldBy(node.id()),
          status.ledBy(node.id()),
          node.coordinated(),
          Objects.toString(node.http(), "-"));
    }
    if (status.nodes().stream().anyMatch(Status.Node::drained)) {
      out.println("A node whose holdings are in brackets is drained.");
    }
    status.nodes().stream()
        .filter(Status.Node::diskHung)
        .forEach(node -> out.printf("Node %d answers, but its disk hangs.%n", node.id()));
    list(
        status,
        it -> "cpu".equals(it.slow()),
        "Slow for want of CPU time, and so given no lead",
        out);
    list(status, it -> "disk".equals(it.slow()), "On a slow disk, and so given no lead", out);
    list(
        status,
        it -> "network".equals(it.slow()),
        "On a slow or lossy network, and so given no lead",
        out);
    list(status, Status.Node::cold, "Warming up, and so handed no lead yet", out);
    list(status, Status.Node::diskFull, "On a disk that is nearly full", out);
    list(status, Status.Node::oldDisk, "On a disk that has gone back, and not caught up", out);
    list(status, Status.Node::waiting, "Waiting for the directory, a witness or resume", out);
    printBrokenLinks(status, out);
    out.printf(
        "%nThe directory is on nodes %s, leader %s.%n",
        status.directoryReplicas(), Objects.toString(status.directoryLeader(), "none"));
    if (status.directoryDiagnosis() != null) {
      out.printf("  It is %s.%n", status.directoryState());
      print(status.directoryDiagnosis(), out);
    }
  }

  private static void printBrokenLinks(Status status, PrintWriter out) {
    for (Status.Node node : status.nodes()) {
      List<Status.BrokenLink> links = node.brokenLinks();
      if (!links.isEmpty()) {
        out.printf(
            "Broken link: node %d reaches %s only through %s.%n",
            node.id(),
            Diagnosis.name(links.stream().map(Status.BrokenLink::peer).toList()),
            Diagnosis.name(
                links.stream().map(Status.BrokenLink::relay).distinct().sorted().toList()));
      }
    }
  }

  private static void list(
      Status status, Predicate<Status.Node> which, String what, PrintWriter out) {
    List<Integer> nodes = status.nodes().stream().filter(which).map(Status.Node::id).toList();
    if (!nodes.isEmpty()) {
      out.printf("%s: %s.%n", what, Diagnosis.name(nodes));
    }
  }

  private static void printZones(Status status, PrintWriter out) {
    status.nodes().stream()
        .filter(node -> node.zone() != null)
        .collect(
            Collectors.groupingBy(
                Status.Node::zone,
                TreeMap::new,
                Collectors.mapping(Status.Node::id, Collectors.toList())))
        .forEach(
            (zone, nodes) -> {
              long shards =
                  status.shards().stream()
                      .filter(it -> status.needsZone(zone, it.replicas(), it.diagnosis()))
                      .count();
              boolean stopsDirectory =
                  status.needsZone(zone, status.directoryReplicas(), status.directoryDiagnosis());
              out.printf(
                  "Zone %s has %s. Its loss would stop %s%s.%n",
                  zone,
                  Diagnosis.name(nodes),
                  shards == 0 ? "no shard" : shards + " of the shards",
                  stopsDirectory ? ", and would stop the directory" : "");
            });
  }

  private static void printSpace(Status status, PrintWriter out) {
    List<Integer> full =
        status.shards().stream().filter(Status.Shard::full).map(Status.Shard::id).toList();
    if (!full.isEmpty()) {
      out.printf("Writes that add data are refused on shards %s.%n", full);
      print(
          "Their majority needs a node whose disk is nearly full.",
          "Delete keys, enlarge those disks, or add nodes. Writes then resume by themselves.",
          out);
    }
    List<Integer> waiting =
        status.shards().stream().filter(Status.Shard::awaitsRoom).map(Status.Shard::id).toList();
    if (!waiting.isEmpty()) {
      out.printf("A repair or drain waits for disk space: shards %s.%n", waiting);
      print(
          "Another replica would fill each node that could take it.",
          "Add a node, enlarge a disk, or delete keys.",
          out);
    }
  }

  private static void printBlocked(Status status, PrintWriter out) {
    if (!status.blocked().isEmpty()) {
      out.printf(
          "Attempts that keep keys locked until a shard is back: %d%s.%n",
          status.blocked().size(),
          status.blocked().size() > MOST_SHARDS_LISTED ? ", which --json lists" : "");
    }
    status.blocked().stream()
        .limit(MOST_SHARDS_LISTED)
        .forEach(
            it ->
                out.printf(
                    "  %s on shard %d waits for shards %s, and holds %s%n",
                    it.id() == null ? "one" : Json.write(it.id()),
                    it.shard(),
                    it.waitsFor(),
                    it.keys().isEmpty()
                        ? "keys that --secret-file would show"
                        : it.keys().stream().map(Json::write).collect(Collectors.joining(", "))));
  }

  private static void printWitnesses(Status status, PrintWriter out) {
    for (WitnessStatus witness : status.witnesses()) {
      out.printf("The witness at %s is %s.%n", witness.address(), witness.state());
    }
    Optional.ofNullable(status.witnessProblem())
        .ifPresent(it -> print(it.reason(), it.cure(), out));
  }

  private static void printVersion(VersionStatus version, PrintWriter out) {
    if (version.reason() != null) {
      out.printf("The cluster is at version %d: %s.%n", version.cluster(), version.state());
      print(version.reason(), version.cure(), out);
    } else if (version.cluster() != null) {
      out.printf(
          "The cluster is at version %d, on release %s.%n",
          version.cluster(), version.releases().getFirst().release().name());
    }
  }

  private static void printShards(Status status, PrintWriter out) {
    out.printf(
        "%d shards: %d healthy, %d degraded, %d unavailable, %d moving. Votes in doubt: %d.%n",
        status.shards().size(),
        status.count(Health.HEALTHY),
        status.count(Health.DEGRADED),
        status.count(Health.UNAVAILABLE),
        status.count(Health.MOVING),
        status.inDoubt());
    if (status.orphaned() > 0) {
      out.printf(
          "  Of those, %d cannot be resolved, and their keys stay locked.%n", status.orphaned());
      out.println(
          "    Why:  A shard went back in time, and the others have forgotten the transactions.");
      out.println(
          "    Cure: Run recover --accept-data-loss. It lists each outcome that it has to guess.");
    }
    if (status.permanentIds() > 0) {
      out.printf(
          "Outcomes kept for ever, since their ids have no date: %d.%n", status.permanentIds());
    }
    // Shards that have one diagnosis are listed together, and it is printed once.
    Map<Optional<Diagnosis>, List<Status.Shard>> alike =
        status.shards().stream()
            .filter(shard -> shard.state() != Health.HEALTHY)
            .sorted(Comparator.comparing(shard -> shard.state() != Health.UNAVAILABLE))
            .limit(MOST_SHARDS_LISTED)
            .collect(
                Collectors.groupingBy(
                    shard -> Optional.ofNullable(shard.diagnosis()),
                    LinkedHashMap::new,
                    Collectors.toList()));
    alike.forEach(
        (diagnosis, shards) -> {
          shards.forEach(shard -> print(shard, out));
          diagnosis.ifPresent(it -> print(it, out));
        });
  }

  private static void print(Status.Shard shard, PrintWriter out) {
    out.printf(
        "  shard %d is %s: replicas %s, leader %s%n",
        shard.id(), shard.state(), shard.replicas(), Objects.toString(shard.leader(), "none"));
  }

  private static void print(Diagnosis diagnosis, PrintWriter out) {
    print(diagnosis.reason(), diagnosis.cure(), out);
  }

  private static void print(String reason, String cure, PrintWriter out) {
    out.printf("    Why:  %s%n    Cure: %s%n", reason, cure);
  }
}
