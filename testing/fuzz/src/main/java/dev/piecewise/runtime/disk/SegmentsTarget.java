package dev.piecewise.runtime.disk;

import dev.piecewise.fuzz.Pieces;
import dev.piecewise.fuzz.Scratch;
import dev.piecewise.fuzz.Target;
import dev.piecewise.machine.Bytes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;

/**
 * The shared log. The first piece is damage, done to two files: three bytes for each flip. Each
 * other piece is what a block holds under a good checksum.
 */
public final class SegmentsTarget implements Target {
  private static final int MOST_BLOCKS = 6;
  private static final Bytes END = Bytes.wrap(new byte[] {-1, -1});

  private static final SharedLog.Settings SETTINGS =
      new SharedLog.Settings(1 << 20, Duration.ZERO, "fuzz");

  @Override
  public void run(byte[] input) throws IOException {
    Path folder = Scratch.folder();
    List<byte[]> pieces = Pieces.of(input);
    write(folder, pieces.stream().skip(1).limit(MOST_BLOCKS).toList());
    damage(folder, ByteBuffer.wrap(pieces.getFirst()));
    var indexes = new HashMap<String, LogIndex>();
    var segmentFiles = new SegmentFiles(folder, SETTINGS);
    try {
      try {
        segmentFiles.recover(
            (logBlock, bytes) ->
                LogRecordFormat.replay(
                    logBlock, bytes, owner -> indexes.computeIfAbsent(owner, LogIndex::new)));
      } catch (DamagedDisk _) {
        salvage(folder);
        return;
      }
      // What a start accepts, neither a read nor the scrub may take for damage.
      for (LogIndex index : indexes.values()) {
        index.scan(Bytes.EMPTY, END, Integer.MAX_VALUE).forEach(row -> row.location().read());
      }
      segmentFiles.verify(Files::newInputStream);
    } finally {
      segmentFiles.close();
    }
  }

  /** What is salvaged, a start must accept. */
  private static void salvage(Path folder) throws IOException {
    Path copy = folder.resolve("salvaged");
    try {
      LogSalvage.copy(folder, copy, SETTINGS);
    } catch (DamagedDisk _) {
      return;
    }
    var segmentFiles = new SegmentFiles(copy, SETTINGS);
    try {
      segmentFiles.recover(
          (logBlock, bytes) -> LogRecordFormat.replay(logBlock, bytes, LogIndex::new));
    } finally {
      segmentFiles.close();
    }
  }

  private static void write(Path folder, List<byte[]> payloads) throws IOException {
    var segmentFiles = new SegmentFiles(folder, SETTINGS);
    segmentFiles.extend();
    for (int at = 0; at < payloads.size(); at++) {
      if (at == 2) {
        segmentFiles.extend();
      }
      var logBlock = new LogBlock(new byte[Segment.PAGE_BYTES]);
      logBlock.append(payloads.get(at), 0, payloads.get(at).length);
      logBlock.writeTo(segmentFiles.newest(), 0);
    }
    segmentFiles.close();
  }

  /** A flip names a page, a byte near its start, and bits. No bits means a cut there. */
  private static void damage(Path folder, ByteBuffer flips) throws IOException {
    while (flips.remaining() >= 3) {
      int page = flips.get() & 0xf;
      int at = page / 2 * Segment.PAGE_BYTES + (flips.get() & 0xff);
      byte bits = flips.get();
      Path file = folder.resolve("%016x.log".formatted(page % 2));
      byte[] bytes = Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
      if (at < bytes.length) {
        bytes[at] ^= bits;
        Files.write(file, bits == 0 ? Arrays.copyOf(bytes, at) : bytes);
      }
    }
  }

  @Override
  public List<byte[]> seeds() {
    byte[] put = HexFormat.of().parseHex("01000000016f00000000" + "02000000016b000000020707");
    byte[] delete = HexFormat.of().parseHex("01000000016f00000000" + "03000000016b00000000");
    byte[] range = HexFormat.of().parseHex("01000000016f00000000" + "040000000161000000017a");
    return List.of(
        Pieces.join(new byte[0], put, delete, put, range, put),
        Pieces.join(new byte[] {2, 30, 1, 3, 5, 0}, put, put, put));
  }
}
