package dev.piecewise.store.participant;

import dev.piecewise.machine.BrokenPromise;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.log.Reach;
import dev.piecewise.store.contracts.shard.Age;
import dev.piecewise.store.contracts.shard.Attempt;
import dev.piecewise.store.contracts.shard.Cursors;
import dev.piecewise.store.contracts.shard.Fellow;
import dev.piecewise.store.contracts.shard.Reconciliation;
import dev.piecewise.store.contracts.shard.Resharding;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Span;
import dev.piecewise.store.contracts.shard.Vouching;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.contracts.table.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** A leader, from the table's word that it leads until the table's word that it does not. */
final class Reign {
  private final Desk desk;
  private final Decisions decisions;
  private final Forgetting forgetting;
  private final Thinning thinning;
  private final Voting voting;
  private final Surveys surveys;
  private final Splitting splitting;
  private final Inheriting inheriting;
  private final Moving moving;
  private final ClockQuorum clocks;
  private final Adoption adoption;
  private final OutcomeSearch outcomeSearch;
  private final Frontier frontier = new Frontier();
  private final Stall stall;
  private final Duration patrolPeriod;
  private final List<Bytes> summary = new ArrayList<>(RowKeys.SUMMARY);

  /** Empty if ids are kept for ever. */
  private final Optional<Aging> aging;

  /** Whether the table must be mended before anything is recovered from it. */
  private boolean torn;

  /** See {@link Table.Begins}. */
  private long forcedAt;

  private boolean undecidedScanned;
  private int recoveriesLeft;
  private boolean batchesDue;
  private boolean patrolDue;
  private long latestBirthMillis = Long.MIN_VALUE;

  /** Who has been told of a birth since this one. In a backlog, every prepare is old. */
  private final Set<Ref<Shard.Reply>> toldOfBirth = new HashSet<>();

  private long toldBirthMillis = Long.MIN_VALUE;

  Reign(Desk desk, Settings settings) {
    this.desk = desk;
    int pageRows = settings.limits().pageRows();
    decisions = new Decisions(desk, settings);
    thinning = new Thinning(desk, decisions, settings);
    forgetting = new Forgetting(desk, decisions, thinning, settings);
    voting = new Voting(desk, decisions, forgetting, thinning, settings);
    surveys = new Surveys(desk, decisions, pageRows);
    splitting = new Splitting(desk, voting, decisions, forgetting, thinning, settings);
    inheriting = new Inheriting(desk);
    moving = new Moving(desk);
    clocks = new ClockQuorum(desk.estate, settings.limits().waitersPerKey());
    aging = settings.retention().map(_ -> new Aging(desk, clocks, settings));
    adoption = new Adoption(desk, pageRows);
    outcomeSearch = new OutcomeSearch(desk, pageRows);
    stall = new Stall(desk.outbox, settings.patience());
    patrolPeriod = settings.patience().patrol();
    settings.upkeep().ifPresent(_ -> summary.addAll(RowKeys.UPKEEP));
  }

  void begin(Context context) {
    firstQueries().forEach(query -> context.send(context.self(Table.REPLICA), query));
  }

  void begins(Table.Begins begins) {
    desk.outbox.begins(begins);
    forcedAt = begins.forcedAt();
  }

  void onTorn() {
    torn = true;
  }

  /** Whether it owns slots, and holds every lock again that earlier leaders granted. */
  boolean isServing() {
    return isRecovered() && desk.estate.ownsAny();
  }

  /** Whether it is a child that has yet to take the last parcel of its split. */
  boolean awaitsSlots() {
    return isRecovered() && !desk.estate.ownsAny();
  }

  /** A child's clients learn of it just before it has its slots. They wait for them here. */
  boolean isReadyFor(Object message) {
    boolean needsNoSlots =
        message instanceof Handover.Message
            || message instanceof Vouching.Message
            || message instanceof Reconciliation.Inspect
            || message instanceof Reconciliation.Adopt
            || message instanceof Reconciliation.NoteLoss
            || message instanceof Resharding.Move
            || message instanceof Resharding.Weigh;
    return needsNoSlots ? isRecovered() : isServing();
  }

