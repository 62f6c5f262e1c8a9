package dev.piecewise.checker.search;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Options;
import dev.piecewise.checker.refine.MatchCache;
import dev.piecewise.checker.refine.SubsetAutomaton;
import dev.piecewise.checker.step.ClosedSystem;
import dev.piecewise.checker.step.Coverage;
import dev.piecewise.checker.step.RefinementState;
import dev.piecewise.checker.step.ResourceLimits;
import dev.piecewise.checker.step.SearchInconclusive;
import dev.piecewise.checker.step.WorkerPool;
import dev.piecewise.checker.world.StepHistory;
import dev.piecewise.checker.world.World;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiFunction;
import java.util.function.Function;

/** What the parts of one run of a check share. */
final class CheckSession {
  /** A deep search starts a new automaton once the old one is this large. */
  private static final long MOST_ACCEPTOR_BYTES = 2L << 30;

  /** A witness seldom meets a state again, and what is kept for it slows the collector. */
  private static final long MOST_BYTES_WHEN_TIMED = 96L << 20;

  final Check check;
  final Options options;
  final ClosedSystem closedSystem;
  final WorkerPool workerPool;
  final Coverage coverage;
  final ResourceLimits resourceLimits;
  final LongAdder schedules = new LongAdder();
  final LongAdder steps = new LongAdder();
  final RunSample sample = new RunSample();

  /** A random run that the model was not found to explain, nor shown not to. Or null. */
  volatile SearchInconclusive unexplained;

  /** Whether a random run has been finished that did not merely look for a start. */
  volatile boolean hasRunLastStage;

  /** Whether runs begin again from the steps that pass probes. */
  boolean aims;

  /** Says where some runs begin, to find a goal again. */
  BiFunction<RandomSearch, SplittableRandom, Optional<RareStates.Way>> hints =
      (_, _) -> Optional.empty();

  /** How many deep searches have begun, so that each gets other seeds. */
  int searches;

  private volatile SubsetAutomaton subsetAutomaton;

  CheckSession(Check check, Options options, WorkerPool workerPool, ResourceLimits resourceLimits) {
    this.check = check;
    this.options = options;
    this.workerPool = workerPool;
    closedSystem = ClosedSystem.of(check);
    coverage = new Coverage(check);
    this.resourceLimits = resourceLimits;
    subsetAutomaton =
        check.model().isPresent()
            ? new SubsetAutomaton(closedSystem, resourceLimits, coverage)
            : null;
  }

  World newWorld(boolean audited) {
    return newWorld(audited, null);
  }

  /** One in which refinement is not checked. */
  World worldWithoutModel() {
    return new World(closedSystem, () -> null, false);
  }

  /** It keeps every explanation by the model, unless it is given a cache for a witness. */
  World newWorld(boolean audited, MatchCache witness) {
    return worldFrom(
        audited,
        model ->
            witness != null
                ? model.witness(model.start(), witness)
                : model.allWhileFew(model.start()));
  }

  /** One whose state can be packed, since it keeps every explanation or gives up. */
  World exactWorld(boolean audited) {
    return worldFrom(audited, SubsetAutomaton::start);
  }

  private World worldFrom(boolean audited, Function<SubsetAutomaton, RefinementState> start) {
    SubsetAutomaton model = subsetAutomaton;
    return new World(closedSystem, () -> model == null ? null : start.apply(model), audited);
  }

  boolean isModelTooLarge() {
    return subsetAutomaton != null && subsetAutomaton.hasOverflowed();
  }

  void requireAllExplained() {
    if (unexplained != null) {
      throw unexplained;
    }
  }

  World resume(StepHistory stepHistory, int free, boolean audited, MatchCache witness) {
    return resume(newWorld(audited, witness), stepHistory, free);
  }

  /** Makes a new world take some steps again. Those of the first {@code free} cost no budget. */
  static World resume(World world, StepHistory stepHistory, int free) {
    world.retrace(stepHistory.steps(), free);
    return world;
  }

  void limitAcceptor() {
    long most = resourceLimits.isTimed() ? MOST_BYTES_WHEN_TIMED : MOST_ACCEPTOR_BYTES;
    if (subsetAutomaton != null
        && subsetAutomaton.estimatedBytes() > Math.min(most, options.memoryBytes() / 2)) {
      subsetAutomaton = new SubsetAutomaton(closedSystem, resourceLimits, coverage);
    }
  }
}
