package dev.piecewise.store.participant;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.PeerShard;
import dev.piecewise.store.contracts.shard.Reconciliation;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Vote;
import dev.piecewise.store.contracts.store.Wait;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Casts one vote on each attempt, and answers reads. It owns the requests that wait for keys. */
final class PrepareHandler {
  private final RowCache rowCache;
  private final WritePipeline writePipeline;
  private final SlotOwnership slotOwnership;
  private final Keyspace keyspace;
  private final LockManager lockManager;
  private final FundsManager fundsManager;
  private final DeferredVoteReplies deferredVoteReplies;
  private final PreparedTransactions preparedTransactions;
  private final VoteGarbageCollector voteGarbageCollector;
  private final PartialVoteCollector partialVoteCollector;
  private final ShardAdmission shardAdmission;
  private final ExpansionThrottle expansionThrottle;
  private final LargeValueLoader largeValueLoader;
  private final UncertainOutcomes uncertainOutcomes;
  private final EntryReader entryReader;
  private final KeyExpirer keyExpirer;
  private final int loggedResultBytes;
  private final int patrolsBeforeRefusing;
  private final SortedMap<AttemptId, PendingRequest> waiting = new TreeMap<>();

  /** The attempts whose rows are being loaded, and whose answers are still wanted. */
  private final Set<AttemptId> expected = new HashSet<>();

  PrepareHandler(
      WritePipeline writePipeline,
      SlotOwnership slotOwnership,
      RowCache rowCache,
      Keyspace keyspace,
      LockManager lockManager,
      DeferredVoteReplies deferredVoteReplies,
      ShardAdmission shardAdmission,
      ExpansionThrottle expansionThrottle,
      LargeValueLoader largeValueLoader,
      PreparedTransactions preparedTransactions,
      VoteGarbageCollector voteGarbageCollector,
      PartialVoteCollector partialVoteCollector,
      UncertainOutcomes uncertainOutcomes,
      EntryReader entryReader,
      KeyExpirer keyExpirer,
      ParticipantSettings participantSettings) {
    this.rowCache = rowCache;
    this.writePipeline = writePipeline;
    this.slotOwnership = slotOwnership;
    this.keyspace = keyspace;
    this.lockManager = lockManager;
    fundsManager = new FundsManager(lockManager, shardAdmission, participantSettings.limits());
    this.deferredVoteReplies = deferredVoteReplies;
    this.shardAdmission = shardAdmission;
    this.expansionThrottle = expansionThrottle;
    this.largeValueLoader = largeValueLoader;
    this.uncertainOutcomes = uncertainOutcomes;
    this.entryReader = entryReader;
    this.keyExpirer = keyExpirer;
    this.preparedTransactions = preparedTransactions;
    this.voteGarbageCollector = voteGarbageCollector;
    this.partialVoteCollector = partialVoteCollector;
    patrolsBeforeRefusing = participantSettings.patience().beforeRefusing();
    loggedResultBytes = participantSettings.limits().loggedResultBytes();
  }

  int waiters() {
    return waiting.size();
  }

  int waitersBehindReservations() {
    return fundsManager.waitersBehindReservations();
  }

  boolean reservesFunds() {
    return fundsManager.needsPatrols();
  }

  void expect(PendingRequest pendingRequest) {
    expected.add(pendingRequest.attemptId);
  }

  /** Whether a request whose rows have come may still need a vote, and not just an answer. */
  boolean mayNeedVote(PendingRequest pendingRequest) {
    return expected.contains(pendingRequest.attemptId)
        && (pendingRequest.voteRow == null || pendingRequest.voteRow.vote().isEmpty());
  }

