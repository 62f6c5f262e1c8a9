package dev.piecewise.store.participant;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.shard.Cursors;
import dev.piecewise.store.contracts.shard.Fellow;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.table.Table;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** A leader, from the table's word that it leads until the table's word that it does not. */
final class Reign {
  private final Desk desk;
  private final Decisions decisions;
  private final Forgetting forgetting;
  private final Voting voting;
  private final Surveys surveys;
  private final Duration patrolPeriod;

  /** Empty if ids are kept for ever. */
  private final Optional<Aging> aging;

  private boolean undecidedScanned;
  private int recoveriesLeft;
  private boolean batchesDue;
  private boolean patrolDue;

  Reign(Desk desk, Settings settings) {
    this.desk = desk;
    int pageRows = settings.limits().pageRows();
    decisions = new Decisions(desk, settings.patience());
    forgetting = new Forgetting(desk, decisions, settings.forgettingPeriod());
    voting = new Voting(desk, decisions, forgetting, settings.patience());
    surveys = new Surveys(desk, decisions, pageRows);
    aging = settings.retention().map(it -> new Aging(desk, it, pageRows));
    patrolPeriod = settings.patience().patrol();
  }

  void begin(Context context) {
    Ref<Table.Request> table = context.self(Table.REPLICA);
    var summary = List.of(RowKeys.WATERMARKS, RowKeys.GENERATION, RowKeys.CENSUS);
    context.send(table, new Table.Read(desk.reign, Question.SUMMARY.id(), summary));
    context.send(
        table,
        new Table.Scan(
            desk.reign,
            Question.UNDECIDED.id(),
            RowKeys.UNDECIDED_FROM,
            RowKeys.UNDECIDED_TO,
            Integer.MAX_VALUE));
  }

  /** Whether every lock that earlier leaders granted is held again. Requests must wait for it. */
  boolean isServing() {
    return undecidedScanned && recoveriesLeft == 0;
  }

  Participant.Status status() {
    return new Participant.Status(
        isServing(), decisions.undecided().size(), decisions.inDoubt(), voting.waiters());
  }

  void take(Shard.Request request, Context context) {
    switch (request) {
      case Shard.Prepare prepare -> admit(Ticket.of(prepare), context);
      case Shard.Read read -> admit(Ticket.of(read), context);
      case Shard.Decide decide -> {
        voting.abandon(decide.attempt());
        decisions.decide(decide.attempt(), decide.commit(), context);
      }
      case Shard.Withdraw(var attempt, int slot, var client) -> {
        if (accepts(client, desk.owns(slot), desk.admission.hasRoomToResolve(), context)) {
          start(new Task.Challenge(attempt, slot, true, client), context);
        }
      }
      case Shard.Scan scan ->
          survey(scan, scan.client(), desk.owns(Cursors.slotOf(scan.cursor())), context);
      case Shard.Count count -> survey(count, count.client(), true, context);
      case Shard.Probe(var client) -> {
        int node = context.self().node();
        context.send(client, new Shard.Leader(desk.shard, node, node));
      }
    }
    moveOn(context);
  }

  void take(Fellow.Message message, Context context) {
    switch (message) {
      case Fellow.Resolve(var attempt, int slot, boolean insists, var asker) -> {
        if (desk.owns(slot) && desk.admission.hasRoomToResolve()) {
          start(new Task.Challenge(attempt, slot, insists, asker), context);
        }
      }
      case Fellow.Seal seal -> {
        if (desk.admission.hasRoomToResolve()) {
          forgetting.asked(seal);
        }
      }
      case Fellow.Resolved resolved -> decisions.heard(resolved, context);
      case Fellow.Settled settled -> forgetting.heard(settled);
    }
    moveOn(context);
  }

  void written(long number, Context context) {
    desk.workspace.written(number, desk.outbox.written(number, context));
    desk.bodies.advance(context);
  }

  void confirmed(long number, Context context) {
    desk.outbox.confirmed(number, context);
    desk.bodies.advance(context);
  }

  void found(Question question, List<Disk.Row> rows, Context context) {
    switch (question) {
      case SUMMARY -> recoverSummary(rows);
      case UNDECIDED -> recoverUndecided(rows, context);
      case LOAD -> desk.workspace.loaded(rows).forEach(task -> runOrFetch(task, context));
      case BODIES -> desk.bodies.fetched(rows, context).forEach(task -> run(task, context));
      case SCAN -> surveys.scanned(rows, context);
      case SWEEP -> start(aging.orElseThrow().sift(rows, context), context);
    }
    moveOn(context);
  }

