package dev.piecewise.store.replication;

import static dev.piecewise.store.contracts.log.Log.NOBODY;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.log.Fitness;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.log.LogDependency;
import dev.piecewise.store.contracts.shard.SlotRange;
import dev.piecewise.store.replication.RaftEntry.Command;
import dev.piecewise.store.replication.RaftEntry.Configuration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.IntPredicate;

/** Leads for one term: appends, commits, confirms its leadership, and clears suspects. */
final class Leader {
  /**
   * How long a leader whose disk hangs stays, in the silences that make a follower unreachable. A
   * follower whose disk is just as slow says so within that time.
   */
  private static final int HUNG_SILENCES = 3;

  private final ReplicationSettings.Timing timing;
  private final ReplicaState self;
  private final StoredLog log;
  private final LogApplier client;
  private final ProgressTracker progressTracker;
  private final Reconfiguration reconfiguration;
  private final DeferredFollower deferredFollower;
  private final ProposalThrottle proposalThrottle = new ProposalThrottle();

  /** The mark that opens this term. Earlier entries commit only together with it (§3.6.2). */
  private final long openingIndex;

  /**
   * The client's latest request to confirm the leadership. Every message carries it and every
   * answer echoes it, so one exchange serves all the reads that were waiting (§6.4).
   */
  private long round;

  private long roundConfirmed;

  /** For how many beats in a row its disk has hung, while the followers were a quorum. */
  private int hungBeats;

  Leader(
      ReplicationSettings settings,
      ReplicaState self,
      StoredLog log,
      LogApplier client,
      HandBackDelay handBackDelay) {
    this.timing = settings.timing();
    this.self = self;
    this.log = log;
    this.client = client;
    progressTracker = new ProgressTracker(settings, self, log, client.budget());
    reconfiguration = new Reconfiguration(handBackDelay, self, log, progressTracker);
    deferredFollower = new DeferredFollower(settings, progressTracker);
    openingIndex = log.lastIndex() + 1;
  }

  /** The voters started before the opening mark is written, so it can register them. */
  void begin(Collection<ReplicaIncarnation> voters, List<SlotRange> unchecked, Context context) {
    progressTracker.track(List.of(), context);
    voters.stream()
        .filter(voter -> progressTracker.at(voter.node()) != null)
        .forEach(voter -> progressTracker.at(voter.node()).meetVoter(voter, context.disk()));
    var present = new ArrayList<>(voters);
    present.add(self.witness());
    Configuration opening = nextMark(log.members()).registering(present);
    IntPredicate keptRunning =
        node -> voters.stream().anyMatch(voter -> voter.node() == node && !voter.isSuspect());
    boolean isOrigin = !log.members().isQuorum(keptRunning, keptRunning);
    append(isOrigin ? opening.asOrigin(false, context).withUnchecked(unchecked) : opening, context);
    context.setTimer(ReplicaTimer.Plain.HEARTBEAT, timing.heartbeat());
  }

  void end(Context context) {
    context.cancel(ReplicaTimer.Plain.HEARTBEAT);
    context.cancel(ReplicaTimer.Plain.FLUSH);
    deferredFollower.stopGathering(context);
    progressTracker.all().forEach(followerProgress -> followerProgress.unwatch(context));
  }

  /** Whether this leader knows all that was committed before it. */
  boolean isEstablished() {
    return log.commitIndex() >= openingIndex;
  }

  boolean hasReachableQuorum() {
    return progressTracker.hasReachableQuorum();
  }

  long forgettable() {
    return progressTracker.forgettable();
  }

  int heir() {
    return reconfiguration.heir();
  }

  /** A member that could take over now, having been sent all, or {@code NOBODY}. */
  int deputy(Context context) {
    release(context);
    pump(context);
    return reconfiguration.deputy();
  }

  /** The peers that should hold everything that this log has forgotten. */
  List<Integer> sources() {
    return progressTracker.all().stream()
        .filter(followerProgress -> followerProgress.matched() >= log.base().index())
        .map(FollowerProgress::node)
        .toList();
  }

  void propose(Object value, Context context) {
    if (proposalThrottle.isOpen()) {
      appendCommand(new Command(value), context);
    } else {
      proposalThrottle.add(new Command(value));
      appendProposals(context);
    }
  }

  private void appendProposals(Context context) {
    for (Command command = proposalThrottle.next();
        command != null;
        command = proposalThrottle.next()) {
      appendCommand(command, context);
    }
    if (proposalThrottle.isHolding()) {
      context.mark("writes slowed for a copy");
    }
  }

  private void appendCommand(Command command, Context context) {
    log.appendAfter(log.lastIndex(), List.of(command), context.disk());
    context.soon(ReplicaTimer.Plain.FLUSH);
  }

  void onCopied(Log.SnapshotChunkSent piece) {
    if (progressTracker.at(piece.copier()) != null) {
      progressTracker.at(piece.copier()).onCopied(piece);
    }
  }

  void confirm(long id, Context context) {
    Require.ofSender(id > round, "within a leadership, the ids to confirm rise");
    round = id;
    context.soon(ReplicaTimer.Plain.FLUSH);
  }

