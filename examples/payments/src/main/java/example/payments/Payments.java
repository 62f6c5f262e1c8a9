package example.payments;

import dev.piecewise.client.Outcome;
import dev.piecewise.client.PiecewiseClient;
import dev.piecewise.client.Transaction;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/**
 * Accounts, payments and holds. Each is built once as a {@link Transaction}, which may then be sent
 * any number of times.
 *
 * <pre>
 * open:{alice}             there once the account is open
 * balance:{alice}          what she can spend
 * held:{alice}             what her holds have set aside
 * hold:{alice}:name        the amount of a hold that is neither captured nor released
 * line:{alice}:time:id     a line of her statement
 * balance:{bank}           less all that was paid in, so that the books add up to nothing
 * </pre>
 */
final class Payments {
  static final String BANK = "bank";

  /** Each takes the client's patience. A missing right would be unknown for ever. */
  private static final int MOST_TRIES = 10;

  private final PiecewiseClient store;

  Payments(PiecewiseClient store) {
    this.store = store;
  }

  static String key(String kind, String account) {
    if (!account.matches("[\\w-]+")) {
      throw new IllegalArgumentException("no account can be called " + account);
    }
    return kind + ":{" + account + "}";
  }

  Outcome open(String account, long deposit) {
    Transaction opening =
        begin(account, deposit)
            .ifAbsent(key("open", account))
            .set(key("open", account), "yes")
            .add(key("balance", BANK), -deposit)
            .add(key("balance", account), deposit);
    return settle(withLine(opening, account, deposit, "opened"));
  }

  /** Its receipt is the payer's new balance. */
  Outcome pay(String from, String to, long amount) {
    Transaction debit = begin(from, amount).addMin(key("balance", from), -amount, 0);
    return settle(credit(withLine(debit, from, -amount, "to " + to), from, to, amount).get(key("balance", from)));
  }

  Outcome hold(String account, String hold, long amount) {
    Transaction holding =
        begin(account, amount)
            .addMin(key("balance", account), -amount, 0)
            .ifAbsent(holdKey(account, hold))
            .set(holdKey(account, hold), Long.toString(amount))
            .add(key("held", account), amount);
    return settle(withLine(holding, account, -amount, "held for " + hold));
  }

  /** Of a capture and a release of one hold, only the first commits. */
  Outcome capture(String account, String hold, long amount, String to) {
    return settle(credit(endHold(account, hold, amount), account, to, amount));
  }

  Outcome release(String account, String hold, long amount) {
    Transaction refund = endHold(account, hold, amount).add(key("balance", account), amount);
    return settle(withLine(refund, account, amount, "released from " + hold));
  }

  /** The first lines, oldest first. */
  List<String> statement(String account, int lines) {
    return store.get(store.keys(key("line", account) + ":", lines)).stream().flatMap(Optional::stream).toList();
  }

  private static Transaction begin(String account, long amount) {
    if (amount <= 0) {
      throw new IllegalArgumentException("an amount must be positive");
    }
    return Transaction.create(key("id", account));
  }

  /** It tests a key that never changes, so that credits to a busy account still run together. */
  private static Transaction credit(Transaction debit, String from, String to, long amount) {
    return withLine(debit.ifExists(key("open", to)).add(key("balance", to), amount), to, amount, "from " + from);
  }

  private static Transaction endHold(String account, String hold, long amount) {
    return begin(account, amount)
        .ifEquals(holdKey(account, hold), Long.toString(amount))
        .delete(holdKey(account, hold))
        .add(key("held", account), -amount);
  }

  private static String holdKey(String account, String hold) {
    return key("hold", account) + ":" + hold;
  }

  private static Transaction withLine(Transaction transaction, String account, long amount, String text) {
    long now = System.currentTimeMillis();
    return transaction.set(
        key("line", account) + ":" + now + ":" + transaction.id() + ":" + transaction.ops().size(),
        "%s %+6d %s".formatted(Instant.ofEpochSecond(now / 1_000), amount, text));
  }

  /**
   * Returns only what is certain. A real service would store the transaction before it sends it,
   * commit an unknown one again later, and have someone check an uncertain one.
   */
  private Outcome settle(Transaction transaction) {
    Outcome outcome = store.commit(transaction);
    for (int tries = 1; tries < MOST_TRIES && outcome instanceof Outcome.Unknown; tries++) {
      outcome = store.commit(transaction);
    }
    if (outcome instanceof Outcome.Unknown || outcome instanceof Outcome.Uncertain) {
      throw new IllegalStateException(transaction + " may have been paid: " + outcome);
    }
    return outcome;
  }
}
