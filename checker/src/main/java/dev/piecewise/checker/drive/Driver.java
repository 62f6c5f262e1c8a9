package dev.piecewise.checker.drive;

/**
 * Connects a library to the checker for one run. It outlives crashes, so disks and models belong in
 * its fields. A check's predicates find it with {@code view.only(ItsClass.class)}.
 */
public interface Driver {
  /** Makes a node, at boot and again after each of its crashes. */
  Node start(Host host);

  /** A message's text in a trace. It must be the same in every JVM, so no identity hashes. */
  default String describe(Object message) {
    return message.toString();
  }

  /** One life of one node. */
  @FunctionalInterface
  interface Node {
    /** Takes a message that some {@link Host} sent. */
    void receive(int from, Object message);

    /** This life is over: drop what was not synced. Its tasks and timers are gone already. */
    default void crash() {}
  }
}
