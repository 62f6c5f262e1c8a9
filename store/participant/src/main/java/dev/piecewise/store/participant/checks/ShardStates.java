package dev.piecewise.store.participant.checks;

import dev.piecewise.checker.View;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.store.contracts.ops.OpEvaluator;
import dev.piecewise.store.contracts.ops.TransactionIds;
import dev.piecewise.store.contracts.ops.VersionedValue;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.contracts.table.Table;
import dev.piecewise.store.contracts.table.model.TableContents;
import dev.piecewise.store.contracts.table.model.TableModel;
import dev.piecewise.store.participant.CommittedYes;
import dev.piecewise.store.participant.Participant;
import dev.piecewise.store.participant.RowKeys;
import dev.piecewise.store.participant.ShardRow;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** What the checks ask of the real shards' tables and leaders. */
public final class ShardStates {
  private ShardStates() {}

  static boolean noneOverdrawn(View view) {
    return balances(cells(view)).allMatch(balance -> balance >= 0);
  }

  static boolean atMostOneCoinIsDeposited(View view) {
    return balances(cells(view)).sum() <= openingSum() + 1;
  }

  /** Fails if an attempt was applied on one shard and not on another, or twice. */
  static boolean moneyIsConserved(View view) {
    List<Object> values = new ArrayList<>();
    view.all(TableModel.class).forEach(table -> values.addAll(holdings(table, view)));
    Stream<VersionedValue> cells =
        only(ShardRow.Data.class, values.stream()).map(ShardRow.Data::cell);
    return values.stream().anyMatch(ShardRow.Prepared.class::isInstance)
        || balances(cells).sum() == openingSum();
  }

  private static long openingSum() {
    return balances(new TreeMap<>(ShardWorkloads.OPENING).values().stream()).sum();
  }

  /**
   * The values that a table answers for. Slots that are on their way count with the parent until
   * the child has them, as they will be then: the child's copy, and on it the last chunk.
   */
  private static List<Object> holdings(TableModel table, View view) {
    if (!hasSlots(table)) {
      return List.of();
    }
    Optional<ShardRow.FinalSplitChunk> bequest =
        only(ShardRow.FinalSplitChunk.class, values(table)).findAny();
    if (bequest.isEmpty()) {
      return values(table).toList();
    }
    ShardMap.Range gift =
        only(ShardRow.OwnershipRecord.class, values(table))
            .findAny()
            .orElseThrow()
            .gifts()
            .getLast();
    var holdings = new ArrayList<>();
    for (Disk.Row row : CommittedYes.resolve(table.committed().rows())) {
      if (Participant.slotOf(row).stream().noneMatch(gift.slots()::contains)) {
        holdings.add(row.value());
      }
    }
    for (TableModel child : view.all(TableModel.class)) {
      if (child.name().equals(gift.owner().name()) && !hasSlots(child)) {
        child
            .committed()
            .after(bequest.get().changes())
            .rows()
            .forEach(it -> holdings.add(it.value()));
      }
    }
    return holdings;
  }

  static boolean aRowIsMarked(View view) {
    return view.all(TableModel.class).stream()
        .flatMap(ShardStates::values)
        .anyMatch(ShardRow.DirtyMarker.class::isInstance);
  }

  /** Fails if a large value is missing or left behind. */
  static boolean bodiesMatchOutlines(View view) {
    List<Integer> bodies =
        rows(view, ShardRow.LargeValue.class).map(it -> it.value().length()).toList();
    return cells(view)
        .filter(VersionedValue::isOutline)
        .map(VersionedValue::length)
        .toList()
        .equals(bodies);
  }

  /** Timers would end such a wait, so that no progress check can see it. */
  public static boolean nobodyWaitsForNothing(View view) {
    return view.all(Participant.class).stream()
        .allMatch(
            it ->
                it.status().undecided() > 0
                    || it.status().waiting() == it.waitersBehindReservations());
  }

  static boolean noKeyIsLocked(View view) {
    return isQuiet(view)
        && rows(view, ShardRow.Prepared.class).findAny().isEmpty()
        && view.all(Participant.class).stream().allMatch(it -> it.status().undecided() == 0);
  }

  static boolean leadersAreAtRest(View view) {
    List<Participant> all = view.all(Participant.class);
    return all.stream().allMatch(Participant::isAtRest)
        && all.stream().filter(it -> it.status().serving()).count()
            == view.all(TableModel.class).stream().filter(ShardStates::hasSlots).count();
  }

  static boolean everyIdAndDeletionIsForgotten(View view) {
    return noKeyIsLocked(view)
        && rows(view, ShardRow.OutcomeRecord.class).findAny().isEmpty()
        && rows(view, ShardRow.Tombstone.class).findAny().isEmpty()
        && cells(view).allMatch(VersionedValue::isPresent);
  }

