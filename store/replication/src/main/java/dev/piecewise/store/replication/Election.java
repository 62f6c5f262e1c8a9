package dev.piecewise.store.replication;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.log.LogDependency;
import dev.piecewise.store.contracts.log.LogExtent;
import dev.piecewise.store.contracts.shard.SlotRange;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Finds a leader when there is none. A replica first polls the others, so that one that cannot win
 * disturbs nobody, and stands only once a quorum supports it.
 *
 * <p>When a leader's node dies, all its followers suspect it at the same moment. Random delays
 * would waste that speed, so ties are broken by the order of the members instead.
 */
final class Election {
  private enum Phase {
    WAITING,
    POLLING,
    STANDING
  }

  /** Joiners come after all members. They may need each other's votes, so no two may tie. */
  private static final int FIRST_JOINER_RANK = 1 << 30;

  /** An election takes two syncs in a row, on disks that may be just short of hanging. */
  private static final int LONGEST_RETRY_IN_PATIENCES = 4;

  private final ReplicationSettings.Timing timing;
  private final ReplicaState self;
  private final StoredLog log;

  /** Who is in favour in this phase, this replica included. */
  private final TreeMap<Integer, ReplicaIncarnation> inFavour = new TreeMap<>();

  private Phase phase = Phase.WAITING;

  /**
   * Whether some replica has a committed command that this log lacks, though it is no obsolete log.
   */
  private boolean contradicted;

  /** Whether it has heard, since it last had a leader, that no other log depends on more. */
  private boolean unchallenged;

  /** The slots of the shards that could not say so. */
  private List<SlotRange> unchecked = List.of();

  /** An origin under which the log went on before a shard was heard to depend on more, or null. */
  private LogDependency disputed;

  /** Doubles with each term that fails, so that slow disks get the time to finish one. */
  private long retryMillis;

  Election(ReplicationSettings.Timing timing, ReplicaState self, StoredLog log) {
    this.timing = timing;
    this.self = self;
    this.log = log;
    retryMillis = timing.retry().toMillis();
  }

  /** After a start, the preferred leader tries first. */
  void start(Context context) {
    if (rank(self.node()) == 0) {
      poll(context);
    } else {
      await(context);
    }
  }

  /** An election that needs every member may have been waiting for just this one. */
  void onStandingChanged(Context context) {
    if (phase != Phase.STANDING) {
      poll(context);
    }
  }

  /** There is a leader, and the caller takes over the timer. */
  void end() {
    contradicted = false;
    self.endResuming();
    unchallenged = false;
    unchecked = List.of();
    enter(Phase.WAITING);
    retryMillis = timing.retry().toMillis();
  }

  /** Gives others a chance, and polls if nothing comes of it. */
  void await(Context context) {
    enter(Phase.WAITING);
    armTimer(context);
  }

  void poll(Context context) {
    await(context);
    if (mayStand()) {
      enter(Phase.POLLING);
      if (!self.isCorroborated()) {
        log.dependencyState().askOnce(context);
      }
      tellOthers(ownPoll(), context);
      onSupport(new Raft.PreVote(self.term() + 1, self.witness()), context);
    }
  }

  /** Only a replica that knows of no leader is asked this. */
  void onPoll(Raft.PreVoteRequest preVoteRequest, Context context) {
    // A voter must learn of this candidate's term from its request, or it could not vote in it.
    if (phase == Phase.STANDING && preVoteRequest.term() >= self.term()) {
      return;
    }
    if (preVoteRequest.term() <= self.term()) {
      self.send(preVoteRequest.candidate(), new Raft.StaleTerm(self.term()), context);
      return;
    }
    int comparison = preVoteRequest.last().compareTo(log.furthest());
    boolean yields = phase == Phase.WAITING || rank(preVoteRequest.candidate()) < rank(self.node());
    if (isAbandonedFor(preVoteRequest.history(), context)) {
      self.send(
          preVoteRequest.candidate(),
          new Raft.PreVote(preVoteRequest.term(), self.witness().asBlank()),
          context);
    } else if (comparison > 0
        || (comparison == 0 && yields)
        || hasNoBetterOffer(preVoteRequest.last())) {
      enter(Phase.WAITING);
      self.send(
          preVoteRequest.candidate(),
          new Raft.PreVote(preVoteRequest.term(), self.witness()),
          context);
    } else if (phase == Phase.POLLING) {
      // The other may have ignored our poll, because it still had a leader then.
      self.send(preVoteRequest.candidate(), ownPoll(), context);
    } else if (mayStand()) {
      poll(context);
    }
  }

