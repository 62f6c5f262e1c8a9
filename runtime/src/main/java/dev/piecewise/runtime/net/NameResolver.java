package dev.piecewise.runtime.net;

import java.net.InetSocketAddress;
import java.security.Security;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Looks host names up on threads of its own, since a lookup may block for many seconds. */
public final class NameResolver {
  private static final int THREADS = 4;

  /** Idle threads end, so it needs no closing. Each peer has at most one lookup queued. */
  private final ThreadPoolExecutor threads =
      new ThreadPoolExecutor(
          THREADS,
          THREADS,
          10,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().daemon().name("name-resolver").factory());

  NameResolver() {
    threads.allowCoreThreadTimeOut(true);
  }

  /**
   * By default the JVM remembers an answer for 30 s and a failure for 10 s. This makes both 1 s, if
   * it is called before the process looks up its first name.
   */
  public static void shortenJvmCache() {
    Security.setProperty("networkaddress.cache.ttl", "1");
    Security.setProperty("networkaddress.cache.negative.ttl", "1");
  }

  /** Whether the address was given as a host name, and not as a number. */
  static boolean isNamed(InetSocketAddress address) {
    return address.isUnresolved()
        || !address.getHostString().equals(address.getAddress().getHostAddress());
  }

  /** The result is unresolved if the name is unknown. */
  void lookUp(InetSocketAddress address, Consumer<InetSocketAddress> result) {
    threads.execute(
        () -> result.accept(new InetSocketAddress(address.getHostString(), address.getPort())));
  }
}
