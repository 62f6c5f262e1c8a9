package dev.piecewise.client;

import io.lettuce.core.RedisConnectionException;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What was fixed when a cluster was founded.
 *
 * @param id random, so it differs even between two clusters of one name at the same addresses
 * @param retention for how long, at least, the outcome of a dated id is kept
 * @param forgottenBelow an id with an earlier deadline may have been forgotten sooner than that, by
 *     a cluster that this one was restored from
 */
record ClusterIdentity(String id, Duration retention, Instant forgottenBelow) {
  /** Reads the JSON of {@code PIECEWISE CONFIG}. */
  static ClusterIdentity in(String config) {
    return new ClusterIdentity(
        ofFounding(config, "id"),
        Duration.ofSeconds(Long.parseLong(ofFounding(config, "retention_seconds"))),
        Instant.ofEpochMilli(
            find(config, "forgotten_below_millis").map(Long::parseLong).orElse(0L)));
  }

  private static String ofFounding(String config, String field) {
    return find(config, field)
        .orElseThrow(
            () ->
                new RedisConnectionException(
                    "the server does not say which cluster it belongs to"));
  }

  private static Optional<String> find(String config, String field) {
    Matcher found =
        Pattern.compile("\"founding\"\\s*:\\s*\\{[^}]*?\"" + field + "\"\\s*:\\s*\"?(\\w+)")
            .matcher(config);
    return found.find() ? Optional.of(found.group(1)) : Optional.empty();
  }
}
