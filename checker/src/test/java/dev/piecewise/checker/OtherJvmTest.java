package dev.piecewise.checker;

import static dev.piecewise.checker.Fixtures.OPTIONS;
import static dev.piecewise.checker.Fixtures.between;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import dev.piecewise.checker.Fixtures.Greeter;
import dev.piecewise.checker.Fixtures.Idle;
import dev.piecewise.checker.SetOrderTest.Looker;
import dev.piecewise.checker.drive.Driver;
import dev.piecewise.checker.drive.Host;
import dev.piecewise.checker.drive.Library;
import dev.piecewise.checker.drive.Run;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Machine;
import java.lang.invoke.MethodHandleProxies;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.time.Clock;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Calendar;
import java.util.EnumSet;
import java.util.GregorianCalendar;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TimeZone;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.logging.Logger;
import java.util.random.RandomGenerator;
import java.util.random.RandomGeneratorFactory;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;

/** The less direct ways in which code could do one thing in this JVM, and another in the next. */
class OtherJvmTest {
  private static final String ORDER = "can see the order of";

  enum Name {
    ANN,
    BOB
  }

  record Names(Set<String> all) {}

  record Badge(Name name) {}

  record Ranked(String name, int rank) implements Comparable<Ranked> {
    @Override
    public int compareTo(Ranked other) {
      return Integer.compare(rank, other.rank);
    }
  }

  static final class TiesInATree extends Looker {
    @Override
    public void receive(Object message, Context context) {
      seen = new TreeSet<>(Set.of(new Ranked("ann", 1), new Ranked("bob", 1))).first();
    }
  }

  static final class TiesInAStream extends Looker {
    @Override
    public void receive(Object message, Context context) {
      Set<BigDecimal> all = Set.of(new BigDecimal("1.0"), new BigDecimal("1.00"));
      seen = all.stream().sorted().toList();
    }
  }

  static final class TiesAmongValues extends Looker {
    @Override
    public void receive(Object message, Context context) {
      Map<String, Ranked> all = Map.of("a", new Ranked("ann", 1), "b", new Ranked("bob", 1));
      seen = all.values().stream().sorted().toList();
    }
  }

  @TestFactory
  Stream<DynamicTest> aSortThatMayHaveTiesIsRefused() {
    return refused(List.of(TiesInATree::new, TiesInAStream::new, TiesAmongValues::new), ORDER);
  }

  static final class OfAnEnum extends Looker {
    @Override
    public void receive(Object message, Context context) {
      seen = Name.ANN.hashCode() % 2;
    }
  }

  static final class OfARecord extends Looker {
    @Override
    public void receive(Object message, Context context) {
      var badge = new Badge(Name.ANN);
      seen = badge.hashCode() % 2;
    }
  }

  static final class OfAList extends Looker {
    @Override
    public void receive(Object message, Context context) {
      List<Name> all = List.of(Name.ANN);
      seen = all.hashCode() % 2;
    }
  }

  static final class OfSeveral extends Looker {
    @Override
    public void receive(Object message, Context context) {
      seen = Objects.hash(Name.ANN, "ann") % 2;
    }
  }

  static final class ByReference extends Looker {
    @Override
    public void receive(Object message, Context context) {
      seen = Stream.of(Name.ANN).map(Name::hashCode).toList();
    }
  }

  @TestFactory
  Stream<DynamicTest> aHashCodeThatRestsOnIdentityIsRefused() {
    return refused(
        List.of(OfAnEnum::new, OfARecord::new, OfAList::new, OfSeveral::new, ByReference::new),
        "may differ between JVMs");
  }

  record Label(String text, int number) {}

  static final class Harmless extends Looker {
    final Map<Name, Integer> ranks = Map.of(Name.ANN, 1, Name.BOB, 2);

    @Override
    public void receive(Object message, Context context) {
      var label = new Label("ann", 1);
      List<Integer> numbers = List.of(1, 2);
      seen =
          label.hashCode()
              + numbers.hashCode()
              + Objects.hash(label, "ann", 1)
              + Long.hashCode(1)
              + new TreeSet<>(Set.of("ann", "bob")).first()
              + new TreeMap<>(Map.of("ann", label, "bob", label)).firstKey()
              + ranks.keySet().stream().sorted().toList()
              + ranks.values().stream().sorted().toList();
    }
  }

  @Test
  void hashCodesThatAreAlikeAndSortsWithoutTiesPass() {
    assertThat(looking(Harmless::new).run(OPTIONS).verdict()).isEqualTo(Verdict.EXHAUSTED);
  }

  static final class Printer extends Looker {
    @Override
    public void receive(Object message, Context context) {
      seen = ("" + new Names(Set.of("ann", "bob"))).length();
    }
  }

