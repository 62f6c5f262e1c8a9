package dev.piecewise.checker.value;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class FrozenTest {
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
    final PriorityQueue<Point> heap = new PriorityQueue<>(Comparator.comparingInt(Point::x));
    final EnumMap<Colour, BitSet> bits = new EnumMap<>(Map.of(Colour.RED, new BitSet()));
    final Set<Colour> colours = EnumSet.noneOf(Colour.class);
    final Optional<Set<Integer>> optional = Optional.of(Set.of(1, 2, 3));
    final Runnable callback = () -> list.add(2);
  }

  private static Everything copyOf(Everything original) {
    return (Everything) Frozen.of(original).thaw();
  }

  @Test
  void aCopyKeepsAliasesAndCyclesAndSharesNothingMutable() {
    var original = new Everything();
    Everything copy = copyOf(original);
    assertThat(Frozen.of(copy)).isEqualTo(Frozen.of(original));
    assertThat(Frozen.sharedPart(copy, original)).isNull();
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
    var pictures = new HashSet<>(Set.of(Frozen.of(new Everything())));
    for (Consumer<Everything> change : changes) {
      Everything copy = copyOf(new Everything());
      change.accept(copy);
      assertThat(pictures.add(Frozen.of(copy))).isTrue();
      assertThat(Frozen.of(copyOf(copy))).isEqualTo(Frozen.of(copy));
    }
  }

  @Test
  void historyCountsOnlyWhereOrderIsPromised() {
    assertThat(Frozen.of(new HashSet<>(List.of(0, 16))))
        .isEqualTo(Frozen.of(new HashSet<>(List.of(16, 0))));
    assertThat(Frozen.of(new LinkedHashSet<>(List.of(0, 16))))
        .isNotEqualTo(Frozen.of(new LinkedHashSet<>(List.of(16, 0))));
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
}
