package dev.piecewise.runtime.disk;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files of the shared log. The writer adds at one end and the cleaner retires from the other.
 *
 * <p>A retired file is kept as a spare, because overwriting a file syncs faster than growing one.
 * It gets a segment's name only once its new header is durable.
 */
@SuppressWarnings("ByteBufferBackingArray") // Every buffer here is a view of a whole array.
final class SegmentFiles {
  private static final Logger log = LoggerFactory.getLogger(SharedLog.class);
  private static final String LIVE = ".log";
  private static final String SPARE = ".spare";
  private static final int LEAST_SPARES = 4;
  private static final int MOST_SPARES = 64;
  private static final int MOST_SAVED = 3;

  /** More than the least spares take at most one part in so many of what is free on the volume. */
  private static final int FREE_BYTES_PER_SPARE_BYTE = 16;

  private final ByteBuffer zeros = UncachedFile.newBuffer();
  private final Path folder;
  private final long segmentBytes;
  private final String claim;

  /** Null if this log does not compress. */
  private final LogCompressor compressor;

  private final SyncedEnd syncedEnd;
  private final Deque<Segment> chain = new ConcurrentLinkedDeque<>();
  private final Deque<Path> spares = new ConcurrentLinkedDeque<>();

  /** The stamps of the last two blocks that were replayed whole. */
  private final Deque<Long> lastStamps = new ArrayDeque<>();

  SegmentFiles(Path folder, SharedLog.Settings settings) {
    this.folder = folder;
    segmentBytes = settings.segmentBytes();
    claim = settings.claim();
    compressor = settings.compresses() && !Boolean.getBoolean("fp.plain") ? new LogCompressor(folder) : null;
    syncedEnd = new SyncedEnd(folder);
  }

  /**
   * Hands over every whole block in order, and then starts a new segment. That segment's header
   * says where the last one ended, which is how a torn tail is cut.
   *
   * <p>A last block that seems torn may have been synced and then damaged. So the owners whose
   * writes in it are all intact keep them, in the first block of the new segment.
   *
   * @throws DamagedDisk if a block is missing or has changed, unless it is the very last, and
   *     beyond the {@link SyncedEnd}
   */
  void recover(BiConsumer<LogBlock, ByteBuffer> replay) throws IOException {
    DurableFiles.create(folder);
    if (compressor != null) {
      // Linking takes a while, and no sync shall wait for it.
      Lz4.load(folder);
    }
    spares.addAll(filesEnding(SPARE));
    openChain();
    for (Segment segment : chain) {
      if (!segment.hasBothHeaders()) {
        throw new DamagedDisk(pathOf(segment.sequence(), LIVE) + " has a damaged header");
      }
    }
    List<ByteBuffer> carried = List.of();
    if (!chain.isEmpty()) {
      Segment.Stored torn =
          replayChain(
              replay,
              (segment, _) -> {
                throw damageAtEndOf(segment);
              });
      carried = torn == null ? List.of() : newest().plainWritesOf(torn);
      if (torn == null ? newest().hasBegunBlock() : !torn.lost().isEmpty()) {
        log.warn(
            "The last block of {}, at byte {}, is incomplete. Dropped its writes of {}. That is"
                + " harmless if a crash tore it. If it was damaged later, they may have been"
                + " confirmed.",
            pathOf(newest().sequence(), LIVE),
            newest().end(),
            torn == null ? "all machines" : new TreeSet<>(torn.lost()));
      }
      newest().secureLastBlock();
    }
    var first = new LogBlock(new byte[Segment.PAGE_BYTES]);
    carried.forEach(writes -> first.append(writes.array(), writes.position(), writes.remaining()));
    int length = first.payloadBytes();
    byte[] bytes = first.read(0, Segment.BLOCK_HEADER_BYTES + length);
    extend(length == 0 ? null : first);
    replay.accept(first, ByteBuffer.wrap(bytes, Segment.BLOCK_HEADER_BYTES, length));
  }

  /**
   * Hands over every intact write in order, and collects the owners of the damaged ones. It writes
   * nothing.
   *
   * @throws DamagedDisk if something is missing, and there is no telling whose it was
   */
  void salvage(BiConsumer<LogBlock, ByteBuffer> replay, Set<String> lost) throws IOException {
    openChain();
    if (!chain.isEmpty()) {
      Segment.Stored torn = replayChain(replay, (_, block) -> lost.addAll(block.lost()));
      if (torn != null) {
        newest().replay(torn, replay);
      }
    }
  }

