package dev.piecewise.checker;

import static dev.piecewise.checker.Fixtures.OPTIONS;
import static dev.piecewise.checker.Fixtures.between;
import static dev.piecewise.checker.Fixtures.violationOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.checker.Fixtures.Greeter;
import dev.piecewise.checker.Fixtures.Idle;
import dev.piecewise.machine.Context;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;

/** A hash set or map in a field is tried in two orders, whenever and with whatever it is filled. */
class HashOrderTest {
  static final class Fills extends Idle {
    final Set<String> set = new HashSet<>();
    final Map<String, String> map = new HashMap<>();
    final List<Object> seen = new ArrayList<>();
    final Consumer<Fills> look;

    Fills(Consumer<Fills> look) {
      this.look = look;
    }

    @Override
    public void receive(Object message, Context context) {
      for (String name : List.of("bob", "ann")) {
        set.add(name);
        map.merge(name, name, String::concat);
      }
      look.accept(this);
    }
  }

  @TestFactory
  Stream<DynamicTest> itsOrderShowsInTheStepThatFillsIt() {
    Map<String, Consumer<Fills>> looks =
        Map.of(
            "iterator", it -> it.set.forEach(it.seen::add),
            "array", it -> it.seen.addAll(it.set),
            "typed array", it -> it.seen.add(it.set.toArray(String[]::new)[0]),
            "stream", it -> it.seen.add(it.set.stream().toList()),
            "keys", it -> it.seen.addAll(it.map.keySet()),
            "values", it -> it.seen.addAll(it.map.values()),
            "entries", it -> it.seen.add(it.map.toString()),
            "forEach", it -> it.map.forEach((key, _) -> it.seen.add(key)),
            "replaceAll", it -> it.map.replaceAll((key, _) -> "" + it.seen.add(key)));
    return DynamicTest.stream(
        looks.keySet().stream().sorted(),
        name -> name,
        name -> {
          Consumer<Fills> look = looks.get(name);
          assertSeesOrder(between(() -> new Greeter("fill"), () -> new Fills(look)));
        });
  }

  static final class Teams extends Idle {
    final Set<Set<Integer>> all = new HashSet<>(List.of(Set.of(1), Set.of(2)));
    Object first;

    @Override
    public void receive(Object message, Context context) {
      first = all.iterator().next();
    }
  }

  @Test
  void itsOrderShowsIfItsElementsAreSets() {
    assertSeesOrder(between(() -> new Greeter("look"), Teams::new));
  }

  private static void assertSeesOrder(Check check) {
    assertThat(violationOf(check, OPTIONS).detail()).contains("depends on the order");
  }
}
