package dev.piecewise.store.backup;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Require;
import dev.piecewise.runtime.codec.Codec;
import dev.piecewise.runtime.codec.Encoder;
import dev.piecewise.runtime.disk.RowSorter;
import dev.piecewise.store.backup.BackupManifest.DataFile;
import dev.piecewise.store.contracts.backup.Backup;
import dev.piecewise.store.contracts.ops.Sha256;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.shard.IdFence;
import dev.piecewise.store.contracts.shard.ScanCursors;
import dev.piecewise.store.contracts.shard.SlotRange;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.util.Collection;
import java.util.EnumMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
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
  private final Codec codec =
      Codec.of(List.of(), List.of(Backup.Page.class, Backup.Entries.class, RowChange.class));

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
  public void entries(int firstSlot, Backup.Entries entries) {
    partAt(Backup.Section.KEYS, firstSlot).entryPages.append(firstSlot, entries);
  }

  @Override
  public void change(RowChange change) {
    int bin = partAt(change.section(), ScanCursors.slotOf(change.cursor())).binOf(change.cursor());
    chute.add(bin, change.order(changes++), change);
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

    private final SpooledPages<Backup.Page> pages;
    private final SpooledPages<Backup.Entries> entryPages;

    private long expiredBelowMillis = Long.MIN_VALUE;
    private IdFence fence = IdFence.NONE;
    private long rows;
    private long streams;
    private long entries;
    private long expiring;
    private DataFile merged;
    private RuntimeException failure;

    Part(Backup.Section section, SlotRange slots, int firstBin) {
      this.section = section;
      this.slots = slots;
      this.firstBin = firstBin;
      String name = section.name().toLowerCase(Locale.ROOT);
      pages = new SpooledPages<>(scratch, name, Backup.Page.class, codec, encoder);
      entryPages =
          new SpooledPages<>(scratch, name + "-entries", Backup.Entries.class, codec, encoder);
    }

    int binOf(long cursor) {
      long start = ScanCursors.startOf(slots.first());
      return firstBin + (int) ((cursor - start) * binsInAPart / (end() - start));
    }

    void append(int chain, Backup.Page page) {
      expiredBelowMillis = Math.max(expiredBelowMillis, page.expiredBelowMillis());
      fence = fence.and(IdFence.closing(page.closed()));
      pages.append(chain, page);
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
        var merger =
            new PageMerger(
                pages,
                entryPages.flatten(Backup.Entries::rows),
                (name, content) -> write(out, name, content));
        for (int bin = firstBin; bin < firstBin + binsInAPart; bin++) {
          sorter.drain(bin, change -> merger.apply((RowChange) change));
        }
        Require.that(merger.finish() == end(), "the pages cover their slots");
        out.flush();
        file.force(true);
        String sha256 = HexFormat.of().formatHex(summed.getMessageDigest().digest());
        return new DataFile(
            section,
            slots.first(),
            slots.last(),
            expiredBelowMillis,
            rows,
            file.size(),
            sha256,
            fence.closed(),
            streams,
            entries,
            expiring);
      }
    }

    private void write(DataOutputStream out, Bytes name, Backup.Content content) {
      rows += content instanceof Backup.Entry ? 0 : 1;
      streams += content instanceof Backup.Head ? 1 : 0;
      entries += content instanceof Backup.Entry ? 1 : 0;
      expiring += content instanceof Backup.Value value && value.expiry().isPresent() ? 1 : 0;
      try {
        RowFormat.write(out, name, content);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    private long end() {
      return ScanCursors.startOf(slots.last() + 1);
    }
  }
}
