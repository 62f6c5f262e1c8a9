package dev.piecewise.checker.search;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Options;
import dev.piecewise.checker.refine.Acceptor;
import dev.piecewise.checker.step.Allowance;
import dev.piecewise.checker.step.Coverage;
import dev.piecewise.checker.step.Crew;
import dev.piecewise.checker.step.Step;
import dev.piecewise.checker.step.Wiring;
import dev.piecewise.checker.world.History;
import dev.piecewise.checker.world.World;
import java.util.concurrent.atomic.LongAdder;

/** What the parts of one run of a check share. */
final class Session {
  /** A deep search starts a new automaton once the old one is this large. */
  private static final long MOST_ACCEPTOR_BYTES = 2L << 30;

  final Check check;
  final Options options;
  final Wiring wiring;
  final Crew crew;
  final Coverage coverage;
  final Allowance allowance;
  final LongAdder schedules = new LongAdder();
  final LongAdder steps = new LongAdder();
  private volatile Acceptor acceptor;

  Session(Check check, Options options, Crew crew, Allowance allowance) {
    this.check = check;
    this.options = options;
    this.crew = crew;
    wiring = Wiring.of(check);
    coverage = new Coverage(check);
    this.allowance = allowance;
    acceptor = check.model().isPresent() ? new Acceptor(wiring, allowance, coverage) : null;
  }

  World newWorld(boolean audited) {
    return new World(wiring, acceptor, audited);
  }

  /** A world that has taken some steps again. Those of the first {@code free} cost no budget. */
  World resume(History history, int free, boolean audited) {
    World world = newWorld(audited);
    for (Step step : history.steps()) {
      world.take(step);
      if (world.history().length() == free) {
        world.refreshBudgets();
      }
    }
    return world;
  }

  void limitAcceptor() {
    if (acceptor != null
        && acceptor.estimatedBytes() > Math.min(MOST_ACCEPTOR_BYTES, options.memoryBytes() / 2)) {
      acceptor = new Acceptor(wiring, allowance, coverage);
    }
  }
}
