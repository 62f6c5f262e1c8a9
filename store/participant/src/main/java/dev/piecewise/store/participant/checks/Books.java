package dev.piecewise.store.participant.checks;

import dev.piecewise.checker.View;
import dev.piecewise.machine.Disk;
import dev.piecewise.store.contracts.ops.Cell;
import dev.piecewise.store.contracts.ops.Meaning;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.table.model.TableModel;
import dev.piecewise.store.participant.Participant;
import dev.piecewise.store.participant.Stored;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** What the checks ask of the real shards' tables and leaders. */
public final class Books {
  private Books() {}

  static boolean noneOverdrawn(View view) {
    return balances(cells(view)).allMatch(balance -> balance >= 0);
  }

  /** Fails if an attempt was applied on one shard and not on another, or twice. */
  static boolean moneyIsConserved(View view) {
    return rows(view, Stored.Undecided.class).findAny().isPresent()
        || rows(view, Stored.Bequest.class).findAny().isPresent()
        || balances(cells(view)).sum() == balances(Workloads.OPENING.values().stream()).sum();
  }

  /** Fails if a large value is missing or left behind. */
  static boolean bodiesMatchOutlines(View view) {
    List<Integer> bodies = rows(view, Stored.Body.class).map(it -> it.value().length()).toList();
    return cells(view).filter(Cell::isOutline).map(Cell::length).toList().equals(bodies);
  }

  /** Timers would end such a wait, so that no progress check can see it. */
  public static boolean nobodyWaitsForNothing(View view) {
    return view.all(Participant.class).stream()
        .map(Participant::status)
        .allMatch(status -> status.waiting() == 0 || status.undecided() > 0);
  }

  static boolean noKeyIsLocked(View view) {
    return isQuiet(view)
        && rows(view, Stored.Undecided.class).findAny().isEmpty()
        && view.all(Participant.class).stream().allMatch(it -> it.status().undecided() == 0);
  }

  static boolean everyVoteIsForgotten(View view) {
    return isQuiet(view) && rows(view, Stored.Cast.class).findAny().isEmpty();
  }

  /** The table has to agree: a participant also serves while the news is on its way to it. */
  static boolean twoServeOneShard(View view) {
    return view.all(Participant.class).stream().filter(it -> it.status().serving()).count()
            > view.all(TableModel.class).size()
        && view.all(TableModel.class).stream().anyMatch(table -> table.claimants() > 1);
  }

  /** Whether the first two replicas of the first shard each have an undecided attempt. */
  static boolean twoReplicasHoldKeys(View view) {
    return Stream.of(0, 1)
        .map(node -> view.at(Shard.at(node, 0), Participant.class))
        .allMatch(replica -> replica != null && replica.status().undecided() > 0);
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
        .mapToLong(value -> value instanceof Stored.Generation it ? it.number() : 0)
        .max()
        .orElse(0);
  }

  private static boolean isQuiet(View view) {
    return view.inFlight() == 0
        && view.all(TableModel.class).stream().allMatch(table -> table.open().isEmpty());
  }

  private static Stream<Cell> cells(View view) {
    return rows(view, Stored.Data.class).map(Stored.Data::cell);
  }

  private static LongStream balances(Stream<Cell> cells) {
    return cells.mapToLong(cell -> Meaning.number(cell).orElseThrow());
  }

  /** A child's rows count from when it has its slots, which is when it gets a census. */
  private static <T> Stream<T> rows(View view, Class<T> type) {
    return view.all(TableModel.class).stream()
        .map(table -> table.committed().rows())
        .filter(rows -> rows.stream().anyMatch(row -> row.value() instanceof Stored.Census))
        .flatMap(List::stream)
        .map(Disk.Row::value)
        .filter(type::isInstance)
        .map(type::cast);
  }
}
