package dev.piecewise.store.admin;

import dev.piecewise.runtime.net.ClusterSecret;
import dev.piecewise.store.client.Client;
import dev.piecewise.store.client.Reply;
import dev.piecewise.store.contracts.backup.Backup;
import dev.piecewise.store.node.BackupRelay;
import dev.piecewise.store.node.ClusterConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;

/** A backup's connections to one node, and the pace of its reading there. Thread-safe. */
final class BackupConnections implements AutoCloseable {
  /** For the pace, a larger row counts as several. */
  static final int ROW_BYTES = 512;

  private static final int PAGES_AT_ONCE = 2;
  private static final int OTHER_QUERIES_AT_ONCE = 16;
  private static final Duration SILENCE = BackupRelay.WAIT.plusSeconds(2);

  /**
   * The pace rises over this time, since a node reads pages slowly until it has compiled the code.
   */
  private static final Duration SLOW_START = Duration.ofSeconds(10);

  private static final double FIRST_SHARE = 0.2;

  private final ClusterConfig config;
  private final OptionalLong fork;
  private final int node;
  private final ClusterSecret secret;
  private final int rowsPerSecond;
  private final Queue<Client> idle = new ConcurrentLinkedQueue<>();

  /** By kind of query, so that those which wait for decisions do not hold up the changes. */
  private final Map<Class<?>, Semaphore> turns = new ConcurrentHashMap<>();

  private final long firstUseNanos = System.nanoTime();
  private long nextPageNanos = firstUseNanos;

  /** After a failure the node is left alone for as long as that took, or each call would wait. */
  private volatile long avoidedUntilNanos = System.nanoTime();

  BackupConnections(ClusterSnapshot cluster, int node, ClusterSecret secret, int rowsPerSecond) {
    this.node = node;
    config = cluster.config();
    fork = cluster.fork();
    this.secret = secret;
    this.rowsPerSecond = rowsPerSecond;
  }

  /** Sends the command for a query. Empty if the node gives no reply to it now. */
  Optional<Backup.Reply> ask(List<String> command, Backup.Query query) throws InterruptedException {
    int rows =
        switch (query) {
          case Backup.ReadPage page -> page.rows();
          // Most slots have few. What they turn out to have is charged afterwards.
          case Backup.ReadEntries _ -> 1;
          default -> 0;
        };
    Semaphore turn =
        turns.computeIfAbsent(
            query.getClass(),
            _ -> new Semaphore(rows > 0 ? PAGES_AT_ONCE : OTHER_QUERIES_AT_ONCE, true));
    turn.acquire();
    try {
      if (System.nanoTime() - avoidedUntilNanos < 0) {
        return Optional.empty();
      } else if (rows == 0) {
        return BackupRelay.replyIn(call(command));
      }
      Thread.sleep(reserve(rows));
      String answer = call(command);
      Optional<Backup.Reply> reply = BackupRelay.replyIn(answer);
      int read =
          switch (reply.map(Backup.Reply::answer).orElse(null)) {
            case Backup.Page page -> page.rows().size();
            case Backup.Entries entries -> entries.rows().size();
            case null, default -> 0;
          };
      // The last page of a shard is short, but so is one of deleted keys, which costs as much as
      // any.
      int charged = Math.max(Math.max(read, rows / 4), answer.length() / ROW_BYTES);
      reserve(charged - rows);
      return reply;
    } finally {
      turn.release();
    }
  }

  /** Returns how long to wait before reading so many rows. */
  private synchronized Duration reserve(int rows) {
    long now = System.nanoTime();
    long wait = Math.max(0, nextPageNanos - now);
    double share =
        Math.clamp((double) (now - firstUseNanos) / SLOW_START.toNanos(), FIRST_SHARE, 1);
    nextPageNanos =
        now + wait + (long) (Duration.ofSeconds(rows).toNanos() / (share * rowsPerSecond));
    return Duration.ofNanos(wait);
  }

  private String call(List<String> command) {
    long began = System.nanoTime();
    Client client = idle.poll();
    try {
      client = client == null ? Operators.connect(config, fork, node, secret, SILENCE) : client;
      Reply reply = client.call(command);
      idle.add(client);
      if (reply instanceof Reply.Failure(String text) && text.contains("PIECEWISE")) {
        throw new Exit(
            Exit.FAILED,
            "the node at " + config.node(node).client() + " runs another release: " + text + ".");
      }
      return reply instanceof Reply.Bulk(String text) ? text : "";
    } catch (IOException _) {
      long now = System.nanoTime();
      avoidedUntilNanos = now + (now - began);
      Optional.ofNullable(client).ifPresent(BackupConnections::hangUp);
      close();
      return "";
    }
  }

  @Override
  public void close() {
    for (Client client = idle.poll(); client != null; client = idle.poll()) {
      hangUp(client);
    }
  }

  private static void hangUp(Client client) {
    try {
      client.close();
    } catch (IOException _) {
      // Nothing more was to be sent on it.
    }
  }
}
