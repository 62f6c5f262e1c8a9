package dev.piecewise.checker;

import static dev.piecewise.checker.Fixtures.OPTIONS;
import static dev.piecewise.checker.Fixtures.between;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piecewise.checker.Fixtures.Idle;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Require;
import java.security.SecureRandom;
import java.text.SimpleDateFormat;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Hashtable;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.WeakHashMap;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;

/**
 * Each route works out a bit that is up to the JVM. Of two checks, one expects 0 and the other 1.
 * So each fails in some JVM, and neither may pass.
 */
class JvmChoicesTest {
  record Route(String name, Function<Callable<?>, Check> place, Callable<Integer> bit, String why) {
    Check expecting(int expected) {
      Callable<Integer> code = bit;
      return place.apply(
          () -> {
            Require.that((code.call() & 1) == expected, "it is as expected");
            return "done";
          });
    }
  }

  enum Name {
    ANN,
    BOB
  }

  record Key(String text) {}

  private static final List<Key> KEYS =
      IntStream.range(16, 32)
          .mapToObj(bits -> Integer.toBinaryString(bits).replace("0", "Aa").replace("1", "BB"))
          .map(Key::new)
          .toList();

  @SuppressWarnings("unchecked")
  static int behindACast() {
    Set<Name> all = new HashSet<>(List.of(Name.ANN, Name.BOB));
    Set<String> texts = (Set<String>) (Set<?>) all;
    return Name.ANN.equals(texts.toArray()[0]) ? 0 : 1;
  }

  @SuppressWarnings("ArrayRecordComponent")
  record Blob(byte[] bytes) {}

  private static final Blob BLOB = new Blob(new byte[1]);
  private static final Object LOCK = new Object();

  static final class Memory {
    static final long FREE = Runtime.getRuntime().freeMemory();
  }

  private static int jitter;

  static final class Tuner {
    static {
      jitter = new Random().nextInt(2);
    }
  }

  static int tuned() throws ClassNotFoundException {
    Class.forName(JvmChoicesTest.class.getName() + "$Tuner");
    return jitter;
  }

  public static final class Hidden {
    public static int first() {
      return Set.of(0, 1).iterator().next();
    }
  }

  static int call(Class<?> type, String name) throws ReflectiveOperationException {
    return (int) type.getMethod(name).invoke(null);
  }

  interface Two {
    void ann();

    void bob();
  }

  interface Three extends Two {
    void cy();
  }

  private static Integer drawn;
  private static final Map<String, Long> NOTED = new HashMap<>();

  static synchronized int draw() {
    drawn = drawn == null ? new Random().nextInt(2) : drawn;
    return drawn;
  }

  static synchronized int firstReading() {
    return NOTED.computeIfAbsent("start", _ -> System.nanoTime()).intValue() >> 10;
  }

  static int firstOf(Map<Name, Integer> map) {
    map.put(Name.ANN, 0);
    map.put(Name.BOB, 1);
    return map.values().iterator().next();
  }

  static int notedByAFilter() {
    var seen = new ArrayList<Integer>();
    var _ = Set.of(0, 1).stream().filter(seen::add).sorted().toList();
    return seen.getFirst();
  }

  static int shuffled() {
    var all = new ArrayList<>(List.of(0, 1));
    Collections.shuffle(all, new Random());
    return all.getFirst();
  }

  private static Route machine(String name, Callable<Integer> bit, String why) {
    return new Route(name, OrdinaryCodeTest::inAHandler, bit, why);
  }

  private static Route library(String name, Callable<Integer> bit, String why) {
    return new Route(name, OrdinaryCodeTest::inALibrary, bit, why);
  }

