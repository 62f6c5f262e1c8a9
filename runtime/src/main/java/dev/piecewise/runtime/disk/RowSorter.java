package dev.piecewise.runtime.disk;

import dev.piecewise.machine.Bytes;
import dev.piecewise.runtime.codec.Codec;
import dev.piecewise.runtime.codec.Encoder;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.rocksdb.EnvOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/**
 * Turns rows that come in any order into files that a {@link RocksStore} can {@linkplain
 * RocksStore#adopt adopt} as they are, one for each of some <em>bins</em>. Rows wait in {@link
 * ScratchFile}s, so sorting a bin takes 16 bytes of heap for each of its rows. Thread-safe.
 */
public final class RowSorter {
  private static final int BUFFER_BYTES = 16 << 10;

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

  private interface Taker<E extends Exception> {
    void take(ScratchFile.Row row) throws E;
  }

  private final Path folder;
  private final Codec codec;
  private final ScratchFile[] unsorted;

  /** The folder is for scratch, and is the caller's to erase. */
  public RowSorter(Path folder, int bins, Codec codec) throws IOException {
    DurableFiles.create(folder);
    this.folder = folder;
    this.codec = codec;
    unsorted =
        IntStream.range(0, bins)
            .mapToObj(bin -> new ScratchFile(folder.resolve(bin + ".rows")))
            .toArray(ScratchFile[]::new);
  }

  /** One thread's way in. Its rows count once it is closed. */
  public final class Chute implements AutoCloseable {
    private final Encoder encoder = codec.newEncoder();
    private final ByteBuffer[] buffers = new ByteBuffer[unsorted.length];

    public void add(int bin, Bytes key, Object value) {
      int length = encoder.encode(value);
      int needed = ScratchFile.bytesOf(key.length(), length);
      empty(bin, needed);
      if (buffers[bin] == null || buffers[bin].capacity() < needed) {
        buffers[bin] = ByteBuffer.allocate(Math.max(needed, BUFFER_BYTES));
      }
      ScratchFile.put(buffers[bin], key.unwrap(), encoder.array(), length);
      // A large row fills its buffer, and must not stay in memory for each of many bins.
      empty(bin, 1);
    }

    /** Writes a buffer out unless it has so much room. */
    private void empty(int bin, int room) {
      ByteBuffer buffer = buffers[bin];
      if (buffer == null || buffer.remaining() >= room) {
        return;
      }
      unsorted[bin].append(buffer);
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
    try (var tuning = TableFileBlocks.newOptions();
        var options = new Options(tuning.database, tuning.familyOf(""));
        var environment = new EnvOptions();
        var writer = new SstFileWriter(environment, options)) {
      writer.open(sorted.toString());
      takeInOrder(unsorted[bin], row -> writer.put(row.key(), row.value()));
      writer.finish();
    } catch (RocksDBException e) {
      throw new IOException(e.getMessage(), e);
    }
    unsorted[bin].delete();
    return sorted;
  }

  /**
   * In place of {@link #sort}: gives a bin's values, if it has any, in the order of their keys.
   * Only its return shows that none was left out.
   */
  public void drain(int bin, Consumer<Object> values) throws IOException {
    if (unsorted[bin].rows() > 0) {
      takeInOrder(unsorted[bin], row -> values.accept(codec.decode(row.value())));
      unsorted[bin].delete();
    }
  }

  /** A sort can take minutes, so each row is verified again when it is taken, as is the order. */
  private static <E extends Exception> void takeInOrder(ScratchFile file, Taker<E> taker)
      throws IOException, E {
    try (var arena = Arena.ofConfined()) {
      ScratchFile.Mapped rows = file.map(arena);
      byte[] previous = null;
      for (long place : placesInOrder(file, rows)) {
        ScratchFile.Row row = rows.read(place);
        int order = Arrays.compareUnsigned(previous, row.key());
        if (order == 0) {
          throw new RepeatedKey(row.key());
        }
        file.require(order < 0);
        taker.take(row);
        previous = row.key();
      }
    }
  }

  /** By the first eight bytes of each key, and only then, if need be, by the rest. */
  private static long[] placesInOrder(ScratchFile file, ScratchFile.Mapped rows) {
    int count = Math.toIntExact(file.rows());
    var heads = new long[count];
    var places = new long[count];
    long place = 0;
    for (int i = 0; i < count; i++) {
      ScratchFile.Row row = rows.read(place);
      places[i] = place;
      place = row.next();
      byte[] head = Arrays.copyOf(row.key(), Long.BYTES);
      heads[i] = ByteBuffer.wrap(head).getLong() ^ Long.MIN_VALUE;
    }
    LongArrays.radixSort(heads, places);
    for (int from = 0, to = 1; from < count; to++) {
      if (to == count || heads[to] != heads[from]) {
        LongArrays.quickSort(
            places,
            from,
            to,
            (a, b) -> Arrays.compareUnsigned(rows.unverifiedKey(a), rows.unverifiedKey(b)));
        from = to;
      }
    }
    return places;
  }
}
