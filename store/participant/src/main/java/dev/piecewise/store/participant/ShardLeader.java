package dev.piecewise.store.participant;

import dev.piecewise.machine.BrokenPromise;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.log.LogExtent;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.PeerShard;
import dev.piecewise.store.contracts.shard.Reconciliation;
import dev.piecewise.store.contracts.shard.RecoveryPointCheck;
import dev.piecewise.store.contracts.shard.Resharding;
import dev.piecewise.store.contracts.shard.ScanCursors;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.SlotRange;
import dev.piecewise.store.contracts.shard.TransactionAge;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.contracts.table.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** A leader, from the table's word that it leads until the table's word that it does not. */
final class ShardLeader {
  private final LeaderState leaderState;
  private final PreparedTransactions preparedTransactions;
  private final VoteGarbageCollector voteGarbageCollector;
  private final PartialVoteCollector partialVoteCollector;
  private final PrepareHandler prepareHandler;
  private final KeyScans keyScans;
  private final SplitSender splitSender;
  private final SplitReceiver splitReceiver;
  private final MoveHandler moveHandler;
  private final ClockQuorum clocks;
  private final SplitChildRecovery splitChildRecovery;
  private final OutcomeSearch outcomeSearch;
  private final UncertainOutcomes uncertainOutcomes;
  private final NewAttemptFilter newAttemptFilter = new NewAttemptFilter();
  private final CommitStallDetector commitStallDetector;
  private final Duration patrolPeriod;
  private final List<Bytes> summary = new ArrayList<>(RowKeys.SUMMARY);

  /** Empty if ids are kept for ever. */
  private final Optional<RetentionSweeper> aging;

  /** Whether the table must be mended before anything is recovered from it. */
  private boolean torn;

  private boolean undecidedScanned;
  private int recoveriesLeft;
  private boolean batchesDue;
  private boolean patrolDue;
  private long latestBirthMillis = Long.MIN_VALUE;

  /** Who has been told of a birth since this one. In a backlog, every prepare is old. */
  private final Set<Ref<Shard.Reply>> toldOfBirth = new HashSet<>();

  private long toldBirthMillis = Long.MIN_VALUE;

  ShardLeader(
      LeaderState leaderState,
      Collection<Bytes> uncertainIds,
      ParticipantSettings participantSettings) {
    this.leaderState = leaderState;
    int pageRows = participantSettings.limits().pageRows();
    preparedTransactions = new PreparedTransactions(leaderState, participantSettings);
    partialVoteCollector =
        new PartialVoteCollector(leaderState, preparedTransactions, participantSettings);
    voteGarbageCollector =
        new VoteGarbageCollector(
            leaderState, preparedTransactions, partialVoteCollector, participantSettings);
    uncertainOutcomes = new UncertainOutcomes(leaderState, uncertainIds, pageRows);
    prepareHandler =
        new PrepareHandler(
            leaderState,
            preparedTransactions,
            voteGarbageCollector,
            partialVoteCollector,
            uncertainOutcomes,
            participantSettings);
    keyScans = new KeyScans(leaderState, preparedTransactions, pageRows);
    splitSender =
        new SplitSender(
            leaderState,
            prepareHandler,
            preparedTransactions,
            voteGarbageCollector,
            partialVoteCollector,
            participantSettings);
    splitReceiver = new SplitReceiver(leaderState);
    moveHandler = new MoveHandler(leaderState);
    clocks =
        new ClockQuorum(leaderState.slotOwnership, participantSettings.limits().waitersPerKey());
    aging =
        participantSettings
            .retention()
            .map(_ -> new RetentionSweeper(leaderState, clocks, participantSettings));
    splitChildRecovery = new SplitChildRecovery(leaderState, pageRows);
    outcomeSearch = new OutcomeSearch(leaderState, pageRows);
    commitStallDetector =
        new CommitStallDetector(leaderState.writePipeline, participantSettings.patience());
    patrolPeriod = participantSettings.patience().patrol();
    participantSettings.upkeep().ifPresent(_ -> summary.addAll(RowKeys.UPKEEP));
  }