  /** A stranger's log is refused even if it is damaged too. */
  private void openChain() throws IOException {
    DamagedDisk damage = null;
    for (Path path : filesEnding(LIVE)) {
      try {
        Segment previous = chain.peekLast();
        Segment segment = Segment.open(path);
        chain.add(segment);
        StoreOwnership.require(path, segment.claim(), claim);
        if (!path.equals(pathOf(segment.sequence(), LIVE))
            || (previous != null && segment.sequence() != previous.sequence() + 1)) {
          throw new DamagedDisk("the log segment before " + path + " is missing");
        }
      } catch (DamagedDisk found) {
        damage = damage == null ? found : damage;
      }
    }
    if (damage != null) {
      throw damage;
    }
    if (chain.stream().anyMatch(Segment::hasDictionary)) {
      Lz4.load(folder);
    }
    syncedEnd.read();
    if (chain.isEmpty() && syncedEnd.isKnown()) {
      throw new DamagedDisk("every log segment in " + folder + " is missing");
    }
  }

  /** Returns what is left of a last block that may be torn, if anything, without replaying it. */
  private Segment.Stored replayChain(
      BiConsumer<LogBlock, ByteBuffer> replay, BiConsumer<Segment, Segment.Stored> onDamage)
      throws IOException {
    List<Segment> segments = List.copyOf(chain);
    long oldestNeeded = 0;
    for (int index = 0; index < segments.size(); index++) {
      Segment segment = segments.get(index);
      Segment next = index + 1 < segments.size() ? segments.get(index + 1) : null;
      while (true) {
        Segment.Stored block = segment.readWhole();
        if (block == null) {
          if (next != null && segment.end() == next.previousEnd()) {
            break;
          }
          block = segment.readDamaged();
          if (next == null
              && !syncedEnd.isBeyond(segment.sequence(), segment.end())
              && !segment.hasLaterBlock()) {
            if (oldest().sequence() <= oldestNeeded) {
              return block;
            }
            // Unless this block let a segment be retired, which proves that it was synced.
            if (block == null || oldest().sequence() > block.oldestNeeded()) {
              throw new DamagedDisk(pathOf(oldestNeeded, LIVE) + " is missing");
            }
          }
          if (block == null) {
            throw damageAtEndOf(segment);
          }
          onDamage.accept(segment, block);
        } else {
          noteWhole(segment.stampAt(block.start()));
        }
        oldestNeeded = Math.max(oldestNeeded, block.oldestNeeded());
        segment.replay(block, replay);
      }
    }
    throw new IllegalStateException("the log has no segment");
  }

  private void noteWhole(long stamp) {
    lastStamps.addLast(stamp);
    if (lastStamps.size() > 2) {
      lastStamps.removeFirst();
    }
  }

  /** One more block may have been written, though its sync did not return. */
  boolean endedWith(long stamp) {
    return lastStamps.contains(stamp);
  }

  private DamagedDisk damageAtEndOf(Segment segment) {
    return new DamagedDisk(
        pathOf(segment.sequence(), LIVE) + " is damaged at byte " + segment.end());
  }

  Segment oldest() {
    return chain.getFirst();
  }

  Segment newest() {
    return chain.getLast();
  }

  /** The newest must be synced. */
  void recordEnd() throws IOException {
    syncedEnd.renew(newest().sequence(), newest().end());
  }

  /** However well it compresses, a segment holds only so much for a start to replay. */
  boolean newestIsFull() {
    return newest().end() >= segmentBytes || newest().savedBytes() >= MOST_SAVED * segmentBytes;
  }

  /**
   * The size that the log would have without compression. It counts a short segment as a whole one,
   * since its file may be that large.
   */
  long totalBytes() {
    return chain.stream()
        .mapToLong(segment -> Math.max(segmentBytes, segment.end()) + segment.savedBytes())
        .sum();
  }

  /** Starts a new segment. The newest must be synced. */
  void extend() throws IOException {
    extend(null);
  }

