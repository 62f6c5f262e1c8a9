package dev.piecewise.store.participant.checks;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Faults;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.View;
import dev.piecewise.machine.Crash;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.ops.Expiry;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.shard.Reconciliation;
import dev.piecewise.store.contracts.shard.Resharding;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.SlotRange;
import dev.piecewise.store.contracts.shard.model.AnyCoordinator.Habits;
import dev.piecewise.store.contracts.shard.model.ShardPieces;
import dev.piecewise.store.contracts.shard.model.ShardWorkItem;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.contracts.table.Table;
import dev.piecewise.store.contracts.table.model.TableContents;
import dev.piecewise.store.participant.CommittedYes;
import dev.piecewise.store.participant.Participant;
import dev.piecewise.store.participant.ShardRow;
import dev.piecewise.store.participant.checks.RecoveryEnvironment.Loss;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Tables go back in time, and what {@link Reconciliation} promises must hold all the same. */
final class RecoveryChecks {
  private static final int COORDINATORS_NODE = 99;
  private static final int FIRST_CHILD = 5;
  private static final Habits PERSISTENT = new Habits(2, false, true, Integer.MAX_VALUE);
  private static final Bounds BOUNDS = Bounds.standard().crashes(1).duplicates(4).mishaps(2);

  private RecoveryChecks() {}

  static List<Check> all() {
    return List.of(
        orphans(),
        uncertainId(),
        fence(),
        afterSplits(),
        duringASplit(),
        holds(),
        lostTopology(),
        healthy(),
        inheritedHistory());
  }

  private static Check orphans() {
    return recovering("orphans", Loss.AFTER_VOTES_ARE_FORGOTTEN, 3, ShardWorkloads.PAYMENTS)
        .invariant(
            "no outcome is guessed before its id is marked",
            view -> world(view).guessedIdsAreUncertain())
        .reachesMark("was forced to commit", "was forced to abort", "restored a seal")
        .search(Search.deep(BOUNDS, 300, 600));
  }

  private static Check uncertainId() {
    return recovering("uncertain-id", Loss.WITH_A_LISTED_ID, 3, ShardWorkloads.PAYMENTS)
        .invariant(
            "an id that is marked as uncertain stays so",
            view -> world(view).markedIdsStayUncertain())
        .reachesMark("marked an id as uncertain", "resolved to commit")
        .search(Search.deep(BOUNDS, 300, 400));
  }

  /** See {@link FenceOperator} for what must hold. */
  private static Check fence() {
    ShardMap map = ShardMap.even(List.of(List.of(0), List.of(10)));
    return assemble("fence", Loss.WITH_A_FENCE, map, List.of(), ShardWorkloads.CUT)
        .reachesMark("resolved to commit", "reopened its slots")
        .reaches(
            "a child marks an id behind the fence",
            view ->
                world(view)
                    .valuesOf(FIRST_CHILD, ShardRow.OutcomeRecord.class)
                    .anyMatch(it -> it.outcome().isUncertain()))
        .search(Search.deep(BOUNDS, 300, 600));
  }

  private static Check afterSplits() {
    return recovering(
            "after-splits",
            Loss.AFTER_THE_SPLITS,
            2,
            ShardWorkloads.SPLIT_LARGE,
            ShardWorkloads.CUT,
            ShardWorkloads.SECOND_CUT)
        .reachesMark(
            "repeated a split that the table lost",
            "found that the child has its slots",
            "adopted slots",
            "restarted a copy")
        .search(Search.deep(BOUNDS, 400, 1_000));
  }

  private static Check duringASplit() {
    return recovering(
            "during-a-split", Loss.DURING_A_SPLIT, 2, ShardWorkloads.SPLIT_IDS, ShardWorkloads.CUT)
        .reachesMark("restarted a copy", "finished a split")
        .search(Search.deep(BOUNDS, 2_000, 500));
  }

  /** A child that adopts part of a copy may have a hold, but not yet its row of the index. */
  private static Check holds() {
    return recovering(
            "holds",
            Loss.AFTER_THE_SPLITS,
            2,
            List.of(HoldChecks.AUTHORIZE),
            ShardWorkloads.CUT,
            ShardWorkloads.SECOND_CUT)
        .reachesMark("adopted slots", "repeated a split that the table lost")
        .search(Search.deep(BOUNDS, 300, 1_000));
  }

