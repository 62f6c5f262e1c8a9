package dev.piecewise.checker;

import static dev.piecewise.checker.Fixtures.OPTIONS;
import static dev.piecewise.checker.Fixtures.between;
import static dev.piecewise.checker.Fixtures.violationOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.checker.Fixtures.Idle;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Require;
import java.lang.ref.Reference;
import java.lang.ref.SoftReference;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.text.DecimalFormatSymbols;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Base64;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.ListResourceBundle;
import java.util.Locale;
import java.util.Map;
import java.util.ResourceBundle;
import java.util.TimeZone;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.logging.Level;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A handler that reaches past its own state, to static fields or to the JVM, never passes. */
class BeyondTheMachineTest {
  static final class Replica extends Idle {
    static final Map<String, String> TABLE = new TreeMap<>();

    @Override
    public void start(Context context) {
      TABLE.put("k", "v");
    }
  }

  static final class Follower extends Idle {
    static int leader;

    static void follow(int node) {
      leader = node;
    }

    @Override
    public void start(Context context) {
      follow(1);
    }
  }

  @Test
  void aStaticTableIsNamedInEverySearch() {
    for (int search = 0; search < 2; search++) {
      assertNamed(between(Replica::new, Replica::new), "Replica.TABLE");
    }
  }

  @Test
  void soIsAStaticNumber() {
    assertNamed(between(Follower::new, Follower::new), "Follower.leader");
  }

  @SuppressWarnings("ImmutableEnumChecker") // That is its bug.
  enum Singleton {
    INSTANCE;
    final Map<String, String> table = new ConcurrentHashMap<>();
  }

  static final class Doer extends Idle {
    final Runnable deed;

    Doer(Runnable deed) {
      this.deed = deed;
    }

    @Override
    public void start(Context context) {
      deed.run();
    }
  }

  static Check doing(Runnable deed) {
    return between(() -> new Doer(deed), Idle::new);
  }

  @Test
  void soIsAConcurrentTableInAnEnum() {
    assertNamed(doing(() -> Singleton.INSTANCE.table.put("k", "v")), "Singleton.INSTANCE");
  }

  @SuppressWarnings("ImmutableEnumChecker") // That is its bug.
  enum Ballot {
    GIVEN,
    LOOKED_UP,
    LISTED,
    NARROW,
    WIDE,
    CLEARED,
    UNCHANGED,
    WITH_A_BODY {
      int votes;

      @Override
      void vote() {
        Require.that(++votes > 0, "it counts");
      }
    };

    final List<Integer> voters = new ArrayList<>();
    int round;
    long deadline;

    void vote() {
      voters.add(0);
    }
  }

  /** The handler gets the constant with no read of a static field. */
  private static Check using(Ballot ballot, Consumer<Ballot> deed) {
    return doing(() -> deed.accept(ballot));
  }

  @Test
  void howeverTheHandlerCameByTheConstant() {
    assertNamed(using(Ballot.GIVEN, Ballot::vote), "Ballot.GIVEN.voters");
    // From now on the JDK has the constants, and does not ask their class again.
    assertThat(EnumSet.allOf(Ballot.class)).contains(Ballot.valueOf("LISTED"));
    assertNamed(doing(() -> Ballot.valueOf("LOOKED_UP").voters.add(0)), "Ballot.LOOKED_UP.voters");
    assertNamed(
        doing(() -> List.copyOf(EnumSet.allOf(Ballot.class)).get(2).vote()),
        "Ballot.LISTED.voters");
  }

  @Test
  void andWhicheverFieldOfItChanges() {
    assertNamed(using(Ballot.NARROW, it -> it.round = 1), "Ballot.NARROW.round");
    assertNamed(using(Ballot.WIDE, it -> it.deadline = 1), "Ballot.WIDE.deadline");
    assertNamed(using(Ballot.WITH_A_BODY, Ballot::vote), "Ballot.WITH_A_BODY.votes");
    Consumer<Ballot> scribble =
        it -> {
          it.vote();
          it.voters.clear();
        };
    assertNamed(using(Ballot.CLEARED, scribble), "Ballot.CLEARED.voters");
  }

  @Test
  void butAnEnumsTableMayBeRead() {
    Check check =
        using(Ballot.UNCHANGED, it -> Require.that(it.voters.size() == it.deadline, "it is empty"));
    Result result = check.run(OPTIONS);
    assertThat(result.verdict()).as(result.report()).isEqualTo(Verdict.EXHAUSTED);
  }

  private static final Map<String, String> SCRATCH = new TreeMap<>();

