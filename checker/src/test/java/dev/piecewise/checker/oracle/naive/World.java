package dev.piecewise.checker.oracle.naive;

import dev.piecewise.checker.oracle.naive.Happening.Delivered;
import dev.piecewise.checker.oracle.systems.Memory;
import dev.piecewise.checker.oracle.systems.Note;
import dev.piecewise.machine.Ref;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A state. A step copies it, changes the copy, and never changes it again.
 *
 * @param machines those that run, by main address; a shared model is under its first
 * @param remote how many of each remote message are in flight
 * @param births how many names each machine has ever generated
 */
record World(
    Map<Ref<?>, Running> machines,
    Map<Ref<?>, Storage> disks,
    Map<Delivered, Integer> remote,
    Map<Link, List<Note>> local,
    Map<Ref<?>, Integer> births,
    Set<Integer> goneNodes) {

  record Link(Ref<?> from, Ref<?> to) {}

  /** A sync that will make the oldest {@code writes} unsynced writes durable. */
  record Sync(int writes, Object reminder) {}

  record Running(Memory memory, boolean started, Map<Object, Cause> reminders, List<Sync> syncs) {}

  static World empty() {
    return new World(Map.of(), Map.of(), Map.of(), Map.of(), Map.of(), Set.of()).copy();
  }

  World copy() {
    return new World(
        new LinkedHashMap<>(machines),
        new LinkedHashMap<>(disks),
        new LinkedHashMap<>(remote),
        new LinkedHashMap<>(local),
        new LinkedHashMap<>(births),
        new HashSet<>(goneNodes));
  }

  World without(Delivered message) {
    World less = copy();
    less.remote.computeIfPresent(message, (_, count) -> count == 1 ? null : count - 1);
    return less;
  }

  Storage diskOf(Ref<?> machine) {
    return disks.getOrDefault(machine, Storage.EMPTY);
  }

  int inFlight() {
    return remote.values().stream().mapToInt(Integer::intValue).sum();
  }

  int queued() {
    return local.values().stream().mapToInt(List::size).sum();
  }
}
