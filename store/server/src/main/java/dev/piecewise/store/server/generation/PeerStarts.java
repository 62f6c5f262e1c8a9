package dev.piecewise.store.server.generation;

import dev.piecewise.runtime.disk.DurableFiles;
import dev.piecewise.store.contracts.placement.DiskMark;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.CRC32C;

/**
 * The latest start of each other node that this one has seen in the witness. Its hello tells each
 * peer of that peer's, so a replaced process learns of it without the share. A file in the data
 * folder keeps them over a restart. Any thread may call this.
 */
public final class PeerStarts {
  /** A removed node's marks are dropped, so its removal stands for a start that none can follow. */
  public static final long REMOVED = Long.MAX_VALUE;

  private static final int ENTRY_BYTES = Integer.BYTES + 5 * Long.BYTES;
  private static final int MOST_BYTES = 1 << 22;

  private record Start(long generation, DiskMark mark) {
    long serial() {
      return mark.serial();
    }

    boolean follows(Start other) {
      return generation == other.generation
          ? serial() > other.serial()
          : generation > other.generation;
    }
  }

  private final Path file;
  private final Map<Integer, Start> byNode = new TreeMap<>();

  /** The same without the file, whose folder may be from a copy of the cluster. */
  private final Map<Integer, Start> seenInThisRun = new TreeMap<>();

  private volatile boolean isStored = true;

  /** A file that is missing or damaged says nothing, and the witness fills it again. */
  public PeerStarts(Path folder) {
    file = folder.resolve("peer-starts");
    try (InputStream in = Files.newInputStream(file)) {
      decode(in.readNBytes(MOST_BYTES));
    } catch (IOException _) {
      // See above.
    }
  }

  /** Returns whether the start is news. */
  public synchronized boolean note(DiskMark mark, long generation) {
    var start = new Start(generation, mark);
    seenInThisRun.merge(mark.node(), start, (seen, it) -> it.follows(seen) ? it : seen);
    Start known = byNode.get(mark.node());
    if (known != null && !start.follows(known)) {
      return false;
    }
    byNode.put(mark.node(), start);
    isStored = false;
    return true;
  }

  /** 0 if none is known. A removed node is told by the topology, so that it can stop in order. */
  public synchronized long serialOf(int peer, long generation) {
    Start start = byNode.get(peer);
    return start == null || start.generation() != generation || start.serial() == REMOVED
        ? 0
        : start.serial();
  }

  /** What a new witness must be told. The file counts unless the present one has been read. */
  public synchronized List<DiskMark> marksOf(long generation) {
    return (seenInThisRun.isEmpty() ? byNode : seenInThisRun)
        .values().stream()
            .filter(it -> it.generation() == generation && it.serial() != REMOVED)
            .map(Start::mark)
            .toList();
  }

  /** Waits for the disk if there is news, and holds no other call up. */
  public void store() throws IOException {
    if (!isStored) {
      isStored = true;
      try {
        DurableFiles.replace(file, encode());
      } catch (IOException failure) {
        isStored = false;
        throw failure;
      }
    }
  }

  private synchronized byte[] encode() {
    var out = ByteBuffer.allocate(byNode.size() * ENTRY_BYTES + Integer.BYTES);
    byNode.forEach(
        (node, it) ->
            out.putInt(node)
                .putLong(it.generation())
                .putLong(it.serial())
                .putLong(it.mark().start())
                .putLong(it.mark().count())
                .putLong(it.mark().disk()));
    return out.putInt(checksum(out.array(), out.position())).array();
  }

  private void decode(byte[] bytes) {
    var in = ByteBuffer.wrap(bytes);
    int length = in.limit() - Integer.BYTES;
    if (length >= 0 && in.getInt(length) == checksum(bytes, length)) {
      while (in.position() + ENTRY_BYTES <= length) {
        int node = in.getInt();
        long generation = in.getLong();
        var mark = new DiskMark(node, in.getLong(), in.getLong(), in.getLong(), in.getLong());
        byNode.put(node, new Start(generation, mark));
      }
    }
  }

  private static int checksum(byte[] bytes, int length) {
    var checksum = new CRC32C();
    checksum.update(bytes, 0, length);
    return (int) checksum.getValue();
  }
}
