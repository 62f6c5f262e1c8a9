package dev.piecewise.checker.search;

import dev.piecewise.checker.Condition;
import dev.piecewise.checker.module.Lists;
import dev.piecewise.checker.packed.Block;
import dev.piecewise.checker.packed.Catalog;
import dev.piecewise.checker.packed.Rules;
import dev.piecewise.checker.packed.State;
import dev.piecewise.checker.packed.StateSet;
import dev.piecewise.checker.packed.StateWriter;
import dev.piecewise.checker.packed.Successors;
import dev.piecewise.checker.step.Counterexample;
import dev.piecewise.checker.step.Found;
import dev.piecewise.checker.step.Input;
import dev.piecewise.checker.step.Step;
import dev.piecewise.checker.step.Worker;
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
final class EveryStateFinishes {
  private static final int SLOTS_FOR_EACH_STATE = 4;

  private final Session session;
  private final Catalog catalog;
  private final BreadthFirst pass;
  private final Condition done;
  private final StateSet finishing;

  /**
   * By a state's hash, at least as many steps as its continuation took. Null without a patience. A
   * collision can only make work look longer, and then {@link Progress#judge} decides.
   */
  private final AtomicIntegerArray distances;

  EveryStateFinishes(Session session, Catalog catalog, BreadthFirst pass, Condition done) {
    this.session = session;
    this.catalog = catalog;
    this.pass = pass;
    this.done = done;
    finishing = new StateSet(session.crew, session.options);
    int slots = Math.clamp(SLOTS_FOR_EACH_STATE * pass.states(), 1 << 16, 1 << 27);
    distances = session.check.patience().isPresent() ? new AtomicIntegerArray(slots) : null;
  }

  private int slotOf(Bytes state) {
    return Math.floorMod(Features.mix(0, state.hashCode()), distances.length());
  }

  private int distanceOf(State state) {
    return distances == null ? 0 : distances.get(slotOf(state.toBytes()));
  }

  void run() {
    List<Block> blocks = pass.levels().reversed().stream().flatMap(List::stream).toList();
    var nextBlock = new AtomicInteger();
    session.crew.together(
        Math.min(session.options.threads(), blocks.size()),
        thread -> {
          var walker = new Walker(new SplittableRandom(session.options.seed() + thread));
          for (int index;
              !session.crew.isStopped()
                  && (index = nextBlock.getAndIncrement()) < blocks.size(); ) {
            session.allowance.requireHeap();
            walker.walkFromEach(blocks.get(index));
          }
        });
  }

  private final class Walker {
    private final SplittableRandom random;
    private final StateWriter writer = new StateWriter(finishing);
    private final Successors successors = new Successors(catalog, Rules.calm(session.check));
    private final State origin = new State();
    private final State state = new State();
    private final State chosen = new State();
    private final List<Bytes> visited = new ArrayList<>();
    private final List<Step> steps = new ArrayList<>();
    private List<Step> chosenSteps;
    private double totalWeight;
    private boolean joined;

    /** How many steps were left to take where the walk ended. */
    private long beyond;

    private Block block;

    Walker(SplittableRandom random) {
      this.random = random;
    }

    void walkFromEach(Block source) {
      block = source;
      try {
        source.forEach(
            origin,
            () -> {
              session.allowance.takeTurn();
              session.allowance.requireTime();
              Worker.whereabouts(step -> Lists.concat(path(), successors.move.stepsOr(step)));
              walk();
              return !session.crew.isStopped();
            });
      } catch (Found found) {
        throw new Counterexample(found.violation, Lists.concat(path(), successors.move.steps()));
      }
    }

    private List<Step> path() {
      return Lists.concat(pass.pathTo(origin, block), steps);
    }

    private void walk() {
      state.copyFrom(origin);
      state.forgetHistory(catalog);
      visited.clear();
      steps.clear();
      joined = writer.contains(state);
      beyond = joined ? distanceOf(state) : 0;
      while (!joined) {
        visited.add(state.toBytes());
        if (done.holds(successors.view(state))) {
          break;
        }
        totalWeight = 0;
        successors.expand(state, this::consider);
        if (!joined && (totalWeight == 0 || steps.size() == CalmWalk.MOST_STEPS)) {
          if (session.check.patience().isPresent()) {
            Progress.judge(session, path(), done);
            beyond = session.check.patience().getAsInt();
          } else {
            Stuck.requireWayOut(
                session.wiring, catalog, state, done, this::path, Stuck.MOST_STATES);
          }
          break;
        } else if (!joined) {
          state.copyFrom(chosen);
          steps.addAll(chosenSteps);
        }
      }
      if (distances != null) {
        requireWithinPatience();
      }
      visited.forEach(each -> writer.add(State.of(each)));
      writer.flush();
    }

    private void requireWithinPatience() {
      for (int index = 0; index < visited.size(); index++) {
        int distance = Math.clamp(beyond + visited.size() - 1 - index, 0, Integer.MAX_VALUE);
        distances.accumulateAndGet(slotOf(visited.get(index)), distance, Math::max);
      }
      if (beyond + Math.max(0, visited.size() - 1) > session.check.patience().getAsInt()) {
        Progress.judge(session, pass.pathTo(origin, block), done);
      }
    }

    private void consider(State next) {
      if (!joined && writer.contains(next)) {
        joined = true;
        beyond = 1L + distanceOf(next);
      }
      double weight =
          successors.move.input() instanceof Input.Remind remind
                  && remind.urgency() == Input.Urgency.TIMER
              ? CalmWalk.HASTE
              : 1;
      totalWeight += weight;
      if (!joined && random.nextDouble() * totalWeight < weight) {
        chosen.copyFrom(next);
        chosenSteps = successors.move.steps();
      }
    }
  }
}
