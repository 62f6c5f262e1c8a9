package dev.piecewise.audit.history;

import static dev.piecewise.audit.history.Violation.Kind.OWN_WRITE;
import static dev.piecewise.audit.history.Violation.Kind.UNJUSTIFIED;

import dev.piecewise.audit.history.Transaction.Append;
import dev.piecewise.audit.history.Transaction.Fate;
import dev.piecewise.audit.history.Transaction.Outgrew;
import dev.piecewise.audit.history.Transaction.Read;
import dev.piecewise.audit.history.Transaction.Step;
import dev.piecewise.audit.history.Transaction.Touched;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Checks that one order of all transactions explains what was seen of every list. */
final class ListAppendChecker {
  private final Map<String, ListHistory> stories = new LinkedHashMap<>();
  private final DependencyGraph order = new DependencyGraph();
  private final Findings findings;

  ListAppendChecker(Findings findings) {
    this.findings = findings;
  }

  void check(List<Transaction> transactions, ConnectionOrder connections) {
    transactions.forEach(this::gather);
    stories.values().forEach(story -> story.settle(order, findings));
    stories.values().forEach(story -> story.constrain(order, findings));
    connections.constrain(order);
    order.requireRealTime();
    order.findCycle(findings);
    for (Transaction each : transactions) {
      if (each.fate() == Fate.HAPPENED) {
        checkOwnWrites(each);
        if (!each.steps().stream().allMatch(step -> isJustified(step, each))) {
          findings.add(UNJUSTIFIED, "nobody can have written these keys in time", each);
        }
      }
    }
  }

  private void gather(Transaction transaction) {
    if (transaction.fate() == Fate.HAPPENED) {
      order.include(transaction);
    }
    for (Step step : transaction.steps()) {
      if (step instanceof Append append) {
        story(append.key()).appended(transaction, append);
      } else if (step instanceof Read(String key, String value) && !Names.isAccount(key)) {
        story(key).read(transaction, value);
      }
    }
  }

  /** The graph has no edges within a transaction, so this order is checked apart. */
  private void checkOwnWrites(Transaction transaction) {
    List<Step> steps = transaction.steps();
    for (int writeAt = 0; writeAt < steps.size(); writeAt++) {
      if (steps.get(writeAt) instanceof Append append) {
        for (int readAt = 0; readAt < steps.size(); readAt++) {
          if (steps.get(readAt) instanceof Read read
              && read.key().equals(append.key())
              && holds(read.value(), append.element()) != (writeAt < readAt)) {
            findings.add(OWN_WRITE, "it is wrong about its own " + append.element(), transaction);
          }
        }
      }
    }
  }

  private static boolean holds(String list, String element) {
    return (Names.SEPARATOR + list).contains(Names.SEPARATOR + element);
  }

  private boolean isJustified(Step step, Transaction by) {
    return switch (step) {
      case Outgrew(String key, String value) ->
          story(key).mayHaveGrown(value.length(), 0, by, order);
      case Touched(var keys) ->
          keys.stream().anyMatch(k -> story(k).mayHaveGrown(0, by.earliestNanos(), by, order));
      default -> true;
    };
  }

  private ListHistory story(String key) {
    return stories.computeIfAbsent(key, ListHistory::new);
  }
}
