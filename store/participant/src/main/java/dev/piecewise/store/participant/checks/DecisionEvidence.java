package dev.piecewise.store.participant.checks;

import dev.piecewise.store.contracts.log.LogDependency;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.PeerShard;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Subtransaction;
import dev.piecewise.store.participant.ShardRow;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** What a participant has been told of attempts: its own parts, and why they may be decided. */
final class DecisionEvidence {
  private final Map<AttemptId, Set<Subtransaction>> parts = new HashMap<>();
  private final Map<AttemptId, Set<Shard.Decide>> decisions = new HashMap<>();
  private final Map<AttemptId, Set<PeerShard.VoteReport>> reports = new HashMap<>();

  void note(Object input) {
    switch (input) {
      case Shard.Prepare prepare -> add(parts, prepare.attempt(), prepare.part());
      case Shard.Decide decide -> add(decisions, decide.attempt(), decide);
      case PeerShard.VoteReport report -> add(reports, report.attempt(), report);
      case null, default -> {}
    }
  }

  private static <T> void add(Map<AttemptId, Set<T>> known, AttemptId attempt, T news) {
    known.computeIfAbsent(attempt, _ -> new LinkedHashSet<>()).add(news);
  }

  Stream<Subtransaction> partsOf(AttemptId attempt) {
    return about(parts, attempt);
  }

  /** Whether it has heard enough for a decision, from messages whose positions all pass a test. */
  boolean allows(ShardRow.Prepared held, boolean commit, Predicate<LogDependency> isImplied) {
    if (about(decisions, held.attempt())
        .anyMatch(it -> it.commit() == commit && it.dependencies().stream().allMatch(isImplied))) {
      return true;
    }
    List<PeerShard.VoteReport> heard =
        about(reports, held.attempt())
            .filter(it -> isImplied.test(it.position()))
            .filter(it -> !commit || it.stance() == PeerShard.VoteKind.YES)
            .toList();
    boolean complete =
        held.slots().stream()
            .allMatch(
                slot ->
                    slot == held.part().slot() || heard.stream().anyMatch(it -> it.slot() == slot));
    return commit
        ? complete
        : heard.stream()
            .anyMatch(
                it ->
                    it.stance() == PeerShard.VoteKind.NO
                        || (complete && it.stance() == PeerShard.VoteKind.DECLINED));
  }

  private static <T> Stream<T> about(Map<AttemptId, Set<T>> known, AttemptId attempt) {
    return known.containsKey(attempt) ? known.get(attempt).stream() : Stream.empty();
  }
}
