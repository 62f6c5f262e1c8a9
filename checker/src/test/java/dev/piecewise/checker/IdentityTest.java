package dev.piecewise.checker;

import static dev.piecewise.checker.Fixtures.OPTIONS;
import static dev.piecewise.checker.Fixtures.between;
import static dev.piecewise.checker.Fixtures.violationOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.checker.Fixtures.Greeter;
import dev.piecewise.checker.Fixtures.Idle;
import dev.piecewise.checker.value.ObjectSnapshot;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Require;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;

/** A copy of a state tells objects apart as the original does, or the code is refused. */
class IdentityTest {
  @SuppressWarnings("UnnecessaryLambda") // Its identity is what is tested.
  private static final Consumer<String> NOBODY = _ -> {};

  /** Subscribes a listener twice in one step, and does something in the next. */
  static final class Bus extends Idle {
    final List<String> heard = new ArrayList<>();
    final Consumer<String> listener = heard::add;
    final List<Consumer<String>> listeners = new ArrayList<>(List.of(listener, listener, NOBODY));
    final Consumer<Bus> then;

    Bus(Consumer<Bus> then) {
      this.then = then;
    }

    @Override
    public void receive(Object message, Context context) {
      then.accept(this);
    }
  }

  private static Check busThat(Consumer<Bus> then) {
    return between(() -> new Greeter(1), () -> new Bus(then));
  }

  @Test
  void aBugThatRestsOnALambdaBeingHeldTwiceIsFound() {
    Check check =
        busThat(
            bus -> {
              bus.listeners.removeIf(bus.listener::equals);
              Require.that(bus.listeners.size() > 1, "one is left");
            });
    assertThat(violationOf(check).promise()).isEqualTo("one is left");
  }

  @Test
  void aLambdaIsFoundWhereItWasPut() {
    Check check =
        busThat(
            bus ->
                Require.that(
                    bus.listeners.remove(bus.listener) && bus.listeners.remove(NOBODY),
                    "both are there"));
    assertThat(check.run(OPTIONS).verdict()).isEqualTo(Verdict.EXHAUSTED);
  }

  record Holder(List<Object> parts) {}

  /** Lambdas, records and lists that hold each other, in circles too. */
  private static Object generatedGraph(Random random) {
    var lists = new ArrayList<List<Object>>();
    var nodes = new ArrayList<Object>();
    for (int made = 0; made < 6; made++) {
      List<Object> parts = new ArrayList<>();
      lists.add(parts);
      Supplier<List<Object>> lambda = () -> parts;
      nodes.add(List.of(parts, new Holder(parts), lambda, lambda).get(random.nextInt(4)));
    }
    for (int edge = 0; edge < 12; edge++) {
      lists.get(random.nextInt(6)).add(nodes.get(random.nextInt(6)));
    }
    return nodes.getFirst();
  }

  /** Names each lambda and list by when it was first met. */
  private static String shapeOf(Object node, List<Object> met) {
    if (node instanceof Holder holder) {
      return "record" + shapeOf(holder.parts, met);
    }
    for (int at = 0; at < met.size(); at++) {
      if (met.get(at) == node) {
        return "#" + at;
      }
    }
    met.add(node);
    return node instanceof Supplier<?> lambda
        ? "lambda" + shapeOf(lambda.get(), met)
        : ((List<?>) node).stream().map(part -> shapeOf(part, met)).toList().toString();
  }

  @Test
  void copiesOfGeneratedGraphsShareWhatTheirOriginalsDo() {
    var random = new Random(1);
    for (int trial = 0; trial < 2_000; trial++) {
      Object graph = generatedGraph(random);
      assertThat(shapeOf(ObjectSnapshot.of(graph).thaw(), new ArrayList<>()))
          .isEqualTo(shapeOf(graph, new ArrayList<>()));
    }
  }

  record Attempt(String key) {}

  static final class Writer extends Idle {
    Object current = new Attempt("k");
    final Object sent = current;
    final boolean byIdentity;

