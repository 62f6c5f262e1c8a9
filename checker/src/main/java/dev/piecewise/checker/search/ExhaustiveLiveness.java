package dev.piecewise.checker.search;

import dev.piecewise.checker.Condition;
import dev.piecewise.checker.module.ImmutableLists;
import dev.piecewise.checker.packed.InternTables;
import dev.piecewise.checker.packed.PackedState;
import dev.piecewise.checker.packed.StateBlock;
import dev.piecewise.checker.packed.StateSet;
import dev.piecewise.checker.packed.StateWriter;
import dev.piecewise.checker.packed.SuccessorRules;
import dev.piecewise.checker.packed.Successors;
import dev.piecewise.checker.step.Counterexample;
import dev.piecewise.checker.step.Heap;
import dev.piecewise.checker.step.SearchWorker;
import dev.piecewise.checker.step.Step;
import dev.piecewise.checker.step.StepInput;
import dev.piecewise.checker.step.UserCallback;
import dev.piecewise.checker.step.ViolationFound;
import dev.piecewise.machine.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * Finds, for every state of an exhaustive pass, a calm continuation that finishes the work. Deepest
 * states go first, so most are one step from a state that is known to have one.
 */
final class ExhaustiveLiveness {
  private static final int SLOTS_FOR_EACH_STATE = 4;

  private final CheckSession checkSession;
  private final InternTables internTables;
  private final BreadthFirst pass;
  private final Condition done;
  private final StateSet finishing;

  /**
   * By a state's hash, at least as many steps as its continuation took. Null without a patience. A
   * collision can only make work look longer, and then {@link LivenessChecker#judge} decides.
   */
  private final AtomicIntegerArray distances;

  ExhaustiveLiveness(
      CheckSession checkSession, InternTables internTables, BreadthFirst pass, Condition done) {
    this.checkSession = checkSession;
    this.internTables = internTables;
    this.pass = pass;
    this.done = done;
    finishing = new StateSet(checkSession.workerPool, checkSession.options);
    int slots = Math.clamp(SLOTS_FOR_EACH_STATE * pass.states(), 1 << 16, 1 << 27);
    distances = checkSession.check.patience().isPresent() ? new AtomicIntegerArray(slots) : null;
  }

  private int slotOf(Bytes state) {
    return Math.floorMod(StepFeatures.mix(0, state.hashCode()), distances.length());
  }

  private int distanceOf(PackedState packedState) {
    return distances == null ? 0 : distances.get(slotOf(packedState.toBytes()));
  }

  void run() {
    List<StateBlock> blocks = pass.levels().reversed().stream().flatMap(List::stream).toList();
    var nextBlock = new AtomicInteger();
    checkSession.workerPool.together(
        Math.min(checkSession.options.threads(), blocks.size()),
        thread -> {
          var walker = new Walker(new SplittableRandom(checkSession.options.seed() + thread));
          for (int index;
              !checkSession.workerPool.isStopped()
                  && (index = nextBlock.getAndIncrement()) < blocks.size(); ) {
            Heap.requireRoom();
            walker.walkFromEach(blocks.get(index));
          }
        });
  }

  private final class Walker {
    private final SplittableRandom random;
    private final StateWriter writer = new StateWriter(finishing);
    private final Successors successors =
        new Successors(internTables, SuccessorRules.calm(checkSession.check));
    private final PackedState origin = new PackedState();
    private final PackedState packedState = new PackedState();
    private final PackedState chosen = new PackedState();
    private final List<Bytes> visited = new ArrayList<>();
    private final List<Step> steps = new ArrayList<>();
    private List<Step> chosenSteps;
    private double totalWeight;
    private boolean joined;

    /** How many steps were left to take where the walk ended. */
    private long beyond;

    private StateBlock stateBlock;

    Walker(SplittableRandom random) {
      this.random = random;
    }

    void walkFromEach(StateBlock source) {
      stateBlock = source;
      try {
        source.forEach(
            origin,
            () -> {
              checkSession.resourceLimits.takeTurn();
              checkSession.resourceLimits.requireTime();
              SearchWorker.whereabouts(
                  step -> ImmutableLists.concat(path(), successors.packedTransition.stepsOr(step)));
              walk();
              return !checkSession.workerPool.isStopped();
            });
      } catch (ViolationFound violationFound) {
        throw new Counterexample(
            violationFound.violation,
            ImmutableLists.concat(path(), successors.packedTransition.steps()));
      }
    }

    private List<Step> path() {
      return ImmutableLists.concat(pass.pathTo(origin, stateBlock), steps);
    }

    private void walk() {
      packedState.copyFrom(origin);
      packedState.forgetHistory(internTables);
      visited.clear();
      steps.clear();
      joined = writer.contains(packedState);
      beyond = joined ? distanceOf(packedState) : 0;
      while (!joined) {
        visited.add(packedState.toBytes());
        if (UserCallback.holds(done, successors.view(packedState))) {
          break;
        }
        totalWeight = 0;
        successors.expand(packedState, this::consider);
        if (!joined && (totalWeight == 0 || steps.size() == FaultFreeRun.MOST_STEPS)) {
          if (checkSession.check.patience().isPresent()) {
            LivenessChecker.judge(checkSession, path(), done);
            beyond = checkSession.check.patience().getAsInt();
          } else {
            StuckStateDetector.requireWayOut(
                checkSession.closedSystem,
                internTables,
                packedState,
                done,
                this::path,
                StuckStateDetector.MOST_STATES);
          }
          break;
        } else if (!joined) {
          packedState.copyFrom(chosen);
          steps.addAll(chosenSteps);
        }
      }
      if (distances != null) {
        requireWithinPatience();
      }
      visited.forEach(each -> writer.add(PackedState.of(each)));
      writer.flush();
    }

    private void requireWithinPatience() {
      for (int index = 0; index < visited.size(); index++) {
        int distance = Math.clamp(beyond + visited.size() - 1 - index, 0, Integer.MAX_VALUE);
        distances.accumulateAndGet(slotOf(visited.get(index)), distance, Math::max);
      }
      if (beyond + Math.max(0, visited.size() - 1) > checkSession.check.patience().getAsInt()) {
        LivenessChecker.judge(checkSession, pass.pathTo(origin, stateBlock), done);
      }
    }

    private void consider(PackedState next) {
      if (!joined && writer.contains(next)) {
        joined = true;
        beyond = 1L + distanceOf(next);
      }
      double weight =
          successors.packedTransition.input() instanceof StepInput.Remind remind
                  && remind.urgency() == StepInput.Urgency.TIMER
              ? FaultFreeRun.HASTE
              : 1;
      totalWeight += weight;
      if (!joined && random.nextDouble() * totalWeight < weight) {
        chosen.copyFrom(next);
        chosenSteps = successors.packedTransition.steps();
      }
    }
  }
}