  /** The mark makes even a request for the present members wait for a commit. */
  void changeMembers(List<Integer> members, long epoch, Context context) {
    Require.ofSender(
        !members.isEmpty() && members.stream().distinct().count() == members.size(),
        "members are one or more different nodes");
    Membership present = reconfiguration.want(members, epoch);
    progressTracker.track(reconfiguration.learners(), context);
    appendMark(present, context);
  }

  void catchUp(Log.CatchUp request, Context context) {
    if (reconfiguration.expect(request.members(), request.epoch())) {
      retrack(context);
      progressTracker.all().stream()
          .filter(it -> !it.hasAnswered())
          .forEach(it -> it.ping(news(), context));
      if (reconfiguration.isReadyFor(request.members())) {
        context.send(context.self(Log.OWNER), new Log.CaughtUp(request.epoch()));
      }
    }
  }

  /** Another leader may have had the order, so that nothing else ends a late {@link #catchUp}. */
  void onMoveEnded(long epoch, Context context) {
    if (reconfiguration.expectNothingBefore(epoch)) {
      retrack(context);
    }
  }

  /** The deferred follower may be one that is dropped. */
  private void retrack(Context context) {
    release(context);
    progressTracker.track(reconfiguration.learners(), context);
  }

  void keepLead(boolean keep) {
    reconfiguration.keepLead(keep);
  }

  /** The leader's own sync runs alongside those of its followers (§10.2.1). */
  void flush(Context context) {
    log.sync(context.disk());
    if (reconfiguration.isIdle()) {
      deferredFollower.gather(context);
    }
    pump(context);
  }

  /** Sends what was held back. */
  void release(Context context) {
    if (deferredFollower.stopGathering(context)) {
      pump(context);
    }
  }

  long heldBack() {
    return deferredFollower.heldBack();
  }

  private void pump(Context context) {
    FollowerProgress.News news = news();
    for (FollowerProgress followerProgress : progressTracker.all()) {
      pump(followerProgress, news, context);
    }
  }

  private void pump(
      FollowerProgress followerProgress, FollowerProgress.News news, Context context) {
    if (!deferredFollower.isWaiting(followerProgress)) {
      followerProgress.pump(news, context);
    }
  }

  void onReply(Raft.Reply reply, Context context) {
    FollowerProgress followerProgress = progressTracker.at(reply.from().node());
    if (followerProgress == null) {
      return;
    }
    followerProgress.meet(reply.from(), context.disk());
    if (followerProgress.onReply(reply, round, context)) {
      followerProgress.ping(news(), context);
    }
    if (shouldRegister(reply, followerProgress, context)) {
      append(nextMark(log.members()).registering(List.of(reply.from())), context);
    }
    if (followerProgress.unsent() > 0 || roundConfirmed < round) {
      pump(followerProgress, news(), context);
    }
    long concluded = log.commitIndex() + roundConfirmed;
    advance(context);
    if (log.commitIndex() + roundConfirmed > concluded
        && deferredFollower.onDecisive(followerProgress, context)) {
      pump(context);
    }
  }

  /**
   * Whether this log is the group's, although a peer has commands that it lacks. An entry that was
   * written since that peer started has committed, or lacks only the peer's own acknowledgement. A
   * table that is ahead gets no such benefit: it may be the last copy of this very history.
   */
  private boolean goesOnWithout(FollowerProgress followerProgress) {
    long registered = Math.max(openingIndex, log.lastMark().epochOf(followerProgress.node()));
    return log.commitIndex() >= registered
        || (followerProgress.isForeign()
            && progressTracker.allButOneHold(followerProgress.node(), registered));
  }

  /**
   * Incarnations have no order, and a late answer from a dead one must not fence its successor. So
   * the sender must have been alive after the present registration was written. A fenced process
   * gets its place back only if that can commit, or it would stop a log that works.
   */
  private boolean shouldRegister(
      Raft.Reply reply, FollowerProgress followerProgress, Context context) {
    Configuration last = log.lastMark();
    if (reply.diskHangs()
        || !last.lacks(reply.from())
        || reply.index() < last.epochOf(followerProgress.node())) {
      return false;
    }
    if (followerProgress.isFenced()) {
      context.mark("fenced replica answered");
      return progressTracker.hasReachableQuorumWithout(followerProgress.node());
    }
    return true;
  }

  /** Whoever polls has restarted or lost sight of this leader, and need not wait for a beat. */
  void onPoll(int node, Context context) {
    if (progressTracker.at(node) != null) {
      progressTracker.at(node).ping(news(), context);
    }
  }

  void onFitnessReport(Raft.FitnessReport report) {
    if (progressTracker.at(report.node()) != null) {
      progressTracker.at(report.node()).onFitnessReport(report.isFit());
    }
  }

  void onSuspected(int node) {
    progressTracker.at(node).onSuspected();
  }

