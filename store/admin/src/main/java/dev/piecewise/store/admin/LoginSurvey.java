package dev.piecewise.store.admin;

import dev.piecewise.runtime.codec.Json;
import dev.piecewise.runtime.net.ClusterSecret;
import dev.piecewise.store.client.Reply;
import dev.piecewise.store.node.ClusterConfig;
import java.io.IOException;
import java.util.Optional;
import java.util.stream.Gatherers;

/** Finds out whether a cluster's clients must log in. Its nodes may differ in that. */
record LoginSurvey(ClusterSnapshot cluster, ClusterSecret secret) {
  private static final int AT_ONCE = 64;

  /** True if any node says so, and empty if none can tell. */
  Optional<Boolean> needsLogins() {
    return cluster.reports().keySet().stream()
        .gather(Gatherers.mapConcurrent(AT_ONCE, this::ask))
        .flatMap(Optional::stream)
        .reduce(Boolean::logicalOr);
  }

  private Optional<Boolean> ask(int node) {
    ClusterConfig config = cluster.config();
    try (var client = Operators.connect(config, node, secret, Operators.SILENCE)) {
      return client.call("PIECEWISE", "LOGINS") instanceof Reply.Bulk(String json)
          ? Optional.of(Json.readReply(json, Boolean.class))
          : Optional.empty();
    } catch (IOException _) {
      return Optional.empty();
    }
  }
}
