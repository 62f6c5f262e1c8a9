package dev.piecewise.store.coordinator;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.shard.KeyRanges;
import dev.piecewise.store.contracts.shard.ScanCursors;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.contracts.store.CommandResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The commands on the whole keyspace. They visit one shard at a time, so as not to crowd any. */
final class KeyspaceHandlers {
  private static final CommandResult CURSOR_LOST =
      new CommandResult.Keys(KeyRanges.LOST, List.of());

  private KeyspaceHandlers() {}

  /** Goes on through the shards until it has enough keys, or has asked for enough pages. */
  static final class Scan implements CommandHandler {
    /** Pages of deleted keys come back empty, and there may be any number of them. */
    private static final int MOST_PAGES = 32;

    private final boolean valid;
    private final int wanted;
    private final int pageKeys;
    private final List<Bytes> keys = new ArrayList<>();
    private long cursor;
    private int limit;
    private int pages;

    Scan(Command.Scan scan, int pageKeys) {
      this.pageKeys = pageKeys;
      wanted = Math.clamp(scan.count(), 1, pageKeys);
      limit = wanted;
      valid = Long.compareUnsigned(scan.cursor(), ScanCursors.END) < 0;
      cursor = valid ? scan.cursor() : ScanCursors.END - 1;
    }

    @Override
    public RoundRequest ask(Context context) {
      return new RoundRequest.Page(cursor, limit);
    }

    @Override
    public Optional<CommandResult> learn(Shard.Reply reply) {
      if (!valid) {
        return Optional.of(CURSOR_LOST);
      }
      var page = (Shard.Keys) reply;
      keys.addAll(page.keys());
      cursor = page.next();
      limit = Math.min(2 * limit, pageKeys);
      pages++;
      leaveSurplus();
      if (cursor == ScanCursors.END) {
        return Optional.of(new CommandResult.Keys(0, List.copyOf(keys)));
      }
      return keys.size() < wanted && pages < MOST_PAGES
          ? Optional.empty()
          : Optional.of(new CommandResult.Keys(cursor, List.copyOf(keys)));
    }

    /**
     * Leaves to the next call what a page had beyond the wanted keys, since their number bounds the
     * caller's work. It cannot stop among the keys of one cursor.
     */
    private void leaveSurplus() {
      for (int kept = wanted; kept < keys.size(); kept++) {
        long next = ScanCursors.of(keys.get(kept));
        if (next != ScanCursors.of(keys.get(kept - 1))) {
          cursor = next;
          keys.subList(kept, keys.size()).clear();
          return;
        }
      }
    }
  }

  /** Asks one shard for pages of a range, until it has enough keys. */
  static final class RangeScan implements CommandHandler {
    private final Command.Scan scan;
    private final int pageKeys;
    private final List<Bytes> keys = new ArrayList<>();
    private long cursor;

    RangeScan(Command.Scan scan, int pageKeys) {
      this.scan = scan;
      this.pageKeys = pageKeys;
      cursor = scan.cursor();
    }

    @Override
    public RoundRequest ask(Context context) {
      return new RoundRequest.Page(
          cursor, Math.clamp(scan.count() - keys.size(), 1, pageKeys), scan.prefix());
    }

    @Override
    public Optional<CommandResult> learn(Shard.Reply reply) {
      var page = (Shard.Keys) reply;
      if (cursor == KeyRanges.LOST || page.next() == KeyRanges.LOST) {
        return Optional.of(cursor == scan.cursor() ? CURSOR_LOST : new CommandResult.TryAgain());
      }
      keys.addAll(page.keys());
      cursor = page.next();
      return cursor != KeyRanges.START && keys.size() < scan.count()
          ? Optional.empty()
          : Optional.of(new CommandResult.Keys(cursor, List.copyOf(keys)));
    }
  }

  /**
   * Adds up the shards' counts. Splits only add boundaries, so the slot after one shard's count is
   * the first of another's, unless a forced recovery has undone a split in between.
   */
  static final class Count implements CommandHandler {
    private int slot;
    private long keys;

    @Override
    public RoundRequest ask(Context context) {
      return new RoundRequest.Count(slot);
    }

    @Override
    public Optional<CommandResult> learn(Shard.Reply reply) {
      var counted = (Shard.Counted) reply;
      if (counted.slots().first() != slot) {
        // Some slots would be counted twice.
        return Optional.of(new CommandResult.TryAgain());
      }
      keys += counted.keys();
      slot = counted.slots().last() + 1;
      return slot < Slots.COUNT ? Optional.empty() : Optional.of(new CommandResult.Size(keys));
    }
  }
}
