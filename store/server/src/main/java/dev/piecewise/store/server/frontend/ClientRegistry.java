package dev.piecewise.store.server.frontend;

import dev.piecewise.store.server.acl.AccessControl;
import dev.piecewise.store.server.monitor.Monitor;
import io.netty.channel.Channel;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * All of a node's clients, and the memory that each holds. Every client has limits of its own, but
 * thousands at their limits would still fill the heap. Making them wait would not do, since half a
 * request frees nothing until it is whole. So one is closed: the one that has held most for
 * longest, which is one that has stalled, and not one that is just sending something large.
 *
 * <p>What a closed client held is free only once its thread has caught up. It counts until then, or
 * a busy node would take in new requests faster than it got rid of the old.
 */
final class ClientRegistry {
  private static final Logger LOG = LoggerFactory.getLogger(ClientRegistry.class);

  private final int maxClients;
  private final long budgetBytes;
  private final Monitor monitor;
  private final AccessControl accessControl;
  private final Map<Channel, ClientSession> sessions = new LinkedHashMap<>();
  private final Map<Channel, Holding> holdings = new HashMap<>();
  private long heldBytes;

  /** The memory of the clients that are closed or about to be, and have not been released. */
  private final Map<Channel, Long> leaving = new HashMap<>();

  private long leavingBytes;
  private volatile long totalBytes;
  private boolean isStopping;
  private long admitted;
  private long rejected;
  private long evicted;

  /** A client's memory, and since when it has given none back. */
  private record Holding(long bytes, long sinceNanos) {
    double blame(long nowNanos) {
      return (double) bytes * (nowNanos - sinceNanos + 1);
    }
  }

  record Census(
      int connected, int limit, long admitted, long rejected, long evicted, long heldBytes) {}

  ClientRegistry(int maxClients, long budgetBytes, Monitor monitor, AccessControl accessControl) {
    this.accessControl = accessControl;
    this.monitor = monitor;
    this.maxClients = maxClients;
    this.budgetBytes = budgetBytes;
  }

  AccessControl accessControl() {
    return accessControl;
  }

  Monitor monitor() {
    return monitor;
  }

  /** The new client's session, with an id from 1 up, or null if the node is full or stopping. */
  synchronized ClientSession admit(Channel client) {
    if (isStopping || holdings.size() >= maxClients) {
      rejected++;
      return null;
    }
    holdings.put(client, new Holding(0, 0));
    var session = new ClientSession(++admitted, client, this);
    sessions.put(client, session);
    return session;
  }

  synchronized void stopAdmitting() {
    isStopping = true;
  }

  synchronized boolean isStopping() {
    return isStopping;
  }

  /** Those with these ids, or all if none is given, oldest first. */
  synchronized List<ClientSession> sessions(List<Long> ids) {
    var wanted = new HashSet<>(ids);
    return sessions.values().stream()
        .filter(it -> wanted.isEmpty() || wanted.contains(it.id()))
        .toList();
  }

  synchronized long heldBy(Channel client) {
    Holding held = holdings.get(client);
    return held == null ? 0 : held.bytes();
  }

  synchronized void remove(Channel client) {
    sessions.remove(client);
    Holding held = holdings.remove(client);
    if (held != null) {
      heldBytes -= held.bytes();
      leaving.put(client, held.bytes());
      leavingBytes += held.bytes();
    }
  }

  /** Nothing is left of the requests and replies of a client that was removed. */
  synchronized void release(Channel client) {
    Long held = leaving.remove(client);
    leavingBytes -= held == null ? 0 : held;
    totalBytes = heldBytes + leavingBytes;
  }

  /** Whether the budget is exceeded. That ends by itself, as closed clients are released. */
  boolean isOverdrawn() {
    return totalBytes > budgetBytes;
  }

  /** Whether an eighth of the budget is in use. */
  boolean isCrowded() {
    return totalBytes > budgetBytes / 8;
  }

  synchronized void nowHolds(Channel client, long bytes) {
    Holding before = holdings.get(client);
    if (before != null) {
      replace(client, before, bytes);
    } else if (leaving.containsKey(client) && leaving.get(client) < bytes) {
      leavingBytes += bytes - leaving.put(client, bytes);
    }
    totalBytes = heldBytes + leavingBytes;
  }

  private void replace(Channel client, Holding before, long bytes) {
    long nowNanos = System.nanoTime();
    boolean afresh = before.bytes() == 0 || bytes < before.bytes();
    holdings.put(client, new Holding(bytes, afresh ? nowNanos : before.sinceNanos()));
    heldBytes += bytes - before.bytes();
    while (heldBytes > budgetBytes) {
      var worst =
          Collections.max(
              holdings.entrySet(), Comparator.comparingDouble(it -> it.getValue().blame(nowNanos)));
      Channel victim = worst.getKey();
      LOG.warn(
          "Closing client {}, which holds {} bytes: clients are out of memory",
          victim.remoteAddress(),
          worst.getValue().bytes());
      remove(victim);
      evicted++;
      var _ = victim.close();
    }
  }

  /** The most that one client may send ahead of what is parsed. */
  long readAheadBytes() {
    return budgetBytes / 2;
  }

  /** Whether all clients together hold less than that. */
  boolean hasRoomToSpare() {
    return totalBytes < readAheadBytes();
  }

  synchronized List<Channel> all() {
    return List.copyOf(holdings.keySet());
  }

  synchronized Census census() {
    return new Census(holdings.size(), maxClients, admitted, rejected, evicted, heldBytes);
  }
}
