package dev.piecewise.audit.history;

import static dev.piecewise.audit.history.Violation.Kind.REFUSED_WRITE;
import static dev.piecewise.audit.history.Violation.Kind.UNJUSTIFIED;
import static dev.piecewise.audit.history.Violation.Kind.UNSTEADY_ID;
import static dev.piecewise.audit.history.Violation.Kind.WRONG_REPLY;
import static java.util.Comparator.comparingLong;

import dev.piecewise.audit.history.Transaction.Add;
import dev.piecewise.audit.history.Transaction.Append;
import dev.piecewise.audit.history.Transaction.Below;
import dev.piecewise.audit.history.Transaction.Fate;
import dev.piecewise.audit.history.Transaction.Outgrew;
import dev.piecewise.audit.history.Transaction.Read;
import dev.piecewise.audit.history.Transaction.Step;
import dev.piecewise.store.client.Reply;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/**
 * All that any node said about one id, which must add up to at most one transaction. The id belongs
 * to the first TXN sent with it, so a client may reuse it only once it knows that one's outcome.
 */
final class IdHistory {
  private final List<Exchange> exchanges;
  private final Findings findings;

  /** The first TXN, or null. */
  private final Exchange original;

  /** The first reply with an outcome, or null. */
  private final Exchange decision;

  /**
   * What an op does, and what it claims by being false: null if it cannot be. A GET has no step,
   * until a receipt says what it read.
   */
  private record Op(String key, Step step, Step excuse) {}

  IdHistory(List<Exchange> exchanges, Findings findings) {
    this.exchanges = exchanges.stream().sorted(comparingLong(Exchange::sentNanos)).toList();
    this.findings = findings;
    original = this.exchanges.stream().filter(IdHistory::isRequest).findFirst().orElse(null);
    decision =
        exchanges.stream()
            .filter(IdHistory::hasOutcome)
            .min(comparingLong(Exchange::answeredNanos))
            .orElse(null);
  }

  /** Checks the replies against each other, and returns what they say happened. */
  List<Transaction> judge(ConnectionOrder order) {
    exchanges.forEach(this::judge);
    List<Exchange> chances =
        exchanges.stream().filter(each -> isOriginal(each) && !isUntimely(each)).toList();
    long firstChanceNanos = chances.isEmpty() ? Exchange.NEVER : chances.getFirst().sentNanos();
    if (decision != null && decision.answeredNanos() < firstChanceNanos) {
      findings.add(REFUSED_WRITE, "an id has an outcome, but no request was accepted", exchanges);
      return List.of();
    }
    if (original == null) {
      return List.of();
    }
    List<Op> ops = ops(original);
    List<Step> steps = steps(ops);
    if (decision != null && decision.says("DECLINED")) {
      Transaction decline = transaction(Fate.HAPPENED, firstChanceNanos, excuse(ops));
      place(decline, chances, order);
      return List.of(transaction(Fate.REFUSED, firstChanceNanos, steps), decline);
    }
    if (firstChanceNanos == Exchange.NEVER
        || (decision == null && exchanges.stream().anyMatch(this::expiresOriginal))) {
      return List.of(transaction(Fate.REFUSED, original.sentNanos(), steps));
    }
    Fate fate = decision == null ? Fate.UNKNOWN : Fate.HAPPENED;
    List<Exchange> unknowns = unknowns();
    long lastUnknownNanos = unknowns.isEmpty() ? 0 : unknowns.getLast().sentNanos();
    Transaction commit = transaction(fate, Math.max(firstChanceNanos, lastUnknownNanos), steps);
    place(commit, chances, order);
    unknowns.forEach(question -> order.notBefore(question, commit));
    return List.of(commit);
  }

  private List<Step> steps(List<Op> ops) {
    List<Reply> receipt = decision == null ? List.of() : decision.receipt();
    long reads = ops.stream().filter(op -> op.step() == null).count();
    if (decision != null && decision.says("COMMITTED") && receipt.size() != reads) {
      findings.add(WRONG_REPLY, "a receipt does not have one value for each GET", exchanges);
    }
    Iterator<Reply> values = receipt.iterator();
    var steps = new ArrayList<Step>();
    for (Op op : ops) {
      if (op.step() != null) {
        steps.add(op.step());
      } else if (values.hasNext()) {
        steps.add(new Read(op.key(), values.next() instanceof Reply.Bulk(String text) ? text : ""));
      }
    }
    return steps;
  }

  /**
   * Every reply with the outcome comes after it. It comes after its first request only if no other
   * copy, which might have been quicker, was sent before that one was answered.
   */
  private void place(Transaction outcome, List<Exchange> chances, ConnectionOrder order) {
    exchanges.stream().filter(IdHistory::hasOutcome).forEach(each -> order.doneBy(each, outcome));
    if (chances.size() == 1 || chances.get(1).sentNanos() > chances.getFirst().answeredNanos()) {
      order.notBefore(chances.getFirst(), outcome);
    }
  }

