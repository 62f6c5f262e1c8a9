package dev.piecewise.client;

import io.lettuce.core.RedisConnectionException;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What tells a cluster from every other, and what was fixed when it was founded.
 *
 * @param id random, so it differs even between two clusters of one name at the same addresses
 * @param fork differs between a cluster and each copy of its folders, which has the same id
 * @param retention for how long, at least, the outcome of a dated id is kept
 * @param forgottenBelow an id with an earlier deadline may have been forgotten sooner than that, by
 *     a cluster that this one was restored from
 */
record ClusterIdentity(String id, String fork, Duration retention, Instant forgottenBelow) {
  private static final Pattern FORK = Pattern.compile("\"fork\"\\s*:\\s*\"([\\w-]+)\"");

  /** Reads the JSON of {@code PIECEWISE CONFIG}. */
  static ClusterIdentity in(String config) {
    Matcher fork = FORK.matcher(config);
    return new ClusterIdentity(
        ofFounding(config, "id"),
        fork.find() ? fork.group(1) : "0",
        Duration.ofSeconds(Long.parseLong(ofFounding(config, "retention_seconds"))),
        Instant.ofEpochMilli(
            find(config, "forgotten_below_millis").map(Long::parseLong).orElse(0L)));
  }

  /** False from a node that may be part of a copy, or whose folder was empty. */
  boolean isKnown() {
    return !fork.equals("unknown");
  }

  /** Whether the two can be of one cluster, by what is known. */
  boolean mayBe(ClusterIdentity other) {
    return id.equals(other.id) && (fork.equals(other.fork) || !isKnown() || !other.isKnown());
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
