package dev.piecewise.client;

import io.lettuce.core.RedisConnectionException;
import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What was fixed when a cluster was founded.
 *
 * @param id random, so it differs even between two clusters of one name at the same addresses
 * @param retention for how long, at least, the outcome of a dated id is kept
 */
record ClusterIdentity(String id, Duration retention) {
  /** Reads the JSON of {@code PIECEWISE CONFIG}. */
  static ClusterIdentity in(String config) {
    return new ClusterIdentity(
        ofFounding(config, "id"),
        Duration.ofSeconds(Long.parseLong(ofFounding(config, "retention_seconds"))));
  }

  private static String ofFounding(String config, String field) {
    Matcher found =
        Pattern.compile("\"founding\"\\s*:\\s*\\{[^}]*?\"" + field + "\"\\s*:\\s*\"?(\\w+)")
            .matcher(config);
    if (!found.find()) {
      throw new RedisConnectionException("the server does not say which cluster it belongs to");
    }
    return found.group(1);
  }
}
