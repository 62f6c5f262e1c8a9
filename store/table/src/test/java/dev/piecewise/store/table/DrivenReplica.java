package dev.piecewise.store.table;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.table.Table;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * One replica that a test steps by hand, at sizes that no search could reach. Syncs are instant.
 */
final class DrivenReplica implements Context, Disk {
  private final int node;
  private final TableSettings settings;
  private TableReplica replica;
  private final NavigableMap<Bytes, Object> rows = new TreeMap<>();
  private final List<Object> sent = new ArrayList<>();
  private final Queue<Object> synced = new ArrayDeque<>();

  private final Set<Bytes> coldKeys = new HashSet<>();
  private int rowsScanned;
  private long unsavedShare = Long.MAX_VALUE;

  DrivenReplica(int node, TableSettings settings) {
    this.node = node;
    this.settings = settings;
    restart();
  }

  void restart() {
    replica = new TableReplica(settings);
    replica.start(this);
    sent.clear();
  }

  /** Delivers a message, and returns what the replica sent. */
  List<Object> receive(Object message) {
    replica.receive(message, this);
    return settle();
  }

  List<Object> remind(Object reminder) {
    replica.remind(reminder, this);
    return settle();
  }

  List<Object> apply(Disk.Change... changes) {
    return receive(new Log.Apply(replica.status().applied() + 1, new TableBatch(List.of(changes))));
  }

  TableReplica.Status status() {
    return replica.status();
  }

  NavigableMap<Bytes, Object> rows() {
    return rows;
  }

  int rowsScanned() {
    return rowsScanned;
  }

  void shareUnsavedBytes(long share) {
    unsavedShare = share;
  }

  @Override
  public long evenShareOf(String pool) {
    return pool.equals(TableReplica.UNSAVED) ? unsavedShare : Long.MAX_VALUE;
  }

  private List<Object> settle() {
    while (!synced.isEmpty()) {
      replica.remind(synced.remove(), this);
    }
    List<Object> result = List.copyOf(sent);
    sent.clear();
    return result;
  }

  void makeCold(Bytes key) {
    coldKeys.add(key);
  }

  @Override
  public boolean prefetch(List<Bytes> keys, Object reminder) {
    return keys.stream().anyMatch(coldKeys::contains);
  }

  /** A scan that begins at a cold key is put off. */
  @Override
  public boolean tryToScanWhile(Bytes from, Bytes to, Predicate<Row> wantsMore, Object reminder) {
    return !coldKeys.contains(from) && Disk.super.tryToScanWhile(from, to, wantsMore, reminder);
  }

  @Override
  public Object get(Bytes key) {
    return rows.get(key);
  }

  @Override
  public List<Row> scan(Bytes from, Bytes to, int limit) {
    List<Row> found =
        rows.subMap(from, to).entrySet().stream()
            .limit(limit)
            .map(entry -> new Row(entry.getKey(), entry.getValue()))
            .toList();
    rowsScanned += found.size();
    return found;
  }

  @Override
  public void write(List<? extends Change> changes) {
    for (Change change : changes) {
      switch (change) {
        case Put(var key, var value) -> rows.put(key, value);
        case Delete(var key) -> rows.remove(key);
        case DeleteRange(var from, var to) -> rows.subMap(from, to).clear();
      }
    }
  }

  @Override
  public void sync(Object reminder) {
    synced.add(reminder);
  }

  @Override
  public Ref<?> self() {
    return Table.REPLICA.at(node);
  }

  @Override
  public <M> void send(Ref<M> to, M message) {
    sent.add(message);
  }

  @Override
  public Disk disk() {
    return this;
  }

  @Override
  public void setTimer(Object reminder, Duration earliest, Duration latest) {}

  @Override
  public void cancel(Object reminder) {}

  @Override
  public void mark(String name) {}

  @Override
  public <M> Ref<M> create(Interface<M> face) {
    throw new UnsupportedOperationException();
  }

  @Override
  public <M> Ref<M> create(Interface<M> face, String name) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void stop() {
    throw new UnsupportedOperationException();
  }

  @Override
  public void onSuspicion(int other, Object reminder) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void soon(Object reminder) {
    throw new UnsupportedOperationException();
  }

  @Override
  public int choose(int bound) {
    throw new UnsupportedOperationException();
  }

  @Override
  public long incarnation() {
    return 1;
  }

  @Override
  public long clockMillis() {
    throw new UnsupportedOperationException();
  }
}
