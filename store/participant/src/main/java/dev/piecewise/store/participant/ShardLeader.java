package dev.piecewise.store.participant;

import dev.piecewise.machine.BrokenPromise;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.backup.Backup;
import dev.piecewise.store.contracts.log.LogExtent;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.PeerShard;
import dev.piecewise.store.contracts.shard.Reconciliation;
import dev.piecewise.store.contracts.shard.RecoveryPointCheck;
import dev.piecewise.store.contracts.shard.Resharding;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.SlotRange;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.contracts.table.Table;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * A leader, from the table's word that it leads until the table's word that it does not. It builds
 * its parts, gives each the others that it needs, and passes every input to the part that takes it.
 */
final class ShardLeader {
  private final int shard;
  private final WritePipeline writePipeline;
  private final SlotOwnership slotOwnership;
  private final RowCache rowCache;
  private final SplitCheckpoint splitCheckpoint;
  private final Keyspace keyspace;
  private final LockManager lockManager;
  private final VerifiedRecoveryPoints verifiedRecoveryPoints;
  private final DeferredVoteReplies deferredVoteReplies;
  private final ShardAdmission shardAdmission;
  private final ExpansionThrottle expansionThrottle;
  private final LargeValueLoader largeValueLoader;
  private final PreparedTransactions preparedTransactions;
  private final VoteGarbageCollector voteGarbageCollector;
  private final PartialVoteCollector partialVoteCollector;
  private final PrepareHandler prepareHandler;
  private final KeyScans keyScans;
  private final EntryReader entryReader;
  private final KeyExpirer keyExpirer;
  private final KeyIndex keyIndex;
  private final BackupHandler backupHandler;
  private final SplitSender splitSender;
  private final SplitReceiver splitReceiver;
  private final MoveHandler moveHandler;
  private final ClockQuorum clocks;
  private final SplitChildRecovery splitChildRecovery;
  private final OutcomeSearch outcomeSearch;
  private final UncertainOutcomes uncertainOutcomes;
  private final NewAttemptFilter newAttemptFilter = new NewAttemptFilter();
  private final CommitStallDetector commitStallDetector;
  private final LeaderRecovery recovery;
  private final ReconciliationHandler reconciliationHandler;
  private final ClockSkewHints clockSkewHints;
  private final Duration patrolPeriod;

  /** Empty if ids are kept for ever. */
  private final Optional<RetentionSweeper> aging;

  private boolean batchesDue;
  private boolean patrolDue;