  void remind(Reminder reminder, Context context) {
    switch (reminder) {
      case SEND_BATCHES -> sendBatches(context);
      case PATROL -> patrol(context);
      case FORGET_VOTES -> forgetting.periodEnded(context);
      case GROW_OLDER -> aging.orElseThrow().growOlder(context);
      case SWEEP -> aging.orElseThrow().askForPage(context);
    }
    moveOn(context);
  }

  private void admit(Ticket ticket, Context context) {
    boolean owned = true;
    for (Need need : ticket.needs) {
      owned &= desk.owns(RowKeys.slotIn(need.row()));
    }
    if (accepts(ticket.client, owned, desk.admission.hasRoomForNewWork(), context)) {
      desk.admission.begin(ticket);
      voting.expect(ticket);
      start(ticket, context);
    }
  }

  private void survey(
      Shard.Request request, Ref<Shard.Reply> client, boolean owned, Context context) {
    if (accepts(client, owned, surveys.hasRoom() && desk.admission.hasRoomForNewWork(), context)) {
      surveys.add(request);
    }
  }

  private boolean accepts(Ref<Shard.Reply> client, boolean owned, boolean room, Context context) {
    if (!owned) {
      context.send(client, new Shard.NotOwner(desk.shard, desk.map.epoch()));
    } else if (!room) {
      context.mark("overloaded");
      context.send(client, new Shard.Overloaded(desk.shard));
    }
    return owned && room;
  }

  private void start(Task task, Context context) {
    if (desk.workspace.enter(task)) {
      runOrFetch(task, context);
    }
  }

  private void runOrFetch(Task task, Context context) {
    boolean onlyAnswered = task instanceof Ticket ticket && !voting.mayNeedVote(ticket);
    if (onlyAnswered || !desk.bodies.enqueue(task)) {
      run(task, context);
    }
  }

  private void run(Task task, Context context) {
    switch (task) {
      case Ticket ticket -> voting.consider(ticket, context);
      case Task.Challenge challenge -> voting.challenge(challenge, context);
      case Task.Expiry expiry -> aging.orElseThrow().expire(expiry, context);
      case Task.Recovery recovery -> {
        decisions.recover(recovery, context);
        recoveriesLeft--;
      }
    }
  }

  private void recoverSummary(List<Disk.Row> rows) {
    for (Disk.Row row : rows) {
      if (row.value() instanceof Stored.Watermarks watermarks) {
        forgetting.recover(watermarks);
      } else if (row.value() instanceof Stored.Generation generation) {
        desk.keyspace.recover(generation);
      } else {
        desk.keyspace.recover((Stored.Census) row.value());
      }
    }
  }

  private void recoverUndecided(List<Disk.Row> rows, Context context) {
    undecidedScanned = true;
    recoveriesLeft = rows.size();
    for (Disk.Row row : rows) {
      var undecided = (Stored.Undecided) row.value();
      Ticket ticket = Ticket.of(undecided);
      desk.admission.begin(ticket);
      start(new Task.Recovery(ticket, undecided, RowKeys.seatIn(row.key())), context);
    }
  }

  private void sendBatches(Context context) {
    batchesDue = false;
    if (desk.workspace.hasRowsToLoad()) {
      desk.workspace.askTable(context);
    }
    if (desk.outbox.isUrgent()) {
      desk.outbox.flush(context);
    }
  }

  private void patrol(Context context) {
    patrolDue = false;
    decisions.patrol(context);
    voting.patrol(context);
    if (desk.outbox.hasUnsentChanges()) {
      desk.outbox.flush(context);
    }
  }

  /**
   * Follows every input: lets go whoever may go now, and sets the timers that there is work for.
   */
  private void moveOn(Context context) {
    voting.advance(context);
    surveys.advance(context);
    desk.bodies.advance(context);
    // Nothing may be forgotten before all that is undecided is known.
    if (isServing()) {
      forgetting.keepTime(context);
      aging.ifPresent(it -> it.keepTime(context));
    }
    if (!batchesDue && (desk.workspace.hasRowsToLoad() || desk.outbox.isUrgent())) {
      batchesDue = true;
      context.soon(Reminder.SEND_BATCHES);
    }
    boolean unhurriedChanges = desk.outbox.hasUnsentChanges() && !desk.outbox.isUrgent();
    if (!patrolDue
        && (unhurriedChanges || voting.waiters() > 0 || !decisions.undecided().isEmpty())) {
      patrolDue = true;
      context.setTimer(Reminder.PATROL, patrolPeriod);
    }
  }
}
