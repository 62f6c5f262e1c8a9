package dev.piecewise.store.identity.quorum;

import java.util.Comparator;

/**
 * One process's right to a node's id. A later epoch fences every earlier one.
 *
 * @param era that of the {@link WitnessSet} which promised it. No other set renews it
 * @param id tells apart two processes that ask for the same number
 */
public record Epoch(long era, long number, long id) implements Comparable<Epoch> {
  public static final Epoch NONE = new Epoch(0, 0, 0);

  private static final Comparator<Epoch> ORDER =
      Comparator.comparingLong(Epoch::era)
          .thenComparingLong(Epoch::number)
          .thenComparingLong(Epoch::id);

  @Override
  public int compareTo(Epoch other) {
    return ORDER.compare(this, other);
  }

  public boolean isAfter(Epoch other) {
    return compareTo(other) > 0;
  }

  public Epoch max(Epoch other) {
    return isAfter(other) ? this : other;
  }
}
