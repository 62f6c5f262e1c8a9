package dev.piecewise.runtime;

import static dev.piecewise.runtime.Puppet.ALIAS;
import static dev.piecewise.runtime.Puppet.ON_LOOP;
import static dev.piecewise.runtime.Stage.tell;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Ref;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Two real nodes. */
@Timeout(120)
class RemoteLinkTest {
  private static final Ref<Object> HERE = ON_LOOP.at(0);
  private static final Ref<Object> THERE = ON_LOOP.at(1);
  private static final Ref<Object> ON_SECOND_LOOP = ON_LOOP.at(1, "second");

  /** So long that only a closed socket can raise suspicion. */
  private static final Duration PATIENT = Duration.ofHours(1);

  private Stage stage;

  @BeforeEach
  void setUp(@TempDir Path folder) {
    stage = new Stage(folder);
  }

  @AfterEach
  void stop() {
    stage.close();
  }

  private Node startPatient(Ref<Object> root) {
    return stage.start(stage.settings(root.node()).patience(PATIENT), root);
  }

  @Test
  void aHealthyLinkLosesNothingEvenWhenBothSidesDialAtOnce() throws InterruptedException {
    Node here = startPatient(HERE);
    Node there = startPatient(THERE);
    int each = 10_000;
    for (int i = 0; i < each; i++) {
      here.send(THERE, i);
      there.send(HERE, i);
    }
    var heard = new HashSet<Puppet.Heard>();
    for (int i = 0; i < 2 * each; i++) {
      assertThat(heard.add(stage.next())).isTrue();
    }
  }

  @Test
  void anExcludedNodeIsSuspectedAndExchangesOnlyWhatIsExempt() throws InterruptedException {
    Node here = startPatient(HERE);
    Node there = startPatient(THERE);
    here.exclude(node -> node == 1, Set.of(ALIAS));

    // A link keeps the order, so the first of each pair would have come first.
    here.send(THERE, "dropped");
    here.send(THERE.as(ALIAS), "told");
    stage.expect("told");
    there.send(HERE, "dropped");
    there.send(HERE.as(ALIAS), "heard");
    stage.expect("heard");

    tell(here, HERE, context -> context.onSuspicion(1, "suspected"));
    stage.expect("suspected");
  }

  @Test
  void aNodeWithoutALeaseHearsAndSendsNothingSoItIsSuspected() throws InterruptedException {
    Node here = startPatient(HERE);
    Node there = stage.start(stage.settings(1), THERE);
    var lease = new AtomicBoolean(true);
    here.sendOnlyWhile(lease::get);
    here.send(THERE, "leased");
    stage.expect("leased");

    lease.set(false);
    assertThat(Stage.ask(here, HERE, Context::lacksLease)).isTrue();
    here.send(THERE, "dropped");
    there.send(HERE, "heard");
    stage.expect("heard");
    tell(there, THERE, context -> context.onSuspicion(0, "suspected"));
    stage.expect("suspected");

    lease.set(true);
    here.send(THERE, "leased again");
    stage.expect("leased again");
  }

  @Test
  void aMachineThatIsPlacedApartRunsAndSyncsWhileEveryLoopIsHeldUp() throws InterruptedException {
    Ref<Object> apart = Puppet.APART.at(0);
    Node here = stage.start(stage.settings(0), apart);
    var held = new Semaphore(0);
    here.eventLoops().forEach(loop -> loop.execute(held::acquireUninterruptibly));
    try {
      tell(here, apart, context -> context.setTimer("timer", Duration.ofMillis(1)));
      stage.expect("timer");
      tell(here, apart, context -> context.disk().sync("synced"));
      stage.expect("synced");
    } finally {
      held.release(Integer.MAX_VALUE);
    }
  }

  @Test
  void aMessageOfTensOfMebibytesArrivesWhole() throws InterruptedException {
    Node here = startPatient(HERE);
    startPatient(THERE);
    var bytes = new byte[50 << 20];
    new Random(1).nextBytes(bytes);
    here.send(THERE, Bytes.wrap(bytes));
    assertThat(Bytes.wrap(bytes).equals(stage.next().input())).isTrue();
  }

  @Test
  void aClosedSocketRaisesSuspicionOnceAndARestartClearsIt() throws InterruptedException {
    Node here = startPatient(HERE);
    Node there = startPatient(THERE);
    tell(here, HERE, context -> context.onSuspicion(1, "suspected"));
    here.send(THERE, "hello");
    stage.expect("hello");

    there.close();
    stage.expect("suspected");
    tell(here, HERE, context -> context.onSuspicion(1, "still suspected"));
    stage.expect("still suspected");

    there = startPatient(THERE);
    there.send(HERE, "back");
    stage.expect("back");
    assertThat(here.isSuspected(1)).isFalse();
    here.send(THERE, "welcome");
    stage.expect("welcome");
  }

  @Test
  void aSenderReconnectsByItself() throws InterruptedException {
    Node here = startPatient(HERE);
    here.send(THERE, "anyone?");
    await(() -> here.isSuspected(1));
    startPatient(THERE);
    await(
        () -> {
          here.send(THERE, "anyone?");
          return !stage.heard.isEmpty();
        });
  }

