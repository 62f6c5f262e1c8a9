package dev.piecewise.store.participant;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.shard.Attempt;
import dev.piecewise.store.contracts.shard.Fellow;
import dev.piecewise.store.contracts.shard.Judge;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Vote;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** Casts one vote on each attempt, and answers reads. It owns the tickets that wait for keys. */
final class Voting {
  private final int shard;
  private final Workspace workspace;
  private final Outbox outbox;
  private final Estate estate;
  private final Keyspace keyspace;
  private final Locks locks;
  private final Telling telling;
  private final Decisions decisions;
  private final Forgetting forgetting;
  private final Thinning thinning;
  private final Admission admission;
  private final Bodies bodies;
  private final int loggedResultBytes;
  private final int patrolsBeforeRefusing;
  private final SortedMap<Attempt, Ticket> waiting = new TreeMap<>();

  /** The attempts whose rows are being loaded, and whose answers are still wanted. */
  private final Set<Attempt> expected = new HashSet<>();

  Voting(
      Desk desk, Decisions decisions, Forgetting forgetting, Thinning thinning, Settings settings) {
    shard = desk.shard;
    workspace = desk.workspace;
    outbox = desk.outbox;
    estate = desk.estate;
    keyspace = desk.keyspace;
    locks = desk.locks;
    telling = desk.telling;
    admission = desk.admission;
    bodies = desk.bodies;
    this.decisions = decisions;
    this.forgetting = forgetting;
    this.thinning = thinning;
    patrolsBeforeRefusing = settings.patience().beforeRefusing();
    loggedResultBytes = settings.limits().loggedResultBytes();
  }

  int waiters() {
    return waiting.size();
  }

  void expect(Ticket ticket) {
    expected.add(ticket.attempt);
  }

  /** Whether a ticket whose rows have come may still need a vote, and not just an answer. */
  boolean mayNeedVote(Ticket ticket) {
    return expected.contains(ticket.attempt)
        && (ticket.isRead() || workspace.vote(ticket.attempt).isEmpty());
  }

  /** Takes a ticket whose rows have come. One answer does for the copies that came meanwhile. */
  void consider(Ticket ticket, Context context) {
    boolean wanted = expected.remove(ticket.attempt) && !waiting.containsKey(ticket.attempt);
    if (wanted && isStray(ticket)) {
      turnAway(ticket, context);
    } else if (!wanted || answeredFromRecord(ticket, context)) {
      admission.finish(ticket);
    } else if (hasAnotherPartHere(ticket)) {
      context.mark("refused an attempt from an undone split");
      refuse(ticket, Vote.Refused.CONFLICT, context);
    } else if (locks.mayGo(ticket, keyspace.judge().generation())) {
      vote(ticket, context);
    } else if (locks.isClaimed(ticket)) {
      // A client's resend. It would hold keys elsewhere while it waited, in the way of its twin.
      context.mark("refused a second claim");
      refuse(ticket, Vote.Refused.CONFLICT, context);
    } else if (locks.enqueue(ticket)) {
      context.mark("waited for keys");
      waiting.put(ticket.attempt, ticket);
      if (!ticket.isGlance()) {
        telling.stir();
      }
    } else {
      refuse(ticket, Vote.Refused.BUSY, context);
    }
  }

  /** Tells the vote on an attempt, after refusing it if there was none. */
  void challenge(Task.Challenge challenge, Context context) {
    Attempt attempt = challenge.attempt();
    if (!estate.owns(challenge.slot())) {
      estate.reroute(challenge.slot(), challenge.asker());
      workspace.leave(challenge);
      return;
    }
    if (waiting.containsKey(attempt) && !challenge.insists()) {
      // It is slow, not stalled. Refusing it would only add its retry to the queue it is in.
      workspace.leave(challenge);
      return;
    }
    if (waiting.containsKey(attempt)) {
      context.mark("refused a waiter on request");
      refuse(stopWaiting(attempt), Vote.Refused.CONFLICT, context);
    } else if (workspace.vote(attempt).isEmpty() && !forgetting.isSealed(attempt)) {
      context.mark("refused an attempt unseen");
      cast(attempt, Vote.Refused.CONFLICT);
    }
    boolean mustAppeal =
        challenge.asker().face().equals(Fellow.SHARD)
            && challenge.slots().isEmpty()
            && !forgetting.isForgotten(attempt)
            && mayBeThinned(attempt, List.of());
    if (!mustAppeal) {
      tell(attempt, challenge.slot(), challenge.slots(), challenge.asker(), context);
    }
    workspace.leave(challenge);
  }

