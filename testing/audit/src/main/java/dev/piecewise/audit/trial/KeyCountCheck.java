package dev.piecewise.audit.trial;

import static dev.piecewise.audit.history.Violation.Kind.WRONG_COUNT;

import dev.piecewise.audit.history.Violation;
import dev.piecewise.store.client.Reply;
import dev.piecewise.store.client.RetryingClient;
import java.io.IOException;
import java.net.ProtocolException;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;

/** In a cluster that nobody writes to, SCAN and DBSIZE must agree, whatever splits there were. */
final class KeyCountCheck {
  /** A larger cluster is not counted: the keys are held in memory. */
  private static final int MOST_KEYS = 5_000_000;

  private KeyCountCheck() {}

  static Optional<Violation> take(RetryingClient retryingClient) throws IOException {
    if (!(retryingClient.call(List.of("DBSIZE")) instanceof Reply.Numeral(long size))) {
      throw new ProtocolException("DBSIZE gave no number");
    }
    if (size > MOST_KEYS) {
      return Optional.empty();
    }
    var keys = new HashSet<Reply>();
    String cursor = "0";
    do {
      Reply reply = retryingClient.call(List.of("SCAN", cursor, "COUNT", "1000"));
      if (!(reply instanceof Reply.Sequence(var parts)
          && parts.getFirst() instanceof Reply.Bulk(String next)
          && parts.getLast() instanceof Reply.Sequence(var page))) {
        throw new ProtocolException("SCAN was answered " + reply);
      }
      keys.addAll(page);
      cursor = next;
    } while (!cursor.equals("0"));
    String both = "DBSIZE is %,d, but SCAN finds %,d keys".formatted(size, keys.size());
    return keys.size() == size ? Optional.empty() : Optional.of(new Violation(WRONG_COUNT, both));
  }
}
