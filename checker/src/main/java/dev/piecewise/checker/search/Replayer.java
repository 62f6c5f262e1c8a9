package dev.piecewise.checker.search;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Options;
import dev.piecewise.checker.Replay;
import dev.piecewise.checker.Violation;
import dev.piecewise.checker.step.Allowance;
import dev.piecewise.checker.step.Counterexample;
import dev.piecewise.checker.step.Crew;
import dev.piecewise.checker.step.GaveUp;
import dev.piecewise.checker.step.Input;
import dev.piecewise.checker.step.Step;
import dev.piecewise.checker.trace.Trace;
import dev.piecewise.checker.world.World;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * Runs a trace again on one thread, under audit. After a step that goes differently it carries on
 * as well as it can, so that an old trace still guards against its bug after the code has changed.
 */
public final class Replayer {
  private static final int MOST_ALTERNATIVES_SHOWN = 6;

  private final Trace trace;
  private final StringBuilder report = new StringBuilder();
  private int step;
  private int divergedAt;
  private String divergence;

  private Replayer(Trace trace) {
    this.trace = trace;
  }

  public static Replay replay(Check check, Trace trace, Options options) {
    var replayer = new Replayer(trace);
    try (var crew = new Crew(options)) {
      var session = new Session(check, options, crew, new Allowance(options));
      crew.supervise(() -> replayer.run(session));
      return replayer.end(
          Replay.Outcome.HELD, null, "Every step is as it was, and nothing goes wrong any more.");
    } catch (Counterexample found) {
      Violation violation = found.violation;
      if (replayer.step < trace.entries().size()
          || !violation.headline().equals(trace.headline())) {
        replayer.diverge("it ends in another violation, or sooner");
      }
      return replayer.end(Replay.Outcome.RECURRED, violation, "The violation recurs.");
    } catch (GaveUp gaveUp) {
      return replayer.end(
          Replay.Outcome.UNDECIDED, null, "The checker gave up: " + gaveUp.getMessage() + ".");
    }
  }

  private World run(Session session) {
    World world = session.newWorld(true);
    for (Trace.Entry entry : trace.entries()) {
      step++;
      List<Input> possible = world.possible();
      Input input = entry.among(possible).orElse(null);
      if (input == null) {
        diverge(
            "\""
                + entry.input()
                + "\" is not possible. Possible instead:"
                + possible.stream()
                    .limit(MOST_ALTERNATIVES_SHOWN)
                    .map(each -> "\n    " + each)
                    .collect(Collectors.joining()));
      } else {
        take(world, input, entry);
      }
    }
    if (world.dyingNode().isEmpty()) {
      Evidence.judgeEnd(session, world, trace.headline());
    }
    return world;
  }

  private void take(World world, Input input, Trace.Entry entry) {
    report.append(divergence == null ? entry.text(step) : "");
    try {
      world.take(new Step(input, entry.choices(), entry.cut()));
    } finally {
      Trace.Entry now =
          Trace.Entry.of(world.history().last(), world.lastReaction()).named(entry.input());
      if (!now.equals(entry)) {
        diverge("it now goes like this:\n" + now.text(step).stripTrailing());
      }
    }
  }

  private void diverge(String how) {
    if (divergence == null) {
      divergedAt = step;
      divergence = "The replay diverges at step " + step + ": " + how;
    }
  }

  private Replay end(Replay.Outcome outcome, Violation violation, String sentence) {
    report.append('\n').append(divergence == null ? sentence : divergence);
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
        divergence == null ? outcome : Replay.Outcome.DIVERGED,
        divergence == null ? step : divergedAt,
        Optional.ofNullable(violation),
        report.toString().strip());
  }
}
