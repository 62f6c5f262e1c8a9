package dev.piecewise.store.participant.checks;

import static dev.piecewise.store.participant.checks.ParticipantPieces.PLAIN;
import static dev.piecewise.store.participant.checks.ParticipantPieces.ROOMY;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Event;
import dev.piecewise.checker.Monitor;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.View;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.ops.Expiry;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpResult;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.ops.VersionedValue;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.ScanCursors;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Subtransaction;
import dev.piecewise.store.contracts.shard.Vote;
import dev.piecewise.store.contracts.shard.model.AnyCoordinator;
import dev.piecewise.store.contracts.shard.model.AnyCoordinator.Habits;
import dev.piecewise.store.contracts.shard.model.AnyDirectory;
import dev.piecewise.store.contracts.shard.model.ShardWorkItem;
import dev.piecewise.store.contracts.table.model.TableModel;
import dev.piecewise.store.participant.ClockPoll;
import dev.piecewise.store.participant.RowKeys;
import dev.piecewise.store.participant.ShardRow;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** A hold is captured while it may end, through changes of leader and splits. */
final class HoldChecks {
  // These are in one slot of the first shard, which a split gives away. THERE is on the second.
  private static final Bytes BALANCE = Bytes.of("b");
  private static final Bytes HOLD = Bytes.of("{b}hold");
  private static final Bytes THERE = Bytes.of("a");

  private static final long DUE = 10;

  private static final Habits MEASURED = new Habits(2, false, true, 2);
  private static final Habits IN_TURN = new Habits(2, false, true, 1);
  private static final AnyDirectory.Habits INSISTS = new AnyDirectory.Habits(2, true, false);

  private static final Bounds STORMY =
      Bounds.standard().crashes(2).damagedDisks(1).duplicates(8).mishaps(3).timers(12);

  private static final ShardWorkItem LOOK =
      new ShardWorkItem.Read(Subtransaction.of(new Op.Get(HOLD), new Op.Get(BALANCE)));

  static final ShardWorkItem AUTHORIZE =
      new ShardWorkItem.Transact(
          0,
          0,
          List.of(
              Subtransaction.of(
                  new Op.Add(BALANCE, -2, 0),
                  new Op.Add(HOLD, 2),
                  new Op.ReturnAt(HOLD, new Expiry(DUE, Optional.of(BALANCE), Optional.empty())))));

  private static final List<ShardWorkItem> PAYMENT =
      List.of(AUTHORIZE, pay(1, HOLD), LOOK, pay(2, BALANCE), LOOK, pay(3, HOLD), LOOK);

  private static final ShardWorkItem SCAN = new ShardWorkItem.Scan(ScanCursors.of(HOLD), 1);

  private HoldChecks() {}

