package dev.piecewise.client;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/**
 * Operations that take effect all together or not at all, and at most once for their id. It is
 * immutable: each operation returns a longer transaction with the same id. Text is UTF-8.
 *
 * @param ops each in the words of the {@code TXN} command
 */
public record Transaction(String id, List<List<String>> ops) {
  private static final Duration LIFETIME = Duration.ofMinutes(1);

  /** For a transaction that was stored, to be sent again. */
  public Transaction {
    if (id.isEmpty()) {
      throw new IllegalArgumentException("the id is empty");
    }
    ops = ops.stream().map(List::copyOf).toList();
  }

  /** Begins one with a new id, which can commit for the next minute. */
  public static Transaction create() {
    return create("");
  }

  /**
   * The same with an id that begins so. A user needs the right to the id as if it were a key, and a
   * receipt is quicker if the id has the hash tag of the key that it reads.
   */
  public static Transaction create(String idPrefix) {
    return create(idPrefix, LIFETIME);
  }

  /** The same for another time, which must be shorter than the cluster's retention time. */
  public static Transaction create(String idPrefix, Duration lifetime) {
    return withId(DatedId.create(idPrefix, Instant.now(), lifetime));
  }

  /** Begins one with your own id, such as an order's. Unless it is dated, it is kept for ever. */
  public static Transaction withId(String id) {
    return new Transaction(id, List.of());
  }

  /** Writes a key. */
  public Transaction set(String key, String value) {
    return then("SET", key, value);
  }

  /** Deletes a key, if it is there. */
  public Transaction delete(String key) {
    return then("DEL", key);
  }

  /**
   * Adds to a key, which counts as 0 if it is absent. Declines if it holds no integer, or
   * overflows.
   */
  public Transaction add(String key, long delta) {
    return then("ADD", key, Long.toString(delta));
  }

  /** The same, but it also declines if the sum is below the floor. Put a debit first. */
  public Transaction addMin(String key, long delta, long floor) {
    return then("ADDMIN", key, Long.toString(delta), Long.toString(floor));
  }

  /**
   * Adds a line to a {@link History}, with the balance that the operations so far leave in a key of
   * the same hash tag. Declines if that key holds no integer, or the stream's name holds a string.
   */
  public Transaction addEntry(String stream, String balanceKey, String text) {
    return then("XADD", stream, balanceKey, text);
  }

  /** The same for a line without a balance. */
  public Transaction addEntry(String stream, String text) {
    return addEntry(stream, "", text);
  }

  /** Deletes a key at a time, or moves the time of a hold. Declines if the key is absent. */
  public Transaction expireAt(String key, Instant time) {
    return then("EXPIREAT", key, Long.toString(time.toEpochMilli()));
  }

  /**
   * Makes a key a hold: at that time it is deleted, and what is left of its number is added to a
   * key of the same hash tag. Declines if it is absent, or if either key holds no integer.
   *
   * @param time {@link Instant#EPOCH} voids the hold: its money is back when the commit returns
   */
  public Transaction returnAt(String hold, Instant time, String to) {
    return then("RETURNAT", hold, Long.toString(time.toEpochMilli()), to);
  }

  /** The same, with a line in a {@link History} if any money goes back. */
  public Transaction returnAt(String hold, Instant time, String to, String stream, String text) {
    return then("RETURNAT", hold, Long.toString(time.toEpochMilli()), to, "ENTRY", stream, text);
  }

  /** Declines unless the key has this value. */
  public Transaction ifEquals(String key, String value) {
    return then("IFEQ", key, value);
  }

  /** Declines if the key is there. */
  public Transaction ifAbsent(String key) {
    return then("IFABSENT", key);
  }

  /** Declines unless the key is there. */
  public Transaction ifExists(String key) {
    return then("IFEXISTS", key);
  }

  /** Adds the key's value, after the operations so far, to a receipt of at most 1 KiB. */
  public Transaction get(String key) {
    return then("GET", key);
  }

  private Transaction then(String... op) {
    var longer = new ArrayList<>(ops);
    longer.add(List.of(op));
    return new Transaction(id, longer);
  }
}
