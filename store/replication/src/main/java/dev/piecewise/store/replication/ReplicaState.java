package dev.piecewise.store.replication;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.log.Fitness;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.log.LogDependency;
import dev.piecewise.store.contracts.log.RecoveryPoint;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * Who this replica is, its term, and whether its word counts.
 *
 * <p>An old disk passes every checksum, so every start is a <em>suspect</em>: it may have forgotten
 * votes and entries. It is cleared once it holds its {@link IncarnationRecord}, an entry that was
 * written after it started and committed without trusting it. That entry's log has all that it ever
 * acknowledged and that matters, and no election that it voted in before can still be won. The same
 * entry fences any earlier process with this node's id that is still running.
 *
 * <p>A start whose disk is proved to have lost nothing goes on with its {@link KeptClearance}.
 *
 * <p>A suspect may also have evidence of commits that its log lacks: its {@link CommitFloor}.
 *
 * <p>There is no record of a vote. A replica votes only in the act of entering a term, so it votes
 * at most once in each.
 */
final class ReplicaState {
  static final Bytes TERM = Bytes.of("term");

  private final StoredLog log;
  private final KeptClearance clearance;

  private final int group;

  private final int node;
  private final long incarnation;
  private long term;
  private long epoch = IncarnationRecord.NO_EPOCH;

  /** The owner's latest word, or null. */
  private Log.ListedInTopology listing;

  /** What the client held at the start, or null until it has said. */
  private Log.Open opening;

  private boolean forced;
  private boolean isDiskInDoubt;
  private Fitness fitness = Fitness.FIT;

  /** Whether it has had a quorum only with suspects, since it last had a leader. */
  private boolean resuming;

  ReplicaState(StoredLog log, int group, Context context) {
    this.group = group;
    this.log = log;
    node = context.self().node();
    incarnation = context.incarnation();
    term = termIn(context.disk()::get);
    clearance = new KeptClearance(context.disk());
  }

  static long termIn(Function<Bytes, Object> disk) {
    return disk.apply(TERM) instanceof Long stored ? stored : 0;
  }

  int node() {
    return node;
  }

  long incarnation() {
    return incarnation;
  }

  long term() {
    return term;
  }

  long epoch() {
    return epoch;
  }

  KeptClearance clearance() {
    return clearance;
  }

  private boolean isSuspect() {
    return epoch == IncarnationRecord.NO_EPOCH;
  }

  /** Whether it has heard all that decides about a stored clearance. */
  private boolean hasHeardOfItsDisk() {
    return clearance.hasWord() && opening != null;
  }

  /**
   * Takes up the stored clearance, unless the log or the client shows that something is missing.
   * Returns whether it did.
   */
  boolean keepClearance(boolean isClientBacked, Context context) {
    if (!isSuspect() || !clearance.isStored() || !hasHeardOfItsDisk()) {
      return false;
    }
    if (!isClientBacked
        || log.isRefilling()
        || !log.lastMark().trusts(node, clearance.epoch())
        || !floor().isHeldBy(log, context.disk())) {
      clearance.erase(context);
      return false;
    }
    epoch = clearance.epoch();
    return true;
  }

  /** After every input: has the disk say whether this replica is trusted. */
  void storeClearance(boolean hasLeader, Context context) {
    if (!isSuspect()) {
      clearance.store(epoch, context);
    } else if (hasHeardOfItsDisk() && (hasLeader || clearance.isProved())) {
      clearance.erase(context);
    }
  }

  /** Only a leader can then clear it. This comes before the sync of a suspect's vote. */
  void staySuspect(Context context) {
    if (isSuspect()) {
      clearance.erase(context);
    }
  }

  /** Whether it is a suspect that may be trusted again without a leader, now or after a crash. */
  boolean mayYetKeepClearance() {
    return isSuspect() && clearance.mayKeep();
  }

  /** Whether an election from disks would need one of these nodes. */
  boolean awaitsAnyOf(List<Integer> nodes) {
    return nodes.stream().anyMatch(it -> log.members().includes(it) || electors().contains(it));
  }

  boolean isTrusted() {
    return log.lastMark().trusts(node, epoch);
  }

  boolean isFenced() {
    return epoch != IncarnationRecord.NO_EPOCH && !isTrusted();
  }

  ReplicaIncarnation witness() {
    return witness(isOutgrown() ? Optional.empty() : log.committedHistory().last(), electors());
  }

  /** Without what only a candidate asks, or a leader asks only of a suspect. */
  ReplicaIncarnation witnessForLeader() {
    return witness(Optional.empty(), epoch == IncarnationRecord.NO_EPOCH ? electors() : List.of());
  }

  private ReplicaIncarnation witness(Optional<RecoveryPoint> origin, List<Integer> hosts) {
    CommitFloor commitFloor = floor();
    return new ReplicaIncarnation(
        node,
        incarnation,
        epoch,
        isListed(),
        countsAsLost(),
        commitFloor,
        log.place(),
        origin,
        hosts);
  }

