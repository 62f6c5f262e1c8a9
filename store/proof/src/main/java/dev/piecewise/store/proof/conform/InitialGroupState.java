package dev.piecewise.store.proof.conform;

import dev.piecewise.checker.conform.RecordingPartition;
import dev.piecewise.checker.conform.ValidationInconclusive;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.SpillableMap;
import dev.piecewise.runtime.codec.Codec;
import dev.piecewise.runtime.record.RecordKind;
import dev.piecewise.runtime.record.RecordedAction;
import dev.piecewise.runtime.record.Recording;
import dev.piecewise.runtime.record.RecordingGap;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.table.Table;
import dev.piecewise.store.table.TableBatch;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/**
 * Where a group stands at the start of a recording. Its replicas' tables are at different points,
 * and nobody knows yet which of their logs' last commands will commit. The first leadership that
 * proves itself settles that, before anything new can be written.
 */
final class InitialGroupState {
  private static final Bytes LEAST_SUFFIX = Bytes.wrap(new byte[1]);
  private static final long UNKNOWN = -1;

  /** The nodes that ran a replica before that leadership. */
  final Set<Integer> nodes = new TreeSet<>();

  private final String group;
  private final Recording recording;
  private final Codec codec;
  private final RecordingPartition.Storage storage;
  private final SpillableMap<Long, Bytes> commands;

  /** By node: the position of the table whose rows were recorded, and of the table now. */
  private final Map<Integer, Long> copiedAt = new HashMap<>();

  private final Map<Integer, Long> applied = new HashMap<>();
  private final Map<Integer, Long> ledFrom = new HashMap<>();
  private long length = UNKNOWN;

  private InitialGroupState(
      String group, Recording recording, Codec codec, RecordingPartition.Storage storage) {
    this.group = group;
    this.recording = recording;
    this.codec = codec;
    this.storage = storage;
    commands = storage.create();
  }

  /** Reads only as far as the last of these groups' first leaderships. */
  static Map<String, InitialGroupState> of(
      Collection<String> groups,
      Recording recording,
      Codec codec,
      RecordingPartition.Storage storage)
      throws IOException {
    var all = new HashMap<String, InitialGroupState>();
    groups.forEach(
        group -> all.put(group, new InitialGroupState(group, recording, codec, storage)));
    var waiting = new HashSet<>(groups);
    try {
      recording.read(
          all::containsKey,
          next -> {
            if (waiting.contains(next.subject()) && all.get(next.subject()).endsWith(next)) {
              waiting.remove(next.subject());
            }
            return !waiting.isEmpty();
          });
    } catch (RecordingGap _) {
      // The check itself will come to it.
    }
    return all;
  }

  private boolean endsWith(RecordedAction next) {
    int node = next.machine().node();
    if (next.kind() == RecordKind.STARTED) {
      nodes.add(node);
    }
    switch (next.message()) {
      case Log.Open(long position, _) -> {
        copiedAt.putIfAbsent(node, position);
        applied.put(node, position);
      }
      case Log.Apply(long position, Object command) -> {
        applied.put(node, position);
        commands.put(position, Bytes.wrap(codec.encode(command)));
        storage.tidy(next.bytes());
      }
      case Log.BecameLeader _ -> ledFrom.put(node, applied.get(node));
      case Log.LeadershipConfirmed _ -> length = ledFrom.get(node);
      case null, default -> {}
    }
    return length != UNKNOWN;
  }

  /** How many commands the log had. */
  long length() {
    if (length == UNKNOWN) {
      throw new ValidationInconclusive("group " + group + " never has a leader in the recording");
    }
    return length;
  }

  /** Reads the table as of that length, in no order: one replica's copy, and the later commands. */
  void readRows(Consumer<Disk.Row> reader) {
    int source = bestSource();
    SpillableMap<Bytes, Disk.Change> later = storage.create();
    var cleared = new ArrayList<Disk.DeleteRange>();
    for (long position = copiedAt.get(source) + 1; position <= length; position++) {
      byte[] command = commands.get(position).unwrap();
      ((TableBatch) codec.decode(command)).changes().forEach(it -> overlay(it, later, cleared));
      storage.tidy(command.length);
    }
    try {
      recording.readStartingRows(
          Table.REPLICA.at(source, group),
          row -> {
            if (later.get(row.key()) == null
                && cleared.stream().noneMatch(it -> has(it, row.key()))) {
              pass(row, reader);
            }
          });
    } catch (RecordingGap recordingGap) {
      throw new ValidationInconclusive(recordingGap.getMessage());
    }
    for (Bytes key = later.ceiling(Bytes.EMPTY); key != null; key = after(key, later)) {
      if (later.get(key) instanceof Disk.Put put) {
        pass(new Disk.Row(key, put.value()), reader);
      }
    }
  }

  private void pass(Disk.Row row, Consumer<Disk.Row> reader) {
    reader.accept(row);
    storage.tidy(row.value() instanceof Table.Sized sized ? sized.approximateBytes() : 0);
  }

  private int bestSource() {
    long end = length();
    return copiedAt.keySet().stream()
        .filter(node -> recording.hasStartingRows(Table.REPLICA.at(node, group)))
        .max(Comparator.comparing(copiedAt::get))
        .filter(node -> LongStream.rangeClosed(copiedAt.get(node) + 1, end).allMatch(this::knows))
        .orElseThrow(
            () ->
                new ValidationInconclusive("the starting rows of group " + group + " are missing"));
  }

  private boolean knows(long position) {
    storage.tidy(0);
    return commands.get(position) != null;
  }

  private static void overlay(
      Disk.Change change, SpillableMap<Bytes, Disk.Change> later, List<Disk.DeleteRange> cleared) {
    switch (change) {
      case Disk.Put put -> later.put(put.key(), put);
      case Disk.Delete delete -> later.put(delete.key(), delete);
      case Disk.DeleteRange range -> {
        cleared.add(range);
        for (Bytes key = later.ceiling(range.from()); has(range, key); key = after(key, later)) {
          later.remove(key);
        }
      }
    }
  }

  private static boolean has(Disk.DeleteRange range, Bytes key) {
    return key != null && key.compareTo(range.from()) >= 0 && key.compareTo(range.to()) < 0;
  }

  private static Bytes after(Bytes key, SpillableMap<Bytes, ?> spillableMap) {
    return spillableMap.ceiling(key.concat(LEAST_SUFFIX));
  }
}
