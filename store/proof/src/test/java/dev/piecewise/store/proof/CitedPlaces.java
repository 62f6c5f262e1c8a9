package dev.piecewise.store.proof;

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
import dev.piecewise.store.participant.RowKeys;
import dev.piecewise.store.participant.SplitTransfer;
import dev.piecewise.store.replication.Replica;
import dev.piecewise.store.replication.ReplicaStatus;
import dev.piecewise.store.table.TableBatch;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Holds each citation, as it is sent, against what the cited log has had applied. */
final class CitedPlaces implements Monitor {
  private record Row(int shard, Bytes key) {}

  /** For each shard, how many commands are committed. */
  private final Map<Integer, Long> committed = new HashMap<>();

  /** The position at which each row was first written. */
  private final Map<Row, Long> written = new HashMap<>();

  /** Reads are answered with votes too, but log none. */
  private final Set<AttemptId> prepared = new HashSet<>();

  private final Map<Integer, LogDependency> latest = new HashMap<>();
  private final Set<String> carriers = new HashSet<>();

  boolean hasSeenOneIn(Class<?> carrier) {
    return carriers.contains(carrier.getSimpleName());
  }

  /** A leader of the cited term has the cited origin, as has every later one. */
  static boolean leadersHaveTheOrigins(View view) {
    return view.only(CitedPlaces.class).latest.values().stream()
        .allMatch(
            place ->
                replicasOf(place.shard(), view).stream()
                    .filter(it -> it.leading() && it.term() >= place.term())
                    .allMatch(it -> hasOriginOf(place, it)));
  }

  /** A crash may hide the replicas that have reached it. */
  static boolean termsHaveBegun(View view) {
    return view.crashes() > 0
        || view.only(CitedPlaces.class).latest.values().stream()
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
      case Shard.VotedWithPosition(var voted, var place) -> {
        cited(message, List.of(place));
        if (voted.vote() instanceof Vote.Yes && prepared.contains(voted.attempt())) {
          requireVote(voted.attempt(), place);
        }
      }
      case PeerShard.VoteReportWithPosition(var voteReport, var place) -> {
        cited(message, List.of(place));
        if (voteReport.stance() == PeerShard.VoteKind.YES) {
          requireVote(voteReport.attempt(), place);
        }
      }
      case Shard.DecideWithDependencies decide -> cited(message, decide.cited());
      case SplitTransfer.WithDependencies handover -> cited(message, handover.cited());
      case Log.Propose(_, TableBatch tableBatch) -> cited(tableBatch, tableBatch.cited());
      default -> {}
    }
  }

  private void applied(int shard, long position, TableBatch tableBatch) {
    committed.merge(shard, position, Math::max);
    for (Disk.Change change : tableBatch.changes()) {
      if (change instanceof Disk.Put(Bytes key, _)) {
        written.merge(new Row(shard, key), position, Math::min);
      }
    }
  }

  private void cited(Object carrier, List<LogDependency> places) {
    for (LogDependency place : places) {
      Require.that(
          place.position() <= committed.getOrDefault(place.shard(), 0L),
          "a cited place is committed");
      latest.merge(place.shard(), place, LogDependency::orLater);
      carriers.add(carrier.getClass().getSimpleName());
    }
  }

  private void requireVote(AttemptId attemptId, LogDependency place) {
    Long position = written.get(new Row(place.shard(), RowKeys.vote(attemptId)));
    Require.that(
        position != null && position <= place.position(), "a yes is logged by the place it cites");
  }
}
