package dev.piecewise.store.frontend.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Op;
import java.util.List;
import org.junit.jupiter.api.Test;

class HotKeysTest {
  private final HotKeys hotKeys = new HotKeys();

  private void request(String key, long nowNanos) {
    hotKeys.requested(List.of(new Op.Get(Bytes.of(key))), nowNanos);
  }

  @Test
  void aKeyThatTurnsHotIsFoundAmongMoreBusyKeysThanFit() {
    for (int each = 0; each < 100_000; each++) {
      request("early" + each % 1_000, 0);
    }
    for (int each = 0; each < 200_000; each++) {
      request(each % 100 == 0 ? "A" : "cold" + each, 0);
    }

    HotKeys.Key first = hotKeys.report(0).keys().getFirst();
    assertThat(first.hex()).isEqualTo("41");
    assertThat(first.requests()).isBetween(2_000L - 300_000 / 500, 2_000L);
  }

  @Test
  void countsOfAllThreadsAreAddedAndForgottenAfterTwoWindows() throws InterruptedException {
    request("A", -1);
    Thread.ofPlatform().start(() -> hotKeys.waitedFor(Bytes.of("A"), 0)).join();

    assertThat(hotKeys.report(0).keys()).containsExactly(new HotKeys.Key("41", 1, 1));
    assertThat(hotKeys.report(HotKeys.WINDOW_NANOS).keys())
        .containsExactly(new HotKeys.Key("41", 0, 1));
    assertThat(hotKeys.report(2 * HotKeys.WINDOW_NANOS).keys()).isEmpty();
  }
}
