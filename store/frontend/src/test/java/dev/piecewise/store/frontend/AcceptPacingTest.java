package dev.piecewise.store.frontend;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoop;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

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

  @Test
  @Timeout(120)
  void aNewClientDoesNotWaitATurnForEachThatCameBeforeIt(@TempDir Path folder) throws Exception {
    int crowd = 100;
    try (var doorstep = new Doorstep(folder, 1_000, 64 << 20, 1)) {
      EventLoop thread = doorstep.thread();
      var turns = new CompletableFuture<Integer>();
      // The thread accepts nobody while it is making the connections itself.
      Callable<Doorstep.Client> arrive =
          () -> {
            for (int i = 0; i < crowd; i++) {
              doorstep.connect();
            }
            Doorstep.Client last = doorstep.connect().send("PING\r\n");
            countTurns(thread, last, 0, turns);
            return last;
          };
      Doorstep.Client last = thread.submit(arrive).get();
      assertThat(turns.get()).isLessThan(crowd / 2);
      assertThat(last.lines(1)).containsExactly("+PONG");
    }
  }

  /** Takes turns as a busy lane does, until the client has a reply. */
  private static void countTurns(
      EventLoop thread, Doorstep.Client client, int taken, CompletableFuture<Integer> turns) {
    Callable<Boolean> turn =
        () -> {
          if (client.in().ready()) {
            return turns.complete(taken);
          }
          Thread.sleep(10);
          countTurns(thread, client, taken + 1, turns);
          return false;
        };
    var _ = thread.schedule(turn, 0, TimeUnit.NANOSECONDS);
  }
}
