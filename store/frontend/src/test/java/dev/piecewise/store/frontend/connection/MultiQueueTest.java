package dev.piecewise.store.frontend.connection;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.frontend.command.Call;
import dev.piecewise.store.frontend.command.RequestLimits;
import dev.piecewise.store.frontend.resp.RespReply;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class MultiQueueTest {
  private static final int REPLY_BYTES = 20_000;

  /** B375. */
  @Test
  void noMoreIsWeighedThanATransactionMayHold() {
    var weighed = new AtomicLong();
    var large =
        new RespReply.Deferred() {
          @Override
          public List<String> words() {
            return List.of();
          }

          @Override
          public long replyBytes() {
            weighed.addAndGet(REPLY_BYTES);
            return REPLY_BYTES;
          }
        };
    var queue = new MultiQueue();
    for (int command = 0; command < 16_000; command++) {
      queue.queue(new Call.Local(large));
    }

    assertThat(queue.isDoomed()).isTrue();
    assertThat(weighed).hasValueLessThanOrEqualTo(RequestLimits.TRANSACTION_BYTES + REPLY_BYTES);
  }
}
