package dev.piecewise.store.frontend.command;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TransactionLimitTest {
  /** B2136. */
  @ParameterizedTest
  @CsvSource({"XADD {a}s {a} text, 1", "RETURNAT {a}h 5 {a}, 1", "SET {a} 1 XADD {a}s {a} text, 2"})
  void onlyTheOpsThatTheClientSentAreCounted(String ops, int count) {
    String largest = "TXN t" + (" " + ops).repeat(RequestLimits.TRANSACTION_OPS / count);
    assertThat(parse(largest).getClass()).isEqualTo(Call.Concurrent.class);
    assertThat(parse(largest + " GET {a}").toString()).contains("more than 16384 operations");
  }

  private static ParsedRequest parse(String command) {
    return new CommandTable(false).parse(Stream.of(command.split(" ")).map(Bytes::of).toList());
  }
}