    Writer(boolean byIdentity) {
      this.byIdentity = byIdentity;
    }

    @Override
    public void receive(Object message, Context context) {
      if (message instanceof String) {
        current = new Attempt("k");
      } else {
        Require.that(byIdentity ? sent == current : isEqual(), "it is current");
      }
    }

    private boolean isEqual() {
      return sent == current || sent.equals(current);
    }
  }

  @Test
  void equalRecordsMayNotBeToldApart() {
    Violation refusal = violationOf(between(() -> new Greeter(1), () -> new Writer(true)));
    assertThat(refusal.promise()).contains("Writer.receive compares two equal values of Attempt");
  }

  private static boolean areSame(Object one, Object other) {
    return one == other;
  }

  @Test
  void norMayOtherEqualValues() {
    for (Object value :
        List.of(
            "text",
            128,
            1.5,
            Duration.ZERO,
            Bytes.of("k"),
            List.of(1),
            Set.of(1, 2),
            Map.of(1, 2))) {
      Check check = busThat(_ -> Require.that(areSame(value, value), "it is the same"));
      assertThat(violationOf(check).promise()).contains("compares two equal values");
    }
  }

  @Test
  void valuesOfWhichThereIsOnlyOneObjectMayBeCompared() {
    for (Object value : List.of(true, 127, -128L, 'a', String.class, Verdict.SAMPLED)) {
      Check check = busThat(_ -> Require.that(areSame(value, value), "it is the same"));
      assertThat(check.run(OPTIONS).verdict()).isEqualTo(Verdict.EXHAUSTED);
    }
  }

  static final class Updater extends Idle {
    Object current = new Attempt("k");
    int changes;

    @Override
    public void receive(Object message, Context context) {
      Object next = new Attempt("k");
      Object latest = current;
      if (message.equals("assign")) {
        if (latest != next) {
          latest = next;
        }
        if (latest != current) {
          current = latest;
        }
      } else if (next != current) {
        changes++;
        current = next;
      }
    }
  }

  @Test
  void aComparisonMaySaveAnAssignmentButNothingElse() {
    Result result = between(() -> new Greeter("assign"), Updater::new).run(OPTIONS);
    assertThat(result.verdict()).as(result.report()).isEqualTo(Verdict.EXHAUSTED);
    assertThat(violationOf(between(() -> new Greeter("count"), Updater::new)).promise())
        .contains("compares two equal values");
  }

  @Test
  void aShortcutBeforeEqualsIsAllowed() {
    assertThat(
            between(() -> new Greeter(1, "refresh"), () -> new Writer(false))
                .run(OPTIONS)
                .verdict())
        .isEqualTo(Verdict.EXHAUSTED);
  }

  private static final Attempt FIRST = new Attempt("k");

  @Test
  @SuppressWarnings("ReferenceEquality") // That is what is tested.
  void onlyAnEqualsOfTheSameOperandsMakesAShortcut() {
    var held = Optional.of(FIRST);
    Check shortcut =
        busThat(_ -> Require.that(held.get() == FIRST || held.get().equals(FIRST), "equal"));
    assertThat(shortcut.run(OPTIONS).verdict()).isEqualTo(Verdict.EXHAUSTED);
    Check unrelated =
        busThat(
            bus ->
                Require.that(
                    (Object) held.get() == FIRST && !((Object) bus.listener).equals(bus.then),
                    "same"));
    assertThat(violationOf(unrelated).promise()).contains("compares two equal values");
  }

  private static final Consumer<String> OVER_A_SET = knowing(Set.of("a", "b"));

  private static Consumer<String> knowing(Set<String> names) {
    return name -> Require.that(names.contains(name), "it is known");
  }

  @Test
  void aConstantLambdaMayCaptureASet() {
    Check check =
        between(
            () -> new Greeter(1, 2),
            () ->
                new Bus(
                    bus -> {
                      Require.that(
                          bus.listeners.size() == 3 || bus.listeners.contains(OVER_A_SET),
                          "it is there");
                      bus.listeners.add(OVER_A_SET);
                    }));
    assertThat(check.run(OPTIONS).verdict()).isEqualTo(Verdict.EXHAUSTED);
  }

