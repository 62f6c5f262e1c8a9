package dev.piecewise.cli;

import java.io.IOException;

/**
 * A reply between two readings of this machine's clock, in Unix milliseconds. A node that shares
 * the clock acted on the request between them, both included. Nothing closer is known.
 */
public record Bracket<R>(long sentMillis, R reply, long answeredMillis) {
  /**
   * Every resend belongs inside the exchange, since any of the tries may be the one that counts.
   */
  public static <R> Bracket<R> around(Requests.Exchange<R> exchange) throws IOException {
    long sentMillis = System.currentTimeMillis();
    R reply = exchange.reply();
    return new Bracket<>(sentMillis, reply, System.currentTimeMillis());
  }

  public boolean contains(long nodeMillis) {
    return sentMillis <= nodeMillis && nodeMillis <= answeredMillis;
  }
}
