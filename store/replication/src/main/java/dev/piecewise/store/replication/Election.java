package dev.piecewise.store.replication;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Require;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.TreeMap;
import java.util.TreeSet;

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

  private final ReplicationSettings.Timing timing;
  private final Standing self;
  private final StoredLog log;

  /** Who is in favour in this phase, this replica included. */
  private final TreeMap<Integer, Witness> inFavour = new TreeMap<>();

  /** Those in favour of a poll that have no log. */
  private final TreeSet<Integer> blank = new TreeSet<>();

  private Phase phase = Phase.WAITING;

  /** Doubles with each term that fails, so that slow disks get the time to finish one. */
  private long retryMillis;

  Election(ReplicationSettings.Timing timing, Standing self, StoredLog log) {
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
  void onListed(Context context) {
    if (phase != Phase.STANDING) {
      poll(context);
    }
  }

  /** There is a leader, and the caller takes over the timer. */
  void end() {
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
      tellOthers(ownPoll(), context);
      onSupport(new Raft.Support(self.term() + 1, self.witness()), context);
    }
  }

  /** Only a replica that knows of no leader is asked this. */
  void onPoll(Raft.Poll poll, Context context) {
    if (poll.term() <= self.term()) {
      self.send(poll.candidate(), new Raft.Outdated(self.term()), context);
      return;
    }
    if (phase == Phase.STANDING) {
      return;
    }
    int comparison = poll.last().compareTo(log.furthest());
    boolean yields = phase == Phase.WAITING || rank(poll.candidate()) < rank(self.node());
    if (comparison > 0 || (comparison == 0 && yields)) {
      enter(Phase.WAITING);
      var support = new Raft.Support(poll.term(), self.witness());
      self.send(poll.candidate(), isBlank() ? new Raft.BlankSupport(support) : support, context);
    } else if (phase == Phase.POLLING) {
      // The other may have ignored our poll, because it still had a leader then.
      self.send(poll.candidate(), ownPoll(), context);
    } else if (mayStand()) {
      poll(context);
    }
  }

  void onSupport(Raft.Support support, Context context) {
    if (isAwaited(support)) {
      blank.remove(support.from().node());
      standIfSupported(support, context);
    }
  }

  void onBlankSupport(Raft.Support support, Context context) {
    if (isAwaited(support)) {
      blank.add(support.from().node());
      standIfSupported(support, context);
    }
  }

  private boolean isAwaited(Raft.Support support) {
    return phase == Phase.POLLING && support.term() == self.term() + 1;
  }

  /**
   * Everyone is a quorum only while one disk at most is damaged. If a majority of the logs are seen
   * to be lost, a commit may have been on those alone, and only an operator may give it up.
   */
  private void standIfSupported(Raft.Support support, Context context) {
    if (!count(support.from())) {
      return;
    }
    if (self.isWronglyAlone()) {
      context.mark("old disk of a sole member");
    } else if (log.members().hasMajorityIn(blank) && !self.isForced()) {
      context.mark("too many logs lost");
    } else {
      stand(context);
    }
  }

  private boolean isBlank() {
    return !self.isTrusted() && log.members().equals(Membership.UNKNOWN);
  }

  /** The sender may be wrong about this log: entries were lost on the way, or the disk since. */
  void onHandover(Context context) {
    if (mayStand() && !self.isWronglyAlone()) {
      stand(context);
    }
  }

  private void stand(Context context) {
    Require.that(mayStand(), "a candidate has a timer, so that a failed attempt ends");
    self.enter(self.term() + 1, context);
    enter(Phase.STANDING);
    backOff(context);
    context.disk().sync(new Reminder.CandidacySynced(self.term()));
  }

  /** Returns whether this replica has won, as it does if it is the only member. */
  boolean onCandidacySynced(long term, Context context) {
    if (phase != Phase.STANDING || term != self.term()) {
      return false;
    }
    tellOthers(new Raft.VoteRequest(term, self.node(), self.incarnation(), last()), context);
    return count(self.witness());
  }

  /** The request has just brought this replica into its term, so the vote is still free. */
  void onVoteRequest(Raft.VoteRequest request, Context context) {
    if (request.last().compareTo(log.furthest()) >= 0) {
      backOff(context);
      var vote = new Raft.Vote(request.term(), request.incarnation(), self.witness());
      context.disk().sync(new Reminder.VoteSynced(request.candidate(), vote));
    }
  }

  /** Returns whether this replica has won. */
  boolean onVote(Raft.Vote vote) {
    return phase == Phase.STANDING
        && vote.term() == self.term()
        && vote.candidateIncarnation() == self.incarnation()
        && count(vote.from());
  }

  Collection<Witness> voters() {
    return List.copyOf(inFavour.values());
  }

  private boolean count(Witness witness) {
    if ((witness.isSuspect() && !witness.listed()) || log.lastMark().fences(witness)) {
      return false;
    }
    inFavour.put(witness.node(), witness);
    return log.members()
        .isQuorum(
            inFavour::containsKey,
            node -> inFavour.containsKey(node) && !inFavour.get(node).isSuspect());
  }

  /** Until its removal commits, a replica may have the only log that can win (§4.2.2). */
  private boolean mayStand() {
    return log.members().includes(self.node()) || log.lastMark().index() > log.commitIndex();
  }

  private int rank(int node) {
    int rank = log.members().everyone().indexOf(node);
    return rank < 0 ? Integer.MAX_VALUE : rank;
  }

  private Raft.Poll ownPoll() {
    return new Raft.Poll(self.term() + 1, self.node(), last());
  }

  private Point last() {
    return log.pointAt(log.lastIndex());
  }

  private void tellOthers(Raft.Message message, Context context) {
    for (int node : log.members().everyone()) {
      if (node != self.node()) {
        self.send(node, message, context);
      }
    }
  }

  private void enter(Phase next) {
    phase = next;
    inFavour.clear();
    blank.clear();
  }

  private void backOff(Context context) {
    retryMillis = Math.min(2 * retryMillis, timing.patience().toMillis());
    armTimer(context);
  }

  private void armTimer(Context context) {
    if (mayStand()) {
      var earliest = Duration.ofMillis(retryMillis);
      context.setTimer(Reminder.Plain.TIMEOUT, earliest, earliest.multipliedBy(2));
    } else {
      context.cancel(Reminder.Plain.TIMEOUT);
    }
  }
}
