package dev.piecewise.checker;

import static dev.piecewise.checker.Fixtures.ALICE;
import static dev.piecewise.checker.Fixtures.BOB;
import static dev.piecewise.checker.Fixtures.OPTIONS;
import static dev.piecewise.checker.Fixtures.between;
import static dev.piecewise.checker.Fixtures.violationOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.checker.Fixtures.Greeter;
import dev.piecewise.checker.Fixtures.Idle;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Machine;
import java.io.Serializable;
import java.util.AbstractSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.TestFactory;

/** The order of {@code Set.of} differs between JVMs, so no verdict may rest on it. */
class SetOrderTest {
  record Names(Set<String> all) {}

  @SuppressWarnings("ImmutableEnumChecker") // Set.of is immutable.
  enum Team {
    ONLY;

    final Set<String> names = Set.of("ann", "bob");
  }

  private static final Names NAMES = new Names(Set.of("ann", "bob"));
  private static final List<Set<String>> TEAMS = List.of(Set.of("ann", "bob"));

  abstract static class Looker extends Idle {
    Object seen;
  }

  private static Set<Integer> both() {
    return Set.of(1, 2);
  }

  private static long firstOf(long offset, Set<Integer> all) {
    return offset + all.iterator().next();
  }

  static final class AtOnce extends Looker {
    @Override
    public void receive(Object message, Context context) {
      seen = Set.of("ann", "bob").iterator().next();
    }
  }

  static final class InAVariable extends Looker {
    @Override
    public void receive(Object message, Context context) {
      Set<?> all = message.equals(1) ? Set.of(1) : Set.of(1, 2);
      long count = 0;
      for (Object each : all) {
        count++;
        seen = List.of(each, count);
      }
    }
  }

  static final class InALaterRound extends Looker {
    @Override
    public void receive(Object message, Context context) {
      Set<?> all = Set.of(1);
      for (int round = 0; round < 2; round++) {
        seen = List.copyOf(all);
        all = Set.of(1, 2);
      }
    }
  }

  static final class InACatchBlock extends Looker {
    @Override
    public void receive(Object message, Context context) {
      Set<?> all = Set.of(1, 2);
      try {
        seen = (Integer) message;
      } catch (ClassCastException _) {
        seen = List.copyOf(all);
      }
    }
  }

  static final class ThroughAField extends Looker {
    @Override
    public void receive(Object message, Context context) {
      seen = Set.of(1, 2);
      seen = "" + seen;
    }
  }

  static final class ThroughARecord extends Looker {
    @Override
    public void receive(Object message, Context context) {
      seen = new Names(Set.of("ann", "bob")).all().stream().toList();
    }
  }

  static final class ThroughMethods extends Looker {
    @Override
    public void receive(Object message, Context context) {
      seen = firstOf(1L, both());
    }
  }

  static final class ThroughALambda extends Looker {
    @Override
    public void receive(Object message, Context context) {
      Map<?, ?> all = Map.of(1, 1, 2, 2);
      Runnable look = () -> seen = all.keySet().iterator().next();
      look.run();
    }
  }

  static final class ThroughAReference extends Looker {
    @Override
    public void receive(Object message, Context context) {
      seen = Stream.of(List.of(1, 2)).map(Set::copyOf).flatMap(Set::stream).toList();
    }
  }

  static final class ThroughACollector extends Looker {
    @Override
    public void receive(Object message, Context context) {
      Stream.of(1, 2).collect(Collectors.toUnmodifiableSet()).forEach(each -> seen = each);
    }
  }

  record Picker() implements Supplier<Object> {
    @Override
    public Object get() {
      return both().iterator().next();
    }
  }

  static final class BehindAnInterface extends Looker {
    final Supplier<Object> picker = new Picker();

    @Override
    public void receive(Object message, Context context) {
      seen = picker.get();
    }
  }

  static final class InAStaticRecord extends Looker {
    @Override
    public void receive(Object message, Context context) {
      seen = NAMES.all().iterator().next();
    }
  }

  static final class InAStaticList extends Looker {
    @Override
    public void receive(Object message, Context context) {
      seen = TEAMS.getFirst().iterator().next();
    }
  }

  static final class InAnEnum extends Looker {
    @Override
    public void receive(Object message, Context context) {
      seen = Team.ONLY.names.iterator().next();
    }
  }

  enum Name {
    ANN,
    BOB
  }