  void learn(ShardMap news, Context context) {
    desk.estate.learn(news);
    if (isServing() && desk.estate.isFenced()) {
      voting.turnAwayStrays(context);
      moveOn(context);
    }
  }

  Optional<Span> servedSlots() {
    return isServing() ? Optional.of(desk.estate.slots()) : Optional.empty();
  }

  boolean isAtRest() {
    return desk.admission.isAtRest();
  }

  Participant.Status status() {
    return new Participant.Status(
        isServing(),
        decisions.undecided().size(),
        decisions.inDoubt(),
        decisions.orphaned(),
        voting.waiters());
  }

  void take(Shard.Request request, Context context) {
    switch (request) {
      case Shard.Prepare prepare -> admit(Ticket.of(prepare), context);
      case Shard.Dated dated -> admit(Ticket.of(dated), context);
      case Shard.Read read -> admit(Ticket.of(read), context);
      case Shard.Expire expire -> {
        if (desk.keyspace.judge().hasExpired(expire.untilMillis())) {
          admit(Ticket.of(expire.lookup()), context);
        } else {
          clocks.await(expire, context);
          expireDeadlines(context);
        }
      }
      case Shard.CitingDecide(var decide, var cited) -> {
        if (!holdsKeys(decide.attempt())) {
          take(decide, context);
        } else if (desk.vouchers.admits(decide.attempt(), request, cited, context)) {
          cited.forEach(desk.outbox::cite);
          take(decide, context);
        }
      }
      case Shard.Decide decide -> {
        voting.abandon(decide.attempt());
        decisions.dropResults(decide.attempt(), context);
        decisions.decide(decide.attempt(), decide.commit(), context);
      }
      case Shard.Withdraw(var attempt, int slot, var client) -> {
        if (accepts(client, slot, desk.admission.hasRoomToResolve(), context)) {
          start(new Task.Challenge(attempt, slot, true, client, List.of()), context);
        }
      }
      case Shard.Scan scan -> survey(scan, scan.client(), Cursors.slotOf(scan.cursor()), context);
      case Shard.Count count when desk.estate.isFenced() ->
          // The census still includes the keys of the fenced slots.
          accepts(count.client(), count.slot(), false, context);
      case Shard.Count count -> survey(count, count.client(), count.slot(), context);
      case Shard.Probe(var client) -> {
        int node = context.self().node();
        int leader = stall.probed() ? Shard.NO_LEADER : node;
        context.send(client, new Shard.Leader(desk.shard, node, leader));
      }
    }
    moveOn(context);
  }

  void take(Fellow.Message message, Context context) {
    switch (message) {
      case Fellow.Resolve resolve -> resolve(resolve, List.of(), context);
      case Fellow.Appeal(var resolve, var slots) -> resolve(resolve, slots, context);
      case Fellow.Canvass canvass -> {
        if (desk.admission.hasRoomToResolve()) {
          forgetting.asked(canvass);
        }
      }
      case Fellow.Clear clear -> thinning.heard(clear, forgetting.forgottenBelow());
      case Fellow.Seal seal -> {
        if (desk.admission.hasRoomToResolve()) {
          forgetting.asked(seal);
        }
      }
      case Fellow.Resolved resolved -> decisions.heard(resolved, context);
      case Fellow.CitableStance(var resolved, var place) -> {
        if (holdsKeys(resolved.attempt())
            && desk.vouchers.admits(resolved, message, List.of(place), context)) {
          desk.outbox.cite(place);
          decisions.heard(resolved, context);
        }
      }
      case Fellow.Forgotten forgotten -> decisions.heardForgotten(forgotten.attempt(), context);
      case Fellow.Settled settled -> forgetting.heard(settled);
      case Fellow.Rerouted _, Fellow.Relocated _ -> {}
    }
    moveOn(context);
  }

