package dev.piecewise.audit.history;

import dev.piecewise.audit.history.Transaction.Fate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * One connection's commands take effect in the order sent, with three exceptions. A TXN or
 * TXN.STATUS need not follow earlier ones, nor earlier reads. A read need not follow those of them
 * that share no key with it. Nothing need follow a command that was left in doubt.
 */
final class ConnectionOrder {
  private static final Set<String> READS = Set.of("GET", "MGET");

  private final List<Exchange> history;
  private final IdentityHashMap<Exchange, Transaction> notBefore = new IdentityHashMap<>();
  private final IdentityHashMap<Exchange, Transaction> doneBy = new IdentityHashMap<>();

  /** The exchanges of each connection must be in the order sent. */
  ConnectionOrder(List<Exchange> history) {
    this.history = history;
  }

  /** The transaction, if it happened, follows all that this command has to follow. */
  void notBefore(Exchange exchange, Transaction transaction) {
    notBefore.put(exchange, transaction);
  }

  /** The transaction happened, and precedes all that has to follow this command. */
  void doneBy(Exchange exchange, Transaction transaction) {
    doneBy.put(exchange, transaction);
  }

  /** Once the graph has every transaction that happened. */
  void constrain(DependencyGraph order) {
    Map<Integer, Sequence> connections = new HashMap<>();
    for (Exchange exchange : history) {
      connections.computeIfAbsent(exchange.connection(), _ -> new Sequence(order)).next(exchange);
    }
  }

  /** What the next command of one connection may have to follow. */
  private final class Sequence {
    private final DependencyGraph order;

    /** The last command that keeps its order against everything, or null. */
    private Transaction barrier;

    /** The reads and TXNs since the barrier. */
    private final List<Transaction> overlapping = new ArrayList<>();

    /** Of those, the last read of each key and the TXNs on that key since. */
    private final Map<String, List<Transaction>> byKey = new HashMap<>();

    Sequence(DependencyGraph order) {
      this.order = order;
    }

    void next(Exchange exchange) {
      if (exchange.verb().startsWith("TXN")) {
        transactionCall(exchange);
      } else if (READS.contains(exchange.verb()) && !exchange.says("QUEUED")) {
        read(exchange);
      } else {
        other(exchange);
      }
    }

    private void transactionCall(Exchange exchange) {
      require(barrier, notBefore.get(exchange));
      Transaction done = doneBy.get(exchange);
      if (done != null) {
        overlapping.add(done);
        IdHistory.keysOf(exchange).forEach(key -> on(key).add(done));
      }
    }

    private void read(Exchange exchange) {
      Transaction read = doneBy.get(exchange);
      if (read != null) {
        require(barrier, read);
        overlapping.add(read);
        for (String key : exchange.arguments()) {
          on(key).forEach(earlier -> require(earlier, read));
          on(key).clear();
          on(key).add(read);
        }
      }
    }

    private void other(Exchange exchange) {
      requireAllBefore(notBefore.get(exchange));
      Transaction done = doneBy.get(exchange);
      if (done == null && !overlapping.isEmpty() && !exchange.inDoubt() && !exchange.isRefused()) {
        // A command with no steps, such as WATCH, still keeps its neighbours apart.
        done =
            new Transaction(
                Fate.HAPPENED,
                exchange.sentNanos(),
                exchange.answeredNanos(),
                List.of(),
                List.of(exchange));
        order.include(done);
        requireAllBefore(done);
      }
      if (done != null) {
        barrier = done;
        overlapping.clear();
        byKey.clear();
      }
    }

    private void requireAllBefore(Transaction later) {
      require(barrier, later);
      overlapping.forEach(earlier -> require(earlier, later));
    }

    private void require(Transaction earlier, Transaction later) {
      if (earlier != null && order.includes(later)) {
        order.require(earlier, later, "was sent before the next on one connection", "");
      }
    }

    private List<Transaction> on(String key) {
      return byKey.computeIfAbsent(key, _ -> new ArrayList<>(2));
    }
  }
}
