package dev.piecewise.store.replication;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.log.Fitness;
import dev.piecewise.store.contracts.log.RecoveryPoint;
import dev.piecewise.store.replication.RaftEntry.Configuration;
import java.util.List;
import java.util.Optional;

/** Copies the log of one leader, in one term. */
final class Follower {
  private final ReplicaState self;
  private final StoredLog log;
  private final LogApplier client;
  private final int leader;
  private final long leaderIncarnation;
  private final Optional<RecoveryPoint> leaderOrigin;

  /** The log is known to equal the leader's up to here. Beyond, it may hold another's entries. */
  private long verified;

  /** From this index on, the two logs have different origins, whatever their terms say. */
  private long fork;

  private long round;
  private long forgettable;

  Follower(ReplicaState self, StoredLog log, LogApplier client, Raft.FromLeader first) {
    this.self = self;
    this.log = log;
    this.client = client;
    leader = first.leader();
    leaderIncarnation = first.incarnation();
    leaderOrigin = first.history().last();
  }

  int leader() {
    return leader;
  }

  long leaderIncarnation() {
    return leaderIncarnation;
  }

  Optional<RecoveryPoint> leaderOrigin() {
    return leaderOrigin;
  }

  long forgettable() {
    return forgettable;
  }

  void onAppend(Raft.AppendEntries appendEntries, Context context) {
    findFork(appendEntries.history());
    if (!mayMerelyLag(appendEntries.previous()) && self.hasCommittedFrom(fork, context.disk())) {
      refuse(Math.max(appendEntries.previous().index(), appendEntries.commit()), context);
      return;
    } else if (!holds(appendEntries.previous())) {
      reject(appendEntries.previous(), context);
      return;
    }
    List<RaftEntry> entries = admit(appendEntries.entries(), context);
    store(appendEntries.previous(), entries, context);
    verify(appendEntries.previous().index() + entries.size(), context);
    log.commitUpTo(Math.min(appendEntries.commit(), verified));
    forgettable = Math.max(forgettable, Math.min(appendEntries.forgettable(), verified));
    if (appendEntries.cleared().isPresent()
        && appendEntries.cleared().orElseThrow().incarnation() == self.incarnation()
        && client.hasCaughtUp()
        && self.floor().isHeldBy(log, context.disk())) {
      self.becomeTrusted(appendEntries.cleared().orElseThrow(), context);
    }
    // New entries are acknowledged once they are synced, but a read need not wait for the disk.
    boolean urgent = appendEntries.entries().isEmpty() || appendEntries.round() > round;
    round = Math.max(round, appendEntries.round());
    if (urgent || verified <= log.durableIndex()) {
      acknowledge(context);
    }
  }

  /**
   * The old log is given up only once the client durably holds what replaces it: it may be one of
   * the two copies of a committed entry.
   */
  void onInstall(Configuration base, RecoveryHistory recoveryHistory, Context context) {
    findFork(recoveryHistory);
    boolean replacesAll =
        base.index() > log.lastIndex() && base.position() > log.positionAt(log.lastIndex());
    if (!replacesAll && self.hasCommittedFrom(fork, context.disk())) {
      refuse(base.index(), context);
      return;
    }
    if (!holds(base.point()) && client.hasSaved(base.position())) {
      log.restartFrom(base, context.disk());
      verified = Math.max(verified, base.index());
      findFork(recoveryHistory);
      context.nowHolds(Replication.KEPT_LOG, 0);
      context.mark("snapshot installed");
    }
    if (holds(base.point())) {
      verify(base.index(), context);
      log.commitUpTo(base.index());
    } else {
      client.fetch(leader, base.position(), context);
    }
    acknowledge(context);
  }

  /** A leader may have forgotten every origin of its own snapshot. */
  private void findFork(RecoveryHistory leaders) {
    fork = Math.max(log.history().forkFrom(leaders), verified + 1);
  }

  /** Such a log may lack the one origin that a leader names to a replica which once held it. */
  private boolean mayMerelyLag(LogId previous) {
    return !log.holds(previous) && hintBelow(previous.index(), previous) >= log.base().index();
  }

  private long hintBelow(long index, LogId missing) {
    return log.lastCandidateMatch(new LogId(index - 1, missing.term()));
  }

  private boolean holds(LogId logId) {
    return logId.index() < fork && log.holds(logId);
  }

  private void refuse(long index, Context context) {
    context.mark("leader of another history");
    self.becomeSuspect();
    object(
        new Raft.HistoryMismatch(self.term(), leaderIncarnation, self.witnessForLeader(), index),
        context);
  }

  void reportFitness(Context context) {
    var report = new Raft.FitnessReport(self.term(), self.node(), self.fitness() == Fitness.FIT);
    self.send(leader, report, context);
  }

  void acknowledge(Context context) {
    boolean diskHangs = context.isDiskHung();
    long matched = diskHangs ? 0 : Math.min(verified, log.durableIndex());
    self.send(
        leader,
        new Raft.AppendAccepted(
            self.term(), leaderIncarnation, self.witnessForLeader(), matched, round, diskHangs),
        context);
  }

  /**
   * A log that outruns its client would grow for ever, so it takes no more. To the leader they were
   * lost on the way: it tries again at its next beat, and in the end sends a snapshot instead.
   */
  private List<RaftEntry> admit(List<RaftEntry> entries, Context context) {
    if (!entries.isEmpty() && client.isSwamped()) {
      context.mark("entries refused");
      return List.of();
    }
    return entries;
  }

  /** Skips the entries that are here already, so that a late message never shortens the log. */
  private void store(LogId previous, List<RaftEntry> entries, Context context) {
    LogId logId = previous;
    for (int i = 0; i < entries.size(); i++) {
      long before = logId.index();
      logId =
          entries.get(i) instanceof Configuration configuration
              ? configuration.point()
              : logId.next();
      if (!holds(logId)) {
        Require.that(before >= verified, "a leader never changes its own log");
        if (before < log.lastIndex()) {
          context.mark("entries overwritten");
        }
        log.appendAfter(before, entries.subList(i, entries.size()), context.disk());
        return;
      }
    }
  }

  private void verify(long index, Context context) {
    verified = Math.max(verified, index);
    log.sync(context.disk());
  }

  private void reject(LogId missing, Context context) {
    long hint = hintBelow(log.holds(missing) ? fork : missing.index(), missing);
    var reply =
        new Raft.AppendRejected(
            self.term(),
            leaderIncarnation,
            self.witnessForLeader(),
            missing.index(),
            log.pointAt(hint));
    object(reply, context);
  }

  /**
   * A replica whose disk hangs can neither store nor vote. It only confirms reads, so that it is
   * demoted like any other that is absent.
   */
  private void object(Raft.Reply reply, Context context) {
    if (!context.isDiskHung()) {
      self.send(leader, reply, context);
    }
  }
}
