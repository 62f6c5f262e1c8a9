package dev.piecewise.store.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.contracts.log.LogDependency;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PackedDependenciesTest {
  private static final List<LogDependency> ONE = List.of(new LogDependency(200, 1, -2, 3, 16_384));

  @Test
  void numbersOfEveryLengthComeBack() {
    List<LogDependency> all =
        IntStream.range(0, Long.SIZE)
            .mapToObj(bit -> new LogDependency(1 << bit, 1L << bit, -1L << bit, -1L >>> bit, bit))
            .toList();

    assertThat(PackedDependencies.unpack(PackedDependencies.pack(all))).isEqualTo(all);
  }

  @Test
  void theLayoutIsPinned() {
    assertThat(HexFormat.of().formatHex(PackedDependencies.pack(ONE).unwrap()))
        .isEqualTo("c80101fffffffffffffffe03808001");
  }

  @Test
  void aCommandOfAnOlderLogKeepsItsDependencies() {
    assertThat(new TableBatch(List.of(), 0, 0, ONE, Optional.empty(), 0).dependencies())
        .isEqualTo(ONE);
  }
}