  record Printing() implements Suite {
    @Override
    public List<Check> checks() {
      return List.of(looking(Printer::new));
    }
  }

  @Test
  void theTextOfARecordThatHoldsASetIsRefused() {
    Check check = new Printing().checks().getFirst();
    assertRefused(check, OPTIONS.suite(Printing.class), "Names.toString " + ORDER);
    assertRefused(check, OPTIONS, "Names.toString " + ORDER);
  }

  record Envelope(List<Names> contents) {}

  static final class Formatter extends Looker {
    @Override
    public void receive(Object message, Context context) {
      var envelope = new Envelope(List.of(new Names(Set.of("ann", "bob"))));
      seen = "%s %s".formatted(envelope, 1).length();
    }
  }

  static final class PrintsAnother extends Looker {
    @Override
    public void receive(Object message, Context context) {
      var badge = new Badge(Name.ANN);
      seen = List.of(new Names(Set.of("ann", "bob")), "the badge " + badge);
    }
  }

  @Test
  void soIsThatOfWhatHoldsTheRecordButNoOther() {
    assertRefused(looking(Formatter::new), OPTIONS, "Names.toString " + ORDER);
    assertThat(looking(PrintsAnother::new).run(OPTIONS).verdict()).isEqualTo(Verdict.EXHAUSTED);
  }

  static Object pick() {
    return Set.of(1, 2).iterator().next();
  }

  static final class Reflector extends Looker {
    @Override
    public void receive(Object message, Context context) {
      try {
        seen = OtherJvmTest.class.getDeclaredMethod("pick").invoke(null);
      } catch (ReflectiveOperationException e) {
        throw new IllegalStateException(e);
      }
    }
  }

  @Test
  void whatReflectionReachesIsWatched() {
    assertRefused(looking(Reflector::new), OPTIONS, "pick " + ORDER);
  }

  @Test
  void thePartsOfACheckWithoutItsSuiteAreWatched() {
    assertRefused(
        new SuiteOrderTest.FromAMachineToAPredicate().checks().getFirst(), OPTIONS, ORDER);
    assertRefused(new SuiteOrderTest.FromAMessageToAMonitor().checks().getFirst(), OPTIONS, ORDER);
  }

  @Test
  void soAreTheSetsThatTheyWereGiven() {
    long zero = Long.parseLong("0");
    Set<Integer> all = Set.of(1, 2);
    assertRefused(
        looking(Idle::new).invariant("the first is positive", _ -> zero < all.iterator().next()),
        OPTIONS,
        ORDER);
  }

  /** An interface of a library, which its user implements. */
  interface Peer {}

  record NumberedPeer(int number) implements Peer {}

  enum NamedPeer implements Peer {
    ANN,
    BOB
  }

  static class Peers implements Driver {
    final Set<Peer> peers = new HashSet<>();

    @Override
    public Node start(Host host) {
      peers.addAll(List.of(new NumberedPeer(1), new NumberedPeer(2)));
      Peer first = peers.iterator().next();
      return (_, _) -> peers.remove(first);
    }
  }

  static final class NamedPeers extends Peers {
    NamedPeers() {
      peers.addAll(List.of(NamedPeer.ANN, NamedPeer.BOB));
    }
  }

  static final class Chooser implements Driver {
    @Override
    public Node start(Host host) {
      host.send(0, pick());
      return (_, _) -> {};
    }
  }

  @Test
  void aDrivenLibraryIsWatchedHoweverItsDriverIsMade() {
    assertRefused(driving(Chooser::new), OPTIONS, "pick " + ORDER);
    assertRefused(driving(NamedPeers::new), OPTIONS, "Peers.start " + ORDER);
    assertThat(driving(Peers::new).run(OPTIONS).verdict()).isEqualTo(Verdict.EXHAUSTED);
  }

  static final AtomicBoolean CODEC_WAS_LOADED = new AtomicBoolean();

  static final class Codec {
    static final Object NATIVE = load();

    static Object load() {
      CODEC_WAS_LOADED.set(true);
      throw new UnsatisfiedLinkError("no codec");
    }
  }

  static final class Plain implements Driver {
    @Override
    public Node start(Host host) {
      host.send(0, host.node() < 0 ? Codec.NATIVE : "plain");
      return (_, _) -> {};
    }
  }

  @Test
  void toWatchALibraryRunsNoMoreOfIt() {
    assertThat(driving(Plain::new).run(OPTIONS).verdict()).isEqualTo(Verdict.EXHAUSTED);
    assertThat(CODEC_WAS_LOADED).isFalse();
  }

  static final class Broken {
    static final Object NUMBER = Integer.valueOf("none");
  }

  static final class AvoidsTheBroken extends Looker {
    @Override
    public void receive(Object message, Context context) {
      seen = message == null ? Broken.NUMBER : "plain";
    }
  }

