package dev.piecewise.runtime;

import static dev.piecewise.runtime.Puppet.ALIAS;
import static dev.piecewise.runtime.Puppet.ON_LOOP;
import static dev.piecewise.runtime.Stage.tell;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Ref;
import dev.piecewise.runtime.Puppet.Order;
import dev.piecewise.runtime.net.Network;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A node that has fallen behind. */
@Timeout(180)
class BacklogTest {
  private static final Ref<Object> HERE = ON_LOOP.at(0);
  private static final Ref<Object> THERE = ON_LOOP.at(1);
  private static final Ref<Object> BEHIND = ON_LOOP.at(1, "on the second loop");
  private static final Duration PATIENT = Duration.ofHours(1);

  private final CompletableFuture<Void> gate = new CompletableFuture<>();
  private Stage stage;

  @BeforeEach
  void setUp(@TempDir Path folder) {
    stage = new Stage(folder);
  }

  @AfterEach
  void stop() {
    gate.complete(null);
    stage.close();
  }

  private record FanOut(int number, int messages, Order message) implements Order {
    @Override
    public void accept(Context context) {
      for (int i = 0; i < messages; i++) {
        context.send(HERE, message);
      }
    }
  }

  @Test
  void timersThatAreAllDueAndEachSendMuchDoNotStopTheNode() throws InterruptedException {
    Node node = stage.start(stage.settings(0), HERE);
    int timers = 100_000;
    int each = 2 + Inbox.MAX_INPUTS / timers;
    var left = new CountDownLatch(timers * each);
    tell(
        node,
        HERE,
        context -> {
          for (int i = 0; i < timers; i++) {
            context.setTimer(new FanOut(i, each, _ -> left.countDown()), Duration.ZERO);
          }
        });
    while (!left.await(100, TimeUnit.MILLISECONDS)) {
      assertThat(stage.failures).isEmpty();
    }
  }

  @Test
  void anUrgentMessageIsTakenWhileOthersAreDroppedAndOvertakesThem() throws InterruptedException {
    Node here = stage.start(stage.settings(0).patience(PATIENT), HERE);
    Node there =
        stage.start(stage.settings(1).patience(PATIENT).urgent(Set.of(ALIAS)), THERE, BEHIND);
    holdUp(there, BEHIND);
    Bytes filler = Bytes.wrap(new byte[8 << 10]);
    while (!there.marks().containsKey(Network.DROPPED_WHILE_CONGESTED)) {
      for (int i = 0; i < 100; i++) {
        here.send(BEHIND, filler);
      }
      here.send(THERE, "read");
      stage.expect("read");
    }
    here.send(BEHIND.as(ALIAS), "urgent");
    here.send(THERE, "read");
    stage.expect("read");

    gate.complete(null);
    stage.expect("urgent", filler);
  }

  @Test
  void aNodeWhoseLoopIsHeldUpIsNotSuspectedAndLosesNothing() throws InterruptedException {
    Node here = stage.start(stage.settings(0).patience(Duration.ofSeconds(2)), HERE);
    Node there = stage.start(stage.settings(1).patience(PATIENT), THERE);
    holdUp(there, THERE);
    tell(here, HERE, context -> context.onSuspicion(1, "suspected"));
    here.send(THERE, "kept");
    tell(here, HERE, context -> context.setTimer("the end", Duration.ofSeconds(4)));
    stage.expect("the end");

    gate.complete(null);
    stage.expect("kept");
  }

  private void holdUp(Node node, Ref<Object> machine) {
    var entered = new CompletableFuture<Void>();
    tell(
        node,
        machine,
        _ -> {
          entered.complete(null);
          gate.join();
        });
    entered.join();
  }
}
