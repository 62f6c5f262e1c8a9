package dev.piecewise.runtime.net;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Interface;
import dev.piecewise.runtime.codec.Envelope;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PacerTest {
  private static final Interface<String> FACE = Interface.of("face", String.class);

  private final Pacer pacer = new Pacer();

  @Test
  void aBroadcastLeavesInOrderOverSeveralTicks() {
    List<Envelope> all = toNodes(768);
    List<Envelope> sent = new ArrayList<>(passing(all));
    for (int tick = 1; tick < 12; tick++) {
      assertThat(sent).hasSize(tick * Pacer.MESSAGES_PER_TICK);
      sent.addAll(pacer.tick());
    }

    assertThat(sent).isEqualTo(all);
    assertThat(pacer.tick()).isEmpty();
    assertThat(passing(toNodes(3))).hasSize(3);
  }

  @Test
  void whatCannotBeHeldPassesAndIsNotLost() {
    assertThat(passing(toNodes(5_000))).hasSize(5_000 - Pacer.MOST_HELD);
  }

  private List<Envelope> passing(List<Envelope> envelopes) {
    return envelopes.stream().filter(it -> !pacer.holdsBack(it)).toList();
  }

  private static List<Envelope> toNodes(int count) {
    return IntStream.range(0, count).mapToObj(it -> new Envelope(FACE.at(it), "news")).toList();
  }
}
