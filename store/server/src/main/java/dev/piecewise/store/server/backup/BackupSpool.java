package dev.piecewise.store.server.backup;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Require;
import dev.piecewise.runtime.codec.Codec;
import dev.piecewise.runtime.codec.Encoder;
import dev.piecewise.runtime.disk.RowSorter;
import dev.piecewise.store.contracts.backup.Backup;
import dev.piecewise.store.contracts.ops.Sha256;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.shard.ScanCursors;
import dev.piecewise.store.contracts.shard.SlotRange;
import dev.piecewise.store.contracts.shard.Subtransaction;
import dev.piecewise.store.server.backup.BackupManifest.DataFile;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.util.Collection;
import java.util.EnumMap;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Keeps a backup's pages and changes on disk as they come, and then merges them into its data
 * files. The changes are sorted a bin at a time, which takes 16 bytes of heap for each in the bin.
 * A failure of the disk is an {@link UncheckedIOException}.
 */
public final class BackupSpool implements BackupSink {
  private static final int BINS_IN_A_SECTION = 256;

  private final Path scratch;
  private final Path data;

  /** Only this process reads what it writes, so the types need no fixed numbers. */
  private final Codec codec = Codec.of(List.of(), List.of(Backup.Page.class, RowChange.class));

  private final Encoder encoder = codec.newEncoder();
  private final Map<Backup.Section, NavigableMap<Integer, Part>> parts =
      new EnumMap<>(Backup.Section.class);
  private final int binsInAPart;
  private final RowSorter sorter;
  private final RowSorter.Chute chute;
  private long changes;

  BackupSpool(Path scratch, Path data, Collection<Integer> firstSlots) throws IOException {
    this.scratch = scratch;
    this.data = data;
    var firsts = new TreeSet<>(firstSlots);
    firsts.add(0);
    binsInAPart = Math.ceilDiv(BINS_IN_A_SECTION, firsts.size());
    int bins = 0;
    for (Backup.Section section : Backup.Section.values()) {
      parts.put(section, new TreeMap<>());
      for (int first : firsts) {
        int last = Objects.requireNonNullElse(firsts.higher(first), Slots.COUNT) - 1;
        parts.get(section).put(first, new Part(section, new SlotRange(first, last), bins));
        bins += binsInAPart;
      }
    }
    sorter = new RowSorter(scratch.resolve("changes"), bins, codec);
    chute = sorter.newChute();
  }

  @Override
  public void page(Backup.Section section, int firstSlot, Backup.Page page) {
    partAt(section, firstSlot).append(firstSlot, page);
  }

  @Override
  public void commit(long sequence, Subtransaction part) {
    for (RowChange change : RowChange.of(sequence, part)) {
      var order = ByteBuffer.allocate(3 * Long.BYTES);
      order.putLong(change.cursor()).putLong(sequence).putLong(changes++);
      int bin =
          partAt(change.section(), ScanCursors.slotOf(change.cursor())).binOf(change.cursor());
      chute.add(bin, Bytes.wrap(order.array()), change);
    }
  }

  /** Writes the data files durably, on all processors. It ends only when none is being written. */
  public List<DataFile> merge() {
    chute.close();
    List<Part> all = parts.values().stream().flatMap(it -> it.values().stream()).toList();
    all.parallelStream().forEach(Part::tryToMerge);
    return all.stream().map(Part::merged).toList();
  }

  private Part partAt(Backup.Section section, int slot) {
    return parts.get(section).floorEntry(slot).getValue();
  }

  /** What goes into one data file. */
  private final class Part {
    private final Backup.Section section;
    private final SlotRange slots;
    private final int firstBin;

    /** Where each chain of pages begins. There are several if the shard has split meanwhile. */
    private final NavigableSet<Integer> chains = new TreeSet<>();

    private long expiredBelowMillis = Long.MIN_VALUE;
    private long rows;
    private DataFile merged;
    private RuntimeException failure;

    Part(Backup.Section section, SlotRange slots, int firstBin) {
      this.section = section;
      this.slots = slots;
      this.firstBin = firstBin;
    }

    int binOf(long cursor) {
      long start = ScanCursors.startOf(slots.first());
      return firstBin + (int) ((cursor - start) * binsInAPart / (end() - start));
    }

    void append(int chain, Backup.Page page) {
      chains.add(chain);
      expiredBelowMillis = Math.max(expiredBelowMillis, page.expiredBelowMillis());
      int length = encoder.encode(page);
      try (var out = new DataOutputStream(Files.newOutputStream(fileOf(chain), CREATE, APPEND))) {
        out.writeInt(length);
        out.write(encoder.array(), 0, length);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    void tryToMerge() {
      try {
        merged = merge();
      } catch (IOException e) {
        failure = new UncheckedIOException(e);
      } catch (RuntimeException e) {
        failure = e;
      }
    }

    DataFile merged() {
      if (failure != null) {
        throw failure;
      }
      return merged;
    }

    private DataFile merge() throws IOException {
      Path path = data.resolve(DataFile.nameOf(section, slots.first()));
      try (var file = FileChannel.open(path, CREATE_NEW, WRITE)) {
        var summed = new DigestOutputStream(Channels.newOutputStream(file), Sha256.newDigest());
        var out = new DataOutputStream(new BufferedOutputStream(summed, BackupFolder.BUFFER_BYTES));
        var merger = new PageMerger(new Pages(), (name, content) -> write(out, name, content));
        for (int bin = firstBin; bin < firstBin + binsInAPart; bin++) {
          sorter.drain(bin, change -> merger.apply((RowChange) change));
        }
        Require.that(merger.finish() == end(), "the pages cover their slots");
        out.flush();
        file.force(true);
        String sha256 = HexFormat.of().formatHex(summed.getMessageDigest().digest());
        return new DataFile(
            section, slots.first(), slots.last(), expiredBelowMillis, rows, file.size(), sha256);
      }
    }

    private void write(DataOutputStream out, Bytes name, Backup.Content content) {
      rows++;
      try {
        RowFormat.write(out, name, content);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    private long end() {
      return ScanCursors.startOf(slots.last() + 1);
    }

    private Path fileOf(int chain) {
      return scratch.resolve(DataFile.nameOf(section, chain));
    }

    /** Reads the pages back in order, and deletes each file after its last. */
    private final class Pages implements Iterator<Backup.Page> {
      private long offset;

      @Override
      public boolean hasNext() {
        return !chains.isEmpty();
      }

      @Override
      public Backup.Page next() {
        Path path = fileOf(chains.getFirst());
        try {
          byte[] page = readPage(path);
          if (offset == Files.size(path)) {
            Files.delete(fileOf(chains.removeFirst()));
            offset = 0;
          }
          return (Backup.Page) codec.decode(page);
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }

      private byte[] readPage(Path path) throws IOException {
        try (var file = new RandomAccessFile(path.toFile(), "r")) {
          file.seek(offset);
          var page = new byte[file.readInt()];
          file.readFully(page);
          offset = file.getFilePointer();
          return page;
        }
      }
    }
  }
}
