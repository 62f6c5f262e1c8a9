package dev.piecewise.store.contracts.table.model;

import dev.piecewise.machine.Actions;
import dev.piecewise.machine.ModelContext;
import dev.piecewise.machine.Require;
import dev.piecewise.machine.UnexpectedInput;
import dev.piecewise.store.contracts.table.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * One leadership in the {@link TableModel}: the table as its client sees it, and the answers owed.
 */
final class ModelLeadership {
  enum Standing {
    /** No later leadership has begun, so whatever it asks can succeed. */
    NEWEST,
    /** It still answers queries, and what had succeeded before it fell. */
    DEPOSED,
    /** Deposed before it was announced. It answers nothing. */
    FALSE_START
  }

  private Standing standing;
  private TableContents acknowledged;
  private long lastWrite;
  private final List<Table.Write> writes = new ArrayList<>();
  private final List<Table.Query> queries = new ArrayList<>();
  private final List<Table.ConfirmLeadership> confirms = new ArrayList<>();
  private Table.ChangeMembers change;

  ModelLeadership(Standing standing, TableContents tableContents) {
    this.standing = standing;
    this.acknowledged = tableContents;
  }

  boolean isNewest() {
    return standing == Standing.NEWEST;
  }

  TableContents acknowledged() {
    return acknowledged;
  }

  List<Table.Write> unacknowledged() {
    return writes;
  }

  Optional<List<Integer>> wantedMembers() {
    return Optional.ofNullable(change).map(Table.ChangeMembers::members);
  }

  void take(Table.Request request) {
    switch (request) {
      case Table.Write write -> {
        Require.ofSender(write.number() == ++lastWrite, "writes are numbered from 1 without gaps");
        keepIf(isNewest(), writes, write);
      }
      case Table.ConfirmLeadership confirmLeadership ->
          keepIf(isNewest(), confirms, confirmLeadership);
      case Table.Query query -> keepIf(standing != Standing.FALSE_START, queries, query);
      case Table.ChangeMembers latest -> change = latest;
      case Table.KeepLeadership _ -> {}
      case Table.Closed _ -> throw new UnexpectedInput("Closed answers Closing");
    }
  }

  /** Gives way to a later leadership, with only the first {@code landed} open writes committed. */
  void depose(int landed) {
    standing = Standing.DEPOSED;
    writes.subList(landed, writes.size()).clear();
  }

  /** Offers the answers that are owed. A deposed leadership may end without giving them. */
  void offer(String who, Actions actions, BiConsumer<ModelContext, Table.Reply> reply) {
    BiConsumer<String, Consumer<ModelContext>> answers = isNewest() ? actions::will : actions::may;
    if (!writes.isEmpty()) {
      answers.accept(who + " acknowledges a write", step -> reply.accept(step, acknowledge()));
    }
    if (!queries.isEmpty()) {
      answers.accept(who + " answers a query", step -> reply.accept(step, answer()));
    }
    if (!confirms.isEmpty()) {
      answers.accept(
          who + " confirms", step -> reply.accept(step, confirm(step.choose(confirms.size()))));
    }
    if (change != null) {
      answers.accept(who + " changes members", step -> reply.accept(step, changeMembers()));
    }
  }

  private Table.Reply acknowledge() {
    Table.Write write = writes.removeFirst();
    acknowledged = acknowledged.after(write.changes());
    return new Table.Written(write.leadership(), write.number());
  }

  private Table.Reply answer() {
    Table.Query query = queries.removeFirst();
    return new Table.Rows(query.leadership(), query.id(), acknowledged.answer(query));
  }

  private Table.Reply confirm(int index) {
    Table.ConfirmLeadership confirmLeadership = confirms.get(index);
    confirms.subList(0, index + 1).clear();
    return new Table.LeadershipConfirmed(
        confirmLeadership.leadership(), confirmLeadership.number());
  }

  private Table.Reply changeMembers() {
    var changed = new Table.MembersChanged(change.leadership(), change.members(), change.epoch());
    change = null;
    return changed;
  }

  private static <R> void keepIf(boolean answerable, List<R> owed, R request) {
    if (answerable) {
      owed.add(request);
    }
  }
}