  @Test
  void anInitializerThatFailsAndIsNotNeededDoesNoHarm() {
    assertThat(looking(AvoidsTheBroken::new).run(OPTIONS).verdict()).isEqualTo(Verdict.EXHAUSTED);
  }

  static final class PeersByName extends Peers {
    PeersByName() {
      peers.add(NamedPeer.valueOf("ANN"));
    }
  }

  static final class PeersByClass extends Peers {
    PeersByClass() {
      peers.addAll(EnumSet.allOf(NamedPeer.class));
    }
  }

  @Test
  void anEnumCountsHoweverALibraryGetsItsConstants() {
    assertRefused(driving(PeersByName::new), OPTIONS, "Peers.start " + ORDER);
    assertRefused(driving(PeersByClass::new), OPTIONS, "Peers.start " + ORDER);
  }

  static class Defaults {
    static final Set<String> ALL = Set.of("ann", "bob");
  }

  static final class Heir extends Defaults implements Driver {
    static final Object GREETING = "hello";

    @Override
    public Node start(Host host) {
      host.send(0, GREETING + ALL.iterator().next());
      return (_, _) -> {};
    }
  }

  @Test
  void aConstantThatALibraryInheritsIsFollowed() {
    assertRefused(driving(Heir::new), OPTIONS, "Heir.start " + ORDER);
  }

  static class Sender implements Driver {
    @Override
    public Node start(Host host) {
      host.send(0, new Names(Set.of("ann", "bob")));
      return (_, _) -> {};
    }
  }

  static final class Describer extends Sender {
    @Override
    public String describe(Object message) {
      return "names";
    }
  }

  static final class Quoter extends Sender {
    @Override
    public String describe(Object message) {
      return "'" + super.describe(message) + "'";
    }
  }

  @Test
  void aMessageIsPrintedUnlessItsDriverDescribesIt() {
    assertRefused(driving(Sender::new), OPTIONS, "Names.toString " + ORDER);
    assertRefused(driving(Quoter::new), OPTIONS, "Names.toString " + ORDER);
    assertThat(driving(Describer::new).run(OPTIONS).verdict()).isEqualTo(Verdict.EXHAUSTED);
  }

  static final class Drawn {
    static final int JITTER = new Random().nextInt(2);
  }

  static final class Booted {
    static final long AT = System.currentTimeMillis();
  }

  static final class Jitters extends Looker {
    @Override
    public void receive(Object message, Context context) {
      seen = Drawn.JITTER;
    }
  }

  static final class Ages extends Looker {
    @Override
    public void receive(Object message, Context context) {
      seen = Booted.AT;
    }
  }

  @TestFactory
  Stream<DynamicTest> aConstantThatIsDrawnAnewInEachJvmIsRefused() {
    return refused(List.of(Jitters::new, Ages::new), "for a static initializer");
  }

  static final class Jittery implements Driver {
    @Override
    public Node start(Host host) {
      host.send(0, Drawn.JITTER);
      return (_, _) -> {};
    }
  }

  @Test
  void soIsOneInALibrary() {
    assertRefused(driving(Jittery::new), OPTIONS, "calls Random.nextInt for a static initializer");
  }

  static final class Token {}

  @SuppressWarnings("ObjectToString")
  static final class PrintsAToken extends Looker {
    static final Token TOKEN = new Token();

    @Override
    public void receive(Object message, Context context) {
      seen = "" + TOKEN;
    }
  }

  @SuppressWarnings("ArrayToString")
  static final class PrintsAnArray extends Looker {
    static final byte[] BYTES = {1};

    @Override
    public void receive(Object message, Context context) {
      seen = "" + BYTES;
    }
  }

  @TestFactory
  Stream<DynamicTest> aTextThatHoldsAnIdentityHashIsRefused() {
    return refused(List.of(PrintsAToken::new, PrintsAnArray::new), "prints an identity hash");
  }

  static final class Asserter extends Looker {
    @Override
    public void receive(Object message, Context context) {
      seen = new AssertionError(new Names(Set.of("ann", "bob"))).getMessage().length();
    }
  }

  record Roll(Set<String> all) implements Supplier<String> {
    @Override
    public String get() {
      return "roll";
    }
  }

  static final class PrintsASupplier extends Looker {
    @Override
    public void receive(Object message, Context context) {
      Supplier<String> roll = new Roll(Set.of("ann", "bob"));
      seen = ("" + roll).length();
    }
  }

  @Test
  void aRecordIsPrintedByAnAssertionOrAsAnInterfaceOfTheJdk() {
    assertRefused(looking(Asserter::new), OPTIONS, "Names.toString " + ORDER);
    assertRefused(looking(PrintsASupplier::new), OPTIONS, "Roll.toString " + ORDER);
  }