  private void judge(Exchange exchange) {
    if (exchange.reply() == null || exchange.inDoubt() || exchange.isRefused()) {
      return;
    } else if (exchange.reply().refuses()) {
      findings.add(
          WRONG_REPLY, "a refused TXN is in doubt, and its status is TRYAGAIN", List.of(exchange));
      return;
    }
    if (isUntimely(exchange)) {
      if (exchange.says("EXPIRED") && exchange.sentNanos() > decidedNanos()) {
        findings.add(UNSTEADY_ID, "an outcome was told and then was not on record", exchanges);
      } else if (expiresOriginal(exchange) && decision != null) {
        findings.add(UNSTEADY_ID, "an id expired and then had an outcome", exchanges);
      }
    } else if (isRequest(exchange) && !isOriginal(exchange)) {
      if (!exchange.says("IDREUSED")) {
        findings.add(UNSTEADY_ID, "an id was accepted for another transaction", exchanges);
      }
    } else if (hasOutcome(exchange)) {
      if (!exchange.reply().equals(decision.reply())) {
        findings.add(UNSTEADY_ID, "an id has two outcomes", exchanges);
      }
    } else if (isRequest(exchange) || !(exchange.says("UNKNOWN") || exchange.says("PENDING"))) {
      findings.add(WRONG_REPLY, "this is not a reply that it can get", List.of(exchange));
    } else if (exchange.sentNanos() > decidedNanos()) {
      findings.add(UNSTEADY_ID, "an outcome was told and then forgotten", exchanges);
    }
  }

  /** A commit comes after the asking of any question that found nothing on record. */
  private List<Exchange> unknowns() {
    return exchanges.stream()
        .filter(each -> each.says("UNKNOWN") && each.sentNanos() < decidedNanos())
        .toList();
  }

  private List<Step> excuse(List<Op> ops) {
    for (int at = 0; at < ops.size(); at++) {
      if (ops.get(at).excuse() != null
          && decision.reply().equals(new Reply.Status("DECLINED " + at))) {
        return List.of(ops.get(at).excuse());
      }
    }
    findings.add(UNJUSTIFIED, "the op that was declined cannot be false", exchanges);
    return List.of();
  }

  private Transaction transaction(Fate fate, long earliestNanos, List<Step> steps) {
    return new Transaction(fate, earliestNanos, decidedNanos(), steps, exchanges);
  }

  private long decidedNanos() {
    return decision == null ? Exchange.NEVER : decision.answeredNanos();
  }

  private boolean isOriginal(Exchange exchange) {
    return original != null && exchange.command().equals(original.command());
  }

  /** Such a reply is final: no copy of the request has taken effect, and none will. */
  private boolean expiresOriginal(Exchange exchange) {
    return isOriginal(exchange) && isUntimely(exchange) && exchange.says("EXPIRED");
  }

  /** The keys of a TXN. A TXN.STATUS has none, since an id is not a key. */
  static List<String> keysOf(Exchange exchange) {
    return ops(exchange).stream().map(Op::key).toList();
  }

  private static boolean isRequest(Exchange exchange) {
    return exchange.verb().equals("TXN");
  }

  /**
   * Refused for its deadline, which has passed or, by a clock that has jumped back, is too far off.
   */
  private static boolean isUntimely(Exchange exchange) {
    return isRequest(exchange)
        && (exchange.command().contains("UNTIL") || exchange.hasDatedId())
        && (exchange.says("EXPIRED") || exchange.says("ERR UNTIL"));
  }

  private static boolean hasOutcome(Exchange exchange) {
    return exchange.says("COMMITTED") || exchange.says("DECLINED");
  }

  private static List<Op> ops(Exchange request) {
    var ops = new ArrayList<Op>();
    Iterator<String> words =
        request.command().listIterator(request.command().contains("UNTIL") ? 4 : 2);
    while (words.hasNext()) {
      String name = words.next();
      String key = words.next();
      ops.add(
          switch (name) {
            case "SET" -> new Op(key, Append.bySetting(key, words.next()), null);
            case "ADD" -> new Op(key, new Add(key, Long.parseLong(words.next())), null);
            case "ADDMIN" -> {
              long delta = Long.parseLong(words.next());
              long floor = Long.parseLong(words.next());
              yield new Op(key, new Add(key, delta), new Below(key, floor - delta));
            }
            case "GET" -> new Op(key, null, null);
            // Only accounts are asked about, and they are never deleted.
            case "IFEXISTS" -> new Op(key, new Add(key, 0), null);
            case "IFEQ", "IFABSENT" -> {
              String value = name.equals("IFEQ") ? words.next() : "";
              yield new Op(key, new Read(key, value), new Outgrew(key, value));
            }
            default -> throw new IllegalArgumentException("cannot judge " + request);
          });
    }
    return ops;
  }
}
