package dev.piecewise.store.contracts.log;

import dev.piecewise.store.contracts.shard.SlotRange;
import java.util.List;

/**
 * The state of a log as a leadership begins.
 *
 * @param position the leader's proposal number {@code n} commits {@code n} commands {@linkplain
 *     LogDependency#after after} this
 * @param dependencies the latest position in each other log on which this one depends
 * @param forcedAt the index of its last forced restart, or 0 if it remembers none
 * @param unchecked see {@link Log.RollbackCheckResult#unchecked}
 */
public record LeadershipStart(
    LogDependency position,
    List<LogDependency> dependencies,
    long forcedAt,
    List<SlotRange> unchecked) {
  public LeadershipStart {
    dependencies = List.copyOf(dependencies);
    unchecked = List.copyOf(unchecked);
  }

  /** That of a log which has been compared with all others. */
  public LeadershipStart(LogDependency position, List<LogDependency> dependencies, long forcedAt) {
    this(position, dependencies, forcedAt, List.of());
  }

  /** That of a log which depends on nothing, and was never forced to restart. */
  public LeadershipStart(LogDependency position) {
    this(position, List.of(), 0);
  }
}