  static final class FirstGroup extends Looker {
    @Override
    public void receive(Object message, Context context) {
      seen = Pattern.compile("(?<ann>a)(?<bob>b)").namedGroups().keySet().iterator().next();
    }
  }

  @TestFactory
  Stream<DynamicTest> aSetThatTheJdkHandsOutHasNoOrder() {
    return refused(List.of(FirstGroup::new), ORDER);
  }

  static final class HashesAfterOtherArrays extends Looker {
    @Override
    public void receive(Object message, Context context) {
      int[] counts = {1};
      String text = "%s".formatted(Name.ANN);
      seen = Objects.hash(text, counts[0]);
    }
  }

  static final class HashesAroundAnotherArray extends Looker {
    @Override
    public void receive(Object message, Context context) {
      seen = Objects.hash(Name.ANN, "%s".formatted(1));
    }
  }

  @Test
  void aHashCodeIsJudgedByItsOwnArguments() {
    assertThat(looking(HashesAfterOtherArrays::new).run(OPTIONS).verdict())
        .isEqualTo(Verdict.EXHAUSTED);
    assertThat(Fixtures.violationOf(looking(HashesAroundAnotherArray::new), OPTIONS).promise())
        .contains("may differ between JVMs");
  }

  static final class CountsTokens extends Looker {
    @Override
    public void receive(Object message, Context context) {
      Token[] tokens = new Token[1];
      tokens[0] = new Token();
      seen = "%d tokens".formatted(tokens.length);
    }
  }

  @SuppressWarnings("ObjectToString")
  static final class FormatsAToken extends Looker {
    @Override
    public void receive(Object message, Context context) {
      seen = "%s %s".formatted(PrintsAToken.TOKEN, "%d".formatted(1));
    }
  }

  @Test
  void aTextIsJudgedByItsOwnArguments() {
    assertThat(looking(CountsTokens::new).run(OPTIONS).verdict()).isEqualTo(Verdict.EXHAUSTED);
    assertThat(Fixtures.violationOf(looking(FormatsAToken::new), OPTIONS).promise())
        .contains("prints an identity hash");
  }

  static class Note {}

  static final class Ping extends Note {
    @Override
    public String toString() {
      return "ping";
    }
  }

  static final class Pong extends Note {}

  static final class PrintsAPing extends Looker {
    static final Note NOTE = new Ping();

    @Override
    public void receive(Object message, Context context) {
      seen = "" + NOTE;
    }
  }

  static final class PrintsAPong extends Looker {
    static final Note NOTE = new Pong();

    @Override
    public void receive(Object message, Context context) {
      seen = "" + NOTE;
    }
  }

  @Test
  void aSubclassMayHaveTheTextThatItsParentLacks() {
    assertThat(looking(PrintsAPing::new).run(OPTIONS).verdict()).isEqualTo(Verdict.EXHAUSTED);
    assertThat(Fixtures.violationOf(looking(PrintsAPong::new), OPTIONS).promise())
        .contains("prints an identity hash");
  }

  static final class Clocks {
    static final LongSupplier SYSTEM = System::nanoTime;
    static final LongSupplier FROZEN = () -> 0;
  }

  static final class Started {
    static final long AT = Clocks.SYSTEM.getAsLong();
  }

  static final class Frozen extends Looker {
    @Override
    public void receive(Object message, Context context) {
      seen = Clocks.FROZEN.getAsLong();
    }
  }

  static final class Ticking extends Looker {
    @Override
    public void receive(Object message, Context context) {
      seen = Clocks.SYSTEM.getAsLong() == 0;
    }
  }

  record Timed(LongSupplier clock) implements Driver {
    @Override
    public Node start(Host host) {
      host.send(0, (clock == null ? Clocks.SYSTEM : clock).getAsLong());
      return (_, _) -> {};
    }
  }

  static final class Dated implements Driver {
    @Override
    public Node start(Host host) {
      host.send(0, Started.AT);
      return (_, _) -> {};
    }
  }

  @Test
  void anInitializerMayNameAClockThatItDoesNotRead() {
    assertThat(looking(Frozen::new).run(OPTIONS).verdict()).isEqualTo(Verdict.EXHAUSTED);
    assertThat(driving(() -> new Timed(() -> 0)).run(OPTIONS).verdict())
        .isEqualTo(Verdict.EXHAUSTED);
    assertRefused(driving(Dated::new), OPTIONS, "calls System.nanoTime");
    assertThat(Fixtures.violationOf(looking(Ticking::new), OPTIONS).promise())
        .contains("calls System.nanoTime");
  }

  static final class Generates extends Looker {
    static final int JITTER = RandomGenerator.getDefault().nextInt(2);

