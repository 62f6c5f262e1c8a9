package dev.piecewise.checker.search;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Condition;
import dev.piecewise.checker.module.Lists;
import dev.piecewise.checker.packed.Block;
import dev.piecewise.checker.packed.Catalog;
import dev.piecewise.checker.packed.PackedView;
import dev.piecewise.checker.packed.Rules;
import dev.piecewise.checker.packed.State;
import dev.piecewise.checker.packed.StateSet;
import dev.piecewise.checker.packed.StateWriter;
import dev.piecewise.checker.packed.Successors;
import dev.piecewise.checker.step.Counterexample;
import dev.piecewise.checker.step.Found;
import dev.piecewise.checker.step.Step;
import dev.piecewise.checker.step.Worker;
import dev.piecewise.checker.world.History;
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

  private final Session session;
  private final Catalog catalog;
  private final Rules rules;
  private final StateSet seen;
  private final Map<Bytes, History> starts = new HashMap<>();
  private final List<List<Block>> levels = new ArrayList<>();
  private volatile boolean misled;

  BreadthFirst(Session session, Catalog catalog, Bounds bounds, boolean reductions) {
    this.session = session;
    this.catalog = catalog;
    rules = Rules.searching(session.check, bounds, reductions);
    seen = new StateSet(session.crew, session.options);
  }

  /** Whether an invariant looked at something that a reduction assumes nobody looks at. */
  boolean hasMisled() {
    return misled;
  }

  long states() {
    return seen.size();
  }

  long storedBytes() {
    return seen.storedBytes();
  }

  /** The states of each depth that has been explored completely. */
  List<List<Block>> levels() {
    return levels;
  }

  void run(List<History> from) {
    var writer = new StateWriter(seen);
    for (History history : from) {
      State start = catalog.pack(Session.resume(session.exactWorld(true), history, 0), true);
      starts.putIfAbsent(start.toBytes(), history);
      writer.add(start);
    }
    writer.flush();
    for (List<Block> level = writer.takeBlocks(); !level.isEmpty(); ) {
      List<Block> next = expand(level);
      level.forEach(Block::wake);
      levels.add(level);
      level = next;
    }
  }

  private List<Block> expand(List<Block> level) {
    var nextBlock = new AtomicInteger();
    var writers = new ConcurrentLinkedQueue<StateWriter>();
    session.crew.together(
        Math.min(session.options.threads(), level.size()),
        _ -> {
          // Each thread makes its own, so that no two share a cache line.
          var expander = new Expander(new StateWriter(seen));
          writers.add(expander.writer);
          for (int index;
              !session.crew.isStopped() && (index = nextBlock.getAndIncrement()) < level.size(); ) {
            session.allowance.takeTurn();
            session.allowance.requireTime();
            if (index % BLOCKS_BETWEEN_HEAP_READINGS == 0) {
              session.allowance.requireHeap();
            }
            expander.expand(level.get(index));
          }
        });
    return writers.stream().flatMap(writer -> writer.takeBlocks().stream()).toList();
  }

  /** One thread's share of a level. */
  private final class Expander {
    private final StateWriter writer;
    private final Successors successors = new Successors(catalog, rules);
    private final Successors.Sink sink;
    private final State state = new State();
    private Block block;
    private int visited;

    Expander(StateWriter writer) {
      this.writer = writer;
      sink = writer::add;
      Worker.whereabouts(step -> Lists.concat(pathTo(state, block), successors.move.stepsOr(step)));
    }

    void expand(Block source) {
      block = source;
      writer.comeFrom(source);
      try {
        source.forEach(state, this::visit);
      } catch (Found found) {
        throw new Counterexample(
            found.violation, Lists.concat(pathTo(state, source), successors.move.steps()));
      }
      writer.flush();
    }

    private boolean visit() {
      PackedView view = successors.view(state);
      view.requireInvariants();
      if (view.hasMisled()) {
        misled = true;
      }
      session.coverage.visit(view);
      Condition bound = view.firstFalse(session.check.constraints());
      if (bound == null) {
        successors.expand(state, sink);
      } else {
        session.coverage.cutBy(bound.name());
      }
      session.allowance.requireTimeNowAndThen(visited++);
      return !session.crew.isStopped();
    }
  }

  /** Finds the way back through the few blocks that each block's states came from. */
  List<Step> pathTo(State state, Block block) {
    var path = new ArrayDeque<List<Step>>();
    Link link = new Link(state.toBytes(), block, List.of());
    while (!link.block.parents().isEmpty()) {
      link = predecessor(link);
      path.addFirst(link.steps);
    }
    return Lists.concat(
        starts.get(link.state).steps(), path.stream().flatMap(List::stream).toList());
  }

  private record Link(Bytes state, Block block, List<Step> steps) {}

  private Link predecessor(Link child) {
    var successors = new Successors(catalog, rules);
    var state = new State();
    var found = new ArrayList<Link>();
    for (Block parent : child.block.parents()) {
      parent.forEach(
          state,
          () -> {
            if (successors.view(state).firstFalse(session.check.constraints()) == null) {
              successors.expand(
                  state,
                  next -> {
                    if (next.toBytes().equals(child.state)) {
                      found.add(new Link(state.toBytes(), parent, successors.move.steps()));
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
