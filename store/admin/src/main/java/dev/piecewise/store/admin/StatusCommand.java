package dev.piecewise.store.admin;

import dev.piecewise.store.admin.Status.Health;
import dev.piecewise.store.server.node.Json;
import java.io.PrintWriter;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "status", description = "Shows the state of a cluster's nodes and shards.")
public final class StatusCommand implements Runnable {
  private static final int MOST_SHARDS_LISTED = 16;

  @Spec private CommandSpec spec;
  @Mixin private TargetOptions target;

  @Option(names = "--json", description = "Prints one JSON document, with every shard.")
  private boolean json;

  @Override
  public void run() {
    Status status = target.status();
    PrintWriter out = spec.commandLine().getOut();
    if (json) {
      out.println(Json.write(status));
    } else {
      printNodes(status, out);
      printShards(status, out);
    }
  }

  private static void printNodes(Status status, PrintWriter out) {
    String row = "%4s  %-10s  %-21s  %-21s  %8s  %6s  %5s  %11s%n";
    out.printf(row, "node", "state", "client", "peer", "pid", "holds", "leads", "coordinated");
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
          node.coordinated());
    }
    if (status.nodes().stream().anyMatch(Status.Node::drained)) {
      out.println("A node whose holdings are in brackets is drained.");
    }
    status.nodes().stream()
        .filter(Status.Node::diskHung)
        .forEach(node -> out.printf("Node %d answers, but its disk hangs.%n", node.id()));
    out.printf(
        "%nThe directory is on nodes %s, leader %s.%n",
        status.directoryReplicas(), Objects.toString(status.directoryLeader(), "none"));
    if (status.directoryDiagnosis() != null) {
      out.printf("  It is %s.%n", status.directoryState());
      print(status.directoryDiagnosis(), out);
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
    out.printf("    Why:  %s%n    Cure: %s%n", diagnosis.reason(), diagnosis.cure());
  }
}
