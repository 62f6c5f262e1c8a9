package dev.piecewise.checker.trace;

import dev.piecewise.checker.Replay;
import dev.piecewise.checker.Violation;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** Compares a run with the trace that it follows, and tells where it first went differently. */
public final class ReplayComparison {
  private static final int MOST_ALTERNATIVES_SHOWN = 6;
  private static final String DIVERGES = "The replay diverges at step ";
  private static final String GAVE_UP = "The checker gave up: ";

  private final Trace trace;
  private final StepMatching matching;
  private final boolean comparesEffects;
  private final StringBuilder report = new StringBuilder();
  private int step;
  private boolean anyTaken;
  private boolean allTaken = true;
  private boolean sameChoices = true;
  private int divergedAt;
  private String divergence;

  public ReplayComparison(Trace trace, StepMatching matching) {
    this.trace = trace;
    this.matching = matching;
    comparesEffects = trace.hasEffects();
  }

  /** The trace's next step cannot be taken. */
  public void impossible(Trace.Entry entry, List<?> possible) {
    step++;
    allTaken = false;
    diverge(
        "\""
            + entry.input()
            + "\" is not possible. Possible instead:"
            + possible.stream()
                .limit(MOST_ALTERNATIVES_SHOWN)
                .map(each -> "\n    " + each)
                .collect(Collectors.joining()));
  }

  /** The trace's next step is about to be taken. */
  public void begin(Trace.Entry entry) {
    step++;
    anyTaken = true;
    report.append(divergence == null && comparesEffects ? entry.text(step) : "");
  }

  public void compare(Trace.Entry before, Trace.Entry now) {
    // A choice that is new may have taken the answer that led to the bug.
    sameChoices &= now.choices().isEmpty() || now.choices().equals(before.choices());
    if (divergence == null && !comparesEffects) {
      report.append(now.text(step));
    }
    if (!matching.isSame(before, comparesEffects ? now : now.withoutEffects())) {
      diverge("it now goes like this:\n" + now.text(step).stripTrailing());
    }
  }

  /** Whether nothing has differed but what the last step did. */
  public boolean isOnCourse() {
    return divergence == null || (allTaken && sameChoices && divergedAt >= trace.entries().size());
  }

  public Replay held() {
    if (step > 0 && !anyTaken) {
      return undecided("no step of the trace is possible any more, so it shows nothing");
    }
    return end(
        Replay.Outcome.HELD, null, "Every step is as it was, and nothing goes wrong any more.");
  }

  public Replay violated(Violation violation) {
    if (step < trace.entries().size() || !violation.headline().equals(trace.headline())) {
      diverge("it ends in another violation, or sooner");
    }
    return end(Replay.Outcome.RECURRED, violation, "The violation recurs.");
  }

  public Replay undecided(String why) {
    return end(Replay.Outcome.UNDECIDED, null, GAVE_UP + why + ".");
  }

  /** A report without the steps that went as before. */
  public static String endOf(Replay replay) {
    String report = "\n\n" + replay.report();
    int last = Math.max(report.indexOf("\n\n" + DIVERGES), report.indexOf("\n\n" + GAVE_UP));
    return last < 0
        ? "nothing goes wrong after the last step, which is step " + replay.step() + "."
        : "t" + report.substring(last + 3);
  }

  private void diverge(String how) {
    if (divergence == null) {
      divergedAt = step;
      divergence = DIVERGES + step + ": " + how;
    }
  }

  private Replay end(Replay.Outcome outcome, Violation violation, String sentence) {
    boolean undecided = outcome == Replay.Outcome.UNDECIDED;
    report.append('\n').append(divergence == null ? sentence : divergence);
    report.append(divergence != null && undecided ? "\n" + sentence : "");
    boolean held = outcome == Replay.Outcome.HELD;
    boolean strayed = !isOnCourse();
    if (held && strayed) {
      report.append(
          "\n"
              + "Nothing goes wrong after that, but this is another run, and the bug may still be"
              + " there.");
    }
    if (violation != null) {
      report
          .append(divergence == null ? "\n" : "\nGoing on from there leads to a violation.\n")
          .append(violation.headline())
          .append("\nblames: ")
          .append(violation.blames())
          .append('\n')
          .append(violation.detail());
    }
    return new Replay(
        divergence == null || undecided ? outcome : Replay.Outcome.DIVERGED,
        divergence == null ? step : divergedAt,
        Optional.ofNullable(violation),
        held && !strayed,
        report.toString().strip());
  }
}