  /**
   * Whether this replica has started on a disk of an older history than the candidate's. It then
   * counts as a lost disk, of which an election bears only a minority. So a wrong clock alone can
   * stop an election, but cannot choose the wrong history.
   */
  private boolean isAbandonedFor(RecoveryHistory offered, Context context) {
    return log.wasErasedApartFrom(offered)
        || (self.witness().isSuspect()
            && offered.isYoungerThan(log.history())
            && self.hasCommittedFrom(log.history().forkFrom(offered), context.disk()));
  }

  /** A learner cannot stand, so it objects only to a log that lacks what it knows is committed. */
  private boolean hasNoBetterOffer(LogId offered) {
    return !mayStand()
        && offered.compareTo(log.pointAt(log.commitIndex())) >= 0
        && log.furthest().equals(last());
  }

  void onSupport(Raft.PreVote preVote, Context context) {
    if (phase == Phase.POLLING
        && preVote.term() == self.term() + 1
        && count(preVote.from(), context)) {
      stand(context);
    }
  }

  /**
   * Restarted members may be on old disks, and have missed a move that the topology does not yet
   * show to have ended. So if the others are no quorum, all {@link Electors} must agree. They must
   * do so in the vote too, since a support may answer a poll from before the crash.
   */
  private boolean mayHaveBeenOutgrown() {
    return restsOnDisksAlone()
        && !(self.isListed()
            && voters().stream().allMatch(ReplicaIncarnation::listed)
            && Electors.allAgree(
                Electors.namedBy(voters(), self, log.members()),
                log.members(),
                inFavour::containsKey));
  }

  private boolean restsOnDisksAlone() {
    return !log.members().isQuorum(this::isTrustedAndInFavour, this::isTrustedAndInFavour)
        && !self.isForced();
  }

  /** The disks may have gone back together, which only a comparison with other shards can show. */
  private boolean awaitsOtherShards(Context context) {
    if (!restsOnDisksAlone() || self.citableEnd().isEmpty()) {
      return false;
    }
    if (!self.isResuming()) {
      self.beginResuming();
      LogExtent logExtent = log.extentTo(self.citableEnd().orElseThrow());
      context.send(context.self(Log.OWNER), new Log.RollbackCheckNeeded(logExtent));
    }
    return !unchallenged || !self.isCorroborated();
  }

  /** An objection stands until there is a leader, since the objector may fail meanwhile. */
  void onCanvassed(Log.RollbackCheckResult outcome, Context context) {
    if (outcome.missesWrites()) {
      context.mark("another shard depends on what the log lacks");
    } else if (self.isResuming() && self.citableEnd().equals(Optional.of(outcome.end()))) {
      unchallenged = true;
      unchecked = outcome.unchecked();
      // The other shards' disks may have gone back since it last asked.
      log.dependencyState().doubt();
      onStandingChanged(context);
    }
  }

  /** Whether another shard depends on a write that this log lacks, or may do so. */
  boolean mayMissWrites() {
    return isDisputed() || (self.isResuming() && !unchallenged);
  }

  /** This replica is not elected again until its log has another origin, as a recovery gives it. */
  void dispute(LogDependency origin) {
    disputed = origin;
  }

  private boolean isDisputed() {
    return disputed != null && self.hasOrigin(disputed);
  }

  List<SlotRange> unchecked() {
    return unchecked;
  }

  private boolean isTrustedAndInFavour(int node) {
    return inFavour.containsKey(node) && !inFavour.get(node).isSuspect();
  }

  private boolean hasSoleMember() {
    return log.members().everyone().size() == 1;
  }

  private List<Integer> polled() {
    return Stream.concat(log.members().everyone().stream(), self.hosts().stream())
        .distinct()
        .toList();
  }

  /** The sender may be wrong about this log: entries were lost on the way, or the disk since. */
  void onHandover(Context context) {
    if (hasSoleMember() && !self.isTrusted()) {
      poll(context);
    } else if (mayStand()) {
      stand(context);
    }
  }

  private void stand(Context context) {
    Require.that(mayStand(), "a candidate has a timer, so that a failed attempt ends");
    self.enter(self.term() + 1, context);
    enter(Phase.STANDING);
    self.staySuspect(context);
    backOff(context);
    context.disk().sync(new ReplicaTimer.CandidacySynced(self.term()));
  }

  /** Returns whether this replica has won, as it does if it is the only member. */
  boolean onCandidacySynced(long term, Context context) {
    if (phase != Phase.STANDING || term != self.term()) {
      return false;
    }
    var request =
        new Raft.VoteRequest(term, self.node(), self.incarnation(), last(), log.committedHistory());
    tellOthers(request, context);
    return count(self.witness(), context);
  }

