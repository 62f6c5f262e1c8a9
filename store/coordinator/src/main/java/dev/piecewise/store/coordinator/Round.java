package dev.piecewise.store.coordinator;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.log.Citation;
import dev.piecewise.store.contracts.ops.Meaning;
import dev.piecewise.store.contracts.shard.Age;
import dev.piecewise.store.contracts.shard.Attempt;
import dev.piecewise.store.contracts.shard.Cursors;
import dev.piecewise.store.contracts.shard.Part;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.store.ShardMap;
import java.util.List;
import java.util.Optional;

/** One try at a {@link Question}, under one attempt's name. */
interface Round {
  /** A request to whichever shard owns a slot. */
  record Call(int slot, Shard.Request request) {}

  static Round of(
      Question question, Attempt attempt, Age age, ShardMap map, Ref<Shard.Reply> self) {
    return switch (question) {
      case Question.Commit commit -> {
        Split split = Split.of(commit, map);
        boolean writes =
            commit.claim().isPresent() || commit.ops().stream().anyMatch(Meaning::mayWrite);
        yield writes || split.parts().size() > 1
            ? new Ballot(attempt, age, split, writes, self)
            : read(attempt, split.parts().getFirst(), self);
      }
      case Question.LookUp(Part.Claim claim) ->
          read(attempt, new Part(Optional.of(claim), List.of()), self);
      case Question.Expire(Part.Claim claim) -> {
        var lookup = new Shard.Read(attempt, new Part(Optional.of(claim), List.of()), self);
        yield new Query(attempt, lookup.part().slot(), new Shard.Expire(lookup));
      }
      case Question.Page(long cursor, int limit) ->
          new Query(attempt, Cursors.slotOf(cursor), new Shard.Scan(attempt, cursor, limit, self));
      case Question.Count(int slot) ->
          new Query(attempt, slot, new Shard.Count(attempt, slot, self));
    };
  }

  private static Round read(Attempt attempt, Part part, Ref<Shard.Reply> self) {
    return new Query(attempt, part.slot(), new Shard.Read(attempt, part, self));
  }

  /**
   * Learns the shard's seal at no risk, by withdrawing an attempt that was never sent. A write
   * under a stamp that is forgotten would end in doubt, since it looks like a late copy of an old
   * one.
   */
  static Round stampCheck(Attempt attempt, int slot, Ref<Shard.Reply> self) {
    return new Query(attempt, slot, new Shard.Withdraw(attempt, slot, self));
  }

  Attempt attempt();

  List<Call> unanswered();

  /** Takes a shard's reply, and gives that of the whole round once it is known. */
  Optional<Shard.Reply> hear(Shard.Reply reply, Routes routes, Context context);

  /** Takes the place of a vote that it is about to hear. */
  default void note(Citation place) {}

  /** Whether the round may have changed something, or still may. If not, it can be dropped. */
  boolean mayWrite();

  /** Nothing more will be heard for it. */
  default void drop(Routes routes, Context context) {}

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
  record Query(Attempt attempt, int slot, Shard.Request request) implements Round {
    @Override
    public List<Call> unanswered() {
      return List.of(new Call(slot, request));
    }

    @Override
    public Optional<Shard.Reply> hear(Shard.Reply reply, Routes routes, Context context) {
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
