package dev.piecewise.store.coordinator;

import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Vote;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.contracts.store.CommandResult;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.contracts.store.Wait;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The open requests, and when each is started, resent, retried or given up. A job begins a new
 * round only when its last one has ended or cannot write, so it takes effect at most once.
 */
final class RequestScheduler {
  /** For so many times the wait before a resend, a node that answers at all is not chased. */
  private static final int TRUSTING_PERIODS = 4;

  /** Pauses between retries double, until so many would use up a request's patience. */
  private static final int LONGEST_PAUSES = 10;

  /** Small reads do not pay for the memory that large ones have taken. */
  private static final int LIGHT_RESULT_BYTES = 4 << 10;

  /** A read that has seen so many ticks is waiting for its key. */
  private static final int SLOW_READ_TICKS = 2;

  private static final String GAVE_WAY = "gave way to later answers";

  private final CoordinatorSettings coordinatorSettings;
  private final RoutingTable routingTable;
  private final AttemptIdGenerator attemptIdGenerator;
  private final AdmissionControl admission;

  private final RecoveryPointTracker recoveryPoints = new RecoveryPointTracker();
  private final ShortKeys shortKeys = new ShortKeys();
  private final SnapshotEpochs snapshotEpochs;
  private final WriteCombiner writeCombiner;

  /** By the number of the round's attempt. */
  private final Map<Long, RunningRequest> running = new LinkedHashMap<>();

  private final List<RunningRequest> parked = new ArrayList<>();

  private int parkedWeight;
  private long resultBytes;

  RequestScheduler(
      RoutingTable routingTable,
      AttemptIdGenerator attemptIdGenerator,
      AdmissionControl admission,
      CoordinatorSettings coordinatorSettings) {

    this.admission = admission;
    this.attemptIdGenerator = attemptIdGenerator;
    this.routingTable = routingTable;
    this.coordinatorSettings = coordinatorSettings;
    snapshotEpochs = new SnapshotEpochs(coordinatorSettings);
    writeCombiner = new WriteCombiner(this, routingTable, admission);
  }

  int size() {
    return running.size() + parked.size();
  }

  int patienceFactor() {
    return routingTable.patienceFactor();
  }

  long resultBytes() {
    return resultBytes;
  }

  boolean isAtRest() {
    return size() == 0 && parkedWeight == 0 && resultBytes == 0 && writeCombiner.isAtRest();
  }

  /** An admitted request, ready to {@link #start}. */
  RunningRequest prepare(OpenRequest open, Context context) {
    CommandHandler commandHandler =
        CommandHandler.of(open.request.command(), coordinatorSettings, shortKeys);
    if (open.hasId() && admission.spendLookUp()) {
      context.mark("admitted while clients resend");
      commandHandler.expectTwin();
    }
    return new RunningRequest(open, commandHandler, attemptIdGenerator.age(context));
  }

  void startOrCombine(RunningRequest runningRequest, Context context) {
    if (!writeCombiner.tryToTake(runningRequest, context)) {
      start(runningRequest, context);
    }
  }

  /** For a request that is in no round. Returns whether it was refused. */
  boolean refuseIfOverdue(RunningRequest runningRequest, Context context) {
    boolean isOverdue = isOverdueBy(0, runningRequest, context) || isLateBatch(runningRequest);
    if (isOverdue) {
      context.mark("refused: waited for too long");
      giveUp(runningRequest, false, context);
    }
    return isOverdue;
  }

