package dev.piecewise.runtime.record;

import static java.nio.channels.FileChannel.MapMode.READ_WRITE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.piecewise.runtime.record.RecordingHeader.Ending;
import dev.piecewise.runtime.record.RecordingHeader.Field;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Takes one life's records from any thread, at the cost of a copy in memory. The memory is a mapped
 * file, so a record is safe from a kill as soon as it is added. One thread drains it to a file.
 */
final class RecordRingBuffer implements Closeable {
  static final int BYTES = 64 << 20;

  final RecordingHeader recordingHeader;

  private final Path folder;
  private final FileChannel headFile;
  private final FileChannel records;
  private final ByteBuffer memory;
  private final ByteBuffer header = ByteBuffer.allocate(RecordStream.HEADER_BYTES);

  /** Opens a life's folder, new or left by a dead process, and holds its lock until closed. */
  RecordRingBuffer(Path folder) throws IOException {
    this.folder = folder;
    headFile = filled(folder.resolve("head"), RecordingHeader.BYTES);
    recordingHeader = new RecordingHeader(headFile, READ_WRITE);
    headFile.lock();
    records = FileChannel.open(folder.resolve("records"), CREATE, WRITE);
    try (FileChannel ring = filled(folder.resolve("ring"), BYTES)) {
      memory = ring.map(READ_WRITE, 0, BYTES);
    }
  }

  /** Zeros are really written, or a full disk would come as a fault in the middle of a handler. */
  private static FileChannel filled(Path path, int bytes) throws IOException {
    FileChannel file = FileChannel.open(path, CREATE, READ, WRITE);
    ByteBuffer zeros = ByteBuffer.allocate(Math.min(bytes, 1 << 20));
    for (long size = file.size(); size < bytes; size = file.size()) {
      file.write(zeros.clear().limit((int) Math.min(zeros.capacity(), bytes - size)), size);
    }
    return file;
  }

  boolean hasEnded() {
    return recordingHeader.ending() != Ending.WITH_THE_LIFE;
  }

  /** Nothing is recorded after a gap, since nothing could be made of it. */
  synchronized void end(Ending why) {
    if (!hasEnded()) {
      recordingHeader.set(Field.ENDING, why.ordinal());
    }
  }

  /** Never waits for the disk: if there is no room, the recording ends. */
  void add(RecordKind recordKind, int number, byte[] payload, int length) {
    int sum = RecordStream.sumOf(payload, length);
    synchronized (this) {
      long written = recordingHeader.get(Field.WRITTEN);
      long end = written + RecordStream.HEADER_BYTES + length;
      if (end - recordingHeader.get(Field.DRAINED) > BYTES) {
        end(Ending.RING_FULL);
      }
      if (hasEnded()) {
        return;
      }
      // The clock goes first, so that a kill in between cannot make the next life repeat a stamp.
      long stamp = recordingHeader.get(Field.CLOCK) + 1;
      recordingHeader.set(Field.CLOCK, stamp);
      RecordStream.putHeader(header, stamp, recordKind, number, length, sum);
      put(written, header.array(), RecordStream.HEADER_BYTES);
      put(written + RecordStream.HEADER_BYTES, payload, length);
      recordingHeader.set(Field.WRITTEN, end);
    }
  }

  synchronized void heard(int node, long stamp) {
    recordingHeader.heardFrom(node, Math.max(stamp, recordingHeader.heardFrom(node)));
    recordingHeader.set(Field.CLOCK, Math.max(stamp, recordingHeader.get(Field.CLOCK)));
  }

  private void put(long position, byte[] bytes, int length) {
    int offset = (int) (position % BYTES);
    int first = Math.min(length, BYTES - offset);
    memory.put(offset, bytes, 0, first).put(0, bytes, first, length - first);
  }

  /** Bytes have the same place in the file as in the stream, so doing this twice does no harm. */
  void drain() throws IOException {
    long written = recordingHeader.get(Field.WRITTEN);
    for (long drained = recordingHeader.get(Field.DRAINED); drained < written; ) {
      int offset = (int) (drained % BYTES);
      int length = (int) Math.min(written - drained, BYTES - offset);
      drained += records.write(memory.slice(offset, length), drained);
      recordingHeader.set(Field.DRAINED, drained);
    }
  }

  /** Leaves the life whole on disk, and without its ring. No record may be added afterwards. */
  @Override
  public void close() throws IOException {
    try (headFile;
        records) {
      drain();
      records.force(false);
      recordingHeader.set(Field.CLOSED, 1);
      recordingHeader.sync();
      Files.delete(folder.resolve("ring"));
    }
  }
}
