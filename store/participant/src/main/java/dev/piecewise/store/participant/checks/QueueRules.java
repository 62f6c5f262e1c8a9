package dev.piecewise.store.participant.checks;

import dev.piecewise.checker.rules.Transition;
import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.PeerShard;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.TransactionAge;
import dev.piecewise.store.contracts.shard.Vote;
import java.util.HashMap;
import java.util.Map;

/**
 * What keeps the waits at a hot key short: part of {@link ParticipantRules}. No check of progress
 * sees it, since its load ends. See journal/one-place-for-a-debit.md.
 */
final class QueueRules {
  private final Map<AttemptId, Shard.AwaitFunds> debits = new HashMap<>();

  /** The copy of each id that has had money reserved, until a timer or an abort may end that. */
  private final Map<Bytes, TransactionAge> funded = new HashMap<>();

  void note(Object input) {
    switch (input) {
      case Shard.AwaitFunds funds -> debits.put(funds.debit().attempt(), funds);
      case Shard.Decide decide when debits.containsKey(decide.attempt()) ->
          funded.remove(debits.get(decide.attempt()).id());
      case null -> funded.clear();
      default -> {}
    }
  }

  void check(Transition step, Object message) {
    if (!(message instanceof Shard.Voted voted)) {
      return;
    }
    if (voted.vote() == Vote.Refused.FUNDS_RESERVED) {
      Shard.AwaitFunds debit = debits.get(voted.attempt());
      step.require(
          funded.computeIfAbsent(debit.id(), _ -> debit.age()).equals(debit.age()),
          "money is reserved for one copy of an id at a time",
          voted);
    }
    if (step.received() instanceof PeerShard.QueryVote question && !question.insists()) {
      step.require(
          !voted.attempt().equals(question.attempt()),
          "a vote that is held back is told only to one who insists",
          voted);
    }
  }
}
