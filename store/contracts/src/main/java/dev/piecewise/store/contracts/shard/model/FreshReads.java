package dev.piecewise.store.contracts.shard.model;

import dev.piecewise.checker.Event;
import dev.piecewise.checker.Monitor;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.ops.Cell;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.Result;
import dev.piecewise.store.contracts.shard.Attempt;
import dev.piecewise.store.contracts.shard.Part;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Vote;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A read shows every add that could have been acknowledged before it came, though the shard may not
 * have heard the decision yet. It judges the reads that begin by asking for a version, since that
 * counts the writes.
 */
public final class FreshReads implements Monitor {
  private final Map<Bytes, Cell> opening;
  private final Commits commits = new Commits();
  private final Map<Attempt, Long> leastVersions = new HashMap<>();

  public FreshReads(Map<Bytes, Cell> opening) {
    this.opening = Map.copyOf(opening);
  }

  @Override
  public void observe(Event event) {
    commits.observe(event);
    switch (event) {
      case Event.Delivered(var _, Shard.Read(var attempt, Part(var _, List<Op> ops), var _))
          when !ops.isEmpty() && ops.getFirst() instanceof Op.Version(Bytes key) ->
          leastVersions.computeIfAbsent(attempt, _ -> leastVersion(key));
      case Event.Sent(var _, Shard.Voted(var attempt, int _, Vote.Yes(var results)), var _)
          when leastVersions.containsKey(attempt) ->
          Require.that(
              ((Result.Count) results.getFirst()).number() >= leastVersions.get(attempt),
              "a read shows every acknowledged write");
      default -> {}
    }
  }

  private long leastVersion(Bytes key) {
    long adds =
        commits.parts().stream()
            .flatMap(part -> part.ops().stream())
            .filter(op -> op.key().equals(key))
            .filter(op -> op instanceof Op.Add || op instanceof Op.Increment)
            .count();
    return opening.getOrDefault(key, Cell.ABSENT).version() + adds;
  }
}
