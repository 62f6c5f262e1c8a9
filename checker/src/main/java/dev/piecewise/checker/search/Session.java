package dev.piecewise.checker.search;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Options;
import dev.piecewise.checker.refine.Acceptor;
import dev.piecewise.checker.step.Allowance;
import dev.piecewise.checker.step.Coverage;
import dev.piecewise.checker.step.Crew;
import dev.piecewise.checker.step.Explanation;
import dev.piecewise.checker.step.GaveUp;
import dev.piecewise.checker.step.Step;
import dev.piecewise.checker.step.Wiring;
import dev.piecewise.checker.world.History;
import dev.piecewise.checker.world.World;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;

/** What the parts of one run of a check share. */
final class Session {
  /** A deep search starts a new automaton once the old one is this large. */
  private static final long MOST_ACCEPTOR_BYTES = 2L << 30;

  /** A witness seldom meets a state again, and what is kept for it slows the collector. */
  private static final long MOST_BYTES_WHEN_TIMED = 96L << 20;

  final Check check;
  final Options options;
  final Wiring wiring;
  final Crew crew;
  final Coverage coverage;
  final Allowance allowance;
  final LongAdder schedules = new LongAdder();
  final LongAdder steps = new LongAdder();

  /** A random run that the model was not found to explain, nor shown not to. Or null. */
  volatile GaveUp unexplained;

  /** How many deep searches have begun, so that each gets other seeds. */
  int searches;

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
    return newWorld(audited, false);
  }

  /** A witnessed world makes do with one explanation by the model. */
  World newWorld(boolean audited, boolean witnessed) {
    return newWorld(
        audited,
        model -> witnessed ? model.witness(model.start()) : model.allWhileFew(model.start()));
  }

  /** One whose state can be packed, since it keeps every explanation or gives up. */
  World exactWorld(boolean audited) {
    return newWorld(audited, Acceptor::start);
  }

  private World newWorld(boolean audited, Function<Acceptor, Explanation> start) {
    Acceptor model = acceptor;
    return new World(wiring, () -> model == null ? null : start.apply(model), audited);
  }

  boolean isModelTooLarge() {
    return acceptor != null && acceptor.hasOverflowed();
  }

  void requireAllExplained() {
    if (unexplained != null) {
      throw unexplained;
    }
  }

  World resume(History history, int free, boolean audited, boolean witnessed) {
    return resume(newWorld(audited, witnessed), history, free);
  }

  /** Makes a new world take some steps again. Those of the first {@code free} cost no budget. */
  static World resume(World world, History history, int free) {
    // The run that first took these steps has tested them.
    world.testInvariantsEvery(Integer.MAX_VALUE);
    for (Step step : history.steps()) {
      world.take(step);
      if (world.history().length() == free) {
        world.refreshBudgets();
      }
    }
    world.testInvariantsEvery(1);
    return world;
  }

  void limitAcceptor() {
    long most = allowance.isTimed() ? MOST_BYTES_WHEN_TIMED : MOST_ACCEPTOR_BYTES;
    if (acceptor != null && acceptor.estimatedBytes() > Math.min(most, options.memoryBytes() / 2)) {
      acceptor = new Acceptor(wiring, allowance, coverage);
    }
  }
}
