package dev.piecewise.store.server.generation;

import dev.piecewise.runtime.disk.DurableFiles;
import dev.piecewise.store.contracts.placement.DiskMark;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * The latest start of each other node that this one has seen in the witness, and the earlier ones
 * that the witness still lists, which their node may have yet to see. Its hello tells each peer of
 * that peer's, so a replaced process learns of it without the share. A file in the data folder
 * keeps them over a restart. Any thread may call this.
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

    int node() {
      return mark.node();
    }

    boolean isOfAMemberIn(long wanted) {
      return generation == wanted && serial() != REMOVED;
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

  /** By node, the starts in the last listing that had any of its own. */
  private final Map<Integer, List<Start>> listedByNode = new TreeMap<>();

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

  /** Takes the starts of a listing, each of which has been noted. Returns whether they are news. */
  public synchronized boolean noteListing(List<DiskMark> marks, long generation) {
    Map<Integer, List<Start>> listed =
        marks.stream()
            .filter(mark -> byNode.containsKey(mark.node()))
            .map(mark -> new Start(generation, mark))
            .filter(start -> start.generation() == byNode.get(start.node()).generation())
            .collect(Collectors.groupingBy(Start::node));
    boolean isNews = false;
    for (int node : listed.keySet()) {
      List<Long> before = serialsOf(node, generation);
      listedByNode.put(node, listed.get(node));
      isNews |= !serialsOf(node, generation).equals(before);
    }
    if (isNews) {
      isStored = false;
    }
    return isNews;
  }

  /** Latest first. A removed node is told by the topology, so that it can stop in order. */
  public synchronized List<Long> serialsOf(int peer, long generation) {
    return Stream.ofNullable(byNode.get(peer))
        .filter(latest -> latest.isOfAMemberIn(generation))
        .flatMap(this::withEarlierOnes)
        .map(Start::serial)
        .toList();
  }

  private Stream<Start> withEarlierOnes(Start latest) {
    var bySerial = new TreeMap<Long, Start>(Comparator.reverseOrder());
    bySerial.put(latest.serial(), latest);
    listedByNode.getOrDefault(latest.node(), List.of()).stream()
        .filter(it -> it.generation() == latest.generation())
        .forEach(it -> bySerial.putIfAbsent(it.serial(), it));
    return bySerial.values().stream();
  }

  /** What a new witness must be told. The file counts unless the present one has been read. */
  public synchronized List<DiskMark> marksOf(long generation) {
    return (seenInThisRun.isEmpty() ? byNode : seenInThisRun)
        .values().stream()
            .filter(latest -> latest.isOfAMemberIn(generation))
            .flatMap(this::withEarlierOnes)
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
    List<Start> all = byNode.values().stream().flatMap(this::withEarlierOnes).toList();
    var out = ByteBuffer.allocate(all.size() * ENTRY_BYTES + Integer.BYTES);
    all.forEach(
        it ->
            out.putInt(it.node())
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
        var start = new Start(generation, mark);
        byNode.putIfAbsent(node, start);
        listedByNode.computeIfAbsent(node, _ -> new ArrayList<>()).add(start);
      }
    }
  }

  private static int checksum(byte[] bytes, int length) {
    var checksum = new CRC32C();
    checksum.update(bytes, 0, length);
    return (int) checksum.getValue();
  }
}
