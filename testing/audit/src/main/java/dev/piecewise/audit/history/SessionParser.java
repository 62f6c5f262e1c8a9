package dev.piecewise.audit.history;

import static dev.piecewise.audit.history.Violation.Kind.WRONG_REPLY;

import dev.piecewise.audit.history.Transaction.Append;
import dev.piecewise.audit.history.Transaction.Fate;
import dev.piecewise.audit.history.Transaction.Read;
import dev.piecewise.audit.history.Transaction.Step;
import dev.piecewise.audit.history.Transaction.Touched;
import dev.piecewise.store.client.Reply;
import java.util.ArrayList;
import java.util.List;

/** Follows one connection through MULTI and WATCH, and turns its exchanges into transactions. */
final class SessionParser {
  private final List<Transaction> transactions;
  private final ConnectionOrder order;
  private final Findings findings;
  private final List<Exchange> watches = new ArrayList<>();

  /**
   * Reads of watched keys. They must still be true when the EXEC runs, so they become part of it.
   */
  private final List<Step> watchedReads = new ArrayList<>();

  /** All since the first WATCH or the MULTI. */
  private final List<Exchange> evidence = new ArrayList<>();

  /** Null outside a MULTI. */
  private List<Exchange> queued;

  SessionParser(List<Transaction> transactions, ConnectionOrder order, Findings findings) {
    this.order = order;
    this.transactions = transactions;
    this.findings = findings;
  }

  void next(Exchange exchange) {
    evidence.add(exchange);
    switch (exchange.verb()) {
      case "WATCH" -> {
        expect(exchange.says("OK") || exchange.isRefused() || exchange.inDoubt());
        watches.add(exchange);
      }
      case "MULTI" -> {
        expect(exchange.says("OK") || exchange.reply() == null);
        queued = new ArrayList<>();
      }
      case "EXEC" -> {
        execute(exchange);
        reset();
      }
      case "UNWATCH" -> reset();
      default -> {
        if (queued == null) {
          single(exchange);
        } else {
          expect(exchange.says("QUEUED") || exchange.reply() == null);
          queued.add(exchange);
        }
      }
    }
  }

  private void single(Exchange exchange) {
    Fate fate = fateOf(exchange);
    List<Step> steps = steps(exchange, fate == Fate.HAPPENED ? exchange.reply() : null);
    add(fate, exchange, steps, List.of(exchange));
    if (watches.isEmpty()) {
      evidence.clear();
    } else {
      List<String> watched = watchedKeys();
      steps.stream()
          .filter(step -> step instanceof Read read && watched.contains(read.key()))
          .forEach(watchedReads::add);
    }
  }

  private void execute(Exchange exec) {
    Fate fate = fateOf(exec);
    List<Reply> results = null;
    boolean mustAbort = queued.stream().anyMatch(each -> each.verb().equals("INCR"));
    if (exec.reply() instanceof Reply.Sequence(var items) && items.size() == queued.size()) {
      expect(!mustAbort && watches.stream().allMatch(watch -> watch.says("OK")));
      results = items;
    } else if (exec.reply() instanceof Reply.Nil && !watches.isEmpty()) {
      fate = Fate.REFUSED;
      transactions.add(
          new Transaction(
              Fate.HAPPENED,
              watches.getFirst().sentNanos(),
              exec.answeredNanos(),
              List.of(new Touched(watchedKeys())),
              List.copyOf(evidence)));
    } else if (fate == Fate.HAPPENED) {
      expect(mustAbort && exec.says("EXECABORT"));
      fate = Fate.REFUSED;
    }
    var steps = new ArrayList<>(watchedReads);
    for (int at = 0; at < queued.size(); at++) {
      steps.addAll(steps(queued.get(at), results == null ? null : results.get(at)));
    }
    add(mustAbort ? Fate.REFUSED : fate, exec, steps, List.copyOf(evidence));
  }

  /** What a command did or, without a result, what it would have written. */
  private List<Step> steps(Exchange exchange, Reply result) {
    List<String> words = exchange.arguments();
    return switch (exchange.verb()) {
      case "GET" -> result == null ? List.of() : reads(words, List.of(result));
      case "MGET" ->
          result == null
              ? List.of()
              : reads(words, result instanceof Reply.Sequence(var items) ? items : List.of());
      case "APPEND" -> {
        expect(result == null || result instanceof Reply.Numeral);
        long length = result instanceof Reply.Numeral(long value) ? value : Append.UNTOLD;
        yield List.of(new Append(words.get(0), words.get(1), length));
      }
      case "SET" -> {
        expect(result == null || result.equals(new Reply.Status("OK")));
        yield List.of(Append.bySetting(words.get(0), words.get(1)));
      }
      case "INCR" -> List.of();
      default -> throw new IllegalArgumentException("cannot judge " + exchange);
    };
  }

  private List<Step> reads(List<String> keys, List<Reply> values) {
    var reads = new ArrayList<Step>();
    for (int at = 0; at < Math.min(keys.size(), values.size()); at++) {
      if (values.get(at) instanceof Reply.Bulk(String text) && !text.isEmpty()) {
        reads.add(new Read(keys.get(at), text));
      } else if (values.get(at) instanceof Reply.Nil) {
        reads.add(new Read(keys.get(at), ""));
      }
    }
    expect(reads.size() == keys.size() && values.size() == keys.size());
    return reads;
  }

  private static Fate fateOf(Exchange exchange) {
    if (exchange.inDoubt()) {
      return Fate.UNKNOWN;
    }
    return exchange.isRefused() ? Fate.REFUSED : Fate.HAPPENED;
  }

  private void add(Fate fate, Exchange last, List<Step> steps, List<Exchange> shown) {
    long latestNanos = fate == Fate.UNKNOWN ? Exchange.NEVER : last.answeredNanos();
    var transaction = new Transaction(fate, last.sentNanos(), latestNanos, steps, shown);
    transactions.add(transaction);
    order.notBefore(last, transaction);
    if (fate == Fate.HAPPENED) {
      order.doneBy(last, transaction);
    }
  }

  private List<String> watchedKeys() {
    return watches.stream().flatMap(watch -> watch.arguments().stream()).toList();
  }

  private void expect(boolean proper) {
    if (!proper) {
      findings.add(WRONG_REPLY, "the last reply is not one that this can get", evidence);
    }
  }

  private void reset() {
    watches.clear();
    watchedReads.clear();
    evidence.clear();
    queued = null;
  }
}