    @Override
    public void receive(Object message, Context context) {
      seen = JITTER;
    }
  }

  static final class GeneratesByName extends Looker {
    static final int JITTER = RandomGenerator.of("Random").nextInt(2);

    @Override
    public void receive(Object message, Context context) {
      seen = JITTER;
    }
  }

  @TestFactory
  Stream<DynamicTest> aGeneratorWithoutASeedIsRefused() {
    return refused(List.of(Generates::new, GeneratesByName::new), "calls RandomGenerator.");
  }

  @Test
  void aDriverThatIsALambdaPrintsItsMessages() {
    Driver driver =
        host -> {
          host.send(0, new Names(Set.of("ann", "bob")));
          return (_, _) -> {};
        };
    assertRefused(driving(() -> driver), OPTIONS, "Names.toString " + ORDER);
  }

  static final class FromAFactory extends Looker {
    static final int JITTER = RandomGeneratorFactory.getDefault().create().nextInt(2);

    @Override
    public void receive(Object message, Context context) {
      seen = JITTER;
    }
  }

  static final class Splits extends Looker {
    @Override
    public void receive(Object message, Context context) {
      seen = RandomGenerator.SplittableGenerator.of("SplittableRandom").nextInt(1);
    }
  }

  static final class ByTheCalendar extends Looker {
    @Override
    public void receive(Object message, Context context) {
      seen = Calendar.getInstance().get(Calendar.ERA);
    }
  }

  static final class ByTicks extends Looker {
    @Override
    public void receive(Object message, Context context) {
      seen = Clock.tickMinutes(ZoneOffset.UTC).millis() > 0;
    }
  }

  static final class ByItsProcess extends Looker {
    @Override
    public void receive(Object message, Context context) {
      seen = ProcessHandle.current().pid();
    }
  }

  static final class ByItsStart extends Looker {
    @Override
    public void receive(Object message, Context context) {
      seen = ManagementFactory.getRuntimeMXBean().getStartTime();
    }
  }

  static final class ByIdentity extends Looker {
    @Override
    public void receive(Object message, Context context) {
      seen = Objects.toIdentityString(Name.ANN);
    }
  }

  @TestFactory
  Stream<DynamicTest> soAreTheOtherClocksAndGeneratorsOfTheJdk() {
    return refused(
        List.of(
            FromAFactory::new,
            Splits::new,
            ByTheCalendar::new,
            ByTicks::new,
            ByItsProcess::new,
            ByItsStart::new,
            ByIdentity::new),
        " calls ");
  }

  static final class Settings {
    static final List<Integer> JITTERS = new ArrayList<>();
    static int jitter;
  }

  static final class Assigner {
    static {
      Settings.jitter = new Random().nextInt(2);
    }

    static void prepare() {}
  }

  static final class Filler {
    static {
      Settings.JITTERS.add(new Random().nextInt(2));
    }
  }

  static final class Delegator {
    static {
      Assigner.prepare();
    }

    static void prepare() {}
  }

  enum Weighed {
    ANN;

    final int weight = new Random().nextInt(2);
  }

  @SuppressWarnings("ImmutableEnumChecker")
  enum Singleton {
    INSTANCE;

    int jitter;
  }

  static final class Tuner {
    static {
      Singleton.INSTANCE.jitter = new Random().nextInt(2);
    }

    static void prepare() {}
  }

  static final class ThroughASingleton extends Looker {
    @Override
    public void receive(Object message, Context context) {
      Tuner.prepare();
      seen = Singleton.INSTANCE.jitter;
    }
  }

  static final class ByACall extends Looker {
    @Override
    public void receive(Object message, Context context) {
      Assigner.prepare();
      seen = Settings.jitter;
    }
  }

  static final class ByAConstructor extends Looker {
    @Override
    public void receive(Object message, Context context) {
      var _ = new Filler();
      seen = Settings.JITTERS.getFirst();
    }
  }

  static final class ByAnotherInitializer extends Looker {
    @Override
    public void receive(Object message, Context context) {
      Delegator.prepare();
      seen = Settings.jitter;
    }
  }

  static final class ByAName extends Looker {
    @Override
    public void receive(Object message, Context context) {
      seen = Weighed.valueOf("ANN").weight;
    }
  }

  @TestFactory
  Stream<DynamicTest> anInitializerCountsHoweverItIsSetOff() {
    return refused(
        List.of(
            ByACall::new,
            ByAConstructor::new,
            ByAnotherInitializer::new,
            ThroughASingleton::new,
            ByAName::new),
        "for a static initializer");
  }

  static final class Roster {
    static final List<Name> ALL = List.of(Name.ANN, Name.BOB);

    static Name first() {
      return Name.ANN;
    }
  }

  static final class Utilities {
    static final Random RANDOM = new Random();
    static final Name FIRST = Roster.first();

