package dev.piecewise.checker.agent;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;

/**
 * Passes hooks on to the detector of the current thread. No other class may name {@link Hooks}, or
 * its own loader could define it before the boot loader has.
 */
final class HookListener extends Hooks {
  private static final int EXITS = Trap.EXITS.ordinal();
  private static final int MAKES_THREAD = Trap.MAKES_THREAD.ordinal();

  private HookListener() {}

  static void install() {
    // The first hook must not load classes, since loading fires hooks.
    var listener = new HookListener();
    NondeterminismDetector.prepare();
    listener.onTrap(null, null, 0);
    listener.listen();
  }

  @Override
  protected Object onTrap(Object subject, Object detail, int trap) {
    if (trap == MAKES_THREAD) {
      ExitGuard.onNewThread(subject);
    } else if (Thread.currentThread() instanceof WatchedThread thread) {
      return thread.detector.onTrap(subject, detail, trap);
    } else if (trap == EXITS) {
      ExitGuard.onExit();
    }
    return subject;
  }

  @Override
  protected MethodHandle onMethodReference(MethodHandles.Lookup caller, MethodHandle target)
      throws ReflectiveOperationException {
    return MethodReferences.watched(caller, target);
  }
}
