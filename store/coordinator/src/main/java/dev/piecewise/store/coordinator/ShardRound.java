package dev.piecewise.store.coordinator;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.ops.OpEvaluator;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Subtransaction;
import dev.piecewise.store.contracts.shard.TransactionAge;
import dev.piecewise.store.contracts.store.ShardMap;
import java.util.List;
import java.util.Optional;

/** One try at a {@link RoundRequest}, under one attempt's name. */
interface ShardRound {
  /** A request to whichever shard owns a slot. */
  record Call(int slot, Shard.Request request) {}

  static ShardRound of(
      RoundRequest roundRequest,
      AttemptId attemptId,
      TransactionAge transactionAge,
      ShardMap map,
      Ref<Shard.Reply> self) {
    return switch (roundRequest) {
      case RoundRequest.Commit commit -> {
        PartitionedTransaction partitionedTransaction = PartitionedTransaction.of(commit, map);
        boolean writes =
            commit.claim().isPresent() || commit.ops().stream().anyMatch(OpEvaluator::mayWrite);
        yield writes || partitionedTransaction.parts().size() > 1
            ? new CommitRound(attemptId, transactionAge, partitionedTransaction, writes, self)
            : read(attemptId, partitionedTransaction.parts().getFirst(), self);
      }
      case RoundRequest.Pass(SnapshotRead read) -> read.nextRound(attemptId, map, self);
      case RoundRequest.Funds(var debit, var id) -> {
        var read = new Shard.Read(attemptId, Subtransaction.of(debit), self);
        yield new Query(attemptId, read.part().slot(), new Shard.AwaitFunds(read, transactionAge, id));
      }
      case RoundRequest.LookUp(Subtransaction.IdClaim idClaim) ->
          read(attemptId, new Subtransaction(Optional.of(idClaim), List.of()), self);
      case RoundRequest.Expire(Subtransaction.IdClaim idClaim) -> {
        var lookup =
            new Shard.Read(attemptId, new Subtransaction(Optional.of(idClaim), List.of()), self);
        yield new Query(attemptId, lookup.part().slot(), new Shard.Expire(lookup));
      }
      case RoundRequest.Page(long cursor, int limit, var prefix) -> {
        var scan = new Shard.Scan(attemptId, cursor, limit, self, prefix);
        yield new Query(attemptId, scan.slot(), scan);
      }
      case RoundRequest.Count(int slot) ->
          new Query(attemptId, slot, new Shard.Count(attemptId, slot, self));
    };
  }

  static ShardRound read(
      AttemptId attemptId, Subtransaction subtransaction, Ref<Shard.Reply> self) {
    return new Query(
        attemptId, subtransaction.slot(), new Shard.Read(attemptId, subtransaction, self));
  }

  /**
   * Learns the shard's seal at no risk, by withdrawing an attempt that was never sent. A write
   * under a stamp that is forgotten would end in doubt, since it looks like a late copy of an old
   * one.
   */
  static ShardRound stampCheck(AttemptId attemptId, int slot, Ref<Shard.Reply> self) {
    return new Query(attemptId, slot, new Shard.Withdraw(attemptId, slot, self));
  }

  AttemptId attempt();

  List<Call> unanswered();

  /** Its first calls, and one for each further shard that it will need. */
  default List<Call> withLater(List<Call> first) {
    return first;
  }

  /** Takes a shard's reply, and gives that of the whole round once it is known. */
  Optional<Shard.Reply> hear(Shard.Reply reply, RoutingTable routingTable, Context context);

  /** Whether the round may have changed something, or still may. If not, it can be dropped. */
  boolean mayWrite();

  /** Whether it shows the state of several shards, and changes nothing. */
  default boolean onlyReadsAcrossShards() {
    return false;
  }

  /** Nothing more will be heard for it. */
  default void drop(RoutingTable routingTable, Context context) {}

  default boolean isStampCheck() {
    return false;
  }

  /** The weight of the results that it keeps until it has them all. */
  default long resultBytes() {
    return 0;
  }

  /** From now on, asks the shards that have not voted to refuse. */
  void withdraw(Context context);

  /** A request to one shard that changes no key or id, and holds nothing. */
  record Query(AttemptId attempt, int slot, Shard.Request request) implements ShardRound {
    @Override
    public List<Call> unanswered() {
      return List.of(new Call(slot, request));
    }

    @Override
    public Optional<Shard.Reply> hear(
        Shard.Reply reply, RoutingTable routingTable, Context context) {
      return Optional.of(reply);
    }

    @Override
    public boolean mayWrite() {
      return false;
    }

    @Override
    public boolean isStampCheck() {
      return request instanceof Shard.Withdraw;
    }

    @Override
    public void withdraw(Context context) {}
  }
}
