package dev.piecewise.checker.value;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ObjectSnapshotTest {
  enum Colour {
    RED,
    GREEN
  }

  record Point(int x, List<String> labels) {}

  record Wrapper(List<Integer> mutable) {}

  static final class Everything {
    final List<Integer> list = new ArrayList<>(List.of(1));
    final List<Integer> alias = list;
    final Wrapper wrapper = new Wrapper(list);
    final Everything self = this;
    final Deque<Point> deque = new ArrayDeque<>(List.of(new Point(1, List.of("a"))));
    final Map<Point, long[]> map = new HashMap<>();
    final TreeMap<String, Colour> backwards = new TreeMap<>(Comparator.reverseOrder());
    final PriorityQueue<Point> heap = new PriorityQueue<>((a, b) -> Integer.compare(a.x(), b.x()));
    final EnumMap<Colour, BitSet> bits = new EnumMap<>(Map.of(Colour.RED, new BitSet()));
    final Set<Colour> colours = EnumSet.noneOf(Colour.class);
    final Optional<Set<Integer>> optional = Optional.of(Set.of(1, 2, 3));
    final Runnable callback = () -> list.add(2);
  }

  private static Everything copyOf(Everything original) {
    return (Everything) ObjectSnapshot.of(original).thaw();
  }

  @Test
  void aCopyKeepsAliasesAndCyclesAndSharesNothingMutable() {
    var original = new Everything();
    Everything copy = copyOf(original);
    assertThat(ObjectSnapshot.of(copy)).isEqualTo(ObjectSnapshot.of(original));
    assertThat(ObjectSnapshot.noteSharedParts(copy, original)).isNull();
    copy.callback.run();
    assertThat(copy.self).isSameAs(copy);
    assertThat(copy.alias).containsExactly(1, 2).isSameAs(copy.wrapper.mutable());
    assertThat(original.list).containsExactly(1);
  }

  @Test
  void everyChangeShows() {
    List<Consumer<Everything>> changes =
        List.of(
            each -> each.list.add(5),
            each -> each.deque.clear(),
            each -> each.map.put(new Point(1, List.of()), new long[] {1}),
            each -> each.map.put(new Point(1, List.of()), new long[] {2}),
            each -> each.backwards.put("a", Colour.RED),
            each -> each.heap.add(new Point(2, List.of())),
            each -> each.bits.get(Colour.RED).set(3),
            each -> each.colours.add(Colour.GREEN));
    var pictures = new HashSet<>(Set.of(ObjectSnapshot.of(new Everything())));
    for (Consumer<Everything> change : changes) {
      Everything copy = copyOf(new Everything());
      change.accept(copy);
      assertThat(pictures.add(ObjectSnapshot.of(copy))).isTrue();
      assertThat(ObjectSnapshot.of(copyOf(copy))).isEqualTo(ObjectSnapshot.of(copy));
    }
  }

  @Test
  void historyCountsOnlyWhereOrderIsPromised() {
    assertThat(ObjectSnapshot.of(new HashSet<>(List.of(0, 16))))
        .isEqualTo(ObjectSnapshot.of(new HashSet<>(List.of(16, 0))));
    assertThat(ObjectSnapshot.of(new LinkedHashSet<>(List.of(0, 16))))
        .isNotEqualTo(ObjectSnapshot.of(new LinkedHashSet<>(List.of(16, 0))));
  }

  @Test
  void aCopyKeepsItsComparator() {
    Everything copy = copyOf(new Everything());
    copy.backwards.putAll(Map.of("a", Colour.RED, "b", Colour.RED));
    assertThat(copy.backwards.firstKey()).isEqualTo("b");
  }

  @Test
  void valuesPrintTheSameInEveryJvm() {
    assertThat(
            Values.render(
                Map.of(Colour.GREEN, Set.of(3, 1, 2), Colour.RED, new Point(1, List.of("a\n")))))
        .isEqualTo("{RED: Point(x=1, labels=[\"a\\n\"]), GREEN: {1, 2, 3}}");
  }

  @Test
  @SuppressWarnings("unchecked")
  void aComparatorOfTheJdkIsCopiedWithWhatItCaptures() {
    Map<Integer, Integer> due = new TreeMap<>(Map.of(1, 20, 2, 10));
    var original = new PriorityQueue<Integer>(Comparator.comparing(due::get));
    ObjectSnapshot before = ObjectSnapshot.of(original);
    var copy = (PriorityQueue<Integer>) before.thaw();

    due.put(1, 0);
    copy.addAll(List.of(1, 2));

    assertThat(copy.peek()).isEqualTo(2);
    assertThat(ObjectSnapshot.of(original)).isNotEqualTo(before);
  }

  @Test
  void aCollectionWhoseKeysHaveChangedInPlaceIsRefused() {
    Comparator<int[]> byDue = (a, b) -> Integer.compare(a[0], b[0]);
    int[] first = {1};
    List<int[]> jobs = List.of(first, new int[] {2}, new int[] {4}, new int[] {3});
    var heap = new PriorityQueue<>(byDue);
    var set = new TreeSet<>(byDue);
    var map = new TreeMap<int[], Integer>(byDue);
    heap.addAll(jobs);
    set.addAll(jobs);
    jobs.forEach(job -> map.put(job, 0));
    for (Object sorted : List.of(heap, set, map)) {
      first[0] = 1;
      assertThat(ObjectSnapshot.of(sorted).thaw()).hasSameClassAs(sorted);
      first[0] = 5;
      assertThatThrownBy(() -> ObjectSnapshot.of(sorted)).hasMessageContaining("is out of order");
    }
  }

  static final class Jobs {
    final PriorityQueue<Integer> queue = new PriorityQueue<>((a, b) -> dueOf(a) - dueOf(b));
    final Set<Set<Integer>> batches = new LinkedHashSet<>();
    final Map<Integer, Integer> due = new TreeMap<>(Map.of(1, 20, 2, 10));

    int dueOf(int job) {
      return due.get(job);
    }
  }

  @Test
  void aComparatorMayReadAFieldThatIsDeclaredLater() {
    var jobs = new Jobs();
    jobs.queue.addAll(List.of(1, 2));
    var batch = new TreeSet<Integer>(jobs.queue.comparator());
    batch.addAll(jobs.queue);
    jobs.batches.add(batch);

    var copy = (Jobs) ObjectSnapshot.of(jobs).thaw();
    assertThat(copy.queue.peek()).isEqualTo(2);
    assertThat(copy.batches.contains(Set.of(1, 2))).isTrue();
  }

  record Box(PriorityQueue<Integer> queue) {}

  static final class Boxed {
    final Box box = new Box(new PriorityQueue<>((a, b) -> this.largestFirst ? b - a : a - b));
    final TreeSet<Integer> byRank = new TreeSet<>((a, b) -> rankOf(a) - rankOf(b));
    final Map<Integer, Integer> ranks = new TreeMap<>((a, b) -> b - a);
    boolean largestFirst = true;

    int rankOf(int job) {
      return ranks.get(job);
    }
  }

  @Test
  void aComparatorInARecordMayReadAFieldThatIsDeclaredLater() {
    var original = new Boxed();
    original.box.queue().addAll(List.of(1, 2));

    assertThat(((Boxed) ObjectSnapshot.of(original).thaw()).box.queue().peek()).isEqualTo(2);
  }

  @Test
  void aComparatorMayReadASortedCollectionThatIsDeclaredLater() {
    var original = new Boxed();
    original.ranks.putAll(Map.of(1, 20, 2, 10));
    original.byRank.addAll(List.of(1, 2));

    assertThat(((Boxed) ObjectSnapshot.of(original).thaw()).byRank).containsExactly(2, 1);
  }

  record CopyingBox(PriorityQueue<Integer> queue) {
    CopyingBox {
      queue = new PriorityQueue<>(queue);
    }
  }

  static final class Copied {
    final CopyingBox box =
        new CopyingBox(new PriorityQueue<>((a, b) -> this.largestFirst ? b - a : a - b));
    boolean largestFirst = true;
  }

  @Test
  void aQueueThatARecordCopiesKeepsItsOrder() {
    var original = new Copied();
    original.box.queue().addAll(List.of(1, 2));

    assertThat(((Copied) ObjectSnapshot.of(original).thaw()).box.queue().peek()).isEqualTo(2);
  }

  @Test
  void aLinkedSetWhoseKeyHasChangedInPlaceIsRefused() {
    var key = new ArrayList<Integer>();
    var set = new LinkedHashSet<>(List.of(key));
    key.add(1);

    assertThatThrownBy(() -> ObjectSnapshot.of(set)).hasMessageContaining("hash code has changed");
  }

  @Test
  void sortedSetsThatFollowAPlainElementStayApart() {
    var all = new LinkedHashSet<Object>(List.of("plain", descending(1), descending(2)));

    assertThat((Set<?>) ObjectSnapshot.of(all).thaw()).hasSize(3);
  }

  record NeverEmpty(Set<Integer> all) {
    NeverEmpty {
      assertThat(all).isNotEmpty();
    }
  }

  @Test
  void aRecordGetsAWholeSetThatWasMetBefore() {
    Set<Integer> all = descending(1);
    var both = new ArrayList<Object>(List.of(all, new NeverEmpty(all)));

    assertThat(ObjectSnapshot.of(both).thaw()).isEqualTo(both);
  }

  private static Set<Integer> descending(int only) {
    var set = new TreeSet<Integer>((a, b) -> Integer.compare(b, a));
    set.add(only);
    return set;
  }

  @Test
  void accessOrderIsRefused() {
    assertThatThrownBy(() -> ObjectSnapshot.of(new LinkedHashMap<>(4, 1, true)))
        .isInstanceOf(CannotCopy.class);
    assertThat(ObjectSnapshot.of(new LinkedHashMap<>()).thaw()).isInstanceOf(LinkedHashMap.class);
  }

  @Test
  void anImmutableCollectionThrowsJustWhereItsCopyDoes() throws IllegalAccessException {
    Set<Integer> inner = Set.of(1);
    List<Object> originals =
        List.of(
            Set.of(),
            Set.of(1),
            Set.of(1, 2, 3),
            Collections.emptySet(),
            Collections.singleton(1),
            Map.of(),
            Map.of(1, 1),
            Map.of(1, 1, 2, 2),
            Collections.emptyMap(),
            Collections.singletonMap(1, 1),
            List.of(inner),
            List.of(inner, inner, inner).subList(0, 1),
            Stream.of(inner).toList());
    for (Object original : originals) {
      Object copy = ObjectSnapshot.of(original).thaw();
      Class<?> face = original instanceof Map ? Map.class : Collection.class;
      for (Method method : face.getMethods()) {
        for (Object value : Arrays.asList(null, 1, 7)) {
          Object[] arguments =
              Stream.of(method.getParameterTypes()).map(type -> argument(type, value)).toArray();
          if (!Modifier.isStatic(method.getModifiers())) {
            assertThat(thrownBy(method, copy, arguments))
                .as("%s of %s with %s", method, original.getClass(), value)
                .isEqualTo(thrownBy(method, original, arguments));
          }
        }
      }
    }
  }

  private static Object argument(Class<?> type, Object value) {
    Map<Class<?>, Object> harmless =
        Map.of(
            Collection.class, List.of(),
            Map.class, Map.of(),
            Predicate.class, (Predicate<?>) _ -> false,
            Function.class, (Function<?, ?>) _ -> null,
            BiFunction.class, (BiFunction<?, ?, ?>) (_, _) -> null);
    return type == Object.class ? value : harmless.get(type);
  }

  private static Class<?> thrownBy(Method method, Object target, Object[] arguments)
      throws IllegalAccessException {
    try {
      method.invoke(target, arguments);
      return null;
    } catch (InvocationTargetException e) {
      return e.getCause().getClass();
    }
  }
}
