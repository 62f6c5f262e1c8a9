package dev.piecewise.store.replication;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Disk;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.log.LogDependency;
import dev.piecewise.store.contracts.log.LogExtent;
import dev.piecewise.store.contracts.log.PositionsByShard;
import java.util.List;
import java.util.TreeSet;
import java.util.function.LongFunction;

/**
 * The latest {@link LogDependency} of each shard in a log.
 *
 * <p>What an overwritten entry depended on may be of an abandoned history. Another leader's mark
 * follows any overwriting, so each mark restates all that its log depends on.
 *
 * <p>A start reads them from the last mark and the commands after it. To bound that, they are also
 * stored now and then, as a checkpoint under the index of the last command.
 */
final class LogDependencies {
  /** Format 7 kept a row for each shard under this prefix too. Those are only ever deleted. */
  private static final Bytes ROWS = Bytes.of("q");

  private static final Bytes CHECKPOINT = Bytes.of("qc");
  private static final Bytes END = Bytes.of("r");
  private static final int CHECKPOINT_AFTER_BYTES = 1 << 20;

  private final PositionsByShard latest = new PositionsByShard();

  /** The size of the commands that a start would have to read. */
  private long unstoredBytes;

  /** The shards that have shown, since it was last in doubt, that they hold their latest. */
  private final TreeSet<Integer> corroborated = new TreeSet<>();

  /** Whether the owner knows of all the others. */
  private boolean asked;

  /** Reads those of a log that has this last mark, and then commands up to an index. */
  LogDependencies(
      RaftEntry.Configuration mark, long last, LongFunction<RaftEntry> commands, Disk disk) {
    long index = mark.index();
    List<LogDependency> stored = mark.dependencies();
    for (Disk.Row row : disk.scan(checkpointAt(index + 1), END, 1)) {
      index = row.key().longAt(CHECKPOINT.length());
      stored = ((List<?>) row.value()).stream().map(it -> (LogDependency) it).toList();
    }
    add(stored);
    while (index < last) {
      note(commands.apply(++index));
    }
  }

  List<LogDependency> all() {
    return List.copyOf(latest.values());
  }

  boolean areCorroborated() {
    return uncorroborated().isEmpty();
  }

  List<LogDependency> uncorroborated() {
    return all().stream().filter(it -> !corroborated.contains(it.shard())).toList();
  }

  /** The shards of those logs that have lost what this one depends on. */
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

  void append(long index, RaftEntry raftEntry, List<Disk.Change> changes) {
    note(raftEntry);
    if (unstoredBytes >= CHECKPOINT_AFTER_BYTES) {
      unstoredBytes = 0;
      changes.add(erasure());
      changes.add(new Disk.Put(checkpointAt(index), all()));
    }
  }

  /** Belongs in any write that drops the log's last entries. */
  static Disk.Change erasure() {
    return new Disk.DeleteRange(ROWS, END);
  }

  private void note(RaftEntry raftEntry) {
    unstoredBytes += raftEntry.sizeBytes();
    if (raftEntry instanceof RaftEntry.Command(Log.HasDependencies command)) {
      add(command.dependencies());
    } else if (raftEntry instanceof RaftEntry.Configuration mark) {
      unstoredBytes = 0;
      if (!mark.dependencies().equals(all())) {
        latest.clear();
        corroborated.clear();
        add(mark.dependencies());
      }
    }
  }

  private void add(List<LogDependency> dependencies) {
    for (int i = 0; i < dependencies.size(); i++) {
      latest.merge(dependencies.get(i));
      if (!corroborated.isEmpty()) {
        corroborated.remove(dependencies.get(i).shard());
      }
      asked = false;
    }
  }

  private static Bytes checkpointAt(long index) {
    return CHECKPOINT.concat(Bytes.ofLong(index));
  }
}
