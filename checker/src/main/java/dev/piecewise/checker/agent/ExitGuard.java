package dev.piecewise.checker.agent;

import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ForkJoinWorkerThread;

/**
 * Keeps checked code from ending the JVM, and so choosing its exit code, on a thread that is not
 * watched. Such a thread may serve any check, so all that are running are told.
 */
public final class ExitGuard implements AutoCloseable {
  private static final WeakIdentitySet OF_CHECKED_CODE = new WeakIdentitySet();
  private static final Set<ExitGuard> OPEN = ConcurrentHashMap.newKeySet();

  /** A thread may outlive its check. */
  private static volatile boolean wasEverOpen;

  private volatile Finding finding;

  private ExitGuard() {}

  public static ExitGuard open() {
    var guard = new ExitGuard();
    wasEverOpen = true;
    OPEN.add(guard);
    return guard;
  }

  /** Marks the threads that watched ones make, and those that they make. */
  static void onNewThread(Object thread) {
    Thread maker = Thread.currentThread();
    if (maker instanceof WatchedThread || OF_CHECKED_CODE.contains(maker)) {
      OF_CHECKED_CODE.add(thread);
    }
  }

  static void onExit() {
    boolean covered =
        Thread.currentThread() instanceof ForkJoinWorkerThread
            ? !OPEN.isEmpty()
            : wasEverOpen && OF_CHECKED_CODE.contains(Thread.currentThread());
    if (covered) {
      CallStack stack = CallStack.now();
      if (stack.isUsers()) {
        OPEN.forEach(guard -> guard.finding = stack.finding("ends the JVM on another thread"));
        throw refusal();
      }
    }
  }

  static IllegalStateException refusal() {
    return new IllegalStateException("Code that is being checked may not end the JVM.");
  }

  /** Why its check cannot pass, if an exit was stopped meanwhile. */
  public Optional<String> objection() {
    return Optional.ofNullable(finding).map(Finding::what);
  }

  @Override
  public void close() {
    OPEN.remove(this);
  }
}
