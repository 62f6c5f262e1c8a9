package dev.piecewise.checker.oracle.systems;

import dev.piecewise.checker.oracle.systems.Generator.Feature;
import dev.piecewise.machine.Crash;
import java.util.List;
import java.util.Optional;

/**
 * A system and a question about it.
 *
 * @param model what the first part must refine
 * @param forbidden what must hold in no state
 * @param finish what must stay within calm reach
 */
public record Scenario(
    List<Part> parts,
    Weather weather,
    Optional<Watch> watch,
    Optional<Part> model,
    Optional<Goal> forbidden,
    Optional<Goal> finish) {

  /** Asks only that assertions hold. */
  public static Scenario of(List<Part> parts, Weather weather) {
    return new Scenario(
        parts, weather, Optional.empty(), Optional.empty(), Optional.empty(), Optional.empty());
  }

  public Scenario watchedBy(Watch monitor) {
    return new Scenario(parts, weather, Optional.of(monitor), model, forbidden, finish);
  }

  public Scenario refining(Part abstraction) {
    return new Scenario(parts, weather, watch, Optional.of(abstraction), forbidden, finish);
  }

  public Scenario in(Weather other) {
    return new Scenario(parts, other, watch, model, forbidden, finish);
  }

  private Scenario avoiding(Goal goal) {
    return new Scenario(parts, weather, watch, model, Optional.of(goal), finish);
  }

  private Scenario finishing(Goal goal) {
    return new Scenario(parts, weather, watch, model, forbidden, Optional.of(goal));
  }

  /** A system that cannot fail, under bounds of every kind. */
  public static Scenario harmless(long seed) {
    var dice = new Dice(seed);
    var generator = new Generator(dice, Feature.ENDLESS_TALK, Feature.SHARED_MODELS);
    Weather weather = generator.weather();
    return of(
        generator.parts(weather.network()),
        weather.holding(
            dice.pick(1, 2, 3, Weather.UNLIMITED), dice.pick(1, 2, 3, Weather.UNLIMITED)));
  }

  /** A system that cannot fail, and mostly writes, syncs and crashes. */
  public static Scenario storing(long seed) {
    var dice = new Dice(seed);
    var generator = new Generator(dice, Feature.MUCH_STORAGE);
    Weather weather = generator.weather();
    return of(
        generator.parts(weather.network()),
        weather.crashing(
            dice.some(List.of(Crash.INTACT_DISK, Crash.OLDER_DISK)), weather.crashingNodes()));
  }

  public static Scenario safety(long seed) {
    var dice = new Dice(seed);
    var generator =
        new Generator(dice, Feature.ASSERTIONS, Feature.ENDLESS_TALK, Feature.SHARED_MODELS);
    Weather weather = generator.weather();
    List<Part> parts = generator.parts(weather.network());
    Scenario system = of(parts, weather);
    return dice.percent(75)
        ? system.watchedBy(generator.watch(parts, true))
        : system.avoiding(
            new Goal.Apart(dice.below(Generator.PHASES + 1), dice.below(Generator.PHASES + 1)));
  }

  public static Scenario progress(long seed, int phases) {
    var dice = new Dice(seed);
    var generator = new Generator(dice, Feature.ENDLESS_TALK, Feature.SHARED_MODELS);
    Weather weather = generator.weather();
    return of(generator.parts(weather.network()), weather).finishing(new Goal.Advanced(phases));
  }

  public static Scenario refinement(long seed) {
    var dice = new Dice(seed);
    var generator = new Generator(dice, Feature.SHARED_MODELS);
    var abstractions = new Abstractions(dice);
    Weather weather = generator.weather();
    List<Part> parts = generator.parts(weather.network());
    Part real = parts.getFirst();
    Part model = dice.percent(10) ? abstractions.chaosOf(real) : abstractions.modelOf(real);
    switch (dice.below(8)) {
      case 0, 1 -> model = abstractions.mutated(model);
      case 2, 3 -> real = abstractions.mutated(real);
      case 4 -> real = abstractions.deferring(real);
      case 5 -> model = abstractions.fussy(model);
      default -> {}
    }
    return of(Lists.with(parts, 0, real), weather).refining(model);
  }
}