  /** The first block, if there is one, is durable before the segment has its name. */
  private synchronized void extend(LogBlock first) throws IOException {
    Segment previous = chain.peekLast();
    long sequence = previous == null ? 0 : previous.sequence() + 1;
    Path path = pathOf(sequence, SPARE);
    if (!spares.remove(path) && !spares.isEmpty() && !Files.isRegularFile(path)) {
      // The latest, so that the log goes round as few files as it can.
      path = Boolean.getBoolean("fp.fifo") ? spares.removeFirst() : spares.removeLast();
    }
    Segment segment =
        Segment.format(
            path,
            pathOf(sequence, LIVE),
            sequence,
            previous == null ? 0 : previous.end(),
            claim,
            compressor);
    try {
      if (first != null) {
        first.writeTo(segment, oldest().sequence());
        segment.force();
      }
      Files.move(path, pathOf(sequence, LIVE), ATOMIC_MOVE);
    } catch (IOException e) {
      segment.close();
      throw e;
    }
    chain.add(segment);
    DurableFiles.force(folder);
  }

  /**
   * Writes the next segment's file beforehand, unless there is a spare. It goes in small steps, so
   * that neither the device nor {@link #extend} is held up for long.
   */
  void preallocateNext() {
    long sequence = newest().sequence() + 1;
    int step = (int) Math.min(segmentBytes, zeros.capacity());
    try {
      for (long at = 0; at < segmentBytes && spares.isEmpty(); at += step) {
        if (!preallocate(sequence, zeros.clear().limit(step), at)) {
          return;
        }
      }
    } catch (IOException _) {
      // The log works without this. A disk that is at fault fails the log's own writes too.
    }
  }

  /** Returns false if the segment is in use already. */
  private synchronized boolean preallocate(long sequence, ByteBuffer bytes, long at)
      throws IOException {
    if (newest().sequence() >= sequence) {
      return false;
    }
    Path path = pathOf(sequence, SPARE);
    if (Files.notExists(path)) {
      Files.createFile(path);
    }
    // Through the page cache, it would leave large pages that each sync has to go over again.
    try (var file = UncachedFile.open(path, WRITE)) {
      file.write(bytes, at);
      file.force(false);
    }
    return true;
  }

  /** A segment may be retired and its file reused while it is read, which is no damage. */
  void verify(Scrubber.Reader reader) throws IOException {
    for (Segment segment : List.copyOf(chain)) {
      Path path = pathOf(segment.sequence(), LIVE);
      long end = segment.end();
      boolean whole;
      try (InputStream bytes = reader.open(path)) {
        whole = segment.isWholeIn(bytes, end);
      } catch (NoSuchFileException _) {
        whole = false;
      }
      if (!whole && chain.contains(segment)) {
        throw new DamagedDisk(path + " is missing or has changed");
      }
    }
  }

  /** Gives up the oldest segment, which a durable block must have declared unneeded. */
  void retireOldest() throws IOException {
    Segment segment = chain.removeFirst();
    segment.close();
    Path path = pathOf(segment.sequence(), LIVE);
    if (Files.size(path) > 2 * segmentBytes) {
      Files.delete(path);
      DurableFiles.force(folder);
    } else {
      Path spare = Files.move(path, pathOf(segment.sequence(), SPARE), ATOMIC_MOVE);
      DurableFiles.force(folder);
      spares.add(spare);
    }
    // A later name is that of a file which was written beforehand, and which extend may have open.
    Path newestRetired = pathOf(segment.sequence(), SPARE);
    for (Path spare : List.copyOf(spares)) {
      if (spares.size() <= sparesWanted()) {
        break;
      } else if (spare.compareTo(newestRetired) <= 0 && spares.remove(spare)) {
        Files.delete(spare);
        DurableFiles.force(folder);
      }
    }
  }

  /**
   * A busy log shrinks whenever machines save, and then grows again. Each file that it deletes
   * meanwhile must be made anew, and filled with zeros.
   */
  private long sparesWanted() {
    long affordable = folder.toFile().getUsableSpace() / FREE_BYTES_PER_SPARE_BYTE / segmentBytes;
    return Math.clamp(Math.min(affordable, 2L * chain.size()), LEAST_SPARES, MOST_SPARES);
  }

  void close() throws IOException {
    syncedEnd.close();
    for (Segment segment : chain) {
      segment.close();
    }
  }

  /** Frees the space of a file that was written beforehand for nothing. */
  void discardPreallocated() throws IOException {
    Path unused = pathOf(newest().sequence() + 1, SPARE);
    if (Files.isRegularFile(unused)) {
      Files.delete(unused);
    }
  }

  private Path pathOf(long sequence, String ending) {
    return folder.resolve("%016x%s".formatted(sequence, ending));
  }

  private List<Path> filesEnding(String ending) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.filter(path -> path.toString().endsWith(ending)).sorted().toList();
    }
  }
}
