package dev.piecewise.audit.history;

import static dev.piecewise.audit.history.Violation.Kind.UNJUSTIFIED;
import static dev.piecewise.audit.history.Violation.Kind.WRONG_MONEY;

import dev.piecewise.audit.history.Transaction.Add;
import dev.piecewise.audit.history.Transaction.Below;
import dev.piecewise.audit.history.Transaction.Fate;
import dev.piecewise.audit.history.Transaction.Read;
import dev.piecewise.audit.history.Transaction.Step;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Checks balances and declines. Adds commute and leave no order to read off, so a balance is held
 * between bounds, which meet whenever no transfer of its account is under way.
 */
final class BankChecker {
  private final Map<String, Account> accounts = new HashMap<>();
  private final Findings findings;

  /** Transfers add up to nothing, so this is what the accounts were opened with. */
  private long total;

  BankChecker(Findings findings) {
    this.findings = findings;
  }

  void check(List<Transaction> transactions) {
    for (Transaction each : transactions) {
      for (Step step : each.steps()) {
        if (step instanceof Add(String key, long delta) && each.fate() != Fate.REFUSED) {
          account(key).add(delta, each);
          total += delta;
        }
      }
    }
    accounts.values().forEach(Account::accumulate);
    transactions.stream().filter(each -> each.fate() == Fate.HAPPENED).forEach(this::check);
  }

  private void check(Transaction transaction) {
    var seen = new HashSet<String>();
    long sum = 0;
    for (Step step : transaction.steps()) {
      if (step instanceof Below(String key, long limit)) {
        long least = Math.max(0, account(key).least(transaction));
        if (least >= limit) {
          findings.add(UNJUSTIFIED, key + " held at least " + least + " throughout", transaction);
        }
      } else if (step instanceof Read(String key, String value) && Names.isAccount(key)) {
        long balance = checkBalance(key, value, transaction);
        sum += seen.add(key) ? balance : 0;
      }
    }
    if (!seen.isEmpty() && seen.containsAll(accounts.keySet()) && sum != total) {
      findings.add(WRONG_MONEY, "a snapshot holds " + sum + ", not " + total, transaction);
    }
  }

  private long checkBalance(String key, String value, Transaction reader) {
    long least = Math.max(0, account(key).least(reader));
    long most = account(key).most(reader);
    try {
      long balance = value.isEmpty() ? 0 : Long.parseLong(value);
      if (balance < least || balance > most) {
        findings.add(WRONG_MONEY, key + " must hold from " + least + " to " + most, reader);
      }
      return balance;
    } catch (NumberFormatException _) {
      findings.add(WRONG_MONEY, key + " holds no integer", reader);
      return 0;
    }
  }

  private Account account(String key) {
    return accounts.computeIfAbsent(key, _ -> new Account());
  }

  /** Sums, over time, of the adds that may have happened and of those that must have. */
  private static final class Account {
    private final TreeMap<Long, Long> possibleCredits = new TreeMap<>();
    private final TreeMap<Long, Long> possibleDebits = new TreeMap<>();
    private final TreeMap<Long, Long> certainCredits = new TreeMap<>();
    private final TreeMap<Long, Long> certainDebits = new TreeMap<>();

    void add(long delta, Transaction by) {
      (delta > 0 ? possibleCredits : possibleDebits).merge(by.earliestNanos(), delta, Long::sum);
      (delta > 0 ? certainCredits : certainDebits).merge(by.latestNanos(), delta, Long::sum);
    }

    void accumulate() {
      for (var sums : List.of(possibleCredits, possibleDebits, certainCredits, certainDebits)) {
        long sum = 0;
        for (var entry : sums.entrySet()) {
          sum += entry.getValue();
          entry.setValue(sum);
        }
      }
    }

    long least(Transaction during) {
      return upTo(during.earliestNanos() - 1, certainCredits)
          + upTo(during.latestNanos(), possibleDebits);
    }

    long most(Transaction during) {
      return upTo(during.latestNanos(), possibleCredits)
          + upTo(during.earliestNanos() - 1, certainDebits);
    }

    private static long upTo(long nanos, NavigableMap<Long, Long> sums) {
      var entry = sums.floorEntry(nanos);
      return entry == null ? 0 : entry.getValue();
    }
  }
}
