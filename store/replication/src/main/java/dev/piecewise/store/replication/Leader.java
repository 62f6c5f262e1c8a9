package dev.piecewise.store.replication;

import static dev.piecewise.store.contracts.log.Log.NOBODY;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.replication.Entry.Command;
import dev.piecewise.store.replication.Entry.Mark;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.IntPredicate;

/** Leads for one term: appends, commits, confirms its reign, and clears suspects. */
final class Leader {
  private final ReplicationSettings.Timing timing;
  private final Standing self;
  private final StoredLog log;
  private final Delivery client;
  private final Peers peers;
  private final Succession succession;
  private final Understudy understudy;
  private final Throttle throttle = new Throttle();

  /** The mark that opens this term. Earlier entries commit only together with it (§3.6.2). */
  private final long openingIndex;

  /**
   * The client's latest request to confirm the reign. Every message carries it and every answer
   * echoes it, so one exchange serves all the reads that were waiting (§6.4).
   */
  private long round;

  private long roundConfirmed;

  Leader(ReplicationSettings settings, Standing self, StoredLog log, Delivery client) {
    this.timing = settings.timing();
    this.self = self;
    this.log = log;
    this.client = client;
    peers = new Peers(settings, self, log, client.budget());
    succession = new Succession(timing.handBackBeats(), self, log, peers);
    understudy = new Understudy(settings, peers);
    openingIndex = log.lastIndex() + 1;
  }

  /** The voters started before the opening mark is written, so it can register them. */
  void begin(Collection<Witness> voters, Context context) {
    peers.track(List.of(), context);
    voters.stream()
        .filter(voter -> peers.at(voter.node()) != null)
        .forEach(voter -> peers.at(voter.node()).meetVoter(voter, context.disk()));
    var present = new ArrayList<>(voters);
    present.add(self.witness());
    Mark opening = nextMark(log.members()).registering(present);
    IntPredicate keptRunning =
        node -> voters.stream().anyMatch(voter -> voter.node() == node && !voter.isSuspect());
    boolean isOrigin = !log.members().isQuorum(keptRunning, keptRunning);
    append(isOrigin ? opening.asOrigin(false, context) : opening, context);
    context.setTimer(Reminder.Plain.HEARTBEAT, timing.heartbeat());
  }

  void end(Context context) {
    context.cancel(Reminder.Plain.HEARTBEAT);
    context.cancel(Reminder.Plain.FLUSH);
    understudy.stopGathering(context);
    peers.all().forEach(peer -> peer.unwatch(context));
  }

  /** Whether this leader knows all that was committed before it. */
  boolean isEstablished() {
    return log.commitIndex() >= openingIndex;
  }

  boolean hasReachableQuorum() {
    return peers.hasReachableQuorum();
  }

  long forgettable() {
    return peers.forgettable();
  }

  int heir() {
    return succession.heir();
  }

  /** The peers that should hold everything that this log has forgotten. */
  List<Integer> sources() {
    return peers.all().stream()
        .filter(peer -> peer.matched() >= log.base().index())
        .map(Peer::node)
        .toList();
  }

  void propose(Object value, Context context) {
    throttle.add(new Command(value));
    appendProposals(context);
  }

  private void appendProposals(Context context) {
    for (Command command = throttle.next(); command != null; command = throttle.next()) {
      log.appendAfter(log.lastIndex(), List.of(command), context.disk());
      context.soon(Reminder.Plain.FLUSH);
    }
    if (throttle.isHolding()) {
      context.mark("writes slowed for a copy");
    }
  }

  void onCopied(Log.Copied piece) {
    if (peers.at(piece.copier()) != null) {
      peers.at(piece.copier()).onCopied(piece);
    }
  }

  void confirm(long id, Context context) {
    Require.ofSender(id > round, "within a reign, the ids to confirm rise");
    round = id;
    context.soon(Reminder.Plain.FLUSH);
  }

  /** The mark makes even a request for the present members wait for a commit. */
  void changeMembers(List<Integer> members, long epoch, Context context) {
    Require.ofSender(
        !members.isEmpty() && members.stream().distinct().count() == members.size(),
        "members are one or more different nodes");
    peers.track(members, context);
    appendMark(succession.want(members, epoch), context);
  }

  void keepLead(boolean keep) {
    succession.keepLead(keep);
  }

  /** The leader's own sync runs alongside those of its followers (§10.2.1). */
  void flush(Context context) {
    log.sync(context.disk());
    if (succession.isIdle()) {
      understudy.gather(context);
    }
    pump(context);
  }

  /** Sends what was held back. */
  void release(Context context) {
    if (understudy.stopGathering(context)) {
      pump(context);
    }
  }

  long heldBack() {
    return understudy.heldBack();
  }

  private void pump(Context context) {
    Peer.News news = news();
    peers.all().forEach(peer -> pump(peer, news, context));
  }

  private void pump(Peer peer, Peer.News news, Context context) {
    if (!understudy.isWaiting(peer)) {
      peer.pump(news, context);
    }
  }

