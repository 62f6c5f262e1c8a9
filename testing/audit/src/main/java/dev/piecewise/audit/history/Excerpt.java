package dev.piecewise.audit.history;

import dev.piecewise.store.client.Reply;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * A violation's evidence, cut down to what a reader needs: a line for each operation, with only the
 * keys that its sentence names, and with repeats left out.
 */
final class Excerpt {
  /** An operation with no more keys than this is shown whole. */
  private static final int FEW = 4;

  private static final String GAP = "…";

  private final Set<String> named;

  /** The commands that each connection has queued since its MULTI. */
  private final Map<Integer, List<List<String>>> queued = new LinkedHashMap<>();

  private final List<Exchange> operations = new ArrayList<>();

  private Excerpt(String sentence) {
    named = new HashSet<>(List.of(sentence.split("[ ;]+", -1)));
  }

  static List<String> of(Violation violation) {
    var excerpt = new Excerpt(violation.sentence());
    violation.evidence().forEach(excerpt::add);
    return excerpt.lines();
  }

  private void add(Exchange exchange) {
    int connection = exchange.connection();
    if (exchange.verb().equals("MULTI") && (exchange.says("OK") || exchange.reply() == null)) {
      queued.put(connection, new ArrayList<>());
    } else if (exchange.verb().equals("EXEC") && queued.containsKey(connection)) {
      operations.add(abridged(exchange, "MULTI", queued.remove(connection), " | "));
    } else if (queued.containsKey(connection) && (exchange.says("QUEUED") || exchange.inDoubt())) {
      queued.get(connection).add(exchange.command());
    } else if (exchange.verb().equals("MGET")) {
      var keys = exchange.arguments().stream().map(List::of).toList();
      operations.add(abridged(exchange, "MGET", keys, " "));
    } else {
      operations.add(exchange);
    }
  }

  /** Each part of the command has one item of the reply. */
  private Exchange abridged(Exchange whole, String verb, List<List<String>> parts, String between) {
    List<Integer> all = IntStream.range(0, parts.size()).boxed().toList();
    List<Integer> wanted =
        all.stream().filter(at -> parts.get(at).stream().anyMatch(named::contains)).toList();
    List<Integer> shown = wanted.isEmpty() || parts.size() <= FEW ? all : wanted;
    var words = new ArrayList<>(shown.stream().map(at -> String.join(" ", parts.get(at))).toList());
    if (shown.size() < all.size()) {
      words.add(GAP);
    }
    Reply reply = whole.reply();
    if (reply instanceof Reply.Sequence(var items) && items.size() == parts.size()) {
      reply = new Reply.Sequence(shown.stream().map(items::get).toList());
    }
    return new Exchange(
        whole.connection(),
        whole.node(),
        whole.sentNanos(),
        whole.answeredNanos(),
        List.of(verb, String.join(between, words)),
        reply);
  }

  /** Of the times that an id was asked about to the same effect, the first and last matter. */
  private List<String> lines() {
    var lines = new ArrayList<String>();
    for (Exchange each : operations) {
      List<Exchange> alike = operations.stream().filter(other -> repeats(other, each)).toList();
      if (alike.isEmpty() || each.equals(alike.getFirst()) || each.equals(alike.getLast())) {
        lines.add(each.toString().replaceAll("\\.{9,}", GAP));
      }
    }
    return lines;
  }

  private static boolean repeats(Exchange one, Exchange other) {
    return one.verb().startsWith("TXN")
        && one.command().equals(other.command())
        && (one.inDoubt() ? other.inDoubt() : one.reply().equals(other.reply()));
  }
}