  /**
   * Returns the node to hand the lead to, or {@code NOBODY}. A leader whose client is making a copy
   * can serve nobody meanwhile. One whose disk hangs can be demoted only by another.
   */
  int beat(Context context) {
    release(context);
    boolean isUnfit = !client.isWhole() || countHungBeat(context);
    int successor = isUnfit ? reconfiguration.deputy() : reconfiguration.successorIfDue();
    if (successor == NOBODY) {
      FollowerProgress.News news = news();
      progressTracker.all().forEach(followerProgress -> followerProgress.beat(news, context));
      proposalThrottle.beat(progressTracker.bytesPerBeat());
      appendProposals(context);
      demoteTheAbsent(context);
      askForDeferredCheck(context);
      context.setTimer(ReplicaTimer.Plain.HEARTBEAT, timing.heartbeat());
    } else if (isUnfit) {
      context.mark("lead left to a deputy");
    } else if (self.fitness() == Fitness.SLOW) {
      context.mark("lead left by a slow node");
    }
    return successor;
  }

  /** Returns whether the followers have shown that they would do better. */
  private boolean countHungBeat(Context context) {
    int patience = HUNG_SILENCES * timing.silentBeats();
    boolean hangsAlone = context.isDiskHung() && progressTracker.hasQuorumOfFollowers();
    hungBeats = hangsAlone ? Math.min(hungBeats + 1, patience) : 0;
    return hangsAlone && hungBeats == patience;
  }

  private void demoteTheAbsent(Context context) {
    Membership next = reconfiguration.demotion();
    if (mayAppend(next, context)) {
      context.mark("member demoted");
      appendMark(next, context);
    }
  }

  /** Only the earlier origins are in question, since the log grows under the present one. */
  private void askForDeferredCheck(Context context) {
    List<SlotRange> unchecked = log.lastMark().unchecked();
    if (!unchecked.isEmpty()) {
      LogDependency endless = self.citableEnd().orElseThrow().at(Long.MAX_VALUE, Long.MAX_VALUE);
      context.send(
          context.self(Log.OWNER), new Log.DeferredCheckNeeded(log.extentTo(endless), unchecked));
    }
  }

  void onCompared(List<SlotRange> stillUnchecked, Context context) {
    List<SlotRange> before = log.lastMark().unchecked();
    if (!stillUnchecked.containsAll(before)) {
      context.mark("deferred rollback check passed");
      List<SlotRange> left = before.stream().filter(stillUnchecked::contains).toList();
      append(nextMark(log.members()).withUnchecked(left), context);
    }
  }

  /** Draws every conclusion that the answers so far allow. */
  void advance(Context context) {
    do {
      long held = progressTracker.heldByQuorum();
      if (held >= openingIndex) {
        log.commitUpTo(held);
      }
    } while (clearSuspects(context));
    if (self.isForced()
        && self.isTrusted()
        && progressTracker.all().stream().allMatch(FollowerProgress::knowsItIsTrusted)) {
      self.endRecovery();
    }
    for (FollowerProgress followerProgress : progressTracker.all()) {
      if (followerProgress.mayBeDisowned() && goesOnWithout(followerProgress)) {
        followerProgress.disown(context);
      }
    }
    confirmLeadership(context);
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
    for (FollowerProgress followerProgress : progressTracker.all()) {
      if (followerProgress.tryToClear()) {
        followerProgress.ping(news(), context);
        any = true;
      }
    }
    return any;
  }

  private void confirmLeadership(Context context) {
    if (roundConfirmed < round) {
      long answered = progressTracker.reachedByQuorum(round, FollowerProgress::roundAnswered);
      if (answered > roundConfirmed) {
        roundConfirmed = answered;
        client.confirmed(answered, context);
      }
    }
  }

  private void moveMembers(Context context) {
    if (reconfiguration.isAchieved()) {
      client.membersChanged(reconfiguration.wanted(), reconfiguration.wantedEpoch(), context);
      reconfiguration.finish();
      context.mark("members changed");
    }
    Membership next = reconfiguration.nextStep();
    if (mayAppend(next, context)) {
      if (next.voters().stream().anyMatch(log.members()::isDemoted)) {
        context.mark("member promoted");
      }
      appendMark(next, context);
      progressTracker.track(reconfiguration.learners(), context);
    }
  }

  /** A joint mark cannot be taken back, and its new voters may need this leader's own disk. */
  private static boolean mayAppend(Membership next, Context context) {
    return next != null && !(next.isChanging() && context.isDiskHung());
  }

  private void appendMark(Membership members, Context context) {
    append(nextMark(members), context);
  }

  private Configuration nextMark(Membership members) {
    long last = log.lastIndex();
    return new Configuration(
        last + 1,
        self.term(),
        log.positionAt(last),
        members,
        log.lastMark().registrations(),
        log.history(),
        log.dependencies(),
        log.lastMark().unchecked());
  }

  private void append(Configuration configuration, Context context) {
    log.appendAfter(log.lastIndex(), List.of(configuration), context.disk());
    deferredFollower.stopGathering(context);
    log.sync(context.disk());
    pump(context);
  }

  private FollowerProgress.News news() {
    return new FollowerProgress.News(progressTracker.forgettable(), round, roundConfirmed < round);
  }
}
