package dev.piecewise.store.server.frontend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.store.Command.RunOnce;
import dev.piecewise.store.server.command.Call;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InputAgeTest {
  private static final long WAIT_MILLIS = 60_000;

  private long nowMillis;
  private final EmbeddedChannel channel =
      new EmbeddedChannel(new InputAge(Duration.ofMillis(WAIT_MILLIS), () -> nowMillis));

  @Test
  void whatComesAfterALongSilenceIsFresh() {
    run(10 * WAIT_MILLIS);
    assertThat(readsStale(channel)).isFalse();
  }

  @Test
  void whatIsReadAfterAPauseIsStaleEvenIfTheTimersRunFirst() {
    run(1_000);
    pass(WAIT_MILLIS);
    assertThat(readsStale(channel)).isTrue();
    assertThat(readsStale(channel)).isTrue();
    run(1_000);
    assertThat(readsStale(channel)).isFalse();
  }

  @Test
  void whatWaitedWhileTheChannelWasNotReadIsStale() {
    channel.config().setAutoRead(false);
    run(WAIT_MILLIS);
    channel.config().setAutoRead(true);
    assertThat(readsStale(channel)).isTrue();
  }

  @Test
  void aConnectionThatWaitedToBeAcceptedIsAsOldAsThePause() throws Exception {
    assertThat(readsStale(accept())).isFalse();
    pass(WAIT_MILLIS);
    assertThat(readsStale(accept())).isTrue();
    run(1_000);
    assertThat(readsStale(accept())).isFalse();
  }

  @Test
  void aRealDoorTellsEachTransactionWhenItWillBeStale(@TempDir Path folder) throws IOException {
    try (var door = new Doorstep(folder, 1, 1 << 20)) {
      assertThat(door.connect().send("TXN t DEL k\r\n").lines(1)).containsExactly("+COMMITTED");
    }
  }

  private EmbeddedChannel accept() throws Exception {
    var accepted = new EmbeddedChannel(false, false);
    channel.pipeline().fireChannelRead(accepted);
    channel.readInbound();
    accepted.register();
    return accepted;
  }

  private boolean readsStale(EmbeddedChannel from) {
    from.pipeline().fireChannelRead(Unpooled.buffer(8).writeByte(0));
    var call = new Call.Concurrent(new RunOnce(Bytes.of("t"), RunOnce.NO_DEADLINE, List.of()));
    var stamped =
        (RunOnce)
            ((Call.Concurrent) InputAge.stamp(call, InputAge.ofLatestRead(from), from)).command();
    return stamped.staleAtMillis() <= nowMillis;
  }

  private void run(long millis) {
    for (long left = millis; left > 0; left -= 10) {
      pass(10);
    }
  }

  private void pass(long millis) {
    nowMillis += millis;
    channel.freezeTime();
    channel.advanceTimeBy(millis, TimeUnit.MILLISECONDS);
    channel.runScheduledPendingTasks();
  }
}