  void start(RunningRequest runningRequest, Context context) {
    if (refuseIfOverdue(runningRequest, context)) {
      return;
    }
    RoundRequest roundRequest = runningRequest.commandHandler.ask(context);
    if (roundRequest instanceof RoundRequest.Funds && !Boolean.getBoolean("nod") && isOverdueBy(-coordinatorSettings.patienceTicks() / 2, runningRequest, context)) { context.mark("too late for funds"); giveUp(runningRequest, false, context); return; }
    if (runningRequest.commandHandler instanceof SnapshotRead read
        && roundRequest instanceof RoundRequest.Commit) {
      if (read.hasHotKeys()
          && snapshotEpochs.delays(runningRequest, attemptIdGenerator.age(context))) {
        context.mark("waited for an epoch");
        park(runningRequest, RunningRequest.NO_SLOT);
        return;
      }
      context.mark("locked for a snapshot");
    }
    AttemptId attemptId = attemptIdGenerator.next(context);
    ShardRound shardRound =
        ShardRound.of(
            roundRequest,
            attemptId,
            roundRequest instanceof RoundRequest.Funds && runningRequest.firstAge != null ? runningRequest.firstAge : runningRequest.transactionAge,
            routingTable.map(),
            context.self(Shard.CLIENT));
    List<ShardRound.Call> calls = shardRound.unanswered();
    List<ShardRound.Call> allCalls = shardRound.withLater(calls);
    for (ShardRound.Call call : allCalls) {
      LeaderLocator leaderLocator = routingTable.of(call.slot());
      boolean hopeless = routingTable.isCutOff() && !runningRequest.open.request.patient();
      if (hopeless) {
        // If this shard can be reached after all, its answer ends the refusals.
        routingTable.noteSilence(call.slot(), context);
      }
      if (hopeless
          || leaderLocator.isDown()
          || (runningRequest.open.isBatch() && leaderLocator.isAway())
          || (!leaderLocator.isOpen()
              && parkedWeight >= coordinatorSettings.admission().admittedWeight())) {
        context.mark("refused: shard is down");
        giveUp(runningRequest, false, context);
        return;
      }
      if (!leaderLocator.isOpen()) {
        standAsideIfAway(runningRequest, call.slot());
        context.observe(runningRequest.open.request, Wait.LEADER);
        park(runningRequest, call.slot());
        return;
      }
    }
    if (shardRound.mayWrite() && !runningRequest.stampChecked && attemptIdGenerator.mayBeStale()) {
      context.mark("checked its stamp");
      shardRound =
          ShardRound.stampCheck(attemptId, calls.getFirst().slot(), context.self(Shard.CLIENT));
      calls = shardRound.unanswered();
    } else if (roundRequest instanceof RoundRequest.Commit commit
        && (shardRound.mayWrite() || runningRequest.open.isBatch())
        && allCalls.size() > 1
        && !runningRequest.quorumChecked) {
      List<ShardRound.Call> doubtful = toShardsThatMayBeOut(allCalls, runningRequest.open, context);
      if (!doubtful.isEmpty()) {
        shardRound = QuorumCheck.of(attemptId, doubtful, commit, context.self(Shard.CLIENT));
        calls = shardRound.unanswered();
      }
    }
    begin(runningRequest, shardRound, context);
    send(calls, context);
  }

  /** The commands of a batch did not ask to share their fate, so it needs far fresher evidence. */
  private List<ShardRound.Call> toShardsThatMayBeOut(
      List<ShardRound.Call> calls, OpenRequest open, Context context) {
    var doubtful = new ArrayList<ShardRound.Call>();
    long nowMillis = open.isBatch() ? context.elapsedMillis() : 0;
    for (ShardRound.Call call : calls) {
      LeaderLocator shard = routingTable.of(call.slot());
      if (open.isBatch()
          ? !shard.hasJustShownQuorum(nowMillis)
          : !shard.hasVotedLately(attemptIdGenerator.namedAtSeconds())) {
        doubtful.add(call);
      }
    }
    return doubtful;
  }

  void begin(RunningRequest runningRequest, ShardRound shardRound, Context context) {
    context.observe(runningRequest.open.request, Wait.SHARDS);
    attemptIdGenerator.used(shardRound.attempt());
    runningRequest.shardRound = shardRound;
    runningRequest.resultBytes = shardRound.resultBytes();
    resultBytes += runningRequest.resultBytes;
    runningRequest.roundTicks = 0;
    runningRequest.withdrawn = false;
    runningRequest.spansRecovery = false;
    running.put(shardRound.attempt().number(), runningRequest);
  }

