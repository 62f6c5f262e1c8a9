package dev.piecewise.checker.secondjvm;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.NotSerializableException;
import java.nio.file.Path;
import java.time.DayOfWeek;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.junit.jupiter.api.Test;

class ObjectTransferTest {
  @SuppressWarnings("ArrayRecordComponent")
  record Holder(Object held, int... numbers) {}

  static final class Ring {
    final Ring next = this;
    final List<Object> parts = new ArrayList<>();
    final Supplier<Integer> size = () -> parts.size();
  }

  @SuppressWarnings("unchecked")
  private static <T> T copy(T object) throws IOException {
    return (T) ObjectTransfer.unpack(ObjectTransfer.pack(object));
  }

  @Test
  void objectsThatAreNotSerializableAreCopied() throws IOException {
    Object value =
        List.of(
            Optional.of(Path.of("a", "b")),
            new HashMap<>(Map.of(DayOfWeek.MONDAY, Optional.empty())),
            new ArrayList<>(List.of(1, 2, 3)).subList(1, 2),
            List.of(1, 2, 3).subList(1, 2));
    assertThat(copy(new Holder(value, 1, 2)))
        .usingRecursiveComparison()
        .isEqualTo(new Holder(value, 1, 2));
  }

  @Test
  void whatWasSharedOrCircularStaysSo() throws IOException {
    var ring = new Ring();
    ring.parts.add("one");
    List<Ring> copies = copy(List.of(ring, ring));
    Ring copy = copies.getFirst();
    copy.parts.add("two");
    assertThat(copy).isSameAs(copies.getLast()).isSameAs(copy.next).isNotSameAs(ring);
    assertThat(copy.size.get()).isEqualTo(2);
  }

  @Test
  void lambdasOfEachKindAreCopied() throws IOException {
    long offset = Long.parseLong("5");
    assertThat(copy((Function<Integer, Long>) number -> number + offset).apply(1)).isEqualTo(6);
    assertThat(copy((Function<String, Integer>) String::length).apply("ann")).isEqualTo(3);
    assertThat(copy((ToIntFunction<Integer>) Integer::intValue).applyAsInt(4)).isEqualTo(4);
    assertThat(copy((Function<Integer, Integer>) Math::abs).apply(-4)).isEqualTo(4);
    assertThat(copy((Predicate<Object>) List.of(1)::contains).test(1)).isTrue();
    assertThat(copy(Predicate.not(String::isEmpty)).test("")).isFalse();
    assertThat(copy((Supplier<Ring>) Ring::new).get()).isInstanceOf(Ring.class);
    assertThat(copy((Supplier<Object>) Object::new).get()).isExactlyInstanceOf(Object.class);
    assertThat(copy((IntFunction<int[]>) int[]::new).apply(2)).hasSize(2);
    assertThat(copy((ToIntFunction<Object>) Object::hashCode).applyAsInt("a")).isEqualTo('a');
  }

  @Test
  void aThreadIsRefusedByName() {
    assertThatThrownBy(() -> copy(new Holder(Thread.currentThread())))
        .isInstanceOf(NotSerializableException.class)
        .hasMessageContaining("Thread");
  }
}