  /** Takes a request whose rows have come. One answer does for the copies that came meanwhile. */
  void consider(PendingRequest pendingRequest, Context context) {
    boolean wanted =
        expected.remove(pendingRequest.attemptId) && !waiting.containsKey(pendingRequest.attemptId) && !preparedTransactions.holdsBack(pendingRequest.attemptId);
    if (wanted && isStray(pendingRequest)) {
      turnAway(pendingRequest, context);
    } else if (!wanted || answeredFromRecord(pendingRequest, context)) {
      shardAdmission.finish(pendingRequest);
    } else if (hasAnotherPartHere(pendingRequest)) {
      context.mark("refused an attempt from an undone split");
      refuse(pendingRequest, Vote.Refused.CONFLICT, context);
    } else if (pendingRequest.debit != null) {
      awaitFunds(pendingRequest, context);
    } else if (fundsManager.redeemAndFallShort(pendingRequest, keyspace.judge().generation())
        && pendingRequest.mayAwaitFunds) {
      context.mark("refused a debit that lacks funds");
      refuse(pendingRequest, Vote.Refused.LACKS_FUNDS, context);
    } else if (lockManager.mayGo(pendingRequest, keyspace.judge().generation())) {
      vote(pendingRequest, context);
    } else if (lockManager.isClaimed(pendingRequest)) {
      // A client's resend. It would hold keys elsewhere while it waited, in the way of its twin.
      context.mark("refused a second claim");
      refuse(pendingRequest, Vote.Refused.CONFLICT, context);
    } else if (lockManager.crowdsOutAdds(pendingRequest)) {
      context.mark("refused a writer among adds");
      refuse(pendingRequest, Vote.Refused.CONFLICT, context);
    } else if (lockManager.enqueue(pendingRequest)) {
      context.mark("waited for keys");
      startWaiting(pendingRequest, context);
    } else {
      refuse(pendingRequest, Vote.Refused.BUSY, context);
    }
  }

  private void awaitFunds(PendingRequest read, Context context) {
    switch (fundsManager.place(read)) {
      case READY -> vote(read, context);
      case QUEUED -> {
        context.mark("waited for funds");
        startWaiting(read, context);
      }
      case BEHIND_ITS_TWIN -> {
        context.mark("waited behind a twin");
        startWaiting(read, context);
      }
      case SERVED -> {
        context.mark("sent a copy to look for its twin");
        advise(read, Vote.Refused.CONFLICT, context);
        shardAdmission.finish(read);
      }
      case REPEATED -> {
        context.mark("repeated");
        advise(read, Vote.Refused.FUNDS_RESERVED, context);
        shardAdmission.finish(read);
      }
      case FULL -> refuse(read, Vote.Refused.BUSY, context);
    }
  }

  /** A refusal of a read says nothing about the data, so it need not wait for anything. */
  private void advise(PendingRequest read, Vote.Refused advice, Context context) {
    context.send(
        read.client,
        new Shard.Voted(read.attemptId, read.slot, advice, writePipeline.committedPosition()));
  }

  /** Tells the vote on an attempt, after refusing it if there was none. */
  void challenge(RowTask.Challenge challenge, Context context) {
    AttemptId attemptId = challenge.attempt();
    if (!slotOwnership.owns(challenge.slot())) {
      slotOwnership.reroute(challenge.slot(), challenge.asker());
      rowCache.leave(challenge);
      return;
    }
    if ((waiting.containsKey(attemptId) || preparedTransactions.holdsBack(attemptId)) && !challenge.insists()) {
      // It is slow, not stalled. Refusing it would only add its retry to the queue it is in.
      rowCache.leave(challenge);
      return;
    }
    if (waiting.containsKey(attemptId)) {
      context.mark("refused a waiter on request");
      refuse(stopWaiting(attemptId), Vote.Refused.CONFLICT, context);
    } else if (voteRow(attemptId).vote().isEmpty() && !voteGarbageCollector.isSealed(attemptId)) {
      context.mark("refused an attempt unseen");
      cast(attemptId, Vote.Refused.CONFLICT);
    }
    boolean mustAppeal =
        challenge.asker().face().equals(PeerShard.SHARD)
            && challenge.slots().isEmpty()
            && !voteGarbageCollector.isForgotten(attemptId)
            && mayBeCollected(attemptId, List.of());
    if (!mustAppeal) {
      tell(attemptId, challenge.slot(), challenge.slots(), challenge.asker(), context);
    }
    rowCache.leave(challenge);
  }

