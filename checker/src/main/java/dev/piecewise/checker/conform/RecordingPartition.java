package dev.piecewise.checker.conform;

import dev.piecewise.machine.SpillableMaps;
import java.io.IOException;
import java.util.function.BiPredicate;

/** A share of a recording that one thread can check with no help from the others. */
public interface RecordingPartition {
  /** Where followers get their shelves. */
  interface Storage extends SpillableMaps {
    /** Lets the shelves move to disk. Called often while a starting state is being loaded. */
    void tidy(int bytesRead);
  }

  /**
   * Makes fresh followers, and gives each its entries in causal order, for as long as the sink
   * returns true. It may be called again, and then does just the same.
   *
   * @throws ValidationInconclusive at a gap
   */
  void feed(Storage storage, BiPredicate<TraceValidator, RecordedStep> sink) throws IOException;
}