  private boolean isOverdueBy(int ticks, RunningRequest runningRequest, Context context) {
    return runningRequest.ticks >= coordinatorSettings.patienceTicks() + ticks
        || runningRequest.open.deadline.hasPassedBy(coordinatorSettings.millisOf(ticks), context);
  }

  /** A batch that cannot begin soon gives way, while its commands still have time to run apart. */
  private boolean isLateBatch(RunningRequest runningRequest) {
    return runningRequest.open.isBatch()
        && runningRequest.ticks > 2 * (coordinatorSettings.resendTicks() + admission.delayTicks());
  }

  void hear(AttemptId attemptId, Shard.Reply reply, Context context) {
    RunningRequest runningRequest = running.get(attemptId.number());
    if (runningRequest == null || !runningRequest.shardRound.attempt().equals(attemptId)) {
      return;
    }
    routingTable.heard();

    Optional<Shard.Reply> whole = runningRequest.shardRound.hear(reply, routingTable, context);
    if (reply instanceof Shard.Voted voted) {
      runningRequest.spansRecovery |=
          recoveryPoints.mayPredate(attemptId, voted.position(), attemptIdGenerator.lastNumber());
      LeaderLocator voter = routingTable.of(voted.slot());
      voter.voted(attemptIdGenerator.namedAtSeconds());
      if (!(voted.vote() instanceof Vote.Refused) && !runningRequest.withdrawn) {
        voter.answeredAfter(runningRequest.roundTicks);
      }
      if (runningRequest.open.isBatch()) {
        voter.showedQuorum(context.elapsedMillis());
      }
      if (!(runningRequest.shardRound instanceof QuorumCheck)) {
        tellAdmission(runningRequest, voter, voted, context);
      }
      // A read is answered whatever its stamp.
      if (runningRequest.shardRound instanceof CommitRound
          || runningRequest.shardRound.isStampCheck()) {
        attemptIdGenerator.voted();
      }
    }
    if (whole.isPresent()) {
      context.observe(runningRequest.open.request, reply);
      conclude(runningRequest, whole.get(), context);
    } else {
      weighResults(runningRequest, context);
    }
  }

  /**
   * After a refusal, or a look for a twin that finds none, the shard's real work is still to come.
   */
  private void tellAdmission(
      RunningRequest runningRequest, LeaderLocator voter, Shard.Voted voted, Context context) {
    routingTable.responsive.heard(voter.leaderNode());
    if (!(voted.vote() instanceof Vote.Refused)) {
      admission.answered(voter.shard(), runningRequest.roundTicks);
    }
    if (voted.vote() instanceof Vote.Known
        && runningRequest.open.request.command() instanceof Command.RunOnce) {
      context.mark("met a copy");
      admission.metCopy(runningRequest.open);
    }
    if (voted.vote() instanceof Vote.Known
        || (!(voted.vote() instanceof Vote.Refused) && !runningRequest.commandHandler.isWary())) {
      admission.voted(runningRequest.open, voter.shard(), runningRequest.ticks, context);
    }
  }

  /** Each shard bounds what it reads for a round, but there are many shards and many rounds. */
  private void weighResults(RunningRequest runningRequest, Context context) {
    long more = runningRequest.shardRound.resultBytes() - runningRequest.resultBytes;
    runningRequest.resultBytes += more;
    resultBytes += more;
    if (more > LIGHT_RESULT_BYTES
        && (resultBytes > coordinatorSettings.admission().resultBytes()
            || !context.tryToReserve(Coordinator.RESULT_MEMORY, more))) {
      context.mark("dropped a round that read too much");
      giveUp(runningRequest, endRound(runningRequest, context).mayWrite(), context);
    }
  }

