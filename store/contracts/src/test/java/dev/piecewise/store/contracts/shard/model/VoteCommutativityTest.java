package dev.piecewise.store.contracts.shard.model;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.SpillableMaps;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.VersionedValue;
import dev.piecewise.store.contracts.shard.RecordedOutcome;
import dev.piecewise.store.contracts.shard.Subtransaction;
import dev.piecewise.store.contracts.shard.Vote;
import dev.piecewise.store.contracts.shard.VoteEvaluator;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** The model's shortcuts, against the definition: every subset, in every order, on all keys. */
class VoteCommutativityTest {
  private static final List<Bytes> NAMES = List.of(Bytes.of("a"), Bytes.of("b"));
  private static final List<String> VALUES = List.of("0", "3", "7", "x", "" + (Long.MAX_VALUE - 4));

  private record State(Map<Bytes, VersionedValue> cells, Map<Bytes, RecordedOutcome> ids) {
    VersionedValue cell(Bytes key) {
      return cells.getOrDefault(key, VersionedValue.ABSENT);
    }

    Vote vote(Subtransaction subtransaction, VoteEvaluator voteEvaluator) {
      return voteEvaluator.vote(subtransaction, this::cell, id -> Optional.ofNullable(ids.get(id)));
    }

    State committing(HeldVote heldVote) {
      var next = new State(new HashMap<>(cells), new HashMap<>(ids));
      if (heldVote.writes()) {
        next.cells.putAll(heldVote.judge().writes(heldVote.part(), this::cell));
        heldVote.part().claim().ifPresent(it -> next.ids.put(it.id(), it.outcome()));
      }
      return next;
    }
  }

  private final Random random = new Random(1);

  @Test
  void aVoteMayJoinExactlyWhenAllWouldCommute() {
    int crowds = 0;
    int refusals = 0;
    for (int run = 0; run < 20_000; run++) {
      var state = new State(new HashMap<>(), new HashMap<>());
      var shardContents = new ShardContents(SpillableMaps.IN_MEMORY);
      for (Bytes key : NAMES.subList(0, 1 + random.nextInt(2))) {
        state.cells.put(key, VersionedValue.ABSENT.holding(Bytes.of(any(VALUES))));
        shardContents.put(key, state.cell(key));
      }
      var held = new ArrayList<HeldVote>();
      for (int tries = 0; tries < 6; tries++) {
        HeldVote newcomer = anyVote(state, run % 2 == 0);
        boolean joins = VoteCommutativity.mayJoin(newcomer, _ -> held, shardContents);
        held.add(newcomer);
        assertThat(joins).as("%s on %s", held, state).isEqualTo(allCommute(state, held));
        if (!joins) {
          held.removeLast();
          refusals++;
        }
      }
      crowds += held.stream().filter(HeldVote::writes).count() >= 4 ? 1 : 0;
    }
    assertThat(List.of(crowds, refusals)).allMatch(count -> count > 100);
  }

  private static boolean allCommute(State start, List<HeldVote> votes) {
    var after = new State[1 << votes.size()];
    after[0] = start;
    for (int done = 0; done < after.length; done++) {
      for (int next = 0; next < votes.size(); next++) {
        int both = done | (1 << next);
        if (both != done) {
          HeldVote heldVote = votes.get(next);
          if (!after[done].vote(heldVote.part(), heldVote.judge()).equals(heldVote.vote())) {
            return false;
          }
          State reached = after[done].committing(heldVote);
          if (after[both] != null && !after[both].equals(reached)) {
            return false;
          }
          after[both] = reached;
        }
      }
    }
    return true;
  }

  private HeldVote anyVote(State state, boolean onlyAdds) {
    var ops = new ArrayList<Op>();
    for (int left = 1 + random.nextInt(2); left > 0; left--) {
      Bytes key = any(NAMES);
      Op add = new Op.Add(key, random.nextInt(9) - 4, any(List.of(Long.MIN_VALUE, 0L, 4L)));
      List<Op> others =
          List.of(
              add,
              new Op.Get(key),
              new Op.Exists(key),
              new Op.Length(key),
              new Op.Version(key),
              new Op.IfPresent(key),
              new Op.Delete(key),
              new Op.Increment(key, 1),
              new Op.Set(key, Bytes.of("3")),
              new Op.SetIfAbsent(key, Bytes.of("3")));
      ops.add(onlyAdds ? add : any(others));
    }
    var idClaim =
        new Subtransaction.IdClaim(
            any(NAMES), new RecordedOutcome(Bytes.EMPTY, 0, RecordedOutcome.COMMITTED));
    var subtransaction =
        new Subtransaction(Optional.of(idClaim).filter(_ -> random.nextInt(6) == 0), ops);
    VoteEvaluator voteEvaluator =
        random.nextInt(12) == 0 ? VoteEvaluator.first(1).older() : VoteEvaluator.first(1);
    Vote vote = state.vote(subtransaction, voteEvaluator);
    return new HeldVote(
        subtransaction, voteEvaluator, vote, vote instanceof Vote.Yes && random.nextInt(6) > 0);
  }

  private <T> T any(List<T> options) {
    return options.get(random.nextInt(options.size()));
  }
}
