package dev.piecewise.store.node;

import dev.piecewise.runtime.Node;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;

/**
 * Whether a node that has started can lead at full speed. Once it can, it stays so. It is asked
 * about once a second, from one thread.
 */
final class Warmth {
  /** Of compiling, in a second. */
  private static final long SETTLED_MILLIS = 200;

  /** A node that is this old is as warm as following can make it. */
  private static final int MOST_SECONDS = 60;

  private final Node node;
  private final boolean awaitsCompiler;
  private long compiledMillis = -SETTLED_MILLIS;
  private int seconds;
  private boolean hasCaughtUp;
  private boolean isWarm;

  /** A node that was never busy has nothing to compile for. */
  Warmth(Node node, boolean wasBusy) {
    this.node = node;
    awaitsCompiler = wasBusy;
  }

  boolean isReached() {
    if (!isWarm) {
      hasCaughtUp = hasCaughtUp || !CatchUpWait.anyIsBehind(node);
      boolean isCompiled = !awaitsCompiler || hasCompilerSettled();
      isWarm = (hasCaughtUp && isCompiled && node.areTablesWarm()) || ++seconds > MOST_SECONDS;
    }
    return isWarm;
  }

  private boolean hasCompilerSettled() {
    long before = compiledMillis;
    CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();
    compiledMillis = compiler == null ? 0 : compiler.getTotalCompilationTime();
    return compiledMillis - before < SETTLED_MILLIS;
  }
}
