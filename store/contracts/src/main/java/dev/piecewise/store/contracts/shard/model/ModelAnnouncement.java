package dev.piecewise.store.contracts.shard.model;

import dev.piecewise.machine.Actions;
import dev.piecewise.machine.ModelContext;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.log.LogDependency;
import dev.piecewise.store.contracts.shard.PeerShard.VoteKind;
import dev.piecewise.store.contracts.shard.PeerShard.VoteReport;
import dev.piecewise.store.contracts.shard.Shard;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** The votes from which a part of a wide attempt may tell the others the decision. */
final class ModelAnnouncement {
  private final SortedMap<Integer, VoteKind> votes = new TreeMap<>();

  /** For each slot, the shards that have told its vote. After a split there may be several. */
  private final SortedMap<Integer, SortedSet<Integer>> tellers = new TreeMap<>();

  void hear(VoteReport report) {
    votes.put(report.slot(), report.stance());
    tellers.computeIfAbsent(report.slot(), _ -> new TreeSet<>()).add(report.position().shard());
  }

  void offer(Actions actions, ModelVote own, SplitLineage lineage) {
    List<Integer> others = own.prepare.slots().stream().filter(it -> it != own.slot).toList();
    List<Integer> refused = others.stream().filter(it -> votes.get(it) == VoteKind.NO).toList();
    if (!refused.isEmpty()) {
      List<Integer> shards =
          refused.stream().flatMap(it -> tellers.get(it).stream()).distinct().toList();
      actions.mishap(
          "announce the refusal of " + own.name(),
          context -> {
            Ref<Shard.Request> to = anyOwner(others, lineage, context);
            var position = LogDependency.startOf(context.choose(shards));
            lineage.send(to, new Shard.Decide(own.attemptId, false, List.of(position)), context);
          });
    } else if (votes.keySet().containsAll(others)) {
      actions.mishap(
          "announce the votes on " + own.name(),
          context ->
              lineage.send(
                  anyOwner(others, lineage, context), decision(own, lineage, context), context));
    }
  }

  private Shard.Decide decision(ModelVote own, SplitLineage lineage, ModelContext context) {
    boolean commit =
        VoteKind.of(own.vote) == VoteKind.YES && !votes.containsValue(VoteKind.DECLINED);
    var positions = new ArrayList<LogDependency>();
    for (int slot : new TreeSet<>(own.prepare.slots())) {
      positions.add(
          slot == own.slot
              ? lineage.anyPosition(slot, context)
              : LogDependency.startOf(context.choose(List.copyOf(tellers.get(slot)))));
    }
    return new Shard.Decide(own.attemptId, commit, positions);
  }

  private static Ref<Shard.Request> anyOwner(
      List<Integer> slots, SplitLineage lineage, ModelContext context) {
    return lineage.modelRoutes.anyOwner(slots, context).as(Shard.REPLICA);
  }
}
