package dev.piecewise.audit.history;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Judges a history whose keys began absent, and which keeps to the ways of {@link Workload}: keys
 * named {@code …account:…} are opened first and then change only by transfers with a floor of zero,
 * those named {@code …slate:…} are overwritten, and every other key is a list. It finds most if the
 * history ends by reading everything.
 */
public final class HistoryChecker {
  private HistoryChecker() {}

  /** The first few violations of each kind. None means that every promise held. */
  public static List<Violation> check(List<Exchange> history) {
    var findings = new Findings();
    var registerChecker = new RegisterChecker(findings);
    var order = new ConnectionOrder(history);
    var transactions = new ArrayList<Transaction>();
    Map<Integer, SessionParser> conversations = new HashMap<>();
    Map<String, List<Exchange>> byId = new LinkedHashMap<>();
    for (Exchange exchange : history) {
      if (exchange.verb().startsWith("TXN")) {
        byId.computeIfAbsent(exchange.command().get(1), _ -> new ArrayList<>()).add(exchange);
      } else if (RegisterChecker.concerns(exchange)) {
        registerChecker.add(exchange);
      } else {
        conversations
            .computeIfAbsent(
                exchange.connection(), _ -> new SessionParser(transactions, order, findings))
            .next(exchange);
      }
    }
    byId.values()
        .forEach(story -> transactions.addAll(new IdHistory(story, findings).judge(order)));
    new ListAppendChecker(findings).check(transactions, order);
    new BankChecker(findings).check(transactions);
    registerChecker.check();
    return findings.all();
  }
}
