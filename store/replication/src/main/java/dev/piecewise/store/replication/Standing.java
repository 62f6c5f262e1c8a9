package dev.piecewise.store.replication;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.log.Citation;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.log.Origin;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Function;

/**
 * Who this replica is, its term, and whether its word counts.
 *
 * <p>An old disk passes every checksum, so every start is a <em>suspect</em>: it may have forgotten
 * votes and entries. It is cleared once it holds its {@link Registration}, an entry that was
 * written after it started and committed without trusting it. That entry's log has all that it ever
 * acknowledged and that matters, and no election that it voted in before can still be won. The same
 * entry fences any earlier process with this node's id that is still running.
 *
 * <p>A suspect may also have evidence of commits that its log lacks: its {@link Floor}.
 *
 * <p>There is no record of a vote. A replica votes only in the act of entering a term, so it votes
 * at most once in each.
 */
final class Standing {
  static final Bytes TERM = Bytes.of("term");

  private final StoredLog log;

  /** The shard as which other logs cite this one, if they do. */
  private final OptionalInt shard;

  private final int node;
  private final long incarnation;
  private long term;
  private long epoch = Registration.NO_EPOCH;

  /** The owner's latest word, or null. */
  private Log.Listed listing;

  /** What the client held at the start, or null until it has said. */
  private Log.Open opening;

  private boolean forced;

  /** Whether it has had a quorum only with suspects, since it last had a leader. */
  private boolean resuming;

  Standing(StoredLog log, OptionalInt shard, Context context) {
    this.shard = shard;
    this.log = log;
    node = context.self().node();
    incarnation = context.incarnation();
    term = termIn(context.disk()::get);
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

  boolean isTrusted() {
    return log.lastMark().trusts(witness());
  }

  boolean isFenced() {
    return log.lastMark().fences(witness());
  }

  Witness witness() {
    Floor floor = floor();
    Optional<Origin> origin = isOutgrown() ? Optional.empty() : log.committedHistory().last();
    return new Witness(
        node,
        incarnation,
        epoch,
        isListed(),
        log.isRefilling(),
        floor,
        log.place(),
        origin,
        hosts());
  }

  /** Once it has been cleared, its log holds all that its client held. */
  Floor floor() {
    long membersEpoch = listing == null ? 0 : listing.membersEpoch();
    return opening == null || epoch != Registration.NO_EPOCH
        ? new Floor(membersEpoch, 0, Log.NO_STAMP)
        : new Floor(membersEpoch, opening.applied(), opening.stamp());
  }

  /** Whether it has evidence that its own entries from an index on were committed. */
  boolean hasCommittedFrom(long index, Disk disk) {
    if (index > log.lastIndex()) {
      return false;
    }
    Floor floor = floor();
    return index <= log.commitIndex()
        || log.committedHistory().last().filter(origin -> origin.index() >= index).isPresent()
        || (floor.stamp() != Log.NO_STAMP
            && floor.position() > log.positionAt(index - 1)
            && floor.isHeldBy(log, disk));
  }

  boolean isListed() {
    return (listing != null || forced) && opening != null;
  }

  /** Whether other shards still have what its log depends on. A running log has no such doubts. */
  boolean isCorroborated() {
    return (epoch != Registration.NO_EPOCH && !resuming) || log.citations().areCorroborated();
  }

  /** The last place of its log, if other logs may cite it. */
  Optional<Citation> citableEnd() {
    return shard.isPresent() ? log.end(shard.getAsInt()) : Optional.empty();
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
   * Whether suspects count only if they have elected it. A leader that has kept running must stand
   * again, since only an election compares its log with those of the other shards.
   */
  boolean needsElectionToCountSuspects() {
    return shard.isPresent() && isTrusted() && !forced;
  }

  /** The nodes that the topology says the log may count on. */
  List<Integer> hosts() {
    return listing == null ? List.of() : listing.hosts();
  }

  /** Whether it may be a former member on an old disk, so that no quorum may include it. */
  boolean isUnlisted() {
    return !isTrusted() && !isListed();
  }

  void becomeListed(Log.Listed latest) {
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
    epoch = Registration.NO_EPOCH;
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
  void becomeTrusted(Registration committed, Context context) {
    if (log.isRefilling()) {
      log.endRefill(new Reminder.Refilled(committed), context.disk());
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
    context.send(context.self(Raft.PEER).on(peer), message);
  }
}