  /** The request has just brought this replica into its term, so the vote is still free. */
  void onVoteRequest(Raft.VoteRequest request, Context context) {
    if (self.mayYetKeepClearance()) {
      return;
    }
    boolean isAbandoned = isAbandonedFor(request.history(), context);
    if (isAbandoned
        || request.last().compareTo(log.furthest()) >= 0
        || hasNoBetterOffer(request.last())) {
      backOff(context);
      ReplicaIncarnation replicaIncarnation =
          isAbandoned ? self.witness().asBlank() : self.witness();
      var vote = new Raft.Vote(request.term(), request.incarnation(), replicaIncarnation);
      self.staySuspect(context);
      context.disk().sync(new ReplicaTimer.VoteSynced(request.candidate(), vote));
    }
  }

  /** Returns whether this replica has won. */
  boolean onVote(Raft.Vote vote, Context context) {
    return phase == Phase.STANDING
        && vote.term() == self.term()
        && vote.candidateIncarnation() == self.incarnation()
        && count(vote.from(), context);
  }

  boolean isContradicted() {
    return contradicted;
  }

  Collection<ReplicaIncarnation> voters() {
    return inFavour.values().stream().filter(it -> log.members().includes(it.node())).toList();
  }

  /**
   * Returns whether a quorum is in favour. Everyone is a quorum only while one disk at most is
   * damaged. If a majority of the logs are seen to be lost, a commit may have been on those alone,
   * and only an operator may give it up.
   */
  private boolean count(ReplicaIncarnation replicaIncarnation, Context context) {
    if ((replicaIncarnation.isSuspect() && !replicaIncarnation.listed())
        || log.lastMark().fences(replicaIncarnation)) {
      return false;
    }
    if (!replicaIncarnation.floor().isHeldBy(log, context.disk())) {
      context.mark("log below a floor");
      contradicted |= replicaIncarnation.floor().isReachedByMembersOf(log);
      return false;
    }
    if (!self.isForced()
        && !replicaIncarnation.origin().map(log.history()::includes).orElse(true)) {
      context.mark("log of another history");
      contradicted = true;
      return false;
    }
    if (replicaIncarnation.node() == self.node() && !self.isCorroborated()) {
      context.mark("log cites what no shard has corroborated");
      return false;
    }
    inFavour.put(replicaIncarnation.node(), replicaIncarnation);
    if (!self.isForced() && log.members().hasMajority(this::isRefilling)) {
      context.mark("too many logs lost");
      return false;
    }
    boolean isQuorum = log.members().isQuorum(inFavour::containsKey, this::isTrustedAndInFavour);
    if (isQuorum && mayHaveBeenOutgrown()) {
      context.mark("restarted members wait for their guests");
      return false;
    }
    return isQuorum && !isDisputed() && !awaitsOtherShards(context);
  }

  /** A process that was replaced and has started again lacks all that its replacement promised. */
  private boolean isRefilling(int node) {
    ReplicaIncarnation replicaIncarnation = inFavour.get(node);
    return replicaIncarnation != null
        && (replicaIncarnation.refilling() || log.lastMark().knowsElsewhere(replicaIncarnation));
  }

  /** Until its removal commits, a replica may have the only log that can win (§4.2.2). */
  private boolean mayStand() {
    return log.members().includes(self.node()) || log.lastMark().index() > log.commitIndex();
  }

  private int rank(int node) {
    int rank = log.members().everyone().indexOf(node);
    return rank < 0 ? FIRST_JOINER_RANK + node : rank;
  }

  private Raft.PreVoteRequest ownPoll() {
    return new Raft.PreVoteRequest(self.term() + 1, self.node(), last(), log.committedHistory());
  }

  private LogId last() {
    return log.pointAt(log.lastIndex());
  }

  private void tellOthers(Raft.Message message, Context context) {
    for (int node : polled()) {
      if (node != self.node()) {
        self.send(node, message, context);
      }
    }
  }

  private void enter(Phase next) {
    phase = next;
    inFavour.clear();
  }

  private void backOff(Context context) {
    retryMillis =
        Math.min(2 * retryMillis, LONGEST_RETRY_IN_PATIENCES * timing.patience().toMillis());
    armTimer(context);
  }

  private void armTimer(Context context) {
    if (mayStand()) {
      var earliest = Duration.ofMillis(retryMillis);
      context.setTimer(ReplicaTimer.Plain.TIMEOUT, earliest, earliest.multipliedBy(2));
    } else {
      context.cancel(ReplicaTimer.Plain.TIMEOUT);
    }
  }
}
