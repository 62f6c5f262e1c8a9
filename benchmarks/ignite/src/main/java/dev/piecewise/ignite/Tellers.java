package dev.piecewise.ignite;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;

/** The threads that run one door's transfers, since an Ignite transaction belongs to a thread. */
final class Tellers {
  private final Rows rows;
  private final Settings settings;
  private final BlockingQueue<Payment> waiting = new LinkedBlockingQueue<>();
  private final Map<Payment, CompletableFuture<Boolean>> open = new ConcurrentHashMap<>();

  Tellers(Rows rows, Settings settings) {
    this.rows = rows;
    this.settings = settings;
    for (int each = 0; each < settings.threads; each++) {
      Thread.ofPlatform().daemon().name("teller-" + each).start(this::work);
    }
  }

  /** Tells whether it committed. A resend joins the copy that is already here. */
  CompletableFuture<Boolean> submit(Payment payment) {
    return open.computeIfAbsent(
        payment,
        _ -> {
          waiting.add(payment);
          return new CompletableFuture<>();
        });
  }

  private void work() {
    try {
      while (true) {
        var batch = new ArrayList<>(List.of(waiting.take()));
        waiting.drainTo(batch, settings.batch - 1);
        List<Boolean> outcomes = transact(batch);
        for (int index = 0; index < batch.size(); index++) {
          open.remove(batch.get(index)).complete(outcomes.get(index));
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private List<Boolean> transact(List<Payment> batch) {
    SequencedSet<String> keys = inLockingOrder(batch);
    return rows.inTransaction(
        () -> {
          // A resend must not queue for the accounts, or resends would feed on each other.
          if (settings.batch == 1 && rows.get(keys.getFirst()) instanceof String entry) {
            return List.of(!entry.equals(Payment.DECLINED));
          }
          Map<String, Object> read = rows.getAll(keys);
          var written = new HashMap<String, Object>();
          List<Boolean> outcomes = batch.stream().map(each -> each.apply(read, written)).toList();
          var ordered = new LinkedHashMap<String, Object>();
          keys.stream()
              .filter(written::containsKey)
              .forEach(key -> ordered.put(key, written.get(key)));
          rows.putAll(ordered);
          return outcomes;
        });
  }

  /**
   * One order for all, so that there is no deadlock. A lone transfer locks its journal entry first,
   * as that is never contended. A batch goes server by server, for one round trip to each.
   */
  private SequencedSet<String> inLockingOrder(List<Payment> batch) {
    var primaries = new HashMap<String, Long>();
    for (Payment payment : batch) {
      for (String key : payment.keys()) {
        primaries.computeIfAbsent(key, settings.batch > 1 ? rows::primaryOf : _ -> 0L);
      }
    }
    Comparator<String> order =
        Comparator.<String, Long>comparing(primaries::get).thenComparing(Comparator.reverseOrder());
    return new LinkedHashSet<>(primaries.keySet().stream().sorted(order).toList());
  }
}
