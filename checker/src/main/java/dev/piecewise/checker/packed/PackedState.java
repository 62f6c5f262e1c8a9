package dev.piecewise.checker.packed;

import dev.piecewise.machine.Bytes;
import java.util.Arrays;

/**
 * A whole system's state as a few small numbers from a {@link InternTables}. Mutable, to be reused.
 */
public final class PackedState {
  private static final int HEADER_BYTES = 40;
  private static final int MOST_BYTES_PER_NUMBER = 5;

  int observers;

  /** The budgets used so far, in the mixed radix of a {@link BoundCounters}. */
  long spent;

  /** The number that {@link InternTables} has for the nodes that never come back. */
  int gone;

  /** Each machine's state. Past {@code slotCount} all are 0. */
  int[] slots = new int[16];

  int slotCount;

  /** The messages in flight, sorted by queue, so the local ones come first. */
  int[] letters = new int[16];

  int letterCount;

  /**
   * Not part of the state: a bit for each slot whose steps need not be taken from here, because the
   * same states are reached in another order. See {@link SleepSetReduction}.
   */
  int asleep;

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
  boolean post(InternedMessage internedMessage, InternTables internTables, int mostCopies) {
    int at = letterCount;
    while (at > 0 && internTables.letter(letters[at - 1]).queue() > internedMessage.queue()) {
      at--;
    }
    if (internedMessage.remote()
        && at >= mostCopies
        && letters[at - mostCopies] == internedMessage.number()) {
      return false;
    }
    letters = fit(letters, letterCount + 1);
    System.arraycopy(letters, at, letters, at + 1, letterCount++ - at);
    letters[at] = internedMessage.number();
    return true;
  }

  void remove(int index) {
    System.arraycopy(letters, index + 1, letters, index, --letterCount - index);
  }

  int localLetterCount(InternTables internTables) {
    int count = 0;
    while (count < letterCount && !internTables.letter(letters[count]).remote()) {
      count++;
    }
    return count;
  }

  /** Forgets what has no bearing on whether work can finish. */
  public void forgetHistory(InternTables internTables) {
    observers = internTables.observers(observers).withoutRefinement().number;
    spent = 0;
    gone = 0;
  }

  public void copyFrom(PackedState other) {
    observers = other.observers;
    spent = other.spent;
    gone = other.gone;
    asleep = 0;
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
    at = write(bytes, at, slots, slotCount);
    long bits = lettersAsBits();
    return bits > 0
        ? write(bytes, at, (bits << 1) | 1)
        : write(bytes, write(bytes, at, (long) letterCount << 1), letters, letterCount);
  }

  /** Many letters with small, rising numbers take less room as bits. Returns 0 for any others. */
  private long lettersAsBits() {
    if (letterCount == 0 || letters[letterCount - 1] >= Math.min(Long.SIZE - 2, 7 * letterCount)) {
      return 0;
    }
    long bits = 0;
    int previous = -1;
    for (int index = 0; index < letterCount; index++) {
      if (letters[index] <= previous) {
        return 0;
      }
      previous = letters[index];
      bits |= 1L << previous;
    }
    return bits;
  }

  private static int write(byte[] bytes, int start, int[] numbers, int count) {
    int at = start;
    for (int index = 0; index < count; index++) {
      at = write(bytes, at, numbers[index]);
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
    gone = (int) read(bytes);
    slotCount = (int) read(bytes);
    slots = fit(slots, slotCount);
    for (int index = 0; index < slotCount; index++) {
      slots[index] = (int) read(bytes);
    }
    long head = read(bytes);
    boolean asBits = (head & 1) == 1;
    long bits = head >>> 1;
    letterCount = asBits ? Long.bitCount(bits) : (int) bits;
    letters = fit(letters, letterCount);
    for (int index = 0; index < letterCount; index++, bits &= bits - 1) {
      letters[index] = asBits ? Long.numberOfTrailingZeros(bits) : (int) read(bytes);
    }
    return position;
  }

  private long read(byte[] bytes) {
    byte next = bytes[position++];
    long number = next & 0x7f;
    for (int shift = 7; next < 0; shift += 7) {
      next = bytes[position++];
      number |= (next & 0x7fL) << shift;
    }
    return number;
  }

  /** An immutable copy that can be a key. */
  public Bytes toBytes() {
    var bytes = new byte[mostBytes()];
    return Bytes.wrap(Arrays.copyOf(bytes, encode(bytes, 0)));
  }

  public static PackedState of(Bytes bytes) {
    var packedState = new PackedState();
    packedState.decode(bytes.unwrap(), 0);
    return packedState;
  }
}