  /** The only change that a vote ever has. See {@link Reconciliation.RetractVote}. */
  void retract(RowTask.Retraction retraction, Context context) {
    AttemptId attemptId = retraction.attempt();
    if (voteRow(attemptId).vote().orElse(null) instanceof Vote.Yes) {
      context.mark("retracted a yes");
      preparedTransactions.decide(attemptId, false, context);
      cast(attemptId, Vote.Refused.CONFLICT);
      writePipeline.flush(context);
    }
    rowCache.leave(retraction);
  }

  /** An attempt that is decided has no more use for a vote. */
  void abandon(AttemptId attemptId) {
    expected.remove(attemptId);
    if (waiting.containsKey(attemptId)) {
      shardAdmission.finish(stopWaiting(attemptId));
    }
  }

  /** Sends away the waiters that need slots which the shard has just given up. */
  void turnAwayStrays(Context context) {
    for (PendingRequest pendingRequest : List.copyOf(waiting.values())) {
      if (isStray(pendingRequest)) {
        turnAway(stopWaiting(pendingRequest.attemptId), context);
      }
    }
  }

  boolean mayAdvance() {
    return lockManager.hasChangedRows();
  }

  /** Lets every waiter go whose turn has come. */
  void advance(Context context) {
    Consumer<PendingRequest> grant = waiter -> grant(stopWaiting(waiter.attemptId), context);
    Consumer<PendingRequest> wound = holder -> preparedTransactions.wound(holder, context);
    for (CachedRow row; (row = lockManager.nextChangedRow()) != null; ) {
      lockManager.advance(row.lock, keyspace.judge().generation(), grant, wound);
      if (row.lock.funds != null) {
        fundsManager.advance(row, grant);
        for (PendingRequest copy; (copy = fundsManager.nextFreedCopy(row)) != null; ) {
          awaitFunds(stopWaiting(copy.attemptId), context);
        }
      }
      deferredVoteReplies.advance(row.lock, context);
      lockManager.prune(row);
    }
  }

  void patrol(Context context) {
    fundsManager.patrol();
    if (X.DBG > 0) X.dump(waiting.values(), context);
    for (PendingRequest pendingRequest : List.copyOf(waiting.values())) {
      if (++pendingRequest.patrols >= (pendingRequest.isLockFreeRead() ? X.LONG : patrolsBeforeRefusing)) {
        refuse(stopWaiting(pendingRequest.attemptId), Vote.Refused.BUSY, context);
      } else if (pendingRequest.patrols == 1) {
        lockManager.changed(pendingRequest);
      }
    }
    for (PendingRequest pendingRequest : largeValueLoader.patrol()) {
      if (!expected.remove(pendingRequest.attemptId)
          || waiting.containsKey(pendingRequest.attemptId)) {
        shardAdmission.finish(pendingRequest);
      } else if (isStray(pendingRequest)) {
        turnAway(pendingRequest, context);
      } else {
        context.mark("queued too long for large values");
        refuse(pendingRequest, Vote.Refused.BUSY, context);
      }
    }
  }

  /** Only after a forced recovery has undone a split. One vote would then pass for both parts. */
  private boolean hasAnotherPartHere(PendingRequest pendingRequest) {
    for (int slot : pendingRequest.slots) {
      if (slot != pendingRequest.slot && slotOwnership.owns(slot)) {
        return true;
      }
    }
    return false;
  }

  private boolean isStray(PendingRequest pendingRequest) {
    return pendingRequest.slotOutside(slotOwnership.slots()).isPresent();
  }