  static final class Scripted extends Idle {
    final Iterator<String> script = List.of("a", "b").iterator();
  }

  @Test
  void anIteratorIsRefusedByItsField() {
    assertThat(between(Idle::new, Scripted::new).run(OPTIONS).report())
        .contains("The field Scripted.script holds");
  }

  private static Check comparing(BiPredicate<String, String> test) {
    return busThat(_ -> Require.that(test.test("a", "a"), "it holds"));
  }

  private static void assertAllowed(List<BiPredicate<String, String>> tests) {
    Result result = comparing((a, b) -> tests.stream().allMatch(it -> it.test(a, b))).run(OPTIONS);
    assertThat(result.verdict()).as(result.report()).isEqualTo(Verdict.EXHAUSTED);
  }

  @Test
  @SuppressWarnings("ReferenceEquality") // That is what is tested.
  void aComparatorMayBeALambda() {
    Comparator<String> order = (a, b) -> a == b ? 0 : Integer.compare(a.length(), b.length());
    assertAllowed(List.of((a, b) -> order.compare(a, b) == 0));
  }

  @Test
  @SuppressWarnings({"ReferenceEquality", "AssignmentExpression"}) // That is what is tested.
  void theUsualShortcutsAreAllowed() {
    List<String> list = List.of("a");
    assertAllowed(
        List.of(
            (a, b) -> {
              String key;
              return (key = a) == b || b.equals(key);
            },
            (a, b) -> {
              String[] keys = {b};
              return keys[0] == a || keys[0].equals(a);
            },
            (a, _) -> list.get(0) == a || list.get(0).equals(a),
            (a, _) -> a == "a" || a.equals("a"),
            (a, b) -> a == b || (a != null && a.equalsIgnoreCase(b)),
            (a, b) -> a == b || a.compareTo(b) == 0));
  }

  @Test
  @SuppressWarnings("ReferenceEquality") // That is what is tested.
  void aShortcutMustGoOnAsEqualsDoes() {
    assertThat(violationOf(comparing((a, b) -> a == b || !a.equals(b))).promise())
        .contains("compares two equal values");
    assertAllowed(
        List.of(
            (a, b) -> {
              if (a == b) {
                return true;
              }
              return a.equals(b);
            },
            (a, b) -> {
              if (a == b) {
                return true;
              }
              boolean equal = a.equals(b);
              return equal;
            },
            (a, b) -> a == b || a.compareTo(b) >= 0,
            (a, b) -> !(a != b && !a.equals(b))));
  }

  private static Stream<DynamicTest> refused(List<BiPredicate<String, String>> tests) {
    return tests.stream()
        .map(
            test ->
                DynamicTest.dynamicTest(
                    "case " + tests.indexOf(test),
                    () ->
                        assertThat(comparing(test).run(OPTIONS).report())
                            .contains("compares two equal values")));
  }

  @SuppressWarnings("ReferenceEquality") // That is its bug.
  static final class Name {
    final String text;

    Name(String text) {
      this.text = text;
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Name name && text == name.text;
    }

    @Override
    public int hashCode() {
      return text.hashCode();
    }
  }

  @TestFactory
  @SuppressWarnings("ReferenceEquality") // That is what is tested.
  Stream<DynamicTest> aShortcutMaySkipNothingButEquals() {
    Comparator<String> keepingDuplicates = (a, b) -> a == b ? 0 : a.compareTo(b) < 0 ? -1 : 1;
    return refused(
        List.of(
            (a, b) -> {
              int[] misses = {0};
              if (a == b) {
                return true;
              }
              misses[0]++;
              return a.equals(b);
            },
            (a, b) -> {
              boolean yes = !a.isEmpty();
              boolean no = a.isEmpty();
              if (a == b) {
                return yes;
              }
              return a.equals(b) ? no : yes;
            },
            (a, b) -> {
              if (a == b) {
                return a.length() == 1;
              }
              return a.equals(b) && a.length() == 1 && b.isEmpty();
            },
            (a, b) -> {
              Iterator<String> rest = List.of(a, "other").iterator();
              return rest.next() == b || rest.next().equals(b);
            },
            (a, b) -> new Name(a).equals(new Name(b)),
            (a, b) -> keepingDuplicates.compare(a, b) == 0));
  }

