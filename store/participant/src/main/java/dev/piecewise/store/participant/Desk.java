package dev.piecewise.store.participant;

import dev.piecewise.store.contracts.shard.Span;
import dev.piecewise.store.contracts.store.ShardMap;
import java.util.Optional;

/** What the parts of a leader work with. All of it is dropped when the reign ends. */
final class Desk {
  final int shard;
  final long reign;
  final Outbox outbox;
  final Estate estate;
  final Workspace workspace;
  final Bookmark bookmark;
  final Keyspace keyspace;
  final Locks locks;
  final Vouchers vouchers;
  final Telling telling;
  final Admission admission;
  final Bodies bodies;

  Desk(int shard, Optional<Span> foundedWith, ShardMap map, long reign, Settings settings) {
    this.shard = shard;
    this.reign = reign;
    outbox = new Outbox(reign, settings.limits().batchBytes());
    estate = new Estate(foundedWith, map, outbox);
    workspace = new Workspace(reign, outbox, settings.limits().inlineBytes());
    bookmark = new Bookmark(outbox, settings.copying());
    keyspace = new Keyspace(workspace, outbox, bookmark, settings.generationsKept());
    locks = new Locks(workspace, settings);
    vouchers = new Vouchers(this, settings);
    telling = new Telling(outbox, locks, vouchers);
    admission = new Admission(workspace, outbox, settings.limits());
    bodies = new Bodies(reign, workspace, outbox, locks, settings);
  }
}