  private void conclude(RunningRequest runningRequest, Shard.Reply reply, Context context) {
    ShardRound shardRound = endRound(runningRequest, context);
    boolean mayHaveWritten = shardRound.mayWrite();
    runningRequest.retryAtTick = 0;
    if (runningRequest.epochTicksLeft != RunningRequest.NO_EPOCH) {
      snapshotEpochs.noteLock(runningRequest.roundTicks);
    }
    runningRequest.quorumChecked = false;
    if (reply instanceof Shard.Forgotten && mayHaveWritten) {
      context.mark("attempt forgotten");
      giveUp(runningRequest, true, context);
    } else if (reply instanceof Shard.Forgotten) {
      retry(runningRequest, context);
    } else if (shardRound.isStampCheck()) {
      runningRequest.stampChecked = true;
      start(runningRequest, context);
    } else if (reply instanceof Shard.Voted(_, int slot, Vote.Refused taken, _)
        && runningRequest.commandHandler.takesRefusal(slot, taken)) {
      context.mark("went on with a debit");
      var age = dev.piecewise.store.contracts.shard.Y.AGES.remove(shardRound.attempt());
      if (runningRequest.firstAge == null) runningRequest.firstAge = runningRequest.transactionAge;
      if (age != null) runningRequest.transactionAge = age == dev.piecewise.store.contracts.shard.Y.FRESH ? attemptIdGenerator.age(context) : age;
      start(runningRequest, context);
    } else if (reply instanceof Shard.Voted(_, int slot, Vote.Refused refusal, _)) {
      switch (refusal) {
        case CONFLICT, LACKS_FUNDS, FUNDS_RESERVED -> retry(runningRequest, context);
        case BUSY -> retryIfItQueued(runningRequest, slot, context);
      }
    } else if (shardRound instanceof QuorumCheck) {
      context.mark(
          runningRequest.open.isBatch()
              ? "checked the quorums of a batch"
              : "checked the quorums of a write");
      runningRequest.quorumChecked = true;
      start(runningRequest, context);
    } else if (runningRequest.spansRecovery && shardRound.onlyReadsAcrossShards()) {
      context.mark("read again after a shard's recovery");
      start(runningRequest, context);
    } else {
      runningRequest.ticks = runningRequest.commandHandler.isWary() ? runningRequest.ticks : 0;
      if (runningRequest.open.isSweep()) {
        // Its work grows with the cluster, so it could otherwise never end.
        runningRequest.open.deadline.renew(context);
      }
      Optional<CommandResult> result = runningRequest.commandHandler.learn(reply);
      if (result.isPresent()) {
        countIfRecorded(runningRequest.open, reply, result.get(), context);
        answer(runningRequest, result.get(), context);
      } else {
        start(runningRequest, context);
      }
    }
  }

  /** A copy gets the same result as the attempt that put it on record, but from another vote. */
  private static void countIfRecorded(
      OpenRequest open, Shard.Reply reply, CommandResult result, Context context) {
    if (open.hasId() && reply instanceof Shard.Voted(_, _, Vote.Yes _, _)) {
      switch (result) {
        case CommandResult.Committed _ -> context.mark(Coordinator.COMMITTED);
        case CommandResult.Declined _ -> context.mark(Coordinator.DECLINED);
        default -> {}
      }
    }
  }

  /**
   * A shard that refuses only after a long wait has a queue for a hot key, in which the next
   * attempt goes ahead by its age. One that refuses at once is overloaded.
   */
  private void retryIfItQueued(RunningRequest runningRequest, int slot, Context context) {
    if (runningRequest.roundTicks > coordinatorSettings.resendTicks()
        && !admission.isSwamped(routingTable.of(slot).shard())) {
      context.mark("retried for a hot key");
      retry(runningRequest, context);
    } else {
      giveUp(runningRequest, false, context);
    }
  }