  ShardLeader(
      int shard,
      Optional<SlotRange> foundedWith,
      ShardMap map,
      Table.BecameLeader elected,
      String fetcher,
      ListedIds listedIds,
      ParticipantSettings participantSettings) {
    this.shard = shard;
    long leadership = elected.leadership();
    long forcedAt = elected.start().forcedAt();
    writePipeline =
        new WritePipeline(leadership, elected.start(), participantSettings.limits().batchBytes());
    slotOwnership = new SlotOwnership(foundedWith, map, writePipeline);
    var committedVotes =
        new CommittedVotes(writePipeline, participantSettings.upkeep().votesInPack());
    rowCache =
        new RowCache(
            leadership, writePipeline, committedVotes, participantSettings.limits().inlineBytes());
    splitCheckpoint = new SplitCheckpoint(writePipeline, participantSettings.copying());
    keyspace = new Keyspace(rowCache, writePipeline, splitCheckpoint, participantSettings);
    lockManager = new LockManager(rowCache, participantSettings);
    verifiedRecoveryPoints =
        new VerifiedRecoveryPoints(
            shard, leadership, writePipeline, slotOwnership, fetcher, participantSettings);
    deferredVoteReplies =
        new DeferredVoteReplies(writePipeline, lockManager, verifiedRecoveryPoints);
    shardAdmission = new ShardAdmission(rowCache, writePipeline, participantSettings.limits());
    expansionThrottle = new ExpansionThrottle(writePipeline);
    largeValueLoader =
        new LargeValueLoader(leadership, rowCache, writePipeline, lockManager, participantSettings);
    int pageRows = participantSettings.limits().pageRows();
    preparedTransactions =
        new PreparedTransactions(
            writePipeline,
            slotOwnership,
            rowCache,
            committedVotes,
            keyspace,
            lockManager,
            deferredVoteReplies,
            shardAdmission,
            expansionThrottle,
            participantSettings);
    partialVoteCollector =
        new PartialVoteCollector(
            leadership,
            writePipeline,
            slotOwnership,
            preparedTransactions,
            committedVotes,
            participantSettings);
    voteGarbageCollector =
        new VoteGarbageCollector(
            writePipeline,
            slotOwnership,
            preparedTransactions,
            partialVoteCollector,
            committedVotes,
            participantSettings);
    uncertainOutcomes =
        new UncertainOutcomes(
            writePipeline, slotOwnership, rowCache, keyspace, listedIds, pageRows);
    entryReader =
        new EntryReader(leadership, writePipeline, slotOwnership, shardAdmission, pageRows);
    clocks =
        new ClockQuorum(leadership, slotOwnership, participantSettings.limits().waitersPerKey());
    keyExpirer =
        new KeyExpirer(
            leadership,
            writePipeline,
            slotOwnership,
            rowCache,
            keyspace,
            shardAdmission,
            new ExpiryClock(clocks),
            pageRows);
    prepareHandler =
        new PrepareHandler(
            writePipeline,
            slotOwnership,
            rowCache,
            keyspace,
            lockManager,
            deferredVoteReplies,
            shardAdmission,
            expansionThrottle,
            largeValueLoader,
            preparedTransactions,
            voteGarbageCollector,
            partialVoteCollector,
            uncertainOutcomes,
            entryReader,
            keyExpirer,
            participantSettings);
    keyScans =
        new KeyScans(
            leadership,
            writePipeline,
            slotOwnership,
            keyspace,
            preparedTransactions,
            keyExpirer,
            pageRows);
    keyIndex = new KeyIndex(leadership, writePipeline, slotOwnership, keyspace, pageRows);
    backupHandler =
        new BackupHandler(leadership, writePipeline, slotOwnership, keyspace, preparedTransactions);
    splitSender =
        new SplitSender(
            shard,
            leadership,
            writePipeline,
            slotOwnership,
            splitCheckpoint,
            keyspace,
            prepareHandler,
            preparedTransactions,
            voteGarbageCollector,
            partialVoteCollector,
            participantSettings);
    splitReceiver = new SplitReceiver(writePipeline, slotOwnership, shardAdmission);
    moveHandler = new MoveHandler(shard, leadership, writePipeline);
    aging =
        participantSettings
            .retention()
            .map(
                _ ->
                    new RetentionSweeper(
                        leadership,
                        writePipeline,
                        slotOwnership,
                        rowCache,
                        keyspace,
                        lockManager,
                        clocks,
                        participantSettings));
    splitChildRecovery =
        new SplitChildRecovery(
            leadership, writePipeline, slotOwnership, keyspace, participantSettings);
    outcomeSearch = new OutcomeSearch(leadership, writePipeline, slotOwnership, pageRows);
    commitStallDetector = new CommitStallDetector(writePipeline, participantSettings.patience());
    recovery =
        new LeaderRecovery(
            leadership,
            writePipeline,
            slotOwnership,
            splitCheckpoint,
            keyspace,
            shardAdmission,
            forcedAt,
            voteGarbageCollector,
            committedVotes,
            participantSettings.horizonMillis(),
            splitReceiver,
            splitChildRecovery);
    reconciliationHandler =
        new ReconciliationHandler(
            shard,
            writePipeline,
            slotOwnership,
            keyspace,
            verifiedRecoveryPoints,
            forcedAt,
            preparedTransactions,
            voteGarbageCollector,
            partialVoteCollector,
            splitSender,
            splitReceiver,
            splitChildRecovery,
            outcomeSearch,
            uncertainOutcomes);
    clockSkewHints = new ClockSkewHints(lockManager);
    patrolPeriod = participantSettings.patience().patrol();
  }

  void begin(Context context) {
    recovery.begin(context);
  }

