package dev.piecewise.store.participant;

import java.util.Arrays;

/** Which {@linkplain RowKeys#undecided row numbers} are taken, a bit for each. */
final class RowNumberAllocator {
  private long[] taken = new long[1];

  int takeLowest() {
    int word = 0;
    while (word < taken.length && taken[word] == -1) {
      word++;
    }
    int bit = word < taken.length ? Long.numberOfTrailingZeros(~taken[word]) : 0;
    take(word * Long.SIZE + bit);
    return word * Long.SIZE + bit;
  }

  void take(int rowNumber) {
    if (rowNumber / Long.SIZE >= taken.length) {
      taken = Arrays.copyOf(taken, rowNumber / Long.SIZE + 1);
    }
    taken[rowNumber / Long.SIZE] |= 1L << rowNumber;
  }

  void free(int rowNumber) {
    taken[rowNumber / Long.SIZE] &= ~(1L << rowNumber);
  }
}
