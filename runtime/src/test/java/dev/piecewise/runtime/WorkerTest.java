package dev.piecewise.runtime;

import static dev.piecewise.runtime.Puppet.BY_NAME;
import static dev.piecewise.runtime.Puppet.ON_LOOP;
import static dev.piecewise.runtime.Stage.ask;
import static dev.piecewise.runtime.Stage.tell;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Ref;
import dev.piecewise.runtime.Puppet.Order;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A loop that lends the machines that are placed by name to other threads. */
@Timeout(120)
class WorkerTest {
  private static final Ref<Object> OWN = ON_LOOP.at(0);
  private static final Ref<Object> LENT = BY_NAME.at(0, "1");
  private static final Ref<Object> THERE = ON_LOOP.at(1);

  private Stage stage;
  private Node node;

  @BeforeEach
  void start(@TempDir Path folder) {
    stage = new Stage(folder);
    stage.start(stage.settings(1).patience(Duration.ofHours(1)), THERE);
    node =
        stage.start(
            stage.settings(0).patience(Duration.ofHours(1)).eventLoops(1).workersPerLoop(2),
            OWN,
            LENT);
  }

  @AfterEach
  void stop() {
    stage.close();
  }

  private boolean isOnLoop() {
    return node.eventLoopOf(LENT).inEventLoop();
  }

  /** Loads the loop with slow handlers, until a worker has begun this step. */
  private void onWorker(Order step) throws Exception {
    for (boolean began = false; !began; ) {
      var lent = new CompletableFuture<Boolean>();
      Order attempt =
          context -> {
            lent.complete(!isOnLoop());
            if (!isOnLoop()) {
              step.accept(context);
            }
          };
      tell(
          node,
          OWN,
          context -> {
            // Both are due in the next turn.
            context.send(LENT, (Order) it -> it.setTimer(attempt, Duration.ZERO, Duration.ZERO));
            context.setTimer((Order) _ -> takeTime(), Duration.ZERO, Duration.ZERO);
          });
      began = lent.get();
    }
  }

  private static void takeTime() {
    long endNanos = System.nanoTime() + 5_000_000;
    while (System.nanoTime() - endNanos < 0) {
      LockSupport.parkNanos(endNanos - System.nanoTime());
    }
  }

  @Test
  void aLoopTakesItsMachinesBackOnceItIsQuiet() throws Exception {
    onWorker(_ -> {});
    for (int inARow = 0; inARow < 20; ) {
      inARow = ask(node, LENT, _ -> isOnLoop()) ? inARow + 1 : 0;
      Thread.sleep(10);
    }
    assertThat(node.inspectNow(LENT, Puppet.class)).isEmpty();
    assertThat(ask(node, OWN, _ -> node.inspectNow(LENT, Puppet.class)).isEmpty()).isTrue();
  }

  @Test
  void timersAndSyncsThatBeganOnAWorkerEnd() throws Exception {
    Duration soon = Duration.ofMillis(200);
    onWorker(context -> context.setTimer("rung", soon, soon));
    stage.expect("rung");
    onWorker(
        context -> {
          context.disk().write(List.of(new Disk.Put(Bytes.ofLong(1), "row")));
          context.disk().sync("synced");
        });
    stage.expect("synced");
  }

  @Test
  void aWorkerThatIsHeldUpDelaysOnlyItsOwnMachinesAndKeepsTheirOrder() throws Exception {
    var released = new Semaphore(0);
    onWorker(_ -> released.acquireUninterruptibly());
    for (int number = 0; number < 1_000; number++) {
      node.send(LENT, number);
    }
    tell(node, OWN, context -> context.send(THERE, "meanwhile"));
    stage.expect("meanwhile");
    released.release();
    for (int number = 0; number < 1_000; number++) {
      stage.expect(number);
    }
  }

  @Test
  void whatArrivesFromThisNodeDuringAWorkersRunNeedsNoFurtherRound() throws Exception {
    var workerGoesOn = new Semaphore(0);
    var loopGoesOn = new Semaphore(0);
    var loopIsHeld = new CompletableFuture<Void>();
    onWorker(_ -> workerGoesOn.acquireUninterruptibly());
    tell(
        node,
        OWN,
        _ -> {
          loopIsHeld.complete(null);
          loopGoesOn.acquireUninterruptibly();
        });
    try {
      loopIsHeld.get();
      node.send(LENT, "meanwhile");
      workerGoesOn.release();
      stage.expect("meanwhile");
    } finally {
      loopGoesOn.release();
    }
  }

  @Test
  void whatALoopAndItsWorkerSendInOneTurnAllArrives() throws Exception {
    var sent = new HashSet<Object>();
    // Frames that merge, frames too full to, and more than an outbox gathers.
    for (int length : List.of(1, 100, 200_000, 3_000_000)) {
      var sending = new Semaphore(0);
      List<String> texts = List.of("a".repeat(length), "b".repeat(length), "c".repeat(length));
      onWorker(
          context -> {
            texts.forEach(text -> context.send(THERE, text));
            sending.acquireUninterruptibly();
          });
      tell(
          node,
          OWN,
          context -> {
            context.send(THERE, length);
            sending.release();
            takeTime();
          });
      sent.addAll(texts);
      sent.add(length);
    }
    while (!sent.isEmpty()) {
      assertThat(sent.remove(stage.next().input())).isTrue();
    }
  }

  @Test
  void aHandlerThatThrowsOnAWorkerStopsTheNode() throws Exception {
    onWorker(
        _ -> {
          throw new IllegalStateException("broken");
        });
    assertThat(stage.failures.take()).hasRootCauseMessage("broken");
  }
}