  @SuppressWarnings("serial") // It is never serialized.
  static final class Cell extends AtomicReference<String> {}

  @TestFactory
  @SuppressWarnings("UnnecessaryAsync") // That is what is tested.
  Stream<DynamicTest> aSwapMayExpectNothingElse() {
    return refused(
        List.of(
            (a, b) -> {
              var held = new AtomicReference<>(a);
              return held.get() != null && held.compareAndSet(b, "next");
            },
            (a, b) -> {
              String seen = new AtomicReference<>(b).get();
              return new AtomicReference<>(a).compareAndSet(seen, "next");
            },
            (a, b) -> {
              var held = new AtomicReference<>(a);
              String seen = held.get();
              List.of(b).forEach(held::set);
              return held.compareAndSet(seen, "next");
            },
            (a, b) -> {
              var held = new AtomicReference<>(a);
              String seen = held.get();
              return held.compareAndSet(!seen.isEmpty() ? b : seen, "next");
            },
            (a, b) -> {
              BiPredicate<String, String> swap = new AtomicReference<>(a)::compareAndSet;
              return swap.test(b, "next");
            },
            (a, b) -> {
              var cell = new Cell();
              cell.set(a);
              return cell.compareAndSet(b, "next");
            },
            (a, b) -> new AtomicReferenceArray<>(new String[] {a}).compareAndSet(0, b, "next")));
  }

  @Test
  @SuppressWarnings({"ReferenceEquality", "UnnecessaryAsync"}) // That is what is tested.
  void theUsualLoopAndAShortcutOnComponentsAreAllowed() {
    Comparator<Attempt> byKey = (a, b) -> a == b ? 0 : a.key().compareTo(b.key());
    assertAllowed(
        List.of(
            (a, b) -> a == b || a.compareToIgnoreCase(b) == 0,
            (a, b) -> byKey.compare(new Attempt(a), new Attempt(b)) == 0,
            (a, b) -> {
              var held = new AtomicReference<>(new Attempt(a));
              var other = new AtomicReference<>(a);
              Attempt seen;
              do {
                seen = held.get();
                if (!seen.key().isEmpty()) {
                  other.accumulateAndGet(b, String::concat);
                }
              } while (!held.compareAndSet(seen, new Attempt(seen.key() + b)));
              return held.compareAndSet(held.get(), seen);
            }));
  }

  @Test
  void anIdentityMapMayNotHoldValues() {
    Check check = busThat(_ -> new IdentityHashMap<Object, Integer>().put(new Attempt("k"), 1));
    assertThat(violationOf(check).promise()).contains("of Attempt in an IdentityHashMap");
  }

  @Test
  void compareAndSetComparesByIdentityToo() {
    Check check = comparing((a, b) -> new AtomicReference<>(a).compareAndSet(b, "next"));
    assertThat(violationOf(check).promise()).contains("compares two equal values");
  }

  @Test
  @SuppressWarnings("UnnecessaryAsync") // That is what is tested.
  void butItMayExpectWhatItHasJustRead() {
    assertAllowed(
        List.of(
            (a, b) -> {
              var held = new AtomicReference<>(a);
              String seen = held.get();
              return held.compareAndSet(seen, seen + b);
            },
            (a, b) -> new AtomicReference<>(a).updateAndGet(it -> it + b).equals("aa"),
            (a, _) -> new AtomicReference<String>().compareAndSet(null, a),
            (_, _) -> new AtomicReference<>(Verdict.SAMPLED).compareAndSet(Verdict.SAMPLED, null)));
  }
}