  void onTorn() {
    recovery.onTorn();
  }

  /** Whether it owns slots, and holds every lock again that earlier leaders granted. */
  boolean isServing() {
    return recovery.isDone() && slotOwnership.ownsAny();
  }

  /** Whether it is a child that has yet to take the last chunk of its split. */
  boolean awaitsSlots() {
    return recovery.isDone() && !slotOwnership.ownsAny();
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
    return needsNoSlots ? recovery.isDone() : isServing();
  }

  void learn(ShardMap news, Context context) {
    slotOwnership.learn(news);
    verifiedRecoveryPoints.onMapChanged(context);
    if (isServing() && slotOwnership.isFenced()) {
      prepareHandler.turnAwayStrays(context);
      moveOn(context);
    }
  }

  Optional<SlotRange> servedSlots() {
    return isServing() ? Optional.of(slotOwnership.slots()) : Optional.empty();
  }

  boolean logsChanges() {
    return isServing() && writePipeline.changeLog().isOn();
  }

  int waitersBehindReservations() {
    return prepareHandler.waitersBehindReservations();
  }

  boolean expectsRecoveryPoints() {
    return verifiedRecoveryPoints.mayDelayVotes();
  }

  boolean reservesFunds() {
    return prepareHandler.reservesFunds();
  }

  boolean isAtRest() {
    return shardAdmission.isAtRest();
  }

  List<Participant.InDoubt> oldestInDoubt(int most) {
    return preparedTransactions.oldestInDoubt(most);
  }

  Participant.Status status() {
    return new Participant.Status(
        isServing(),
        preparedTransactions.undecided().size(),
        preparedTransactions.inDoubt(),
        preparedTransactions.orphaned(),
        prepareHandler.waiters(),
        keyspace.count().permanentIds(),
        keyspace.count().keys());
  }

  void take(Shard.Request request, Context context) {
    switch (request) {
      case Shard.Prepare prepare -> admit(PendingRequest.of(prepare), context);
      case Shard.Read read -> admit(PendingRequest.of(read), context);
      case Shard.JointRead joint -> admit(PendingRequest.of(joint.read()), context);
      case Shard.AwaitFunds funds -> admit(PendingRequest.of(funds), context);
      case Shard.Expire expire -> {
        if (keyspace.judge().hasExpired(expire.untilMillis())) {
          admit(PendingRequest.of(expire.lookup()), context);
        } else {
          clocks.await(expire, context);
          expireDeadlines(context);
        }
      }
      case Shard.Decide decide -> {
        if (!holdsKeys(decide.attempt()) || verifiedRecoveryPoints.admits(decide, context)) {
          prepareHandler.abandon(decide.attempt());
          preparedTransactions.dropResults(decide.attempt(), context);
          preparedTransactions.decide(decide.attempt(), decide.commit(), context);
        } else if (verifiedRecoveryPoints.lacksRouteFor(decide)) {
          preparedTransactions.hurry(decide.attempt(), context);
        }
      }
      case Shard.Withdraw(var attemptId, int slot, var client) -> {
        if (accepts(client, slot, shardAdmission.hasRoomToResolve(), context)) {
          start(new RowTask.Challenge(attemptId, slot, true, client, List.of()), context);
        }
      }
      case Shard.Scan scan -> survey(scan, scan.client(), scan.slot(), context);
      case Shard.Count count when slotOwnership.isFenced() ->
          // The key count still includes the keys of the fenced slots.
          accepts(count.client(), count.slot(), false, context);
      case Shard.Count count -> survey(count, count.client(), count.slot(), context);
      case Shard.Probe(var client) -> {
        int node = context.self().node();
        int leader = commitStallDetector.probed() ? Shard.NO_LEADER : node;
        context.send(client, new Shard.Leader(shard, node, leader));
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
        if (shardAdmission.hasRoomToResolve()) {
          voteGarbageCollector.asked(queryDecidedRange);
        }
      }
      case PeerShard.DecidedRange decidedRange ->
          partialVoteCollector.heard(decidedRange, voteGarbageCollector.forgottenBelow());
      case PeerShard.Seal seal -> {
        if (shardAdmission.hasRoomToResolve()) {
          voteGarbageCollector.asked(seal);
        }
      }
      case PeerShard.VoteReport voteReport -> {
        if (holdsKeys(voteReport.attempt()) && verifiedRecoveryPoints.admits(voteReport, context)) {
          preparedTransactions.heard(voteReport, context);
        } else {
          // By the contract this may have decided the attempt, so no read may go before it.
          preparedTransactions.disclose(voteReport.attempt(), context);
        }
      }
      case PeerShard.Forgotten forgotten ->
          preparedTransactions.heardForgotten(forgotten.attempt(), forgotten.slot(), context);
      case PeerShard.Settled settled -> voteGarbageCollector.heard(settled);
      case PeerShard.Rerouted _, PeerShard.Relocated _ -> {}
    }
    moveOn(context);
  }

