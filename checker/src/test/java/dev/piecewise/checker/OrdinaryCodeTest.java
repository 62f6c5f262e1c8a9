package dev.piecewise.checker;

import static dev.piecewise.checker.Fixtures.OPTIONS;
import static dev.piecewise.checker.Fixtures.between;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.checker.Fixtures.Greeter;
import dev.piecewise.checker.SetOrderTest.Looker;
import dev.piecewise.checker.drive.Driver;
import dev.piecewise.checker.drive.Library;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Machine;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;

/** Java that comes close to the JVM's choices, does the same in every JVM, and so must pass. */
class OrdinaryCodeTest {
  enum Name {
    ANN,
    BOB,
    CY
  }

  record Names(Set<String> all) {}

  static final class Runner extends Looker {
    final Callable<?> code;

    Runner(Callable<?> code) {
      this.code = code;
    }

    @Override
    public void receive(Object message, Context context) {
      try {
        seen = code.call();
      } catch (Exception e) {
        throw new IllegalStateException(e);
      }
    }
  }

  static Check inAHandler(Callable<?> code) {
    return between(() -> new Greeter("look"), () -> new Runner(code));
  }

  static Check inALibrary(Callable<?> code) {
    Driver driver =
        host -> {
          try {
            host.send(0, code.call());
          } catch (Exception e) {
            throw new IllegalStateException(e);
          }
          return (_, _) -> {};
        };
    return Check.named("library").drives(new Library("toy", 1, _ -> driver));
  }

  static final class Tokens {
    static final SecureRandom ENTROPY = new SecureRandom();
    static final Random SPARE = new Random();
    static final Integer LENGTH = Integer.valueOf("16");
  }

  static final class Uptime {
    static final long STARTED = System.nanoTime();
    static final List<Name> ALL = List.of(Name.values());
  }

  static final class Instance {
    static final List<UUID> IDS = new ArrayList<>();

    static {
      IDS.add(UUID.randomUUID());
    }

    static int twice(int number) {
      return 2 * number;
    }
  }

  enum Clocks implements LongSupplier {
    REAL(System::nanoTime),
    FROZEN(() -> 0);

    final LongSupplier clock;

    Clocks(LongSupplier clock) {
      this.clock = clock;
    }

    @Override
    public long getAsLong() {
      return clock.getAsLong();
    }
  }

  /** It hashes by identity, and serves only for look-ups. */
  static final class Key {
    final Name name;

    Key(Name name) {
      this.name = name;
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Key key && key.name == name;
    }

    @Override
    public int hashCode() {
      return Objects.hash(name);
    }
  }

  record Ordinal(Name name) {
    @Override
    public final boolean equals(Object other) {
      return other instanceof Ordinal it && it.name == name;
    }

    @Override
    public final int hashCode() {
      return name.ordinal();
    }
  }

  record Pair(int left, int right) {}

  private static final Logger LOG = Logger.getLogger("ordinary");
  private static final Set<String> WORDS = Set.of("one", "three", "eleven");
  private static final Map<Name, Integer> RANKS = Map.of(Name.ANN, 1, Name.BOB, 2, Name.CY, 3);

  static Object require(Object value, boolean holds) {
    if (!holds) {
      throw new IllegalArgumentException("not as it should be: " + value);
    }
    return "as it should be";
  }

  static <T> T firstOf(List<T> all) {
    return new HashSet<>(all).iterator().next();
  }

  @SuppressWarnings("ObjectToString")
  static Object logsIfEmpty() {
    if (WORDS.isEmpty()) {
      LOG.warning("no words for " + new OtherJvmTest.Token());
    }
    return 1;
  }

  static Object logs() {
    LOG.setUseParentHandlers(false);
    LOG.log(Level.WARNING, "the words are {0}", WORDS);
    return 1;
  }

  static Object seededLater() {
    var random = new Random();
    random.setSeed(7);
    var all = new ArrayList<>(List.of(1, 2, 3));
    Collections.shuffle(all, random);
    return List.copyOf(all);
  }

  static Object manyPairs() {
    var all = new HashSet<Pair>();
    IntStream.range(0, 4_000).forEach(each -> all.add(new Pair(each / 100, each % 100)));
    return all.iterator().next();
  }

  static Object sortedWithAComparator() {
    var sorted = new TreeSet<>(Comparator.comparing(String::length));
    sorted.addAll(WORDS);
    return sorted.first();
  }

  private static Named<Callable<?>> code(String name, Callable<?> code) {
    return Named.of(name, code);
  }

