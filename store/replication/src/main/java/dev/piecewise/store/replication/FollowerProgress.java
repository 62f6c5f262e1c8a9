package dev.piecewise.store.replication;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.log.Log;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** A leader's view of another replica: which start of it answers, and whether its word counts. */
final class FollowerProgress {
  /**
   * What every message from the leader carries.
   *
   * @param awaited whether the round still needs answers, each of which costs a message
   */
  record News(long forgettable, long round, boolean awaited) {}

  /** A report lasts for several repeats, and runs out in case the one that ends it is lost. */
  private static final int UNFIT_BEATS = 10;

  private final ReplicationSettings settings;
  private final ReplicaState self;
  private final StoredLog log;
  private final int node;
  private final AppendPipeline appendPipeline;

  /**
   * Who answered last, or null. A late answer can bring back a dead incarnation, and another
   * process with the same id a live one. The log's registration decides whether it counts.
   */
  private ReplicaIncarnation replicaIncarnation;

  /** Whether this log held that incarnation's floor when it first heard of it. */
  private boolean holdsItsFloor = true;

  /** Whether that incarnation has said that it holds another history. */
  private boolean foreign;

  /** Whether that incarnation took part in this leader's election. */
  private boolean voted;

  /** Whether it has been told since its last answer to give that history up. */
  private boolean disowned;

  /** The registration by which this leader has cleared that incarnation, until it knows. */
  private IncarnationRecord cleared;

  /** Null unless that incarnation has copied from this leader, and has yet to catch up. */
  private SnapshotCatchUp snapshotCatchUp;

  private long roundSent;
  private long roundAnswered;
  private int silentBeats;

  /** For how many more beats it counts as answering, on its word that its disk hangs. */
  private int hungBeatsLeft;

  /** For how many more beats it is handed no lead, on its own word. */
  private int unfitBeatsLeft;

  FollowerProgress(ReplicationSettings settings, ReplicaState self, StoredLog log, int node) {
    this.settings = settings;
    this.self = self;
    this.log = log;
    this.node = node;
    appendPipeline = new AppendPipeline(settings.batching(), log);
  }

  int node() {
    return node;
  }

  long matched() {
    return appendPipeline.matched();
  }

  long unsent() {
    return appendPipeline.unsent();
  }

  long roundAnswered() {
    return roundAnswered;
  }

  boolean hasAnswered() {
    return replicaIncarnation != null;
  }

  boolean isTrusted() {
    return replicaIncarnation != null && (cleared != null || knowsItIsTrusted());
  }

  boolean isFenced() {
    return replicaIncarnation != null
        && cleared == null
        && log.lastMark().fences(replicaIncarnation);
  }

  boolean knowsItIsTrusted() {
    return replicaIncarnation != null && log.lastMark().trusts(replicaIncarnation);
  }

  /** Whether no quorum may include it, not even that of all the members. */
  boolean isExcluded() {
    return objects()
        || (!isTrusted() && (isUnlisted() || isFenced() || awaitsJoiners() || awaitsElection()));
  }

  /** Whether it may be a former member on an old disk, so that no quorum may include it. */
  private boolean isUnlisted() {
    return replicaIncarnation != null && !replicaIncarnation.listed() && !isTrusted();
  }

  /** Whether it knows of a commit that this log lacks, so that no quorum may include it. */
  boolean objects() {
    return replicaIncarnation != null
        && (foreign || !(holdsItsFloor && replicaIncarnation.floor().isReachedByMembersOf(log)));
  }

  /**
   * Whether it may have forgotten a move, and that move's other nodes were not asked about it. A
   * leader that is not listed cannot rule one out.
   */
  private boolean awaitsJoiners() {
    return replicaIncarnation != null
        && !voted
        && !isTrusted()
        && !(self.isListed()
            && Stream.of(replicaIncarnation.hosts(), self.electors())
                .allMatch(it -> Electors.allAgree(it, log.members(), log.members()::includes)));
  }

