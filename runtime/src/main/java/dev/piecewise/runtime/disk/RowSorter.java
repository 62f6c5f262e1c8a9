package dev.piecewise.runtime.disk;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import dev.piecewise.machine.Bytes;
import dev.piecewise.runtime.codec.Codec;
import dev.piecewise.runtime.codec.Encoder;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.rocksdb.EnvOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/**
 * Turns rows that come in any order into files that a {@link RocksStore} can {@linkplain
 * RocksStore#adopt adopt} as they are, one for each of some <em>bins</em>. Rows wait on disk, so
 * sorting a bin takes 16 bytes of heap for each of its rows. Thread-safe.
 */
public final class RowSorter {
  private static final int HEADER_BYTES = 2 * Integer.BYTES;
  private static final int BUFFER_BYTES = 16 << 10;
  private static final ValueLayout.OfInt LENGTH =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);

  /** Two rows of one bin have the same key. */
  public static final class RepeatedKey extends RuntimeException {
    private final transient Bytes key;

    private RepeatedKey(byte[] key) {
      this.key = Bytes.wrap(key);
    }

    public Bytes key() {
      return key;
    }
  }

  private final Path folder;
  private final Codec codec;
  private final Object[] locks;

  /** The folder is for scratch, and is the caller's to erase. */
  public RowSorter(Path folder, int bins, Codec codec) throws IOException {
    DurableFiles.create(folder);
    this.folder = folder;
    this.codec = codec;
    locks = Stream.generate(Object::new).limit(bins).toArray();
  }

  /** One thread's way in. Its rows count once it is closed. */
  public final class Chute implements AutoCloseable {
    private final Encoder encoder = codec.newEncoder();
    private final ByteBuffer[] buffers = new ByteBuffer[locks.length];

    public void add(int bin, Bytes key, Object value) {
      int length = encoder.encode(value);
      int needed = HEADER_BYTES + key.length() + length;
      empty(bin, needed);
      if (buffers[bin] == null || buffers[bin].capacity() < needed) {
        buffers[bin] = ByteBuffer.allocate(Math.max(needed, BUFFER_BYTES));
      }
      buffers[bin].putInt(key.length()).putInt(length);
      buffers[bin].put(key.unwrap()).put(encoder.array(), 0, length);
    }

    /** Writes a buffer out unless it has so much room. */
    private void empty(int bin, int room) {
      ByteBuffer buffer = buffers[bin];
      if (buffer == null || buffer.remaining() >= room) {
        return;
      }
      synchronized (locks[bin]) {
        try (var file = FileChannel.open(unsorted(bin), CREATE, APPEND)) {
          for (buffer.flip(); buffer.hasRemaining(); ) {
            file.write(buffer);
          }
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
      buffers[bin] = buffer.capacity() > BUFFER_BYTES ? null : buffer.clear();
    }

    @Override
    public void close() {
      for (int bin = 0; bin < buffers.length; bin++) {
        empty(bin, Integer.MAX_VALUE);
      }
    }
  }

  public Chute newChute() {
    return new Chute();
  }

  /** Makes the file of a bin that has all its rows, and at least one. */
  public Path sort(int bin) throws IOException {
    RocksStore.loadLibrary(folder.toAbsolutePath());
    Path sorted = folder.resolve(bin + ".sorted");
    try (var file = FileChannel.open(unsorted(bin));
        var arena = Arena.ofConfined();
        var tuning =
            new RocksOptions(new RocksStore.Settings(1 << 20, 1 << 20, Duration.ZERO, ""));
        var options = new Options(tuning.database, tuning.familyOf(""));
        var environment = new EnvOptions();
        var writer = new SstFileWriter(environment, options)) {
      MemorySegment rows = file.map(FileChannel.MapMode.READ_ONLY, 0, file.size(), arena);
      writer.open(sorted.toString());
      byte[] previous = null;
      for (var places = inOrder(rows).iterator(); places.hasNext(); ) {
        long row = places.nextLong();
        byte[] key = keyAt(rows, row);
        if (Arrays.equals(key, previous)) {
          throw new RepeatedKey(key);
        }
        int length = rows.get(LENGTH, row + Integer.BYTES);
        writer.put(key, bytesAt(rows, row + HEADER_BYTES + key.length, length));
        previous = key;
      }
      writer.finish();
    } catch (RocksDBException e) {
      throw new IOException(e.getMessage(), e);
    }
    Files.delete(unsorted(bin));
    return sorted;
  }

  /** In place of {@link #sort}: gives a bin's values, if it has any, in the order of their keys. */
  public void drain(int bin, Consumer<Object> values) throws IOException {
    if (Files.notExists(unsorted(bin))) {
      return;
    }
    try (var file = FileChannel.open(unsorted(bin));
        var arena = Arena.ofConfined()) {
      MemorySegment rows = file.map(FileChannel.MapMode.READ_ONLY, 0, file.size(), arena);
      for (var places = inOrder(rows).iterator(); places.hasNext(); ) {
        long row = places.nextLong();
        int length = rows.get(LENGTH, row + Integer.BYTES);
        values.accept(codec.decode(bytesAt(rows, after(rows, row) - length, length)));
      }
    }
    Files.delete(unsorted(bin));
  }

  /** By the first eight bytes of each key, and only then, if need be, by the rest. */
  private static LongArrayList inOrder(MemorySegment rows) {
    int count = 0;
    for (long row = 0; row < rows.byteSize(); row = after(rows, row)) {
      count = Math.incrementExact(count);
    }
    var heads = new long[count];
    var places = new long[count];
    for (int i = 0; i < count; i++) {
      places[i] = i == 0 ? 0 : after(rows, places[i - 1]);
      byte[] head = Arrays.copyOf(keyAt(rows, places[i]), Long.BYTES);
      heads[i] = ByteBuffer.wrap(head).getLong() ^ Long.MIN_VALUE;
    }
    LongArrays.radixSort(heads, places);
    for (int from = 0, to = 1; from < count; to++) {
      if (to == count || heads[to] != heads[from]) {
        LongArrays.quickSort(
            places, from, to, (a, b) -> Arrays.compareUnsigned(keyAt(rows, a), keyAt(rows, b)));
        from = to;
      }
    }
    return LongArrayList.wrap(places);
  }

  private static long after(MemorySegment rows, long row) {
    return row + HEADER_BYTES + rows.get(LENGTH, row) + rows.get(LENGTH, row + Integer.BYTES);
  }

  private static byte[] keyAt(MemorySegment rows, long row) {
    return bytesAt(rows, row + HEADER_BYTES, rows.get(LENGTH, row));
  }

  private static byte[] bytesAt(MemorySegment rows, long at, int length) {
    var bytes = new byte[length];
    MemorySegment.copy(rows, ValueLayout.JAVA_BYTE, at, bytes, 0, length);
    return bytes;
  }

  private Path unsorted(int bin) {
    return folder.resolve(bin + ".rows");
  }
}
