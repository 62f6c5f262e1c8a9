package dev.piecewise.checker.oracle.systems;

import dev.piecewise.checker.oracle.systems.Snapshot.Glimpse;

/** A predicate on states, which serves as something to avoid or as something to finish. */
public sealed interface Goal {
  boolean isMetBy(Snapshot snapshot);

  /** The running machines have advanced this many times between them, or one of them is gone. */
  record Advanced(int phases) implements Goal {
    @Override
    public boolean isMetBy(Snapshot snapshot) {
      return snapshot.machines().stream().anyMatch(machine -> machine.phase() == Glimpse.GONE)
          || snapshot.machines().stream().mapToInt(Glimpse::phase).sum() >= phases;
    }
  }

  /** The first machine is in one phase with its flag up, and the last is in another. */
  record Apart(int first, int last) implements Goal {
    @Override
    public boolean isMetBy(Snapshot snapshot) {
      return snapshot.machines().getFirst().phase() == first
          && snapshot.machines().getFirst().flag()
          && snapshot.machines().getLast().phase() == last;
    }
  }
}
