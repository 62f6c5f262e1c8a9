package dev.piecewise.cli.bugs.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The entries that an EXEC has counted must survive their leader as they are (B781). */
class CountedEntriesTest {
  @Test
  void aCountWaitsForTheWriteThatHasItsEntries() {
    String told =
        Performance.of(
                """
                stage store

                ask 10 TXN t1 ADD b 70 XADD {b}s b first ADD a 1
                expect Replied @10
                hold Written @0
                ask 11 MULTI; GET b; XLEN {b}s; EXEC
                release Written @0
                """)
            .told();
    assertThat(told.indexOf("Replied(reply=Array")).isGreaterThan(told.indexOf("> release"));
    assertThat(told).contains("> release");
  }
}