  void take(Resharding.Order order, Context context) {
    if (!desk.admission.hasRoomToResolve()) {
      return;
    }
    switch (order) {
      case Resharding.Move move -> moving.take(move, context);
      case Resharding.Split split -> splitting.take(split, context);
      case Resharding.CallOff off -> splitting.take(off, context);
      case Resharding.Weigh(var director) -> desk.outbox.sendOnceDurable(director, weight(context));
      case Resharding.Chart _ -> {}
    }
    moveOn(context);
  }

  void take(Handover.Message message, Context context) {
    switch (message) {
      case Handover.Receipt receipt -> splitting.take(receipt, context);
      case Handover.Citable citable -> take(citable, context);
      case Handover.Mismatch mismatch -> splitting.take(mismatch, context);
      case Handover.CheckPosition check -> {
        if (desk.admission.hasRoomToResolve()) {
          inheriting.check(check);
        }
      }
      case Handover.Resume resume -> {
        if (!adoption.isUnderWay()) {
          inheriting.resume(resume, context);
        }
      }
      case Handover.Parcel parcel -> {
        if (!adoption.isUnderWay() && inheriting.take(parcel, context)) {
          context.mark("inherited slots");
          recoverAgain(context);
        }
      }
    }
    moveOn(context);
  }

  private void take(Handover.Citable citable, Context context) {
    // A split that can still be called off must not depend on its child.
    if (citable.message() instanceof Handover.Receipt receipt && !splitting.isEndedBy(receipt)) {
      take(receipt, context);
    } else if (desk.vouchers.admits(citable, context)) {
      citable.cited().forEach(desk.outbox::cite);
      take(citable.message(), context);
    }
  }

  void take(Vouching.Question question, Context context) {
    if (desk.admission.hasRoomToResolve()) {
      desk.outbox.sendOnceConfirmed(
          question.notary(),
          new Vouching.Answer(question.incarnation(), question.number(), desk.outbox.origin()));
    }
    moveOn(context);
  }

  /** Returns the messages that have waited for this answer. */
  List<Object> take(Vouching.Vouched answer, Context context) {
    return desk.vouchers.heard(answer, context);
  }

  /** Returns the shards that lack what it has acted on, even if it has yet to log that. */
  List<Integer> doubt(List<Reach> ends) {
    ends.forEach(end -> desk.vouchers.doubt(end.shard()));
    return ends.stream().filter(desk.outbox::citesMoreThan).map(Reach::shard).toList();
  }

  void take(Reconciliation.Order order, Context context) {
    if (!desk.admission.hasRoomToResolve()) {
      return;
    }
    switch (order) {
      case Reconciliation.Inspect inspect -> inspect(inspect, context);
      case Reconciliation.HandOver(var range) -> splitting.handOver(range, context);
      case Reconciliation.Adopt(var slots) -> adoption.begin(slots, context);
      case Reconciliation.NoteLoss(long name) -> desk.keyspace.noteLoss(name, forcedAt);
      case Reconciliation.FindOutcome find -> outcomeSearch.begin(find, context);
      case Reconciliation.ForceDecision(var attempt, boolean commit) -> {
        context.mark(commit ? "was forced to commit" : "was forced to abort");
        decisions.decide(attempt, commit, context);
      }
    }
    moveOn(context);
  }

  void take(ClockPoll.Reading reading, Context context) {
    clocks.heard(reading);
    aging.ifPresent(it -> it.sweepIfDue(context));
    expireDeadlines(context);
    moveOn(context);
  }

  void membersChanged(long epoch, Context context) {
    moving.changed(epoch, context);
  }

