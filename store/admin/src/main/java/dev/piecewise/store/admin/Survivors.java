package dev.piecewise.store.admin;

import dev.piecewise.runtime.codec.Json;
import dev.piecewise.runtime.net.ClusterSecret;
import dev.piecewise.store.client.Reply;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** The nodes that answered as a recovery began. It ends if one of them stops answering. */
record Survivors(ClusterSnapshot cluster, ClusterSecret secret) {
  private static final Duration SILENCE = Duration.ofSeconds(10);
  private static final Duration TIME_TO_RESTART = Duration.ofSeconds(30);

  /** In order. */
  List<Integer> ids() {
    return List.copyOf(cluster.reports().keySet());
  }

  /** Sends a node {@code PIECEWISE} and these words. */
  <T> T call(int node, List<?> words, Class<T> answer) {
    return read(node, send(node, words), answer);
  }

  /** The same for a request that may be repeated, to a node that may be starting again. */
  <T> T callThroughRestart(int node, List<?> words, Class<T> answer) {
    Instant deadline = Instant.now().plus(TIME_TO_RESTART);
    while (true) {
      try {
        return call(node, words, answer);
      } catch (Exit failure) {
        if (Instant.now().isAfter(deadline) || Thread.currentThread().isInterrupted()) {
          throw failure;
        }
        LockSupport.parkNanos(ForcedRecovery.PAUSE.toNanos());
      }
    }
  }

  Reply send(int node, List<?> words) {
    return send(node, words, "recover");
  }

  Reply send(int node, List<?> words, String verb) {
    var command = new ArrayList<>(List.of("PIECEWISE"));
    words.forEach(word -> command.add(word.toString()));
    try (var client = Operators.connect(cluster.config(), node, secret, SILENCE)) {
      return client.call(command);
    } catch (IOException _) {
      throw new Exit(
          Exit.FAILED, "node " + node + " has stopped answering. Run " + verb + " again.");
    }
  }

  static <T> T read(int node, Reply reply, Class<T> answer) {
    if (reply instanceof Reply.Bulk(String json)) {
      return Json.readReply(json, answer);
    }
    throw new Exit(Exit.FAILED, "node " + node + " refuses the recovery: " + reply + ".");
  }
}