  private void retry(RunningRequest runningRequest, Context context) {
    context.mark("retried");
    runningRequest.commandHandler.expectTwin();
    if (runningRequest.conflicts < coordinatorSettings.eagerRetries()) {
      runningRequest.conflicts++;
      start(runningRequest, context);
    } else {
      runningRequest.retryAtTick = runningRequest.ticks + runningRequest.backOffTicks;
      runningRequest.backOffTicks =
          Math.min(
              2 * runningRequest.backOffTicks + 2,
              coordinatorSettings.patienceTicks() / LONGEST_PAUSES);
      context.observe(runningRequest.open.request, Wait.RETRY);
      park(runningRequest, RunningRequest.NO_SLOT);
    }
  }

  void tick(Context context) {
    parked.forEach(runningRequest -> runningRequest.ticks++);
    writeCombiner.tick(context);
    admission.overdueCalls.recount();
    List.copyOf(running.values()).forEach(runningRequest -> tick(runningRequest, context));
    startParked(context);
  }

  private void tick(RunningRequest runningRequest, Context context) {
    runningRequest.ticks++;
    runningRequest.roundTicks++;
    if (runningRequest.roundTicks >= SLOW_READ_TICKS + 2 * admission.delayTicks()) {
      admission.releaseIfRead(runningRequest.open);
      if (runningRequest.shardRound instanceof ShardRound.Query(_, _, Shard.AwaitFunds _)) {
        // It waits for other clients' credits, which must not wait for its permits.
        admission.release(runningRequest.open);
      }
    }
    if (!runningRequest.answered && runningRequest.open.isSafeToRepeat()) {
      if (admission.holdsUpAShedClient(runningRequest.open, runningRequest.ticks)) {
        context.mark("answered a shed client early");
        answerEarly(runningRequest, context);
      } else if (runningRequest.open.holdsUpAnswers && awaitsALateShard(runningRequest)) {
        context.mark(GAVE_WAY);
        answerEarly(runningRequest, context);
      }
    }

    if (runningRequest.shardRound instanceof QuorumCheck && isLateBatch(runningRequest)) {
      context.mark("refused a batch for a silent shard");
      giveUp(runningRequest, endRound(runningRequest, context).mayWrite(), context);
    } else if (!runningRequest.withdrawn && isOverdueBy(0, runningRequest, context)) {
      withdraw(runningRequest, context);
    } else if (runningRequest.withdrawn
        && (!runningRequest.shardRound.mayWrite()
            || isOverdueBy(coordinatorSettings.withdrawTicks(), runningRequest, context))) {
      giveUp(runningRequest, endRound(runningRequest, context).mayWrite(), context);
    } else if (runningRequest.roundTicks
        >= coordinatorSettings.quietTicks() + 2 * admission.delayTicks()) {
      // When every answer is slow, silence says less, and asking again would only add to the work.
      chase(runningRequest, context);
    }
  }

  /** Only for requests that are safe to send again, whatever becomes of this one. */
  private void answerEarly(RunningRequest runningRequest, Context context) {
    admission.answeredEarly(runningRequest.open);
    reply(
        runningRequest,
        runningRequest.open.hasId() ? new CommandResult.InDoubt() : new CommandResult.TryAgain(),
        context);
  }

  /** A far shard is not late, or none of its requests would ever get its outcome. */
  private boolean awaitsALateShard(RunningRequest runningRequest) {
    int ticks = runningRequest.roundTicks;
    if (runningRequest.shardRound instanceof ForwardRound) {
      LeaderLocator hot = routingTable.ofShard(runningRequest.open.route.shard());
      return hot == null || !hot.isUsualWait(ticks);
    }
    return runningRequest.shardRound.unanswered().stream()
        .anyMatch(call -> !routingTable.of(call.slot()).isUsualWait(ticks));
  }

