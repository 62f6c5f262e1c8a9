package dev.piecewise.checker.drive;

import dev.piecewise.checker.Violation;
import dev.piecewise.checker.step.ViolationFound;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/**
 * Holds a library to a sequential model: each call must seem to take effect at one moment between
 * its beginning and its answer. A call without an answer may take effect at any later time, or
 * never. It keeps one order that explains the answers so far, and searches for another only when an
 * answer does not fit at the end.
 *
 * @param <S> the model's state, an immutable value
 * @param <O> an operation
 */
public final class Linearizable<S, O> {
  /** What an operation makes of a state, and what it answers. */
  public record Effect<S>(S state, Object answer) {}

  /** The model after some calls with answers, and some without. */
  private record Point<S>(S state, BitSet answered, BitSet unanswered) {}

  /** What points have in common that may stand for each other. The state may be null. */
  private record Progress(Object state, BitSet answered) {}

  private final Run run;
  private final String name;
  private final BiFunction<S, O, Effect<S>> model;
  private final Point<S> origin;
  private final List<Call> calls = new ArrayList<>();

  /** In the order of their answers. */
  private final List<Call> answers = new ArrayList<>();

  /** Where the order that explains them ends. */
  private Point<S> explanation;

  /**
   * Begins with no calls.
   *
   * @param name what the model is, such as "a register"
   */
  public Linearizable(Run run, String name, S initial, BiFunction<S, O, Effect<S>> model) {
    this.run = run;
    this.name = name;
    this.model = model;
    origin = new Point<>(initial, new BitSet(), new BitSet());
    explanation = origin;
  }

  /** Call this before the library is asked. */
  public Call begin(O operation) {
    var call = new Call(operation);
    calls.add(call);
    run.note(() -> call + " begins");
    return call;
  }

  /** One request. If its outcome is in doubt, or its node crashes, just leave it. */
  public final class Call {
    private final int number = calls.size();
    private final int answersBefore = answers.size();
    private final O operation;
    private boolean ended;
    private Object answer;

    private Call(O operation) {
      this.operation = operation;
    }

    /** It took effect, and gave this answer. */
    public void answered(Object given) {
      noting(() -> judgeAnswer(given));
    }

    private void judgeAnswer(Object given) {
      end(() -> "answers " + given);
      answer = given;
      answers.add(this);
      Point<S> next =
          explanation.unanswered.get(number) ? null : answering(explanation, answers.size() - 1);
      if (next != null) {
        explanation = next;
      } else if (!explainAfresh()) {
        run.fail(
            Violation.Kind.REFINEMENT,
            "an answer that " + name + " cannot give",
            "%s answers %s. No order of the calls explains that; one that explains the others ends at %s."
                .formatted(this, given, explanation.state));
      }
    }

    /** The library said that it had no effect, and never will. */
    public void refused() {
      noting(this::judgeRefusal);
    }

    private void judgeRefusal() {
      end(() -> "is refused");
      if (explanation.unanswered.get(number) && !explainAfresh()) {
        run.fail(
            Violation.Kind.REFINEMENT,
            "a call to " + name + " is refused after it took effect",
            this + " is refused, but earlier answers show its effect.");
      }
    }

    private void end(Supplier<String> how) {
      run.note(() -> this + " " + how.get());
      run.require(!ended, "a call ends once");
      ended = true;
    }

    @Override
    public String toString() {
      return "call " + (number + 1) + " (" + operation + ")";
    }
  }

  /** Calls end in callbacks, and a future or a library would swallow what those throw. */
  private void noting(Runnable judgement) {
    try {
      judgement.run();
    } catch (RuntimeException | Error thrown) {
      Violation violation = ViolationFound.thrown(thrown, "the model of " + name, name).violation;
      run.fail(violation.kind(), violation.promise(), violation.detail());
      throw thrown;
    }
  }

  private boolean explainAfresh() {
    Point<S> found = explain(origin, new HashMap<>());
    explanation = found == null ? explanation : found;
    return found != null;
  }

  /** Depth first over the calls with answers; between them, as few of the others as will do. */
  private Point<S> explain(Point<S> from, Map<Progress, List<BitSet>> seen) {
    int first = from.answered.nextClearBit(0);
    if (first == answers.size()) {
      return from;
    }
    var points = new ArrayList<Point<S>>();
    addIfNew(from, points, seen);
    for (int at = 0; at < points.size(); at++) {
      Point<S> point = points.get(at);
      // Nothing that began after the first of the remaining answers can come before it.
      for (int place = first; place < answers.size(); place++) {
        boolean mayBeNext = !point.answered.get(place) && answers.get(place).answersBefore <= first;
        Point<S> next = mayBeNext ? answering(point, place) : null;
        Point<S> end = next == null ? null : explain(next, seen);
        if (end != null) {
          return end;
        }
      }
      for (Call call : calls) {
        if (!call.ended && call.answersBefore <= first && !point.unanswered.get(call.number)) {
          S state = model.apply(point.state, call.operation).state;
          addIfNew(
              new Point<>(state, point.answered, with(point.unanswered, call.number)),
              points,
              seen);
        }
      }
    }
    return null;
  }

  /** Null if the model would answer that call otherwise. */
  private Point<S> answering(Point<S> point, int place) {
    Call call = answers.get(place);
    Effect<S> effect = model.apply(point.state, call.operation);
    return Objects.equals(effect.answer, call.answer)
        ? new Point<>(effect.state, with(point.answered, place), point.unanswered)
        : null;
  }

  /**
   * A point is no better than its like that has used up fewer calls. Else each would double them.
   */
  private void addIfNew(Point<S> point, List<Point<S>> points, Map<Progress, List<BitSet>> seen) {
    List<BitSet> rivals =
        seen.computeIfAbsent(new Progress(point.state, point.answered), _ -> new ArrayList<>());
    if (rivals.stream().noneMatch(rival -> rival.stream().allMatch(point.unanswered::get))) {
      rivals.add(point.unanswered);
      points.add(point);
    }
  }

  private static BitSet with(BitSet set, int more) {
    var all = (BitSet) set.clone();
    all.set(more);
    return all;
  }
}
