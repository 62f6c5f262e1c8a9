package dev.piecewise.store.placement;

import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.Topology;
import java.util.List;
import java.util.Optional;

/**
 * Finds out, on a member of the directory, that the only joiner of the directory's own move is
 * dead. For a shard the directory does that, but it cannot while its election waits for that
 * joiner.
 *
 * <p>With several joiners none is taken for dead, since the members might choose different ones.
 */
final class DirectoryJoinerDetector {
  /** Most outages end sooner, so the joiner is not asked before. */
  private static final int QUIET_TICKS = 5;

  private Optional<Integer> joiner = Optional.empty();

  /** For how long neither the directory nor that joiner has been heard. */
  private int silentTicks;

  void tick(boolean isDirectorySilent, Topology topology, int self) {
    Optional<Integer> awaited = isDirectorySilent ? soleJoinerIn(topology, self) : Optional.empty();
    silentTicks =
        awaited.isPresent() && awaited.equals(joiner)
            ? Math.min(silentTicks + 1, RestartCheck.SILENT_DIRECTORY_TICKS)
            : 0;
    joiner = awaited;
  }

  void hear(int node) {
    if (joiner.equals(Optional.of(node))) {
      silentTicks = 0;
    }
  }

  /** The joiner, if it should be asked for a sign of life. */
  Optional<Integer> suspect() {
    return joiner.filter(_ -> silentTicks >= QUIET_TICKS);
  }

  /** The joiner that the election may do without. */
  Optional<Integer> deadIn(Topology topology, int self) {
    return silentTicks == RestartCheck.SILENT_DIRECTORY_TICKS
            && joiner.equals(soleJoinerIn(topology, self))
        ? joiner
        : Optional.empty();
  }

  private static Optional<Integer> soleJoinerIn(Topology topology, int self) {
    return topology
        .group(ReplicaGroup.DIRECTORY)
        .filter(directory -> directory.members().contains(self))
        .map(ReplicaGroup::dispensableJoiners)
        .filter(joiners -> joiners.size() == 1)
        .map(List::getFirst);
  }
}
