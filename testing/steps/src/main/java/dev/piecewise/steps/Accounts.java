package dev.piecewise.steps;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.client.LedgerAccounts;
import dev.piecewise.store.server.node.KeySource;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/** The ledger's balances, hottest first. They begin as a random walk would have left them. */
final class Accounts implements KeySource {
  /** The root mean square of an amount from 1 to 100. */
  private static final double STEP = 58;

  final long[] balances;

  Accounts(Scenario scenario) {
    var random = new SplittableRandom(scenario.seed);
    double[] weights =
        IntStream.rangeClosed(1, scenario.accounts)
            .mapToDouble(rank -> Math.pow(rank, -scenario.zipf))
            .toArray();
    double updates = 2.0 * scenario.agedSeconds * scenario.rate / Arrays.stream(weights).sum();
    balances = new long[scenario.accounts];
    for (int account = 0; account < balances.length; account++) {
      double walk = random.nextGaussian() * STEP * Math.sqrt(updates * weights[account]);
      balances[account] = Math.abs(LedgerAccounts.foundingBalance(account) + (long) walk);
    }
  }

  static String key(int account) {
    return new String(LedgerAccounts.key(account), US_ASCII);
  }

  @Override
  public String digest() {
    return HexFormat.of().toHexDigits((long) Arrays.hashCode(balances));
  }

  @Override
  public int parts() {
    return 1;
  }

  @Override
  public void read(int part, BiConsumer<Bytes, Bytes> taker) {
    for (int account = 0; account < balances.length; account++) {
      taker.accept(Bytes.of(key(account)), Bytes.of(Long.toString(balances[account])));
    }
  }
}
