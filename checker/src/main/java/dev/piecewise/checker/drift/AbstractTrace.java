package dev.piecewise.checker.drift;

import dev.piecewise.checker.step.Counterexample;
import dev.piecewise.checker.step.Emission;
import dev.piecewise.checker.step.HandlerEffects;
import dev.piecewise.checker.step.InFlightMessage;
import dev.piecewise.checker.step.Step;
import dev.piecewise.checker.step.StepInput;
import dev.piecewise.checker.trace.Trace;
import dev.piecewise.checker.world.World;
import dev.piecewise.machine.Ref;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * A run as it looks from outside one model: what everybody else did, and what they got from the
 * model. A real piece that takes the model's place may do as it likes between these cues.
 */
final class AbstractTrace {
  /**
   * A step of the model.
   *
   * @param index its place in the run
   * @param node where it sent from
   */
  record Source(int index, Trace.Entry entry, int node) {}

  /** What must happen next. */
  sealed interface Cue {}

  /** A step of someone else, or a crash, with what it sent. */
  record Other(Step step, List<InFlightMessage> sends) implements Cue {}

  /** Someone takes a message that the model sent. */
  record Answer(Step step, List<InFlightMessage> sends, InFlightMessage envelope, Source source)
      implements Cue {}

  /** The run ends with the model sending this. */
  record LastWord(InFlightMessage envelope, Source source) implements Cue {}

  /** From here on, the real piece may take a message that the model took here. */
  record Release(InFlightMessage envelope) implements Cue {}

  final List<Cue> cues = new ArrayList<>();

  private final Map<InFlightMessage, Integer> releasedAt = new HashMap<>();
  private final Map<InFlightMessage, Integer> lastAnsweredAt = new HashMap<>();
  private final Map<InFlightMessage, Source> sent = new HashMap<>();
  private final Set<Ref<?>> unstarted = new HashSet<>();
  private Source lastOfModel;
  private boolean endsInModel;
  private boolean endsInRequest;

  /** Runs the steps again in a world that still has the model. */
  AbstractTrace(World world, List<Step> steps, ConcretizedCheck.Change change) {
    for (StepInput stepInput : world.possible()) {
      if (stepInput instanceof StepInput.Start
          && steps.stream().map(Step::input).noneMatch(stepInput::equals)) {
        unstarted.add(stepInput.machine());
      }
    }
    for (int index = 0; index < steps.size(); index++) {
      Step step = steps.get(index);
      InFlightMessage inFlightMessage = envelopeOf(step.input());
      Ref<?> actor = inFlightMessage != null ? inFlightMessage.to() : step.input().machine();
      endsInModel = actor != null && change.isModel(world.wiring().route(actor).part());
      endsInRequest = endsInModel && inFlightMessage != null;
      try {
        world.take(step);
      } catch (Counterexample _) {
        // The last step is expected to end so.
      }
      if (endsInModel) {
        noteModel(index, step, world.lastReaction(), index == steps.size() - 1, change);
      } else if (sent.containsKey(inFlightMessage)) {
        lastAnsweredAt.put(inFlightMessage, cues.size());
        cues.add(new Answer(step, sendsOf(world), inFlightMessage, sent.get(inFlightMessage)));
      } else {
        cues.add(new Other(step, sendsOf(world)));
      }
    }
  }

  private void noteModel(
      int index, Step step, HandlerEffects did, boolean last, ConcretizedCheck.Change change) {
    InFlightMessage taken = envelopeOf(step.input());
    if (taken != null && !sent.containsKey(taken)) {
      releasedAt.putIfAbsent(taken, cues.size());
      cues.add(new Release(taken));
    }
    Trace.Entry entry = Trace.Entry.of(step, did);
    lastOfModel = new Source(index, entry, -1);
    List<Emission> emissions = did == null ? List.of() : did.emissions;
    for (Emission emission :
        step.cut() == Step.WHOLE ? emissions : emissions.subList(0, step.cut())) {
      if (emission.envelope() != null) {
        var source = new Source(index, entry, emission.node());
        sent.put(emission.envelope(), source);
        if (last && !change.isModel(emission.target().part())) {
          lastAnsweredAt.put(emission.envelope(), cues.size());
          cues.add(new LastWord(emission.envelope(), source));
        }
      }
    }
  }

  /** What the last step sent. */
  static List<InFlightMessage> sendsOf(World world) {
    return world.lastReaction() == null
        ? List.of()
        : world.lastReaction().emissions.stream().map(Emission::envelope).toList();
  }

  /** The message that an input delivers, or null. */
  static InFlightMessage envelopeOf(StepInput stepInput) {
    return switch (stepInput) {
      case StepInput.Deliver(InFlightMessage inFlightMessage) -> inFlightMessage;
      case StepInput.Duplicate(InFlightMessage inFlightMessage) -> inFlightMessage;
      default -> null;
    };
  }

  /** Whether the run never starts this machine. The model did without it, but real code may not. */
  boolean leavesOut(Ref<?> machine) {
    return unstarted.contains(machine);
  }

  /** Whether the model had taken this message before a cue. */
  boolean isReleased(InFlightMessage inFlightMessage, int cursor) {
    return releasedAt.getOrDefault(inFlightMessage, Integer.MAX_VALUE) < cursor;
  }

  /** Whether this message of the model is needed at a cue or later. */
  boolean isAwaited(InFlightMessage inFlightMessage, int cursor) {
    return lastCueOf(inFlightMessage) >= cursor;
  }

  /** The last cue that needs this message of the model, or -1. */
  int lastCueOf(InFlightMessage inFlightMessage) {
    return lastAnsweredAt.getOrDefault(inFlightMessage, -1);
  }

  /** Whether the run's last step is one of the model's handlers. */
  boolean endsInModel() {
    return endsInModel;
  }

  /** Whether that step is the model taking somebody's message. */
  boolean endsInRequest() {
    return endsInRequest;
  }

  /** The model's step that a cue waits for, or else its last one that anybody has heard of. */
  Optional<Source> sourceAt(int cursor) {
    if (cursor == cues.size()) {
      return Optional.ofNullable(lastOfModel);
    }
    return switch (cues.get(cursor)) {
      case Answer answer -> Optional.of(answer.source);
      case LastWord word -> Optional.of(word.source);
      case Other(Step step, _) when step.input() instanceof StepInput.CrashNode -> Optional.empty();
      case Other _, Release _ -> cursor == 0 ? Optional.empty() : sourceAt(cursor - 1);
    };
  }
}
