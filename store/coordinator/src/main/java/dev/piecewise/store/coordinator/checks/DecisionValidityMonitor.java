package dev.piecewise.store.coordinator.checks;

import dev.piecewise.checker.Event;
import dev.piecewise.checker.Monitor;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.log.LogDependency;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.PeerShard.VoteKind;
import dev.piecewise.store.contracts.shard.Shard;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * What coordinators promise to shards, and what the shards' own checks assume of them: a name is
 * used for one attempt only, and a decision follows from the votes that were heard. Only an attempt
 * that cannot write may be aborted sooner. One that may write has the positions of those votes.
 */
public final class DecisionValidityMonitor implements Monitor {
  private record PartName(AttemptId attempt, int slot) {}

  /** The first prepare of each attempt. */
  private final Map<AttemptId, Shard.Prepare> attempts = new HashMap<>();

  private final Set<AttemptId> writing = new HashSet<>();
  private final Set<AttemptId> awaitingFunds = new HashSet<>();
  private final Map<PartName, VoteKind> heard = new HashMap<>();

  /** That of the first copy of each vote that was heard. */
  private final Map<PartName, LogDependency> positions = new HashMap<>();

  @Override
  public void observe(Event event) {
    if (event instanceof Event.Sent(_, Shard.Prepare prepare, _)) {
      Shard.Prepare first = attempts.computeIfAbsent(prepare.attempt(), _ -> prepare);
      Require.that(
          first.client().equals(prepare.client()) && first.slots().equals(prepare.slots()),
          "no two attempts share a name");
      if (prepare.part().mayWrite()) {
        writing.add(prepare.attempt());
      }
    } else if (event instanceof Event.Sent(_, Shard.AwaitFunds funds, _)) {
      awaitingFunds.add(funds.debit().attempt());
    } else if (event instanceof Event.Sent(_, Shard.Decide decide, _)
        && awaitingFunds.contains(decide.attempt())) {
      Require.that(!decide.commit(), "a wait for funds is only ever aborted");
    } else if (event instanceof Event.Delivered(_, Shard.Voted voted)) {
      heard.put(new PartName(voted.attempt(), voted.slot()), VoteKind.of(voted.vote()));
      positions.putIfAbsent(new PartName(voted.attempt(), voted.slot()), voted.position());
    } else if (event
        instanceof
        Event.Sent(_, Shard.Decide(AttemptId attemptId, boolean commit, var dependencies), _)) {
      Require.that(
          !writing.contains(attemptId)
              || attempts.get(attemptId).slots().stream()
                  .map(slot -> positions.get(new PartName(attemptId, slot)))
                  .filter(Objects::nonNull)
                  .allMatch(dependencies::contains),
          "a decision that may write has the position of each vote that was heard");
      List<VoteKind> stances =
          attempts.get(attemptId).slots().stream()
              .map(slot -> heard.get(new PartName(attemptId, slot)))
              .toList();
      if (!commit && (!writing.contains(attemptId) || stances.contains(VoteKind.DECLINED))) {
        return;
      }
      Require.that(
          stances.contains(VoteKind.NO) || stances.stream().allMatch(Objects::nonNull),
          "a decision waits for a no, or for every vote");
      Require.that(
          commit == stances.stream().allMatch(VoteKind.YES::equals),
          "an attempt commits exactly if every vote is yes");
    }
  }
}
