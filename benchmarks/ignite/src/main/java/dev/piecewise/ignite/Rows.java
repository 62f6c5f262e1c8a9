package dev.piecewise.ignite;

import static org.apache.ignite.transactions.TransactionConcurrency.OPTIMISTIC;
import static org.apache.ignite.transactions.TransactionConcurrency.PESSIMISTIC;
import static org.apache.ignite.transactions.TransactionIsolation.REPEATABLE_READ;
import static org.apache.ignite.transactions.TransactionIsolation.SERIALIZABLE;

import java.util.Comparator;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.ignite.Ignite;
import org.apache.ignite.IgniteCache;
import org.apache.ignite.client.ClientCache;
import org.apache.ignite.client.IgniteClient;
import org.apache.ignite.transactions.TransactionOptimisticException;

/** The one cache, through either of Ignite's two APIs. */
interface Rows {
  Object get(String key);

  Map<String, Object> getAll(Set<String> keys);

  void putAll(Map<String, Object> rows);

  <T> T inTransaction(Supplier<T> work);

  /** Sorting keys by this first lets a transaction lock all those of one server at once. */
  long primaryOf(String key);

  default Comparator<String> serverByServer() {
    return Comparator.comparing(this::primaryOf).thenComparing(Comparator.naturalOrder());
  }

  /** On a server, or on a client that has joined the cluster. */
  record Thick(Ignite ignite, IgniteCache<String, Object> cache, boolean optimistic)
      implements Rows {
    @Override
    public Object get(String key) {
      return cache.get(key);
    }

    @Override
    public Map<String, Object> getAll(Set<String> keys) {
      return cache.getAll(keys);
    }

    @Override
    public void putAll(Map<String, Object> rows) {
      cache.putAll(rows);
    }

    @Override
    public <T> T inTransaction(Supplier<T> work) {
      while (true) {
        try (var transaction =
            optimistic
                ? ignite.transactions().txStart(OPTIMISTIC, SERIALIZABLE)
                : ignite.transactions().txStart(PESSIMISTIC, REPEATABLE_READ)) {
          T result = work.get();
          transaction.commit();
          return result;
        } catch (TransactionOptimisticException _) {
          // It lost a conflict, and had no effect.
        }
      }
    }

    @Override
    public long primaryOf(String key) {
      return ignite.affinity(Grid.CACHE).mapKeyToNode(key).order();
    }
  }

  record Thin(IgniteClient client, ClientCache<String, Object> cache) implements Rows {
    @Override
    public Object get(String key) {
      return cache.get(key);
    }

    @Override
    public Map<String, Object> getAll(Set<String> keys) {
      return cache.getAll(keys);
    }

    @Override
    public void putAll(Map<String, Object> rows) {
      cache.putAll(rows);
    }

    @Override
    public <T> T inTransaction(Supplier<T> work) {
      try (var transaction = client.transactions().txStart(PESSIMISTIC, REPEATABLE_READ)) {
        T result = work.get();
        transaction.commit();
        return result;
      }
    }

    @Override
    public long primaryOf(String key) {
      return 0;
    }
  }
}
