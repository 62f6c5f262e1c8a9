package dev.piecewise.store.coordinator;

import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Vote;
import dev.piecewise.store.contracts.store.CommandResult;
import java.util.List;
import java.util.Optional;

/**
 * A transaction whose first condition is a debit's floor. If that key is {@linkplain ShortKeys
 * short}, it first {@linkplain Shard.AwaitFunds waits for the money}, and holds nothing meanwhile.
 * A decline of that debit depends on no other key, so that read stands for an attempt.
 */
final class FundedTransaction implements CommandHandler {
  /** After so many waits its attempts queue for their locks, where age gives them their turn. */
  private static final int MOST_WAITS = Integer.getInteger("waits", 3);

  private final CommandHandler transaction;
  private final Op debit;
  private final int debitIndex;
  private final ShortKeys shortKeys;
  private int waitsLeft;

  /** Whether the last question was for the money. */
  private boolean awaiting;

  /** Whether it has been told to go ahead, and no attempt has lacked funds since. */
  private boolean funded;

  private FundedTransaction(
      CommandHandler transaction, Op debit, int debitIndex, ShortKeys shortKeys, int eagerRetries) {
    waitsLeft = Math.min(MOST_WAITS, eagerRetries);
    this.transaction = transaction;
    this.debit = debit;
    this.debitIndex = debitIndex;
    this.shortKeys = shortKeys;
  }

  /** Each wait is a retry without delay, so it makes no more than {@code eagerRetries}. */
  static CommandHandler around(
      CommandHandler transaction, List<Op> ops, ShortKeys shortKeys, int eagerRetries) {
    for (int index = 0; index < ops.size(); index++) {
      Op op = ops.get(index);
      if (!(op instanceof Op.Set || op instanceof Op.Delete)) {
        return isDebit(op) && isFirstOnItsKey(ops, index)
            ? new FundedTransaction(transaction, op, index, shortKeys, eagerRetries)
            : transaction;
      }
    }
    return transaction;
  }

  private static boolean isDebit(Op op) {
    return op instanceof Op.Add add && add.delta() < 0 && add.floor() > Long.MIN_VALUE;
  }

  private static boolean isFirstOnItsKey(List<Op> ops, int index) {
    for (int earlier = 0; earlier < index; earlier++) {
      if (ops.get(earlier).key().equals(ops.get(index).key())) {
        return false;
      }
    }
    return true;
  }

  @Override
  public RoundRequest ask(Context context) {
    RoundRequest question = transaction.ask(context);
    awaiting = false;
    if (waitsLeft == 0
        || !(question instanceof RoundRequest.Commit commit)
        || commit.ops().isEmpty()) {
      return question;
    }
    awaiting = !funded && shortKeys.contains(debit.key());
    return awaiting
        ? new RoundRequest.Funds(debit, commit.claim().orElseThrow().id())
        : new RoundRequest.Commit(commit.claim(), commit.ops(), debitIndex);
  }

  @Override
  public boolean takesRefusal(int slot, Vote.Refused refusal) {
    switch (refusal) {
      case FUNDS_RESERVED -> goAhead();
      case LACKS_FUNDS -> {
        funded = false;
        shortKeys.add(debit.key());
      }
      case CONFLICT, BUSY -> {
        return false;
      }
    }
    return true;
  }

  @Override
  public Optional<CommandResult> learn(Shard.Reply reply) {
    if (!awaiting) {
      return transaction.learn(reply);
    }
    if (reply instanceof Shard.Voted(var read, int slot, Vote.Declined(_, var why), var position)) {
      shortKeys.add(debit.key());
      return transaction.learn(
          new Shard.Voted(read, slot, new Vote.Declined(debitIndex, why), position));
    }
    goAhead();
    return Optional.empty();
  }

  private void goAhead() {
    funded = true;
    waitsLeft--;
    shortKeys.wentAhead(debit.key());
  }

  @Override
  public void expectTwin() {
    transaction.expectTwin();
  }

  @Override
  public boolean isWary() {
    return transaction.isWary();
  }
}
