package dev.piecewise.store.identity.generation.checks;

import dev.piecewise.machine.Actions;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Require;
import dev.piecewise.machine.Spontaneous;
import dev.piecewise.store.identity.generation.Generation;
import dev.piecewise.store.identity.generation.GenerationState;
import dev.piecewise.store.identity.generation.GenerationState.Stores;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Three nodes that follow the real {@link GenerationState}, the witnesses, and recoveries that take
 * the steps of {@code recover} on any survivors. Recoveries may overlap, and one that takes no
 * further step has been interrupted. A folder may be erased or put back to an earlier state.
 */
final class AnyRecoveries implements Machine<Object>, Spontaneous {
  private static final int NODES = 3;
  private static final List<List<Integer>> SURVIVORS =
      List.of(List.of(0), List.of(0, 1), List.of(1, 2), List.of(0, 1, 2));

  /**
   * A node's folder.
   *
   * @param chosenBy the generations whose recoveries have asked these stores to survive
   */
  private record Folder(GenerationState state, List<Long> chosenBy) {}

  /** It has prepared {@code steps} survivors. The step after the last makes it take effect. */
  private record Recovery(List<Integer> survivors, long parent, long seen, long id, int steps) {
    Recovery advanced() {
      return new Recovery(survivors, parent, seen, id, steps + 1);
    }
  }

  private final int mostRecoveries;
  private final List<Folder> folders =
      new ArrayList<>(Collections.nCopies(NODES, new Folder(GenerationState.FOUNDED, List.of())));
  private final List<Recovery> recoveries = new ArrayList<>();
  private final List<Long> effective = new ArrayList<>(List.of(Generation.FIRST.id()));
  private long witness = Generation.FIRST.id();
  private int lossesLeft;

  AnyRecoveries(int mostRecoveries, int mostLosses) {

    this.mostRecoveries = mostRecoveries;
    this.lossesLeft = mostLosses;
  }

  @Override
  public void receive(Object message, Context context) {}

  @Override
  public void offer(Actions actions) {
    for (int node : IntStream.range(0, NODES).toArray()) {
      actions.may("node " + node + " reads the witness", _ -> readWitness(node));
      actions.may("node " + node + " restarts", _ -> change(node, state(node).started()));
      actions.may("node " + node + " meets a recovered copy", _ -> meetCopy(node));
      for (int peer : IntStream.range(0, NODES).filter(it -> it != node).toArray()) {
        actions.may("node " + node + " dials node " + peer, step -> connect(node, peer, step));
      }
      if (lossesLeft > 0) {
        actions.may("node " + node + " loses its folder", _ -> lose(node, GenerationState.EMPTY));
        actions.may("node " + node + " is restored", _ -> lose(node, GenerationState.FOUNDED));
      }
    }
    for (List<Integer> survivors : SURVIVORS) {
      if (recoveries.size() < mostRecoveries && areAlike(survivors)) {
        actions.may("recover on " + survivors, step -> plan(survivors, step.choose(2)));
      }
    }
    for (int index : IntStream.range(0, recoveries.size()).toArray()) {
      if (recoveries.get(index).steps() <= recoveries.get(index).survivors().size()) {
        actions.may("recovery " + index + " goes on", step -> advance(index, step));
      }
    }
  }

  private boolean areAlike(List<Integer> nodes) {
    return nodes.stream().allMatch(node -> state(node).stores() != Stores.ABANDONED)
        && nodes.stream().map(node -> List.of(idOf(node), state(node).stores())).distinct().count()
            == 1;
  }

  /** The random bits differ, and may order two recoveries either way. */
  private void plan(List<Integer> survivors, int lot) {
    long highest =
        survivors.stream().mapToLong(it -> state(it).highestKnown()).reduce(witness, Math::max);
    long id = Generation.idAfter(highest, (long) lot * mostRecoveries + recoveries.size());
    recoveries.add(new Recovery(survivors, idOf(survivors.getFirst()), witness, id, 0));
  }