  static List<Check> all() {
    return List.of(
        ShardScenario.of(PLAIN, 2, 1)
            .refinementBesideReal("participant.refines-shard.holds", PAYMENT, MEASURED)
            .clockReadings(DUE, DUE + 1)
            .reachesMark("ended a key", "met an overdue key", "asked the clocks about a key")
            .search(Search.deep(STORMY, 200, 400)),
        ShardScenario.of(ROOMY, 2)
            .refinementBesideReal(
                "participant.refines-shard.hold-ends",
                List.of(AUTHORIZE, LOOK, LOOK, LOOK, LOOK),
                IN_TURN)
            .clockReadings(DUE, DUE + 1)
            .reachesMark("met an overdue key")
            .search(Search.deep(STORMY.duplicates(0), 800, 150)),
        ShardScenario.of(ROOMY, 1)
            .refinementBesideReal(
                "participant.refines-shard.hold-target",
                List.of(
                    new ShardWorkItem.Transact(
                        0,
                        0,
                        List.of(
                            Subtransaction.of(
                                new Op.Add(HOLD, 2),
                                new Op.ReturnAt(
                                    HOLD, new Expiry(DUE, Optional.of(BALANCE), Optional.empty())),
                                new Op.ExpireAt(BALANCE, DUE - 1)))),
                    new ShardWorkItem.Read(Subtransaction.of(new Op.Get(HOLD))),
                    LOOK),
                IN_TURN)
            .clockReadings(DUE + 1)
            .reachesMark("ended a hold's target first")
            .search(Search.deep(STORMY.crashes(1).duplicates(2), 200, 150)),
        ShardScenario.of(ROOMY, 2)
            .allReal(
                "participant.holds.void-to-an-overdue-key",
                List.of(
                    new ShardWorkItem.Transact(
                        0,
                        0,
                        List.of(
                            Subtransaction.of(
                                new Op.Add(HOLD, 2),
                                new Op.ReturnAt(
                                    HOLD,
                                    new Expiry(2 * DUE, Optional.of(BALANCE), Optional.empty())),
                                new Op.ExpireAt(BALANCE, DUE)))),
                    new ShardWorkItem.Transact(
                        0, 1, List.of(Subtransaction.of(new Op.ExpireAt(HOLD, Expiry.AT_ONCE)))),
                    new ShardWorkItem.Read(Subtransaction.of(new Op.Get(HOLD)))),
                IN_TURN)
            .clockReadings(DUE + 1)
            .invariant("no money goes to an overdue key", HoldChecks::targetHasEndedFirst)
            .reachesMark("ended a hold's target first")
            .search(Search.deep(STORMY.crashes(1).duplicates(2), 200, 150)),
        // A raise shares the lock with captures, and is declined unless the hold has ended.
        ShardScenario.of(ROOMY, 1, 1)
            .refinementBesideReal(
                "participant.refines-shard.hold-raises",
                List.of(AUTHORIZE, pay(1, HOLD), raise(2), LOOK, raise(3), pay(4, HOLD), LOOK),
                MEASURED)
            .clockReadings(DUE, DUE + 1)
            .reachesMark("ended a key")
            .search(Search.deep(STORMY.crashes(1).duplicates(2), 200, 300)),
        ShardScenario.of(ROOMY, 1, 1)
            .allReal(
                "participant.holds.captures",
                List.of(AUTHORIZE, pay(1, HOLD), LOOK, pay(2, HOLD), LOOK),
                MEASURED)
            .clockReadings(DUE, DUE + 1)
            .invariant("money is conserved", ShardStates::moneyIsConserved)
            .reachesMark("met an overdue key", "waited for keys")
            .search(Search.deep(STORMY.crashes(1).duplicates(2), 600, 200)),
        splitting()
            .allReal("participant.holds.progress", PAYMENT, MEASURED)
            .clockReadings(DUE + 1)
            .invariant("nobody is overdrawn", ShardStates::noneOverdrawn)
            .invariant("money is conserved", ShardStates::moneyIsConserved)
            .patience(30_000)
            .finishes("every request is answered", it -> it.only(AnyCoordinator.class).isAnswered())
            .finishes("the leaders come to rest", ShardStates::leadersAreAtRest)
            .invariant("the index has just the keys that expire", HoldChecks::indexMatchesKeys)
            .finishes("every hold ends", view -> holds(view).noneMatch(VersionedValue::isPresent))
            .reachesMark("ended a key", "kept the expiry of a child's key")
            .search(Search.deep(STORMY, 400, 400)),
        ShardScenario.of(ROOMY, 3, 1)
            .allReal("participant.holds.one-fast-clock", PAYMENT, IN_TURN)
            .clockReadings(DUE - 1)
            .clockReadingsOn(0, DUE + 1)
            .invariant(
                "one clock ends no key", view -> holds(view).allMatch(VersionedValue::isPresent))
            .reachesMark("asked the clocks about a key")
            .search(Search.deep(STORMY, 100, 400)),
        unseen("participant.holds.overdue", splitting()).search(Search.deep(STORMY, 100, 500)),
        // Before its second timer, the leader never gives up on the clock that would outvote its
        // own.
        unseen("participant.holds.one-slow-clock", ShardScenario.of(ROOMY, 3, 1))
            .clockReadingsOn(0, 0)
            .search(Search.deep(STORMY.timers(1), 200, 400)),
        splitting()
            .allReal(
                "participant.holds.scans",
                List.of(AUTHORIZE, SCAN, SCAN, pay(1, BALANCE), SCAN),
                MEASURED,
                shards -> shards.watchedBy("overdue hold", Unseen::new))
            .clockReadings(DUE + 1)
            .patience(30_000)
            .finishes("every request is answered", it -> it.only(AnyCoordinator.class).isAnswered())
            .reachesMark("asked the clocks about a scan", "met an overdue key in a scan")
            .search(Search.deep(STORMY, 100, 400)),
        ShardScenario.of(ROOMY, 3)
            .allRealAndOpen(
                "participant.holds.late-readings",
                List.of(AUTHORIZE, LOOK, LOOK, capture(1), LOOK, capture(2)),
                IN_TURN,
                shards -> shards.watchedBy("late request", LateRequests::new))
            .clockReadings(DUE)
            .clockReadingsOn(0, DUE + 1)
            .reachesMark("asked the clocks about a key")
            .search(Search.deep(Bounds.standard().mishaps(0).duplicates(8).timers(0), 1_500, 200)),
        splitting()
            .refinementBesideReal("participant.split.holds", PAYMENT, IN_TURN)
            .clockReadings(DUE, DUE + 1)
            .reachesMark("ended a key", "finished a split")
            .search(Search.deep(STORMY, 100, 500)));
  }

