package dev.piecewise.checker.agent;

/** A thread on which a {@link NondeterminismDetector} can watch. Hooks ignore all others. */
public class WatchedThread extends Thread {
  private static final long STACK_BYTES = 8 << 20;

  final NondeterminismDetector detector = new NondeterminismDetector();

  @SuppressWarnings("this-escape") // setDaemon is final.
  public WatchedThread(Runnable task, String name) {
    super(null, task, name, STACK_BYTES);
    // Code that never returns cannot be stopped, and must not keep the JVM alive.
    setDaemon(true);
  }
}
