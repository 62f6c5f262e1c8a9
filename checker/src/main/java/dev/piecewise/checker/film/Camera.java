package dev.piecewise.checker.film;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.Replay;
import dev.piecewise.checker.Violation;
import dev.piecewise.checker.film.Film.Fate;
import dev.piecewise.checker.film.Film.Frame;
import dev.piecewise.checker.film.Film.Kind;
import dev.piecewise.checker.film.Film.Lane;
import dev.piecewise.checker.module.Part;
import dev.piecewise.checker.search.Rerun;
import dev.piecewise.checker.step.Counterexample;
import dev.piecewise.checker.step.Emission;
import dev.piecewise.checker.step.Envelope;
import dev.piecewise.checker.step.Input;
import dev.piecewise.checker.step.Reaction;
import dev.piecewise.checker.step.Route;
import dev.piecewise.checker.step.Step;
import dev.piecewise.checker.trace.Trace;
import dev.piecewise.checker.world.World;
import dev.piecewise.machine.Ref;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Takes the steps of a trace, and a frame of each. */
final class Camera {
  private final Check check;
  private final List<Route> homes = new ArrayList<>();
  private final List<Frame> frames = new ArrayList<>();
  private final Map<Integer, Map<String, String>> portraits = new HashMap<>();
  private final Flights flights = new Flights();

  /** Null unless the check refines a model. */
  private ModelSide modelSide;

  private World world;

  Camera(Check check) {
    this.check = check;
  }

  /** Like a replay, it passes over steps that are no longer possible. Returns where it ends. */
  World follow(Rerun rerun, Trace trace, Replay replay) {
    world = rerun.newWorld();
    modelSide = check.model().isPresent() ? new ModelSide(check) : null;
    shoot(Kind.START, List.of(), "", "Before the first step", List.of(), List.of());
    boolean hangs = replay.violation().filter(it -> it.kind() == Violation.Kind.HANG).isPresent();
    for (Trace.Entry entry : trace.entries()) {
      Optional<Input> input = entry.among(world.possible());
      if (input.isEmpty() || (hangs && frames.size() == trace.entries().size())) {
        String why = input.isEmpty() ? "no longer possible" : "never returns";
        shoot(Kind.SKIP, List.of(), why, entry.input(), List.of(), List.of());
        continue;
      }
      boolean asRecorded =
          replay.outcome() != Replay.Outcome.DIVERGED || frames.size() < replay.step();
      try {
        world.take(new Step(input.get(), entry.choices(), entry.cut()));
      } catch (Counterexample _) {
        took(entry, asRecorded, false);
        break;
      }
      took(entry, asRecorded, true);
    }
    return world;
  }

  private void took(Trace.Entry entry, boolean asRecorded, boolean accepted) {
    Step step = world.history().last();
    List<Integer> lanes = arrive(step.input());
    List<Emission> emitted = emit(step, lanes);
    // Only the trace has the step's writes and syncs.
    Trace.Entry now = asRecorded ? entry : Trace.Entry.of(step, world.lastReaction());
    var effects = new ArrayList<>(now.effects());
    if (step.cut() != Step.WHOLE) {
      effects.add("and here the crash cuts it short");
    }
    List<String> shown =
        modelSide == null ? List.of() : modelSide.show(world.wiring(), step.input(), emitted);
    if (modelSide != null && accepted && world.dyingNode().isEmpty()) {
      modelSide.match(frames.size());
    }
    shoot(kindOf(step.input()), lanes, labelOf(step.input()), entry.input(), effects, shown);
  }