  @Test
  void aPeerWithMoreLoopsKeepsAConnectionForEach() throws InterruptedException {
    List<Ref<Object>> senders = IntStream.range(0, 4).mapToObj(i -> ON_LOOP.at(1, "" + i)).toList();
    Node here = stage.start(stage.settings(0).patience(PATIENT).eventLoops(1), HERE);
    Node there = stage.open(stage.settings(1).patience(PATIENT).eventLoops(senders.size()));
    there.start(senders);
    here.send(senders.getFirst(), "dialled");
    stage.expect("dialled");
    tell(there, senders.getFirst(), context -> context.onSuspicion(0, "suspected"));
    for (int round = 0; round < 500; round++) {
      for (Ref<Object> sender : senders) {
        tell(there, sender, context -> context.send(HERE, sender));
        stage.expect(sender);
      }
    }
  }

  @Test
  void anyLoopCanAnswerAPeerThatCannotBeDialled() throws InterruptedException {
    Node here = stage.start(stage.settings(0).patience(PATIENT).eventLoops(1), HERE);
    Node there = stage.start(stage.settings(1).patience(PATIENT), THERE, ON_SECOND_LOOP);
    there.meet(0, null);
    here.send(ON_SECOND_LOOP, "question");
    stage.expect("question");
    tell(there, ON_SECOND_LOOP, context -> context.send(HERE, "answer"));
    stage.expect("answer");
  }

  @Test
  void anIdlePeerAnswersPingsAndIsNotSuspected() throws InterruptedException {
    Node here = stage.start(stage.settings(0).patience(Duration.ofSeconds(2)), HERE);
    startPatient(THERE);
    tell(here, HERE, context -> context.onSuspicion(1, "suspected"));
    tell(here, HERE, context -> context.setTimer("the end", Duration.ofSeconds(3)));
    stage.expect("the end");
  }

  @Test
  void aSilentPeerIsSuspectedHavingBeenDialledFromTheNodesOwnAddress() throws Exception {
    try (ServerSocket silent = listenAsNodeOne()) {
      Node here = stage.start(stage.settings(0), HERE);
      tell(here, HERE, context -> context.onSuspicion(1, "suspected"));
      try (Socket dialled = silent.accept()) {
        assertThat(dialled.getInetAddress()).isEqualTo(stage.addresses.get(0).getAddress());
        stage.expect("suspected");
      }
    }
  }

  @Test
  void whatAPeerDoesNotTakeIsDroppedNotHoarded() throws Exception {
    try (var _ = listenAsNodeOne()) {
      Node here = startPatient(HERE);
      Bytes mebibyte = Bytes.wrap(new byte[1 << 20]);
      for (int i = 0; i < 100; i++) {
        here.send(THERE, mebibyte);
      }
      await(() -> here.marks().getOrDefault("runtime: frames dropped for a slow peer", 0L) == 36);
    }
  }

  @Test
  void oneTurnCannotHoardEither() throws Exception {
    try (var _ = listenAsNodeOne()) {
      Node here = startPatient(HERE);
      Bytes mebibyte = Bytes.wrap(new byte[1 << 20]);
      var laterInTheTurn = new CompletableFuture<Map<String, Long>>();
      tell(
          here,
          HERE,
          context -> {
            for (int i = 0; i < 100; i++) {
              context.send(THERE, mebibyte);
            }
            context.soon((Puppet.Order) _ -> laterInTheTurn.complete(here.marks()));
          });
      assertThat(laterInTheTurn.get())
          .containsEntry("runtime: frames dropped for a slow peer", 36L);
    }
  }

  @Test
  void aCongestedNodeDropsRemoteMessagesAndRecovers() throws InterruptedException {
    Node here = startPatient(HERE);
    // The loop that reads the link is not the one that is stuck.
    Node there = stage.start(stage.settings(1).patience(PATIENT), THERE, ON_SECOND_LOOP);
    var stuck = new Semaphore(0);
    tell(there, ON_SECOND_LOOP, _ -> stuck.acquireUninterruptibly());
    Bytes mebibyte = Bytes.wrap(new byte[1 << 20]);
    await(
        () -> {
          here.send(ON_SECOND_LOOP, mebibyte);
          return there.marks().containsKey("runtime: frames dropped while congested");
        });
    assertThat(there.isCongested()).isTrue();
    stuck.release();
    await(() -> !there.isCongested());
    here.send(ON_SECOND_LOOP, "again");
    await(() -> stage.heard.stream().anyMatch(heard -> heard.input().equals("again")));
    assertThat(there.isCongested()).isFalse();
  }

  @Test
  void anotherClustersNodeIsRefused() throws InterruptedException {
    Node here = startPatient(HERE);
    Node stranger = stage.start(stage.settings("another cluster", 1, "node1"), THERE);
    stranger.send(HERE, "hello");
    await(() -> here.marks().containsKey("runtime: connections refused"));
    assertThat(stage.heard).isEmpty();
  }

  private ServerSocket listenAsNodeOne() throws IOException {
    var socket = new ServerSocket();
    socket.bind(stage.addresses.get(1));
    return socket;
  }

  private static void await(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(5);
    }
  }
}
