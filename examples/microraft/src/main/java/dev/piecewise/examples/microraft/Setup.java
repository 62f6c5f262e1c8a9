package dev.piecewise.examples.microraft;

import java.util.List;
import java.util.stream.Stream;

/** A group of nodes, and how it is used. */
public record Setup(int voters, int learners, List<Extra> extras, List<Guard> guards) {
  /** What only some checks do. */
  public enum Extra {
    /** One is taken every few entries. */
    SNAPSHOTS,
    /** Learners are promoted, and voters removed. */
    CHANGES,
    /** An exception that the library catches and logs is a violation. */
    STRICT
  }

  /** What a user could do to avoid a bug that the search has found. It lets other bugs show. */
  public enum Guard {
    /** A node is not asked for a read while it has one to answer. */
    ONE_READ_AT_A_TIME,
    /** The transport drops answers to appends that are from an earlier term than their receiver. */
    DROPPING_OLD_ANSWERS,
    /** A write that is refused after it was logged counts as in doubt. */
    DOUBTING_LATE_REFUSALS,
    /** No voter is removed from an even number of them, and no leader removes itself. */
    CAREFUL_REMOVALS
  }

  static Setup of(int voters, int learners) {
    return new Setup(voters, learners, List.of(), List.of(Guard.values()));
  }

  Setup with(Extra extra) {
    List<Extra> more = Stream.concat(extras.stream(), Stream.of(extra)).toList();
    return new Setup(voters, learners, more, guards);
  }

  Setup without(Guard... dropped) {
    List<Guard> rest = guards.stream().filter(it -> !List.of(dropped).contains(it)).toList();
    return new Setup(voters, learners, extras, rest);
  }

  public boolean has(Extra extra) {
    return extras.contains(extra);
  }

  public boolean has(Guard guard) {
    return guards.contains(guard);
  }

  public int nodes() {
    return voters + learners;
  }
}