  void begin(Context context) {
    firstQueries().forEach(query -> context.send(context.self(Table.REPLICA), query));
  }

  void onTorn() {
    torn = true;
  }

  /** Whether it owns slots, and holds every lock again that earlier leaders granted. */
  boolean isServing() {
    return isRecovered() && leaderState.slotOwnership.ownsAny();
  }

  /** Whether it is a child that has yet to take the last parcel of its split. */
  boolean awaitsSlots() {
    return isRecovered() && !leaderState.slotOwnership.ownsAny();
  }

  /** A child's clients learn of it just before it has its slots. They wait for them here. */
  boolean isReadyFor(Object message) {
    boolean needsNoSlots =
        message instanceof SplitTransfer.Message
            || message instanceof RecoveryPointCheck.Message
            || message instanceof Reconciliation.Inspect
            || message instanceof Reconciliation.Adopt
            || message instanceof Reconciliation.NoteLoss
            || message instanceof Resharding.Move
            || message instanceof Resharding.QuerySize;
    return needsNoSlots ? isRecovered() : isServing();
  }

  void learn(ShardMap news, Context context) {
    leaderState.slotOwnership.learn(news);
    leaderState.verifiedRecoveryPoints.onMapChanged(context);
    if (isServing() && leaderState.slotOwnership.isFenced()) {
      prepareHandler.turnAwayStrays(context);
      moveOn(context);
    }
  }

  Optional<SlotRange> servedSlots() {
    return isServing() ? Optional.of(leaderState.slotOwnership.slots()) : Optional.empty();
  }

  boolean isAtRest() {
    return leaderState.shardAdmission.isAtRest();
  }

  Participant.Status status() {
    return new Participant.Status(
        isServing(),
        preparedTransactions.undecided().size(),
        preparedTransactions.inDoubt(),
        preparedTransactions.orphaned(),
        prepareHandler.waiters(),
        leaderState.keyspace.count().permanentIds());
  }

  void take(Shard.Request request, Context context) {
    switch (request) {
      case Shard.Prepare prepare -> admit(PendingRequest.of(prepare), context);
      case Shard.Read read -> admit(PendingRequest.of(read), context);
      case Shard.Expire expire -> {
        if (leaderState.keyspace.judge().hasExpired(expire.untilMillis())) {
          admit(PendingRequest.of(expire.lookup()), context);
        } else {
          clocks.await(expire, context);
          expireDeadlines(context);
        }
      }
      case Shard.Decide decide -> {
        if (!holdsKeys(decide.attempt())
            || leaderState.verifiedRecoveryPoints.admits(decide, context)) {
          prepareHandler.abandon(decide.attempt());
          preparedTransactions.dropResults(decide.attempt(), context);
          preparedTransactions.decide(decide.attempt(), decide.commit(), context);
        } else if (leaderState.verifiedRecoveryPoints.lacksRouteFor(decide)) {
          preparedTransactions.hurry(decide.attempt(), context);
        }
      }
      case Shard.Withdraw(var attemptId, int slot, var client) -> {
        if (accepts(client, slot, leaderState.shardAdmission.hasRoomToResolve(), context)) {
          start(new RowTask.Challenge(attemptId, slot, true, client, List.of()), context);
        }
      }
      case Shard.Scan scan ->
          survey(scan, scan.client(), ScanCursors.slotOf(scan.cursor()), context);
      case Shard.Count count when leaderState.slotOwnership.isFenced() ->
          // The census still includes the keys of the fenced slots.
          accepts(count.client(), count.slot(), false, context);
      case Shard.Count count -> survey(count, count.client(), count.slot(), context);
      case Shard.Probe(var client) -> {
        int node = context.self().node();
        int leader = commitStallDetector.probed() ? Shard.NO_LEADER : node;
        context.send(client, new Shard.Leader(leaderState.shard, node, leader));
      }
    }
    moveOn(context);
  }