  /** A part that straddles a split fits no shard, so the one that owns its vote refuses it. */
  private void turnAway(PendingRequest pendingRequest, Context context) {
    if (pendingRequest.endsAKey) {
      keyExpirer.drop(pendingRequest);
      return;
    }
    context.mark("turned a request away");
    slotOwnership.reroute(
        pendingRequest.slotOutside(slotOwnership.slots()).orElseThrow(), pendingRequest.client);
    if (!pendingRequest.isRead() && slotOwnership.owns(pendingRequest.subtransaction.slot())) {
      context.mark("was asked across a split");
      refuse(pendingRequest, Vote.Refused.CONFLICT, context);
    } else {
      shardAdmission.finish(pendingRequest);
    }
  }

  private void grant(PendingRequest pendingRequest, Context context) {
    // The seal may have passed it while it waited.
    if (answeredFromRecord(pendingRequest, context)) {
      shardAdmission.finish(pendingRequest);
    } else {
      vote(pendingRequest, context);
    }
  }

  private void vote(PendingRequest pendingRequest, Context context) {
    if (pendingRequest.endsAKey) {
      lockManager.changed(pendingRequest);
      keyExpirer.end(pendingRequest, context);
      writePipeline.endOfStep(context);
      return;
    }
    KeyExpirer.Verdict verdict = keyExpirer.judge(pendingRequest, context);
    if (verdict != KeyExpirer.Verdict.GO_ON) {
      if (verdict == KeyExpirer.Verdict.GIVE_UP) {
        refuse(pendingRequest, Vote.Refused.BUSY, context);
      }
      return;
    }
    if (pendingRequest.debit != null && !FundsManager.isDeclined(pendingRequest)) {
      context.mark("reserved funds");
      fundsManager.reserve(pendingRequest);
      { var l = pendingRequest.needs[0].cached.lock; var b = l.funds.drainsUpTo; int v = dev.piecewise.store.contracts.shard.Y.V;
        var own = pendingRequest.rank;
        var age = b == null ? (v == 3 ? own.orYounger(l.youngestHolder).age() : dev.piecewise.store.contracts.shard.Y.FRESH) : v == 1 ? own.age() : v == 4 ? b.orYounger(l.youngestTold).age() : own.orYounger(b).age();
        if (v > 0) dev.piecewise.store.contracts.shard.Y.AGES.put(pendingRequest.attemptId, age); }
      advise(pendingRequest, Vote.Refused.FUNDS_RESERVED, context);
      return;
    }
    if (pendingRequest.debit != null) {
      fundsManager.noteServed(pendingRequest);
    }
    if (uncertainOutcomes.holdsBack(pendingRequest.subtransaction)
        || !largeValueLoader.allowVoteOn(pendingRequest)) {
      refuse(pendingRequest, Vote.Refused.BUSY, context);
      return;
    }
    Vote vote = keyspace.vote(pendingRequest);
    if (vote instanceof Vote.Yes && refusedForItsEffect(pendingRequest, vote, context)) {
      return;
    }
    if (pendingRequest.isRead()) {
      answerRead(pendingRequest, vote);
      return;
    }
    pendingRequest.subtransaction = pendingRequest.subtransaction.completedBy(vote);
    boolean abridges =
        pendingRequest.spansShards()
            && vote.resultBytes() > loggedResultBytes
            && vote.showsValues();
    if (!abridges && !largeValueLoader.allowLogging(pendingRequest, vote, context)) {
      refuse(pendingRequest, Vote.Refused.BUSY, context);
      return;
    }
    if (abridges) {
      context.mark("abridged a vote");
      pendingRequest.unabridged = vote;
      log(
          pendingRequest.attemptId,
          pendingRequest.voteRow,
          new ShardRow.AbridgedVote(pendingRequest.slots, pendingRequest.idElsewhere));
    } else if (pendingRequest.spansShards() && CommittedVotes.takes(pendingRequest, vote)) {
      pendingRequest.embeddedVote =
          new ShardRow.PreparedYes(((Vote.Yes) vote).results(), pendingRequest.idElsewhere);
      rowCache.show(
          pendingRequest.voteRow,
          new ShardRow.VoteRecord(vote, pendingRequest.slots, pendingRequest.idElsewhere));
      voteGarbageCollector.voted(pendingRequest.attemptId);
    } else if (pendingRequest.spansShards() && !(vote instanceof Vote.No)) {
      log(
          pendingRequest.attemptId,
          pendingRequest.voteRow,
          new ShardRow.VoteRecord(vote, pendingRequest.slots, pendingRequest.idElsewhere));
    } else {
      cast(pendingRequest.attemptId, vote);
    }
    if (pendingRequest.spansShards() && !(vote instanceof Vote.No)) {
      // The reply's position has to cover this row, which may be all that has the vote.
      int rowNumber = preparedTransactions.log(pendingRequest);
      deferredVoteReplies.add(pendingRequest, voted(pendingRequest, vote), context);
      preparedTransactions.await(pendingRequest, rowNumber);
    } else {
      writePipeline.sendOnceDurable(pendingRequest.client, voted(pendingRequest, vote));
      if (vote instanceof Vote.Yes) {
        // Reads see it from now on, though nothing is sent until it is durable.
        context.note(pendingRequest.attemptId);
        keyspace.commit(pendingRequest, pendingRequest.subtransaction, keyspace.judge(), context);
        writePipeline.commitHistory().add(pendingRequest);
        writePipeline.keepReadsBehind();
        lockManager.changed(pendingRequest);
      }
      shardAdmission.finish(pendingRequest);
    }
    writePipeline.endOfStep(context);
  }