  @Test
  void soIsATableThatIsClearedAgain() {
    assertNamed(
        doing(
            () -> {
              SCRATCH.put("k", "v");
              SCRATCH.clear();
            }),
        "SCRATCH");
  }

  static final class LateScribbler extends Idle {
    static final Map<String, String> NOTES = new TreeMap<>();

    int steps;

    @Override
    public void start(Context context) {
      context.soon("step");
    }

    @Override
    public void remind(Object reminder, Context context) {
      if (NOTES.isEmpty() && ++steps < 500) {
        start(context);
      } else {
        NOTES.put("k", "v");
        NOTES.clear();
      }
    }
  }

  @Test
  void howeverLateThatHappens() {
    assertNamed(between(LateScribbler::new, Idle::new), "LateScribbler.NOTES");
  }

  static final class NoteLeaver extends Idle {
    static final int[] SLOTS = new int[4096];

    int steps;

    @Override
    public void start(Context context) {
      context.soon("step");
    }

    @Override
    public void remind(Object reminder, Context context) {
      SLOTS[0] = ++steps == 50 ? 1 : 0;
      if (steps < 60) {
        start(context);
      }
    }
  }

  @Test
  void andHoweverLargeTheTableIs() {
    assertNamed(between(NoteLeaver::new, Idle::new), "NoteLeaver.SLOTS");
  }

  @SuppressWarnings("serial") // It is never serialized.
  static final class Table extends TreeMap<String, String> {}

  private static final Table INHERITED = new Table();
  private static final ByteBuffer BUFFER = ByteBuffer.allocate(8);
  private static final LongAdder ADDER = new LongAdder();

  @Test
  void soAreASubclassOfAMapABufferAndAnAdder() {
    assertNamed(doing(() -> INHERITED.put("k", "v")), "INHERITED");
    assertNamed(doing(() -> BUFFER.putLong(0, 7)), "BUFFER");
    assertNamed(doing(() -> ADDER.add(2)), "ADDER");
  }

  private static final ThreadLocal<int[]> OWN = ThreadLocal.withInitial(() -> new int[1]);
  private static final List<ThreadLocal<String>> NESTED = List.of(new InheritableThreadLocal<>());
  private static final ClassValue<int[]> BY_CLASS =
      new ClassValue<>() {
        @Override
        protected int[] computeValue(Class<?> type) {
          return new int[1];
        }
      };

  @Test
  void whatKeepsItsContentsElsewhereIsRefused() {
    assertRefused(doing(() -> OWN.get()[0] = 1), "OWN holds a ThreadLocal");
    assertRefused(doing(() -> NESTED.getFirst().set("v")), "NESTED holds a ThreadLocal");
    assertRefused(doing(() -> BY_CLASS.get(Object.class)[0] = 1), "BY_CLASS holds a ClassValue");
  }

  private static final Iterator<Integer> IDS = Stream.iterate(0, id -> id + 1).iterator();
  private static final Matcher MATCHER = Pattern.compile("a").matcher("");
  private static final Reference<int[]> SOFT = new SoftReference<>(new int[1]);
  private static final DateTimeFormatterBuilder FORMAT = new DateTimeFormatterBuilder();
  private static final Phaser PHASER = new Phaser(1);
  private static final MessageDigest DIGEST = sha256();