  void take(Resharding.Order order, Context context) {
    if (!shardAdmission.hasRoomToResolve()) {
      return;
    }
    switch (order) {
      case Resharding.Move move -> moveHandler.take(move, context);
      case Resharding.Split split -> splitSender.take(split, context);
      case Resharding.CancelSplit off -> splitSender.take(off, context);
      case Resharding.QuerySize(var director) ->
          writePipeline.sendOnceDurable(director, weight(context));
      case Resharding.ShardMapUpdate _ -> {}
    }
    moveOn(context);
  }

  void take(SplitTransfer.Message message, Context context) {
    switch (message) {
      case SplitTransfer.ChunkAck chunkAck -> {
        // A split that can still be called off must not depend on its child.
        if (!splitSender.isEndedBy(chunkAck) || verifiedRecoveryPoints.admits(chunkAck, context)) {
          splitSender.take(chunkAck, context);
        }
      }
      case SplitTransfer.Mismatch mismatch -> splitSender.take(mismatch, context);
      case SplitTransfer.CheckPosition check -> {
        if (shardAdmission.hasRoomToResolve()) {
          splitReceiver.check(check);
        }
      }
      case SplitTransfer.Resume resume -> {
        if (!splitChildRecovery.isUnderWay()) {
          splitReceiver.resume(resume, context);
        }
      }
      case SplitTransfer.SplitChunk splitChunk -> {
        // An owner only repeats its acknowledgement.
        boolean inherits = splitChunk.last() && !slotOwnership.ownsAny();
        if ((!inherits || verifiedRecoveryPoints.admits(splitChunk, context))
            && !splitChildRecovery.isUnderWay()
            && splitReceiver.take(splitChunk, context)) {
          context.mark("inherited slots");
          recovery.beginAgain(context);
        }
      }
    }
    moveOn(context);
  }

  void take(RecoveryPointCheck.Question question, List<SlotRange> unchecked, Context context) {
    if (shardAdmission.hasRoomToResolve()) {
      writePipeline.sendOnceConfirmed(
          question.fetcher(),
          new RecoveryPointCheck.Answer(
              question.incarnation(), question.number(), writePipeline.recoveryPoint(), unchecked));
    }
    moveOn(context);
  }

  /** Returns the messages that have waited for this answer. */
  List<Object> take(RecoveryPointCheck.Verified answer, Context context) {
    List<Object> released = verifiedRecoveryPoints.heard(answer, context);
    deferredVoteReplies.recoveryPointsChanged(context);
    moveOn(context);
    return released;
  }

  /** Returns the shards that lack what it has acted on, even if it has yet to log that. */
  List<Integer> invalidate(List<LogExtent> ends) {
    ends.forEach(end -> verifiedRecoveryPoints.invalidate(end.shard()));
    return ends.stream().filter(writePipeline::dependsOnMoreThan).map(LogExtent::shard).toList();
  }

  void take(Reconciliation.Order order, Context context) {
    if (!shardAdmission.hasRoomToResolve()) {
      return;
    }
    if (order instanceof Reconciliation.RetractVote(var attemptId)) {
      start(new RowTask.Retraction(attemptId), context);
    } else {
      reconciliationHandler.take(order, context);
    }
    moveOn(context);
  }

