package dev.piecewise.store.frontend;

import dev.piecewise.store.frontend.acl.AccessControl;
import dev.piecewise.store.frontend.monitor.Monitor;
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
 * request frees nothing until it is whole. So one is evicted: the one that has held most for
 * longest, which is one that has stalled, and not one that is just sending something large.
 *
 * <p>What a closed client held is free only once its thread has caught up. It counts until then, or
 * a busy node would take in new requests faster than it got rid of the old.
 *
 * <p>The unsent replies of a client that would repeat its writes without them are <em>owed</em>. No
 * eviction frees those, so they get half of the budget. A further eighth is a reserve. One client
 * gets only an eighth of what is left of that, so those that stall leave room for those that read.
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
  private final Map<Channel, Long> owed = new HashMap<>();
  private volatile long owedBytes;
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
    if (isStopping || sessions.size() >= maxClients) {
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
    return (held == null ? 0 : held.bytes()) + owed.getOrDefault(client, 0L);
  }

  synchronized void remove(Channel client) {
    sessions.remove(client);
    awaitRelease(client);
  }

  /** Has the client's socket give up all that it holds, but for what it owes. */
  synchronized void evict(Channel client) {
    if (holdings.containsKey(client)) {
      awaitRelease(client);
      evicted++;
      if (client.pipeline().get(ClientSocket.class) == null) {
        var _ = client.close();
      } else {
        client.pipeline().fireUserEventTriggered(new ClientSocket.Evicted());
      }
    }
  }

  private void awaitRelease(Channel client) {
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
    recount();
  }

  /** Whether the budget is exceeded. That ends by itself, as closed clients are released. */
  boolean isOverdrawn() {
    return totalBytes > budgetBytes;
  }

  /** Whether an eighth of the budget is in use. */
  boolean isCrowded() {
    return totalBytes > budgetBytes / 8;
  }

  /** How much one client may be owed now. */
  long creditBytes() {
    long all = owedBytes;
    return all < budgetBytes / 2 ? Long.MAX_VALUE : (budgetBytes / 8 * 5 - all) / 8;
  }

  /** Whether small replies have used half of the room that the reserve leaves them. */
  boolean owesNearlyTooMuch() {
    return owedBytes > budgetBytes / 8 * 6;
  }

  synchronized void nowHolds(Channel client, long bytes) {
    Holding before = holdings.get(client);
    if (before != null) {
      boolean afresh = before.bytes() == 0 || bytes < before.bytes();
      holdings.put(client, new Holding(bytes, afresh ? System.nanoTime() : before.sinceNanos()));
      heldBytes += bytes - before.bytes();
    } else if (leaving.containsKey(client) && leaving.get(client) < bytes) {
      leavingBytes += bytes - leaving.put(client, bytes);
    }
    keepToBudget();
  }

  /** A socket that closes reports 0, as its writes fail. */
  synchronized void nowOwes(Channel client, long bytes) {
    Long before = bytes == 0 ? owed.remove(client) : owed.put(client, bytes);
    long growth = bytes - (before == null ? 0 : before);
    owedBytes += growth;
    if (growth > 0 && owedBytes - growth > mostOwedBytes()) {
      LOG.warn("Closing client {}: even small replies have no room", client.remoteAddress());
      var _ = client.close();
    }
    keepToBudget();
  }

  private long mostOwedBytes() {
    return budgetBytes / 8 * 7;
  }

  private void keepToBudget() {
    while (heldBytes + Math.min(owedBytes, mostOwedBytes()) > budgetBytes) {
      long nowNanos = System.nanoTime();
      var worst =
          Collections.max(
              holdings.entrySet(), Comparator.comparingDouble(it -> it.getValue().blame(nowNanos)));
      LOG.warn(
          "Closing client {}, which holds {} bytes: clients are out of memory",
          worst.getKey().remoteAddress(),
          worst.getValue().bytes());
      evict(worst.getKey());
    }
    recount();
  }

  /** What is owed beyond its limit is left out, since it may never be freed. */
  private void recount() {
    totalBytes = heldBytes + leavingBytes + Math.min(owedBytes, mostOwedBytes());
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
    return List.copyOf(sessions.keySet());
  }

  synchronized Census census() {
    return new Census(
        sessions.size(), maxClients, admitted, rejected, evicted, heldBytes + owedBytes);
  }
}