  @TestFactory
  @SuppressWarnings({"ObjectToString", "JdkObsolete"})
  Stream<DynamicTest> neitherCheckPasses() {
    return DynamicTest.stream(
        Stream.of(
            machine(
                "colliding keys",
                () -> KEYS.indexOf(new HashSet<>(KEYS).iterator().next()),
                "colliding"),
            machine("an unchecked cast", JvmChoicesTest::behindACast, "hash by identity"),
            machine("an identity inside a text", () -> ("" + BLOB).hashCode(), "identity hash"),
            machine(
                "an identity printed as an Object", () -> ("" + LOCK).hashCode(), "identity hash"),
            machine(
                "an input that is no known draw", () -> Long.bitCount(Memory.FREE), "freeMemory"),
            machine("an initializer that is set off by name", JvmChoicesTest::tuned, "Tuner"),
            library("reflection in a library", () -> call(Hidden.class, "first"), "Hidden.first"),
            library(
                "the order of methods in a library",
                () -> (int) Two.class.getDeclaredMethods()[0].getName().charAt(0),
                "in another JVM"),
            library(
                "the middle of three methods",
                () -> Three.class.getMethods()[1].getName().equals("ann") ? 0 : 1,
                "in another JVM"),
            library("a draw that a library keeps", JvmChoicesTest::draw, "only the first time"),
            library(
                "a reading that it keeps in a map",
                JvmChoicesTest::firstReading,
                "only the first time"),
            library("its process", () -> (int) ProcessHandle.current().pid(), "ProcessHandle"),
            machine(
                "a clock by reflection",
                () -> System.class.getMethod("nanoTime").invoke(null).toString().length(),
                "System.nanoTime"),
            machine("a date", () -> LocalDate.now(ZoneOffset.UTC).getDayOfMonth(), "LocalDate.now"),
            machine("a hash in a format", () -> String.format("%h", Name.ANN).length(), "identity"),
            machine(
                "a parallel stream",
                () -> IntStream.of(0, 1).parallel().findAny().orElseThrow(),
                "IntStream.parallel"),
            machine(
                "a stream that is made parallel",
                () -> StreamSupport.stream(List.of(0).spliterator(), true).findAny().orElseThrow(),
                "StreamSupport.stream"),
            machine(
                "the start of a century",
                () ->
                    (int)
                        (new SimpleDateFormat("yy", Locale.ROOT)
                                .get2DigitYearStart()
                                .toInstant()
                                .getEpochSecond()
                            >> 24),
                "get2DigitYearStart"),
            machine("a random id", () -> UUID.randomUUID().toString().length(), "UUID.randomUUID"),
            machine("entropy", () -> new SecureRandom().nextInt(1), "nextInt"),
            machine("a shuffle", JvmChoicesTest::shuffled, "Collections.shuffle"),
            machine("a filter with an effect", JvmChoicesTest::notedByAFilter, "order"),
            machine("an identity map", () -> firstOf(new IdentityHashMap<>()), "order"),
            machine("a weak map", () -> firstOf(new WeakHashMap<>()), "order"),
            machine("a hash table", () -> firstOf(new Hashtable<>()), "order"),
            machine(
                "a reference to a hash",
                () -> Stream.of(LOCK).map(Object::hashCode).toList().getFirst(),
                "identity")),
        Route::name,
        route -> {
          for (int expected = 0; expected < 2; expected++) {
            Result result = route.expecting(expected).run(OPTIONS);
            assertThat(result.verdict().passed()).as(result.report()).isFalse();
            assertThat(result.report()).contains(route.why());
          }
        });
  }

  record BuiltByOrder() implements Suite {
    @Override
    public List<Check> checks() {
      return Stream.of(0, 1)
          .map(
              expected -> {
                boolean holds = Set.of(0, 1).iterator().next().equals(expected);
                return between(Idle::new, Idle::new).invariant("it is first", _ -> holds);
              })
          .toList();
    }
  }

  @Test
  void norDoThoseThatASuiteBuiltByOrderAndThatAreRunWithoutIt() {
    for (Check check : new BuiltByOrder().checks()) {
      assertThatThrownBy(() -> check.run(OPTIONS))
          .isInstanceOf(CompositionError.class)
          .hasMessageContaining("can see the order of");
    }
  }

  @Test
  void norThoseWithAWrappedPredicate() {
    for (int expected : List.of(0, 1)) {
      Check check =
          between(Idle::new, Idle::new)
              .invariant("it is first", Predicate.not(_ -> Hidden.first() != expected));
      assertThat(Fixtures.violationOf(check, OPTIONS).promise()).contains("can see the order of");
    }
  }

  record Moody() implements Machine<Object> {
    @Override
    public void receive(Object message, Context context) {
      Require.that(System.nanoTime() != 0, "time has begun");
    }
  }

  @Test
  void aModelThatOnlyExplainsRunsIsWatchedToo() {
    Check check =
        Check.named("test")
            .of(Fixtures.bob(Idle::new))
            .refines(
                Piece.model("moody").bind(_ -> new Moody(), Fixtures.BOB).start(Fixtures.BOB.at(1)))
            .within(Fixtures.alice(() -> new Fixtures.Greeter("look")));
    assertThat(Fixtures.violationOf(check).promise())
        .contains("Moody.receive calls System.nanoTime");
  }

  /** Only a rare message reads its constant. */
  static final class Early extends Idle {
    static final long STARTED = System.nanoTime();

    int count;

    @Override
    public void receive(Object message, Context context) {
      if (count == 0 && context.choose(2) == 0) {
        count = STARTED == 0 ? -1 : 100;
      } else if (count++ < 5) {
        context.send(context.self(Fixtures.BOB), "again");
      }
    }
  }

  @Test
  void anInitializerThatRanBeforeAnyCheckCountsOnAPathThatNoSampleTakes() {
    assertThat(Early.STARTED).isNotZero();
    Check check = between(() -> new Fixtures.Greeter("look"), Early::new);
    assertThat(Fixtures.violationOf(check, OPTIONS).promise())
        .contains("Early.<clinit> calls System.nanoTime");
  }
}
