package dev.piecewise.runtime.disk;

import dev.piecewise.machine.Bytes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Makes a new shared log from a damaged one, which it does not change. A machine that has a damaged
 * write anywhere gets no rows at all, since the rest would be a disk that never existed. Every
 * other machine gets all of its rows.
 */
public final class LogSalvage {
  private static final int BLOCK_BYTES = 1 << 20;

  private final SegmentFiles target;
  private LogBlock logBlock = new LogBlock(new byte[Segment.PAGE_BYTES]);

  private LogSalvage(SegmentFiles target) {
    this.target = target;
  }

  /**
   * Returns the owners that were left out, once the new log is durable.
   *
   * @throws DamagedDisk if there is no telling whose writes are damaged
   */
  public static Set<String> copy(Path from, Path to, SharedLog.Settings settings)
      throws IOException {
    var source = new SegmentFiles(from, settings);
    var target = new SegmentFiles(to, settings);
    try {
      Map<String, LogIndex> indexes = new TreeMap<>();
      Set<String> lost = new TreeSet<>();
      source.salvage(
          (logBlock, bytes) ->
              LogRecordFormat.replay(
                  logBlock, bytes, owner -> indexes.computeIfAbsent(owner, LogIndex::new)),
          lost);
      indexes.keySet().removeAll(lost);
      DurableFiles.create(to);
      target.extend();
      var salvage = new LogSalvage(target);
      for (LogIndex index : indexes.values()) {
        for (LogIndex.Row row : index.rows()) {
          salvage.put(index, row.key(), row.location().read());
        }
      }
      salvage.writeBlock();
      // An empty block vouches for the last one.
      salvage.writeBlock();
      target.newest().force();
      return lost;
    } finally {
      source.close();
      target.close();
    }
  }

  private void put(LogIndex index, Bytes key, byte[] value) throws IOException {
    LogRecordFormat logRecordFormat = index.newEdits();
    logRecordFormat.put(key, value, value.length);
    logRecordFormat.appendTo(logBlock);
    if (logBlock.payloadBytes() >= BLOCK_BYTES) {
      writeBlock();
    }
  }

  private void writeBlock() throws IOException {
    if (target.newestIsFull()) {
      target.newest().force();
      target.extend();
    }
    logBlock = new LogBlock(logBlock.writeTo(target.newest(), 0));
  }
}
