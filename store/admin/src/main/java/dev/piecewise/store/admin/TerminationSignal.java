package dev.piecewise.store.admin;

import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Catches SIGTERM, SIGINT and SIGHUP. A shutdown hook could not make the exit code 0 without
 * cutting other hooks short. The JDK keeps {@code sun.misc.Signal} for this (JEP 260), but naming
 * it draws a warning that cannot be suppressed.
 */
final class TerminationSignal {
  private TerminationSignal() {}

  interface LastWork {
    void run() throws InterruptedException;
  }

  /** The first signal does the work and ends the process, and later ones are ignored. */
  static void exitAfter(LastWork work) throws ReflectiveOperationException {
    var signalled = new AtomicBoolean();
    Class<?> signal = Class.forName("sun.misc.Signal");
    Class<?> handler = Class.forName("sun.misc.SignalHandler");
    Object handling =
        Proxy.newProxyInstance(
            handler.getClassLoader(),
            new Class<?>[] {handler},
            (_, _, _) -> {
              if (!signalled.getAndSet(true)) {
                try {
                  work.run();
                } finally {
                  System.exit(Exit.HELD);
                }
              }
              return null;
            });
    for (String name : List.of("TERM", "INT", "HUP")) {
      signal
          .getMethod("handle", signal, handler)
          .invoke(null, signal.getConstructor(String.class).newInstance(name), handling);
    }
  }
}
