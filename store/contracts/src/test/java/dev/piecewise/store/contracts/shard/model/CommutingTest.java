package dev.piecewise.store.contracts.shard.model;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Shelves;
import dev.piecewise.store.contracts.ops.Cell;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.shard.Judge;
import dev.piecewise.store.contracts.shard.Outcome;
import dev.piecewise.store.contracts.shard.Part;
import dev.piecewise.store.contracts.shard.Vote;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** The model's shortcuts, against the definition: every subset, in every order, on all keys. */
class CommutingTest {
  private static final List<Bytes> NAMES = List.of(Bytes.of("a"), Bytes.of("b"));
  private static final List<String> VALUES = List.of("0", "3", "7", "x", "" + (Long.MAX_VALUE - 4));

  private record State(Map<Bytes, Cell> cells, Map<Bytes, Outcome> ids) {
    Cell cell(Bytes key) {
      return cells.getOrDefault(key, Cell.ABSENT);
    }

    Vote vote(Part part, Judge judge) {
      return judge.vote(part, this::cell, id -> Optional.ofNullable(ids.get(id)));
    }

    State committing(Held held) {
      var next = new State(new HashMap<>(cells), new HashMap<>(ids));
      if (held.writes()) {
        next.cells.putAll(held.judge().writes(held.part(), this::cell));
        held.part().claim().ifPresent(it -> next.ids.put(it.id(), it.outcome()));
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
      var contents = new Contents(Shelves.IN_MEMORY);
      for (Bytes key : NAMES.subList(0, 1 + random.nextInt(2))) {
        state.cells.put(key, Cell.ABSENT.holding(Bytes.of(any(VALUES))));
        contents.put(key, state.cell(key));
      }
      var held = new ArrayList<Held>();
      for (int tries = 0; tries < 6; tries++) {
        Held newcomer = anyVote(state, run % 2 == 0);
        boolean joins = Commuting.mayJoin(newcomer, _ -> held, contents);
        held.add(newcomer);
        assertThat(joins).as("%s on %s", held, state).isEqualTo(allCommute(state, held));
        if (!joins) {
          held.removeLast();
          refusals++;
        }
      }
      crowds += held.stream().filter(Held::writes).count() >= 4 ? 1 : 0;
    }
    assertThat(List.of(crowds, refusals)).allMatch(count -> count > 100);
  }

  private static boolean allCommute(State start, List<Held> votes) {
    var after = new State[1 << votes.size()];
    after[0] = start;
    for (int done = 0; done < after.length; done++) {
      for (int next = 0; next < votes.size(); next++) {
        int both = done | (1 << next);
        if (both != done) {
          Held held = votes.get(next);
          if (!after[done].vote(held.part(), held.judge()).equals(held.vote())) {
            return false;
          }
          State reached = after[done].committing(held);
          if (after[both] != null && !after[both].equals(reached)) {
            return false;
          }
          after[both] = reached;
        }
      }
    }
    return true;
  }

  private Held anyVote(State state, boolean onlyAdds) {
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
    var claim = new Part.Claim(any(NAMES), new Outcome(Bytes.EMPTY, 0, Outcome.COMMITTED));
    var part = new Part(Optional.of(claim).filter(_ -> random.nextInt(6) == 0), ops);
    Judge judge = random.nextInt(12) == 0 ? Judge.first(1).older() : Judge.first(1);
    Vote vote = state.vote(part, judge);
    return new Held(part, judge, vote, vote instanceof Vote.Yes && random.nextInt(6) > 0);
  }

  private <T> T any(List<T> options) {
    return options.get(random.nextInt(options.size()));
  }
}
