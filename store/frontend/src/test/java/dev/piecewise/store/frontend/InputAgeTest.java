package dev.piecewise.store.frontend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.frontend.command.ErrorReplies;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InputAgeTest {
  private static final long PAUSE_MILLIS = 2_001;

  private long nowMillis;
  private final EmbeddedChannel channel = new EmbeddedChannel(false, false);
  private final PauseDetector pauses =
      new PauseDetector(() -> nowMillis, () -> InputAge.catchUp(channel));

  @BeforeEach
  void open() throws Exception {
    channel.pipeline().addLast(new InputAge(pauses));
    channel.register();
    channel.freezeTime();
    var _ = pauses.watch(channel.eventLoop());
    channel.runScheduledPendingTasks();
  }

  @Test
  void whatComesAfterALongSilenceIsFresh() {
    run(600_000);

    assertThat(arrivalOfARead(channel)).isEqualTo(nowMillis);
  }

  @Test
  void andSoIsWhatComesAWhileAfterAPause() {
    pass(PAUSE_MILLIS);
    run(200);

    assertThat(arrivalOfARead(channel)).isEqualTo(nowMillis);
  }

  @Test
  void whatIsReadAfterAPauseIsStaleEvenIfTheTimersRunFirst() {
    run(1_000);
    pass(PAUSE_MILLIS);

    assertThat(readsStale(channel)).isTrue();
    assertThat(readsStale(channel)).isTrue();
    run(1_000);
    assertThat(readsStale(channel)).isFalse();
  }

  @Test
  void orIfTheyHaveNotRunYet() {
    nowMillis += PAUSE_MILLIS;

    assertThat(readsStale(channel)).isTrue();
  }

  @Test
  void orIfItIsReadOnlyMuchLater() {
    channel.config().setAutoRead(false);
    pass(PAUSE_MILLIS);
    run(10_000);
    channel.config().setAutoRead(true);

    assertThat(readsStale(channel)).isTrue();
  }

  @Test
  void whatWaitedWhileTheChannelWasNotReadIsAsOldAsTheReadBefore() {
    run(1_000);
    arrivalOfARead(channel);
    channel.config().setAutoRead(false);
    channel.pipeline().fireChannelReadComplete();
    run(60_000);
    channel.config().setAutoRead(true);

    assertThat(arrivalOfARead(channel)).isEqualTo(1_000);
    run(200);
    assertThat(arrivalOfARead(channel)).isEqualTo(nowMillis);
  }

  @Test
  void aConnectionThatWaitedToBeAcceptedIsAsOldAsThePause() throws Exception {
    assertThat(readsStale(accept())).isFalse();
    pass(PAUSE_MILLIS);
    assertThat(readsStale(accept())).isTrue();
    run(1_000);
    assertThat(readsStale(accept())).isFalse();
  }

  /** K5. */
  @Test
  void aRealNodeRunsNothingThatWasSentDuringALongPause(@TempDir Path folder) throws IOException {
    try (var door = new Doorstep(folder, 2, 1 << 20)) {
      var old = door.connect();
      assertThat(old.send("INCR k\r\n").lines(1)).containsExactly(":1");

      var newcomer =
          door.whilePaused(
              () -> {
                old.send("INCR k\r\nPING\r\nTXN t DEL k\r\n");
                var client = door.connect().send("INCR k\r\n");
                sleep(Duration.ofMillis(PAUSE_MILLIS));
                return client;
              });

      String refused = "-REFUSED the request had no effect; send it again";
      assertThat(old.lines(3))
          .containsExactly(refused, "+PONG", "-" + ErrorReplies.IN_DOUBT.text());
      assertThat(newcomer.lines(1)).containsExactly(refused);
      String reply = refused;
      for (int tries = 0; reply.equals(refused) && tries < 600; tries++) {
        sleep(Duration.ofMillis(100));
        reply = old.send("INCR k\r\n").lines(1).getFirst();
      }
      assertThat(reply).isEqualTo(":2");
    }
  }

  private static void sleep(Duration time) {
    new CompletableFuture<>().completeOnTimeout(0, time.toMillis(), TimeUnit.MILLISECONDS).join();
  }

  private EmbeddedChannel accept() throws Exception {
    var accepted = new EmbeddedChannel(false, false);
    channel.pipeline().fireChannelRead(accepted);
    channel.readInbound();
    accepted.register();
    return accepted;
  }

  private static long arrivalOfARead(EmbeddedChannel from) {
    from.pipeline().fireChannelRead(Unpooled.buffer(8).writeByte(0));
    return InputAge.ofLatestRead(from);
  }

  private boolean readsStale(EmbeddedChannel from) {
    return arrivalOfARead(from) < pauses.pausedUntilMillis();
  }

  private void run(long millis) {
    for (long left = millis; left > 0; left -= 10) {
      pass(10);
    }
  }

  private void pass(long millis) {
    nowMillis += millis;
    channel.advanceTimeBy(millis, TimeUnit.MILLISECONDS);
    channel.runScheduledPendingTasks();
  }
}
