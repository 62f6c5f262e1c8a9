package dev.piecewise.store.participant;

import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.store.ShardMap;

/** What the parts of a leader work with. All of it is dropped when the reign ends. */
final class Desk {
  final ShardMap map;
  final int shard;
  final long reign;
  final Outbox outbox;
  final Workspace workspace;
  final Keyspace keyspace;
  final Locks locks;
  final Admission admission;
  final Bodies bodies;

  Desk(ShardMap map, int shard, long reign, Settings settings) {
    this.map = map;
    this.shard = shard;
    this.reign = reign;
    outbox = new Outbox(reign, settings.limits().batchBytes());
    workspace = new Workspace(reign, outbox, settings.limits().inlineBytes());
    keyspace = new Keyspace(workspace, outbox, settings.generationsKept());
    locks = new Locks(workspace, settings.limits().waitersPerKey());
    admission = new Admission(workspace, outbox, settings.limits());
    bodies = new Bodies(reign, workspace, outbox, locks, settings.limits());
  }

  boolean owns(int slot) {
    return slot >= 0 && slot < Slots.COUNT && map.ownerOf(slot).shard() == shard;
  }
}
