package dev.piecewise.store.contracts.shard.model;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Cell;
import dev.piecewise.store.contracts.shard.Judge;
import dev.piecewise.store.contracts.shard.Outcome;
import dev.piecewise.store.contracts.shard.Part;
import dev.piecewise.store.contracts.shard.Vote;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A shard's keys and ids, as its committed attempts have left them. */
public record Contents(Map<Bytes, Cell> cells, Map<Bytes, Dated> ids) {
  /** An id's outcome, and the generation in which it was claimed. */
  public record Dated(Outcome outcome, long generation) {}

  /** A vote that has to stay true, and whether committing it writes. */
  record Held(Part part, Judge judge, Vote vote, boolean writes) {}

  public Contents {
    cells = Map.copyOf(cells);
    ids = Map.copyOf(ids);
  }

  public Cell cell(Bytes key) {
    return cells.getOrDefault(key, Cell.ABSENT);
  }

  Vote vote(Part part, Judge judge) {
    return judge.vote(part, this::cell, id -> Optional.ofNullable(ids.get(id)).map(Dated::outcome));
  }

  Contents committing(Held held) {
    if (!held.writes()) {
      return this;
    }
    var nextCells = new HashMap<>(cells);
    nextCells.putAll(held.judge().writes(held.part(), this::cell));
    var nextIds = new HashMap<>(ids);
    held.part()
        .claim()
        .ifPresent(it -> nextIds.put(it.id(), new Dated(it.outcome(), held.judge().generation())));
    return new Contents(nextCells, nextIds);
  }

  Contents without(Bytes id) {
    var nextIds = new HashMap<>(ids);
    nextIds.remove(id);
    return new Contents(cells, nextIds);
  }

  /**
   * Whether these votes stay true, and leave the same contents, whichever of them commit and in
   * whatever order. This is all that locks and escrow are for.
   */
  boolean allCommute(List<Held> votes) {
    // Bit k of an index says that vote k has committed.
    var after = new Contents[1 << votes.size()];
    after[0] = this;
    for (int done = 0; done < after.length; done++) {
      for (int next = 0; next < votes.size(); next++) {
        int both = done | (1 << next);
        if (both != done) {
          Held held = votes.get(next);
          if (!after[done].vote(held.part(), held.judge()).equals(held.vote())) {
            return false;
          }
          Contents reached = after[done].committing(held);
          if (after[both] != null && !after[both].equals(reached)) {
            return false;
          }
          after[both] = reached;
        }
      }
    }
    return true;
  }
}
