package dev.piecewise.store.identity.checks;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Machine;
import dev.piecewise.store.identity.lease.IdentityStatus;
import dev.piecewise.store.identity.lease.NodeIdentity;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;

/** One real machine in a {@link Deployment}, with its disk and its timers. */
final class Host {
  record Timer(long dueMillis, Object reminder) {}

  final String name;

  /** Null while nothing runs. */
  Machine<?> machine;

  long incarnation;
  boolean isPaused;
  boolean isDiskHung;
  final TreeMap<Bytes, Object> rows = new TreeMap<>();
  Map<Bytes, Object> durable = Map.of();
  final List<Timer> timers = new ArrayList<>();

  /** The witnesses that it cannot reach, in either direction. */
  final TreeSet<String> cutFrom = new TreeSet<>();

  Host(String name) {
    this.name = name;
  }

  /** Stores a row of the check's own, which goes wherever the disk goes. */
  void putDurably(Bytes key, Object value) {
    rows.put(key, value);
    var after = new TreeMap<>(durable);
    after.put(key, value);
    durable = Map.copyOf(after);
  }

  /** Null unless it runs a node's process. */
  IdentityStatus status() {
    return machine instanceof NodeIdentity identity ? identity.status() : null;
  }
}
