package dev.piecewise.store.participant;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Disk;
import dev.piecewise.store.contracts.shard.Reconciliation.RaiseFence;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The ids that an operator has listed as uncertain, until this replica, as the leader, has put that
 * on record. They are on the replica's own disk, because a shard that is yet to be forced has no
 * log to write to, and no later {@code recover} could list them again. So are the fences that it
 * has been sent, which are few and stay.
 */
final class ListedIds {
  /** Reminds that some ids are durable. */
  record Stored() {}

  private static final Bytes FROM = Bytes.of("i");
  private static final Bytes TO = Bytes.of("j");

  private static final Bytes FENCES_FROM = Bytes.of("f");
  private static final Bytes FENCES_TO = Bytes.of("g");

  private final SortedMap<Bytes, RaiseFence> fences = new TreeMap<>();
  private final Set<Bytes> ids = new TreeSet<>();
  private int syncsAwaited;

  /** Adds those of earlier incarnations. Only a leader needs them. */
  void recover(Disk disk) {
    disk.scan(FROM, TO, Integer.MAX_VALUE)
        .forEach(row -> ids.add(row.key().slice(FROM.length(), row.key().length())));
    disk.scan(FENCES_FROM, FENCES_TO, Integer.MAX_VALUE)
        .forEach(row -> fences.put(row.key(), (RaiseFence) row.value()));
  }

  Collection<RaiseFence> fences() {
    return fences.values();
  }

  void add(RaiseFence order, Context context) {
    Bytes row = FENCES_FROM.concat(Bytes.ofLong(order.name()));
    if (fences.putIfAbsent(row, order) == null) {
      store(List.of(new Disk.Put(row, order)), context);
    }
  }

  Set<Bytes> all() {
    return ids;
  }

  boolean contains(Bytes id) {
    return ids.contains(id);
  }

  boolean areDurable() {
    return syncsAwaited == 0;
  }

  void add(List<Bytes> listed, Context context) {
    List<Disk.Put> rows =
        listed.stream().filter(ids::add).map(id -> new Disk.Put(FROM.concat(id), true)).toList();
    if (!rows.isEmpty()) {
      store(rows, context);
    }
  }

  private void store(List<Disk.Put> rows, Context context) {
    syncsAwaited++;
    context.disk().write(rows);
    context.disk().sync(new Stored());
  }

  void erase(Context context) {
    recover(context.disk());
    remove(List.copyOf(ids), context);
    if (!fences.isEmpty()) {
      context.disk().write(fences.keySet().stream().map(Disk.Delete::new).toList());
    }
  }

  void stored() {
    syncsAwaited--;
  }

  /** It needs no sync: to mark an id again changes nothing. */
  void remove(List<Bytes> recorded, Context context) {
    List<Disk.Delete> rows =
        recorded.stream().filter(ids::remove).map(id -> new Disk.Delete(FROM.concat(id))).toList();
    if (!rows.isEmpty()) {
      context.disk().write(rows);
    }
  }
}
