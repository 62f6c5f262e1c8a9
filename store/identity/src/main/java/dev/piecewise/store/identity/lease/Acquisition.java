package dev.piecewise.store.identity.lease;

import dev.piecewise.machine.Context;
import dev.piecewise.store.identity.quorum.Epoch;
import dev.piecewise.store.identity.quorum.NodeRow;
import dev.piecewise.store.identity.quorum.QuorumClient;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Acquire;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Acquired;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Look;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Looked;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Vacancy;
import java.util.Collections;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Gets a quorum's promise of a new epoch. It looks first, so that a process which merely waits
 * beside a running one raises no promise.
 */
final class Acquisition {
  private final QuorumClient witnesses;
  private final Look look;
  private final TreeMap<Long, Vacancy> vacancies = new TreeMap<>();

  /** Those that have answered the present {@link Acquire}, and whether they have promised. */
  private final TreeMap<Long, Boolean> promises = new TreeMap<>();

  /** The maximum of all that witnesses have shown. */
  private NodeRow row = NodeRow.NONE;

  /** The latest epoch that it knows of. */
  private Epoch highest;

  private boolean isAsking;
  private boolean hasWaitedForAll;
  private boolean hasWaitedForStrangers;

  Acquisition(QuorumClient witnesses, Look look, Epoch highest) {
    this.witnesses = witnesses;
    this.look = look;
    this.highest = highest.max(look.ended());
  }

  NodeRow row() {
    return row;
  }

  boolean isAsking() {
    return isAsking;
  }

  boolean hasFound(Vacancy vacancy) {
    return witnesses.isQuorum(Collections.frequency(vacancies.values(), vacancy));
  }

  /** The last witness may have a later mark than the quorum, so it gets until the next tick. */
  Optional<Epoch> promised() {
    return hasQuorum() && (hasWaitedForAll || witnesses.isEveryoneOf(promises.keySet()))
        ? Optional.of(highest)
        : Optional.empty();
  }

  private boolean hasQuorum() {
    return witnesses.isQuorum(Collections.frequency(promises.values(), true));
  }

  /** Promises that the node could not use, in another generation, are given up. */
  void tick(Context context) {
    hasWaitedForStrangers |= hasFound(Vacancy.FREE);
    if (hasQuorum() && !hasWaitedForAll) {
      hasWaitedForAll = true;
    } else if (isAsking && !hasQuorum() && !promises.containsValue(false)) {
      witnesses.callAll(new Acquire(look.node(), highest, look.ended()), context);
    } else {
      lookAgain(context);
    }
  }

  void lookAgain(Context context) {
    if (isAsking) {
      vacancies.clear();
    }
    isAsking = false;
    hasWaitedForAll = false;
    promises.clear();
    witnesses.callAll(look, context);
  }

  void onSetChanged(Context context) {
    vacancies.clear();
    lookAgain(context);
  }

  void hear(long witness, Looked looked) {
    row = row.max(looked.row());
    vacancies.put(witness, looked.vacancy());
  }

  void hear(long witness, Acquired acquired) {
    row = row.max(acquired.row());
    if (isAsking && acquired.epoch().equals(highest)) {
      promises.merge(witness, acquired.isGranted(), Boolean::logicalOr);
    }
  }

  void askIfFree(Context context) {
    if (!isAsking
        && hasFound(Vacancy.FREE)
        && (hasWaitedForStrangers || witnesses.hasTriedStrangers())
        && !witnesses.isForeign()) {
      isAsking = true;
      long number = Math.max(highest.number(), row.promised().number()) + 1;
      highest = new Epoch(witnesses.set().era(), number, context.incarnation());
      witnesses.callAll(new Acquire(look.node(), highest, look.ended()), context);
    }
  }
}
