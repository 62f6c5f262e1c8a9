package dev.piecewise.store.participant.checks;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Machine;
import dev.piecewise.store.contracts.log.LogDependency;
import dev.piecewise.store.contracts.shard.RecoveryPointCheck;
import java.util.List;

/**
 * Knows every shard's recovery point without asking, since none changes while no disk is damaged.
 * Two real fetchers multiply the states of an exhaustive search by ten or more.
 */
public final class InstantFetcher implements Machine<RecoveryPointCheck.ToFetcher> {
  @Override
  public void receive(RecoveryPointCheck.ToFetcher message, Context context) {
    var request = (RecoveryPointCheck.Request) message;
    List<LogDependency> recoveryPoints =
        request.shards().stream().map(it -> LogDependency.startOf(it.shard())).toList();
    context.send(request.asker(), new RecoveryPointCheck.Verified(request.name(), recoveryPoints));
  }
}