  private static Stream<Named<Callable<?>>> harmless() {
    return Stream.of(
        code("an exception that is not thrown", () -> require(new Names(WORDS), true)),
        code("a log line that is not reached", OrdinaryCodeTest::logsIfEmpty),
        code("a log line with a set in it", OrdinaryCodeTest::logs),
        code("a constant beside generators", () -> Tokens.LENGTH),
        code("a constant beside a clock's reading", () -> Uptime.ALL),
        code("a method beside a drawn constant", () -> Instance.twice(2)),
        code("an enum of clocks of which one is real", () -> Clocks.FROZEN.getAsLong()),
        code("a generator that is seeded later", OrdinaryCodeTest::seededLater),
        code("a sum", () -> RANKS.values().stream().mapToInt(rank -> rank).sum()),
        code("a test of all", () -> WORDS.stream().allMatch(word -> word.contains("e"))),
        code("a count", () -> WORDS.stream().filter(word -> word.length() > 3).count()),
        code("a sort after a map", () -> WORDS.stream().map(String::length).sorted().toList()),
        code("a longest", () -> WORDS.stream().max(Comparator.comparing(String::length))),
        code("a tree without ties", OrdinaryCodeTest::sortedWithAComparator),
        code(
            "sorted entries",
            () -> RANKS.entrySet().stream().sorted(Map.Entry.comparingByKey()).toList().toString()),
        code("enum copies", () -> "" + new EnumMap<>(RANKS) + EnumSet.copyOf(RANKS.keySet())),
        code("equal sets", () -> new Names(WORDS).equals(new Names(new HashSet<>(WORDS)))),
        code("copies", () -> Set.copyOf(new HashMap<>(RANKS).keySet()).size()),
        code("a concurrent copy", () -> new ConcurrentHashMap<>(RANKS).get(Name.CY)),
        code("a set of one", () -> Set.copyOf(List.of(Name.ANN)).iterator().next()),
        code("a generic hash set of strings", () -> firstOf(List.of("ann", "bob"))),
        code("many records", OrdinaryCodeTest::manyPairs),
        code(
            "records that hash by ordinals",
            () -> "" + firstOf(List.of(new Ordinal(Name.ANN), new Ordinal(Name.BOB)))),
        code("a look-up by identity", () -> Map.of(new Key(Name.ANN), 1).get(new Key(Name.ANN))),
        code(
            "groups that are only asked",
            () ->
                Stream.of(Name.values())
                    .collect(Collectors.groupingBy(name -> name, Collectors.counting()))
                    .get(Name.ANN)),
        code("reflection", () -> String.class.getMethod("length").invoke("ann")),
        code("a class by its name", () -> Class.forName("java.util.BitSet").getSimpleName()),
        code("a property", () -> Boolean.getBoolean("debug")),
        code("a format", () -> String.format(Locale.GERMANY, "%,.2f %s", 1234.5, Name.ANN)),
        code(
            "a date",
            () ->
                DateTimeFormatter.RFC_1123_DATE_TIME.format(Instant.EPOCH.atZone(ZoneOffset.UTC))),
        code(
            "named groups",
            () -> Pattern.compile("(?<a>a)(?<b>b)").matcher("ab").replaceAll("${b}")),
        code(
            "a digest",
            () ->
                HexFormat.of()
                    .formatHex(
                        MessageDigest.getInstance("SHA-256")
                            .digest("ann".getBytes(StandardCharsets.UTF_8)))));
  }

  @TestFactory
  Stream<DynamicTest> aMachineMayUseIt() {
    return DynamicTest.stream(harmless(), code -> assertPasses(inAHandler(code).run(OPTIONS)));
  }

  @TestFactory
  Stream<DynamicTest> soMayALibrary() {
    return DynamicTest.stream(harmless(), code -> assertPasses(inALibrary(code).run(OPTIONS)));
  }

  static final class DoesNotThrow extends Looker {
    @Override
    public void receive(Object message, Context context) {
      seen = require(new Names(Set.of("ann", "bob")), true);
    }
  }

  static final class DoesNotLog extends Looker {
    @Override
    public void receive(Object message, Context context) {
      seen = logsIfEmpty();
    }
  }

  static final class ReadsAConstant extends Looker {
    @Override
    public void receive(Object message, Context context) {
      seen = Tokens.LENGTH;
    }
  }

  static final class PicksAClock extends Looker {
    @Override
    public void receive(Object message, Context context) {
      seen = Clocks.FROZEN.getAsLong();
    }
  }

  static final class Sums extends Looker {
    @Override
    public void receive(Object message, Context context) {
      seen = RANKS.values().stream().mapToInt(rank -> rank).sum();
    }
  }

  static final class SortsByLength extends Looker {
    @Override
    public void receive(Object message, Context context) {
      seen = sortedWithAComparator();
    }
  }

  static final class SeedsLater extends Looker {
    @Override
    public void receive(Object message, Context context) {
      seen = seededLater();
    }
  }

  /** An analysis of bytecode sees these calls, where it cannot follow a function in a field. */
  @TestFactory
  Stream<DynamicTest> alsoIfTheMachineItselfMakesTheCall() {
    return DynamicTest.stream(
        Stream.<Supplier<Machine<Object>>>of(
            DoesNotThrow::new,
            DoesNotLog::new,
            ReadsAConstant::new,
            PicksAClock::new,
            Sums::new,
            SortsByLength::new,
            SeedsLater::new),
        machine -> machine.get().getClass().getSimpleName(),
        machine -> assertPasses(between(() -> new Greeter("look"), machine).run(OPTIONS)));
  }

  private static volatile long lastCalled;

  @Test
  void aLibraryMayReadAClockOrDrawIfItsRunsDoNotShowIt() {
    Check check =
        inALibrary(
            () -> {
              lastCalled =
                  System.nanoTime() + new Random().nextInt() + Instant.now().toEpochMilli();
              return "done";
            });
    assertPasses(check.run(OPTIONS));
    assertThat(lastCalled).isNotZero();
  }

  record ReplacesItsClock() implements Suite {
    static final class Settings {
      Clock clock = Clock.systemUTC();
    }

    @Override
    public List<Check> checks() {
      var settings = new Settings();
      settings.clock = Clock.fixed(Instant.EPOCH, ZoneOffset.UTC);
      long now = settings.clock.millis();
      return List.of(inAHandler(() -> now));
    }
  }

  @Test
  void aSuiteMayMakeARealClockAndReplaceIt() {
    Check check = new ReplacesItsClock().checks().getFirst();
    assertPasses(check.run(OPTIONS.suite(ReplacesItsClock.class)));
  }

  private static void assertPasses(Result result) {
    assertThat(result.verdict()).as(result.report()).isEqualTo(Verdict.EXHAUSTED);
  }
}
