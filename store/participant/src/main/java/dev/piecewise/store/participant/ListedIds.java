package dev.piecewise.store.participant;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Disk;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * The ids that an operator has listed as uncertain, until this replica, as the leader, has put that
 * on record. They are on the replica's own disk, because a shard that is yet to be forced has no
 * log to write to, and no later {@code recover} could list them again.
 */
final class ListedIds {
  /** Reminds that some ids are durable. */
  record Stored() {}

  private static final Bytes FROM = Bytes.of("i");
  private static final Bytes TO = Bytes.of("j");

  private final Set<Bytes> ids = new TreeSet<>();
  private int syncsAwaited;

  /** Adds those of earlier incarnations. Only a leader needs them. */
  void recover(Disk disk) {
    disk.scan(FROM, TO, Integer.MAX_VALUE)
        .forEach(row -> ids.add(row.key().slice(FROM.length(), row.key().length())));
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
      syncsAwaited++;
      context.disk().write(rows);
      context.disk().sync(new Stored());
    }
  }

  void erase(Context context) {
    recover(context.disk());
    remove(List.copyOf(ids), context);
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