  private static Check lostTopology() {
    return recovering(
            "lost-topology",
            Loss.WITH_THE_TOPOLOGY,
            2,
            ShardWorkloads.SPLIT_IDS,
            ShardWorkloads.CUT)
        .reachesMark("repeated a split that the topology lost")
        .search(Search.deep(BOUNDS, 1_500, 600));
  }

  /** No table goes back, leaders are deposed, and the operator runs the command at any time. */
  private static Check healthy() {
    ShardMap map = ShardMap.even(List.of(List.of(0, 1), List.of(10, 11)));
    return assemble("healthy", Loss.NEVER, map, ShardWorkloads.SPLIT_IDS, ShardWorkloads.CUT)
        .invariant("nothing is repaired or decided", RecoveryChecks::nothingIsRepaired)
        .invariant("what is forgotten is sealed everywhere", RecoveryChecks::sealsAreInPlace)
        .reaches("the command ends", view -> world(view).progress().done())
        .reachesMark("finished a split", "forgot votes")
        .search(Search.deep(BOUNDS.mishaps(6), 200, 800));
  }

  private static Check inheritedHistory() {
    ShardMap map = ShardMap.even(List.of(List.of(0, 1), List.of(10)));
    return assemble(
            "inherited-history", Loss.NEVER, map, ShardWorkloads.STRADDLING_IDS, ShardWorkloads.CUT)
        .reaches(
            "a child has a history",
            view ->
                world(view)
                    .valuesOf(FIRST_CHILD, ShardRow.CommittedParts.class)
                    .findAny()
                    .isPresent())
        .search(Search.deep(BOUNDS, 200, 400));
  }

  private static Check recovering(
      String name, Loss loss, int shards, List<ShardWorkItem> errands, Integer... cuts) {
    ShardMap map =
        ShardMap.even(IntStream.range(0, shards).mapToObj(it -> List.of(10 * it)).toList());
    return assemble(name, loss, map, errands, cuts)
        .patience(30_000)
        .finishes(
            "each slot has one owner, no key is locked, and every vote is forgotten",
            view -> !world(view).hasLostData() || hasRecovered(view));
  }

  private static Check assemble(
      String name, Loss loss, ShardMap map, List<ShardWorkItem> errands, Integer... cuts) {

    List<ShardMap.Owner> children =
        IntStream.range(0, cuts.length)
            .mapToObj(
                it -> new ShardMap.Owner(FIRST_CHILD + it, List.of(50 + it), ShardMap.FOUNDING))
            .toList();
    List<ShardMap.Owner> shards = Stream.concat(map.owners().stream(), children.stream()).toList();
    var addresses = new ArrayList<Ref<?>>();
    addresses.add(Resharding.DIRECTOR.at(RecoveryEnvironment.OPERATORS_NODE));
    addresses.add(Reconciliation.RECONCILER.at(RecoveryEnvironment.OPERATORS_NODE));
    if (loss == Loss.WITH_A_FENCE) {
      addresses.add(FenceOperator.CLIENT);
    }
    shards.forEach(
        it -> it.nodes().forEach(node -> addresses.add(Table.REPLICA.at(node, it.name()))));
    var opening = new TreeMap<Integer, TableContents>();
    map.ranges()
        .forEach(range -> opening.put(range.owner().shard(), openingOf(range.slots(), loss)));
    Piece participants =
        shards.stream()
            .map(shard -> ParticipantPieces.reconciled(map, shard, ParticipantPieces.ROOMY))
            .reduce(Piece::and)
            .orElseThrow();
    Piece surroundings =
        Piece.model("forced recovery")
            .share(
                () ->
                    new RecoveryEnvironment(
                        map,
                        opening,
                        children,
                        List.of(cuts),
                        loss,
                        loss == Loss.WITH_A_LISTED_ID
                            ? List.of(ShardWorkloads.DATED_ID)
                            : List.of()),
                addresses)
            .and(ShardPieces.anyCoordinator(COORDINATORS_NODE, map, errands, PERSISTENT));
    Integer[] nodes = shards.stream().flatMap(it -> it.nodes().stream()).toArray(Integer[]::new);
    return Check.named("participant.recovery." + name)
        .of(
            loss == Loss.NEVER
                ? ShardPieces.promising(participants, ShardWorkloads.OPENING)
                : participants)
        .within(surroundings)
        .faults(Faults.lossy().crashing(Crash.INTACT_DISK).onNodes(nodes))
        .invariant(
            "no shard serves slots that its topology gives to another",
            view -> view.all(Participant.class).stream().allMatch(RecoveryChecks::keepsToTopology));
  }

