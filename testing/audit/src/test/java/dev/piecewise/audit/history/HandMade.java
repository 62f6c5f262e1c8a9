package dev.piecewise.audit.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.client.Reply;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Histories as text. A line is {@code CONNECTION SENT-ANSWERED COMMAND = REPLY}. Several commands
 * with semicolons between them are a MULTI, and a reply of {@code ?} never came.
 */
final class HandMade {
  private HandMade() {}

  static List<Violation> violations(String text) {
    var history = new ArrayList<Exchange>();
    for (String line : text.lines().toList()) {
      String[] fields = line.split(" +", 3);
      String[] sides = fields[2].split(" = ", 2);
      String[] commands = sides[0].split(" *; *", 0);
      if (sides[0].contains(";")) {
        history.add(exchange(fields, "MULTI", "+OK"));
        for (String command : commands) {
          history.add(exchange(fields, command, "+QUEUED"));
        }
        history.add(exchange(fields, "EXEC", sides[1]));
      } else {
        history.add(exchange(fields, sides[0], sides[1]));
      }
    }
    return HistoryChecker.check(history);
  }

  static void isAllowed(String text) {
    assertThat(violations(text)).isEmpty();
  }

  /** Demands this kind of violation and no other. */
  static void shows(Violation.Kind kind, String text) {
    assertThat(violations(text)).extracting(Violation::kind).containsOnly(kind);
  }

  private static Exchange exchange(String[] fields, String command, String reply) {
    String[] times = fields[1].split("-", 2);
    boolean answered = !reply.equals("?");
    return new Exchange(
        Integer.parseInt(fields[0]),
        0,
        Long.parseLong(times[0]),
        answered ? Long.parseLong(times[1]) : Exchange.NEVER,
        List.of(command.split(" ", 0)),
        answered ? reply(reply) : null);
  }

  private static Reply reply(String text) {
    String rest = text.substring(1);
    return switch (text.charAt(0)) {
      case '+' -> new Reply.Status(rest);
      case '-' -> new Reply.Failure(rest);
      case ':' -> new Reply.Numeral(Long.parseLong(rest));
      case '$' -> new Reply.Bulk(rest);
      case '[' ->
          new Reply.Sequence(
              Arrays.stream(rest.replace("]", "").split(" ", 0)).map(HandMade::reply).toList());
      default -> text.equals("nil") ? new Reply.Nil() : new Reply.Bulk(text);
    };
  }
}
