package dev.piecewise.checker.rules;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Ref;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/** A step that one machine has just taken, as {@link StepRules} see it. They change nothing. */
public interface Transition {
  /** The machine's main address. */
  Ref<?> self();

  /** The message that it took, or null if it started or was reminded. */
  Object received();

  /** Visits each address and message in the order of sending. */
  void forEachSent(BiConsumer<Ref<?>, Object> visitor);

  /** The messages of a class that it sent. */
  <T> List<T> sent(Class<T> type);

  /** Its writes to its disk, in order. A crash keeps each whole or not at all. */
  List<List<Disk.Change>> writes();

  /** Its disk after the step, as it would read it. */
  Map<Bytes, Object> disk();

  /** The part of that which is sure to survive a crash. */
  Map<Bytes, Object> durableDisk();

  /** Whether a timer, a {@code soon} or the end of a sync is sure to remind it. */
  boolean willBeReminded();

  /** The machine after the step, or null if it has stopped. */
  <T> T machine(Class<T> type);

  /**
   * States a rule.
   *
   * @param evidence the values that the report shows if the rule is broken
   */
  void require(boolean holds, String rule, Object... evidence);
}
