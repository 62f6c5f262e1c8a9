package dev.piecewise.checker.drive;

import java.time.Clock;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/** What one life of one node has in the place of a network, threads and a clock. */
public interface Host {
  /** This node's number. */
  int node();

  /** The message may come late, or as the check's faults allow. It must not change once sent. */
  void send(int to, Object message);

  /**
   * Runs a task in a step of its own. Tasks run in order, and before the node does anything else
   * but crash.
   */
  void submit(String name, Runnable task);

  /** Runs a task once this node's clock has moved on so far. */
  void schedule(String name, Duration delay, Runnable task);

  /** Lets the search make a request of this node whenever it is open, any number of times. */
  void offer(String request, BooleanSupplier open, Runnable action);

  /** It moves only when one of this node's timers fires, so clocks drift apart without limit. */
  Clock clock();
}
