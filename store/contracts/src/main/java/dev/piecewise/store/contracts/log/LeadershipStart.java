package dev.piecewise.store.contracts.log;

import java.util.List;

/**
 * The state of a log as a leadership begins.
 *
 * @param position the leader's proposal number {@code n} commits {@code n} commands {@linkplain
 *     LogDependency#after after} this
 * @param dependencies the latest position in each other log on which this one depends
 * @param forcedAt the index of its last forced restart, or 0 if it remembers none
 */
public record LeadershipStart(
    LogDependency position, List<LogDependency> dependencies, long forcedAt) {
  public LeadershipStart {
    dependencies = List.copyOf(dependencies);
  }

  /** That of a log which depends on nothing, and was never forced to restart. */
  public LeadershipStart(LogDependency position) {
    this(position, List.of(), 0);
  }
}
