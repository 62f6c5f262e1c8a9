package dev.piecewise.checker.conform;

import dev.piecewise.checker.conform.ModelStepContext.Letter;
import dev.piecewise.machine.SharedModel;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;

/** Follows a recording with one state of a model, which is stepped in place as a guide directs. */
public final class GuidedValidator<M extends SharedModel<?>> implements TraceValidator {
  /** How far a guide may look ahead. */
  private static final int MOST_ENTRIES_AHEAD = 500_000;

  private static final int MOST_OPTIONS_SHOWN = 8;

  private final String name;
  private final Boundary boundary;
  private final CrashRule crashRule;
  private final M model;
  private final Guide<M> guide;
  private final Deque<RecordedStep> ahead = new ArrayDeque<>();
  private final ExpectedSends expectedSends = new ExpectedSends();
  private long explained;

  public GuidedValidator(String name, Boundary boundary, M model, Guide<M> guide) {
    this.name = name;
    this.boundary = boundary;
    crashRule = new CrashRule(boundary);
    this.model = model;
    this.guide = guide;
  }

  @Override
  public String name() {
    return name;
  }

  @Override
  public long explained() {
    return explained;
  }

  @Override
  public int waiting() {
    return ahead.size();
  }

  @Override
  public void follow(RecordedStep recordedStep) {
    guide.foresee(recordedStep);
    ahead.add(recordedStep);
    catchUp();
    if (ahead.size() > MOST_ENTRIES_AHEAD) {
      throw new ValidationInconclusive(
          "too much came before it could be told why " + ahead.getFirst());
    }
  }

  @Override
  public void finish() {
    guide.foreseeEnd();
    catchUp();
    if (!ahead.isEmpty()) {
      throw new ValidationInconclusive(
          "The last " + ahead.size() + " entries are unjudged: what they began has not ended.");
    }
  }

  private void catchUp() {
    while (!ahead.isEmpty() && guide.isReadyFor(ahead.getFirst())) {
      RecordedStep next = ahead.removeFirst();
      ConformanceViolation.onBrokenPromise(next, new Turn(next)::run);
    }
  }

  /** The following of one entry. */
  private final class Turn implements ModelControl<M> {
    private final RecordedStep recordedStep;
    private boolean maySend;

    Turn(RecordedStep recordedStep) {
      this.recordedStep = recordedStep;
    }

    void run() {
      if (boundary.shows(recordedStep)) {
        CrashRule.Effect effect = crashRule.next(recordedStep);
        if (effect == CrashRule.Effect.NO_CRASH) {
          abstracted().ifPresent(this::match);
        } else {
          effect.apply(recordedStep, model, expectedSends);
        }
      }
      guide.notice(recordedStep, this);
    }

    private Optional<RecordedStep> abstracted() {
      return recordedStep.message() == null
          ? Optional.of(recordedStep)
          : model.abstractionOf(recordedStep.message()).map(recordedStep::withMessage);
    }

    private void match(RecordedStep abstracted) {
      if (recordedStep.isSend() && expectedSends.dueAt(recordedStep) == null) {
        maySend = true;
        guide.explain(recordedStep, this);
        if (maySend) {
          throw new ConformanceViolation(recordedStep, "The model has no step that sends this.");
        }
      }
      Letter due = expectedSends.dueAt(recordedStep);
      if (due != null && !expectedSends.pay(abstracted)) {
        throw new ConformanceViolation(recordedStep, "Here the model sends " + due + ".");
      }
      if (recordedStep.kind() == RecordedStep.Kind.TOOK) {
        expectedSends.add(recordedStep, deliver(recordedStep));
      }
      explained += recordedStep.message() == null ? 0 : 1;
    }

    @SuppressWarnings("unchecked") // The boundary, not the model's type, says what it is sent.
    private List<Letter> deliver(RecordedStep taken) {
      var context = new ModelStepContext(taken.to(), _ -> 0);
      context.run(it -> ((SharedModel<Object>) model).receive(taken.message(), it));
      return context.sentAsSeenBy(model);
    }

    @Override
    public M model() {
      return model;
    }

    @Override
    public void redeliver(RecordedStep taken) {
      if (model.abstractionOf(taken.message()).isPresent()) {
        // Any answers are as if lost on their way back.
        deliver(taken);
      }
    }

    @Override
    public void take(ModelAction modelAction) {
      if (!tryTo(modelAction)) {
        List<String> offered = EnabledActions.about(modelAction.topics(), model).names;
        throw new ConformanceViolation(
            recordedStep,
            "The model cannot '%s' here. It can: %s.".formatted(modelAction.name(), some(offered)));
      }
    }

    @Override
    public boolean tryTo(ModelAction modelAction) {
      EnabledActions enabledActions = EnabledActions.about(modelAction.topics(), model);
      int place = enabledActions.names.indexOf(modelAction.name());
      if (place < 0) {
        return false;
      }
      var context =
          new ModelStepContext(
              recordedStep.machine(),
              new Told(modelAction, modelAction.choices().iterator(), recordedStep));
      context.run(enabledActions.steps.get(place));
      if (!context.sent.isEmpty()) {
        if (!maySend) {
          throw new ValidationInconclusive(
              "its guide took '" + modelAction.name() + "' for a hidden step");
        }
        maySend = false;
        expectedSends.add(recordedStep, context.sentAsSeenBy(model));
      }
      return true;
    }
  }

  /** Chooses as a move says. */
  private record Told(ModelAction move, Iterator<?> choices, RecordedStep entry)
      implements ModelStepContext.Chooser {
    @Override
    public int among(List<?> options) {
      if (!choices.hasNext()) {
        for (int place = 0; place < options.size(); place++) {
          if (move.preferred().contains(options.get(place))) {
            return place;
          }
        }
        return 0;
      }
      Object choice = choices.next();
      int place = options.indexOf(choice);
      if (place < 0) {
        throw new ConformanceViolation(
            entry,
            "To '%s', the model cannot choose %.600s, but only: %s."
                .formatted(move.name(), choice, some(options)));
      }
      return place;
    }

    @Override
    public long count(int searched) {
      return choices.hasNext() && choices.next() instanceof Long count ? Math.max(0, count) : 0;
    }
  }

  static String some(List<?> all) {
    List<String> shown =
        all.stream().limit(MOST_OPTIONS_SHOWN).map(each -> "%.300s".formatted(each)).toList();
    int more = all.size() - shown.size();
    return all.isEmpty()
        ? "nothing"
        : String.join("; ", shown) + (more > 0 ? "; and " + more + " more" : "");
  }
}
