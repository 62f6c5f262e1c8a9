package dev.piecewise.simulator.store;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.backup.KeySource;
import dev.piecewise.store.client.LedgerAccounts;
import java.util.HexFormat;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;

/** The ledger's opening balances, hottest first, as a random walk would have left them. */
public final class Accounts implements KeySource {
  /** The root mean square of an amount from 1 to 100. */
  private static final double STEP = 58;

  private final Scenario scenario;

  /** How often the hottest account has been updated. */
  private final double updates;

  public Accounts(Scenario scenario) {
    this.scenario = scenario;
    double power = 1 - scenario.zipf;
    double integral =
        power == 0 ? Math.log(scenario.accounts) : (Math.pow(scenario.accounts, power) - 1) / power;
    updates = 2.0 * scenario.agedSeconds * scenario.rate / (0.5 + integral);
  }

  static String key(int account) {
    return new String(LedgerAccounts.key(account), US_ASCII);
  }

  long opening(int account) {
    double steps = updates * Math.pow(account + 1.0, -scenario.zipf);
    double walk = new SplittableRandom((scenario.seed << 32) + account).nextGaussian();
    return Math.abs(
        LedgerAccounts.foundingBalance(account) + (long) (walk * STEP * Math.sqrt(steps)));
  }

  @Override
  public String digest() {
    return HexFormat.of().toHexDigits(scenario.seed);
  }

  @Override
  public int parts() {
    return 1;
  }

  @Override
  public void read(int part, BiConsumer<Bytes, Bytes> taker) {
    for (int account = 0; account < scenario.accounts; account++) {
      taker.accept(Bytes.of(key(account)), Bytes.of(Long.toString(opening(account))));
    }
  }
}
