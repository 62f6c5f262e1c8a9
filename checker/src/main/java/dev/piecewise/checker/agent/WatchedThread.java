package dev.piecewise.checker.agent;

/** A thread on which a {@link NondeterminismDetector} can watch. Hooks ignore all others. */
public class WatchedThread extends Thread {
  private static final long STACK_BYTES = 8 << 20;

  final NondeterminismDetector detector = new NondeterminismDetector();

  /** Null unless its check's probes are counted. */
  private ProbeHits hits;

  private long probesPassed;

  /** Null until it runs. Quicker to reach than a thread-local variable. */
  ExecutedMethods.Log methodLog;

  @SuppressWarnings("this-escape") // setDaemon is final.
  public WatchedThread(Runnable task, String name) {
    super(null, task, name, STACK_BYTES);
    // Code that never returns cannot be stopped, and must not keep the JVM alive.
    setDaemon(true);
  }

  @Override
  public void run() {
    methodLog = ExecutedMethods.logOfThisThread();
    super.run();
  }

  /**
   * What is equal for two objects just if they are alike in all that they hold. Null if that cannot
   * be told.
   */
  protected Object pictureOf(Object object) {
    return null;
  }

  /** Whether copies and merged states may put an equal object in this one's place. */
  protected boolean lacksIdentity(Object object) {
    return false;
  }

  /** Who is told of the static fields that machines use on this thread, or null. */
  protected StaticUses staticUses() {
    return null;
  }

  public void countProbesIn(ProbeHits counts) {
    hits = counts;
  }

  public void pass(int probe) {
    if (hits != null) {
      hits.count(probe);
      probesPassed |= 1L << probe;
    }
  }

  /** A bit for each probe that this thread has passed since the last call. Probes share bits. */
  public static long takeProbesPassed() {
    if (!(currentThread() instanceof WatchedThread thread)) {
      return 0;
    }
    long passed = thread.probesPassed;
    thread.probesPassed = 0;
    return passed;
  }
}
