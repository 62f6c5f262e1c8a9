package dev.piecewise.store.contracts.log;

import java.util.List;

/**
 * A committed place in a shard's log, on which a command of another log depends. A log does not go
 * on from disks alone until a member of each shard that it depends on has been heard to hold that
 * place. Nor does it while a log that has kept running depends on a place which it lacks. So disks
 * that went back to different moments cannot serve half of a transaction.
 *
 * @param originIndex the index of the last {@link RecoveryPoint} before that place
 * @param originName that origin's incarnation
 * @param term one that had committed an entry, and everything up to the position
 */
public record LogDependency(
    int shard, long originIndex, long originName, long term, long position) {
  /** The start of a shard's log, under the recovery point that models begin with. */
  public static LogDependency startOf(int shard) {
    return new LogDependency(shard, 0, 0, 0, 0);
  }

  public LogDependency after(long commands) {
    return at(term, position + commands);
  }

  /** The start of this one's origin, which every place since then covers. */
  public LogDependency origin() {
    return at(0, 0);
  }

  /** Another place since the same origin. */
  public LogDependency at(long otherTerm, long otherPosition) {
    return new LogDependency(shard, originIndex, originName, otherTerm, otherPosition);
  }

  /** Whether a log that holds this place holds the other too. */
  public boolean covers(LogDependency other) {
    // The tail of an earlier term may be long enough, and hold other commands.
    return origin().equals(other.origin()) && term >= other.term && position >= other.position;
  }

  /** Whether one of these is this position, or a later one in the same shard's log. */
  public boolean isImpliedBy(List<LogDependency> others) {
    return others.stream().anyMatch(it -> it.shard == shard && it.orLater(this).equals(it));
  }

  /** Of two positions in one shard's log, the one that stands for both. */
  public LogDependency orLater(LogDependency other) {
    return other.term > term || (other.term == term && other.position > position) ? other : this;
  }
}
