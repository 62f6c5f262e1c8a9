package dev.piecewise.runtime;

import static dev.piecewise.runtime.Puppet.ALIAS;
import static dev.piecewise.runtime.Puppet.ON_LOOP;
import static dev.piecewise.runtime.Puppet.ON_STORAGE;
import static dev.piecewise.runtime.Stage.ask;
import static dev.piecewise.runtime.Stage.tell;
import static java.time.Duration.ZERO;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Ref;
import dev.piecewise.runtime.Puppet.Heard;
import dev.piecewise.runtime.Puppet.Order;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What {@link Context} promises, and the checker assumes, within one node. */
class ContextTest {
  private static final Ref<Object> A = ON_LOOP.at(0, "a");
  private static final Ref<Object> B = ON_LOOP.at(0, "b");
  private static final Ref<Object> BESIDE_A = ON_LOOP.at(0, "c");
  private static final Ref<Object> STORED = ON_STORAGE.at(0, "a");
  private static final Bytes KEY = Bytes.of("key");

  private Stage stage;
  private Node node;

  @BeforeEach
  void start(@TempDir Path folder) {
    stage = new Stage(folder);
    node = stage.start(stage.settings(0), A, B, BESIDE_A, STORED);
  }

  @AfterEach
  void stop() {
    stage.close();
  }

  private record Numbered(Ref<?> from, int number) {}

  private record Link(Ref<?> from, Ref<?> to) {}

  @Test
  void localMessagesArriveOnceAndInOrderWithinAndBetweenThreads() throws InterruptedException {
    List<Ref<Object>> machines = List.of(A, B, BESIDE_A, STORED);
    int each = 20_000;
    for (int i = 0; i < each; i++) {
      int number = i;
      for (Ref<Object> from : machines) {
        tell(node, from, c -> machines.forEach(to -> c.send(to, new Numbered(from, number))));
      }
    }
    var counts = new HashMap<Link, Integer>();
    for (int i = 0; i < each * machines.size() * machines.size(); i++) {
      Heard heard = stage.next();
      Numbered message = (Numbered) heard.input();
      assertThat(counts.merge(new Link(message.from(), heard.by()), 1, Integer::sum))
          .isEqualTo(message.number() + 1);
    }
  }

  @Test
  void aCancelledReminderNeverArrivesEvenIfItWasAlreadyDue() throws InterruptedException {
    tell(
        node,
        A,
        context -> {
          // All of these are queued before the first of their kind cancels the second.
          context.setTimer((Order) c -> c.cancel("timer"), ZERO);
          context.setTimer("timer", ZERO);
          context.soon((Order) c -> c.cancel("soon"));
          context.soon("soon");
          context.onSuspicion(1, "suspicion");
          context.cancel("suspicion");
          context.onSuspicion(1, (Order) c -> c.setTimer("the end", ofMillis(50)));
        });
    stage.expect("the end");
  }

  @Test
  void anEqualReminderOfAnyKindReplacesTheLast() throws InterruptedException {
    tell(
        node,
        A,
        context -> {
          context.soon(List.of("same"));
          context.onSuspicion(1, List.of("same"));
          context.setTimer(List.of("same"), ZERO);
          context.setTimer("before", ofMillis(100));
          context.setTimer(List.of("same"), ofMillis(200));
          context.setTimer("after", ofMillis(300), ofMillis(310));
        });
    stage.expect("before", List.of("same"), "after");
  }

  @Test
  void soonComesAfterWhatIsWaitingAndIsNotStarved() throws InterruptedException {
    tell(
        node,
        B,
        context -> {
          context.send(A, (Order) c -> c.soon("soon"));
          for (int i = 0; i < 2000; i++) {
            context.send(A, i);
          }
          context.send(A, (Order) ContextTest::keepBusy);
        });
    for (int i = 0; i < 2000; i++) {
      stage.expect(i);
    }
    stage.expect("soon");
    tell(node, A, context -> context.setTimer("timer", ofMillis(1)));
    stage.expect("timer");
  }

  private static void keepBusy(Context context) {
    context.send(A, (Order) ContextTest::keepBusy);
  }

  @Test
  void aHandlersSendsFindTheMachinesThatItCreates() throws InterruptedException {
    // The roots start by themselves, and must have done so before the next line.
    List.of(A, B, BESIDE_A, STORED).forEach(root -> ask(node, root, Context::self));
    stage.onStart = context -> context.send(context.self(ALIAS), "started");
    Ref<Object> child = ALIAS.at(0, "child");
    tell(
        node,
        A,
        context -> {
          context.send(child, "hello");
          context.create(ALIAS, "child");
          context.create(ON_LOOP, "child");
        });
    assertThat(List.of(stage.next(), stage.next()))
        .filteredOn(heard -> heard.by().equals(child.as(ON_LOOP)))
        .extracting(Heard::input)
        .containsExactlyInAnyOrder("hello", "started");
  }

  @Test
  void aStoppedMachineHearsNothingAndFindsItsDiskWhenCreatedAgain() throws InterruptedException {
    long first = ask(node, A, Context::incarnation);
    tell(
        node,
        A,
        context -> {
          context.disk().put(KEY, "kept");
          context.disk().sync("synced");
          context.soon("soon");
          context.setTimer("timer", ZERO);
          context.send(A, "message");
          context.send(B, (Order) c -> c.setTimer("the end", ofMillis(100)));
          context.stop();
        });
    stage.expect("the end");

    node.create(ON_LOOP, "a");
    assertThat(Stage.<Object>ask(node, A, context -> context.disk().get(KEY))).isEqualTo("kept");
    assertThat(ask(node, A, Context::incarnation)).isNotEqualTo(first);
  }

  @Test
  void syncsRemindInOrderOnEveryKindOfDisk() throws InterruptedException {
    Ref<Object> generated = ask(node, A, context -> context.create(ON_LOOP));
    for (Ref<Object> machine : List.of(A, STORED, generated)) {
      tell(
          node,
          machine,
          context -> {
            context.disk().put(KEY, machine);
            context.disk().sync("first");
            context.disk().sync("first");
            context.disk().sync((Order) c -> c.soon(c.disk().get(KEY)));
            context.cancel("first");
          });
      stage.expect("first", "first", machine);
    }
  }

  @Test
  void generatedNamesAreNotUsedAgainEvenAfterARestart() {
    Ref<Object> one = ask(node, A, context -> context.create(ON_STORAGE));
    Ref<Object> two = ask(node, A, context -> context.create(ON_STORAGE));
    node.close();
    node = stage.start(stage.settings(0), A);
    Ref<Object> three = ask(node, A, context -> context.create(ON_STORAGE));
    assertThat(List.of(one, two, three)).doesNotHaveDuplicates().allMatch(Ref::isGenerated);
  }
}
