package dev.piecewise.store.contracts.shard.model;

import dev.piecewise.checker.Event;
import dev.piecewise.checker.Monitor;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.PeerShard;
import dev.piecewise.store.contracts.shard.PeerShard.VoteKind;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Vote;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Whoever asks about a part, and whichever replica answers, the vote is the same. So no two nodes
 * decide an attempt differently.
 */
public final class VoteAgreementMonitor implements Monitor {
  private final Set<AttemptId> reads = new HashSet<>();
  private final Map<SubtransactionId, VoteKind> stances = new HashMap<>();
  private final Map<SubtransactionId, Vote> votes = new HashMap<>();

  @Override
  public void observe(Event event) {
    switch (event) {
      case Event.Delivered(var _, Shard.Read read) -> reads.add(read.attempt());
      case Event.Delivered(var _, Shard.JointRead(var read, _)) -> reads.add(read.attempt());
      case Event.Delivered(var _, Shard.AwaitFunds(var read, _, _)) -> reads.add(read.attempt());
      case Event.Delivered(var _, Shard.Expire(var lookup)) -> reads.add(lookup.attempt());
      case Event.Sent(var _, Shard.Voted(var attemptId, int slot, var vote, _), var _)
          when !reads.contains(attemptId) -> {
        said(stances, new SubtransactionId(attemptId, slot), VoteKind.of(vote));
        if (!(vote instanceof Vote.Refused)) {
          said(votes, new SubtransactionId(attemptId, slot), vote);
        }
      }
      case Event.Sent(
              var _,
              PeerShard.VoteReport(var attemptId, int slot, var voteKind, _),
              var _) ->
          said(stances, new SubtransactionId(attemptId, slot), voteKind);
      default -> {}
    }
  }

  private static <T> void said(Map<SubtransactionId, T> record, SubtransactionId part, T word) {
    Require.that(word.equals(record.computeIfAbsent(part, _ -> word)), "a vote never changes");
  }
}
