package dev.piecewise.store.participant.checks;

import dev.piecewise.machine.Actions;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.ModelContext;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.IdFence;
import dev.piecewise.store.contracts.shard.Reconciliation;
import dev.piecewise.store.contracts.shard.RecordedOutcome;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.SlotRange;
import dev.piecewise.store.contracts.shard.Subtransaction;
import dev.piecewise.store.contracts.shard.TransactionAge;
import dev.piecewise.store.contracts.shard.Vote;
import dev.piecewise.store.contracts.shard.VoteEvaluator;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.participant.RowKeys;
import dev.piecewise.store.participant.ShardRow;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The part of a {@link RecoveryEnvironment} that raises an {@link IdFence} after the loss, may
 * reopen it, and asks what it has made of three ids. The tables are from before version 3.
 */
final class FenceOperator {
  static final Ref<Shard.Reply> CLIENT = Shard.CLIENT.at(RecoveryEnvironment.OPERATORS_NODE);

  private static final Bytes COMMITTED_BEFORE = Bytes.of("{n}old");

  /** Its other part had committed at the upgrade, and so has no history. */
  private static final Bytes IN_DOUBT_AT_UPGRADE = Bytes.of("{n}held");

  /** It has no outcome, and its slot is closed. */
  private static final Bytes LOST = Bytes.of("{b}lost");

  private static final List<Bytes> IDS = List.of(COMMITTED_BEFORE, IN_DOUBT_AT_UPGRADE, LOST);
  private static final int MOST_LOOKUPS = 4;
  private static final RecordedOutcome COMMIT =
      new RecordedOutcome(Bytes.EMPTY, RecordedOutcome.NO_DEADLINE, RecordedOutcome.COMMITTED);
  private static final Reconciliation.RaiseFence ORDER =
      new Reconciliation.RaiseFence(
          1,
          new IdFence(
              true, List.of(new IdFence.Closed(new SlotRange(Slots.of(LOST), Slots.of(LOST)), 0))));

  private record Lookup(Bytes id, boolean followsAMark) {}

  private final List<Lookup> lookups = new ArrayList<>();
  private boolean raised;
  private boolean reopened;
  private boolean lostIsMarked;

  /** What an earlier release has left in a shard's table. The ids are in the first slots. */
  static Map<Bytes, ShardRow> oldRows(SlotRange slots) {
    var attempt = new AttemptId(0, RecoveryEnvironment.OPERATORS_NODE, MOST_LOOKUPS);
    List<Integer> parts = List.of(Slots.of(IN_DOUBT_AT_UPGRADE), Slots.COUNT - 1);
    var rows = new TreeMap<Bytes, ShardRow>();
    rows.put(RowKeys.WATERMARKS, new ShardRow.Watermarks(0, 0, 1, false));
    rows.put(RowKeys.vote(attempt), new ShardRow.VoteRecord(new Vote.Yes(List.of()), parts));
    if (slots.contains(parts.getFirst())) {
      rows.put(
          RowKeys.id(COMMITTED_BEFORE),
          new ShardRow.OutcomeRecord(COMMIT, 0, Optional.empty(), List.of(), false, false));
      rows.put(
          RowKeys.undecided(0),
          new ShardRow.Prepared(
              attempt,
              new TransactionAge(0, 0),
              parts,
              claimOf(IN_DOUBT_AT_UPGRADE),
              VoteEvaluator.first(0),
              Optional.empty()));
    }
    return rows;
  }

  boolean isRaised() {
    return raised;
  }

  void offer(Actions actions, RecoveryEnvironment world) {
    if (!raised) {
      actions.will("raise the fence", step -> raise(world, step));
      return;
    }
    if (lookups.size() < MOST_LOOKUPS) {
      actions.may("look an id up", step -> lookUp(world.topology(), step));
    }
    if (!reopened && !lookups.isEmpty()) {
      actions.may(
          "reopen the slots",
          step -> {
            reopened = true;
            tellAll(new Reconciliation.Reopen(), world.topology(), step);
          });
    }
  }

  void hear(Shard.Voted answer) {
    Lookup lookup = lookups.get((int) answer.attempt().number());
    if (answer.vote() instanceof Vote.Refused) {
      return;
    }
    Require.that(
        !answer.vote().equals(new Vote.Known(COMMIT)),
        "behind a fence, a commit that has no history is uncertain");
    if (lookup.id().equals(LOST)) {
      boolean uncertain = answer.vote().equals(new Vote.Known(RecordedOutcome.uncertain()));
      Require.that(
          uncertain || (reopened && !lookup.followsAMark()),
          "an id of a closed slot is uncertain, and stays so once it has been told");
      lostIsMarked |= uncertain;
    }
  }

  private void raise(RecoveryEnvironment world, ModelContext step) {
    raised =
        world.topology().owners().stream()
            .allMatch(
                owner ->
                    world
                        .valuesOf(owner.shard(), ShardRow.Generation.class)
                        .anyMatch(it -> it.fencesRaised().contains(ORDER.name())));
    if (!raised) {
      tellAll(ORDER, world.topology(), step);
    }
  }

  private void lookUp(ShardMap topology, ModelContext step) {
    Bytes id = IDS.get(step.choose(IDS.size()));
    var read = new Shard.Read(new AttemptId(0, CLIENT.node(), lookups.size()), claimOf(id), CLIENT);
    lookups.add(new Lookup(id, lostIsMarked));
    ShardMap.Owner owner = topology.ownerOf(Slots.of(id));
    owner.nodes().forEach(node -> step.at(CLIENT).send(Shard.at(node, owner.shard()), read));
  }

  private static void tellAll(Reconciliation.Order order, ShardMap topology, ModelContext step) {
    for (ShardMap.Owner owner : topology.owners()) {
      owner
          .nodes()
          .forEach(node -> step.at(CLIENT).send(Reconciliation.at(node, owner.shard()), order));
    }
  }

  private static Subtransaction claimOf(Bytes id) {
    return new Subtransaction(Optional.of(new Subtransaction.IdClaim(id, COMMIT)), List.of());
  }
}