  private static Check unseen(String name, ShardScenario scenario) {
    return scenario
        .allReal(name, PAYMENT, MEASURED, shards -> shards.watchedBy("overdue hold", Unseen::new))
        .clockReadings(DUE + 1)
        .reachesMark("met an overdue key");
  }

  /** The hold is overdue from the start, so nobody reads it or captures from it. */
  private static final class Unseen implements Monitor {
    private final Set<AttemptId> captures = new HashSet<>();

    @Override
    public void observe(Event event) {
      switch (event) {
        case Event.Delivered(_, Shard.Prepare prepare)
            when prepare.part().ops().equals(List.of(debit(HOLD))) ->
            captures.add(prepare.attempt());
        case Event.Sent(_, Shard.Voted(var attempt, int slot, Vote.Yes(var results), _), _)
            when slot == Slots.of(HOLD) ->
            Require.that(
                !captures.contains(attempt)
                    && !(results.getFirst() instanceof OpResult.Value(var held)
                        && held.isPresent()),
                "nobody sees an overdue key");
        case Event.Sent(_, Shard.Keys page, _) ->
            Require.that(!page.keys().contains(HOLD), "no scan lists an overdue key");
        default -> {}
      }
    }
  }

  /**
   * The leader's clock is past the hold's time, and it waits for both others. So it lets a capture
   * through only if both have been read since that came.
   */
  private static final class LateRequests implements Monitor {
    private final Map<AttemptId, Set<Integer>> readSince = new HashMap<>();

    @Override
    public void observe(Event event) {
      switch (event) {
        case Event.Delivered(_, Shard.Prepare prepare)
            when prepare.part().ops().equals(List.of(debit(HOLD))) ->
            readSince.putIfAbsent(prepare.attempt(), new HashSet<>());
        case Event.Sent(_, ClockPoll.Reading reading, _) ->
            readSince.values().forEach(nodes -> nodes.add(reading.node()));
        case Event.Sent(_, Shard.Voted(var attempt, _, Vote.Yes _, _), _)
            when readSince.containsKey(attempt) ->
            Require.that(
                readSince.get(attempt).size() == 2, "no capture goes by an earlier reading");
        default -> {}
      }
    }
  }

  /** The hold in each table that has ever had it. */
  private static Stream<VersionedValue> holds(View view) {
    return view.all(TableModel.class).stream()
        .filter(ShardStates::hasSlots)
        .flatMap(table -> rowsOfHold(table))
        .map(row -> ((ShardRow.Data) row.value()).cell());
  }

  /** A shard may also have the rows of slots that its split has parted from it. */
  private static boolean indexMatchesKeys(View view) {
    return view.all(TableModel.class).stream()
        .filter(ShardStates::hasSlots)
        .allMatch(
            table ->
                rowsOfHold(table)
                    .allMatch(
                        hold ->
                            ((ShardRow.Data) hold.value()).cell().expiry().isPresent()
                                == table.committed().rows().stream()
                                    .anyMatch(it -> it.value() instanceof ShardRow.Due)));
  }

  /** The target is then the only key that could still have an expiry. */
  private static boolean targetHasEndedFirst(View view) {
    return holds(view).allMatch(VersionedValue::isPresent)
        || view.only(TableModel.class).committed().rows().stream()
            .noneMatch(row -> row.value() instanceof ShardRow.Due);
  }

  private static Stream<Disk.Row> rowsOfHold(TableModel table) {
    return table.committed().rows().stream()
        .filter(
            row -> row.value() instanceof ShardRow.Data && RowKeys.keyIn(row.key()).equals(HOLD));
  }

  private static Op debit(Bytes from) {
    return new Op.Add(from, -1, 0);
  }

  private static ShardScenario splitting() {
    return ShardScenario.of(ROOMY, 2, 1).splitting(INSISTS, 1, ShardWorkloads.CUT);
  }

  private static ShardWorkItem raise(long age) {
    return new ShardWorkItem.Transact(
        0, age, List.of(Subtransaction.of(new Op.Add(HOLD, 1)), Subtransaction.of(debit(THERE))));
  }

  private static ShardWorkItem capture(long age) {
    return new ShardWorkItem.Transact(0, age, List.of(Subtransaction.of(debit(HOLD))));
  }

  private static ShardWorkItem pay(long age, Bytes from) {
    return new ShardWorkItem.Transact(
        0, age, List.of(Subtransaction.of(debit(from)), Subtransaction.of(new Op.Add(THERE, 1))));
  }
}
