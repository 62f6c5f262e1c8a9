package dev.piecewise.store.frontend.acl;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ConnectionFencesTest {
  private final ConnectionFences fences = new ConnectionFences();

  @Test
  void theEndOfALongPipelineHasTheLastFenceThatWasReadInTime() {
    assertThat(fences.choose(0, 10, 1)).contains(1L);
    assertThat(fences.choose(0, 2_000, 2)).contains(2L);
    assertThat(fences.choose(0, 2_001, 3)).contains(2L);
    assertThat(fences.choose(1_000, 9_000, 4)).contains(3L);
  }

  @Test
  void aChangeHasNoFenceIfNoneWasReadWhileItsClientWaited() {
    assertThat(fences.choose(0, 10, 1)).contains(1L);
    assertThat(fences.choose(5_000, 7_001, 2)).isEmpty();
    assertThat(fences.choose(5_000, 7_002, 2)).isEmpty();
    assertThat(fences.choose(7_003, 7_004, 2)).contains(2L);
  }
}