  void take(PeerShard.Message message, Context context) {
    switch (message) {
      case PeerShard.QueryVote queryVote -> resolve(queryVote, List.of(), context);
      case PeerShard.QueryVoteWithSlots(var queryVote, var slots) ->
          resolve(queryVote, slots, context);
      case PeerShard.QueryDecidedRange queryDecidedRange -> {
        if (leaderState.shardAdmission.hasRoomToResolve()) {
          voteGarbageCollector.asked(queryDecidedRange);
        }
      }
      case PeerShard.DecidedRange decidedRange ->
          partialVoteCollector.heard(decidedRange, voteGarbageCollector.forgottenBelow());
      case PeerShard.Seal seal -> {
        if (leaderState.shardAdmission.hasRoomToResolve()) {
          voteGarbageCollector.asked(seal);
        }
      }
      case PeerShard.VoteReport voteReport -> {
        if (holdsKeys(voteReport.attempt())
            && leaderState.verifiedRecoveryPoints.admits(voteReport, context)) {
          preparedTransactions.heard(voteReport, context);
        }
      }
      case PeerShard.Forgotten forgotten ->
          preparedTransactions.heardForgotten(forgotten.attempt(), context);
      case PeerShard.Settled settled -> voteGarbageCollector.heard(settled);
      case PeerShard.Rerouted _, PeerShard.Relocated _ -> {}
    }
    moveOn(context);
  }

  void take(Resharding.Order order, Context context) {
    if (!leaderState.shardAdmission.hasRoomToResolve()) {
      return;
    }
    switch (order) {
      case Resharding.Move move -> moveHandler.take(move, context);
      case Resharding.Split split -> splitSender.take(split, context);
      case Resharding.CancelSplit off -> splitSender.take(off, context);
      case Resharding.QuerySize(var director) ->
          leaderState.writePipeline.sendOnceDurable(director, weight(context));
      case Resharding.ShardMapUpdate _ -> {}
    }
    moveOn(context);
  }

  void take(SplitTransfer.Message message, Context context) {
    switch (message) {
      case SplitTransfer.ChunkAck chunkAck -> {
        // A split that can still be called off must not depend on its child.
        if (!splitSender.isEndedBy(chunkAck)
            || leaderState.verifiedRecoveryPoints.admits(chunkAck, context)) {
          splitSender.take(chunkAck, context);
        }
      }
      case SplitTransfer.Mismatch mismatch -> splitSender.take(mismatch, context);
      case SplitTransfer.CheckPosition check -> {
        if (leaderState.shardAdmission.hasRoomToResolve()) {
          splitReceiver.check(check);
        }
      }
      case SplitTransfer.Resume resume -> {
        if (!splitChildRecovery.isUnderWay()) {
          splitReceiver.resume(resume, context);
        }
      }
      case SplitTransfer.SplitChunk splitChunk -> {
        if ((!splitChunk.last() || leaderState.verifiedRecoveryPoints.admits(splitChunk, context))
            && !splitChildRecovery.isUnderWay()
            && splitReceiver.take(splitChunk, context)) {
          context.mark("inherited slots");
          recoverAgain(context);
        }
      }
    }
    moveOn(context);
  }

  void take(RecoveryPointCheck.Question question, Context context) {
    if (leaderState.shardAdmission.hasRoomToResolve()) {
      leaderState.writePipeline.sendOnceConfirmed(
          question.fetcher(),
          new RecoveryPointCheck.Answer(
              question.incarnation(),
              question.number(),
              leaderState.writePipeline.recoveryPoint()));
    }
    moveOn(context);
  }

  /** Returns the messages that have waited for this answer. */
  List<Object> take(RecoveryPointCheck.Verified answer, Context context) {
    List<Object> released = leaderState.verifiedRecoveryPoints.heard(answer, context);
    moveOn(context);
    return released;
  }

