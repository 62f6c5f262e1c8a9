package dev.piecewise.store.coordinator;

import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.shard.Age;
import dev.piecewise.store.contracts.shard.Attempt;

/** Gives attempts their names, and transactions their ages. */
final class Attempts {
  private long lastNumber;

  /** The highest stamp below which some shard refuses attempts. */
  private long sealedBelow;

  Attempt next(Context context) {
    long stamp = Math.max(sealedBelow, context.clockMillis() / 1000);
    return new Attempt(stamp, context.incarnation(), ++lastNumber);
  }

  Age age(Context context) {
    long coordinator = Integer.toUnsignedLong(context.self().hashCode());
    return new Age(context.clockMillis(), (lastNumber << Integer.SIZE) | coordinator);
  }

  /** Lets a coordinator whose clock is behind go on working. */
  void sealed(long below) {
    sealedBelow = Math.max(sealedBelow, below);
  }
}
