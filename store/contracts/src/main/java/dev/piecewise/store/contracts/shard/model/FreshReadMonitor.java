package dev.piecewise.store.contracts.shard.model;

import dev.piecewise.checker.Event;
import dev.piecewise.checker.Monitor;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpResult;
import dev.piecewise.store.contracts.ops.VersionedValue;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Subtransaction;
import dev.piecewise.store.contracts.shard.Vote;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A read shows every add that could have been acknowledged before it came, though the shard may not
 * have heard the decision yet. It judges the reads that begin by asking for a version, since that
 * counts the writes.
 */
public final class FreshReadMonitor implements Monitor {
  private final Map<Bytes, VersionedValue> opening;
  private final CommitObserver commitObserver = new CommitObserver();
  private final Map<AttemptId, Long> leastVersions = new HashMap<>();

  public FreshReadMonitor(Map<Bytes, VersionedValue> opening) {
    this.opening = Map.copyOf(opening);
  }

  @Override
  public void observe(Event event) {
    commitObserver.observe(event);
    switch (event) {
      case Event.Delivered(
              var _,
              Shard.Read(var attemptId, Subtransaction(var _, List<Op> ops), var _))
          when !ops.isEmpty() && ops.getFirst() instanceof Op.Version(Bytes key) ->
          leastVersions.computeIfAbsent(attemptId, _ -> leastVersion(key));
      case Event.Sent(var _, Shard.Voted(var attemptId, int _, Vote.Yes(var results), _), var _)
          when leastVersions.containsKey(attemptId) ->
          Require.that(
              ((OpResult.Count) results.getFirst()).number() >= leastVersions.get(attemptId),
              "a read shows every acknowledged write");
      default -> {}
    }
  }

  private long leastVersion(Bytes key) {
    long adds =
        commitObserver.parts().stream()
            .flatMap(subtransaction -> subtransaction.ops().stream())
            .filter(op -> op.key().equals(key))
            .filter(op -> op instanceof Op.Add || op instanceof Op.Increment)
            .count();
    return opening.getOrDefault(key, VersionedValue.ABSENT).version() + adds;
  }
}
