package dev.piecewise.store.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.shard.ScanCursors;
import dev.piecewise.store.contracts.shard.SlotRange;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** B521. */
class SlotCensusTest {
  private static final int FEWEST_KEYS = 600;
  private static final int MERCHANT = Slots.of(Bytes.of("{merchant}"));

  private final TreeMap<Long, Bytes> byCursor = new TreeMap<>();
  private int pages;

  private void store(String prefix, int count) {
    for (int index = 0; index < count; index++) {
      Bytes key = Bytes.of(prefix + index);
      byCursor.put(ScanCursors.of(key), key);
    }
  }

  private Optional<Integer> cut() {
    var census = new SlotCensus(SlotRange.ALL);
    for (; !census.isDone(); pages++) {
      List<Long> cursors =
          byCursor.tailMap(census.cursor()).keySet().stream()
              .limit(SlotCensus.PAGE_KEYS + 1)
              .toList();
      census.add(
          cursors.stream().limit(SlotCensus.PAGE_KEYS).map(byCursor::get).toList(),
          cursors.size() > SlotCensus.PAGE_KEYS ? cursors.getLast() : ScanCursors.END);
    }
    return census.cut(FEWEST_KEYS);
  }

  @Test
  void evenKeysAreCutInTheMiddle() {
    store("key", 8_000);
    assertThat(cut()).contains(Slots.COUNT / 2);
  }

  @Test
  void oneLargeHashTagIsNotCutAndTakesFewPages() {
    store("{merchant}", 20_000);
    store("key", 300);
    assertThat(cut()).isEmpty();
    assertThat(pages).isLessThan(6);
  }

  @Test
  void otherKeysAreCutOffRightBesideIt() {
    store("{merchant}", 20_000);
    store("key", 4_000);
    assertThat(cut().orElseThrow()).isBetween(MERCHANT, MERCHANT + 50);
  }
}
