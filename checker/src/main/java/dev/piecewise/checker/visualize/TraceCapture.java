package dev.piecewise.checker.visualize;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.Replay;
import dev.piecewise.checker.Violation;
import dev.piecewise.checker.module.PrimitivePiece;
import dev.piecewise.checker.search.Rerun;
import dev.piecewise.checker.step.AddressOwner;
import dev.piecewise.checker.step.Counterexample;
import dev.piecewise.checker.step.Emission;
import dev.piecewise.checker.step.HandlerEffects;
import dev.piecewise.checker.step.InFlightMessage;
import dev.piecewise.checker.step.Step;
import dev.piecewise.checker.step.StepInput;
import dev.piecewise.checker.trace.Trace;
import dev.piecewise.checker.visualize.TraceFrames.Fate;
import dev.piecewise.checker.visualize.TraceFrames.Frame;
import dev.piecewise.checker.visualize.TraceFrames.Kind;
import dev.piecewise.checker.visualize.TraceFrames.Lane;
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
final class TraceCapture {
  private final Check check;
  private final List<AddressOwner> homes = new ArrayList<>();
  private final List<Frame> frames = new ArrayList<>();
  private final Map<Integer, Map<String, String>> portraits = new HashMap<>();
  private final MessagePairing messagePairing = new MessagePairing();

  /** Null unless the check refines a model. */
  private RefinementView refinementView;

  private World world;

  TraceCapture(Check check) {
    this.check = check;
  }

  /** Like a replay, it passes over steps that are no longer possible. Returns where it ends. */
  World follow(Rerun rerun, Trace trace, Replay replay) {
    world = rerun.newWorld();
    refinementView = check.model().isPresent() ? new RefinementView(check) : null;
    shoot(Kind.START, List.of(), "", "Before the first step", List.of(), List.of());
    boolean hangs = replay.violation().filter(it -> it.kind() == Violation.Kind.HANG).isPresent();
    for (Trace.Entry entry : trace.entries()) {
      Optional<StepInput> input = entry.among(world.possible());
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
        refinementView == null
            ? List.of()
            : refinementView.show(world.wiring(), step.input(), emitted);
    if (refinementView != null && accepted && world.dyingNode().isEmpty()) {
      refinementView.match(frames.size());
    }
    shoot(kindOf(step.input()), lanes, labelOf(step.input()), entry.input(), effects, shown);
  }

  /** Ends the flights that an input ends, and returns the lanes that it happens to. */
  private List<Integer> arrive(StepInput stepInput) {
    int frame = frames.size();
    return switch (stepInput) {
      case StepInput.Deliver(InFlightMessage inFlightMessage) -> {
        messagePairing.end(inFlightMessage, frame, Fate.DELIVERED);
        yield List.of(laneOf(inFlightMessage.to()));
      }
      case StepInput.Duplicate(InFlightMessage inFlightMessage) -> {
        messagePairing.deliverCopy(inFlightMessage, frame);
        yield List.of(laneOf(inFlightMessage.to()));
      }
      case StepInput.Lose(InFlightMessage inFlightMessage) -> {
        messagePairing.end(inFlightMessage, frame, Fate.LOST);
        yield List.of(laneOf(inFlightMessage.to()));
      }
      case StepInput.CrashNode crash -> {
        messagePairing.keepOnly(world.inFlightInOrder(), frame);
        yield IntStream.range(0, homes.size())
            .filter(lane -> homes.get(lane).isOn(crash.node()))
            .boxed()
            .toList();
      }
      case StepInput.DrawSettings _ -> IntStream.range(0, homes.size()).boxed().toList();
      default -> List.of(laneOf(stepInput.machine()));
    };
  }

  private List<Emission> emit(Step step, List<Integer> lanes) {
    HandlerEffects handlerEffects = world.lastReaction();
    List<Emission> all = handlerEffects == null ? List.of() : handlerEffects.emissions;
    List<Emission> emitted = step.cut() == Step.WHOLE ? all : all.subList(0, step.cut());
    for (Emission emission : emitted) {
      int target = laneOf(emission.target());
      if (emission.envelope() == null) {
        messagePairing.create(lanes.getFirst(), target, frames.size());
      } else {
        messagePairing.send(emission.envelope(), lanes.getFirst(), target, frames.size());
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
        (home, machineState) -> {
          Map<String, String> portrait = MachineView.of(world, home, machineState);
          if (!portrait.equals(portraits.put(laneOf(home), portrait))) {
            changed.put(laneOf(home), portrait);
          }
          if (machineState.machine() == null) {
            stopped.add(laneOf(home));
          }
        });
    frames.add(new Frame(kind, lanes, label, text, effects, changed, stopped, shown, null));
  }

  private static Kind kindOf(StepInput stepInput) {
    return switch (stepInput) {
      case StepInput.Deliver _, StepInput.Duplicate _ -> Kind.TAKE;
      case StepInput.Lose _ -> Kind.LOSE;
      case StepInput.CrashNode _ -> Kind.CRASH;
      default -> Kind.OWN;
    };
  }

  private static String labelOf(StepInput stepInput) {
    return switch (stepInput) {
      case StepInput.Duplicate _ -> "a copy of " + stepInput.kind();
      case StepInput.Lose(InFlightMessage inFlightMessage) ->
          StepInput.kindOf(inFlightMessage.message()) + " is lost";
      case StepInput.Act act -> act.name();
      case StepInput.Start _ -> "starts";
      case StepInput.Synced _ -> "synced";
      case StepInput.BackUp _ -> "its disk is copied";
      case StepInput.CrashNode _, StepInput.DrawSettings _ -> stepInput.toString();
      case StepInput.Deliver _, StepInput.Remind _ -> stepInput.kind();
    };
  }

  private int laneOf(Ref<?> address) {
    return laneOf(world.wiring().route(address));
  }

  private int laneOf(AddressOwner addressOwner) {
    if (!homes.contains(addressOwner.home)) {
      homes.add(addressOwner.home);
    }
    return homes.indexOf(addressOwner.home);
  }

  private Lane describe(AddressOwner home) {
    PrimitivePiece primitivePiece = world.wiring().composition.parts().get(home.part());
    List<Ref<?>> shared = primitivePiece.binding(home.address().face()).shared();
    List<Ref<?>> addresses = shared.isEmpty() ? List.of(home.address()) : shared;
    List<Integer> nodes = addresses.stream().map(Ref::node).distinct().toList();
    return new Lane(
        home.address().toString(), primitivePiece.name(), nodes, primitivePiece.model());
  }

  TraceFrames develop(Trace trace, Replay replay) {
    if (refinementView != null) {
      refinementView.addTo(frames);
    }
    return new TraceFrames(
        check.name(),
        trace.headline(),
        replay.violation().orElse(null),
        replay.outcome() == Replay.Outcome.DIVERGED ? replay.step() : null,
        check.model().map(Piece::name).orElse(null),
        homes.stream().map(this::describe).toList(),
        frames,
        messagePairing.arrows());
  }
}
