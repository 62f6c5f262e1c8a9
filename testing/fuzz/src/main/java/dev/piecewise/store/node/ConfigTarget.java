package dev.piecewise.store.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piecewise.fuzz.Target;
import dev.piecewise.machine.Require;
import dev.piecewise.runtime.codec.Json;
import java.util.List;

/** A cluster's description: refused in words, or else it survives being saved. */
public final class ConfigTarget implements Target {
  @Override
  public void run(byte[] input) {
    ClusterConfig config;
    try {
      config = Json.read(new String(input, UTF_8), ClusterConfig.class);
    } catch (IllegalArgumentException refusal) {
      Require.that(refusal.getMessage() != null, "a refusal gives a reason");
      Require.that(refusal.getMessage().lines().count() == 1, "a refusal is one line");
      Require.that(
          !(refusal.getCause() != null
              && refusal.getCause().getCause() instanceof NullPointerException),
          "a reason is meant for people");
      return;
    }
    Require.that(!config.identity().isEmpty(), "a cluster has an identity");
    Require.that(
        config.equals(Json.read(Json.write(config), ClusterConfig.class)),
        "a description survives being saved");
  }

  @Override
  public List<byte[]> seeds() {
    return Target.texts(
        "null",
        """
        {"name": "books", "shards": 16,
         "nodes": [{"client": "10.0.0.1:7400", "peer": "10.0.0.1:7900"}, null]}
        """,
        """
        {"name": "books", "shards": 16,
         "nodes": [{"client": "10.0.0.1:7400", "peer": "10.0.0.1:7900"},
                   {"client": "[::1]:7400", "peer": "b:7900", "coordinator_only": true}],
         "tuning": {"retention_seconds": 3600, "allow_flush": true, "save_every": 1, "threads": 2}}
        """);
  }
}
