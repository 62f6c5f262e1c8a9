package dev.piecewise.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MemoryPoolTest {
  private static final long MEBIBYTE = 1 << 20;

  private final MemoryPool pool = new MemoryPool(4 * MEBIBYTE);
  private final MemoryPool.Share one = pool.newShare();
  private final MemoryPool.Share other = pool.newShare();

  @Test
  void anEvenShareFollowsTheNumberOfMachines() {
    assertThat(one.evenBytes()).isEqualTo(2 * MEBIBYTE);
    MemoryPool.Share third = pool.newShare();
    assertThat(one.evenBytes()).isEqualTo(4 * MEBIBYTE / 3);
    third.close();
    assertThat(one.evenBytes()).isEqualTo(2 * MEBIBYTE);
  }

  @Test
  void largeWorkFillsThreeQuartersUntilSomeIsGivenBack() {
    assertThat(one.tryToReserve(2 * MEBIBYTE)).isTrue();
    assertThat(other.tryToReserve(2 * MEBIBYTE)).isFalse();
    assertThat(other.tryToReserve(MEBIBYTE)).isTrue();
    assertThat(other.tryToReserve(MEBIBYTE)).isFalse();
    assertThat(other.tryToReserve(100)).isTrue();
    one.nowHolds(0);
    assertThat(other.tryToReserve(2 * MEBIBYTE)).isTrue();
  }

  @Test
  void aFullPoolTakesSmallWorkOnlyFromThoseWhoHoldNextToNothing() {
    one.nowHolds(5 * MEBIBYTE);
    other.nowHolds(1_000);
    assertThat(one.tryToReserve(100)).isFalse();
    assertThat(other.tryToReserve(100)).isTrue();
  }
}
