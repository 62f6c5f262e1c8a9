package dev.piecewise.store.coordinator;

import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Vote;
import dev.piecewise.store.contracts.store.CommandResult;
import java.util.List;
import java.util.Optional;

/**
 * A transaction that begins with a debit. If that key is {@linkplain ShortKeys short}, it first
 * {@linkplain Shard.AwaitFunds waits for the money}, and holds nothing meanwhile. A decline of the
 * first operation depends on no other key, so that read stands for an attempt.
 */
final class FundedTransaction implements CommandHandler {
  private final CommandHandler transaction;
  private final Op debit;
  private final ShortKeys shortKeys;

  /** Whether the last question was for the money; or for the attempt itself. */
  private boolean awaiting;

  private boolean attempting;
  private boolean hasWaited;

  private FundedTransaction(CommandHandler transaction, Op debit, ShortKeys shortKeys) {
    this.transaction = transaction;
    this.debit = debit;
    this.shortKeys = shortKeys;
  }

  static CommandHandler around(CommandHandler transaction, List<Op> ops, ShortKeys shortKeys) {
    return ops.size() > 1
            && ops.getFirst() instanceof Op.Add add
            && add.delta() < 0
            && add.floor() > Long.MIN_VALUE
        ? new FundedTransaction(transaction, add, shortKeys)
        : transaction;
  }

  @Override
  public RoundRequest ask(Context context) {
    RoundRequest question = transaction.ask(context);
    attempting = question instanceof RoundRequest.Commit commit && !commit.ops().isEmpty();
    awaiting = attempting && !hasWaited && shortKeys.contains(debit.key());
    return awaiting ? new RoundRequest.Funds(debit) : question;
  }

  @Override
  public boolean takesRefusal(int slot, Vote.Refused refusal) {
    if (awaiting) {
      goAhead();
      return true;
    }
    boolean mayLackFunds =
        attempting
            && !hasWaited
            && refusal == Vote.Refused.CONFLICT
            && slot == Slots.of(debit.key());
    if (mayLackFunds) {
      shortKeys.add(debit.key());
    }
    return mayLackFunds;
  }

  @Override
  public Optional<CommandResult> learn(Shard.Reply reply) {
    if (awaiting && !(((Shard.Voted) reply).vote() instanceof Vote.Declined)) {
      goAhead();
      return Optional.empty();
    }
    if (awaiting) {
      shortKeys.add(debit.key());
    }
    return transaction.learn(reply);
  }

  private void goAhead() {
    hasWaited = true;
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
