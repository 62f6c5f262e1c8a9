package dev.piecewise.store.admin;

import dev.piecewise.runtime.net.ClusterSecret;
import dev.piecewise.store.client.Reply;
import dev.piecewise.store.server.node.Json;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** The nodes that answered as a recovery began. It ends if one of them stops answering. */
record Survivors(ClusterSnapshot cluster, ClusterSecret secret) {
  private static final Duration SILENCE = Duration.ofSeconds(10);

  /** In order. */
  List<Integer> ids() {
    return List.copyOf(cluster.reports().keySet());
  }

  /** Sends a node {@code PIECEWISE} and these words. */
  <T> T call(int node, List<?> words, Class<T> answer) {
    return read(node, send(node, words), answer);
  }

  Reply send(int node, List<?> words) {
    var command = new ArrayList<>(List.of("PIECEWISE"));
    words.forEach(word -> command.add(word.toString()));
    try (var client = Operators.connect(cluster.config(), node, secret, SILENCE)) {
      return client.call(command);
    } catch (IOException _) {
      throw new Exit(Exit.FAILED, "node " + node + " has stopped answering. Run recover again.");
    }
  }

  static <T> T read(int node, Reply reply, Class<T> answer) {
    if (reply instanceof Reply.Bulk(String json)) {
      return Json.readReply(json, answer);
    }
    throw new Exit(Exit.FAILED, "node " + node + " refuses the recovery: " + reply + ".");
  }
}