  private boolean awaitsElection() {
    return replicaIncarnation != null
        && !voted
        && !isTrusted()
        && self.needsElectionToCountSuspects();
  }

  void meetVoter(ReplicaIncarnation voter, Disk disk) {
    meet(voter, disk);
    voted = true;
  }

  boolean isForeign() {
    return foreign;
  }

  /** Whether it holds commands that this log lacks, and this log has an entry that registers it. */
  boolean mayBeDisowned() {
    return replicaIncarnation != null
        && !disowned
        && (foreign || !holdsItsFloor)
        && replicaIncarnation.floor().isReachedByMembersOf(log)
        && log.lastMark().registers(replicaIncarnation);
  }

  void disown(Context context) {
    disowned = true;
    context.mark("replica disowned");
    self.send(node, new Raft.EvictDiverged(self.term(), replicaIncarnation.incarnation()), context);
  }

  boolean isRefilling() {
    return replicaIncarnation != null && replicaIncarnation.refilling() && !isTrusted();
  }

  boolean isReachable() {
    return silentBeats < settings.timing().silentBeats();
  }

  /** One whose disk hangs counts as unreachable for all else. */
  boolean confirmsReads() {
    return isReachable() || hungBeatsLeft > 0;
  }

  /** Whether it has become unreachable only since the last heartbeat, as in any short stall. */
  boolean isNewlyUnreachable() {
    return silentBeats == settings.timing().silentBeats();
  }

  /** Whether it has been unreachable for too long to be taken for paused or restarting. */
  boolean isPresumedDead() {
    return silentBeats >= settings.timing().silentBeats() + settings.retention().graceBeats();
  }

  /**
   * Whether it has been unreachable for so long that the others should not need it for a restart.
   */
  boolean isAbsent() {
    int beats = settings.timing().demotionBeats();
    return beats > 0 && silentBeats >= settings.timing().silentBeats() + beats;
  }

  /** Whether it says itself that it is trusted, and is within a window of an index. */
  boolean keepsUpWith(long index) {
    return knowsItIsTrusted() && isReachable() && appendPipeline.hasSent(index);
  }

  boolean isFit() {
    return unfitBeatsLeft == 0;
  }

  void onFitnessReport(boolean isFit) {
    unfitBeatsLeft = isFit ? 0 : UNFIT_BEATS;
  }

  void meet(ReplicaIncarnation from, Disk disk) {
    boolean isNew =
        replicaIncarnation == null || replicaIncarnation.incarnation() != from.incarnation();
    if (isNew || (from.listed() && !replicaIncarnation.listed())) {
      holdsItsFloor = from.floor().isHeldBy(log, disk);
    }
    if (!isNew) {
      if (!from.isSuspect()) {
        replicaIncarnation = from;
        cleared = knowsItIsTrusted() ? null : cleared;
      } else if (from.listed() && replicaIncarnation.isSuspect()) {
        replicaIncarnation = from;
      }
      return;
    }
    replicaIncarnation = from;
    appendPipeline.onRestart();
    roundAnswered = 0;
    foreign = false;
    voted = false;
    cleared = null;
    snapshotCatchUp = null;
  }

  void onCopied(Log.SnapshotChunkSent piece) {
    if (snapshotCatchUp == null) {
      snapshotCatchUp = new SnapshotCatchUp(piece, log, settings.retention().graceBeats());
    } else {
      snapshotCatchUp.onCopied(piece);
    }
  }

  long bytesPerBeat() {
    return snapshotCatchUp != null && isReachable()
        ? snapshotCatchUp.bytesPerBeat()
        : SnapshotCatchUp.UNLIMITED;
  }

