package dev.piecewise.store.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MemoryBudgetTest {
  /** {@code PacingTest} shows that a replica saves before it exceeds its share of this. */
  @Test
  void aStartHasAtMost256MiBToReplayHoweverLargeTheHeap() {
    assertThat(new MemoryBudget(64L << 30).unsaved)
        .hasFieldOrPropertyWithValue("limitBytes", 256L << 20);
  }
}
