package dev.piecewise.store.participant;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.Reconciliation;
import dev.piecewise.store.contracts.shard.Reconciliation.Orphan;
import dev.piecewise.store.contracts.store.ShardMap;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The part of a {@link Reconciler} that decides orphaned attempts. An attempt is committed if an
 * id's outcome proves that it committed, and aborted otherwise.
 *
 * <p>A wrong abort loses a write, which the operator has accepted. A wrong commit would make a
 * write that never happened, such as a credit whose debit was declined. The rule depends only on
 * evidence that deciding leaves unchanged, so a second run decides the remaining holders alike.
 *
 * <p>A guess is sent only once its id is on record as uncertain. Deciding destroys the orphan, so a
 * run that is interrupted in between leaves the next one either the orphan or the mark.
 */
public final class OrphanResolver {
  /** Why an attempt was decided as it was. */
  public enum Basis {
    /** Committed: the outcome of its id is on record. */
    OUTCOME_RECORD,
    /** Aborted: one of its parts was declined. */
    DECLINED_VOTE,
    /** Aborted, though it may have committed on the shards that have forgotten it. */
    GUESS
  }

  /** How an attempt was decided, with the shards that still held it and their keys. */
  public record Decision(
      AttemptId attempt, Optional<Bytes> id, List<Bytes> keys, List<Integer> shards, Basis basis) {
    public boolean commits() {
      return basis == Basis.OUTCOME_RECORD;
    }
  }

  private static final class Case {
    final SortedSet<Bytes> keys = new TreeSet<>();
    final SortedSet<Integer> holders = new TreeSet<>();

    /** The slots whose ids have yet to be searched. */
    final SortedSet<Integer> unsearched = new TreeSet<>();

    Optional<Bytes> id = Optional.empty();
    Basis basis = Basis.GUESS;

    /** Whether the decision has been sent. From then on it does not change. */
    boolean decided;

    boolean marked;

    boolean awaitsAnswer() {
      return !unsearched.isEmpty() || (basis == Basis.GUESS && id.isPresent() && !marked);
    }
  }

  private final SortedMap<AttemptId, Case> cases = new TreeMap<>();

  /** The attempts that the last round found, until their decisions are sent. */
  private final SortedSet<AttemptId> open = new TreeSet<>();

  List<Decision> decisions() {
    return cases.keySet().stream().filter(it -> cases.get(it).decided).map(this::decision).toList();
  }

  boolean isSearching() {
    return nextToSearch().isPresent();
  }

  void take(Collection<Reconciliation.State> states, ShardMap topology, Context context) {
    states.forEach(state -> state.orphans().forEach(orphan -> take(orphan, state.shard())));
    search(topology, context);
  }

  void heard(Reconciliation.Evidence evidence, ShardMap topology, Context context) {
    Case found = cases.get(evidence.attempt());
    if (found != null && found.unsearched.remove(evidence.slot())) {
      found.id = found.id.or(evidence::id);
      if (evidence.committed()) {
        found.basis = Basis.OUTCOME_RECORD;
        found.unsearched.clear();
      }
      search(topology, context);
    }
  }

  void heard(Reconciliation.GuessMarked mark, ShardMap topology, Context context) {
    for (AttemptId attemptId : open) {
      Case found = cases.get(attemptId);
      if (!found.marked && found.id.equals(Optional.of(mark.id()))) {
        found.marked = true;
        search(topology, context);
      }
    }
  }

  /** Decisions leave only on a poll, so the reply to that poll tells the operator of them. */
  void poll(ShardMap topology, Context context) {
    if (isSearching()) {
      search(topology, context);
      return;
    }
    for (AttemptId attemptId : open) {
      cases.get(attemptId).decided = true;
      Decision decision = decision(attemptId);
      var order = new Reconciliation.ForceDecision(attemptId, decision.commits());
      for (int shard : decision.shards()) {
        topology.rangesOf(shard).forEach(range -> Reconciler.send(range.owner(), order, context));
      }
    }
    open.clear();
  }

  private void take(Orphan orphan, int shard) {
    Case found = cases.get(orphan.attempt());
    if (found == null) {
      found = new Case();
      found.unsearched.addAll(orphan.slots());
      cases.put(orphan.attempt(), found);
    }
    found.holders.add(shard);
    found.keys.addAll(orphan.keys());
    found.id = found.id.or(orphan::id);
    if (orphan.declined() && found.basis == Basis.GUESS) {
      found.basis = Basis.DECLINED_VOTE;
      found.unsearched.clear();
    }
    open.add(orphan.attempt());
  }

  /** A shard runs one search at a time, so only one is asked for. */
  private void search(ShardMap topology, Context context) {
    nextToSearch()
        .ifPresent(
            attemptId -> {
              Case found = cases.get(attemptId);
              var self = context.self(Reconciliation.RECONCILER);
              if (found.unsearched.isEmpty()) {
                var order = new Reconciliation.MarkGuess(found.id.orElseThrow(), self);
                Reconciler.send(topology.ownerOf(Slots.of(order.id())), order, context);
              } else {
                var order =
                    new Reconciliation.FindOutcome(attemptId, found.unsearched.first(), self);
                Reconciler.send(topology.ownerOf(order.slot()), order, context);
              }
            });
  }

  private Optional<AttemptId> nextToSearch() {
    return open.stream().filter(it -> cases.get(it).awaitsAnswer()).findFirst();
  }

  private Decision decision(AttemptId attemptId) {
    Case found = cases.get(attemptId);
    return new Decision(
        attemptId, found.id, List.copyOf(found.keys), List.copyOf(found.holders), found.basis);
  }
}
