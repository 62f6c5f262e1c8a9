package dev.piecewise.store.coordinator;

import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.Shard;
import java.util.List;
import java.util.Optional;

/** A debit's wait for its money. Unlike another read, it has a place in a queue to give up. */
final class FundsRound implements ShardRound {
  private final Shard.AwaitFunds request;
  private boolean answered;

  FundsRound(Shard.AwaitFunds request) {
    this.request = request;
  }

  @Override
  public AttemptId attempt() {
    return request.debit().attempt();
  }

  @Override
  public List<Call> unanswered() {
    return List.of(new Call(slot(), request));
  }

  @Override
  public Optional<Shard.Reply> hear(Shard.Reply reply, RoutingTable routingTable, Context context) {
    answered = true;
    return Optional.of(reply);
  }

  @Override
  public boolean mayWrite() {
    return false;
  }

  /** Or it would soon be the oldest in the queue, and have the money kept for nobody. */
  @Override
  public void drop(RoutingTable routingTable, Context context) {
    if (!answered) {
      context.mark("stopped waiting for funds");
      routingTable.of(slot()).send(new Shard.Decide(attempt(), false, List.of()), context);
    }
  }

  @Override
  public void withdraw(Context context) {}

  private int slot() {
    return request.debit().part().slot();
  }
}