  static final class InALocalHashSet extends Looker {
    @Override
    public void receive(Object message, Context context) {
      seen = new HashSet<>(List.of(Name.values())).iterator().next();
    }
  }

  static final class InALocalHashMap extends Looker {
    @Override
    public void receive(Object message, Context context) {
      Map<Name, Integer> all = new HashMap<>();
      all.put(Name.ANN, 1);
      all.put(Name.BOB, 2);
      all.forEach((name, _) -> seen = name);
    }
  }

  static final class InGroups extends Looker {
    @Override
    public void receive(Object message, Context context) {
      seen =
          List.copyOf(Stream.of(Name.values()).collect(Collectors.groupingBy(it -> it)).keySet());
    }
  }

  static final class InAnInitializer extends Looker {
    static final List<String> LISTED = List.copyOf(Set.of("ann", "bob"));

    @Override
    public void receive(Object message, Context context) {
      seen = LISTED.getFirst();
    }
  }

  static final class StoredFirst extends Looker {
    Set<Name> all;

    @Override
    public void receive(Object message, Context context) {
      all = new HashSet<>(List.of(Name.values()));
      seen = all.iterator().next();
    }
  }

  static final class StoredInAMap extends Looker {
    final Map<Integer, Set<Name>> byRank = new HashMap<>();

    @Override
    public void receive(Object message, Context context) {
      byRank.computeIfAbsent(0, _ -> new HashSet<>()).addAll(List.of(Name.values()));
      seen = byRank.get(0).iterator().next();
    }
  }

  static final class StoredInAList extends Looker {
    @Override
    public void receive(Object message, Context context) {
      List<Object> all = new ArrayList<>();
      all.add(new HashSet<>(List.of(Name.values())));
      seen = "" + all;
    }
  }

  sealed interface Key {}

  record Numbered(int number, Optional<String> name) implements Key {}

  record Badge(List<Name> names) implements Key {}

  static final class WithEnumsInItsKeys extends Looker {
    Set<Key> all;

    @Override
    public void receive(Object message, Context context) {
      all = new HashSet<>(List.of(new Badge(List.of(Name.ANN)), new Badge(List.of(Name.BOB))));
      seen = all.iterator().next();
    }
  }

  static final class ThroughItsValues extends Looker {
    @Override
    public void receive(Object message, Context context) {
      Map<Name, String> all = new HashMap<>();
      Stream.of(Name.values()).forEach(name -> all.put(name, name.name()));
      Collection<String> texts = all.values();
      seen = texts.iterator().next();
    }
  }

  static final class ThroughASupplier extends Looker {
    @Override
    public void receive(Object message, Context context) {
      seen = List.copyOf(Stream.of(Name.values()).collect(Collectors.toCollection(HashSet::new)));
    }
  }

  static final class ThroughALinkedSet extends Looker {
    @Override
    public void receive(Object message, Context context) {
      Set<Name> linked = new LinkedHashSet<>();
      linked.addAll(new HashSet<>(List.of(Name.values())));
      seen = linked.iterator().next();
    }
  }

  static final class ThroughATie extends Looker {
    @Override
    public void receive(Object message, Context context) {
      var all = new HashSet<>(List.of(Name.values()));
      seen = all.stream().min(Comparator.comparing(name -> name.name().length()));
    }
  }

  static final class ThroughATieInATree extends Looker {
    @Override
    public void receive(Object message, Context context) {
      var tree = new TreeSet<String>((one, other) -> one.length() - other.length());
      tree.addAll(Set.of("ann", "bob"));
      seen = tree.first();
    }
  }

  interface Elder {
    default Object pick() {
      return both().iterator().next();
    }
  }

  static final class Heir implements Elder {}

  static final class InAnInheritedMethod extends Looker {
    @Override
    public void receive(Object message, Context context) {
      seen = new Heir().pick();
    }
  }

  /** Both the orders that a copy tries have the same one in the middle. */
  static final class InTheMiddle extends Looker {
    final Set<Integer> all = Set.of(1, 2, 3);

    @Override
    public void receive(Object message, Context context) {
      seen = List.copyOf(all).get(1);
    }
  }

  /** Keys with one hash code stay in the order in which they came. */
  static final class InACopy extends Looker {
    final Set<String> all = new HashSet<>(Set.of("Aa", "BB", "C#"));

