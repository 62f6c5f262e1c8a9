package dev.piecewise.checker.drive;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.checker.Violation;
import dev.piecewise.checker.drive.Linearizable.Effect;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class LinearizableTest {
  private static final int READ = -1;
  private static final int ADD = -2;
  private static final int NEVER = Integer.MAX_VALUE;

  private static final class Listener implements Run {
    boolean failed;

    @Override
    public void fail(Violation.Kind kind, String promise, String detail) {
      failed = true;
    }

    @Override
    public int choose(int bound) {
      return 0;
    }

    @Override
    public void mark(String name) {}

    @Override
    public void note(Supplier<String> line) {}
  }

  /** A call as the plain definition sees it. */
  private static final class Told {
    int operation;
    int began;
    int ended = NEVER;
    int answer;
    Linearizable<Integer, Integer>.Call call;
  }

  /** Any other number is written. With additions it matters how often a call takes effect. */
  private static Effect<Integer> apply(int value, int operation) {
    return switch (operation) {
      case READ -> new Effect<>(value, value);
      case ADD -> new Effect<>((value + 1) % 3, 0);
      default -> new Effect<>(operation, 0);
    };
  }

  /** Tries every order of the calls. */
  private static boolean someOrderExplains(int value, List<Told> left) {
    int firstEnd = left.stream().mapToInt(told -> told.ended).min().orElse(NEVER);
    for (Told next : left) {
      Effect<Integer> effect = apply(value, next.operation);
      if (firstEnd != NEVER
          && next.began < firstEnd
          && (next.ended == NEVER || effect.answer().equals(next.answer))
          && someOrderExplains(
              effect.state(), left.stream().filter(it -> !it.equals(next)).toList())) {
        return true;
      }
    }
    return firstEnd == NEVER;
  }

  @Test
  void itFailsAtTheVeryEventAtWhichNoOrderIsLeft() {
    var random = new SplittableRandom(1);
    int failures = 0;
    for (int trial = 0; trial < 20_000; trial++) {
      var run = new Listener();
      var model = new Linearizable<Integer, Integer>(run, "a toy", 0, LinearizableTest::apply);
      var history = new ArrayList<Told>();
      for (int time = 0; time < 14 && !run.failed; time++) {
        List<Told> open = history.stream().filter(told -> told.ended == NEVER).toList();
        Told told =
            open.isEmpty() || random.nextBoolean() ? null : open.get(random.nextInt(open.size()));
        if (told == null) {
          told = new Told();
          told.operation = random.nextInt(3) == 0 ? READ : random.nextInt(ADD, 3);
          told.began = time;
          told.call = model.begin(told.operation);
          history.add(told);
        } else if (random.nextInt(5) == 0) {
          history.remove(told);
          told.call.refused();
        } else {
          told.ended = time;
          told.answer = told.operation == READ ? random.nextInt(3) : 0;
          told.call.answered(told.answer);
        }
        assertThat(run.failed).isEqualTo(!someOrderExplains(0, history));
      }
      failures += run.failed ? 1 : 0;
    }
    assertThat(failures).isBetween(5_000, 15_000);
  }

  /** Trying each subset of them would never end. */
  @Test
  void manyWritesInDoubtAreAffordable() {
    var run = new Listener();
    var model = new Linearizable<Integer, Integer>(run, "a toy", 0, LinearizableTest::apply);
    for (int value = 1; value <= 60; value++) {
      model.begin(value);
    }
    for (int value : new int[] {50, 7, 33}) {
      model.begin(READ).answered(value);
    }
    assertThat(run.failed).isFalse();
    model.begin(READ).answered(7);
    assertThat(run.failed).isTrue();
  }
}
