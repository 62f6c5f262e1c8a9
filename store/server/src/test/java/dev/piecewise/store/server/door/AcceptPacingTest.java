package dev.piecewise.store.server.door;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AcceptPacingTest {
  @Test
  void aListenerRestsWhileTooManyConnectionsWaitForTheirThreads() {
    var listener = new EmbeddedChannel(new AcceptPacing());
    List<EmbeddedChannel> accepted =
        Stream.generate(EmbeddedChannel::new).limit(AcceptPacing.MOST_WAITING).toList();
    for (EmbeddedChannel connection : accepted) {
      assertThat(listener.config().isAutoRead()).isTrue();
      listener.writeInbound(connection);
    }
    assertThat(listener.config().isAutoRead()).isFalse();

    accepted.getLast().runPendingTasks();
    listener.runPendingTasks();
    assertThat(listener.config().isAutoRead()).isTrue();
  }
}