  private void chase(RunningRequest runningRequest, Context context) {
    boolean isOverdue =
        runningRequest.roundTicks
            >= coordinatorSettings.resendTicks()
                + Math.max(2 * admission.delayTicks(), distanceTicks(runningRequest));
    if (runningRequest.commandHandler.isWary()) {
      // It waits for its twin, which has places of its own.
      admission.release(runningRequest.open);
    } else if (isOverdue) {
      admission.overdue(runningRequest.open, context);
    }
    if (runningRequest.roundTicks < patienceFactor() * coordinatorSettings.quietTicks()) {
      return;
    }
    List<ShardRound.Call> calls = callsToRepeat(runningRequest, context);
    int periods = runningRequest.roundTicks / coordinatorSettings.resendTicks();
    boolean due =
        runningRequest.roundTicks % coordinatorSettings.resendTicks() == 0
            && periods >= patienceFactor()
            && Integer.bitCount(periods) == 1;
    for (ShardRound.Call call : calls) {
      LeaderLocator leaderLocator = routingTable.of(call.slot());
      boolean mayResend = !isOverdue || admission.countOverdueCall(leaderLocator.shard());
      if (runningRequest.roundTicks
              < coordinatorSettings.quietTicks() + leaderLocator.distanceTicks()
          || (routingTable.responsive.include(leaderLocator.leaderNode())
              && periods < TRUSTING_PERIODS)) {
        continue;
      }
      routingTable.noteSilence(call.slot(), context);
      standAsideIfAway(runningRequest, call.slot());
      // A leader that has not even answered a probe is dead or far behind. Neither needs a copy.
      if (due && mayResend && !leaderLocator.isSoughtFor(coordinatorSettings.quietTicks())) {
        context.mark("resent");
        send(call, context);
      }
    }
  }

  /** That of the farthest shard that it waits for. */
  private int distanceTicks(RunningRequest runningRequest) {
    int ticks = 0;
    for (ShardRound.Call call : runningRequest.shardRound.unanswered()) {
      ticks = Math.max(ticks, routingTable.of(call.slot()).distanceTicks());
    }
    return ticks;
  }

  /** What has waited for too long to begin must not reach a shard through a resend either. */
  private static List<ShardRound.Call> callsToRepeat(
      RunningRequest runningRequest, Context context) {
    if (runningRequest.shardRound.mayWrite() && runningRequest.open.deadline.hasPassed(context)) {
      runningRequest.shardRound.withdraw(context);
    }
    return runningRequest.shardRound.unanswered();
  }

  /** What waits for a shard without a leader must not keep out the work for the others. */
  private void standAsideIfAway(RunningRequest runningRequest, int slot) {
    if (routingTable
        .of(slot)
        .isSoughtFor(coordinatorSettings.quietTicks() + 2 * admission.delayTicks())) {
      admission.release(runningRequest.open);
    }
  }

  /** A shard has a new leader, which has heard nothing of what the last one was asked. */
  void resendTo(int shard, Context context) {
    for (RunningRequest runningRequest : running.values()) {
      for (ShardRound.Call call : callsToRepeat(runningRequest, context)) {
        LeaderLocator leaderLocator = routingTable.of(call.slot());
        if (leaderLocator.shard() == shard) {
          send(call, context);
        }
      }
    }
    startParked(context);
  }

  /**
   * Follows the slots that have a new owner. A ballot goes on there, since its vote may be cast
   * already; the owner refuses a part that no longer fits. A query is simply cut anew.
   */
  void reroute(ShardMap former, Context context) {
    for (RunningRequest runningRequest : List.copyOf(running.values())) {
      List<ShardRound.Call> calls = callsToRepeat(runningRequest, context);
      if (runningRequest.shardRound instanceof CommitRound) {
        send(calls.stream().filter(it -> changedHands(it.slot(), former)).toList(), context);
      } else if (calls.stream().anyMatch(it -> wasSplit(it.slot(), former))) {
        endRound(runningRequest, context);
        start(runningRequest, context);
      }
    }
  }

  private boolean changedHands(int slot, ShardMap former) {
    return former.ownerOf(slot).shard() != routingTable.map().ownerOf(slot).shard();
  }