    @Override
    public void receive(Object message, Context context) {
      seen = List.copyOf(all).get(1);
    }
  }

  static final class Hoarder implements Monitor {
    final Set<Name> all = new HashSet<>(List.of(Name.values()));
    Object seen;

    @Override
    public void observe(Event event) {
      seen = all.iterator().next();
    }
  }

  static final class Watcher implements Monitor {
    Object seen;

    @Override
    public void observe(Event event) {
      seen = both().iterator().next();
    }
  }

  static final class InAConcurrentMap extends Looker {
    @Override
    public void receive(Object message, Context context) {
      Map<String, ConcurrentMap<Name, Integer>> all = new TreeMap<>();
      all.put("a", new ConcurrentHashMap<>());
      List.of(Name.values()).forEach(name -> all.get("a").put(name, 1));
      seen = all.get("a").keySet().iterator().next();
    }
  }

  static final class InAnAbstractSet extends Looker {
    @Override
    public void receive(Object message, Context context) {
      Map<String, AbstractSet<Name>> all = new TreeMap<>();
      all.put("a", new HashSet<>(List.of(Name.values())));
      seen = all.get("a").iterator().next();
    }
  }

  static final class InAViewOfKeys extends Looker {
    @Override
    public void receive(Object message, Context context) {
      Map<String, ConcurrentHashMap.KeySetView<Name, Boolean>> all = new TreeMap<>();
      all.put("a", ConcurrentHashMap.newKeySet());
      all.get("a").addAll(List.of(Name.values()));
      seen = all.get("a").iterator().next();
    }
  }

  static final class BehindAMarker extends Looker {
    @Override
    public void receive(Object message, Context context) {
      Map<String, Serializable> all = new TreeMap<>();
      all.put("a", new HashSet<>(List.of(Name.values())));
      seen = ((Set<?>) all.get("a")).iterator().next();
    }
  }

  record Spelled(String name) {
    @Override
    public final boolean equals(Object other) {
      return other instanceof Spelled it && it.name.equals(name);
    }

    @Override
    public final int hashCode() {
      return Name.valueOf(name).hashCode();
    }
  }

  static final class ByAHashOfItsOwn extends Looker {
    @Override
    public void receive(Object message, Context context) {
      Set<Spelled> all = new HashSet<>(List.of(new Spelled("ANN"), new Spelled("BOB")));
      seen = all.iterator().next();
    }
  }

  static final class SortsByText extends Looker {
    final Set<Key> all = new HashSet<>(List.of(new Badge(List.of()), new Badge(List.of(Name.ANN))));

    @Override
    public void receive(Object message, Context context) {
      seen = all.stream().sorted(Comparator.comparing(Key::toString)).toList();
    }
  }

  static final class SortsByPartOfTheText extends Looker {
    final Set<Key> all = new HashSet<>(List.of(new Badge(List.of()), new Badge(List.of(Name.ANN))));

    @Override
    public void receive(Object message, Context context) {
      seen = all.stream().sorted(Comparator.comparing(key -> key.toString().charAt(0))).toList();
    }
  }

  static final class Predicates {
    static Check with(Check check) {
      return check.invariant("one of them is first", _ -> both().iterator().next() > 0);
    }
  }

  static final class Factories {
    static Piece bob() {
      return Piece.real("bob")
          .bind(_ -> new Greeter(List.copyOf(both()).subList(0, 0).toArray()), BOB)
          .start(BOB.at(1));
    }
  }

  @TestFactory
  Stream<DynamicTest> soIsTheCodeAroundAMachine() {
    Check check = between(() -> new Greeter("look"), Idle::new);
    return DynamicTest.stream(
        Stream.of(
            Named.of("monitor", check.of(check.subject().watchedBy("watcher", Watcher::new))),
            Named.of("its field", check.of(check.subject().watchedBy("hoarder", Hoarder::new))),
            Named.of("predicate", Predicates.with(check)),
            Named.of("factory", check.of(Factories.bob()))),
        each -> assertThat(violationOf(each, OPTIONS).promise()).contains("can see the order of"));
  }