  void markUncertain(List<Bytes> ids, Context context) {
    uncertainOutcomes.add(ids);
    if (isServing()) {
      moveOn(context);
    }
  }

  void raiseFences(Context context) {
    uncertainOutcomes.expectFences();
    if (isServing()) {
      moveOn(context);
    }
  }

  boolean isMarking() {
    return isServing() && !uncertainOutcomes.isIdle();
  }

  void take(Backup.Request request, Context context) {
    if (shardAdmission.hasRoomToResolve()) {
      backupHandler.take(request, context);
    }
    moveOn(context);
  }

  void take(ClockPoll.Reading reading, Context context) {
    clocks.heard(reading);
    keyExpirer.heardClocks(context);
    aging.ifPresent(it -> it.sweepIfDue(context));
    expireDeadlines(context);
    moveOn(context);
  }

  void membersChanged(long epoch, Context context) {
    moveHandler.changed(epoch, context);
  }

  void written(long number, Context context) {
    List<Disk.Change> changes = writePipeline.written(number, context);
    commitStallDetector.end();
    deferredVoteReplies.written(number, context);
    rowCache.written(number);
    entryReader.written(number);
    splitSender.written(number, changes);
    uncertainOutcomes.written(number, context);
    moveHandler.written(number, context);
    expansionThrottle.written(number, context);
    preparedTransactions.commitThrottled(context);
    moveOn(context);
  }

  void confirmed(long number, Context context) {
    writePipeline.confirmed(number, context);
    moveOn(context);
  }

