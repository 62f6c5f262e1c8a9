package dev.piecewise.store.frontend.monitor;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.frontend.resp.RespReply;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** The latest slow requests of a node's clients, as Redis keeps them, and where their time went. */
public final class SlowLog {

  // Redis's limits.
  private static final int MOST_WORDS = 32;
  private static final int MOST_WORD_BYTES = 128;

  /** The arguments of these may hold a password. */
  private static final Set<String> REDACTED =
      Set.of("acl", "auth", "hello", "piecewise", CommandStats.UNKNOWN);

  record Client(String address, String name) {}

  private record Entry(
      long id,
      long unixSeconds,
      List<Bytes> words,
      Client client,
      long receivedNanos,
      long answeredNanos,
      Optional<RequestTrace> trace) {
    /** Stock clients expect six fields, so the account of the time goes as a last word. */
    RespReply toReply(Optional<ShardMap> map) {
      long micros = (answeredNanos - receivedNanos) / 1_000;
      String account =
          trace
              .map(it -> it.explain(receivedNanos, answeredNanos, map))
              .orElse("queue=" + micros + "us");
      return RespReply.array(
          new RespReply.Count(id),
          new RespReply.Count(unixSeconds),
          new RespReply.Count(micros),
          new RespReply.Array(
              Stream.concat(words.stream(), Stream.of(Bytes.of("(" + account + ")")))
                  .<RespReply>map(RespReply.Bulk::new)
                  .toList()),
          RespReply.bulk(client.address()),
          RespReply.bulk(client.name()));
    }
  }

  /** Newest first. */
  private final ArrayDeque<Entry> entries = new ArrayDeque<>();

  private volatile long thresholdMicros = 50_000;
  private int capacity = 128;
  private long nextId;

  boolean isSlow(long nanos) {
    long threshold = thresholdMicros;
    return threshold >= 0 && nanos / 1_000 >= threshold;
  }

  void add(
      String command,
      List<Bytes> words,
      Client client,
      long receivedNanos,
      long answeredNanos,
      Optional<RequestTrace> trace) {
    List<Bytes> shown =
        REDACTED.contains(command)
            ? List.of(Bytes.of(command), Bytes.of("(redacted)"))
            : shorten(words);
    long unixSeconds = System.currentTimeMillis() / 1_000;
    synchronized (this) {
      entries.addFirst(
          new Entry(nextId++, unixSeconds, shown, client, receivedNanos, answeredNanos, trace));
      trim();
    }
  }

  private static List<Bytes> shorten(List<Bytes> words) {
    int kept = words.size() > MOST_WORDS ? MOST_WORDS - 1 : words.size();
    var shown = new ArrayList<Bytes>(kept + 1);
    for (Bytes word : words.subList(0, kept)) {
      int excess = word.length() - MOST_WORD_BYTES;
      shown.add(
          excess > 0
              ? word.slice(0, MOST_WORD_BYTES).concat(Bytes.of("... (" + excess + " more bytes)"))
              : word);
    }
    if (kept < words.size()) {
      shown.add(Bytes.of("... (" + (words.size() - kept) + " more arguments)"));
    }
    return shown;
  }

  private void trim() {
    while (entries.size() > capacity) {
      entries.removeLast();
    }
  }

  /** The reply to SLOWLOG GET. */
  public RespReply newest(long count, Optional<ShardMap> map) {
    List<Entry> newest;
    synchronized (this) {
      newest = entries.stream().limit(count).toList();
    }
    return new RespReply.Array(newest.stream().map(entry -> entry.toReply(map)).toList());
  }

  public synchronized int size() {
    return entries.size();
  }

  public synchronized void clear() {
    entries.clear();
  }

  public long thresholdMicros() {
    return thresholdMicros;
  }

  /** With a negative one, nothing is logged. */
  public void setThresholdMicros(long micros) {
    thresholdMicros = micros;
  }

  public synchronized int capacity() {
    return capacity;
  }

  public synchronized void setCapacity(int count) {
    capacity = count;
    trim();
  }
}