  void onReply(Raft.Reply reply, Context context) {
    Peer peer = peers.at(reply.from().node());
    if (peer == null) {
      return;
    }
    peer.meet(reply.from(), context.disk());
    peer.onReply(reply, news(), context);
    if (shouldRegister(reply, peer, context)) {
      append(nextMark(log.members()).registering(List.of(reply.from())), context);
    }
    pump(peer, news(), context);
    long concluded = log.commitIndex() + roundConfirmed;
    advance(context);
    if (log.commitIndex() + roundConfirmed > concluded && understudy.onDecisive(peer, context)) {
      pump(context);
    }
  }

  /**
   * Whether this log is the group's, although a peer has commands that it lacks. An entry that was
   * written since that peer started has committed, or lacks only the peer's own acknowledgement. A
   * table that is ahead gets no such benefit: it may be the last copy of this very history.
   */
  private boolean goesOnWithout(Peer peer) {
    long registered = Math.max(openingIndex, log.lastMark().epochOf(peer.node()));
    return log.commitIndex() >= registered
        || (peer.isForeign() && peers.allButOneHold(peer.node(), registered));
  }

  /**
   * Incarnations have no order, and a late answer from a dead one must not fence its successor. So
   * the sender must have been alive after the present registration was written. A fenced process
   * gets its place back only if that can commit, or it would stop a log that works.
   */
  private boolean shouldRegister(Raft.Reply reply, Peer peer, Context context) {
    Mark last = log.lastMark();
    if (!last.lacks(reply.from()) || reply.index() < last.epochOf(peer.node())) {
      return false;
    }
    if (peer.isFenced()) {
      context.mark("fenced replica answered");
      return peers.hasReachableQuorumWithout(peer.node());
    }
    return true;
  }

  /** Whoever polls has restarted or lost sight of this leader, and need not wait for a beat. */
  void onPoll(int node, Context context) {
    if (peers.at(node) != null) {
      peers.at(node).ping(news(), context);
    }
  }

  void onSuspected(int node) {
    peers.at(node).onSuspected();
  }

  /**
   * Returns the node to hand the lead to, or {@code NOBODY}. A leader whose client is making a copy
   * can serve nobody meanwhile.
   */
  int beat(Context context) {
    release(context);
    int successor = client.isWhole() ? succession.preferredIfReady() : succession.deputy();
    if (successor == NOBODY) {
      Peer.News news = news();
      peers.all().forEach(peer -> peer.beat(news, context));
      throttle.beat(peers.bytesPerBeat());
      appendProposals(context);
      context.setTimer(Reminder.Plain.HEARTBEAT, timing.heartbeat());
    } else if (!client.isWhole()) {
      context.mark("lead left to a deputy");
    }
    return successor;
  }

  /** Draws every conclusion that the answers so far allow. */
  void advance(Context context) {
    do {
      long held = peers.reachedByQuorum(log.durableIndex(), Peer::matched);
      if (held >= openingIndex) {
        log.commitUpTo(held);
      }
    } while (clearSuspects(context));
    if (self.isForced()
        && self.isTrusted()
        && peers.all().stream().allMatch(Peer::knowsItIsTrusted)) {
      self.endRecovery();
    }
    for (Peer peer : peers.all()) {
      if (peer.mayBeDisowned() && goesOnWithout(peer)) {
        peer.disown(context);
      }
    }
    confirmReign(context);
    moveMembers(context);
  }

  /** Returns whether any was cleared, so that more may now commit. */
  private boolean clearSuspects(Context context) {
    boolean any = false;
    if (!self.isTrusted()
        && isEstablished()
        && log.durableIndex() >= openingIndex
        && client.isBackedByLog()) {
      self.becomeTrusted(log.lastMark().registrationOf(self.node()), context);
      any = self.isTrusted();
    }
    for (Peer peer : peers.all()) {
      if (peer.tryToClear()) {
        peer.ping(news(), context);
        any = true;
      }
    }
    return any;
  }

  private void confirmReign(Context context) {
    if (roundConfirmed < round) {
      long answered = peers.reachedByQuorum(round, Peer::roundAnswered);
      if (answered > roundConfirmed) {
        roundConfirmed = answered;
        client.confirmed(answered, context);
      }
    }
  }

  private void moveMembers(Context context) {
    if (succession.isAchieved()) {
      client.membersChanged(succession.wanted(), succession.wantedEpoch(), context);
      succession.finish();
      context.mark("members changed");
    }
    Membership next = succession.nextStep();
    if (next != null) {
      appendMark(next, context);
      peers.track(succession.wanted(), context);
    }
  }

  private void appendMark(Membership members, Context context) {
    append(nextMark(members), context);
  }

  private Mark nextMark(Membership members) {
    long last = log.lastIndex();
    return new Mark(
        last + 1,
        self.term(),
        log.positionAt(last),
        members,
        log.lastMark().registrations(),
        log.history(),
        log.cited());
  }

  private void append(Mark mark, Context context) {
    log.appendAfter(log.lastIndex(), List.of(mark), context.disk());
    understudy.stopGathering(context);
    log.sync(context.disk());
    pump(context);
  }

  private Peer.News news() {
    return new Peer.News(peers.forgettable(), round, roundConfirmed < round);
  }
}
