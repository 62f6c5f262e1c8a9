package dev.piecewise.store.replication;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Require;
import java.util.List;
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
 * <p>There is no record of a vote. A replica votes only in the act of entering a term, so it votes
 * at most once in each.
 */
final class Standing {
  static final Bytes TERM = Bytes.of("term");

  private final StoredLog log;
  private final int node;
  private final long incarnation;
  private long term;
  private long epoch = Registration.NO_EPOCH;
  private boolean listed;
  private boolean mayBeAlone;
  private boolean forced;

  Standing(StoredLog log, Context context) {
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
    return new Witness(node, incarnation, epoch, listed);
  }

  /** Whether it may be a former member on an old disk, so that no quorum may include it. */
  boolean isUnlisted() {
    return !isTrusted() && !listed;
  }

  /** Whether its log names only itself, though the group has since been given other members. */
  boolean isWronglyAlone() {
    return !mayBeAlone && !isTrusted() && log.members().everyone().equals(List.of(node));
  }

  void becomeListed(boolean alone) {
    listed = true;
    mayBeAlone |= alone;
  }

  /** Whoever makes a promise in the new term must sync first. */
  void enter(long newTerm, Context context) {
    Require.that(newTerm > term, "terms only rise");
    term = newTerm;
    context.disk().put(TERM, term);
  }

  void becomeTrusted(Registration committed, Context context) {
    if (committed.epoch() > epoch) {
      epoch = committed.epoch();
      context.mark("suspect cleared");
    }
  }

  /** An operator has accepted the loss of whatever this replica does not hold. */
  void becomeForced() {
    forced = true;
    becomeListed(true);
  }

  boolean isForced() {
    return forced;
  }

  void send(int peer, Raft.Message message, Context context) {
    context.send(context.self(Raft.PEER).on(peer), message);
  }
}