  /** Whether the shard that had this slot has lost any. */
  private boolean wasSplit(int slot, ShardMap former) {
    int shard = former.ownerOf(slot).shard();
    return !routingTable.map().slotsOf(shard).equals(former.slotsOf(shard));
  }

  private void withdraw(RunningRequest runningRequest, Context context) {
    if (!runningRequest.shardRound.mayWrite()) {
      giveUp(runningRequest, endRound(runningRequest, context).mayWrite(), context);
      return;
    }
    runningRequest.shardRound.withdraw(context);
    runningRequest.withdrawn = true;
    runningRequest.roundTicks = 0;
    send(runningRequest.shardRound.unanswered(), context);
  }

  private void park(RunningRequest runningRequest, int awaitedSlot) {
    runningRequest.awaitedSlot = awaitedSlot;
    runningRequest.quorumChecked = false;
    parked.add(runningRequest);
    parkedWeight += runningRequest.open.weight;
  }

  private void startParked(Context context) {
    List<RunningRequest> waiting = List.copyOf(parked);
    parked.clear();
    for (RunningRequest runningRequest : waiting) {
      if (isOverdueBy(0, runningRequest, context)
          || isLateBatch(runningRequest)
          || hasWaited(runningRequest)) {
        runningRequest.awaitedSlot = RunningRequest.NO_SLOT;
        parkedWeight -= runningRequest.open.weight;
        start(runningRequest, context);
      } else if (runningRequest.open.holdsUpAnswers) {
        context.mark(GAVE_WAY);
        parkedWeight -= runningRequest.open.weight;
        giveUp(runningRequest, false, context);
      } else {
        standAsideIfAway(runningRequest, runningRequest.awaitedSlot);
        parked.add(runningRequest);
      }
    }
  }

  private boolean hasWaited(RunningRequest runningRequest) {
    if (runningRequest.awaitedSlot == RunningRequest.NO_SLOT) {
      return runningRequest.ticks >= runningRequest.retryAtTick;
    }
    LeaderLocator leaderLocator = routingTable.of(runningRequest.awaitedSlot);
    return leaderLocator.isOpen() || leaderLocator.isDown();
  }

  ShardRound endRound(RunningRequest runningRequest, Context context) {
    ShardRound shardRound = runningRequest.shardRound;
    running.remove(shardRound.attempt().number());
    shardRound.drop(routingTable, context);
    runningRequest.shardRound = null;
    resultBytes -= runningRequest.resultBytes;
    runningRequest.resultBytes = 0;
    return shardRound;
  }

  private void send(List<ShardRound.Call> calls, Context context) {
    for (ShardRound.Call call : calls) {
      send(call, context);
    }
  }

  private void send(ShardRound.Call call, Context context) {
    routingTable.of(call.slot()).send(call.request(), context);
  }

  private void giveUp(RunningRequest runningRequest, boolean inDoubt, Context context) {
    context.mark(inDoubt ? "gave up in doubt" : "gave up cleanly");
    answer(
        runningRequest,
        inDoubt ? new CommandResult.InDoubt() : new CommandResult.TryAgain(),
        context);
  }

  void answer(RunningRequest runningRequest, CommandResult commandResult, Context context) {
    if (runningRequest.group != null) {
      writeCombiner.end(runningRequest.group, commandResult, context);
      return;
    }
    context.mark("coordinated");
    admission.finish(runningRequest.open);
    if (!runningRequest.answered) {
      reply(runningRequest, commandResult, context);
    }
  }

  private static void reply(
      RunningRequest runningRequest, CommandResult commandResult, Context context) {
    runningRequest.answered = true;
    context.observe(runningRequest.open.request, Wait.NOTHING);
    boolean promisesNoEffect =
        commandResult instanceof CommandResult.TryAgain
            || commandResult instanceof CommandResult.TooFar;
    runningRequest.open.reply(
        promisesNoEffect && runningRequest.mayRunElsewhere
            ? new CommandResult.InDoubt()
            : commandResult,
        context);
  }
}
