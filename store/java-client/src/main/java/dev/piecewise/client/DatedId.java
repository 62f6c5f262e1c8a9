package dev.piecewise.client;

import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The times in a dated id. They are all that a client knows of the copies that other processes have
 * sent, since a stored transaction is only its id and its operations.
 *
 * @param created known if a UUID of version 7 (RFC 9562) stands before the deadline
 */
record DatedId(Optional<Instant> created, Instant deadline) {
  /** Between two clients, since each is within a minute of the cluster. */
  private static final Duration CLOCK_SKEW = Duration.ofMinutes(2);

  private static final Pattern ENDING =
      Pattern.compile("(?:(X{8})-(X{4})-7X{3}-X{4}-X{12})?@(\\d{13})\\z".replace("X", "[0-9a-f]"));

  static String create(String prefix, Instant now, Duration lifetime) {
    String deadline = Long.toString(now.toEpochMilli() + lifetime.toMillis());
    if (!lifetime.isPositive() || deadline.length() != 13) {
      throw new IllegalArgumentException("no id can be dated " + lifetime + " from now");
    }
    UUID random = UUID.randomUUID();
    long high = (now.toEpochMilli() << 16) | 0x7000 | (random.getMostSignificantBits() & 0xfff);
    return prefix + new UUID(high, random.getLeastSignificantBits()) + "@" + deadline;
  }

  /** Empty unless the id is dated. */
  static Optional<DatedId> parse(String id) {
    Matcher ending = ENDING.matcher(id);
    if (!ending.find()) {
      return Optional.empty();
    }
    Optional<Instant> created =
        Optional.ofNullable(ending.group(1))
            .map(high -> Instant.ofEpochMilli(Long.parseLong(high + ending.group(2), 16)));
    return Optional.of(new DatedId(created, Instant.ofEpochMilli(Long.parseLong(ending.group(3)))));
  }

  /** Whether the cluster would still have the outcome, however early a copy had committed. */
  boolean isSurelyRetained(Instant now, ClusterIdentity cluster) {
    return !deadline.isBefore(cluster.forgottenBelow())
        && created
            .filter(it -> now.plus(CLOCK_SKEW).isBefore(it.plus(cluster.retention())))
            .isPresent();
  }
}
