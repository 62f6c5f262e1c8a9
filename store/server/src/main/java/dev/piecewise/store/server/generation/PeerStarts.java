package dev.piecewise.store.server.generation;

import dev.piecewise.runtime.disk.DurableFiles;
import dev.piecewise.store.contracts.placement.DiskMark;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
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
  static final long REMOVED = Long.MAX_VALUE;

  private static final int ENTRY_BYTES = Integer.BYTES + 2 * Long.BYTES;
  private static final int MOST_BYTES = 1 << 22;

  private record Start(long generation, long serial) {
    boolean follows(Start other) {
      return generation == other.generation ? serial > other.serial : generation > other.generation;
    }
  }

  private final Path file;
  private final Map<Integer, Start> byNode = new TreeMap<>();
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
    var start = new Start(generation, mark.serial());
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
    byNode.forEach((node, it) -> out.putInt(node).putLong(it.generation()).putLong(it.serial()));
    return out.putInt(checksum(out.array(), out.position())).array();
  }

  private void decode(byte[] bytes) {
    var in = ByteBuffer.wrap(bytes);
    int length = in.limit() - Integer.BYTES;
    if (length >= 0 && in.getInt(length) == checksum(bytes, length)) {
      while (in.position() + ENTRY_BYTES <= length) {
        byNode.put(in.getInt(), new Start(in.getLong(), in.getLong()));
      }
    }
  }

  private static int checksum(byte[] bytes, int length) {
    var checksum = new CRC32C();
    checksum.update(bytes, 0, length);
    return (int) checksum.getValue();
  }
}
