package dev.piecewise.store.participant;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.store.contracts.backup.Backup;
import dev.piecewise.store.contracts.shard.ScanCursors;
import java.nio.ByteBuffer;

/**
 * Where the entries of one stream are in the table: in one range, in the order of their numbers. A
 * slot's streams are in the order of their {@link ScanCursors}.
 *
 * <pre>
 * slot's prefix, hash, length of the key, key, created, number
 * </pre>
 */
record EntryRows(Bytes prefix) {
  private static final int HASH_OFFSET = RowKeys.streamEntriesIn(0).length();
  private static final int KEY_OFFSET = HASH_OFFSET + Integer.BYTES + Short.BYTES;

  static EntryRows of(Bytes stream, long created) {
    return of(ScanCursors.of(stream), stream, created);
  }

  /** The same without hashing the key again. */
  static EntryRows of(CachedRow stream, long created) {
    return of(RowKeys.cursorIn(stream.key), RowKeys.keyIn(stream.key), created);
  }

  private static EntryRows of(long cursor, Bytes stream, long created) {
    ByteBuffer row = ByteBuffer.allocate(KEY_OFFSET + stream.length() + Long.BYTES);
    row.put(startOf(cursor).unwrap()).putShort((short) stream.length()).put(stream.unwrap());
    return new EntryRows(Bytes.wrap(row.putLong(created).array()));
  }

  /** What the entries of all streams with this cursor begin with. */
  static Bytes startOf(long cursor) {
    return RowKeys.streamEntriesIn(ScanCursors.slotOf(cursor))
        .concat(Bytes.wrap(ByteBuffer.allocate(Integer.BYTES).putInt((int) cursor).array()));
  }

  static Backup.EntryRow parse(Disk.Row row) {
    Bytes key = row.key();
    int hash = ByteBuffer.wrap(key.unwrap()).getInt(HASH_OFFSET);
    int keyEnd = key.length() - 2 * Long.BYTES;
    return new Backup.EntryRow(
        ScanCursors.startOf(RowKeys.slotIn(key)) | Integer.toUnsignedLong(hash),
        key.slice(KEY_OFFSET, keyEnd),
        key.longAt(keyEnd),
        ((ShardRow.Entry) row.value()).entry());
  }

  Bytes at(long number) {
    return prefix.concat(Bytes.ofLong(number));
  }
}
