package dev.piecewise.store.coordinator;

import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Subtransaction;
import dev.piecewise.store.contracts.shard.Vote;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Asks the shards of a batch whether one of its keys exists, before the batch locks any. A leader
 * answers a read only with a quorum. One that has lost its quorum would still answer a probe.
 */
final class QuorumCheck implements ShardRound {
  private final AttemptId attemptId;
  private final List<Call> unanswered;

  private QuorumCheck(AttemptId attemptId, List<Call> calls) {
    this.attemptId = attemptId;
    this.unanswered = calls;
  }

  /** The check that must precede a round, or the round itself if it needs none. */
  static ShardRound before(ShardRound round, RoutingTable routingTable, Context context) {
    List<Call> parts = round.unanswered();
    if (parts.size() == 1) {
      return round;
    }
    long nowMillis = context.elapsedMillis();
    var reads = new ArrayList<Call>();
    for (Call part : parts) {
      if (!routingTable.of(part.slot()).hasJustShownQuorum(nowMillis)) {
        var prepare = (Shard.Prepare) part.request();
        var exists = Subtransaction.of(new Op.Exists(prepare.part().ops().getFirst().key()));
        reads.add(new Call(part.slot(), new Shard.Read(round.attempt(), exists, prepare.client())));
      }
    }
    return reads.isEmpty() ? round : new QuorumCheck(round.attempt(), reads);
  }

  @Override
  public AttemptId attempt() {
    return attemptId;
  }

  @Override
  public List<Call> unanswered() {
    return List.copyOf(unanswered);
  }

  @Override
  public Optional<Shard.Reply> hear(Shard.Reply reply, RoutingTable routingTable, Context context) {
    if (reply instanceof Shard.Voted(_, int slot, Vote.Yes _, _)) {
      unanswered.removeIf(call -> call.slot() == slot);
      return unanswered.isEmpty() ? Optional.of(reply) : Optional.empty();
    }
    return Optional.of(reply);
  }

  @Override
  public boolean mayWrite() {
    return false;
  }

  @Override
  public void withdraw(Context context) {}
}