  /**
   * A few bytes of request can write or answer megabytes. The values that it has loaded are counted
   * already, and a patched value takes the place of its original.
   */
  private boolean refusedForItsEffect(PendingRequest pendingRequest, Vote yes, Context context) {
    long expansion = pendingRequest.isRead() ? 0 : pendingRequest.expansionBytes();
    long counted =
        shardAdmission.bytesOf(pendingRequest) + largeValueLoader.examinedBytes(pendingRequest);
    long effect = Math.max(0, expansion - counted) + Math.max(0, yes.resultBytes() - counted);
    if (!shardAdmission.tryToCharge(pendingRequest, effect, context)) {
      refuse(pendingRequest, Vote.Refused.BUSY, context);
      return true;
    }
    if (!pendingRequest.spansShards() && !expansionThrottle.admitNew(expansion, context)) {
      // There is room again after the next commit, so another attempt is worth making.
      refuse(pendingRequest, Vote.Refused.CONFLICT, context);
      return true;
    }
    return false;
  }

  /** Large results leave in their turn, since that is what paces {@link LargeValueLoader}. */
  private void answerRead(PendingRequest read, Vote vote) {
    if (entryReader.takes(read)) {
      return;
    }
    if (rowCache.hasLargeRows()) {
      writePipeline.sendOnceConfirmed(read.client, voted(read, vote));
    } else {
      writePipeline.answerRead(
          read.client,
          new Shard.Voted(
              read.attemptId, read.subtransaction.slot(), vote, writePipeline.committedPosition()));
    }
    shardAdmission.finish(read);
  }

  private void refuse(PendingRequest pendingRequest, Vote.Refused refusal, Context context) {
    if (pendingRequest.endsAKey) {
      keyExpirer.drop(pendingRequest);
      return;
    }
    if (!answeredFromRecord(pendingRequest, context)) {
      context.mark(refusal == Vote.Refused.BUSY ? "refused as busy" : "refused as conflicting");
      if (!pendingRequest.isRead()) {
        cast(pendingRequest.attemptId, refusal.asLogged());
      }
      writePipeline.sendOnceDurable(pendingRequest.client, voted(pendingRequest, refusal));
    }
    shardAdmission.finish(pendingRequest);
  }