  /** A step that a node refuses is not taken, so the recovery goes no further. */
  private void advance(int index, Context step) {
    Recovery recovery = recoveries.get(index);
    long id = recovery.id();
    if (recovery.steps() < recovery.survivors().size()) {
      int node = recovery.survivors().get(recovery.steps());
      GenerationState prepared = state(node).prepare(recovery.parent(), recovery.seen(), id);
      if (prepared.pending().contains(id)) {
        List<Long> chosenBy =
            Stream.concat(folders.get(node).chosenBy().stream(), Stream.of(id)).toList();
        folders.set(node, new Folder(prepared, chosenBy));
        recoveries.set(index, recovery.advanced());
      } else {
        change(node, prepared);
      }
      return;
    }
    int first = recovery.survivors().getFirst();
    if (state(first).pending().contains(id) && witness == recovery.seen()) {
      step.mark("generation begun");
      effective.add(id);
      recoveries.set(index, recovery.advanced());
      witness = id;
    }
  }

  private void readWitness(int node) {
    change(node, state(node).learn(witness));
    Require.that(
        !serves(node) || idOf(node) == witness,
        "a node that has read the witness serves only its generation");
  }

  private void meetCopy(int node) {
    GenerationState own = state(node);
    GenerationState copied = own.stores() == Stores.CURRENT ? own : GenerationState.FOUNDED;
    long id = Generation.idAfter(copied.highestKnown(), Integer.MAX_VALUE);
    GenerationState copy =
        copied.prepare(copied.current().id(), Generation.FIRST.id(), id).learn(id);
    GenerationState after = own.meet(copy, false);
    Require.that(
        after.equals(own) && !after.yieldsTo(copy) && !after.admits(copy),
        "the recovery of a copy changes nothing in its original");
  }

  private void connect(int dialler, int listener, Context step) {
    boolean accepted = hear(listener, state(dialler), step);
    if (hear(dialler, state(listener), step) && accepted) {
      Require.that(idOf(dialler) == idOf(listener), "messages pass only within one generation");
    }
  }

  private boolean hear(int node, GenerationState peer, Context step) {
    change(node, state(node).meet(peer, true));
    if (state(node).yieldsTo(peer)) {
      Require.that(
          !folders.get(node).chosenBy().contains(peer.current().id()),
          "a survivor keeps its stores");
      Require.that(idOf(node) != witness, "the witness's generation keeps its stores");
      step.mark("stores abandoned");
      folders.set(node, new Folder(state(node).abandonFor(peer), List.of()));
    }
    return state(node).admits(peer);
  }

  private void change(int node, GenerationState after) {
    Folder before = folders.get(node);
    long id = after.current().id();
    Require.that(effective.contains(id), "no node enters a generation before it has taken effect");
    Require.that(
        id == idOf(node)
            || before.state().stores() == Stores.EMPTY
            || before.chosenBy().contains(id),
        "only a survivor carries its stores into a generation");
    Require.that(
        !after.isSuperseded() || id != witness, "the witness's generation is not superseded");
    // What an empty node copies from another generation is nothing that a recovery has chosen.
    boolean copiesAnother = before.state().stores() == Stores.EMPTY && id != idOf(node);
    folders.set(node, new Folder(after, copiesAnother ? List.of() : before.chosenBy()));
  }

  private void lose(int node, GenerationState replacement) {
    lossesLeft--;
    folders.set(node, new Folder(replacement, List.of()));
  }

  private boolean serves(int node) {
    return state(node).stores() == Stores.CURRENT && !state(node).isSuperseded();
  }

  /** Whether every recovery has taken effect, and all nodes serve the generation of the last. */
  boolean isWholeAgain() {
    return effective.size() > mostRecoveries
        && IntStream.range(0, NODES).allMatch(it -> serves(it) && idOf(it) == effective.getLast());
  }

  private GenerationState state(int node) {
    return folders.get(node).state();
  }

  private long idOf(int node) {
    return state(node).current().id();
  }
}
