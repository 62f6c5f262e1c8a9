package dev.piecewise.store.proof;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Event;
import dev.piecewise.checker.Monitor;
import dev.piecewise.checker.View;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.log.LogDependency;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.PeerShard;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Vote;
import dev.piecewise.store.participant.SplitTransfer;
import dev.piecewise.store.participant.StoredVote;
import dev.piecewise.store.replication.Replica;
import dev.piecewise.store.replication.ReplicaStatus;
import dev.piecewise.store.table.TableBatch;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Holds each position, as it is sent, to what its log has committed. No model can: they have no
 * logs.
 */
final class LogPositionMonitor implements Monitor {
  private record Cast(int shard, AttemptId attempt) {}

  /** For each shard, how many commands are committed. */
  private final Map<Integer, Long> committed = new HashMap<>();

  /** The position at which each vote was first logged. */
  private final Map<Cast, Long> written = new HashMap<>();

  /** Reads are answered with votes too, but log none. */
  private final Set<AttemptId> prepared = new HashSet<>();

  private final Map<Integer, LogDependency> latest = new HashMap<>();
  private final Set<String> carriers = new HashSet<>();

  /** Adds its rules to a check of the resharding cluster whose subject it watches. */
  static Check addTo(Check check) {
    Check judged =
        check
            .invariant(
                "leaders have the recovery points of their positions",
                LogPositionMonitor::leadersHaveTheRecoveryPoints)
            .invariant("the term of a position has begun", LogPositionMonitor::termsHaveBegun);
    for (Class<?> carrier :
        List.of(
            Shard.Voted.class,
            Shard.Decide.class,
            PeerShard.VoteReport.class,
            SplitTransfer.SplitChunk.class,
            SplitTransfer.ChunkAck.class,
            TableBatch.class)) {
      String name = carrier.getSimpleName();
      judged =
          judged.reaches(
              "a position in a " + name,
              view -> view.only(LogPositionMonitor.class).carriers.contains(name));
    }
    return judged;
  }

  /** A leader of a position's term has its recovery point, as has every later one. */
  static boolean leadersHaveTheRecoveryPoints(View view) {
    return view.only(LogPositionMonitor.class).latest.values().stream()
        .allMatch(
            place ->
                replicasOf(place.shard(), view).stream()
                    .filter(it -> it.leading() && it.term() >= place.term())
                    .allMatch(it -> hasOriginOf(place, it)));
  }

  /** A crash may hide the replicas that have reached it. */
  static boolean termsHaveBegun(View view) {
    return view.crashes() > 0
        || view.only(LogPositionMonitor.class).latest.values().stream()
            .allMatch(
                place ->
                    replicasOf(place.shard(), view).stream()
                        .anyMatch(it -> it.lastTerm() >= place.term()));
  }

  private static List<ReplicaStatus> replicasOf(int shard, View view) {
    return StoreScenario.started(view, ReplicaGroup.nameOf(shard), ReshardingChecks.SITES.nodes())
        .stream()
        .map(Replica::status)
        .toList();
  }

  private static boolean hasOriginOf(LogDependency place, ReplicaStatus replica) {
    return replica.history().origins().stream()
        .anyMatch(
            it -> it.index() == place.originIndex() && it.incarnation() == place.originName());
  }

  @Override
  public void observe(Event event) {
    if (!(event instanceof Event.Sent(var to, Object message, _))) {
      return;
    }
    switch (message) {
      case Log.Apply(long position, TableBatch tableBatch) ->
          applied(ReplicaGroup.idOf(to.name()), position, tableBatch);
      case Shard.Prepare prepare -> prepared.add(prepare.attempt());
      case Shard.Voted(var attemptId, _, var vote, var position) -> {
        seen(message, List.of(position));
        if (vote instanceof Vote.Yes && prepared.contains(attemptId)) {
          requireVote(attemptId, position);
        }
      }
      case PeerShard.VoteReport(var attemptId, _, var kind, var position) -> {
        seen(message, List.of(position));
        if (kind == PeerShard.VoteKind.YES) {
          requireVote(attemptId, position);
        }
      }
      case Shard.Decide decide -> seen(message, decide.dependencies());
      case SplitTransfer.SplitChunk chunk -> seen(message, chunk.dependencies());
      case SplitTransfer.ChunkAck ack -> seen(message, List.of(ack.position()));
      case Log.Propose(_, TableBatch tableBatch) -> seen(tableBatch, tableBatch.dependencies());
      default -> {}
    }
  }

  private void applied(int shard, long position, TableBatch tableBatch) {
    committed.merge(shard, position, Math::max);
    for (Disk.Change change : tableBatch.changes()) {
      if (change instanceof Disk.Put(Bytes key, Object value)) {
        for (StoredVote vote : StoredVote.in(key, value)) {
          written.merge(new Cast(shard, vote.attempt()), position, Math::min);
        }
      }
    }
  }

  private void seen(Object carrier, List<LogDependency> places) {
    for (LogDependency place : places) {
      Require.that(
          place.position() <= committed.getOrDefault(place.shard(), 0L),
          "a position that is sent is committed");
      latest.merge(place.shard(), place, LogDependency::orLater);
      carriers.add(carrier.getClass().getSimpleName());
    }
  }

  private void requireVote(AttemptId attemptId, LogDependency place) {
    Long position = written.get(new Cast(place.shard(), attemptId));
    Require.that(
        position != null && position <= place.position(), "a yes is logged by its position");
  }
}
