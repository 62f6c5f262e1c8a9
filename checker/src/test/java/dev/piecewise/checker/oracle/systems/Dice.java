package dev.piecewise.checker.oracle.systems;

import java.util.List;
import java.util.SplittableRandom;

/** Seeded choices. */
public final class Dice {
  private final SplittableRandom random;

  public Dice(long seed) {
    random = new SplittableRandom(seed);
  }

  public int below(int bound) {
    return random.nextInt(bound);
  }

  public boolean percent(int odds) {
    return below(100) < odds;
  }

  public <T> T pick(List<T> options) {
    return options.get(below(options.size()));
  }

  @SafeVarargs
  public final <T> T pick(T... options) {
    return options[below(options.length)];
  }

  /** At least one of the options, in their order. */
  public <T> List<T> some(List<T> options) {
    T certain = pick(options);
    return options.stream().filter(option -> option.equals(certain) || percent(35)).toList();
  }
}
