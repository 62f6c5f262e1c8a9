package dev.piecewise.store.proof.conform;

import dev.piecewise.machine.Disk;
import java.util.List;

/**
 * A hint to a guide: some replica is the first to apply these changes. What a component has logged
 * tells which hidden steps its model should take, and in what order.
 *
 * @param position that of the changes in their log
 */
record CommitHint(int group, long position, List<Disk.Change> changes) {
  CommitHint {
    changes = List.copyOf(changes);
  }

  @Override
  public String toString() {
    return "(the commit of " + changes.size() + " changes)";
  }
}