  private static TableContents openingOf(SlotRange slots, Loss loss) {
    var cells = new TreeMap<>(ShardWorkloads.OPENING);
    cells.keySet().removeIf(key -> !slots.contains(Slots.of(key)));
    var rows = Participant.rowsOf(cells);
    if (loss == Loss.WITH_A_FENCE) {
      rows.putAll(FenceOperator.oldRows(slots));
    }
    return TableContents.of(rows);
  }

  /** A child has its slots before the topology says so, and they then lie in its parent's range. */
  private static boolean keepsToTopology(Participant participant) {
    return participant.servedSlots().stream()
        .allMatch(slots -> participant.map().rangeOf(slots.first()).last() >= slots.last());
  }

  private static boolean hasRecovered(View view) {
    RecoveryEnvironment world = world(view);
    return world.isAtRest()
        && world.topology().ranges().stream().allMatch(range -> isServedWhole(range, view))
        && ShardStates.serving(view) == world.topology().ranges().size()
        && Stream.of(
                ShardRow.Prepared.class,
                ShardRow.VoteRecord.class,
                CommittedYes.class,
                ShardRow.VotePack.class,
                ShardRow.FinalSplitChunk.class)
            .allMatch(type -> world.values(type).findAny().isEmpty());
  }

  /** The owner serves exactly these slots, has no rows of others, and knows what it has. */
  private static boolean isServedWhole(ShardMap.Range range, View view) {
    RecoveryEnvironment world = world(view);
    int shard = range.owner().shard();
    Participant leader =
        view.at(Shard.at(range.owner().nodes().getFirst(), shard), Participant.class);
    List<Disk.Row> rows = world.rowsOf(shard);
    var cells = world.valuesOf(shard, ShardRow.Data.class).map(ShardRow.Data::cell).toList();
    long earliestMillis =
        world
            .valuesOf(shard, ShardRow.EarliestExpiry.class)
            .mapToLong(it -> it.atMillis())
            .findAny()
            .orElse(Expiry.NEVER);
    return leader.servedSlots().equals(Optional.of(range.slots()))
        && cells.stream().allMatch(cell -> cell.endMillis() >= earliestMillis)
        && world.valuesOf(shard, ShardRow.Due.class).count()
            >= cells.stream().filter(cell -> cell.expiry().isPresent()).count()
        && rows.stream()
            .allMatch(row -> Participant.slotOf(row).stream().allMatch(range.slots()::contains))
        && world.valuesOf(shard, ShardRow.KeyCount.class).mapToLong(ShardRow.KeyCount::keys).sum()
            == cells.stream().filter(versionedValue -> versionedValue.isPresent()).count()
        && world.valuesOf(shard, ShardRow.LargeValue.class).count()
            >= cells.stream().filter(versionedValue -> versionedValue.isOutline()).count();
  }

  private static boolean nothingIsRepaired(View view) {
    var progress = world(view).progress();
    return progress.repairs().isEmpty() && progress.decisions().isEmpty();
  }

  /** So the seal that an inspection carries never raises one. */
  private static boolean sealsAreInPlace(View view) {
    RecoveryEnvironment world = world(view);
    return world.topology().owners().stream()
        .map(owner -> world.valuesOf(owner.shard(), ShardRow.Watermarks.class))
        .allMatch(marks -> marks.mapToLong(it -> it.sealedBelow()).sum() >= world.forgottenBelow());
  }

  private static RecoveryEnvironment world(View view) {
    return view.only(RecoveryEnvironment.class);
  }
}
