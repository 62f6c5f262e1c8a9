package dev.piecewise.runtime;

/** What a node tells its monitoring. Each call is on a thread that must not block. */
public interface NodeObserver {
  NodeObserver NONE = new NodeObserver() {};

  /** A machine's call of {@code Context.observe}, on that machine's thread. */
  default void observe(Object subject, Object event) {}

  /** A write to the shared log took so long to become durable. */
  default void logSynced(long nanos) {}

  /** Tells this observer and then another. */
  default NodeObserver and(NodeObserver second) {
    NodeObserver first = this;
    return new NodeObserver() {
      @Override
      public void observe(Object subject, Object event) {
        first.observe(subject, event);
        second.observe(subject, event);
      }

      @Override
      public void logSynced(long nanos) {
        first.logSynced(nanos);
        second.logSynced(nanos);
      }
    };
  }
}
