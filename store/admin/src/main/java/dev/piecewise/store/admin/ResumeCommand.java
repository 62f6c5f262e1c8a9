package dev.piecewise.store.admin;

import dev.piecewise.runtime.codec.Json;
import dev.piecewise.store.client.Reply;
import dev.piecewise.store.node.ClusterConfig;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "resume",
    sortOptions = false,
    description = {
      "Lets restarted nodes count on their disks: after a power cut that another node has not"
          + " survived, or when the witnesses cannot vouch for them.",
      "It is your word that no disk has gone back to a snapshot, and that no other has stood in for"
          + " one; if that may be so, run recover instead. First start every node that can be"
          + " started. It gives no node a lease, and is no help to a disk that is known to be old."
    })
public final class ResumeCommand implements Callable<Integer> {
  /** For nodes to hear of the latest topology, to try the witnesses, and to elect. */
  private static final Duration SETTLING = Duration.ofSeconds(10);

  private static final Duration POLL = Duration.ofMillis(100);

  @Spec private CommandSpec spec;
  @Mixin private TargetOptions target;

  @Option(names = "--json", description = "Prints the outcome as one JSON document.")
  private boolean json;

  @Override
  public Integer call() throws InterruptedException {
    ClusterSnapshot cluster = await(target.config(), it -> Resumption.objectionIn(it).isEmpty());
    Resumption.objectionIn(cluster)
        .ifPresent(
            objection -> {
              throw new Exit(Exit.BAD_INPUT, objection);
            });
    Operators.requireSecret(cluster, target.secret());
    Resumption resumption = Resumption.of(cluster);
    long epoch = Resumption.latestEpochIn(cluster);
    var nodes = new Survivors(cluster, target.secret());
    for (int node : resumption.resumed()) {
      var order = new ArrayList<Object>();
      order.addAll(List.of("RESUME", cluster.reports().get(node).disk().start(), epoch));
      order.addAll(resumption.silent());
      if (nodes.send(node, order, "resume") instanceof Reply.Failure(String problem)) {
        throw new Exit(
            Exit.FAILED,
            "node %d was not resumed, since %s: run resume again."
                .formatted(node, problem.replaceFirst("^ERR ", "")));
      }
    }
    boolean serves =
        resumption.resumed().isEmpty()
            ? serves(cluster)
            : serves(await(cluster.config(), ResumeCommand::serves));
    PrintWriter out = spec.commandLine().getOut();
    if (json) {
      out.println(Json.write(resumption));
    } else {
      print(resumption, serves, out);
    }
    return Exit.HELD;
  }

  private static boolean serves(ClusterSnapshot cluster) {
    Status status = cluster.status();
    return status.directoryLeader() != null && status.count(Status.Health.UNAVAILABLE) == 0;
  }

  /** The first survey that meets the condition, or else the last. */
  private static ClusterSnapshot await(ClusterConfig config, Predicate<ClusterSnapshot> condition)
      throws InterruptedException {
    Instant deadline = Instant.now().plus(SETTLING);
    while (true) {
      ClusterSnapshot cluster = ClusterSnapshot.of(config);
      if (cluster.reports().isEmpty()) {
        throw new Exit(Exit.FAILED, "no node of the cluster answers.");
      } else if (condition.test(cluster) || Instant.now().isAfter(deadline)) {
        return cluster;
      }
      Thread.sleep(POLL);
    }
  }

  private static void print(Resumption resumption, boolean serves, PrintWriter out) {
    out.println(
        resumption.resumed().isEmpty()
            ? "No node waits."
            : "Resumed " + Diagnosis.name(resumption.resumed()) + ".");
    if (!resumption.silent().isEmpty()) {
      out.printf(
          "No answer came from %s, whose topology could not be compared.%n",
          Diagnosis.name(resumption.silent()));
    }
    if (!resumption.oldDisks().isEmpty()) {
      out.printf(
          "A disk that has gone back is not resumed: that concerns %s.%n",
          Diagnosis.name(resumption.oldDisks()));
    }
    out.println(serves ? "Every shard serves." : "The cluster does not wholly serve: see status.");
  }
}