  @TestFactory
  Stream<DynamicTest> aMachineThatCanSeeTheOrderIsRefused() {
    return forEach(
        List.of(
            AtOnce::new,
            InAViewOfKeys::new,
            BehindAMarker::new,
            InAConcurrentMap::new,
            InAnAbstractSet::new,
            ByAHashOfItsOwn::new,
            InAVariable::new,
            InALaterRound::new,
            InACatchBlock::new,
            ThroughAField::new,
            ThroughARecord::new,
            ThroughMethods::new,
            ThroughALambda::new,
            ThroughAReference::new,
            ThroughACollector::new,
            BehindAnInterface::new,
            InAStaticRecord::new,
            InAStaticList::new,
            InAnEnum::new,
            InALocalHashSet::new,
            InALocalHashMap::new,
            InGroups::new,
            InAnInitializer::new,
            StoredFirst::new,
            StoredInAMap::new,
            StoredInAList::new,
            WithEnumsInItsKeys::new,
            ThroughItsValues::new,
            ThroughASupplier::new,
            ThroughALinkedSet::new,
            ThroughATie::new,
            ThroughATieInATree::new,
            InAnInheritedMethod::new,
            SortsByPartOfTheText::new,
            InTheMiddle::new,
            InACopy::new),
        check ->
            assertThat(violationOf(check, OPTIONS).promise()).contains("can see the order of"));
  }

  static final class Asks extends Looker {
    @Override
    public void receive(Object message, Context context) {
      Set<String> all = Set.of("ann", "bob");
      seen = all.contains(message.equals(1) ? "ann" : "cy") && NAMES.all().size() > 1;
      seen = List.of(seen, Stream.of("ann").allMatch(all::contains), Map.of(1, 2, 3, 4).get(1));
    }
  }

  static final class Sorts extends Looker {
    @Override
    public void receive(Object message, Context context) {
      seen = List.of(new TreeSet<>(both()).first(), NAMES.all().stream().sorted().toList());
    }
  }

  static final class Sends extends Looker {
    @Override
    public void receive(Object message, Context context) {
      context.send(ALICE.at(0), new Names(Set.of("ann", "bob")));
    }
  }

  static final class Keeps extends Looker {
    @Override
    public void receive(Object message, Context context) {
      seen = both();
    }
  }

  static final class ReusesAVariable extends Looker {
    @Override
    public void receive(Object message, Context context) {
      if (message.equals(1)) {
        Set<?> all = Set.of(1, 2);
        seen = all.size();
      } else {
        List<?> all = List.of(1, 2);
        seen = all.iterator().next();
      }
    }
  }

  static final class FillsAndAsks extends Looker {
    static final Map<String, Integer> RANKS = new HashMap<>();

    static {
      RANKS.put("ann", 1);
      RANKS.put("bob", 2);
    }

    final Map<Integer, Set<Name>> byRank = new HashMap<>();

    @Override
    public void receive(Object message, Context context) {
      var names = new HashSet<Name>();
      names.add(Name.ANN);
      names.addAll(List.of(Name.values()));
      byRank.put(0, names);
      byRank.computeIfAbsent(RANKS.get("ann"), _ -> new HashSet<>()).add(Name.BOB);
      seen = List.of(names.remove(Name.BOB), names.stream().sorted().toList());
    }
  }

  static final class HashesStrings extends Looker {
    @Override
    public void receive(Object message, Context context) {
      var all = new HashSet<>(List.of("ann", "bob"));
      seen = all.iterator().next();
    }
  }

  static final class HashesRecords extends Looker {
    final Map<Integer, Set<Numbered>> byRank = new HashMap<>();

    @Override
    public void receive(Object message, Context context) {
      byRank.computeIfAbsent(0, _ -> new HashSet<>()).add(new Numbered(1, Optional.empty()));
      seen = byRank.values().stream().flatMap(Set::stream).toList();
    }
  }

  @TestFactory
  Stream<DynamicTest> aMachineThatCannotPasses() {
    return forEach(
        List.of(
            Asks::new,
            Sorts::new,
            SortsByText::new,
            Sends::new,
            Keeps::new,
            ReusesAVariable::new,
            FillsAndAsks::new,
            HashesStrings::new,
            HashesRecords::new),
        check -> assertThat(check.run(OPTIONS).verdict()).isEqualTo(Verdict.EXHAUSTED));
  }

  private static Stream<DynamicTest> forEach(
      List<Supplier<Machine<Object>>> machines, Consumer<Check> test) {
    return DynamicTest.stream(
        machines.stream(),
        machine -> machine.get().getClass().getSimpleName(),
        machine -> test.accept(between(() -> new Greeter("look"), machine)));
  }
}
