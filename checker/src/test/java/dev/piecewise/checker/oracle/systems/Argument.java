package dev.piecewise.checker.oracle.systems;

import dev.piecewise.checker.oracle.systems.Generator.Feature;
import dev.piecewise.checker.oracle.systems.Weather.Network;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A compositional argument that a whole is safe: each part refines a model, next to some mix of the
 * other parts and their models, and a monitor holds of one more such mix.
 *
 * @param circular whether two models are each a neighbour in the other's obligation
 */
public record Argument(Scenario whole, List<Scenario> obligations, Flaw flaw, boolean circular) {
  /** A way to cheat. */
  public enum Flaw {
    NONE,
    MODEL_NOT_DISCHARGED,
    MODEL_REFINES_ITSELF,
    NEIGHBOUR_LEFT_OUT,
    OTHER_NETWORK,
    CRASHES_LEFT_OUT,
    OTHER_REAL_PIECE,
    OTHER_MODEL
  }

  public static Argument draw(long seed) {
    return new Drawing(new Dice(seed)).argument();
  }

  private static final class Drawing {
    private final Dice dice;
    private final Generator generator;
    private final Abstractions abstractions;
    private final Weather weather;
    private final List<Part> parts;
    private final List<Part> models;

    Drawing(Dice dice) {
      this.dice = dice;
      generator = new Generator(dice, Feature.ASSERTIONS);
      abstractions = new Abstractions(dice);
      // Only here can a search end with nothing cut off: a lossy network can always duplicate more.
      weather =
          generator
              .weather()
              .on(dice.pick(Network.REORDERING, Network.REORDERING, Network.STICKY))
              .unrationed();
      parts = generator.parts(weather.network());
      models =
          parts.stream()
              .map(abstractions::modelOf)
              .map(
                  model ->
                      dice.percent(40) ? abstractions.mutated(abstractions.mutated(model)) : model)
              .toList();
    }

    Argument argument() {
      Watch watch = generator.watchBetween(parts, models);
      boolean circular = dice.percent(60);
      var obligations = new ArrayList<Scenario>();
      for (int index = 0; index < parts.size(); index++) {
        var cast = new ArrayList<>(List.of(parts.get(index)));
        cast.addAll(Lists.without(circular ? models : modelsBefore(index), index));
        obligations.add(Scenario.of(cast, weather).refining(models.get(index)));
      }
      List<Part> mix = Lists.with(modelsBefore(1 + dice.below(parts.size())), 0, models.getFirst());
      obligations.add(Scenario.of(mix, weather).watchedBy(watch));
      Flaw flaw = dice.percent(60) ? Flaw.NONE : dice.pick(Flaw.values());
      if (flaw == Flaw.CRASHES_LEFT_OUT && !crashesMatter()) {
        flaw = Flaw.NONE;
      }
      return new Argument(
          Scenario.of(parts, weather).watchedBy(watch), spoiled(obligations, flaw), flaw, circular);
    }

    private boolean crashesMatter() {
      return weather.crashes() > 0
          && parts.getFirst().front().nodes().stream().anyMatch(weather.crashingNodes()::contains);
    }

    private List<Part> modelsBefore(int end) {
      return IntStream.range(0, parts.size())
          .mapToObj(index -> (index < end ? models : parts).get(index))
          .toList();
    }

    /** Spoils the obligation of the first part, on whose model the monitor's check relies. */
    private List<Scenario> spoiled(List<Scenario> obligations, Flaw flaw) {
      List<Part> cast = obligations.getFirst().parts();
      Part model = models.getFirst();
      Network other = weather.network() == Network.STICKY ? Network.REORDERING : Network.STICKY;
      List<Scenario> instead =
          switch (flaw) {
            case NONE -> List.of(obligations.getFirst());
            case MODEL_NOT_DISCHARGED -> List.of(Scenario.of(cast, weather));
            case MODEL_REFINES_ITSELF ->
                List.of(
                    Scenario.of(Lists.with(cast, 0, model), weather).refining(model),
                    Scenario.of(cast, weather));
            case NEIGHBOUR_LEFT_OUT ->
                List.of(Scenario.of(Lists.without(cast, 1), weather).refining(model));
            case OTHER_NETWORK -> List.of(Scenario.of(cast, weather.on(other)).refining(model));
            case CRASHES_LEFT_OUT ->
                List.of(
                    Scenario.of(cast, weather.crashing(List.of(), weather.crashingNodes()))
                        .refining(model));
            case OTHER_REAL_PIECE ->
                List.of(
                    Scenario.of(Lists.with(cast, 0, impostor(cast.getFirst())), weather)
                        .refining(model));
            case OTHER_MODEL -> List.of(Scenario.of(cast, weather).refining(impostor(model)));
          };
      var all = new ArrayList<>(instead);
      all.addAll(Lists.without(obligations, 0));
      return all;
    }

    /** A part of the same name, in which one role, perhaps one that is only created, differs. */
    private Part impostor(Part part) {
      int index = dice.below(part.roles().size());
      Role role = part.roles().get(index);
      Rule extra = new Rule(0, Trigger.PING, List.of(Effect.Simple.ADVANCE));
      return part.with(
          Lists.with(part.roles(), index, role.with(role.kind(), Lists.plus(role.rules(), extra))));
    }
  }
}