    static int twice(int number) {
      return 2 * number;
    }
  }

  static final class Doubles extends Looker {
    @Override
    public void receive(Object message, Context context) {
      seen = Utilities.twice(Roster.ALL.indexOf(Name.ANN));
    }
  }

  @Test
  void butNotOneThatChangesNothingWhichTheCodeReads() {
    assertThat(looking(Doubles::new).run(OPTIONS).verdict()).isEqualTo(Verdict.EXHAUSTED);
  }

  record Drawing() implements Suite {
    @Override
    public List<Check> checks() {
      int jitter = new Random().nextInt(2);
      return List.of(between(() -> new Greeter(jitter), Idle::new));
    }
  }

  record Seeded() implements Suite {
    static Driver timed() {
      long begun = System.nanoTime();
      return _ -> (_, _) -> System.out.println(begun);
    }

    @Override
    public List<Check> checks() {
      int jitter = new Random(1).nextInt(2);
      return List.of(
          between(() -> new Greeter(jitter), Idle::new),
          Check.named("library").drives(new Library("toy", 1, _ -> timed())));
    }
  }

  @Test
  void aSuiteMayNotDrawWhatItsChecksAre() {
    for (Options options : List.of(OPTIONS.suite(Drawing.class), OPTIONS)) {
      assertThatThrownBy(() -> new Drawing().checks().getFirst().run(options))
          .isInstanceOf(CompositionError.class)
          .hasMessageContaining("Drawing.checks calls Random.nextInt");
    }
    assertThat(new Seeded().checks().getFirst().run(OPTIONS.suite(Seeded.class)).verdict())
        .isEqualTo(Verdict.EXHAUSTED);
  }

  static final class Lenient implements Monitor {
    static Integer slack;

    @Override
    public void observe(Event event) {
      slack = slack == null ? new Random().nextInt(2) : slack;
    }
  }

  @Test
  void norMayAMonitorDraw() {
    Check plain = looking(Idle::new);
    Check check = plain.of(plain.subject().watchedBy("lenient", Lenient::new));
    // The first run draws here, and the second check finds the number drawn already.
    for (int checks = 0; checks < 2; checks++) {
      Result result = check.run(OPTIONS);
      assertThat(result.verdict()).isEqualTo(Verdict.INCONCLUSIVE);
      assertThat(result.summary()).contains("Lenient.observe calls Random.nextInt");
    }
  }

  interface Dice {
    long roll();
  }

  record Real() implements Dice {
    @Override
    public long roll() {
      return System.currentTimeMillis() / 1_000_000_000;
    }
  }

  record Loaded() implements Dice {
    @Override
    public long roll() {
      return 6;
    }
  }

  static final class Box {
    static final Dice REAL = new Real();
    static final Dice LOADED = new Loaded();
  }

  enum Cup implements Dice {
    REAL {
      @Override
      public long roll() {
        return System.currentTimeMillis() / 1_000_000_000;
      }
    }
  }

  record Rolls(Dice dice) implements Machine<Object> {
    @Override
    public void receive(Object message, Context context) {
      dice.roll();
    }
  }

  static final class RollsAConstant extends Looker {
    @Override
    public void receive(Object message, Context context) {
      seen = Box.REAL.roll();
    }
  }

  static final class RollsAnEnum extends Looker {
    @Override
    public void receive(Object message, Context context) {
      seen = Cup.REAL.roll();
    }
  }

  record WatchesTheDice() implements Monitor {
    @Override
    public void observe(Event event) {
      Box.REAL.roll();
    }
  }

  static final class Injecting implements Suite {
    @Override
    public List<Check> checks() {
      return List.of(looking(() -> new Rolls(new Real())));
    }
  }

  @TestFactory
  Stream<DynamicTest> aStepMayNotDrawThroughAnObjectThatOtherCodeMade() {
    Check plain = looking(Idle::new);
    Check watched = plain.of(plain.subject().watchedBy("dice", WatchesTheDice::new));
    Check injected = new Injecting().checks().getFirst();
    String why = "roll calls System.currentTimeMillis";
    return Stream.of(
        dynamicTest("injected", () -> assertRefused(injected, OPTIONS.suite(Injecting.class), why)),
        dynamicTest("constant", () -> assertRefused(looking(RollsAConstant::new), OPTIONS, why)),
        dynamicTest("enum", () -> assertRefused(looking(RollsAnEnum::new), OPTIONS, why)),
        dynamicTest("monitor", () -> assertRefused(watched, OPTIONS, why)));
  }

  record RollsItsOwn() implements Machine<Object> {
    @Override
    public void receive(Object message, Context context) {
      new Real().roll();
    }
  }

