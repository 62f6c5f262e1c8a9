package dev.piecewise.checker;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Crash;
import dev.piecewise.machine.Ref;
import java.util.List;
import java.util.Map;

/** A state, as predicates see it. They must not change anything in it. */
public interface View {
  /** Every running machine and every monitor of a class. */
  <T> List<T> all(Class<T> type);

  /** The one running machine or monitor of a class. */
  default <T> T only(Class<T> type) {
    List<T> all = all(type);
    if (all.size() != 1) {
      throw new IllegalStateException(
          "expected one " + type.getSimpleName() + " but " + all.size() + " are running");
    }
    return all.getFirst();
  }

  /** The machine at an address, or null if none is running there. */
  <T> T at(Ref<?> address, Class<T> type);

  /** A machine's disk as it would read it, whether or not the machine is running. */
  Map<Bytes, Object> disk(Ref<?> address);

  /** The part of a machine's disk that is sure to survive a crash. */
  Map<Bytes, Object> durableDisk(Ref<?> address);

  /** The copy of a machine's disk that a crash with {@link Crash#OLDER_DISK} would put back. */
  Map<Bytes, Object> olderDisk(Ref<?> address);

  /**
   * The main addresses of at least those machines that have changed since the invariants last held.
   * An invariant of a large system need look at no others.
   */
  default List<Ref<?>> changed() {
    throw new UnsupportedOperationException("this view does not know the addresses of machines");
  }

  /** How many messages are in flight, local and remote. */
  int inFlight();

  /** How many crashes there have been. Each stage of a staged search counts from 0. */
  int crashes();
}
