package dev.piecewise.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.client.Client;
import dev.piecewise.store.client.Reply;
import dev.piecewise.store.frontend.connection.ConnectionSettings;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;

/**
 * Sends a request that is safe to repeat until it has an outcome, as docs/wire.md tells clients to.
 * Nothing here returns a refusal or a doubt, so none can be overlooked. A test of when a node
 * refuses, or of how soon it answers, sends its request once.
 */
public final class Requests {
  private static final Duration PAUSE = Duration.ofMillis(50);

  /** A node counts in whole milliseconds. */
  private static final Duration EARLIEST_WITHDRAWAL =
      Duration.ofMillis(ConnectionSettings.STANDARD.callMillis() - 1);

  /** Sends one request, or several that belong together, and returns the reply that counts. */
  public interface Exchange<R> {
    R reply() throws IOException;
  }

  private Requests() {}

  /** For a cluster that may have a reason to refuse, such as a fault or a restart. */
  public static Reply insist(Client client, String... command) throws IOException {
    return insist(client, List.of(command));
  }

  public static Reply insist(Client client, List<String> command) throws IOException {
    return insist(() -> client.call(command), Reply::asksAgain);
  }

  public static <R> R insist(Exchange<R> exchange, Predicate<R> asksAgain) throws IOException {
    return settle(exchange.reply(), exchange, asksAgain);
  }

  /**
   * For a request that the node must accept, however slow the machine is. It fails on a refusal,
   * unless the node has held the request until its withdrawal.
   */
  public static Reply untimed(Client client, String... command) throws IOException {
    return untimed(() -> client.call(command), Reply::asksAgain);
  }

  public static <R> R untimed(Exchange<R> exchange, Predicate<R> asksAgain) throws IOException {
    long sentNanos = System.nanoTime();
    R first = exchange.reply();
    if (asksAgain.test(first)) {
      assertThat(Duration.ofNanos(System.nanoTime() - sentNanos))
          .as("the time until %s, which only a withdrawal excuses", first)
          .isGreaterThanOrEqualTo(EARLIEST_WITHDRAWAL);
    }
    return settle(first, exchange, asksAgain);
  }

  private static <R> R settle(R first, Exchange<R> exchange, Predicate<R> asksAgain)
      throws IOException {
    Instant deadline = Instant.now().plus(TestCluster.PATIENCE);
    R reply = first;
    while (asksAgain.test(reply)) {
      assertThat(Instant.now()).as("no outcome, but %s", reply).isBefore(deadline);
      System.out.println("Sent again after " + reply.toString().strip());
      LockSupport.parkNanos(PAUSE.toNanos());
      reply = exchange.reply();
    }
    return reply;
  }
}