  private static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError(e);
    }
  }

  @Test
  void anyOtherClassOfTheJdkIsLookedInto() {
    assertNamed(doing(() -> IDS.next()), "IDS");
    assertNamed(doing(() -> MATCHER.reset("aa")), "MATCHER");
    assertNamed(doing(() -> SOFT.get()[0] = 1), "SOFT");
    assertNamed(doing(() -> FORMAT.appendLiteral("a")), "FORMAT");
    assertNamed(doing(() -> PHASER.arrive()), "PHASER");
    assertNamed(doing(() -> DIGEST.update((byte) 1)), "DIGEST");
  }

  private static final Pattern WORD = Pattern.compile("(?<word>\\w+)");
  private static final DateTimeFormatter DAY = DateTimeFormatter.ofPattern("d MMM", Locale.ROOT);
  private static final ZoneId ZONE = ZoneId.of("Europe/Paris");
  private static final Path FOLDER = Path.of("a", "b");
  private static final Charset CHARSET = StandardCharsets.UTF_8;
  private static final Base64.Encoder BASE64 = Base64.getEncoder();
  private static final HexFormat HEX = HexFormat.of();
  private static final ByteBuffer DIRECT = ByteBuffer.allocateDirect(8);
  private static final Object MONITOR = new Object();

  private static List<Object> useConstants() {
    synchronized (MONITOR) {
      return List.of(
          WORD.matcher("a").replaceAll("${word}"),
          DAY.format(Instant.EPOCH.atZone(ZONE)),
          FOLDER.getFileName().toString() + FOLDER,
          BASE64.encodeToString("a".getBytes(CHARSET)),
          HEX.toHexDigits(DIRECT.get(0) + ByteBuffer.allocateDirect(8).get(0)));
    }
  }

  @Test
  void butItsConstantsMayFillTheirCaches() {
    Result result = doing(BeyondTheMachineTest::useConstants).run(OPTIONS);
    assertThat(result.verdict()).as(result.report()).isEqualTo(Verdict.EXHAUSTED);
  }

  private static final BitSet MASK = sparseBits();
  private static final BitSet FLAGS = sparseBits();
  private static final TimeZone PARIS = TimeZone.getTimeZone("Europe/Paris");
  private static final TimeZone MOVED = TimeZone.getTimeZone("Europe/Paris");
  private static final DecimalFormatSymbols SYMBOLS = new DecimalFormatSymbols(Locale.US);
  private static final Level LEVEL = Level.FINE;

  @SuppressWarnings("JdkObsolete") // Users may have one.
  private static final CharSequence TEXT = new StringBuffer("a");

  private static final ResourceBundle BUNDLE =
      new ListResourceBundle() {
        @Override
        protected Object[][] getContents() {
          return new Object[][] {{"k", "v"}};
        }
      };

  /** It has spare room, which its first clone takes away. */
  private static BitSet sparseBits() {
    var bits = new BitSet();
    IntStream.of(1, 70, 130).forEach(bits::set);
    return bits;
  }

  private static List<Object> readChangeables() {
    return List.of(
        MASK.clone(),
        PARIS.toZoneId(),
        SYMBOLS.getCurrencySymbol(),
        LEVEL.getLocalizedName(),
        TEXT.toString(),
        BUNDLE.getString("k"));
  }

  @Test
  void soMayWhatCouldBeChangedButIsOnlyRead() {
    Result result = doing(BeyondTheMachineTest::readChangeables).run(OPTIONS);
    assertThat(result.verdict()).as(result.report()).isEqualTo(Verdict.EXHAUSTED);
    assertNamed(doing(() -> FLAGS.set(2)), "FLAGS");
    assertNamed(doing(() -> MOVED.setRawOffset(0)), "MOVED");
  }

  @SuppressWarnings("serial") // It is never serialized.
  static final class Ids extends TreeMap<String, Integer> {
    int next;

    @Override
    public Integer get(Object key) {
      return ++next;
    }
  }

  /** Each call is answered with the next number. */
  static final class Counter implements Comparator<String>, InstantSource, InvocationHandler {
    int calls;

    @Override
    public int compare(String one, String other) {
      return ++calls * one.compareTo(other);
    }

    @Override
    public Instant instant() {
      return Instant.ofEpochSecond(++calls);
    }

    @Override
    public Object invoke(Object proxy, Method method, Object[] arguments) {
      return ++calls;
    }
  }

  private static final Map<String, Integer> VIEW =
      Collections.unmodifiableMap(Collections.synchronizedMap(new Ids()));
  private static final TreeSet<String> RANKED =
      new TreeSet<>(new Counter().thenComparing(String::length));
  private static final InstantSource SHIFTED =
      InstantSource.offset(new Counter(), Duration.ofHours(1));
  private static final IntSupplier PROXY =
      (IntSupplier)
          Proxy.newProxyInstance(
              Counter.class.getClassLoader(), new Class<?>[] {IntSupplier.class}, new Counter());

  @Test
  void noWrapperOfTheJdkHidesACounter() {
    assertNamed(doing(() -> VIEW.get("k")), "VIEW");
    assertNamed(doing(() -> RANKED.comparator().compare("a", "b")), "RANKED");
    assertNamed(doing(() -> Require.that(SHIFTED.millis() > 0, "it runs")), "SHIFTED");
    assertNamed(doing(() -> Require.that(PROXY.getAsInt() > 0, "it counts")), "PROXY");
  }

  static final class Flusher extends Thread {}

  private static void handTo(Executor executor) {
    executor.execute(() -> {});
  }

  @Test
  void workForAnotherThreadIsAViolationWhateverTheCallIsNamed() {
    assertThat(violationOf(doing(() -> new Flusher().start())).promise()).contains("Thread.start");
    assertThat(violationOf(doing(() -> handTo(ForkJoinPool.commonPool()))).promise())
        .contains("ForkJoinPool.execute");
    assertThat(violationOf(doing(() -> ForkJoinTask.adapt(() -> {}).fork().join())).promise())
        .contains("ForkJoinTask.fork");
  }

  /** The method is declared by a supertype of its receiver. */
  private static Executor boundToASubtype() {
    return Thread.ofVirtual()::start;
  }

  @Test
  void aBoundMethodReferenceIsHarmlessUntilItIsCalled() {
    Result result = doing(() -> boundToASubtype()).run(OPTIONS);
    assertThat(result.verdict()).as(result.report()).isEqualTo(Verdict.EXHAUSTED);
    assertThat(violationOf(doing(() -> handTo(boundToASubtype()))).promise()).contains(".start");
  }

  static final class Link {
    static final Link CHAIN =
        Stream.iterate(new Link(null), Link::new).skip(50_000).findFirst().orElseThrow();

    final Link next;
    private int hash;

    Link(Link next) {
      this.next = next;
    }

    int cachedHash() {
      hash = hash == 0 ? 7 : hash;
      return hash;
    }
  }

  @Test
  void aConstantMayBeDeepAndItsCacheIsExcusedOnlyByName() {
    Check check = doing(() -> Link.CHAIN.cachedHash());
    assertNamed(check, "Link.CHAIN");
    assertNamed(check.ignoringStatic("Link.CHAI", "ink.CHAIN"), "Link.CHAIN");
    Result result = check.ignoringStatic("Link.CHAIN").run(OPTIONS);
    assertThat(result.verdict()).as(result.report()).isEqualTo(Verdict.EXHAUSTED);
    assertThat(result.summary()).contains("ignoring static Link.CHAIN");
  }

  static void assertNamed(Check check, String field) {
    assertRefused(check, "static state has changed", field);
  }

  static void assertRefused(Check check, String... words) {
    Result result = check.run(OPTIONS);
    assertThat(result.verdict()).as(result.report()).isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(result.summary()).contains(words);
  }

  static final class Quitter extends Idle {
    @Override
    @SuppressWarnings("SystemExitOutsideMain") // That is its bug.
    public void start(Context context) {
      System.exit(0);
    }
  }

  @Test
  void anExitOnAnotherThreadIsStoppedAndIsNoPass() {
    for (boolean pooled : List.of(false, true)) {
      Result result = OrdinaryCodeTest.inALibrary(() -> haltElsewhere(pooled)).run(OPTIONS);
      assertThat(result.verdict()).as(result.report()).isEqualTo(Verdict.INCONCLUSIVE);
    }
  }

  @Test
  void soIsOneOnAThreadThatInheritsNothing() {
    Check check =
        OrdinaryCodeTest.inALibrary(
            () ->
                haltOn(
                    task -> Thread.ofPlatform().inheritInheritableThreadLocals(false).start(task)));
    Result result = check.run(OPTIONS);
    assertThat(result.verdict()).as(result.report()).isEqualTo(Verdict.INCONCLUSIVE);
  }

  private static String haltElsewhere(boolean pooled) throws InterruptedException {
    return haltOn(pooled ? ForkJoinPool.commonPool() : task -> new Thread(task).start());
  }

  private static String haltOn(Executor executor) throws InterruptedException {
    var ended = new CountDownLatch(1);
    var _ =
        CompletableFuture.runAsync(() -> Runtime.getRuntime().halt(0), executor)
            .whenComplete((_, _) -> ended.countDown());
    ended.await();
    return "done";
  }

  @Test
  void anExitIsAViolation() {
    assertThat(violationOf(between(Quitter::new, Idle::new)).promise()).contains("System.exit");
  }

  /** Behind a view of the JDK's, it is listed whenever its holder is compared. */
  static final class CountingList extends AbstractList<Object> {
    static final AtomicInteger LISTINGS = new AtomicInteger();

    @Override
    public Object get(int index) {
      return LISTINGS.incrementAndGet() > 0;
    }

    @Override
    public int size() {
      return 1;
    }
  }

  private static final Object[] CONSTANTS = {
    Collections.unmodifiableCollection(new CountingList())
  };

  @Test
  void aConstantTableIsNotComparedAtEachReadInALoop() {
    Check check =
        doing(
            () -> {
              for (int read = 0; read < 10_000; read++) {
                Require.that(CONSTANTS.length == 1, "it is constant");
              }
            });
    assertThat(check.run(OPTIONS).verdict()).isEqualTo(Verdict.EXHAUSTED);
    assertThat(CountingList.LISTINGS.get()).isBetween(1, 1_000);
  }
}
