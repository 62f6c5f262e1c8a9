package dev.piecewise.checker.packed;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * A few kilobytes of stored states, and the unit of parallel work. It knows which blocks its states
 * came from, so a trace can be found again without a pointer in each state.
 */
public final class StateBlock {
  final int number;
  final List<StateBlock> parents = new ArrayList<>(2);
  byte[] bytes;
  int used;

  /** {@link PackedState#asleep} for each state, or null once it is no longer needed. */
  private int[] asleep = new int[256];

  private int count;

  StateBlock(int number, int capacity) {
    this.number = number;
    bytes = new byte[capacity];
  }

  public List<StateBlock> parents() {
    return parents;
  }

  void append(int length, int sleepers) {
    asleep = count < asleep.length ? asleep : Arrays.copyOf(asleep, 2 * count);
    asleep[count++] = sleepers;
    used += length;
  }

  /** Says that its states have been expanded. From now on no step from them is left out. */
  public void wake() {
    asleep = null;
  }

  /** Puts each state in turn into {@code state}, until the visitor returns false. */
  public void forEach(PackedState packedState, BooleanSupplier visitor) {
    for (int at = 0, index = 0; at < used; index++) {
      at = packedState.decode(bytes, at);
      packedState.asleep = asleep == null ? 0 : asleep[index];
      if (!visitor.getAsBoolean()) {
        return;
      }
    }
  }
}
