package dev.piecewise.checker.search;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Options;
import dev.piecewise.checker.Replay;
import dev.piecewise.checker.step.Allowance;
import dev.piecewise.checker.step.Counterexample;
import dev.piecewise.checker.step.Crew;
import dev.piecewise.checker.step.GaveUp;
import dev.piecewise.checker.step.Input;
import dev.piecewise.checker.step.Step;
import dev.piecewise.checker.trace.Retelling;
import dev.piecewise.checker.trace.Trace;
import dev.piecewise.checker.world.World;
import java.util.List;

/**
 * Runs a trace again on one thread, under audit. After a step that goes differently it carries on
 * as well as it can, so that an old trace still guards against its bug after the code has changed.
 */
public final class Replayer {
  private Replayer() {}

  public static Replay replay(Check check, Trace trace, Options options) {
    var retelling = new Retelling(trace);
    try (var crew = new Crew(options)) {
      var session = new Session(check, options, crew, new Allowance(options));
      crew.supervise(() -> run(session, trace, retelling));
      return retelling.held();
    } catch (Counterexample found) {
      return retelling.violated(found.violation);
    } catch (GaveUp gaveUp) {
      return retelling.undecided(gaveUp.getMessage());
    }
  }

  private static World run(Session session, Trace trace, Retelling retelling) {
    World world = session.newWorld(true);
    for (Trace.Entry entry : trace.entries()) {
      List<Input> possible = world.possible();
      Input input = entry.among(possible).orElse(null);
      if (input == null) {
        retelling.impossible(entry, possible);
        continue;
      }
      retelling.begin(entry);
      try {
        world.take(new Step(input, entry.choices(), entry.cut()));
      } finally {
        retelling.compare(
            entry,
            Trace.Entry.of(world.history().last(), world.lastReaction()).named(entry.input()));
      }
    }
    if (world.dyingNode().isEmpty()) {
      Evidence.judgeEnd(session, world, trace.headline());
    }
    if (trace.headline().startsWith("progress: ")
        && session.check.finishes().stream()
            .noneMatch(it -> Evidence.asksFor(trace.headline(), it))) {
      throw new GaveUp("the check no longer has the trace's promise of progress");
    }
    return world;
  }
}
