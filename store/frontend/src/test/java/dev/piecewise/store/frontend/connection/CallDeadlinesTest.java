package dev.piecewise.store.frontend.connection;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.contracts.store.Store;
import dev.piecewise.store.frontend.command.Call;
import dev.piecewise.store.frontend.command.ErrorReplies;
import dev.piecewise.store.frontend.resp.RespReply;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class CallDeadlinesTest {
  private static final Call PING = new Call.Local(RespReply.OK);

  private final CallDeadlines deadlines = new CallDeadlines(ConnectionSettings.STANDARD);

  @Test
  void aSlowPipelineThatSucceedsGivesEachCallItsFullTime() {
    arriveAt(10_000, 100);
    for (long millis = 11_000; millis < 100_000; millis += 1_000) {
      replyAt(millis, RespReply.OK);
      deadlines.advanceTo(millis + 200);

      assertThat(deadlines.ofJob()).isEqualTo(millis + 1_500);
      assertThat(deadlines.behind(1)).isEqualTo(millis + 3_000);
    }
  }

  @Test
  void behindAFailureThePipelineIsAnsweredBeforeAClientResendsIt() {
    arriveAt(10_000, 3);
    replyAt(11_950, ErrorReplies.IN_DOUBT);
    assertThat(deadlines.ofJob()).isEqualTo(12_250);
    replyAt(12_000, RespReply.OK);
    assertThat(deadlines.ofJob()).isEqualTo(12_250);
    replyAt(12_100, RespReply.OK);

    deadlines.arrived(List.of(PING), 10_010, Store.Request.NO_DEADLINE);
    assertThat(deadlines.ofJob()).as("the part that was read later").isEqualTo(12_260);
    replyAt(12_260, ErrorReplies.REFUSED);

    arriveAt(12_300, 2);
    replyAt(13_700, RespReply.OK);
    assertThat(deadlines.ofJob()).as("the next pipeline").isEqualTo(15_200);
  }

  @Test
  void butALoadOfTxnCallsGoesOnUntilItHasAPlainWrite() {
    arriveAt(10_000, 3);
    replyAt(20_000, ErrorReplies.TRY_AGAIN);
    assertThat(deadlines.behind(0)).isEqualTo(21_500);

    replyAt(20_010, RespReply.OK);
    assertThat(deadlines.ofJob()).isEqualTo(12_250);
  }

  @Test
  void onlyCallsFromBeforeAPauseHaveExpired() {
    arriveAt(10_000, 1);
    deadlines.paused(13_000);
    arriveAt(13_200, 1);
    assertThat(deadlines.ofJob()).isEqualTo(Store.Request.EXPIRED);

    replyAt(13_200, ErrorReplies.REFUSED);
    assertThat(deadlines.ofJob()).isEqualTo(14_700);
  }

  private void arriveAt(long millis, int calls) {
    deadlines.advanceTo(millis);
    deadlines.arrived(Collections.nCopies(calls, PING), millis, Store.Request.NO_DEADLINE);
  }

  private void replyAt(long millis, RespReply reply) {
    deadlines.advanceTo(millis);
    deadlines.replied(reply);
  }
}
