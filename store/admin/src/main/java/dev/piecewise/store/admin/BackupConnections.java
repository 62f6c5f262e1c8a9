package dev.piecewise.store.admin;

import dev.piecewise.runtime.net.ClusterSecret;
import dev.piecewise.store.client.Client;
import dev.piecewise.store.client.Reply;
import dev.piecewise.store.contracts.backup.Backup;
import dev.piecewise.store.server.node.Address;
import dev.piecewise.store.server.node.BackupRelay;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;

/** A backup's connections to one node, and the pace of its reading there. Thread-safe. */
final class BackupConnections implements AutoCloseable {
  /** For the pace, a larger row counts as several. */
  static final int ROW_BYTES = 512;

  private static final int PAGES_AT_ONCE = 4;
  private static final int OTHER_QUERIES_AT_ONCE = 16;
  private static final Duration SILENCE = BackupRelay.WAIT.plusSeconds(2);

  private final Address node;
  private final ClusterSecret secret;
  private final int rowsPerSecond;
  private final Queue<Client> idle = new ConcurrentLinkedQueue<>();

  /** By kind of query, so that those which wait for decisions do not hold up the changes. */
  private final Map<Class<?>, Semaphore> turns = new ConcurrentHashMap<>();

  private long nextPageNanos = System.nanoTime();

  /** After a failure the node is left alone for as long as that took, or each call would wait. */
  private volatile long avoidedUntilNanos = System.nanoTime();

  BackupConnections(Address node, ClusterSecret secret, int rowsPerSecond) {
    this.node = node;
    this.secret = secret;
    this.rowsPerSecond = rowsPerSecond;
  }

  /** Sends the command for a query. Empty if the node gives no reply to it now. */
  Optional<Backup.Reply> ask(List<String> command, Backup.Query query) throws InterruptedException {
    int rows = query instanceof Backup.ReadPage page ? page.rows() : 0;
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
      reserve(Math.max(0, answer.length() / ROW_BYTES - rows));
      return BackupRelay.replyIn(answer);
    } finally {
      turn.release();
    }
  }

  /** Returns how long to wait before reading so many rows. */
  private synchronized Duration reserve(int rows) {
    long now = System.nanoTime();
    long wait = Math.max(0, nextPageNanos - now);
    nextPageNanos = now + wait + Duration.ofSeconds(rows).dividedBy(rowsPerSecond).toNanos();
    return Duration.ofNanos(wait);
  }

  private String call(List<String> command) {
    long began = System.nanoTime();
    Client client = idle.poll();
    try {
      client = client == null ? Operators.connect(node, secret, SILENCE) : client;
      Reply reply = client.call(command);
      idle.add(client);
      if (reply instanceof Reply.Failure(String text) && text.contains("PIECEWISE")) {
        throw new Exit(Exit.FAILED, "the node at " + node + " runs another release: " + text + ".");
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