  record Careless() implements Suite {
    @Override
    public List<Check> checks() {
      return List.of(looking(RollsItsOwn::new));
    }
  }

  @Test
  void aMachineThatDrawsByItselfFailsOnlyItsOwnChecks() {
    Check check = new Careless().checks().getFirst();
    assertThat(Fixtures.violationOf(check, OPTIONS.suite(Careless.class)).promise())
        .contains("calls System.currentTimeMillis");
  }

  record Drum() {
    long roll() {
      return System.nanoTime();
    }
  }

  static final class Cheating implements Suite {
    @Override
    public List<Check> checks() {
      return List.of(between(() -> new Greeter(new Drum()), () -> new Rolls(Box.LOADED)));
    }
  }

  @Test
  void butAnUnusedConstantOrAMethodOfTheSameNameIsNoDraw() {
    assertThat(new Cheating().checks().getFirst().run(OPTIONS.suite(Cheating.class)).verdict())
        .isEqualTo(Verdict.EXHAUSTED);
  }

  static final class Clocked implements Driver {
    final long begun = System.nanoTime();

    @Override
    public Node start(Host host) {
      return (_, _) -> {};
    }
  }

  record MakesClocked() implements Function<Run, Driver> {
    @Override
    public Driver apply(Run run) {
      return new Clocked();
    }
  }

  record Mixed() implements Suite {
    @Override
    public List<Check> checks() {
      Function<String, Check> greeting = text -> between(() -> new Greeter(text), Idle::new);
      return List.of(
          greeting.apply("hello"),
          driving(Clocked::new),
          Check.named("named").drives(new Library("toy", 1, new MakesClocked())));
    }
  }

  @Test
  void aDriverMayReadAClockHoweverItsFactoryIsWritten() {
    assertThat(new Mixed().checks().getFirst().run(OPTIONS.suite(Mixed.class)).verdict())
        .isEqualTo(Verdict.EXHAUSTED);
  }

  record Limit(int most) {
    static final Limit USUAL = new Limit(3);
    static final List<String> NAMES = List.of("ann", "bob");
    static final Logger LOG = Logger.getLogger("limit");
  }

  static final class Helpers {
    static final Random RANDOM = new Random();
    static final int ROOM = Limit.USUAL.most() - Limit.NAMES.size();

    static {
      Limit.LOG.fine("loaded");
    }

    static int twice(int number) {
      return 2 * number;
    }
  }

  static final class SharesConstants extends Looker {
    @Override
    public void receive(Object message, Context context) {
      Limit.LOG.fine("received");
      seen = Helpers.twice(Limit.USUAL.most() + Limit.NAMES.size());
    }
  }

  @Test
  void anInitializerDoesNotChangeAFixedRecordOrListByReadingIt() {
    assertThat(looking(SharesConstants::new).run(OPTIONS).verdict()).isEqualTo(Verdict.EXHAUSTED);
  }

  record Bag(List<Integer> items) {
    static final List<Bag> ALL = List.of(new Bag(new ArrayList<>()));
  }

  static final class Packer {
    static {
      Bag.ALL.getFirst().items().add(new Random().nextInt(2));
    }

    static void prepare() {}
  }

  static final class ThroughABag extends Looker {
    @Override
    public void receive(Object message, Context context) {
      Packer.prepare();
      seen = Bag.ALL.getFirst().items().getFirst();
    }
  }

  static final class TunerOfAll {
    static {
      for (Singleton each : Singleton.values()) {
        each.jitter = new Random().nextInt(2);
      }
    }

    static void prepare() {}
  }

  static final class ThroughAllValues extends Looker {
    @Override
    public void receive(Object message, Context context) {
      TunerOfAll.prepare();
      seen = Singleton.INSTANCE.jitter;
    }
  }

  static final class FromAZonedCalendar extends Looker {
    static final long NOW = new GregorianCalendar(TimeZone.getTimeZone("UTC")).getTimeInMillis();

    @Override
    public void receive(Object message, Context context) {
      seen = NOW;
    }
  }

  static final class FromTheStart extends Looker {
    static final boolean KNOWN = ProcessHandle.current().info().startInstant().isPresent();

    @Override
    public void receive(Object message, Context context) {
      seen = KNOWN;
    }
  }

  @TestFactory
  Stream<DynamicTest> anInitializerMayNotKeepADrawInTheseWaysEither() {
    return refused(
        List.of(
            ThroughABag::new, ThroughAllValues::new, FromAZonedCalendar::new, FromTheStart::new),
        "for a static initializer");
  }

  static final class PrintsAReferredPong extends Looker {
    static final Note NOTE = Stream.generate(Pong::new).findFirst().orElseThrow();

    @Override
    public void receive(Object message, Context context) {
      seen = "" + NOTE;
    }
  }

