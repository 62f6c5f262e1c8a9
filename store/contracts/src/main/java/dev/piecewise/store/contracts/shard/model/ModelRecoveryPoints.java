package dev.piecewise.store.contracts.shard.model;

import dev.piecewise.machine.Actions;
import dev.piecewise.machine.ModelContext;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.log.LogDependency;
import dev.piecewise.store.contracts.shard.RecoveryPointCheck;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * A modelled lineage's side of the {@link RecoveryPointCheck}. Its logs never lose a command, so
 * each shard keeps one recovery point, and the lineage needs no answer to act on a position.
 */
final class ModelRecoveryPoints {
  private record Asker(Ref<RecoveryPointCheck.ToFetcher> fetcher, int shard) {}

  private record Asked(RecoveryPointCheck.Question question, boolean owed) {}

  /** By the text of the asker, with its latest question. */
  private final SortedMap<String, Asker> askers = new TreeMap<>();

  private final Map<Asker, Asked> latest = new HashMap<>();

  /** Whether it may put questions. Only other shards see them, and a model of one ignores them. */
  boolean asks;

  void take(RecoveryPointCheck.Question question, int shard) {
    var asker = new Asker(question.fetcher(), shard);
    askers.put(answering(question.fetcher(), shard), asker);
    latest.put(asker, new Asked(question, true));
  }

  void offer(Actions actions, SplitLineage splitLineage) {
    for (String name : actions.among(String.class, askers.keySet())) {
      Asker asker = askers.get(name);
      FairnessActions.willIf(
          latest.get(asker).owed(), actions, name, it -> answer(asker, splitLineage, it));
    }
    if (asks) {
      actions.mishap("ask for a recovery point", it -> ask(splitLineage, it));
    }
  }

  static String answering(Ref<?> fetcher, int shard) {
    return "tell " + fetcher + " the recovery point of shard " + shard;
  }

  private void answer(Asker asker, SplitLineage splitLineage, ModelContext context) {
    RecoveryPointCheck.Question question = latest.get(asker).question();
    latest.put(asker, new Asked(question, false));
    splitLineage.sendRemotely(
        asker.fetcher(),
        new RecoveryPointCheck.Answer(
            question.incarnation(), question.number(), LogDependency.startOf(asker.shard())),
        context);
  }

  private static void ask(SplitLineage splitLineage, ModelContext context) {
    ModelRoutes routes = splitLineage.modelRoutes;
    int own = context.choose(splitLineage.members());
    int other = context.choose(routes.shards());
    if (own != other) {
      Ref<RecoveryPointCheck.ToFetcher> fetcher =
          routes.replica(own, context).as(RecoveryPointCheck.FETCHER);
      splitLineage.sendRemotely(
          routes.replica(other, context).as(RecoveryPointCheck.SHARD),
          new RecoveryPointCheck.Question(0, 0, fetcher),
          context);
    }
  }
}
