package dev.piecewise.runtime.record;

import dev.piecewise.runtime.codec.Codec;
import dev.piecewise.runtime.codec.Envelope;
import dev.piecewise.runtime.codec.MalformedValue;
import dev.piecewise.runtime.record.RecordingHeader.Ending;
import dev.piecewise.runtime.record.RecordingHeader.Field;
import io.netty.util.collection.IntObjectHashMap;
import java.io.ByteArrayInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What one start of a node had recorded at the moment when this was made. */
final class IncarnationRecording {
  private static final String PREFIX = "life-";

  final int node;
  final long id;
  final long previousId;
  final boolean running;
  final Ending ending;

  /** Above or at the stamp of every record here, and at or below that of any yet to be made. */
  final long clock;

  /** The highest stamp that came from each peer. */
  final Map<Integer, Long> heard = new HashMap<>();

  private final Path folder;
  private final long bytesInFile;

  /** The rest, which had not left the ring. */
  private final byte[] tail;

  /** The order of these reads matters, since the node may be writing. */
  IncarnationRecording(Path folder) throws IOException {
    this.folder = folder;
    try (FileChannel file = FileChannel.open(folder.resolve("head"))) {
      var recordingHeader = new RecordingHeader(file, FileChannel.MapMode.READ_ONLY);
      if (recordingHeader.get(Field.FORMAT) != RecordingHeader.FORMAT_VERSION) {
        throw new IOException(
            "it is in recording format %d, and this version reads only %d"
                .formatted(recordingHeader.get(Field.FORMAT), RecordingHeader.FORMAT_VERSION));
      }
      running = isLocked(file);
      node = (int) recordingHeader.get(Field.NODE);
      id = recordingHeader.get(Field.LIFE);
      previousId = recordingHeader.get(Field.PREVIOUS_LIFE);
      clock = recordingHeader.get(Field.CLOCK);
      long written = recordingHeader.get(Field.WRITTEN);
      long from = Math.min(written, recordingHeader.get(Field.DRAINED));
      byte[] copied = copyRing(from, written);
      // What was drained during the copy may also have been overwritten.
      bytesInFile = Math.clamp(recordingHeader.get(Field.DRAINED), from, written);
      tail = Arrays.copyOfRange(copied, (int) (bytesInFile - from), copied.length);
      ending = recordingHeader.ending();
      for (int peer = 0; peer < RecordingHeader.MOST_NODES; peer++) {
        if (recordingHeader.heardFrom(peer) > 0) {
          heard.put(peer, recordingHeader.heardFrom(peer));
        }
      }
    }
  }

  /** The oldest first. */
  static List<Path> foldersIn(Path nodeFolder) throws IOException {
    try (var all = Files.list(nodeFolder)) {
      return all.filter(it -> it.getFileName().toString().matches(PREFIX + "[0-9]{1,9}"))
          .sorted(Comparator.comparingInt(IncarnationRecording::numberOf))
          .toList();
    }
  }

  static int numberOf(Path folder) {
    return Integer.parseInt(folder.getFileName().toString().substring(PREFIX.length()));
  }

  private static boolean isLocked(FileChannel file) throws IOException {
    try (var lock = file.tryLock(0, Long.MAX_VALUE, true)) {
      return lock == null;
    } catch (OverlappingFileLockException _) {
      return true;
    }
  }

  private byte[] copyRing(long from, long to) throws IOException {
    if (from < 0 || to - from > RecordRingBuffer.BYTES) {
      throw new IOException("its head is damaged");
    }
    ByteBuffer copy = ByteBuffer.allocate((int) (to - from));
    if (copy.hasRemaining()) {
      try (FileChannel ring = FileChannel.open(folder.resolve("ring"))) {
        while (copy.hasRemaining()) {
          if (ring.read(copy, (from + copy.position()) % RecordRingBuffer.BYTES) < 0) {
            throw new IOException("its ring is cut short");
          }
        }
      }
    }
    return copy.array();
  }

  /** Whether the node has added records since this was made. */
  boolean hasGrown() throws IOException {
    try (FileChannel file = FileChannel.open(folder.resolve("head"))) {
      return new RecordingHeader(file, FileChannel.MapMode.READ_ONLY).get(Field.WRITTEN) > bytes();
    }
  }

  long bytes() {
    return bytesInFile + tail.length;
  }

  /** How many records each subject has, up to any damage. Only the starts are decoded. */
  Map<String, Long> weights(Codec codec) {
    var subjects = new HashMap<Integer, String>();
    var counts = new IntObjectHashMap<long[]>();
    try (RecordStream all = records()) {
      while (all.next()) {
        if (all.recordKind == RecordKind.STARTED
            && codec.decode(all.bytes, all.offset, all.length)
                instanceof Envelope(_, String subject)) {
          subjects.put(all.number, subject);
          counts.put(all.number, new long[1]);
        } else if (all.recordKind != RecordKind.MET && counts.containsKey(all.number)) {
          counts.get(all.number)[0]++;
        }
      }
    } catch (IOException | MalformedValue _) {
      // Whoever reads the records will come to the gap.
    }
    var weights = new HashMap<String, Long>();
    subjects.forEach((number, subject) -> weights.merge(subject, counts.get(number)[0], Long::sum));
    return weights;
  }

  RecordStream records() throws IOException {
    InputStream file = new Exactly(Files.newInputStream(folder.resolve("records")), bytesInFile);
    return new RecordStream(new SequenceInputStream(file, new ByteArrayInputStream(tail)));
  }

  /** The start of a stream, all of which has to be there. Only read in blocks. */
  private static final class Exactly extends FilterInputStream {
    private long left;

    Exactly(InputStream in, long bytes) {
      super(in);
      left = bytes;
    }

    @Override
    public int read(byte[] to, int offset, int length) throws IOException {
      if (left == 0) {
        return -1;
      }
      int read = in.read(to, offset, (int) Math.min(length, left));
      if (read < 0) {
        throw new IOException("its records are cut short");
      }
      left -= read;
      return read;
    }
  }
}
