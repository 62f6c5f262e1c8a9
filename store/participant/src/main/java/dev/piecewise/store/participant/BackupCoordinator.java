package dev.piecewise.store.participant;

import dev.piecewise.store.contracts.log.LogDependency;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.PeerShard;
import dev.piecewise.store.contracts.shard.PeerShard.VoteKind;
import dev.piecewise.store.contracts.shard.Shard;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * One of the few parts of a wide attempt that ask for the votes before the others do, and tell them
 * the decision. If every part asked, the messages would grow with the square of the width.
 */
final class BackupCoordinator {
  /** Several, since a part that has the decision, or never got the attempt, does not ask. */
  private static final int PER_ATTEMPT = 8;

  /** The first asks after at most so many of a narrow attempt's waits. */
  private static final int MOST_WAITS = 4;

  private final int rank;
  private final SortedMap<Integer, LogDependency> positions = new TreeMap<>();

  private BackupCoordinator(int rank) {
    this.rank = rank;
  }

  /** Empty unless this part is one. */
  static Optional<BackupCoordinator> of(AttemptId attempt, List<Integer> slots, int slot) {
    if (!PeerShard.isWide(slots)) {
      return Optional.empty();
    }
    long own = hash(attempt, slot);
    int rank = (int) slots.stream().filter(other -> hash(attempt, other) < own).count();
    return rank < PER_ATTEMPT ? Optional.of(new BackupCoordinator(rank)) : Optional.empty();
  }

  /** Spreads the work over the shards, and each attempt's backups over its slots. */
  private static long hash(AttemptId attempt, int slot) {
    long mixed = (31 * (attempt.stamp() + attempt.number()) + slot) * 0x9E3779B97F4A7C15L;
    return (mixed ^ (mixed >>> 32)) * 0x9E3779B97F4A7C15L;
  }

  /** How many ask before it. */
  int rank() {
    return rank;
  }

  /** Its share of the time for which the other parts wait: so many waits of so many patrols. */
  int patrolsBeforeAsking(int waits, int patrols) {
    int first = Math.min(waits - 1, MOST_WAITS) * patrols;
    return first + rank * (waits * patrols - first) / PER_ATTEMPT;
  }

  void heard(PeerShard.VoteReport report) {
    positions.put(report.slot(), report.position());
  }

  /** The {@code last} report has decided the attempt. */
  Shard.Decide decision(PeerShard.VoteReport last, boolean commit, int slot, LogDependency own) {
    positions.put(slot, own);
    return new Shard.Decide(
        last.attempt(),
        commit,
        last.stance() == VoteKind.NO ? List.of(last.position()) : List.copyOf(positions.values()));
  }
}