  /** An attempt that is decided has no more use for a vote. */
  void abandon(Attempt attempt) {
    expected.remove(attempt);
    if (waiting.containsKey(attempt)) {
      admission.finish(stopWaiting(attempt));
    }
  }

  /** Sends away the waiters that need slots which the shard has just given up. */
  void turnAwayStrays(Context context) {
    for (Ticket ticket : List.copyOf(waiting.values())) {
      if (isStray(ticket)) {
        turnAway(stopWaiting(ticket.attempt), context);
      }
    }
  }

  boolean mayAdvance() {
    return locks.isStirred() || telling.isStirred();
  }

  /** Lets every waiter go whose turn has come. */
  void advance(Context context) {
    do {
      locks.advance(
          keyspace.judge().generation(),
          ticket -> grant(stopWaiting(ticket.attempt), context),
          holder -> decisions.wound(holder, context));
    } while (telling.advance(context));
  }

  void patrol(Context context) {
    for (Ticket ticket : List.copyOf(waiting.values())) {
      if (++ticket.patrols >= patrolsBeforeRefusing) {
        refuse(stopWaiting(ticket.attempt), Vote.Refused.BUSY, context);
      }
    }
    for (Ticket ticket : bodies.patrol()) {
      if (!expected.remove(ticket.attempt) || waiting.containsKey(ticket.attempt)) {
        admission.finish(ticket);
      } else if (isStray(ticket)) {
        turnAway(ticket, context);
      } else {
        context.mark("queued too long for large values");
        refuse(ticket, Vote.Refused.BUSY, context);
      }
    }
  }

  /** Only after a forced recovery has undone a split. One vote would then pass for both parts. */
  private boolean hasAnotherPartHere(Ticket ticket) {
    for (int slot : ticket.slots) {
      if (slot != ticket.part.slot() && estate.owns(slot)) {
        return true;
      }
    }
    return false;
  }

  private boolean isStray(Ticket ticket) {
    return ticket.slotOutside(estate.slots()).isPresent();
  }

  /** A part that straddles a split fits no shard, so the one that owns its vote refuses it. */
  private void turnAway(Ticket ticket, Context context) {
    context.mark("turned a request away");
    estate.reroute(ticket.slotOutside(estate.slots()).orElseThrow(), ticket.client);
    if (!ticket.isRead() && estate.owns(ticket.part.slot())) {
      context.mark("was asked across a split");
      refuse(ticket, Vote.Refused.CONFLICT, context);
    } else {
      admission.finish(ticket);
    }
  }

  private void grant(Ticket ticket, Context context) {
    // The seal may have passed it while it waited.
    if (answeredFromRecord(ticket, context)) {
      admission.finish(ticket);
    } else {
      vote(ticket, context);
    }
  }

  private void vote(Ticket ticket, Context context) {
    if (!bodies.allowVoteOn(ticket)) {
      refuse(ticket, Vote.Refused.BUSY, context);
      return;
    }
    if (isOutdated(ticket)) {
      context.mark("refused a claim of another generation");
      outbox.sendOnceDurable(ticket.client, new Shard.Aged(shard, keyspace.judge().generation()));
      refuse(ticket, Vote.Refused.CONFLICT, context);
      return;
    }
    Vote vote = keyspace.vote(ticket.part);
    if (ticket.isRead()) {
      answerRead(ticket, vote);
      return;
    }
    boolean abridges =
        ticket.spansShards() && vote.resultBytes() > loggedResultBytes && vote.showsValues();
    if (!abridges && !bodies.allowLogging(ticket, vote, context)) {
      refuse(ticket, Vote.Refused.BUSY, context);
      return;
    }
    if (abridges) {
      context.mark("abridged a vote");
      ticket.unabridged = vote;
      log(ticket.attempt, new Stored.Abridged(ticket.slots));
    } else if (ticket.spansShards() && !(vote instanceof Vote.No)) {
      log(ticket.attempt, new Stored.Cast(vote, ticket.slots));
    } else {
      cast(ticket.attempt, vote);
    }
    if (ticket.spansShards() && !(vote instanceof Vote.No)) {
      telling.add(ticket, voted(ticket, vote), context);
      decisions.await(ticket);
    } else {
      outbox.sendOnceDurable(ticket.client, voted(ticket, vote));
      if (vote instanceof Vote.Yes) {
        // Reads see it from now on, though nothing is sent until it is durable.
        context.note(ticket.attempt);
        keyspace.commit(ticket.part, keyspace.judge(), Optional.empty());
        outbox.keepReadsBehind();
        locks.changed(ticket);
      }
      admission.finish(ticket);
    }
    outbox.endOfStep(context);
  }

