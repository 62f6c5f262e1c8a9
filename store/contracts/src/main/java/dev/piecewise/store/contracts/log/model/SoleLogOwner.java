package dev.piecewise.store.contracts.log.model;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Machine;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.log.LogDependency;
import dev.piecewise.store.contracts.log.LogExtent;
import java.util.List;

/**
 * The owner of a replica whose log is in a topology for good, and on whose lost commands no other
 * log depends. That is so while one disk at most is damaged.
 */
public class SoleLogOwner implements Machine<Log.ToOwner> {
  /** What it tells each replica after a start. */
  public static final Log.ListedInTopology LISTING = new Log.ListedInTopology(0, List.of());

  /**
   * One that also lists its replica, for a client that does not do so as {@link AnyLogClient} does.
   */
  static final class Listing extends SoleLogOwner {
    @Override
    public void start(Context context) {
      context.send(context.self(Log.REPLICA), LISTING);
    }
  }

  @Override
  public void receive(Log.ToOwner message, Context context) {
    answer(message, context);
  }

  public static void answer(Log.ToOwner message, Context context) {
    switch (message) {
      case Log.RollbackCheckNeeded(LogExtent extent) ->
          context.send(context.self(Log.REPLICA), new Log.RollbackCheckResult(extent.end(), false));
      case Log.DependenciesUnverified(List<LogDependency> dependencies) ->
          context.send(context.self(Log.REPLICA), new Log.DependenciesVerified(dependencies));
      default -> {}
    }
  }
}