  void written(long number, Context context) {
    Map<Bytes, Disk.Change> changes = desk.outbox.written(number, context);
    stall.end();
    desk.telling.written(number, context);
    desk.workspace.written(number, changes.keySet());
    splitting.written(number, changes.values());
    moving.written(number, context);
    moveOn(context);
  }

  void confirmed(long number, Context context) {
    desk.outbox.confirmed(number, context);
    moveOn(context);
  }

  void found(Question question, List<Disk.Row> rows, Context context) {
    switch (question) {
      case SUMMARY -> recoverSummary(rows, context);
      case UNDECIDED -> recoverUndecided(rows, context);
      case LOAD -> desk.workspace.loaded(rows).forEach(task -> runOrFetch(task, context));
      case BODIES -> desk.bodies.fetched(rows, context).forEach(task -> run(task, context));
      case SCAN -> surveys.scanned(rows, context);
      case SWEEP -> start(aging.orElseThrow().sift(rows, context), context);
      case VOTES -> thinning.scanned(rows, forgetting.forgottenBelow(), context);
      case COPY -> splitting.scanned(rows, context);
      case OUTCOMES -> outcomeSearch.scanned(rows, context);
      case ADOPTION -> {
        if (adoption.found(rows, context)) {
          recoverAgain(context);
        }
      }
    }
    moveOn(context);
  }

  void remind(Reminder reminder, Context context) {
    switch (reminder) {
      case SEND_BATCHES -> sendBatches(context);
      case PATROL -> patrol(context);
      case FORGET_VOTES -> forgetting.stepEnded(context);
      case GROW_OLDER -> growOlder(context);
      case SWEEP -> aging.orElseThrow().askForPage(context);
      case COPY_PAGE -> splitting.askForPage(context);
      case RESEND_PARCEL -> splitting.overdue(context);
    }
    moveOn(context);
  }

  void suspect(int coordinator, Context context) {
    decisions.suspect(coordinator, context);
    moveOn(context);
  }

  void end(Context context) {
    List.of(Reminder.values()).forEach(context::cancel);
    decisions.watch(Set.of(), context);
  }

  /** If not, nothing that is said of the attempt changes the table. */
  private boolean holdsKeys(Attempt attempt) {
    return decisions.undecided().contains(attempt);
  }

  private void resolve(Fellow.Resolve it, List<Integer> slots, Context context) {
    if (desk.admission.hasRoomToResolve()) {
      start(new Task.Challenge(it.attempt(), it.slot(), it.insists(), it.asker(), slots), context);
    }
  }

  /**
   * Newcomers from a clock that lags would pass the waiters from any other, without end. Ages
   * matter only on keys that someone else holds or waits for.
   */
  private void compareBirth(Ticket ticket, Context context) {
    if (ticket.spansShards()) {
      long born = ticket.rank.age().bornMillis();
      latestBirthMillis = Math.max(latestBirthMillis, born);
      if (latestBirthMillis > toldBirthMillis + Age.TOLERANCE_MILLIS) {
        toldBirthMillis = latestBirthMillis;
        toldOfBirth.clear();
      }
      if (latestBirthMillis - born > Age.TOLERANCE_MILLIS
          && ticket.rows().stream().anyMatch(desk.locks::isInUse)
          && toldOfBirth.add(ticket.client)) {
        context.send(ticket.client, new Shard.LatestBirth(latestBirthMillis));
      }
    }
  }

  private void admit(Ticket ticket, Context context) {
    compareBirth(ticket, context);
    boolean room =
        desk.admission.hasRoomFor(ticket, context) && (ticket.isRead() || !splitting.isBehind());
    if (accepts(ticket.client, RowKeys.slotIn(ticket.rows().getFirst()), room, context)) {
      desk.admission.begin(ticket);
      voting.expect(ticket);
      start(ticket, context);
    }
  }