  /** Once it has been cleared, its log holds all that its client held. */
  CommitFloor floor() {
    long membersEpoch = listing == null ? 0 : listing.membersEpoch();
    return opening == null || epoch != IncarnationRecord.NO_EPOCH
        ? new CommitFloor(membersEpoch, 0, Log.NO_STAMP)
        : new CommitFloor(membersEpoch, opening.applied(), opening.stamp());
  }

  /** Whether it has evidence that its own entries from an index on were committed. */
  boolean hasCommittedFrom(long index, Disk disk) {
    if (index > log.lastIndex()) {
      return false;
    }
    CommitFloor commitFloor = floor();
    return index <= log.commitIndex()
        || log.committedHistory()
            .last()
            .filter(recoveryPoint -> recoveryPoint.index() >= index)
            .isPresent()
        || (commitFloor.stamp() != Log.NO_STAMP
            && commitFloor.position() > log.positionAt(index - 1)
            && commitFloor.isHeldBy(log, disk));
  }

  boolean countsAsLost() {
    return log.isRefilling() || (isDiskInDoubt && epoch == IncarnationRecord.NO_EPOCH);
  }

  Fitness fitness() {
    return fitness;
  }

  void setFitness(Fitness now) {
    fitness = now;
  }

  void setDiskInDoubt(boolean isInDoubt) {
    isDiskInDoubt = isInDoubt;
  }

  boolean isListed() {
    return (listing != null || forced) && opening != null;
  }

  /** Whether other shards still have what its log depends on. A running log has no such doubts. */
  boolean isCorroborated() {
    return (epoch != IncarnationRecord.NO_EPOCH && !resuming)
        || log.dependencyState().areCorroborated();
  }

  /** The last place of its log, if other logs may depend on it. */
  Optional<LogDependency> citableEnd() {
    return isShard() ? log.end(group) : Optional.empty();
  }

  boolean hasOrigin(LogDependency origin) {
    return citableEnd().map(LogDependency::origin).equals(Optional.of(origin));
  }

  /** Other logs depend on a shard's, but not on the directory's. */
  private boolean isShard() {
    return group != ReplicaGroup.DIRECTORY;
  }

  boolean isResuming() {
    return resuming;
  }

  void beginResuming() {
    resuming = true;
  }

  void endResuming() {
    resuming = false;
  }

  /**
   * Whether suspects count only if they have elected it. A leader that needs others must stand
   * again, since only an election compares its log with those of the other shards.
   */
  boolean needsElectionToCountSuspects() {
    return isShard() && !forced;
  }

  /** The nodes that the topology says the log may count on. */
  List<Integer> hosts() {
    return listing == null ? List.of() : listing.hosts();
  }

  /** Those of them that may know better than this replica. */
  List<Integer> electors() {
    return listing == null ? List.of() : Electors.of(log.members(), listing);
  }

  /** Whether it may be a former member on an old disk, so that no quorum may include it. */
  boolean isUnlisted() {
    return !isTrusted() && !isListed();
  }

  void becomeListed(Log.ListedInTopology latest) {
    listing = latest;
    if (isOutgrown()) {
      becomeSuspect();
    }
  }

  /**
   * A sole member takes part in every move, so it can have missed one only on an old disk. That is
   * one damaged disk, so what it has committed by itself must not stop the others. Any other log
   * that the topology has left behind may be the true one, and the topology abandoned.
   */
  private boolean isOutgrown() {
    return !floor().isReachedByMembersOf(log) && log.members().everyone().equals(List.of(node));
  }

  /** It was cleared in another history, which means nothing in its group's. */
  void becomeSuspect() {
    epoch = IncarnationRecord.NO_EPOCH;
  }

  /** Returns whether this is the client's first word since the start. */
  boolean onOpen(Log.Open open) {
    boolean first = opening == null;
    opening = first ? open : opening;
    return first;
  }

  /** Whoever makes a promise in the new term must sync first. */
  void enter(long newTerm, Context context) {
    Require.that(newTerm > term, "terms only rise");
    term = newTerm;
    context.disk().put(TERM, term);
  }

  /**
   * A refilled log is trusted only once a restart would know that. Otherwise a power cut just after
   * a move would leave new members that all seem to have lost their logs.
   */
  void becomeTrusted(IncarnationRecord committed, Context context) {
    if (log.isRefilling()) {
      log.endRefill(new ReplicaTimer.Refilled(committed), context.disk());
    } else if (committed.epoch() > epoch) {
      epoch = committed.epoch();
      context.mark("suspect cleared");
    }
  }

  /** An operator has accepted the loss of whatever this replica does not hold. */
  void becomeForced() {
    forced = true;
  }

  /** The operator's word does not cover losses after the recovery. */
  void endRecovery() {
    forced = false;
  }

  boolean isForced() {
    return forced;
  }

  void send(int peer, Raft.Message message, Context context) {
    if (isSuspect() && clearance.mayBeStored() && message instanceof Raft.Reply) {
      return;
    }
    context.send(context.self(Raft.PEER).on(peer), message);
  }
}
