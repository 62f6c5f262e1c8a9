package dev.piecewise.store.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.runtime.codec.Json;
import dev.piecewise.store.identity.generation.Generation;
import dev.piecewise.store.node.ClusterConfig;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class OperatorsTest {
  private static final ClusterConfig CONFIG =
      new ClusterConfig(
          "books", 1, List.of(NodeCommand.member("127.0.0.1:1,127.0.0.1:2", false)), null);

  /** B2157. A copy may take over the client addresses at which a feed or a backup is reading. */
  @Test
  void aReaderTakesOnlyANodeOfItsOwnFork() {
    long fork = Generation.forkAfter(0, 7);
    var original = OptionalLong.of(Generation.FIRST.id());

    assertThat(Operators.isOf(CONFIG, original, replyWith("0"))).isTrue();
    assertThat(Operators.isOf(CONFIG, original, replyWith(Generation.nameOf(fork)))).isFalse();
    assertThat(Operators.isOf(CONFIG, original, replyWith("unknown"))).isFalse();
    assertThat(Operators.isOf(CONFIG, OptionalLong.of(fork), replyWith(Generation.nameOf(fork))))
        .isTrue();
    assertThat(Operators.isOf(CONFIG, OptionalLong.empty(), replyWith("unknown"))).isTrue();
  }

  private static String replyWith(String fork) {
    return Json.write(CONFIG).replaceFirst("\\{", "{\"fork\": \"" + fork + "\",");
  }
}
