package dev.piecewise.store.proof.conform;

import dev.piecewise.checker.conform.RecordedStep;
import dev.piecewise.checker.conform.ValidationInconclusive;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.SpillableMap;
import dev.piecewise.machine.SpillableMaps;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.model.ShardModel;
import dev.piecewise.store.contracts.table.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Guesses which reads, scans and counts will never be answered. The model would watch their keys
 * for ever, since it lets any replica answer any copy at any time. A wrong guess is no violation:
 * it makes the check inconclusive.
 */
final class OpenQueries {
  /** A real shard refuses a read after half a second. This is many seconds of a busy one's life. */
  private static final int MOST_ENTRIES_OPEN = 200_000;

  /**
   * A stalled shard's resends fill the recording too. They change no key, so they cost an open
   * query nothing, and it is kept until so many commits have passed as well.
   */
  private static final int MOST_COMMITS_OPEN = 5_000;

  /** For a query whose name no other can share. */
  private static final int NO_SLOT = -1;

  /** {@code replicas} has those that have an unanswered copy, once for each. */
  private record Open(
      long since, long sinceCommits, int slot, Ref<?> client, List<Ref<?>> replicas) {}

  private final LinkedHashMap<AttemptId, Open> open = new LinkedHashMap<>();

  /** The replicas whose latest deed was to take a query. */
  private final Map<Ref<?>, AttemptId> justTook = new HashMap<>();

  /** The queries of which some copy was taken to be dropped. */
  private final SpillableMap<AttemptId, AttemptId> doubted;

  private long entries;
  private long commits;

  OpenQueries(SpillableMaps spillableMaps) {
    doubted = spillableMaps.create();
  }

  /** The model's name for the read that this answers, if it answers one. */
  AttemptId nameOf(Shard.Voted answer) {
    AttemptId part = ShardModel.jointReadName(answer.attempt(), answer.slot());
    return has(part) ? part : answer.attempt();
  }

  boolean has(AttemptId query) {
    return open.containsKey(query);
  }

  /** Called when an answer fits no request that the model has. */
  void requireNotGivenUp(AttemptId query) {
    if (doubted.get(query) != null) {
      throw new ValidationInconclusive("the guide gave up too early on an answer to " + query);
    }
  }

  void notice(RecordedStep recordedStep, Consumer<AttemptId> giveUp) {
    entries++;
    Ref<?> replica = recordedStep.machine();
    AttemptId latest = justTook.isEmpty() ? null : justTook.remove(replica);
    switch (recordedStep.message()) {
      case Shard.Read read -> took(nameOf(read), read.part().slot(), read.client(), replica);
      case Shard.AwaitFunds(var read, _, _) -> took(read.attempt(), read.client(), replica);
      case Shard.JointRead(var read, _) ->
          took(
              ShardModel.jointReadName(read.attempt(), read.part().slot()), read.client(), replica);
      case Shard.Expire(var lookup) -> took(lookup.attempt(), lookup.client(), replica);
      case Shard.Scan scan -> took(scan.attempt(), scan.client(), replica);
      case Shard.Count count -> took(count.attempt(), count.client(), replica);
      case Shard.Voted voted -> close(nameOf(voted), replica, false, giveUp);
      case Shard.Keys keys -> close(keys.attempt(), replica, false, giveUp);
      case Shard.Counted counted -> close(counted.attempt(), replica, false, giveUp);
      case Shard.Leader(_, int node, int leader) when leader != node ->
          close(latest, replica, true, giveUp);
      case Shard.Overloaded _
          when has(latest) && open.get(latest).client().equals(recordedStep.to()) ->
          close(latest, replica, true, giveUp);
      case Table.BecameLeader _, Table.BecameFollower _ -> dropAll(replica, giveUp);
      case CommitHint _ -> commits++;
      case null -> dropAll(replica, giveUp);
      default -> {}
    }
    while (!open.isEmpty() && isTooOld(open.firstEntry().getValue())) {
      AttemptId old = open.pollFirstEntry().getKey();
      doubted.put(old, old);
      giveUp.accept(old);
    }
  }

  private boolean isTooOld(Open query) {
    return query.since() < entries - MOST_ENTRIES_OPEN
        && query.sinceCommits() < commits - MOST_COMMITS_OPEN;
  }

  /** As in the model, a read whose attempt is open for another slot is filed by its own. */
  private AttemptId nameOf(Shard.Read read) {
    int slot = read.part().slot();
    AttemptId bySlot = ShardModel.jointReadName(read.attempt(), slot);
    boolean isTaken = has(read.attempt()) && open.get(read.attempt()).slot() != slot;
    return isTaken || has(bySlot) ? bySlot : read.attempt();
  }

  private void took(AttemptId query, Ref<?> client, Ref<?> replica) {
    took(query, NO_SLOT, client, replica);
  }

  private void took(AttemptId query, int slot, Ref<?> client, Ref<?> replica) {
    Open before = open.remove(query);
    var replicas = before == null ? new ArrayList<Ref<?>>() : before.replicas();
    replicas.add(replica);
    open.put(query, new Open(entries, commits, slot, client, replicas));
    justTook.put(replica, query);
  }

  private void dropAll(Ref<?> replica, Consumer<AttemptId> giveUp) {
    for (AttemptId query : List.copyOf(open.keySet())) {
      while (has(query) && open.get(query).replicas().contains(replica)) {
        close(query, replica, true, giveUp);
      }
    }
  }

  private void close(AttemptId query, Ref<?> replica, boolean dropped, Consumer<AttemptId> giveUp) {
    Open copies = open.get(query);
    if (copies == null || !copies.replicas().remove(replica)) {
      return;
    }
    if (dropped) {
      doubted.put(query, query);
    }
    if (copies.replicas().isEmpty()) {
      open.remove(query);
      giveUp.accept(query);
    }
  }
}