  /** Returns the shards that lack what it has acted on, even if it has yet to log that. */
  List<Integer> invalidate(List<LogExtent> ends) {
    ends.forEach(end -> leaderState.verifiedRecoveryPoints.invalidate(end.shard()));
    return ends.stream()
        .filter(leaderState.writePipeline::dependsOnMoreThan)
        .map(LogExtent::shard)
        .toList();
  }

  void take(Reconciliation.Order order, Context context) {
    if (!leaderState.shardAdmission.hasRoomToResolve()) {
      return;
    }
    switch (order) {
      case Reconciliation.Inspect inspect -> inspect(inspect, context);
      case Reconciliation.HandOver(var range) -> splitSender.handOver(range, context);
      case Reconciliation.Adopt(var slots) -> splitChildRecovery.begin(slots, context);
      case Reconciliation.NoteLoss(long name) ->
          leaderState.keyspace.noteLoss(name, leaderState.forcedAt);
      case Reconciliation.FindOutcome find -> outcomeSearch.begin(find, context);
      case Reconciliation.ForceDecision decision -> preparedTransactions.force(decision, context);
      case Reconciliation.MarkUncertain(var ids) -> uncertainOutcomes.add(ids);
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
    moveHandler.changed(epoch, context);
  }

  void written(long number, Context context) {
    Map<Bytes, Disk.Change> changes = leaderState.writePipeline.written(number, context);
    commitStallDetector.end();
    leaderState.deferredVoteReplies.written(number, context);
    leaderState.rowCache.written(number, changes.keySet());
    splitSender.written(number, changes.values());
    uncertainOutcomes.written(number);
    moveHandler.written(number, context);
    moveOn(context);
  }

  void confirmed(long number, Context context) {
    leaderState.writePipeline.confirmed(number, context);
    moveOn(context);
  }

  void found(ReadPurpose readPurpose, List<Disk.Row> rows, Context context) {
    switch (readPurpose) {
      case SUMMARY -> recoverSummary(rows, context);
      case UNDECIDED -> recoverUndecided(rows, context);
      case LOAD ->
          leaderState.rowCache.loaded(rows).forEach(rowTask -> runOrFetch(rowTask, context));
      case BODIES ->
          leaderState
              .largeValueLoader
              .fetched(rows, context)
              .forEach(rowTask -> run(rowTask, context));
      case SCAN -> keyScans.scanned(rows, context);
      case SWEEP -> start(aging.orElseThrow().sift(rows, context), context);
      case VOTES ->
          partialVoteCollector.scanned(rows, voteGarbageCollector.forgottenBelow(), context);
      case COPY -> splitSender.scanned(rows, context);
      case OUTCOMES -> outcomeSearch.scanned(rows, context);
      case ADOPTION -> {
        if (splitChildRecovery.found(rows, context)) {
          recoverAgain(context);
        }
      }
    }
    moveOn(context);
  }

  void remind(LeaderTimer leaderTimer, Context context) {
    switch (leaderTimer) {
      case SEND_BATCHES -> sendBatches(context);
      case PATROL -> patrol(context);
      case FORGET_VOTES -> voteGarbageCollector.stepEnded(context);
      case GROW_OLDER -> growOlder(context);
      case SWEEP -> aging.orElseThrow().askForPage(context);
      case COPY_PAGE -> splitSender.askForPage(context);
      case RESEND_PARCEL -> splitSender.overdue(context);
    }
    moveOn(context);
  }

  void suspect(int coordinator, Context context) {
    preparedTransactions.suspect(coordinator, context);
    moveOn(context);
  }

  void end(Context context) {
    List.of(LeaderTimer.values()).forEach(context::cancel);
    preparedTransactions.watch(Set.of(), context);
  }

  /** If not, nothing that is said of the attempt changes the table. */
  private boolean holdsKeys(AttemptId attemptId) {
    return preparedTransactions.undecided().contains(attemptId);
  }

  private void resolve(PeerShard.QueryVote it, List<Integer> slots, Context context) {
    if (leaderState.shardAdmission.hasRoomToResolve()) {
      start(
          new RowTask.Challenge(it.attempt(), it.slot(), it.insists(), it.asker(), slots), context);
    }
  }

  /**
   * Newcomers from a clock that lags would pass the waiters from any other, without end. Ages
   * matter only on keys that someone else holds or waits for.
   */
  private void compareBirth(PendingRequest pendingRequest, Context context) {
    if (pendingRequest.spansShards()) {
      long born = pendingRequest.rank.age().bornMillis();
      latestBirthMillis = Math.max(latestBirthMillis, born);
      if (latestBirthMillis > toldBirthMillis + TransactionAge.TOLERANCE_MILLIS) {
        toldBirthMillis = latestBirthMillis;
        toldOfBirth.clear();
      }
      if (latestBirthMillis - born > TransactionAge.TOLERANCE_MILLIS
          && pendingRequest.rows().stream().anyMatch(leaderState.lockManager::isInUse)
          && toldOfBirth.add(pendingRequest.client)) {
        context.send(pendingRequest.client, new Shard.ClockHint(latestBirthMillis));
      }
    }
  }

  private void admit(PendingRequest pendingRequest, Context context) {
    compareBirth(pendingRequest, context);
    boolean room =
        leaderState.shardAdmission.hasRoomFor(pendingRequest, context)
            && (pendingRequest.isRead() || !splitSender.isBehind());
    if (accepts(
        pendingRequest.client, RowKeys.slotIn(pendingRequest.rows().getFirst()), room, context)) {
      leaderState.shardAdmission.begin(pendingRequest);
      prepareHandler.expect(pendingRequest);
      start(pendingRequest, context);
    }
  }

  /** The lookup waits for any attempt that holds the id, and its answer for the raised bound. */
  private void expireDeadlines(Context context) {
    for (Shard.Expire expire : clocks.takeDecided()) {
      if (clocks.hasPassed(expire.untilMillis())) {
        context.mark("expired a deadline");
        leaderState.keyspace.expire(expire.untilMillis());
        leaderState.writePipeline.keepReadsBehind();
      } else {
        context.mark("kept a deadline open");
      }
      admit(PendingRequest.of(expire.lookup()), context);
    }
  }

  private void survey(Shard.Request request, Ref<Shard.Reply> client, int slot, Context context) {
    if (accepts(client, slot, leaderState.shardAdmission.hasRoomForNewWork(), context)) {
      keyScans.add(request);
    }
  }

  private boolean accepts(Ref<Shard.Reply> client, int slot, boolean room, Context context) {
    boolean owned = leaderState.slotOwnership.owns(slot);
    if (!owned && leaderState.shardAdmission.hasRoomToResolve()) {
      leaderState.slotOwnership.reroute(slot, client);
    } else if (!room) {
      context.mark("overloaded");
      context.send(client, new Shard.Overloaded(leaderState.shard));
    }
    return owned && room;
  }

  private Resharding.SizeReport weight(Context context) {
    return new Resharding.SizeReport(
        leaderState.shard,
        context.self().node(),
        leaderState.slotOwnership.ownsAny()
            ? Optional.of(leaderState.slotOwnership.slots())
            : Optional.empty(),
        leaderState.keyspace.keys(),
        splitSender.keysCopied());
  }

  private void inspect(Reconciliation.Inspect order, Context context) {
    // A forced log goes on without a rollback check.
    leaderState.verifiedRecoveryPoints.invalidateAll();
    boolean owner = leaderState.slotOwnership.ownsAny();
    if (owner) {
      voteGarbageCollector.restoreSeal(order.forgottenBelow(), context);
      splitSender.checkChild(context);
    }
    leaderState.writePipeline.sendOnceConfirmed(
        order.reconciler(),
        new Reconciliation.State(
            order.round(),
            leaderState.shard,
            owner ? Optional.of(leaderState.slotOwnership.heldSlots()) : Optional.empty(),
            owner ? leaderState.slotOwnership.splitPoints() : List.of(),
            leaderState.slotOwnership.rangeStarts(),
            splitReceiver.epoch(),
            splitSender.isTransferring(),
            Math.max(voteGarbageCollector.forgottenBelow(), partialVoteCollector.thinnedBelow()),
            preparedTransactions.possibleOrphans(order.forgottenBelow()),
            preparedTransactions.oldestOrphans()));
  }

  /** The table is about to own slots, and is then like that of a shard whose leader has died. */
  private void recoverAgain(Context context) {
    undecidedScanned = false;
    firstQueries()
        .forEach(it -> leaderState.writePipeline.sendOnceDurable(context.self(Table.REPLICA), it));
  }

  private void start(RowTask rowTask, Context context) {
    if (rowTask.votesOn().filter(newAttemptFilter::meet).isPresent()) {
      leaderState.rowCache.knowAbsent(rowTask.rows().getLast());
    }
    if (leaderState.rowCache.enter(rowTask)) {
      runOrFetch(rowTask, context);
    }
  }

  private void runOrFetch(RowTask rowTask, Context context) {
    boolean onlyAnswered =
        rowTask instanceof PendingRequest pendingRequest
            && !prepareHandler.mayNeedVote(pendingRequest);
    if (onlyAnswered || !leaderState.largeValueLoader.enqueue(rowTask)) {
      run(rowTask, context);
    }
  }

  private void run(RowTask rowTask, Context context) {
    switch (rowTask) {
      case PendingRequest pendingRequest -> prepareHandler.consider(pendingRequest, context);
      case RowTask.Challenge challenge -> prepareHandler.challenge(challenge, context);
      case RowTask.Expiry expiry -> {
        aging.orElseThrow().expire(expiry, context);
        leaderState.writePipeline.keepReadsBehind();
      }
      case RowTask.Marking marking -> uncertainOutcomes.mark(marking, context);
      case RowTask.Recovery recovery -> {
        preparedTransactions.recover(recovery, context);
        recoveriesLeft--;
      }
    }
  }

  private List<Table.Request> firstQueries() {
    return List.of(
        new Table.Read(leaderState.reign, ReadPurpose.SUMMARY.id(), summary),
        new Table.Scan(
            leaderState.reign,
            ReadPurpose.UNDECIDED.id(),
            RowKeys.UNDECIDED_FROM,
            RowKeys.UNDECIDED_TO,
            Integer.MAX_VALUE));
  }

  private boolean isRecovered() {
    return undecidedScanned && recoveriesLeft == 0;
  }

  private void recoverSummary(List<Disk.Row> rows, Context context) {
    aging.ifPresent(RetentionSweeper::dropProgress);
    for (Disk.Row row : rows) {
      switch (row.value()) {
        case ShardRow.Watermarks watermarks -> {
          voteGarbageCollector.recover(watermarks);
          newAttemptFilter.recover(watermarks);
        }
        case ShardRow.Generation generation -> leaderState.keyspace.recover(generation);
        case ShardRow.RetentionProgress progress -> aging.ifPresent(it -> it.recover(progress));
        case ShardRow.VoteGcProgress progress -> voteGarbageCollector.recover(progress);
        case ShardRow.PartialGcProgress partialGcProgress ->
            partialVoteCollector.recover(partialGcProgress);
        case ShardRow.LastLoss loss -> leaderState.keyspace.recover(loss);
        case ShardRow.KeyCount keyCount -> leaderState.keyspace.recover(keyCount);
        case ShardRow.OwnershipRecord ownershipRecord ->
            leaderState.slotOwnership.recover(ownershipRecord);
        case ShardRow.CopyProgress progress -> leaderState.splitCheckpoint.recover(progress);
        case ShardRow.FinalSplitChunk finalSplitChunk ->
            splitSender.recover(finalSplitChunk, context);
        case ShardRow.LastReceivedChunk lastReceivedChunk ->
            splitReceiver.recover(lastReceivedChunk);
        case ShardRow.LatestMove move -> moveHandler.recover(move);
        default -> throw new BrokenPromise("the summary has only rows of its own kinds");
      }
    }
  }

  private void recoverUndecided(List<Disk.Row> rows, Context context) {
    if (torn) {
      torn = false;
      leaderState.splitCheckpoint.drop();
      if (leaderState.slotOwnership.ownsAny()) {
        splitChildRecovery.mend(context);
        return;
      }
      splitReceiver.onTorn();
      leaderState.writePipeline.delete(Table.TORN);
    }
    undecidedScanned = true;
    if (!leaderState.slotOwnership.ownsAny()) {
      return;
    }
    leaderState.keyspace.noteForced(leaderState.forcedAt);
    recoveriesLeft = rows.size();
    for (Disk.Row row : rows) {
      var prepared = (ShardRow.Prepared) row.value();
      PendingRequest pendingRequest = PendingRequest.of(prepared);
      leaderState.shardAdmission.begin(pendingRequest);
      start(new RowTask.Recovery(pendingRequest, prepared, RowKeys.seatIn(row.key())), context);
    }
  }

  /**
   * Ends a round of inputs. Unless a key falls free, the queues move only here: a hot key changes
   * with nearly every input, and each look at its queue takes time for every waiter.
   */
  private void sendBatches(Context context) {
    batchesDue = false;
    prepareHandler.advance(context);
    if (leaderState.writePipeline.isUrgent()) {
      leaderState.writePipeline.flush(context);
    }
    leaderState.writePipeline.confirmReads(context);
  }

  /** A version of the new generation would hide the writes of the votes from the last. */
  private void growOlder(Context context) {
    if (!aging.orElseThrow().stepEnded(context)) {
      return;
    }
    leaderState.deferredVoteReplies.discloseAll();
    leaderState.writePipeline.keepReadsBehind();
  }

  private void patrol(Context context) {
    patrolDue = false;
    leaderState.verifiedRecoveryPoints.patrol(preparedTransactions.undecided());
    preparedTransactions.patrol(context);
    prepareHandler.patrol(context);
    commitStallDetector.patrol();
    if (leaderState.writePipeline.hasUnsentChanges()) {
      leaderState.writePipeline.flush(context);
    }
  }

  /**
   * Follows every input: starts whatever may start now, and sets the timers that there is work for.
   */
  private void moveOn(Context context) {
    splitSender.advance(context);
    if (leaderState.lockManager.hasVacancy()) {
      prepareHandler.advance(context);
    }
    keyScans.advance(context);
    leaderState.largeValueLoader.advance(prepareHandler::mayNeedVote, context);
    context.nowHolds(
        Participant.MEMORY,
        leaderState.shardAdmission.heldBytes() + leaderState.largeValueLoader.awaitedBytes());
    // Nothing may be forgotten before all that is undecided is known.
    if (isServing()) {
      voteGarbageCollector.keepTime(context);
      aging.ifPresent(it -> it.keepTime(context));
      uncertainOutcomes.nextPage().ifPresent(marking -> start(marking, context));
    }
    if (leaderState.rowCache.hasRowsToLoad()) {
      leaderState.rowCache.askTable(context);
    }
    if (!batchesDue
        && (leaderState.writePipeline.isUrgent()
            || leaderState.writePipeline.owesConfirm()
            || prepareHandler.mayAdvance())) {
      batchesDue = true;
      context.soon(LeaderTimer.SEND_BATCHES);
    }
    boolean unhurriedChanges =
        leaderState.writePipeline.hasUnsentChanges() && !leaderState.writePipeline.isUrgent();
    if (!patrolDue
        && (unhurriedChanges
            || commitStallDetector.isBeingTimed()
            || prepareHandler.waiters() > 0
            || leaderState.largeValueLoader.hasQueue()
            || !preparedTransactions.undecided().isEmpty())) {
      patrolDue = true;
      context.setTimer(LeaderTimer.PATROL, patrolPeriod);
    }
  }
}
