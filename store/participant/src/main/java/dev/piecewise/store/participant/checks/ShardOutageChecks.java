package dev.piecewise.store.participant.checks;

import dev.piecewise.store.contracts.shard.model.AnyCoordinator;
import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import java.util.List;
import dev.piecewise.checker.Outage;
import dev.piecewise.checker.Search;
import dev.piecewise.store.contracts.store.ShardMap;
/** Shards finish their attempts, though one link stays cut. */
final class ShardOutageChecks {
  private ShardOutageChecks() {}

  static List<Check> all() {
    ShardScenario scenario = ShardScenario.of(ParticipantPieces.TIGHT, 2, 2).withUpkeep();
    var erratic = new AnyCoordinator.Habits(3, true, false, Integer.MAX_VALUE);
    Check check =
        scenario
            .allReal("participant.progress.cut-link", ShardWorkloads.CONTENTION, erratic)
            .patience(10_000)
            .reachesMark("asked in a leader's place")
            .search(Search.deep(Bounds.standard().mishaps(0).duplicates(4), 300, 150));
    List<ShardMap.Owner> shards = scenario.map().owners();
    for (int one : shards.getFirst().nodes()) {
      for (int other : shards.getLast().nodes()) {
        check =
            check.finishesDespite(
                Outage.cutLink(one, other),
                "no key stays locked while node %d cannot reach node %d".formatted(one, other),
                ShardStates::noKeyIsLocked);
      }
    }
    return List.of(check);
  }
}
