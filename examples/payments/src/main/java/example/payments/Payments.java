package example.payments;

import dev.piecewise.client.Outcome;
import dev.piecewise.client.PiecewiseClient;
import dev.piecewise.client.Transaction;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/**
 * Accounts, payments and holds. Each call takes its caller's idempotency key, and builds the same
 * {@link Transaction} from the same arguments. So a call that is repeated, by any process and at any
 * later time, gets the first one's outcome and moves no money.
 *
 * <pre>
 * open:{alice}             there once the account is open
 * balance:{alice}          what she can spend
 * hold:{alice}:name        what is left of a hold that has not ended
 * lines:{alice}            her history, with a line for each change of her balance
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

  static String holdKey(String account, String hold) {
    return key("hold", account) + ":" + hold;
  }

  Outcome open(String requestId, String account, long deposit) {
    Transaction opening =
        begin(requestId, account)
            .ifAbsent(key("open", account))
            .set(key("open", account), "yes")
            .add(key("balance", BANK), -positive(deposit));
    return settle(credit(withLine(opening, BANK, "to " + account), account, deposit, "opened"));
  }

  /** Its receipt is the payer's new balance. */
  Outcome pay(String requestId, String from, String to, long amount) {
    Transaction debit = debit(requestId, from, amount, "to " + to);
    return settle(credit(debit, to, amount, "from " + from).get(key("balance", from)));
  }

  /** The hold is named by its request. A repeat must bring the same time, so that is the caller's. */
  Outcome hold(String requestId, String account, long amount, Instant until) {
    Transaction holding =
        debit(requestId, account, amount, "held for " + requestId).add(holdKey(account, requestId), amount);
    return settle(returning(holding, account, requestId, until));
  }

  /** Declined if the hold has ended, or has less. What it leaves stays on hold. */
  Outcome capture(String requestId, String account, String hold, long amount, String to) {
    Transaction debit = begin(requestId, account).addMin(holdKey(account, hold), -positive(amount), 0);
    return settle(credit(debit, to, amount, "from " + account));
  }

  /** Gives back what is left. Declined if the hold has ended. */
  Outcome release(String requestId, String account, String hold) {
    return settle(returning(begin(requestId, account), account, hold, Instant.EPOCH));
  }

  /** The first lines, oldest first. */
  List<String> statement(String account, int lines) {
    return store.history(key("lines", account)).oldest(lines).stream()
        .map(line -> "%s %6d %s".formatted(line.time(), line.balance().orElseThrow(), line.text()))
        .toList();
  }

  /** With the account's hash tag, the id lives on a shard that the transaction needs anyway. */
  private static Transaction begin(String requestId, String account) {
    return Transaction.withId(key("id", account) + ":" + requestId);
  }

  private static Transaction debit(String requestId, String account, long amount, String text) {
    return withLine(begin(requestId, account).addMin(key("balance", account), -positive(amount), 0), account, text);
  }

  /** It tests a key that never changes, so that credits to a busy account still run together. */
  private static Transaction credit(Transaction debit, String account, long amount, String text) {
    return withLine(debit.ifExists(key("open", account)).add(key("balance", account), amount), account, text);
  }

  private static Transaction returning(Transaction transaction, String account, String hold, Instant time) {
    return transaction.returnAt(
        holdKey(account, hold), time, key("balance", account), key("lines", account), "back from " + hold);
  }

  private static Transaction withLine(Transaction transaction, String account, String text) {
    return transaction.addEntry(key("lines", account), key("balance", account), text);
  }

  private static long positive(long amount) {
    if (amount <= 0) {
      throw new IllegalArgumentException("an amount must be positive");
    }
    return amount;
  }

  /**
   * Returns only what is certain. For an unknown outcome a real service would tell its caller to repeat
   * the request, and it would have someone check an uncertain one.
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
