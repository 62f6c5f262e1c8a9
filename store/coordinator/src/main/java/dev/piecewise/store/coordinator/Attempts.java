package dev.piecewise.store.coordinator;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.shard.Age;
import dev.piecewise.store.contracts.shard.Attempt;

/** Gives attempts their names, and transactions their ages. */
final class Attempts {
  private long lastNumber;

  /** The highest stamp below which some shard refuses attempts. */
  private long sealedBelow;

  /** The name for the next attempt. It stays free until it is {@link #used}. */
  Attempt next(Context context) {
    long stamp = Math.max(sealedBelow, context.clockMillis() / 1000);
    // An incarnation tells apart only the starts of one machine.
    long origin = (address(context) << Integer.SIZE) ^ context.incarnation();
    return new Attempt(stamp, origin, lastNumber + 1);
  }

  void used(Attempt attempt) {
    lastNumber = attempt.number();
  }

  Age age(Context context) {
    return new Age(context.clockMillis(), (lastNumber << Integer.SIZE) | address(context));
  }

  /** Lets a coordinator whose clock is behind go on working. */
  void sealed(long below) {
    sealedBelow = Math.max(sealedBelow, below);
  }

  private static long address(Context context) {
    Ref<?> self = context.self();
    return Integer.toUnsignedLong((self.node() << Short.SIZE) + self.name().hashCode());
  }
}
