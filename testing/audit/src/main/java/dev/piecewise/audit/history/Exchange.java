package dev.piecewise.audit.history;

import static java.util.stream.Collectors.joining;

import dev.piecewise.store.client.Reply;
import java.util.List;
import java.util.regex.Pattern;

/**
 * One command and its reply. The times enclose the real ones, and come from one monotonic clock.
 *
 * @param reply null if the connection ended first, and {@code answeredNanos} is then {@link #NEVER}
 */
public record Exchange(
    int connection,
    int node,
    long sentNanos,
    long answeredNanos,
    List<String> command,
    Reply reply) {
  private static final Pattern DATED = Pattern.compile("@\\d{13}$");

  public static final long NEVER = Long.MAX_VALUE;

  public String verb() {
    return command.getFirst();
  }

  List<String> arguments() {
    return command.subList(1, command.size());
  }

  /** Whether the reply is a status, an error or a receipt that begins with this word. */
  public boolean says(String word) {
    Reply first = receipt().isEmpty() ? reply : ((Reply.Sequence) reply).items().getFirst();
    return (first instanceof Reply.Status(String status) && status.startsWith(word))
        || (reply instanceof Reply.Failure(String error) && error.startsWith(word));
  }

  /** The values that a reply to TXN or TXN.STATUS has after its first word. */
  List<Reply> receipt() {
    return reply instanceof Reply.Sequence(var items)
            && verb().startsWith("TXN")
            && !items.isEmpty()
        ? items.subList(1, items.size())
        : List.of();
  }

  /** A whole MULTI is one operation, for which its EXEC stands. */
  public boolean isOperation() {
    return !says("QUEUED") && !verb().equals("MULTI") && !verb().equals("UNWATCH");
  }

  /** Whether it is a TXN or TXN.STATUS whose id ends in its deadline, and so may be forgotten. */
  public boolean hasDatedId() {
    return verb().startsWith("TXN") && DATED.matcher(command.get(1)).find();
  }

  /** Whether it says that a dated id is not on record. */
  public boolean missesDatedId() {
    return hasDatedId() && (says("UNKNOWN") || says("EXPIRED"));
  }

  /** Whether it had no effect and never will. No reply to a TXN says so. */
  public boolean isRefused() {
    return !verb().equals("TXN") && says(verb().equals("TXN.STATUS") ? "TRYAGAIN" : "REFUSED");
  }

  /** Whether the client was left not knowing if the command took effect. */
  public boolean inDoubt() {
    return reply == null || says("INDOUBT");
  }

  /** The same, had the connection ended first. */
  public Exchange unanswered() {
    return new Exchange(connection, node, sentNanos, NEVER, command, null);
  }

  @Override
  public String toString() {
    String request = "node %d #%d %s".formatted(node, connection, String.join(" ", command));
    return reply == null
        ? "%.6f.. %s -> no reply".formatted(sentNanos / 1e9, request)
        : "%.6f..%.6f %s -> %s"
            .formatted(sentNanos / 1e9, answeredNanos / 1e9, request, show(reply));
  }

  private static String show(Reply reply) {
    return switch (reply) {
      case Reply.Status(String text) -> "+" + text;
      case Reply.Failure(String text) -> "-" + text;
      case Reply.Numeral(long value) -> ":" + value;
      case Reply.Bulk(String text) -> '"' + text + '"';
      case Reply.Nil _ -> "nil";
      case Reply.Sequence(var items) ->
          items.stream().map(Exchange::show).collect(joining(" ", "[", "]"));
    };
  }
}
