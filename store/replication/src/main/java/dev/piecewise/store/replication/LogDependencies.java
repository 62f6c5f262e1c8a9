package dev.piecewise.store.replication;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Disk;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.log.LogDependency;
import dev.piecewise.store.contracts.log.LogExtent;
import java.util.List;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The latest {@link LogDependency} of each shard in a log, stored with the entries that make it.
 *
 * <p>What an overwritten entry cited may be of an abandoned history. Another leader's mark follows
 * any overwriting, so each mark restates all that its log cites.
 */
final class LogDependencies {
  private static final Bytes ROWS = Bytes.of("q");
  private static final Bytes END = Bytes.of("r");

  private final TreeMap<Integer, LogDependency> latest = new TreeMap<>();

  /** The shards that have shown, since it was last in doubt, that they hold their latest. */
  private final TreeSet<Integer> corroborated = new TreeSet<>();

  /** Whether the owner knows of all the others. */
  private boolean asked;

  LogDependencies(Disk disk) {
    for (var row : disk.scan(ROWS, END, Integer.MAX_VALUE)) {
      var logDependency = (LogDependency) row.value();
      latest.put(logDependency.shard(), logDependency);
    }
  }

  List<LogDependency> all() {
    return List.copyOf(latest.values());
  }

  boolean areCorroborated() {
    return corroborated.size() == latest.size();
  }

  List<LogDependency> uncorroborated() {
    return latest.values().stream().filter(it -> !corroborated.contains(it.shard())).toList();
  }

  /** The shards of those logs that have lost what this one cites. */
  List<Integer> missingFrom(List<LogExtent> ends) {
    return ends.stream()
        .filter(end -> latest.containsKey(end.shard()) && end.lacks(latest.get(end.shard())))
        .map(LogExtent::shard)
        .toList();
  }

  void doubt() {
    corroborated.clear();
    asked = false;
  }

  void askOnce(Context context) {
    if (!asked) {
      asked = true;
      context.send(context.self(Log.OWNER), new Log.DependenciesUnverified(uncorroborated()));
    }
  }

  void corroborate(List<LogDependency> held) {
    held.stream()
        .filter(it -> it.equals(latest.get(it.shard())))
        .forEach(it -> corroborated.add(it.shard()));
  }

  void append(RaftEntry raftEntry, List<Disk.Change> changes) {
    if (raftEntry instanceof RaftEntry.Command(Log.HasDependencies command)) {
      add(command.cited(), changes);
    } else if (raftEntry instanceof RaftEntry.Configuration configuration
        && !configuration.cited().equals(all())) {
      clear(changes);
      add(configuration.cited(), changes);
    }
  }

  void clear(List<Disk.Change> changes) {
    if (!latest.isEmpty()) {
      latest.clear();
      corroborated.clear();
      changes.add(new Disk.DeleteRange(ROWS, END));
    }
  }

  private void add(List<LogDependency> cited, List<Disk.Change> changes) {
    for (LogDependency logDependency : cited) {
      LogDependency later =
          latest.merge(logDependency.shard(), logDependency, LogDependency::orLater);
      corroborated.remove(logDependency.shard());
      asked = false;
      changes.add(new Disk.Put(ROWS.concat(Bytes.ofLong(later.shard())), later));
    }
  }
}
