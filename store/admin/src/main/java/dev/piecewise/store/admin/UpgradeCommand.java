package dev.piecewise.store.admin;

import dev.piecewise.runtime.codec.Json;
import dev.piecewise.runtime.net.ClusterSecret;
import dev.piecewise.store.client.Reply;
import dev.piecewise.store.node.ClusterConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "upgrade",
    description = {
      "Raises the cluster's version once every node runs the new release.",
      "Until then the nodes send and store only what the earlier release knows, so they can go back"
          + " to it. Afterwards they cannot. Every node must answer. Repeating it changes nothing."
    })
public final class UpgradeCommand implements Runnable {
  private static final Duration SILENCE = Duration.ofSeconds(30);

  @Spec private CommandSpec spec;
  @Mixin private TargetOptions target;

  @Option(names = "--json", description = "Prints the outcome as one JSON document.")
  private boolean json;

  @Override
  public void run() {
    ClusterSnapshot cluster = ClusterSnapshot.of(target.config());
    List<Integer> silent =
        cluster.config().ids().stream().filter(id -> !cluster.reports().containsKey(id)).toList();
    if (!silent.isEmpty()) {
      throw new Exit(
          Exit.FAILED,
          "there is no answer from %s: start or remove every such node first."
              .formatted(Diagnosis.name(silent)));
    }
    VersionStatus status = VersionStatus.of(cluster.versions());

    List<Integer> newest =
        status.releases().stream().map(it -> it.release().newest()).distinct().toList();
    if (newest.size() > 1 || status.state() == VersionStatus.State.MISMATCH) {
      throw new Exit(Exit.BAD_INPUT, status.reason() + " " + status.cure());
    }
    int version = newest.getFirst();
    boolean raises = cluster.versions().values().stream().anyMatch(it -> it.cluster() < version);
    ClusterSecret secret = target.secret();
    Operators.requireSecret(cluster, secret);
    if (raises) {
      cluster.config().ids().forEach(id -> ask(cluster.config(), id, secret, version));
    }
    spec.commandLine()
        .getOut()
        .println(
            json
                ? Json.write(new TreeMap<>(Map.of("version", version, "raised", raises)))
                : "The cluster is %s at version %d."
                    .formatted(raises ? "now" : "already", version));
  }

  private static void ask(ClusterConfig config, int node, ClusterSecret secret, int version) {
    String problem;
    try (var client = Operators.connect(config, node, secret, SILENCE)) {
      Reply reply = client.call("PIECEWISE", "UPGRADE", Integer.toString(version));
      if (!(reply instanceof Reply.Failure(String text))) {
        return;
      }
      problem = text.replaceFirst("^ERR ", "");
    } catch (IOException _) {
      problem = "it has stopped answering";
    }
    throw new Exit(
        Exit.FAILED,
        "the upgrade stopped at node %d, since %s: mend that, and run upgrade again."
            .formatted(node, problem));
  }
}
