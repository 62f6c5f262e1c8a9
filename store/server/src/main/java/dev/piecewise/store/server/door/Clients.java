package dev.piecewise.store.server.door;

import io.netty.channel.Channel;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * All of a node's clients, and the memory that each holds. Every client has limits of its own, but
 * thousands at their limits would still fill the heap. Making them wait would not do, since half a
 * request frees nothing until it is whole. So the client that holds most is closed.
 */
final class Clients {
  private static final Logger LOG = LoggerFactory.getLogger(Clients.class);

  private final int maxClients;
  private final long budgetBytes;
  private final Map<Channel, Long> holdings = new HashMap<>();
  private long heldBytes;
  private long admitted;
  private long evicted;

  record Census(int connected, long admitted, long evicted, long heldBytes) {}

  Clients(int maxClients, long budgetBytes) {
    this.maxClients = maxClients;
    this.budgetBytes = budgetBytes;
  }

  /** The new client's id, from 1 up, or 0 if there are too many. */
  synchronized long admit(Channel client) {
    if (holdings.size() >= maxClients) {
      return 0;
    }
    holdings.put(client, 0L);
    return ++admitted;
  }

  synchronized void remove(Channel client) {
    Long held = holdings.remove(client);
    heldBytes -= held == null ? 0 : held;
  }

  synchronized void nowHolds(Channel client, long bytes) {
    Long before = holdings.replace(client, bytes);
    heldBytes += before == null ? 0 : bytes - before;
    while (heldBytes > budgetBytes) {
      var largest = Collections.max(holdings.entrySet(), Map.Entry.comparingByValue());
      Channel victim = largest.getKey();
      LOG.warn(
          "Closing client {}, which holds {} bytes: clients are out of memory",
          victim.remoteAddress(),
          largest.getValue());
      remove(victim);
      evicted++;
      var _ = victim.close();
    }
  }

  synchronized List<Channel> all() {
    return List.copyOf(holdings.keySet());
  }

  synchronized Census census() {
    return new Census(holdings.size(), admitted, evicted, heldBytes);
  }
}