  /**
   * Whether the ticket's id may have been forgotten since it was sent. An id becomes old enough for
   * that only as a generation begins, and nobody can name a generation before it has begun.
   */
  private boolean isOutdated(Ticket ticket) {
    Judge judge = keyspace.judge();
    return judge.mayForget(0) && ticket.generation.orElse(judge.generation()) != judge.generation();
  }

  /** Large results leave in their turn, since that is what paces {@link Bodies}. */
  private void answerRead(Ticket read, Vote vote) {
    if (workspace.hasLargeRows()) {
      outbox.sendOnceConfirmed(read.client, voted(read, vote));
    } else {
      outbox.answerRead(read.client, voted(read, vote));
    }
    admission.finish(read);
  }

  private void refuse(Ticket ticket, Vote.Refused refusal, Context context) {
    if (!answeredFromRecord(ticket, context)) {
      context.mark(refusal == Vote.Refused.BUSY ? "refused as busy" : "refused as conflicting");
      if (!ticket.isRead()) {
        cast(ticket.attempt, refusal);
      }
      outbox.sendOnceDurable(ticket.client, voted(ticket, refusal));
    }
    admission.finish(ticket);
  }

  private void cast(Attempt attempt, Vote vote) {
    log(attempt, new Stored.Cast(vote, List.of()));
  }

  private void log(Attempt attempt, Stored vote) {
    workspace.put(RowKeys.vote(attempt), vote);
    forgetting.voted(attempt);
  }

  /** Answers a prepare that has its vote already, or can never have one. */
  private boolean answeredFromRecord(Ticket ticket, Context context) {
    Attempt attempt = ticket.attempt;
    if (ticket.isRead() || (workspace.vote(attempt).isEmpty() && !forgetting.isSealed(attempt))) {
      return false;
    }
    context.mark("answered from the record");
    tell(attempt, ticket.part.slot(), List.of(), ticket.client, context);
    return true;
  }

  private boolean mayBeThinned(Attempt attempt, List<Integer> slots) {
    return workspace.vote(attempt).isEmpty() && thinning.mayHaveDeleted(attempt, slots);
  }

  /** The seal is a refusal of every attempt below it that has no vote. */
  private void tell(Attempt attempt, int slot, List<Integer> slots, Ref<?> asker, Context context) {
    decisions.disclose(attempt);
    Optional<Vote> vote =
        forgetting.isForgotten(attempt) || mayBeThinned(attempt, slots)
            ? Optional.empty()
            : Optional.of(workspace.vote(attempt).orElse(Vote.Refused.CONFLICT));
    if (asker.face().equals(Fellow.SHARD)) {
      Fellow.Message answer =
          vote.isPresent()
              ? new Fellow.Resolved(attempt, slot, Fellow.Stance.of(vote.get()))
              : new Fellow.Forgotten(attempt, slot);
      outbox.sendOnceDurable(asker.as(Fellow.SHARD), answer);
      return;
    }
    Ref<Shard.Reply> client = asker.as(Shard.CLIENT);
    if (forgetting.isSealed(attempt)) {
      outbox.sendOnceDurable(client, new Shard.Sealed(forgetting.sealedBelow()));
    }
    if (vote.isPresent() && workspace.isAbridged(attempt)) {
      context.mark("asked about an abridged vote");
      vote = decisions.unabridged(attempt);
    }
    if (vote.isPresent()) {
      outbox.sendOnceDurable(client, new Shard.Voted(attempt, slot, vote.get()));
    } else {
      context.mark("asked about a forgotten attempt");
      outbox.sendOnceDurable(client, new Shard.Forgotten(attempt, slot));
    }
  }

  private Ticket stopWaiting(Attempt attempt) {
    Ticket ticket = waiting.remove(attempt);
    locks.dequeue(ticket);
    if (ticket.isGlance()) {
      telling.stir();
    }
    return ticket;
  }

  private static Shard.Voted voted(Ticket ticket, Vote vote) {
    return new Shard.Voted(ticket.attempt, ticket.part.slot(), vote);
  }
}
