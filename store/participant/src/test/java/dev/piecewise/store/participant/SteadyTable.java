package dev.piecewise.store.participant;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Machine;
import dev.piecewise.store.contracts.table.Sizes;
import dev.piecewise.store.contracts.table.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A table that always leads, with a round trip of 1 ms to its followers and a sync of 2 ms. */
final class SteadyTable implements Machine<Object> {
  private static final Duration CONFIRMATION = Duration.ofMillis(1);
  private static final Duration COMMIT = Duration.ofMillis(3);

  final NavigableMap<Bytes, Object> rows;
  long writes;

  /** While set, it commits nothing. */
  boolean stalled;

  /** The weight of all the rows that have been read or scanned, and of the heaviest answer. */
  long bytesRead;

  long mostBytesInAnswer;

  SteadyTable(Map<Bytes, ?> rows) {
    this.rows = new TreeMap<>(rows);
  }

  @Override
  public void start(Context context) {
    reply(new Table.Lead(1), context);
  }

  @Override
  public void receive(Object request, Context context) {
    switch (request) {
      case Table.Write _ when stalled -> {}
      case Table.Write write -> context.setTimer(write, COMMIT);
      case Table.Confirm confirm -> context.setTimer(confirm, CONFIRMATION);
      case Table.Read read ->
          answer(read, read.keys().stream().filter(rows::containsKey).toList(), context);
      case Table.Scan scan -> {
        var keys = new ArrayList<Bytes>();
        long bytes = 0;
        for (var row : rows.subMap(scan.from(), scan.to()).entrySet()) {
          if (keys.size() == scan.limit() || bytes >= scan.bytes()) {
            break;
          }
          keys.add(row.getKey());
          bytes += Sizes.of(row.getKey(), row.getValue());
        }
        answer(scan, keys, context);
      }
      default -> throw new IllegalArgumentException(request.toString());
    }
  }

  @Override
  public void remind(Object request, Context context) {
    if (request instanceof Table.Write write) {
      writes++;
      write.changes().forEach(this::apply);
      reply(new Table.Written(1, write.number()), context);
    } else {
      reply(new Table.Confirmed(1, ((Table.Confirm) request).number()), context);
    }
  }

  private void apply(Disk.Change change) {
    switch (change) {
      case Disk.Put(Bytes key, Object value) -> rows.put(key, value);
      case Disk.Delete(Bytes key) -> rows.remove(key);
      case Disk.DeleteRange(Bytes from, Bytes to) -> rows.subMap(from, to).clear();
    }
  }

  private void answer(Table.Query query, List<Bytes> keys, Context context) {
    var found = keys.stream().map(key -> new Disk.Row(key, rows.get(key))).toList();
    long bytes = found.stream().mapToLong(row -> ((Stored) row.value()).approximateBytes()).sum();
    bytesRead += bytes;
    mostBytesInAnswer = Math.max(mostBytesInAnswer, bytes);
    reply(new Table.Rows(1, query.id(), found), context);
  }

  private static void reply(Table.Reply reply, Context context) {
    context.send(context.self(Table.CLIENT), reply);
  }
}