  /** A model may grow older at any time, so to a refinement check no forgetting is too early. */
  static boolean idsAreKeptLongEnough(View view) {
    for (TableModel table : view.all(TableModel.class)) {
      TableContents before = table.committed();
      for (Table.Write write : table.open()) {
        TableContents after = before.after(write.changes());
        long now = generationOf(after);
        List<Bytes> kept = after.rows().stream().map(Disk.Row::key).toList();
        for (Disk.Row row : before.rows()) {
          if (row.value() instanceof ShardRow.OutcomeRecord id
              && !kept.contains(row.key())
              && (!TransactionIds.isDated(RowKeys.keyIn(row.key()))
                  || now <= id.generation() + ParticipantPieces.GENERATIONS_KEPT)) {
            return false;
          }
        }
        before = after;
      }
    }
    return true;
  }

  /** Whether every shard still accepts a new id with the workloads' deadline. */
  static boolean deadlineIsOpen(View view) {
    return rows(view, ShardRow.Generation.class)
        .allMatch(it -> it.expiredBelowMillis() <= ShardWorkloads.DEADLINE_MILLIS);
  }

  private static long generationOf(TableContents tableContents) {
    return only(ShardRow.Generation.class, tableContents.rows().stream().map(Disk.Row::value))
        .mapToLong(ShardRow.Generation::number)
        .sum();
  }

  static boolean everyVoteIsForgotten(View view) {
    return isQuiet(view)
        && Stream.of(
                ShardRow.VoteRecord.class,
                ShardRow.AbridgedVote.class,
                ShardRow.Prepared.class,
                CommittedYes.class,
                ShardRow.VotePack.class)
            .allMatch(type -> rows(view, type).findAny().isEmpty());
  }

  /** The table has to agree: a participant also serves while the news is on its way to it. */
  static boolean twoServeOneShard(View view) {
    return serving(view) > view.all(TableModel.class).size()
        && view.all(TableModel.class).stream().anyMatch(table -> table.claimants() > 1);
  }

  /** Whether the first two replicas of the first shard each have an undecided attempt. */
  static boolean twoReplicasHoldKeys(View view) {
    return Stream.of(0, 1)
        .map(node -> view.at(Shard.at(node, 0), Participant.class))
        .allMatch(replica -> replica != null && replica.status().undecided() > 0);
  }

  static long serving(View view) {
    return view.all(Participant.class).stream().filter(it -> it.status().serving()).count();
  }

  /** On the first shard, where both attempts add to the read's key. */
  static boolean aReadWaitsBehindTwo(View view) {
    Participant.Status status = view.at(Shard.at(0, 0), Participant.class).status();
    return status.waiting() == 1 && status.undecided() == 2;
  }

  static int mostUndecided(View view) {
    return view.all(Participant.class).stream()
        .mapToInt(participant -> participant.status().undecided())
        .max()
        .orElse(0);
  }

  /** The latest generation that any leader has asked its table to write. */
  static long generation(View view) {
    Stream<Object> open =
        view.all(TableModel.class).stream()
            .flatMap(table -> table.open().stream())
            .flatMap(write -> write.changes().stream())
            .flatMap(change -> change instanceof Disk.Put put ? Stream.of(put.value()) : null);
    return Stream.concat(open, rows(view, Object.class))
        .mapToLong(value -> value instanceof ShardRow.Generation it ? it.number() : 0)
        .max()
        .orElse(0);
  }

  private static boolean isQuiet(View view) {
    return view.inFlight() == 0
        && view.all(TableModel.class).stream().allMatch(table -> table.open().isEmpty());
  }

  private static Stream<VersionedValue> cells(View view) {
    return rows(view, ShardRow.Data.class).map(ShardRow.Data::cell);
  }

  private static LongStream balances(Stream<VersionedValue> cells) {
    return cells.mapToLong(versionedValue -> OpEvaluator.number(versionedValue).orElseThrow());
  }

  private static <T> Stream<T> rows(View view, Class<T> type) {
    return only(
        type,
        view.all(TableModel.class).stream()
            .filter(ShardStates::hasSlots)
            .flatMap(ShardStates::values));
  }

  /** A child gets a census with its slots. Until then its rows are an unfinished copy. */
  static boolean hasSlots(TableModel table) {
    return values(table).anyMatch(ShardRow.KeyCount.class::isInstance);
  }

  private static Stream<Object> values(TableModel table) {
    return CommittedYes.resolve(table.committed().rows()).stream().map(Disk.Row::value);
  }

  private static <T> Stream<T> only(Class<T> type, Stream<Object> values) {
    return values.filter(type::isInstance).map(type::cast);
  }
}
