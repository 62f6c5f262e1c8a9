package dev.piecewise.store.coordinator.checks;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Outage;
import dev.piecewise.checker.Search;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.contracts.store.model.AnyStoreClient;

/** A coordinator answers every request, if only by a refusal, though a shard stays silent. */
final class SilentShardCheck {
  private SilentShardCheck() {}

  static Check check() {
    CoordinatorScenario scenario = CoordinatorScenario.large(CoordinatorWorkload.anything());
    Check check =
        scenario
            .safety("progress.silent-shard")
            .patience(10_000)
            .reachesMark("answered TryAgain", "answered Committed")
            .search(Search.deep(Bounds.standard().duplicates(4).mishaps(4), 400, 60));
    for (ShardMap.Owner shard : scenario.map().owners()) {
      check =
          check.finishesDespite(
              shard.nodes().stream().map(Outage::stoppedNode).reduce(Outage.NONE, Outage::and),
              "every request is answered while shard " + shard.shard() + " is silent",
              view -> view.all(AnyStoreClient.class).stream().allMatch(it -> it.unanswered() == 0));
    }
    return check;
  }
}
