package dev.piecewise.store.admin;

import dev.piecewise.runtime.codec.Json;
import dev.piecewise.runtime.net.ClusterSecret;
import dev.piecewise.store.client.Reply;
import dev.piecewise.store.node.ChangeReport;
import dev.piecewise.store.node.ClusterConfig;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/**
 * One request for a change, put to the cluster again and again until it has an outcome. It keeps
 * its id, so it is carried out once, whichever nodes die on the way.
 */
final class ChangeSubmission {
  private static final Duration SILENCE = Duration.ofSeconds(3);
  private static final Duration PAUSE = Duration.ofMillis(100);

  /** A node that is cut off from the others answers its clients, but never has news for them. */
  private static final int ASKS_OF_ONE_NODE = 4;

  /** How long a cluster may stay wholly silent, as it does while it restarts. */
  private static final Duration ALL_SILENT = Duration.ofSeconds(30);

  private final List<String> command = new ArrayList<>(List.of("PIECEWISE", "CHANGE"));

  private final ClusterSecret clusterSecret;

  ChangeSubmission(List<?> words, ClusterSecret clusterSecret) {
    this.clusterSecret = clusterSecret;
    command.add(Long.toString(new SecureRandom().nextLong()));
    words.forEach(word -> command.add(word.toString()));
  }

  static ChangeSubmission toJoin(ClusterConfig.Member node, ClusterSecret clusterSecret) {
    return new ChangeSubmission(
        List.of("JOIN", node.client(), node.peer(), !node.coordinatorOnly()), clusterSecret);
  }

  /** Returns {@link ChangeReport#PENDING} if the time runs out. */
  ChangeReport put(ClusterSnapshot cluster, Duration limit) throws InterruptedException {
    if (cluster.reports().isEmpty()) {
      throw new Exit(Exit.FAILED, "no node of the cluster answers.");
    }
    // Only nodes that have shown themselves to be this cluster's are asked for a change.
    List<Integer> nodes = List.copyOf(cluster.reports().keySet());
    Instant deadline = Instant.now().plus(limit);
    Instant heard = Instant.now();
    for (int turn = 0; Instant.now().isBefore(deadline); turn++) {
      int node = nodes.get(turn % nodes.size());
      try (var client = Operators.connect(cluster.config(), node, clusterSecret, SILENCE)) {
        for (int ask = 0; ask < ASKS_OF_ONE_NODE && Instant.now().isBefore(deadline); ask++) {
          if (!(client.call(command) instanceof Reply.Bulk(String json))) {
            break;
          }
          heard = Instant.now();
          ChangeReport changeReport = Json.readReply(json, ChangeReport.class);
          if (changeReport.result() != ChangeReport.State.PENDING) {
            return changeReport;
          }
        }
      } catch (IOException _) {
        if (Instant.now().isAfter(heard.plus(ALL_SILENT))) {
          break;
        }
      }
      Thread.sleep(PAUSE);
    }
    return ChangeReport.PENDING;
  }

  /** Ends the verb unless the change was made. */
  static ChangeReport requireDone(ChangeReport changeReport) {
    return switch (changeReport.result()) {
      case DONE -> changeReport;
      case REFUSED -> throw new Exit(Exit.BAD_INPUT, changeReport.reason() + ".");
      case UNAVAILABLE, ROLLED_BACK -> throw new Exit(Exit.FAILED, changeReport.reason() + ".");
      case PENDING ->
          throw new Exit(
              Exit.INCONCLUSIVE,
              "no outcome came in time. The change may yet be made: see status.");
    };
  }
}
