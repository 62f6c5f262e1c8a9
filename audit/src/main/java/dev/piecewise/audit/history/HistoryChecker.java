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
    var slates = new Slates(findings);
    var order = new ConnectionOrder(history);
    var transactions = new ArrayList<Transaction>();
    Map<Integer, Conversation> conversations = new HashMap<>();
    Map<String, List<Exchange>> byId = new LinkedHashMap<>();
    for (Exchange exchange : history) {
      if (exchange.verb().startsWith("TXN")) {
        byId.computeIfAbsent(exchange.command().get(1), _ -> new ArrayList<>()).add(exchange);
      } else if (Slates.concerns(exchange)) {
        slates.add(exchange);
      } else {
        conversations
            .computeIfAbsent(
                exchange.connection(), _ -> new Conversation(transactions, order, findings))
            .next(exchange);
      }
    }
    byId.values().forEach(story -> transactions.addAll(new IdStory(story, findings).judge(order)));
    new Lists(findings).check(transactions, order);
    new Money(findings).check(transactions);
    slates.check();
    return findings.all();
  }
}
