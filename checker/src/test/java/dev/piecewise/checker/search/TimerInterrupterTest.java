package dev.piecewise.checker.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.search.Scheduler.Weather;
import dev.piecewise.checker.step.ClosedSystem;
import dev.piecewise.checker.step.Counterexample;
import dev.piecewise.checker.world.World;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Require;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TimerInterrupterTest {
  private static final Interface<Object> SAVER = Interface.of("saver", Object.class);
  private static final int RUNS = 500;

  private enum Reminder {
    TICK,
    WORK,
    SAVE,
    SAVED
  }

  /** After some work it saves once. Its timer must not fire until that is synced. */
  private static final class Saver implements Machine<Object> {
    private int worked;
    private boolean isSaving;

    @Override
    public void start(Context context) {
      context.setTimer(Reminder.TICK, Duration.ofSeconds(1));
      context.soon(Reminder.WORK);
    }

    @Override
    public void receive(Object message, Context context) {}

    @Override
    public void remind(Object reminder, Context context) {
      switch ((Reminder) reminder) {
        case TICK -> {
          Require.that(!isSaving, "no tick amid a write");
          context.setTimer(Reminder.TICK, Duration.ofSeconds(1));
        }
        case WORK -> context.soon(++worked < 10 ? Reminder.WORK : Reminder.SAVE);
        case SAVE -> {
          isSaving = true;
          context.disk().put(Bytes.of("key"), worked);
          context.disk().sync(Reminder.SAVED);
        }
        case SAVED -> isSaving = false;
      }
    }
  }

  private static boolean breaks(int seed, boolean interrupts, Bounds bounds) {
    Piece saver = Piece.real("saver").bind(_ -> new Saver(), SAVER).start(SAVER.at(0));
    var world = new World(ClosedSystem.of(Check.named("saver").of(saver)), () -> null, false);
    var random = new SplittableRandom(seed);
    var run = new RandomRun(world, SwarmScheduler.swarm(Weather.FINE, 1, random), bounds, random);
    if (interrupts) {
      run.interruptWrites();
    }
    try {
      int left = 40;
      while (left > 0 && run.step()) {
        left--;
      }
      return false;
    } catch (Counterexample _) {
      return true;
    }
  }

  private static long finds(boolean interrupts, Bounds bounds) {
    return IntStream.range(0, RUNS).filter(seed -> breaks(seed, interrupts, bounds)).count();
  }

  @Test
  void aTimerFiresAmidAWriteFarMoreOften() {
    long without = finds(false, Bounds.standard());
    assertThat(finds(true, Bounds.standard())).isGreaterThan(Math.max(RUNS / 3, 5 * without));
  }

  @Test
  void butOnlyWithinTheBoundOnTimers() {
    assertThat(finds(true, Bounds.standard().timers(0))).isZero();
  }
}
