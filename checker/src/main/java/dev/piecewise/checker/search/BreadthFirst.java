package dev.piecewise.checker.search;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Condition;
import dev.piecewise.checker.module.ImmutableLists;
import dev.piecewise.checker.packed.InternTables;
import dev.piecewise.checker.packed.PackedState;
import dev.piecewise.checker.packed.PackedView;
import dev.piecewise.checker.packed.StateBlock;
import dev.piecewise.checker.packed.StateSet;
import dev.piecewise.checker.packed.StateWriter;
import dev.piecewise.checker.packed.SuccessorRules;
import dev.piecewise.checker.packed.Successors;
import dev.piecewise.checker.step.Counterexample;
import dev.piecewise.checker.step.Heap;
import dev.piecewise.checker.step.SearchWorker;
import dev.piecewise.checker.step.Step;
import dev.piecewise.checker.step.ViolationFound;
import dev.piecewise.checker.world.StepHistory;
import dev.piecewise.machine.Bytes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;

/** One exhaustive pass: every state within some bounds, level by level, on all threads. */
final class BreadthFirst {

  private static final int BLOCKS_BETWEEN_HEAP_READINGS = 8;

  private final CheckSession checkSession;
  private final InternTables internTables;
  private final SuccessorRules successorRules;
  private final StateSet seen;
  private final Map<Bytes, StepHistory> starts = new HashMap<>();
  private final List<List<StateBlock>> levels = new ArrayList<>();
  private volatile boolean misled;
  private volatile boolean misledGoal;

  BreadthFirst(
      CheckSession checkSession, InternTables internTables, Bounds bounds, boolean reductions) {
    this.checkSession = checkSession;
    this.internTables = internTables;
    successorRules = SuccessorRules.searching(checkSession.check, bounds, reductions);
    seen = new StateSet(checkSession.workerPool, checkSession.options);
  }

  /**
   * Whether an invariant or an assumption looked at something that a reduction assumes nobody looks
   * at.
   */
  boolean hasMisled() {
    return misled;
  }

  /** The same for a goal, which matters only if one was missed. */
  boolean mayHaveHiddenAGoal() {
    return misledGoal && !checkSession.coverage.missing().isEmpty();
  }

  long states() {
    return seen.size();
  }

  long storedBytes() {
    return seen.storedBytes();
  }

  /** The states of each depth that has been explored completely. */
  List<List<StateBlock>> levels() {
    return levels;
  }

  void run(List<StepHistory> from) {
    var writer = new StateWriter(seen);
    for (StepHistory stepHistory : from) {
      PackedState start =
          internTables.pack(
              CheckSession.resume(checkSession.exactWorld(true), stepHistory, 0), true);
      starts.putIfAbsent(start.toBytes(), stepHistory);
      writer.add(start);
    }
    writer.flush();
    for (List<StateBlock> level = writer.takeBlocks(); !level.isEmpty(); ) {
      List<StateBlock> next = expand(level);
      level.forEach(StateBlock::wake);
      levels.add(level);
      level = next;
    }
  }

  private List<StateBlock> expand(List<StateBlock> level) {
    var nextBlock = new AtomicInteger();
    var writers = new ConcurrentLinkedQueue<StateWriter>();
    checkSession.workerPool.together(
        Math.min(checkSession.options.threads(), level.size()),
        _ -> {
          // Each thread makes its own, so that no two share a cache line.
          var expander = new Expander(new StateWriter(seen));
          writers.add(expander.writer);
          for (int index;
              !checkSession.workerPool.isStopped()
                  && (index = nextBlock.getAndIncrement()) < level.size(); ) {
            checkSession.resourceLimits.takeTurn();
            checkSession.resourceLimits.requireTime();
            if (index % BLOCKS_BETWEEN_HEAP_READINGS == 0) {
              Heap.requireRoom();
            }
            expander.expand(level.get(index));
          }
        });
    checkSession.workerPool.requireOpen(); // Or a part of the level would pass for all of it.
    return writers.stream().flatMap(writer -> writer.takeBlocks().stream()).toList();
  }

  /** One thread's share of a level. */
  private final class Expander {
    private final StateWriter writer;
    private final Successors successors = new Successors(internTables, successorRules);
    private final Successors.Sink sink;
    private final PackedState packedState = new PackedState();
    private StateBlock stateBlock;
    private int visited;

    Expander(StateWriter writer) {
      this.writer = writer;
      sink = writer::add;
      SearchWorker.whereabouts(
          step ->
              ImmutableLists.concat(
                  pathTo(packedState, stateBlock), successors.packedTransition.stepsOr(step)));
    }

    void expand(StateBlock source) {
      stateBlock = source;
      writer.comeFrom(source);
      try {
        source.forEach(packedState, this::visit);
      } catch (ViolationFound violationFound) {
        throw new Counterexample(
            violationFound.violation,
            ImmutableLists.concat(
                pathTo(packedState, source), successors.packedTransition.steps()));
      }
      writer.flush();
    }

    private boolean visit() {
      PackedView view = successors.view(packedState);
      view.requireInvariants();
      boolean counted = view.takeMisled();
      checkSession.coverage.visit(view);
      if (view.takeMisled() && !misledGoal) {
        misledGoal = true;
      }
      Condition bound = view.firstFalse(checkSession.check.constraints());
      if (bound == null) {
        successors.expand(packedState, sink);
      } else {
        checkSession.coverage.cutBy(bound.name());
      }
      if (view.takeMisled() || counted) {
        misled = true;
      }
      if (checkSession.coverage.wantsRun()) {
        checkSession.coverage.noteRun(pathTo(packedState, stateBlock));
      }
      checkSession.resourceLimits.requireTimeNowAndThen(visited++);
      return !checkSession.workerPool.isStopped();
    }
  }

  /** The way to one of the states that are furthest from the start. */
  List<Step> longestPath() {
    var packedState = new PackedState();
    StateBlock last = levels.getLast().getLast();
    last.forEach(packedState, () -> false);
    return pathTo(packedState, last);
  }

  /** Finds the way back through the few blocks that each block's states came from. */
  List<Step> pathTo(PackedState packedState, StateBlock stateBlock) {
    var path = new ArrayDeque<List<Step>>();
    Link link = new Link(packedState.toBytes(), stateBlock, List.of());
    while (!link.block.parents().isEmpty()) {
      link = predecessor(link);
      path.addFirst(link.steps);
    }
    return ImmutableLists.concat(
        starts.get(link.state).steps(), path.stream().flatMap(List::stream).toList());
  }

  private record Link(Bytes state, StateBlock block, List<Step> steps) {}

  private Link predecessor(Link child) {
    var successors = new Successors(internTables, successorRules);
    var packedState = new PackedState();
    var found = new ArrayList<Link>();
    for (StateBlock parent : child.block.parents()) {
      parent.forEach(
          packedState,
          () -> {
            if (successors.view(packedState).firstFalse(checkSession.check.constraints()) == null) {
              successors.expand(
                  packedState,
                  next -> {
                    if (next.toBytes().equals(child.state)) {
                      found.add(
                          new Link(
                              packedState.toBytes(), parent, successors.packedTransition.steps()));
                    }
                  });
            }
            return found.isEmpty();
          });
      if (!found.isEmpty()) {
        return found.getFirst();
      }
    }
    throw new IllegalStateException(
        "a stored state has no predecessor; does a predicate change what it sees?");
  }
}
