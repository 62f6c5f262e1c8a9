package dev.piecewise.store.participant.checks;

import dev.piecewise.checker.View;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.ops.TransactionIds;
import dev.piecewise.store.contracts.ops.VersionedValue;
import dev.piecewise.store.contracts.shard.Resharding;
import dev.piecewise.store.contracts.shard.SlotRange;
import dev.piecewise.store.contracts.shard.model.AnyDirectory;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.contracts.table.model.TableModel;
import dev.piecewise.store.participant.CommittedYes;
import dev.piecewise.store.participant.Participant;
import dev.piecewise.store.participant.RowKeys;
import dev.piecewise.store.participant.ShardRow;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** What the checks ask about who owns which slots. It goes by the committed tables alone. */
record OwnershipStates(ShardMap founding) {
  /** A slot that is given up has no owner until the child has logged it, and never has two. */
  boolean oneOwnerEach(View view) {
    List<SlotRange> owned = new ArrayList<>();
    List<SlotRange> bequeathed = new ArrayList<>();
    for (TableModel table : view.all(TableModel.class)) {
      slotsOf(table).ifPresent(owned::add);
      if (rowOf(table, ShardRow.FinalSplitChunk.class).isPresent()) {
        bequeathed.add(
            rowOf(table, ShardRow.OwnershipRecord.class).orElseThrow().gifts().getLast().slots());
      }
    }
    return Stream.of(owned, bequeathed)
        .flatMap(List::stream)
        .flatMap(slotRange -> Stream.of(slotRange.first(), slotRange.last() + 1))
        .filter(slot -> isReal(slot, view))
        .allMatch(
            slot ->
                holders(owned, slot) == 1
                    || (holders(owned, slot) == 0 && holders(bequeathed, slot) == 1));
  }

  /** Once a split is over, each side has only the rows of its own slots. */
  boolean nothingIsLeftBehind(View view) {
    return view.all(TableModel.class).stream()
        .filter(
            table ->
                slotsOf(table).isPresent()
                    && rowOf(table, ShardRow.FinalSplitChunk.class).isEmpty())
        .allMatch(table -> ownRows(table).count() == table.committed().rows().size());
  }

  /** The directory erases such a child. */
  boolean noChildOwnsWhatWasCalledOff(View view) {
    List<String> erased =
        view.only(AnyDirectory.class).answeredWith(Resharding.SplitCancelled.class).stream()
            .map(change -> ((AnyDirectory.Split) change).child().name())
            .toList();
    return view.all(TableModel.class).stream()
        .noneMatch(table -> erased.contains(table.name()) && slotsOf(table).isPresent());
  }

  boolean keysAreCounted(View view) {
    return view.all(TableModel.class).stream()
        .filter(table -> slotsOf(table).isPresent())
        .allMatch(
            table ->
                rowOf(table, ShardRow.KeyCount.class)
                    .orElseThrow()
                    .equals(new ShardRow.KeyCount(keysIn(table), undatedIdsIn(table))));
  }

  /** For ids whose parts all have keys on every side of the first shard's splits. */
  boolean everySideKnowsEachId(View view) {
    SlotRange lineage = founding.ranges().getFirst().slots();
    List<TableModel> sides =
        view.all(TableModel.class).stream()
            .filter(table -> slotsOf(table).filter(it -> lineage.contains(it.first())).isPresent())
            .toList();
    return sides.stream()
        .flatMap(this::ownRows)
        .filter(row -> RowKeys.isId(row.key()))
        .map(row -> RowKeys.keyIn(row.key()))
        .allMatch(id -> sides.stream().allMatch(side -> idsOfPartsIn(side).anyMatch(id::equals)));
  }

  /** Those in its history, and those that it has yet to decide. */
  private static Stream<Bytes> idsOfPartsIn(TableModel table) {
    return CommittedYes.resolve(table.committed().rows()).stream()
        .flatMap(
            row ->
                row.value() instanceof ShardRow.Prepared held
                    ? held.part().claim().stream().map(it -> it.id())
                    : ShardRow.historyIn(row.value()).stream().map(ShardRow.CommittedPart::id));
  }

  private long undatedIdsIn(TableModel table) {
    return ownRows(table)
        .filter(row -> RowKeys.isId(row.key()) && !TransactionIds.isDated(RowKeys.keyIn(row.key())))
        .count();
  }

  private long keysIn(TableModel table) {
    return ownRows(table)
        .filter(
            row ->
                row.value() instanceof ShardRow.Data(VersionedValue versionedValue)
                    && versionedValue.isPresent())
        .count();
  }

  private Stream<Disk.Row> ownRows(TableModel table) {
    SlotRange slots = slotsOf(table).orElseThrow();
    return table.committed().rows().stream()
        .filter(row -> slots.contains(Participant.slotOf(row).orElse(slots.first())));
  }

  /** Whether the slot's lineage has tables in this check, and is not just a model. */
  private boolean isReal(int slot, View view) {
    return slot < Slots.COUNT
        && view.all(TableModel.class).stream()
            .anyMatch(table -> table.name().equals(founding.ownerOf(slot).name()));
  }

  private Optional<SlotRange> slotsOf(TableModel table) {
    return rowOf(table, ShardRow.OwnershipRecord.class)
        .map(ShardRow.OwnershipRecord::slots)
        .or(() -> founding.slotsOf(Integer.parseInt(table.name())).stream().findFirst());
  }

  private static long holders(List<SlotRange> spans, int slot) {
    return spans.stream().filter(slotRange -> slotRange.contains(slot)).count();
  }

  private static <T> Optional<T> rowOf(TableModel table, Class<T> type) {
    return table.committed().rows().stream()
        .map(Disk.Row::value)
        .filter(type::isInstance)
        .map(type::cast)
        .findFirst();
  }
}