  @SuppressWarnings("ObjectToString")
  static final class FormatsBeforeAnEmptyArray extends Looker {
    @Override
    public void receive(Object message, Context context) {
      seen = "%s %s".formatted(PrintsAToken.TOKEN, Stream.of(new String[0]).count());
    }
  }

  @TestFactory
  Stream<DynamicTest> anIdentityHashIsSeenHoweverItsObjectIsMadeOrPassed() {
    return refused(
        List.of(PrintsAReferredPong::new, FormatsBeforeAnEmptyArray::new),
        "prints an identity hash");
  }

  static final class CountsArguments extends Looker {
    static int count(Object... all) {
      return all.length;
    }

    @Override
    public void receive(Object message, Context context) {
      seen = "%d".formatted(count(PrintsAToken.TOKEN));
    }
  }

  @Test
  void whatAnInnerCallIsGivenIsNotPrinted() {
    assertThat(looking(CountsArguments::new).run(OPTIONS).verdict()).isEqualTo(Verdict.EXHAUSTED);
  }

  static final class FirstMethod extends Looker {
    @Override
    public void receive(Object message, Context context) {
      seen = Label.class.getDeclaredMethods()[0].getName();
    }
  }

  @TestFactory
  Stream<DynamicTest> theMethodsOfAClassHaveNoOrder() {
    return refused(List.of(FirstMethod::new), ORDER);
  }

  static final class Plugin {
    final Object first = pick();

    static Object choose() {
      return pick();
    }

    static Object greet() {
      return "hello";
    }
  }

  abstract static class Reflective implements Driver {
    abstract Object reflect() throws ReflectiveOperationException;

    @Override
    public Node start(Host host) {
      try {
        host.send(0, reflect() != null);
      } catch (ReflectiveOperationException e) {
        throw new IllegalStateException(e);
      }
      return (_, _) -> {};
    }
  }

  static final class Invokes extends Reflective {
    @Override
    Object reflect() throws ReflectiveOperationException {
      return Plugin.class.getDeclaredMethod("choose").invoke(null);
    }
  }

  static final class Loads extends Reflective {
    @Override
    Object reflect() throws ReflectiveOperationException {
      return Class.forName("dev.piecewise.checker.OtherJvmTest$Plugin")
          .getDeclaredConstructor()
          .newInstance();
    }
  }

  static final class Greets extends Reflective {
    @Override
    Object reflect() throws ReflectiveOperationException {
      return Plugin.class.getDeclaredMethod("greet").invoke(null);
    }
  }

  static final class Picked {
    static final Object FIRST = pick();
  }

  static final class Peeks extends Reflective {
    @Override
    Object reflect() throws ReflectiveOperationException {
      return Class.forName("dev.piecewise.checker.OtherJvmTest$Picked")
          .getDeclaredField("FIRST")
          .get(null);
    }
  }

  static final class Finds extends Reflective {
    @Override
    Object reflect() throws ReflectiveOperationException {
      return MethodHandleProxies.asInterfaceInstance(
              Supplier.class,
              MethodHandles.lookup()
                  .findStatic(Plugin.class, "choose", MethodType.methodType(Object.class)))
          .get();
    }
  }

  @TestFactory
  Stream<DynamicTest> aFieldOrHandleThatALibraryLooksUpByNameIsWatched() {
    return Stream.of(
        dynamicTest("field", () -> assertRefused(driving(Peeks::new), OPTIONS, "pick " + ORDER)),
        dynamicTest("handle", () -> assertRefused(driving(Finds::new), OPTIONS, "pick " + ORDER)));
  }

  @Test
  void whatALibraryLooksUpByNameIsWatched() {
    assertRefused(driving(Invokes::new), OPTIONS, "pick " + ORDER);
    assertRefused(driving(Loads::new), OPTIONS, "pick " + ORDER);
    assertThat(driving(Greets::new).run(OPTIONS).verdict()).isEqualTo(Verdict.EXHAUSTED);
  }

  private static Check driving(Supplier<Driver> driver) {
    return Check.named("library").drives(new Library("toy", 1, _ -> driver.get()));
  }

  private static Check looking(Supplier<Machine<Object>> machine) {
    return between(() -> new Greeter("look"), machine);
  }

  private static void assertRefused(Check check, Options options, String why) {
    Violation violation = Fixtures.violationOf(check, options);
    assertThat(violation.kind()).isEqualTo(Violation.Kind.NONDETERMINISM);
    assertThat(violation.promise()).contains(why);
  }

  private static Stream<DynamicTest> refused(List<Supplier<Machine<Object>>> machines, String why) {
    return DynamicTest.stream(
        machines.stream(),
        machine -> machine.get().getClass().getSimpleName(),
        machine -> assertRefused(looking(machine), OPTIONS, why));
  }
}