  /** Ends the flights that an input ends, and returns the lanes that it happens to. */
  private List<Integer> arrive(Input input) {
    int frame = frames.size();
    return switch (input) {
      case Input.Deliver(Envelope envelope) -> {
        flights.end(envelope, frame, Fate.DELIVERED);
        yield List.of(laneOf(envelope.to()));
      }
      case Input.Duplicate(Envelope envelope) -> {
        flights.deliverCopy(envelope, frame);
        yield List.of(laneOf(envelope.to()));
      }
      case Input.Lose(Envelope envelope) -> {
        flights.end(envelope, frame, Fate.LOST);
        yield List.of(laneOf(envelope.to()));
      }
      case Input.CrashNode crash -> {
        flights.keepOnly(world.inFlightInOrder(), frame);
        yield IntStream.range(0, homes.size())
            .filter(lane -> homes.get(lane).isOn(crash.node()))
            .boxed()
            .toList();
      }
      default -> List.of(laneOf(input.machine()));
    };
  }

  private List<Emission> emit(Step step, List<Integer> lanes) {
    Reaction reaction = world.lastReaction();
    List<Emission> all = reaction == null ? List.of() : reaction.emissions;
    List<Emission> emitted = step.cut() == Step.WHOLE ? all : all.subList(0, step.cut());
    for (Emission emission : emitted) {
      int target = laneOf(emission.target());
      if (emission.envelope() == null) {
        flights.create(lanes.getFirst(), target, frames.size());
      } else {
        flights.send(emission.envelope(), lanes.getFirst(), target, frames.size());
      }
    }
    return emitted;
  }

  private void shoot(
      Kind kind,
      List<Integer> lanes,
      String label,
      String text,
      List<String> effects,
      List<String> shown) {
    var changed = new TreeMap<Integer, Map<String, String>>();
    var stopped = new ArrayList<Integer>();
    world.forEachLocal(
        (home, local) -> {
          Map<String, String> portrait = Portrait.of(world, home, local);
          if (!portrait.equals(portraits.put(laneOf(home), portrait))) {
            changed.put(laneOf(home), portrait);
          }
          if (local.machine() == null) {
            stopped.add(laneOf(home));
          }
        });
    frames.add(new Frame(kind, lanes, label, text, effects, changed, stopped, shown, null));
  }

  private static Kind kindOf(Input input) {
    return switch (input) {
      case Input.Deliver _, Input.Duplicate _ -> Kind.TAKE;
      case Input.Lose _ -> Kind.LOSE;
      case Input.CrashNode _ -> Kind.CRASH;
      default -> Kind.OWN;
    };
  }

  private static String labelOf(Input input) {
    return switch (input) {
      case Input.Duplicate _ -> "a copy of " + input.kind();
      case Input.Lose(Envelope envelope) -> Input.kindOf(envelope.message()) + " is lost";
      case Input.Act act -> act.name();
      case Input.Start _ -> "starts";
      case Input.Synced _ -> "synced";
      case Input.BackUp _ -> "its disk is copied";
      case Input.CrashNode _ -> input.toString();
      case Input.Deliver _, Input.Remind _ -> input.kind();
    };
  }

  private int laneOf(Ref<?> address) {
    return laneOf(world.wiring().route(address));
  }

  private int laneOf(Route route) {
    if (!homes.contains(route.home)) {
      homes.add(route.home);
    }
    return homes.indexOf(route.home);
  }

  private Lane describe(Route home) {
    Part part = world.wiring().composition.parts().get(home.part());
    List<Ref<?>> shared = part.binding(home.address().face()).shared();
    List<Ref<?>> addresses = shared.isEmpty() ? List.of(home.address()) : shared;
    List<Integer> nodes = addresses.stream().map(Ref::node).distinct().toList();
    return new Lane(home.address().toString(), part.name(), nodes, part.model());
  }

  Film develop(Trace trace, Replay replay) {
    if (modelSide != null) {
      modelSide.addTo(frames);
    }
    return new Film(
        check.name(),
        trace.headline(),
        replay.violation().orElse(null),
        replay.outcome() == Replay.Outcome.DIVERGED ? replay.step() : null,
        check.model().map(Piece::name).orElse(null),
        homes.stream().map(this::describe).toList(),
        frames,
        flights.arrows());
  }
}
