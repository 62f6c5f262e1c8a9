package dev.piecewise.ignite;

import java.util.TreeMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Transfers between accounts of its own, as fast as Ignite takes them. At the rates that Ignite can
 * hold, the ledger's own warm-up would end long before the JVM had compiled it.
 */
final class Priming {
  private static final int ACCOUNTS = 20_000;
  private static final int OPENED_AT_ONCE = 500;

  private Priming() {}

  /** Returns the transfers a second in its last third. */
  static long run(int process, Rows rows, Tellers tellers, Settings settings)
      throws InterruptedException {
    for (int first = 0; first < ACCOUNTS; first += OPENED_AT_ONCE) {
      var balances = new TreeMap<String, Object>(rows.serverByServer());
      for (int account = first; account < first + OPENED_AT_ONCE; account++) {
        balances.put(key(process, account), 1_000L);
      }
      rows.putAll(balances);
    }
    int mostOpen = settings.threads * Math.min(2 * settings.batch, 100);
    var room = new Semaphore(mostOpen);
    long startNanos = System.nanoTime();
    long thirdNanos = settings.priming.toNanos() / 3;
    long late = 0;
    for (long number = 0; System.nanoTime() - startNanos < 3 * thirdNanos; number++) {
      room.acquire();
      var _ = tellers.submit(payment(process, number)).thenRun(room::release);
      late += System.nanoTime() - startNanos > 2 * thirdNanos ? 1 : 0;
    }
    room.acquire(mostOpen);
    return Math.round(1e9 * late / thirdNanos);
  }

  private static Payment payment(int process, long number) {
    int from = drawAccount();
    int to = drawAccount();
    return from == to
        ? payment(process, number)
        : new Payment(
            key(process, from), key(process, to), 1, "q:" + process + ":" + number, ".".repeat(64));
  }

  /** About as skewed as the ledger's. */
  private static int drawAccount() {
    return (int) Math.pow(1e6, ThreadLocalRandom.current().nextDouble()) % ACCOUNTS;
  }

  private static String key(int process, int account) {
    return "p:" + process + ":" + account;
  }
}
