package dev.piecewise.checker.packed;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * A few kilobytes of stored states, and the unit of parallel work. It knows which blocks its states
 * came from, so a trace can be found again without a pointer in each state.
 */
public final class Block {
  final int number;
  final List<Block> parents = new ArrayList<>(2);
  byte[] bytes;
  int used;

  Block(int number, int capacity) {
    this.number = number;
    bytes = new byte[capacity];
  }

  public List<Block> parents() {
    return parents;
  }

  /** Puts each state in turn into {@code state}, until the visitor returns false. */
  public void forEach(State state, BooleanSupplier visitor) {
    for (int at = 0; at < used; ) {
      at = state.decode(bytes, at);
      if (!visitor.getAsBoolean()) {
        return;
      }
    }
  }
}
