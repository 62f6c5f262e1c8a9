package dev.piecewise.checker.packed;

import dev.piecewise.machine.Bytes;
import java.util.Arrays;

/** A whole system's state as a few small numbers from a {@link Catalog}. Mutable, to be reused. */
public final class State {
  private static final int HEADER_BYTES = 40;
  private static final int MOST_BYTES_PER_NUMBER = 5;

  int observers;

  /** The budgets used so far, in the mixed radix of a {@link Budget}. */
  long spent;

  /** A bit for each node that never comes back. */
  long gone;

  /** Each machine's state. Past {@code slotCount} all are 0. */
  int[] slots = new int[16];

  int slotCount;

  /** The messages in flight, sorted by queue, so the local ones come first. */
  int[] letters = new int[16];

  int letterCount;

  private int position;

  int slot(int slot) {
    return slot < slotCount ? slots[slot] : 0;
  }

  void setSlot(int slot, int number) {
    if (slot >= slotCount) {
      slots = fit(slots, slot + 1);
      Arrays.fill(slots, slotCount, slot, 0);
      slotCount = slot + 1;
    }
    slots[slot] = number;
    while (slotCount > 0 && slots[slotCount - 1] == 0) {
      slotCount--;
    }
  }

  /**
   * Puts a letter in flight, unless it is remote and there are enough copies.
   *
   * @return whether it did
   */
  boolean post(Letter letter, Catalog catalog, int mostCopies) {
    int at = letterCount;
    while (at > 0 && catalog.letter(letters[at - 1]).queue() > letter.queue()) {
      at--;
    }
    if (letter.remote() && at >= mostCopies && letters[at - mostCopies] == letter.number()) {
      return false;
    }
    letters = fit(letters, letterCount + 1);
    System.arraycopy(letters, at, letters, at + 1, letterCount++ - at);
    letters[at] = letter.number();
    return true;
  }

  void remove(int index) {
    System.arraycopy(letters, index + 1, letters, index, --letterCount - index);
  }

  int localLetterCount(Catalog catalog) {
    int count = 0;
    while (count < letterCount && !catalog.letter(letters[count]).remote()) {
      count++;
    }
    return count;
  }

  /** Forgets what has no bearing on whether work can finish. */
  public void forgetHistory(Catalog catalog) {
    observers = catalog.observers(observers).withoutRefinement().number;
    spent = 0;
    gone = 0;
  }

  public void copyFrom(State other) {
    observers = other.observers;
    spent = other.spent;
    gone = other.gone;
    slotCount = other.slotCount;
    letterCount = other.letterCount;
    if (slots.length < slotCount || letters.length < letterCount) {
      slots = fit(slots, slotCount);
      letters = fit(letters, letterCount);
    }
    System.arraycopy(other.slots, 0, slots, 0, slotCount);
    System.arraycopy(other.letters, 0, letters, 0, letterCount);
  }

  private static int[] fit(int[] array, int length) {
    return length <= array.length ? array : Arrays.copyOf(array, 2 * length);
  }

  int mostBytes() {
    return HEADER_BYTES + MOST_BYTES_PER_NUMBER * (slotCount + letterCount);
  }

  /** Writes varints, and returns where they end. No state's bytes are a prefix of another's. */
  int encode(byte[] bytes, int start) {
    int at = write(bytes, start, observers);
    at = write(bytes, at, spent);
    at = write(bytes, at, gone);
    at = write(bytes, at, slotCount);
    at = write(bytes, at, letterCount);
    for (int index = 0; index < slotCount; index++) {
      at = write(bytes, at, slots[index]);
    }
    for (int index = 0; index < letterCount; index++) {
      at = write(bytes, at, letters[index]);
    }
    return at;
  }

  private static int write(byte[] bytes, int start, long number) {
    int at = start;
    long rest = number;
    for (; (rest & ~0x7fL) != 0; rest >>>= 7) {
      bytes[at++] = (byte) (rest | 0x80);
    }
    bytes[at] = (byte) rest;
    return at + 1;
  }

  /** Becomes the state that is encoded at a position, and returns where it ends. */
  int decode(byte[] bytes, int start) {
    position = start;
    observers = (int) read(bytes);
    spent = read(bytes);
    gone = read(bytes);
    slotCount = (int) read(bytes);
    letterCount = (int) read(bytes);
    slots = fit(slots, slotCount);
    letters = fit(letters, letterCount);
    for (int index = 0; index < slotCount; index++) {
      slots[index] = (int) read(bytes);
    }
    for (int index = 0; index < letterCount; index++) {
      letters[index] = (int) read(bytes);
    }
    return position;
  }

  private long read(byte[] bytes) {
    long number = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = bytes[position++];
      number |= (next & 0x7fL) << shift;
      if (next >= 0) {
        return number;
      }
    }
  }

  /** An immutable copy that can be a key. */
  public Bytes toBytes() {
    var bytes = new byte[mostBytes()];
    return Bytes.wrap(Arrays.copyOf(bytes, encode(bytes, 0)));
  }

  public static State of(Bytes bytes) {
    var state = new State();
    state.decode(bytes.unwrap(), 0);
    return state;
  }
}
