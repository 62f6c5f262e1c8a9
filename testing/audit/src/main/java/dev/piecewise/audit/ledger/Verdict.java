package dev.piecewise.audit.ledger;

import java.util.List;

/**
 * The result of an audit, which covers every transfer offered so far, warm-up included.
 *
 * @param settled transfers whose outcome the audit had to ask for, as no client had heard it
 * @param accounts the touched accounts, all of whose balances were read
 * @param money the sum of those balances
 * @param openingMoney the sum of their opening balances
 * @param examples the first few of the violations
 */
public record Verdict(
    long transfers,
    long committed,
    long settled,
    long accounts,
    long money,
    long openingMoney,
    long violations,
    List<String> examples) {
  public boolean passed() {
    return violations == 0;
  }
}
