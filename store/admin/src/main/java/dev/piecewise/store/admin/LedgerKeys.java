package dev.piecewise.store.admin;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.backup.KeySource;
import dev.piecewise.store.client.LedgerAccounts;
import dev.piecewise.store.contracts.ops.Slots;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.function.BiConsumer;

/**
 * The accounts that {@code bench} works on. A founder makes only those of its own slots. That works
 * since a CRC is linear: in each part, which has the keys that differ only in their last six
 * digits, those digits flip the same bits of the slot.
 */
public record LedgerKeys(long accounts) implements KeySource {
  private static final int PART_ACCOUNTS = 1_000_000;

  /** The accounts of part 0, chained by slot. It is built when first used. */
  private static final class FirstPart {
    static final int[] FIRST_IN_SLOT = new int[Slots.COUNT];
    static final int[] NEXT_IN_SLOT = new int[PART_ACCOUNTS];

    static {
      Arrays.fill(FIRST_IN_SLOT, PART_ACCOUNTS);
      for (int account = PART_ACCOUNTS - 1; account >= 0; account--) {
        int slot = slotOf(account);
        NEXT_IN_SLOT[account] = FIRST_IN_SLOT[slot];
        FIRST_IN_SLOT[slot] = account;
      }
    }
  }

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
    var all = new BitSet();
    all.set(0, Slots.COUNT);
    read(part, all, taker);
  }

  @Override
  public void read(int part, BitSet slots, BiConsumer<Bytes, Bytes> taker) {
    long first = (long) part * PART_ACCOUNTS;
    long count = Math.min(PART_ACCOUNTS, accounts - first);
    int flipped = slotOf(first) ^ slotOf(0);
    for (int slot = slots.nextSetBit(0); slot >= 0; slot = slots.nextSetBit(slot + 1)) {
      for (int offset = FirstPart.FIRST_IN_SLOT[slot ^ flipped];
          offset < count;
          offset = FirstPart.NEXT_IN_SLOT[offset]) {
        taker.accept(
            Bytes.wrap(LedgerAccounts.key(first + offset)),
            Bytes.of(Long.toString(LedgerAccounts.foundingBalance(first + offset))));
      }
    }
  }

  private static int slotOf(long account) {
    return Slots.of(Bytes.wrap(LedgerAccounts.key(account)));
  }
}
