package dev.piecewise.audit.faults;

import static dev.piecewise.audit.history.Violation.Kind.UNAVAILABLE;
import static dev.piecewise.audit.history.Violation.Kind.WRONG_STATUS;

import dev.piecewise.audit.faults.DiskShim.Trouble;
import dev.piecewise.audit.operator.FatalViolation;
import dev.piecewise.audit.operator.Nodes;
import dev.piecewise.audit.operator.Operator;
import dev.piecewise.audit.operator.Processes;
import dev.piecewise.audit.operator.Status;
import dev.piecewise.store.client.Cluster;
import dev.piecewise.store.client.RetryingClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Blocks every write and sync of one node, and then plays an operator who restarts another node if
 * the status allows it.
 */
record HungDisk(Operator operator, Nodes nodes, Processes processes, DiskShim shim) {
  /** From then on the status may not call the node up, nor a shard with a replica there healthy. */
  private static final Duration NOTICED_WITHIN = Duration.ofSeconds(15);

  /** How long a write to any shard may take while the disk hangs, and after the restart. */
  private static final Duration SERVED_WITHIN = Duration.ofSeconds(15);

  /** Returns what it did. */
  String inflict(FaultRandom faultRandom) throws IOException, InterruptedException {
    int node = faultRandom.any(operator.awaitWhole().holders());
    long startNanos = System.nanoTime();
    shim.begin(Trouble.HUNG, processes.data(node) + "/*", 0);
    Optional<Status> noticed = operator.within(NOTICED_WITHIN, now -> claims(now, node).isEmpty());
    long noticedMillis = Duration.ofNanos(System.nanoTime() - startNanos).toMillis();
    Status status = noticed.isPresent() ? noticed.get() : operator.status();
    Optional<Integer> restarted = restartIfAllowed(status, node, faultRandom);
    Optional<String> outage = writeToEveryShard(status, node);
    faultRandom.hold(1_000, 3_000);
    Status last = operator.status();
    long blocked = IneffectiveFault.unlessAny(shim.end(), "calls to the disk");

    String restart = restarted.map(other -> "node " + other).orElse("no node") + " was restarted";
    List<String> claims = claims(noticed.isPresent() ? last : status, node);
    if (noticed.isEmpty() || !claims.isEmpty()) {
      throw new FatalViolation(
          WRONG_STATUS,
          "node %d's disk had hung for %s, and the status said that %s. Then %s, and %s"
              .formatted(
                  node,
                  noticed.isEmpty() ? NOTICED_WITHIN.toSeconds() + " s" : "longer than it noticed",
                  String.join(", ", claims),
                  restart,
                  outage.orElse("every shard took a write")));
    } else if (outage.isPresent()) {
      throw new FatalViolation(
          UNAVAILABLE, "node %d's disk hung, %s, and %s".formatted(node, restart, outage.get()));
    }
    return "node %d: %,d calls blocked, shown after %,d ms; %s"
        .formatted(node, blocked, noticedMillis, restart);
  }

  /** What the status says that cannot be true while this node's disk hangs. */
  private static List<String> claims(Status status, int node) {
    var claims = new ArrayList<String>();
    List<Status.Shard> shards = status.shardsOn(node);
    if (!shards.isEmpty() && status.isUp(node)) {
      claims.add("the node is up");
    }
    shards.stream()
        .filter(Status.Shard::isHealthy)
        .forEach(shard -> claims.add("shard " + shard.id() + " is healthy"));
    return claims;
  }

  /** Of the nodes that are up and have only healthy shards, it takes one that has the most. */
  private Optional<Integer> restartIfAllowed(Status status, int hung, FaultRandom faultRandom)
      throws InterruptedException {
    Optional<Integer> choice =
        faultRandom.shuffled(status.ids()).stream()
            .filter(node -> node != hung && status.isUp(node))
            .filter(node -> status.shardsOn(node).stream().allMatch(Status.Shard::isHealthy))
            .max(Comparator.comparing(node -> status.shardsOn(node).size()));
    if (choice.isPresent()) {
      processes.kill(List.of(choice.get()));
      processes.start(choice.get());
    }
    return choice;
  }

  /** Returns what went wrong, if anything. */
  private Optional<String> writeToEveryShard(Status status, int hung) {
    var others = nodes.ids().stream().filter(id -> id != hung).map(nodes.clients()::get).toList();
    for (Status.Shard shard : status.shards()) {
      try (var retryingClient = new RetryingClient(others, 0, SERVED_WITHIN)) {
        retryingClient.call(List.of("SET", keyOn(shard), "1"));
      } catch (IOException failure) {
        return Optional.of("shard " + shard.id() + " stopped: " + failure.getMessage());
      }
    }
    return Optional.empty();
  }

  private static String keyOn(Status.Shard shard) {
    return IntStream.iterate(0, number -> number + 1)
        .mapToObj(number -> "probe:" + number)
        .filter(key -> shard.owns(Cluster.slotOf(key)))
        .findFirst()
        .orElseThrow();
  }
}
