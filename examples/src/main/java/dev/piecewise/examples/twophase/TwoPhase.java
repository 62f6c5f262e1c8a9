package dev.piecewise.examples.twophase;

import dev.piecewise.checker.Piece;
import dev.piecewise.machine.Actions;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.Spontaneous;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * Lamport's TwoPhase specification, with one machine for each manager. Each field is one of its
 * variables, and a sticky network is its set of messages, so the two have the same states.
 */
public final class TwoPhase {
  /** What the transaction manager tells the resource managers. */
  enum Decision {
    COMMIT,
    ABORT
  }

  record Prepared(int manager) {}

  static final Interface<Prepared> COORDINATOR =
      Interface.of("transaction manager", Prepared.class);
  static final Interface<Decision> MANAGER = Interface.of("resource manager", Decision.class);

  private TwoPhase() {}

  /**
   * The protocol, with resource managers on nodes 1 and up.
   *
   * @param reporting whether they report each change of stage, which adds messages to the state
   */
  static Piece piece(int managers, boolean reporting) {
    return Piece.real("two-phase commit")
        .bind(_ -> new TransactionManager(managers), COORDINATOR)
        .bind(_ -> new ResourceManager(reporting), MANAGER)
        .start(COORDINATOR.at(0))
        .start(IntStream.rangeClosed(1, managers).mapToObj(MANAGER::at).toArray(Ref<?>[]::new))
        .hide(COORDINATOR, MANAGER);
  }

  static final class TransactionManager implements Machine<Prepared>, Spontaneous {
    private final int managers;
    private final BitSet prepared = new BitSet();
    private Decision decision;

    TransactionManager(int managers) {
      this.managers = managers;
    }

    @Override
    public void receive(Prepared vote, Context context) {
      if (decision == null) {
        prepared.set(vote.manager());
      }
    }

    @Override
    public void offer(Actions actions) {
      if (decision == null) {
        actions.will("abort", context -> decide(Decision.ABORT, context));
        if (prepared.cardinality() == managers) {
          actions.will("commit", context -> decide(Decision.COMMIT, context));
        }
      }
    }

    private void decide(Decision made, Context context) {
      decision = made;
      for (int manager = 1; manager <= managers; manager++) {
        context.send(MANAGER.at(manager), made);
      }
    }
  }

  static final class ResourceManager implements Machine<Decision>, Spontaneous {
    private final boolean reporting;
    Stage stage = Stage.WORKING;

    ResourceManager(boolean reporting) {
      this.reporting = reporting;
    }

    @Override
    public void receive(Decision decision, Context context) {
      enter(decision == Decision.COMMIT ? Stage.COMMITTED : Stage.ABORTED, context);
    }

    @Override
    public void offer(Actions actions) {
      if (stage == Stage.WORKING) {
        actions.will("prepare", this::prepare);
        actions.may("abort", context -> enter(Stage.ABORTED, context));
      }
    }

    private void prepare(Context context) {
      enter(Stage.PREPARED, context);
      context.send(COORDINATOR.at(0), new Prepared(context.self().node()));
    }

    private void enter(Stage next, Context context) {
      if (reporting && next != stage) {
        Observer.report(context.self().node(), next, context);
      }
      stage = next;
      context.mark(next.name());
    }
  }
}
