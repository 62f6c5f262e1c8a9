package dev.piecewise.store.contracts.store;

/**
 * One machine's part of a {@link MemoryPool}. Like the clock, it tells a machine something about
 * its node, and no promise rests on what it says: a machine that has no room refuses the work in
 * the way that its own limits would.
 */
public interface MemoryShare {
  /** For a machine that shares its memory with no other, as under the checker. */
  MemoryShare UNLIMITED = Unlimited.SHARE;

  /** Whether it may take on so much more. If so, that counts until the next {@link #nowHolds}. */
  boolean tryToAdd(long bytes);

  /** Says how much it holds in all, whether or not there is room for that. */
  void nowHolds(long bytes);

  /** Has no state, so it adds none to a machine. */
  enum Unlimited implements MemoryShare {
    SHARE;

    @Override
    public boolean tryToAdd(long bytes) {
      return true;
    }

    @Override
    public void nowHolds(long bytes) {}
  }
}
