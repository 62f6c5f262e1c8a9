package dev.piecewise.store.proof.conform;

import dev.piecewise.checker.conform.RecordedStep;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Require;
import dev.piecewise.machine.SpillableMap;
import dev.piecewise.machine.SpillableMaps;
import dev.piecewise.store.contracts.log.LogDependency;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.PeerShard;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Vote;
import dev.piecewise.store.participant.StoredVote;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Holds the position in each vote to what its shard's log has committed, which the shard's model
 * cannot. It knows nothing of the commits from before the recording.
 */
final class VotePositions {
  /** By shard, the last position that is committed. */
  private final Map<Integer, Long> committed = new HashMap<>();

  /** For each attempt, by shard, the position at which its vote was first logged. */
  private final SpillableMap<AttemptId, SortedMap<Integer, Long>> logged;

  VotePositions(SpillableMaps spillableMaps) {
    logged = spillableMaps.create();
  }

  void notice(RecordedStep step) {
    switch (step.message()) {
      case CommitHint hint -> committed(hint);
      case Shard.Voted voted when step.isSend() -> require(voted.attempt(), voted.position(), step);
      case PeerShard.VoteReport report when step.isSend() ->
          require(report.attempt(), report.position(), step);
      case null, default -> {}
    }
  }

  private void committed(CommitHint hint) {
    committed.put(hint.group(), hint.position());
    for (Disk.Change change : hint.changes()) {
      if (change instanceof Disk.Put(Bytes row, Object value)) {
        // A refusal may be told from a seal, before it has a row.
        StoredVote.castIn(row, value)
            .filter(it -> !(it.vote() instanceof Vote.Refused))
            .ifPresent(it -> noteLogged(it.attempt(), hint));
      }
    }
  }

  private void noteLogged(AttemptId attempt, CommitHint hint) {
    if (logged.get(attempt) == null) {
      logged.put(attempt, new TreeMap<>());
    }
    logged.get(attempt).putIfAbsent(hint.group(), hint.position());
  }

  private void require(AttemptId attempt, LogDependency position, RecordedStep sent) {
    int shard = position.shard();
    Require.ofSender(
        sent.machine().name().equals(ReplicaGroup.nameOf(shard)),
        "a vote's position is in its sender's log");
    Require.ofSender(
        position.position() <= committed.getOrDefault(shard, Long.MAX_VALUE),
        "a vote's position is committed");
    SortedMap<Integer, Long> positions = logged.get(attempt);
    Require.ofSender(
        positions == null || positions.getOrDefault(shard, 0L) <= position.position(),
        "a vote is logged by its position");
  }
}
