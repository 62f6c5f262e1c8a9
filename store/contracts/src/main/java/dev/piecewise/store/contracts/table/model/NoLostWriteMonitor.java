package dev.piecewise.store.contracts.table.model;

import dev.piecewise.checker.Event;
import dev.piecewise.checker.Monitor;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.table.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The latest leadership reads, under each key, what the last acknowledged write put there, or else
 * a write that was asked later. It watches one table.
 */
public final class NoLostWriteMonitor implements Monitor {
  private record WriteId(int node, long leadership, long number) {}

  /** A value, or null for none, with the write whose acknowledgement may still come, or null. */
  private record Version(Object value, WriteId writer) {}

  private static final Version ABSENT = new Version(null, null);

  /** What each key may hold, oldest first. */
  private final TreeMap<Bytes, List<Version>> versions = new TreeMap<>();

  private int latestNode = Table.NO_LEADER;
  private long latestLeadership;
  private final List<Table.Query> latestQueries = new ArrayList<>();

  public NoLostWriteMonitor(TableContents initial) {
    for (Disk.Row row : initial.rows()) {
      versions.put(row.key(), new ArrayList<>(List.of(new Version(row.value(), null))));
    }
  }

  @Override
  public void observe(Event event) {
    switch (event) {
      case Event.Delivered(var to, Table.Write write) -> asked(to.node(), write);
      case Event.Delivered(var to, Table.Query query)
          when isLatest(to.node(), query.leadership()) ->
          latestQueries.add(query);
      case Event.Sent(var to, Table.BecameLeader becameLeader, var _) ->
          began(to.node(), becameLeader.leadership());
      case Event.Sent(var to, Table.Written written, var _) ->
          acknowledged(new WriteId(to.node(), written.leadership(), written.number()));
      case Event.Sent(var to, Table.Rows rows, var _) when isLatest(to.node(), rows.leadership()) ->
          answered(latestQueries.removeFirst(), rows.rows());
      default -> {}
    }
  }

  private boolean isLatest(int node, long leadership) {
    return node == latestNode && leadership == latestLeadership;
  }

  private void began(int node, long leadership) {
    latestNode = node;
    latestLeadership = leadership;
    latestQueries.clear();
    // Leaderships are numbered afresh after a crash, so an old write must not answer to a new one's
    // id.
    for (List<Version> possible : versions.values()) {
      possible.replaceAll(
          each ->
              each.writer() != null && each.writer().node() == node
                  ? new Version(each.value(), null)
                  : each);
    }
  }

  private void asked(int node, Table.Write write) {
    var id = new WriteId(node, write.leadership(), write.number());
    for (Disk.Change change : write.changes()) {
      switch (change) {
        case Disk.Put(var key, var value) -> versionsOf(key).add(new Version(value, id));
        case Disk.Delete(var key) -> versionsOf(key).add(new Version(null, id));
        case Disk.DeleteRange(var from, var to) ->
            versions.subMap(from, to).values().forEach(each -> each.add(new Version(null, id)));
      }
    }
  }

  private void acknowledged(WriteId id) {
    for (List<Version> possible : versions.values()) {
      int last = possible.stream().map(Version::writer).toList().lastIndexOf(id);
      if (last >= 0) {
        possible.set(last, new Version(possible.get(last).value(), null));
        possible.subList(0, last).clear();
      }
    }
  }

  private void answered(Table.Query query, List<Disk.Row> rows) {
    var found = new TableContents(rows).values();
    for (Bytes key : query instanceof Table.Read read ? read.keys() : found.keySet()) {
      Require.that(
          versions.getOrDefault(key, List.of(ABSENT)).stream()
              .anyMatch(version -> Objects.equals(version.value(), found.get(key))),
          "the latest leadership reads nothing older than the last acknowledged write");
    }
  }

  private List<Version> versionsOf(Bytes key) {
    return versions.computeIfAbsent(key, _ -> new ArrayList<>(List.of(ABSENT)));
  }
}