  /** The lookup waits for any attempt that holds the id, and its answer for the raised bound. */
  private void expireDeadlines(Context context) {
    for (Shard.Expire expire : clocks.takeDecided()) {
      if (clocks.hasPassed(expire.untilMillis())) {
        context.mark("expired a deadline");
        desk.keyspace.expire(expire.untilMillis());
        desk.outbox.keepReadsBehind();
      } else {
        context.mark("kept a deadline open");
      }
      admit(Ticket.of(expire.lookup()), context);
    }
  }

  private void survey(Shard.Request request, Ref<Shard.Reply> client, int slot, Context context) {
    if (accepts(client, slot, desk.admission.hasRoomForNewWork(), context)) {
      surveys.add(request);
    }
  }

  private boolean accepts(Ref<Shard.Reply> client, int slot, boolean room, Context context) {
    boolean owned = desk.estate.owns(slot);
    if (!owned && desk.admission.hasRoomToResolve()) {
      desk.estate.reroute(slot, client);
    } else if (!room) {
      context.mark("overloaded");
      context.send(client, new Shard.Overloaded(desk.shard));
    }
    return owned && room;
  }

  private Resharding.Weight weight(Context context) {
    return new Resharding.Weight(
        desk.shard,
        context.self().node(),
        desk.estate.ownsAny() ? Optional.of(desk.estate.slots()) : Optional.empty(),
        desk.keyspace.keys(),
        splitting.keysCopied());
  }

  private void inspect(Reconciliation.Inspect order, Context context) {
    // A forced log goes on without a canvass.
    desk.vouchers.doubtAll();
    boolean owner = desk.estate.ownsAny();
    if (owner) {
      forgetting.restoreSeal(order.forgottenBelow(), context);
      splitting.checkChild(context);
    }
    desk.outbox.sendOnceConfirmed(
        order.reconciler(),
        new Reconciliation.State(
            order.round(),
            desk.shard,
            owner ? Optional.of(desk.estate.heldSlots()) : Optional.empty(),
            owner ? desk.estate.splitPoints() : List.of(),
            desk.estate.rangeStarts(),
            inheriting.epoch(),
            splitting.isTransferring(),
            Math.max(forgetting.forgottenBelow(), thinning.thinnedBelow()),
            decisions.possibleOrphans(order.forgottenBelow()),
            decisions.oldestOrphans()));
  }

  /** The table is about to own slots, and is then like that of a shard whose leader has died. */
  private void recoverAgain(Context context) {
    undecidedScanned = false;
    firstQueries().forEach(it -> desk.outbox.sendOnceDurable(context.self(Table.REPLICA), it));
  }

