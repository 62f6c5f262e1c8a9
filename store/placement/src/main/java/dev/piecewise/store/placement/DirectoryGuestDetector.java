package dev.piecewise.store.placement;

import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.Topology;
import java.util.List;
import java.util.Optional;

/**
 * Finds out, on a member of the directory, that the only guest of the directory's own move is dead.
 * For a shard the directory does that, but it cannot while its election waits for that guest.
 *
 * <p>With several guests none is taken for dead, since the members might choose different ones.
 */
final class DirectoryGuestDetector {
  /** Most outages end sooner, so the guest is not asked before. */
  private static final int QUIET_TICKS = 5;

  private Optional<Integer> guest = Optional.empty();

  /** For how long neither the directory nor that guest has been heard. */
  private int silentTicks;

  void tick(boolean isDirectorySilent, Topology topology, int self) {
    Optional<Integer> awaited = isDirectorySilent ? soleGuestIn(topology, self) : Optional.empty();
    silentTicks =
        awaited.isPresent() && awaited.equals(guest)
            ? Math.min(silentTicks + 1, RestartCheck.SILENT_DIRECTORY_TICKS)
            : 0;
    guest = awaited;
  }

  void hear(int node) {
    if (guest.equals(Optional.of(node))) {
      silentTicks = 0;
    }
  }

  /** The guest, if it should be asked for a sign of life. */
  Optional<Integer> suspect() {
    return guest.filter(_ -> silentTicks >= QUIET_TICKS);
  }

  /** The guest that the election may do without. */
  Optional<Integer> deadIn(Topology topology, int self) {
    return silentTicks == RestartCheck.SILENT_DIRECTORY_TICKS
            && guest.equals(soleGuestIn(topology, self))
        ? guest
        : Optional.empty();
  }

  private static Optional<Integer> soleGuestIn(Topology topology, int self) {
    return topology
        .group(ReplicaGroup.DIRECTORY)
        .filter(directory -> directory.members().contains(self))
        .map(ReplicaGroup::dispensableGuests)
        .filter(guests -> guests.size() == 1)
        .map(List::getFirst);
  }
}
