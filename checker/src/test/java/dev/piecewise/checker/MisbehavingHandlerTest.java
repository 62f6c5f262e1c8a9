package dev.piecewise.checker;

import static dev.piecewise.checker.Fixtures.BOB;
import static dev.piecewise.checker.Fixtures.OPTIONS;
import static dev.piecewise.checker.Fixtures.between;
import static dev.piecewise.checker.Fixtures.violationOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.checker.Fixtures.Greeter;
import dev.piecewise.checker.Fixtures.Idle;
import dev.piecewise.checker.Violation.Kind;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Machine;
import java.io.StringWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class MisbehavingHandlerTest {
  private static final AtomicInteger SHARED_COUNTER = new AtomicInteger();
  private static final CountDownLatch RELEASE = new CountDownLatch(1);

  record Batch(List<String> items) {}

  static final class ClockReader extends Idle {
    long deadline;

    @Override
    public void receive(Object message, Context context) {
      Runnable later = () -> deadline = now() + 1;
      later.run();
    }

    private static long now() {
      return System.currentTimeMillis();
    }
  }

  @Test
  void readingTheClockIsNamedEvenIfTwoReadingsAgree() {
    Violation violation = violationOf(between(() -> new Greeter("hello"), ClockReader::new));
    assertThat(violation.kind()).isEqualTo(Kind.NONDETERMINISM);
    assertThat(violation.promise()).contains("ClockReader.now calls System.currentTimeMillis");
  }

  static final class Broadcaster extends Idle {
    final Set<String> words = new HashSet<>(List.of("one", "two"));

    @Override
    public void start(Context context) {
      words.forEach(word -> context.send(BOB.at(1), word));
    }
  }

  @Test
  void dependingOnTheOrderOfAHashSetIsNamed() {
    Violation violation = violationOf(between(Broadcaster::new, Idle::new));
    assertThat(violation.promise()).isEqualTo("Broadcaster.start is not deterministic");
    assertThat(violation.detail()).contains("order of a hash set");
  }

  static final class FirstTaker extends Idle {
    Object first;

    @Override
    public void receive(Object message, Context context) {
      first = ((Set<?>) message).iterator().next();
    }
  }

  @Test
  void dependingOnTheOrderOfASetInAMessageIsNamed() {
    assertThat(violationOf(between(() -> new Greeter(Set.of(1, 2)), FirstTaker::new)).promise())
        .startsWith("FirstTaker.receive")
        .contains("is not deterministic", "can see the order of");
  }

  static final class Summer extends Idle {
    final Map<String, Integer> amounts = new HashMap<>(new TreeMap<>(Map.of("one", 1, "two", 2)));

    @Override
    public void start(Context context) {
      context.send(BOB.at(1), amounts.values().stream().mapToInt(amount -> amount).sum());
    }
  }

  @Test
  void iteratingAHashMapIsFineWhenTheOrderDoesNotMatter() {
    assertThat(between(Summer::new, Idle::new).run(OPTIONS).verdict()).isEqualTo(Verdict.EXHAUSTED);
  }

  static final class StaticUser extends Idle {
    int number;

    @Override
    public void receive(Object message, Context context) {
      number = SHARED_COUNTER.incrementAndGet();
    }
  }

  @Test
  void staticStateIsNamed() {
    assertThat(violationOf(between(() -> new Greeter("hello"), StaticUser::new)).promise())
        .isEqualTo("StaticUser.receive(String) is not deterministic");
  }

  static final class Sharer extends Idle {
    final List<String> items = new ArrayList<>();

    @Override
    public void start(Context context) {
      context.send(BOB.at(1), new Batch(items));
      items.add("added after sending");
    }
  }

  @Test
  void aMessageThatCouldBeChangedIsNamed() {
    Violation violation = violationOf(between(Sharer::new, Idle::new));
    assertThat(violation.promise())
        .isEqualTo("Sharer.start sends Batch, which holds a mutable ArrayList");
    assertThat(violation.blames()).isEqualTo("alice");
  }

  record Holder(Object held) implements Machine<Object> {
    @Override
    public void receive(Object message, Context context) {}
  }

  @Test
  void stateSharedBetweenMachinesIsNamed() {
    var shared = new ArrayList<String>();
    assertThat(violationOf(between(() -> new Holder(shared), Idle::new)).promise())
        .contains("Holder shares a mutable ArrayList");
  }

  @Test
  void stateThatCannotBeCopiedIsNamed() {
    assertThat(violationOf(between(() -> new Holder(new StringWriter()), Idle::new)).detail())
        .contains("java.io.StringWriter");
  }

  static final class Divider extends Idle {
    int share;

    @Override
    public void receive(Object message, Context context) {
      share = 1 / (Integer) message;
    }
  }

  @Test
  void aHandlerThatThrowsIsNamed() {
    Violation violation = violationOf(between(() -> new Greeter(1, 0), Divider::new));
    assertThat(violation.headline())
        .isEqualTo("exception: Divider.receive(Integer) throws ArithmeticException");
    assertThat(violation.blames()).isEqualTo("bob");
  }

  static final class Chatterer extends Idle {
    @Override
    public void start(Context context) {
      while (context.self().node() == 0) {
        context.send(BOB.at(1), "again");
      }
    }
  }

  @Test
  void aHandlerThatSendsForEverIsNamed() {
    assertThat(violationOf(between(Chatterer::new, Idle::new)).headline())
        .isEqualTo("hang: Chatterer.start never returns");
  }

  static final class Spinner extends Idle {
    @Override
    public void receive(Object message, Context context) {
      while (RELEASE.getCount() > 0) {
        Thread.onSpinWait();
      }
    }
  }

  @Test
  void aHandlerThatNeverReturnsIsNamedAndItsTraceReplays() {
    Check check = between(() -> new Greeter("hello"), Spinner::new);
    Options impatient = OPTIONS.threads(1).patience(Duration.ofSeconds(2));
    try {
      for (Search search : List.of(check.search(), Search.deep(Bounds.standard(), 1, 10))) {
        assertThat(violationOf(check.search(search), impatient).headline())
            .isEqualTo("hang: Spinner.receive(String) never returns");
      }
    } finally {
      RELEASE.countDown();
    }
  }

  record Members(Set<String> names) {
    Members {
      names = Set.copyOf(names);
    }
  }

  static final class FirstMember extends Idle {
    String first;

    @Override
    public void receive(Object message, Context context) {
      first = ((Members) message).names().iterator().next();
    }
  }

  @Test
  void aRecordThatCopiesItsSetDoesNotHideItsOrder() {
    Supplier<Machine<Object>> greeter = () -> new Greeter(new Members(NAMES));
    assertThat(violationOf(between(greeter, FirstMember::new)).promise())
        .startsWith("FirstMember.receive(Members) is not deterministic");
    assertThat(between(greeter, Idle::new).run(OPTIONS).verdict()).isEqualTo(Verdict.EXHAUSTED);
  }

  private static final Set<String> NAMES = Set.of("ann", "bob");

  static final class Chooser extends Idle {
    String leader;

    @Override
    public void receive(Object message, Context context) {
      leader = NAMES.iterator().next();
    }
  }

  static final class Doorman extends Idle {
    boolean known;

    @Override
    public void receive(Object message, Context context) {
      String name = (String) message;
      String[] all = {name};
      known = NAMES.contains(name.substring(1));
      known |= NAMES.contains(name + "e");
      known |= NAMES.contains(all[all.length - 1]);
      known |= NAMES.contains(new StringBuilder(name).reverse().toString());
    }
  }

  @Test
  void aConstantSetMayBeAskedButNotIterated() {
    assertThat(violationOf(between(() -> new Greeter("ann"), Chooser::new)).promise())
        .contains("Chooser.receive can see the order of a Set.of");
    assertThat(between(() -> new Greeter("ann"), Doorman::new).run(OPTIONS).verdict())
        .isEqualTo(Verdict.EXHAUSTED);
  }
}