  private void cast(AttemptId attemptId, Vote vote) {
    log(attemptId, voteRow(attemptId), new ShardRow.VoteRecord(vote, List.of()));
  }

  private CachedRow voteRow(AttemptId attemptId) {
    return rowCache.inUse(RowKeys.vote(attemptId));
  }

  private void log(AttemptId attemptId, CachedRow row, ShardRow vote) {
    rowCache.put(row, vote);
    voteGarbageCollector.voted(attemptId);
  }

  /** Answers a prepare that has its vote already, or can never have one. */
  private boolean answeredFromRecord(PendingRequest pendingRequest, Context context) {
    AttemptId attemptId = pendingRequest.attemptId;
    if (pendingRequest.voteRow == null
        || (pendingRequest.voteRow.vote().isEmpty() && !voteGarbageCollector.isSealed(attemptId))) {
      return false;
    }
    context.mark("answered from the record");
    tell(
        attemptId, pendingRequest.subtransaction.slot(), List.of(), pendingRequest.client, context);
    return true;
  }

  private boolean mayBeCollected(AttemptId attemptId, List<Integer> slots) {
    return voteRow(attemptId).vote().isEmpty()
        && partialVoteCollector.mayHaveDeleted(attemptId, slots);
  }

  /** The seal is a refusal of every attempt below it that has no vote. */
  private void tell(
      AttemptId attemptId, int slot, List<Integer> slots, Ref<?> asker, Context context) {
    preparedTransactions.disclose(attemptId, context);
    Optional<Vote> vote =
        voteGarbageCollector.isForgotten(attemptId) || mayBeCollected(attemptId, slots)
            ? Optional.empty()
            : Optional.of(voteRow(attemptId).vote().orElse(Vote.Refused.CONFLICT));
    if (asker.face().equals(PeerShard.SHARD)) {
      PeerShard.Message answer =
          vote.isPresent()
              ? new PeerShard.VoteReport(
                  attemptId, slot, PeerShard.VoteKind.of(vote.get()), writePipeline.position())
              : new PeerShard.Forgotten(attemptId, slot);
      writePipeline.sendOnceDurable(asker.as(PeerShard.SHARD), answer);
      return;
    }
    Ref<Shard.Reply> client = asker.as(Shard.CLIENT);
    if (voteGarbageCollector.isSealed(attemptId)) {
      writePipeline.sendOnceDurable(client, new Shard.Sealed(voteGarbageCollector.sealedBelow()));
    }
    if (vote.isPresent() && voteRow(attemptId).isAbridgedVote()) {
      context.mark("asked about an abridged vote");
      vote = preparedTransactions.unabridged(attemptId);
    }
    if (vote.isPresent()) {
      writePipeline.sendOnceDurable(
          client, new Shard.Voted(attemptId, slot, vote.get(), writePipeline.position()));
    } else {
      context.mark("asked about a forgotten attempt");
      writePipeline.sendOnceDurable(client, new Shard.Forgotten(attemptId, slot));
    }
  }

  private void startWaiting(PendingRequest pendingRequest, Context context) {
    waiting.put(pendingRequest.attemptId, pendingRequest);
    for (LockRequest need : pendingRequest.needs) {
      if (need.cached.isHeld()) {
        context.observe(RowKeys.keyIn(need.row()), Wait.LOCK);
      }
    }
  }

  private PendingRequest stopWaiting(AttemptId attemptId) {
    PendingRequest pendingRequest = waiting.remove(attemptId);
    if (pendingRequest.debit != null) {
      fundsManager.dequeue(pendingRequest);
    } else {
      lockManager.dequeue(pendingRequest);
    }

    return pendingRequest;
  }

  /** For a message that waits for the changes so far, which include the vote if it is logged. */
  private Shard.Voted voted(PendingRequest pendingRequest, Vote vote) {
    return new Shard.Voted(
        pendingRequest.attemptId, pendingRequest.slot, vote, writePipeline.position());
  }
}