  /** Clears a suspect that holds its entry, once that has committed. Returns whether it did. */
  boolean tryToClear() {
    if (replicaIncarnation == null
        || isTrusted()
        || objects()
        || !log.lastMark().registers(replicaIncarnation)) {
      return false;
    }
    if (Math.min(matched(), log.commitIndex()) < log.lastMark().epochOf(node)) {
      return false;
    }
    cleared = log.lastMark().registrationOf(node);
    return true;
  }

  /** Returns whether it needs another probe. */
  boolean onReply(Raft.Reply reply, long round, Context context) {
    if (!confirmsReads()) {
      watch(context);
    }
    if (reply.diskHangs()) {
      hungBeatsLeft = settings.timing().silentBeats();
      silentBeats = Math.max(silentBeats, hungBeatsLeft);
    } else {
      hungBeatsLeft = 0;
      silentBeats = 0;
    }
    disowned = false;
    switch (reply) {
      case Raft.AppendAccepted appendAccepted -> {
        Require.that(
            appendAccepted.matched() <= log.lastIndex() && appendAccepted.round() <= round,
            "a follower acknowledges only what this leader has sent");
        appendPipeline.onAppended(appendAccepted.matched());
        roundAnswered = Math.max(roundAnswered, appendAccepted.round());
      }
      case Raft.HistoryMismatch _ -> {
        foreign = true;
        appendPipeline.startProbing();
      }
      case Raft.AppendRejected appendRejected -> {
        return appendPipeline.onRejected(appendRejected);
      }
    }
    return false;
  }

  void watch(Context context) {
    context.onSuspicion(node, new ReplicaTimer.FollowerSuspected(node));
  }

  void unwatch(Context context) {
    context.cancel(new ReplicaTimer.FollowerSuspected(node));
  }

  void onSuspected() {
    hungBeatsLeft = 0;
    silentBeats = Math.max(silentBeats, settings.timing().silentBeats());
  }

  void beat(News news, Context context) {
    hungBeatsLeft = Math.max(0, hungBeatsLeft - 1);
    unfitBeatsLeft = Math.max(0, unfitBeatsLeft - 1);
    int longest = Math.max(settings.retention().graceBeats(), settings.timing().demotionBeats());
    if (silentBeats < settings.timing().silentBeats() || !context.lacksLease()) {
      silentBeats = Math.min(silentBeats + 1, settings.timing().silentBeats() + longest);
    }
    if (isPresumedDead() || appendPipeline.hasSent(log.commitIndex())) {
      snapshotCatchUp = null;
    } else if (snapshotCatchUp != null) {
      snapshotCatchUp.beat(matched());
    }
    ping(news, context);
  }

  /** Sends the entries that fit in the window, and any new round. */
  void pump(News news, Context context) {
    if (appendPipeline.isProbing()) {
      return;
    }
    if (appendPipeline.needsSnapshot()) {
      ping(news, context);
      return;
    }
    while (appendPipeline.hasBatch()) {
      append(appendPipeline.previous(), appendPipeline.takeBatch(context.disk()), news, context);
    }
    if (news.awaited() && roundSent < news.round() && confirmsReads()) {
      ping(news, context);
    }
  }

  /** Sends a message without entries, which is always answered. */
  void ping(News news, Context context) {
    if (appendPipeline.needsSnapshot()) {
      appendPipeline.startProbing();
      self.send(
          node,
          new Raft.InstallSnapshot(
              self.term(), self.node(), self.incarnation(), log.base(), log.history()),
          context);
    } else {
      append(appendPipeline.previous(), List.of(), news, context);
    }
  }

  private void append(LogId previous, List<RaftEntry> entries, News news, Context context) {
    roundSent = news.awaited() ? news.round() : roundSent;
    var appendEntries =
        new Raft.AppendEntries(
            self.term(),
            self.node(),
            self.incarnation(),
            previous,
            entries,
            log.commitIndex(),
            news.forgettable(),
            roundSent,
            Optional.ofNullable(cleared),
            log.history().forHolderOf(matched()));
    self.send(node, appendEntries, context);
  }
}
