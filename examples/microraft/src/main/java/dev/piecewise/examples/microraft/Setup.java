package dev.piecewise.examples.microraft;

import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * A group of nodes, and how it is used.
 *
 * @param snapshots whether one is taken every few entries, and not almost never
 * @param guards the known bugs that the driver keeps from showing, so that others can
 */
public record Setup(int voters, int learners, boolean snapshots, Set<Guard> guards) {
  /** What a user could do, outside the library, to avoid one of its bugs. */
  public enum Guard {
    /** A node is not asked for a read while it has one to answer. */
    ONE_READ_AT_A_TIME,
    /** The transport drops answers to appends that are from an earlier term than their receiver. */
    NO_ANSWERS_FROM_OLD_TERMS,
    /** A write that is refused after it was logged counts as in doubt. */
    LATE_REFUSALS_ARE_DOUBTS,
    /** The transport syncs a node's log before it sends an acknowledgement. */
    SYNC_BEFORE_ACKNOWLEDGING
  }

  static Setup of(int voters, int learners) {
    return new Setup(voters, learners, false, EnumSet.allOf(Guard.class));
  }

  Setup withSnapshots() {
    return new Setup(voters, learners, true, guards);
  }

  Setup without(Guard... dropped) {
    Set<Guard> rest = EnumSet.noneOf(Guard.class);
    rest.addAll(guards);
    rest.removeAll(List.of(dropped));
    return new Setup(voters, learners, snapshots, rest);
  }

  public boolean has(Guard guard) {
    return guards.contains(guard);
  }

  public int nodes() {
    return voters + learners;
  }
}