  void found(ReadPurpose readPurpose, List<Disk.Row> rows, Context context) {
    switch (readPurpose) {
      case SUMMARY -> recoverSummary(rows, context);
      case UNDECIDED -> recovery.recoverUndecided(rows, context).forEach(it -> start(it, context));
      case LOAD -> {
        for (RowTask rowTask : rowCache.loaded(rows, context)) {
          runOrFetch(rowTask, context);
        }
      }
      case BODIES ->
          largeValueLoader.fetched(rows, context).forEach(rowTask -> run(rowTask, context));
      case SCAN -> keyScans.scanned(rows, context);
      case ENTRIES -> entryReader.found(rows, context).ifPresent(it -> reconsider(it, context));
      case EXPIRIES -> keyExpirer.scanned(rows, context);
      case INDEX -> keyIndex.scanned(rows, context);
      case SWEEP -> start(aging.orElseThrow().sift(rows, context), context);
      case VOTES ->
          partialVoteCollector.scanned(rows, voteGarbageCollector.forgottenBelow(), context);
      case COPY -> splitSender.scanned(rows, context);
      case OUTCOMES -> outcomeSearch.scanned(rows, context);
      case BACKUP -> backupHandler.found(rows, context);
      case ADOPTION -> {
        if (splitChildRecovery.found(rows, context)) {
          recovery.beginAgain(context);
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
      case RESEND_CHUNK -> splitSender.overdue(context);
      case END_KEYS -> keyExpirer.tick(context);
      case CHANGE_LOG_LEASE -> writePipeline.changeLog().tick(context);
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
    if (shardAdmission.hasRoomToResolve()) {
      start(
          new RowTask.Challenge(it.attempt(), it.slot(), it.insists(), it.asker(), slots), context);
    }
  }

  private void admit(PendingRequest pendingRequest, Context context) {
    clockSkewHints.compareBirth(pendingRequest, context);
    boolean room =
        shardAdmission.hasRoomFor(pendingRequest, context)
            && (pendingRequest.isRead() || !splitSender.isBehind());
    if (accepts(pendingRequest.client, pendingRequest.slot, room, context)) {
      shardAdmission.begin(pendingRequest);
      prepareHandler.expect(pendingRequest);
      start(pendingRequest, context);
    }
  }

  /** The lookup waits for any attempt that holds the id, and its answer for the raised bound. */
  private void expireDeadlines(Context context) {
    for (Shard.Expire expire : clocks.takeDecided()) {
      if (clocks.hasPassed(expire.untilMillis())) {
        context.mark("expired a deadline");
        keyspace.expire(expire.untilMillis());
        writePipeline.keepReadsBehind();
      } else {
        context.mark("kept a deadline open");
      }
      admit(PendingRequest.of(expire.lookup()), context);
    }
  }

  private void survey(Shard.Request request, Ref<Shard.Reply> client, int slot, Context context) {
    if (accepts(client, slot, shardAdmission.hasRoomForNewWork(), context)) {
      keyScans.add(request);
    }
  }

  private boolean accepts(Ref<Shard.Reply> client, int slot, boolean room, Context context) {
    boolean owned = slotOwnership.owns(slot);
    if (!owned && shardAdmission.hasRoomToResolve()) {
      slotOwnership.reroute(slot, client);
    } else if (!room) {
      context.mark("overloaded");
      context.send(client, new Shard.Overloaded(shard));
    }
    return owned && room;
  }

  private Resharding.SizeReport weight(Context context) {
    return new Resharding.SizeReport(
        shard,
        context.self().node(),
        slotOwnership.ownsAny() ? Optional.of(slotOwnership.slots()) : Optional.empty(),
        keyspace.keys(),
        splitSender.keysCopied());
  }

  private void start(RowTask rowTask, Context context) {
    Optional<AttemptId> attempt = rowTask.votesOn();
    boolean hasNoVote = attempt.isPresent() && newAttemptFilter.meet(attempt.get());
    if (rowCache.enter(rowTask, hasNoVote)) {
      runOrFetch(rowTask, context);
    }
  }

  private void endKeys(Context context) {
    while (keyExpirer.hasWork()) {
      RowTask task = keyExpirer.nextTask();
      if (task instanceof PendingRequest end) {
        prepareHandler.expect(end);
      }
      if (task != null) {
        start(task, context);
      } else {
        PendingRequest released = keyExpirer.nextReleased();
        prepareHandler.expect(released);
        runOrFetch(released, context);
      }
    }
  }

  private void reconsider(PendingRequest read, Context context) {
    prepareHandler.expect(read);
    prepareHandler.consider(read, context);
  }

  private void runOrFetch(RowTask rowTask, Context context) {
    boolean onlyAnswered =
        rowTask instanceof PendingRequest pendingRequest
            && !prepareHandler.mayNeedVote(pendingRequest);
    if (onlyAnswered || !largeValueLoader.enqueue(rowTask)) {
      run(rowTask, context);
    }
  }

  private void run(RowTask rowTask, Context context) {
    switch (rowTask) {
      case PendingRequest pendingRequest -> prepareHandler.consider(pendingRequest, context);
      case RowTask.Challenge challenge -> prepareHandler.challenge(challenge, context);
      case RowTask.Expiry expiry -> {
        aging.orElseThrow().expire(expiry, context);
        writePipeline.keepReadsBehind();
      }
      case RowTask.Overdue overdue -> keyExpirer.plan(overdue, context);
      case RowTask.Marking marking -> uncertainOutcomes.mark(marking, context);
      case RowTask.Retraction retraction -> prepareHandler.retract(retraction, context);
      case RowTask.Recovery attempt -> {
        preparedTransactions.recover(attempt, context);
        recovery.onAttemptRecovered();
      }
    }
  }

  private void recoverSummary(List<Disk.Row> rows, Context context) {
    aging.ifPresent(RetentionSweeper::dropProgress);
    writePipeline.changeLog().forgetRecovered();
    voteGarbageCollector.forgetRecovered();
    partialVoteCollector.forgetRecovered();
    keyspace.forgetRecovered();
    for (Disk.Row row : rows) {
      switch (row.value()) {
        case ShardRow.Watermarks watermarks -> {
          voteGarbageCollector.recover(watermarks);
          newAttemptFilter.recover(watermarks);
        }
        case ShardRow.Generation generation -> keyspace.recover(generation);
        case ShardRow.RetentionProgress progress -> aging.ifPresent(it -> it.recover(progress));
        case ShardRow.VoteGcProgress progress -> voteGarbageCollector.recover(progress);
        case ShardRow.PartialGcProgress partialGcProgress ->
            partialVoteCollector.recover(partialGcProgress);
        case ShardRow.EarliestExpiry earliest -> keyspace.expiries().recover(earliest);
        case ShardRow.LastLoss loss -> keyspace.recover(loss);
        case ShardRow.KeyCount keyCount -> keyspace.recover(keyCount);
        case ShardRow.OwnershipRecord ownershipRecord -> slotOwnership.recover(ownershipRecord);
        case ShardRow.CopyProgress progress -> splitCheckpoint.recover(progress);
        case ShardRow.FinalSplitChunk finalSplitChunk ->
            splitSender.recover(finalSplitChunk, context);
        case ShardRow.LastReceivedChunk lastReceivedChunk ->
            splitReceiver.recover(lastReceivedChunk);
        case ShardRow.ChangeLogHead head -> writePipeline.changeLog().recover(head);
        case ShardRow.LatestMove move -> moveHandler.recover(move);
        default -> throw new BrokenPromise("the summary has only rows of its own kinds");
      }
    }
  }

  /**
   * Ends a round of inputs. Unless a key falls free, the queues move only here: a hot key changes
   * with nearly every input, and each look at its queue takes time for every waiter.
   */
  private void sendBatches(Context context) {
    batchesDue = false;
    if (prepareHandler.mayAdvance()) {
      prepareHandler.advance(context);
    }
    if (writePipeline.isUrgent()) {
      writePipeline.flush(context);
    }
    writePipeline.confirmReads(context);
  }

  /** A version of the new generation would hide the writes of the votes from the last. */
  private void growOlder(Context context) {
    if (!aging.orElseThrow().stepEnded(context)) {
      return;
    }
    preparedTransactions.discloseAll(context);
    writePipeline.keepReadsBehind();
  }

  private void patrol(Context context) {
    patrolDue = false;
    if (verifiedRecoveryPoints.patrol(preparedTransactions.undecided())) {
      deferredVoteReplies.recoveryPointsChanged(context);
    }
    preparedTransactions.patrol(context);
    prepareHandler.patrol(context);
    commitStallDetector.patrol();
    if (writePipeline.hasUnsentChanges()) {
      writePipeline.flush(context);
    }
  }

  /**
   * Follows every input: starts whatever may start now, and sets the timers that there is work for.
   */
  private void moveOn(Context context) {
    splitSender.advance(context);
    if (lockManager.hasVacancy()) {
      prepareHandler.advance(context);
    }
    endKeys(context);
    keyScans.advance(context);
    entryReader.advance(context);
    if (largeValueLoader.hasQueue()) {
      largeValueLoader.advance(prepareHandler::mayNeedVote, context);
    }
    context.nowHolds(
        Participant.MEMORY, shardAdmission.heldBytes() + largeValueLoader.awaitedBytes());
    // Nothing may be forgotten before all that is undecided is known.
    if (isServing()) {
      backupHandler.advance(context);
      keyExpirer.keepTime(context);
      keyIndex.buildIfMissing(context);
      voteGarbageCollector.keepTime(context);
      if (aging.isPresent()) {
        aging.get().keepTime(context);
      }
      if (!uncertainOutcomes.isIdle()) {
        uncertainOutcomes.raiseFences();
        uncertainOutcomes.nextPage().ifPresent(marking -> start(marking, context));
      }
    }
    if (rowCache.hasRowsToLoad()) {
      rowCache.askTable(context);
    }
    if (!batchesDue
        && (writePipeline.isUrgent()
            || writePipeline.owesConfirm()
            || prepareHandler.mayAdvance())) {
      batchesDue = true;
      context.soon(LeaderTimer.SEND_BATCHES);
    }
    boolean unhurriedChanges = writePipeline.hasUnsentChanges() && !writePipeline.isUrgent();
    if (!patrolDue
        && (unhurriedChanges
            || commitStallDetector.isBeingTimed()
            || prepareHandler.waiters() > 0
            || prepareHandler.reservesFunds()
            || largeValueLoader.hasQueue()
            || !preparedTransactions.undecided().isEmpty())) {
      patrolDue = true;
      context.setTimer(LeaderTimer.PATROL, patrolPeriod);
    }
  }
}
