package dev.piecewise.checker.step;

import dev.piecewise.checker.module.ImmutableLists;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Answers a handler's choices, and remembers them. */
public final class Choices {
  private static final int SHORTAGE_ONE_IN = 6;

  private final List<Integer> script;
  private final SplittableRandom random;
  private final List<Integer> made = new ArrayList<>();
  private final List<Integer> bounds = new ArrayList<>();

  private boolean calm;
  private boolean diskHung;

  private Choices(List<Integer> script, SplittableRandom random) {
    this.script = script;
    this.random = random;
  }

  /** Follows a script, and then always takes the first option. */
  public static Choices following(List<Integer> script) {
    return new Choices(script, null);
  }

  public static Choices random(SplittableRandom random) {
    return new Choices(List.of(), random);
  }

  /** Random, but there is no fault except for a disk that hangs throughout. */
  public static Choices calm(SplittableRandom random, boolean diskHung) {
    Choices choices = random(random);
    choices.calm = true;
    choices.diskHung = diskHung;
    return choices;
  }

  boolean lacksRoom() {
    return chooseFault(false);
  }

  boolean isDiskHung() {
    return chooseFault(diskHung);
  }

  private boolean chooseFault(boolean whenCalm) {
    if (random == null) {
      return choose(2) == 1;
    }
    boolean fault = calm ? whenCalm : random.nextInt(SHORTAGE_ONE_IN) == 0;
    made.add(fault ? 1 : 0);
    bounds.add(2);
    return fault;
  }

  public int choose(int bound) {
    if (bound < 1) {
      throw new IllegalArgumentException("there is nothing to choose from");
    } else if (bound == 1) {
      return 0;
    }
    int at = made.size();
    int choice =
        at < script.size()
            ? Math.min(script.get(at), bound - 1)
            : random == null ? 0 : random.nextInt(bound);
    made.add(choice);
    bounds.add(bound);
    return choice;
  }

  public List<Integer> made() {
    return List.copyOf(made);
  }

  boolean sameAs(Choices other) {
    return made.equals(other.made) && bounds.equals(other.bounds);
  }

  /** The next way to answer, as an odometer counts, or null after the last. */
  public Choices next() {
    for (int at = made.size() - 1; at >= 0; at--) {
      if (made.get(at) + 1 < bounds.get(at)) {
        return following(ImmutableLists.plus(made.subList(0, at), made.get(at) + 1));
      }
    }
    return null;
  }
}
