package dev.piecewise.store.admin;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.client.LedgerAccounts;
import dev.piecewise.store.server.node.KeySource;
import java.util.HexFormat;
import java.util.function.BiConsumer;

/** The accounts that {@code bench} works on. */
public record LedgerKeys(long accounts) implements KeySource {
  private static final int PART_ACCOUNTS = 1 << 20;

  public LedgerKeys {
    if (accounts < 1 || accounts > LedgerAccounts.MOST) {
      throw new IllegalArgumentException(
          "a ledger has from 1 to " + LedgerAccounts.MOST + " accounts");
    }
  }

  /** Their number says all there is to say about them. */
  @Override
  public String digest() {
    return HexFormat.of().toHexDigits(accounts);
  }

  @Override
  public int parts() {
    return Math.toIntExact(Math.ceilDiv(accounts, PART_ACCOUNTS));
  }

  @Override
  public void read(int part, BiConsumer<Bytes, Bytes> taker) {
    long first = (long) part * PART_ACCOUNTS;
    for (long account = first; account < Math.min(accounts, first + PART_ACCOUNTS); account++) {
      taker.accept(
          Bytes.wrap(LedgerAccounts.key(account)),
          Bytes.of(Long.toString(LedgerAccounts.foundingBalance(account))));
    }
  }
}