  private void start(Task task, Context context) {
    if (task.votesOn().filter(frontier::meet).isPresent()) {
      desk.workspace.knowAbsent(task.rows().getLast());
    }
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
      case Task.Expiry expiry -> {
        aging.orElseThrow().expire(expiry, context);
        desk.outbox.keepReadsBehind();
      }
      case Task.Recovery recovery -> {
        decisions.recover(recovery, context);
        recoveriesLeft--;
      }
    }
  }

  private List<Table.Request> firstQueries() {
    return List.of(
        new Table.Read(desk.reign, Question.SUMMARY.id(), summary),
        new Table.Scan(
            desk.reign,
            Question.UNDECIDED.id(),
            RowKeys.UNDECIDED_FROM,
            RowKeys.UNDECIDED_TO,
            Integer.MAX_VALUE));
  }

  private boolean isRecovered() {
    return undecidedScanned && recoveriesLeft == 0;
  }

  private void recoverSummary(List<Disk.Row> rows, Context context) {
    aging.ifPresent(Aging::dropProgress);
    for (Disk.Row row : rows) {
      switch (row.value()) {
        case Stored.Watermarks watermarks -> {
          forgetting.recover(watermarks);
          frontier.recover(watermarks);
        }
        case Stored.Generation generation -> desk.keyspace.recover(generation);
        case Stored.AgingProgress progress -> aging.ifPresent(it -> it.recover(progress));
        case Stored.ForgettingProgress progress -> forgetting.recover(progress);
        case Stored.Thinned thinned -> thinning.recover(thinned);
        case Stored.LastLoss loss -> desk.keyspace.recover(loss);
        case Stored.Census census -> desk.keyspace.recover(census);
        case Stored.Deed deed -> desk.estate.recover(deed);
        case Stored.CopyProgress progress -> desk.bookmark.recover(progress);
        case Stored.Bequest bequest -> splitting.recover(bequest, context);
        case Stored.Inheritance inheritance -> inheriting.recover(inheritance);
        case Stored.LatestMove move -> moving.recover(move);
        default -> throw new BrokenPromise("the summary has only rows of its own kinds");
      }
    }
  }

  private void recoverUndecided(List<Disk.Row> rows, Context context) {
    if (torn) {
      torn = false;
      desk.bookmark.drop();
      if (desk.estate.ownsAny()) {
        adoption.mend(context);
        return;
      }
      inheriting.onTorn();
      desk.outbox.delete(Table.TORN);
    }
    undecidedScanned = true;
    if (!desk.estate.ownsAny()) {
      return;
    }
    desk.keyspace.noteForced(forcedAt);
    recoveriesLeft = rows.size();
    for (Disk.Row row : rows) {
      var undecided = (Stored.Undecided) row.value();
      Ticket ticket = Ticket.of(undecided);
      desk.admission.begin(ticket);
      start(new Task.Recovery(ticket, undecided, RowKeys.seatIn(row.key())), context);
    }
  }

  /**
   * Ends a round of inputs. Unless a key falls free, the queues move only here: a hot key changes
   * with nearly every input, and each look at its queue takes time for every waiter.
   */
  private void sendBatches(Context context) {
    batchesDue = false;
    voting.advance(context);
    if (desk.outbox.isUrgent()) {
      desk.outbox.flush(context);
    }
    desk.outbox.confirmReads(context);
  }

  /** A version of the new generation would hide the writes of the votes from the last. */
  private void growOlder(Context context) {
    if (!aging.orElseThrow().stepEnded(context)) {
      return;
    }
    desk.telling.discloseAll();
    desk.outbox.keepReadsBehind();
  }

  private void patrol(Context context) {
    patrolDue = false;
    desk.vouchers.patrol(decisions.undecided());
    decisions.patrol(context);
    voting.patrol(context);
    stall.patrol();
    if (desk.outbox.hasUnsentChanges()) {
      desk.outbox.flush(context);
    }
  }

  /**
   * Follows every input: starts whatever may start now, and sets the timers that there is work for.
   */
  private void moveOn(Context context) {
    splitting.advance(context);
    if (desk.locks.hasVacancy()) {
      voting.advance(context);
    }
    surveys.advance(context);
    desk.bodies.advance(voting::mayNeedVote, context);
    context.nowHolds(Participant.MEMORY, desk.admission.heldBytes() + desk.bodies.awaitedBytes());
    // Nothing may be forgotten before all that is undecided is known.
    if (isServing()) {
      forgetting.keepTime(context);
      aging.ifPresent(it -> it.keepTime(context));
    }
    if (desk.workspace.hasRowsToLoad()) {
      desk.workspace.askTable(context);
    }
    if (!batchesDue
        && (desk.outbox.isUrgent() || desk.outbox.owesConfirm() || voting.mayAdvance())) {
      batchesDue = true;
      context.soon(Reminder.SEND_BATCHES);
    }
    boolean unhurriedChanges = desk.outbox.hasUnsentChanges() && !desk.outbox.isUrgent();
    if (!patrolDue
        && (unhurriedChanges
            || stall.isBeingTimed()
            || voting.waiters() > 0
            || desk.bodies.hasQueue()
            || !decisions.undecided().isEmpty())) {
      patrolDue = true;
      context.setTimer(Reminder.PATROL, patrolPeriod);
    }
  }
}
