package dev.piecewise.runtime.disk;

import static dev.piecewise.runtime.disk.Segment.BLOCK_HEADER_BYTES;
import static dev.piecewise.runtime.disk.Segment.PAGE_BYTES;
import static dev.piecewise.runtime.disk.StoreKind.SEGMENT_BYTES;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.runtime.codec.Codec;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A compressed log is shorter, gives back what it was given, and bears damage as a plain one. */
@Timeout(120)
class LogCompressionTest {
  private static final SharedLog.Settings COMPRESSING =
      new SharedLog.Settings(SEGMENT_BYTES, Duration.ZERO, "test", true, _ -> {});

  /** Alike in all values, but with nothing to compress within one. */
  private static final String COMMON = noise(0, 200);

  private static final List<String> OWNERS = List.of("a", "b", "c");

  @TempDir Path folder;

  @Test
  void whatSmallWritesHaveInCommonIsStoredOnce() throws IOException {
    SegmentFiles segments = sampled();
    List<String> owners = IntStream.range(0, 500).mapToObj(it -> "owner " + it).toList();
    LogBlock block = blockOf(owners, 1);
    block.writeTo(segments.newest(), 0);
    assertThat(segments.newest().end()).isLessThan(block.payloadBytes() / 2);
    assertThat(segments.totalBytes())
        .as("the cleaner compares it with the rows' plain size")
        .isGreaterThan(SEGMENT_BYTES + block.payloadBytes());
    segments.close();
    assertThat(salvage(new HashSet<>())).containsAllEntriesOf(rowsOf(owners, 1));
  }

  @Test
  void writesOfEveryKindAndSizeAreReadBackBeforeAndAfterAStart() throws IOException {
    var failures = new CopyOnWriteArrayList<Throwable>();
    var script = new Script("scripted", 0);
    var expected = new HashMap<Bytes, Object>();
    var random = new Random(1);
    // The last life does not compress, and reads and cleans what the others did.
    for (SharedLog.Settings settings : List.of(COMPRESSING, COMPRESSING, StoreKind.LOG)) {
      try (var log =
          new SharedLog(folder, settings, Codec.of(List.of(), List.of()), failures::add)) {
        Disk scripted = log.disk("scripted", _ -> {});
        Disk sized = log.disk("sized", _ -> {});
        for (int round = 0; round < 40; round++) {
          assertThat(Script.rowsOn(scripted)).isEqualTo(script.rows());
          expected.forEach((key, value) -> assertThat(sized.get(key)).isEqualTo(value));
          for (int write = 0; write < 10; write++) {
            scripted.write(script.next());
            int length = random.nextInt(1 << random.nextInt(17));
            String value = random.nextBoolean() ? noise(length, length) : "x".repeat(length);
            Bytes key = Bytes.ofLong(random.nextInt(30));
            sized.put(key, value);
            expected.put(key, value);
          }
          sized.write(List.of());
          log.awaitSync();
        }
        log.verify(Files::newInputStream);
      }
    }
    assertThat(failures).isEmpty();
  }

  @Test
  void aFlippedBitInTheDictionaryOrInAWriteCostsAtMostTheOwnerOfThatWrite() throws IOException {
    byte[] whole = write(true);
    int payloadAt = PAGE_BYTES + BLOCK_HEADER_BYTES;
    var ownerAt = new ArrayList<Set<String>>();
    IntStream.range(0, payloadAt).forEach(_ -> ownerAt.add(Set.of()));
    LogRecordFormat.forEachWrite(
        whole,
        payloadAt,
        payloadAt + ByteBuffer.wrap(whole).getInt(PAGE_BYTES + 12),
        (start, owner, length, _, end) ->
            IntStream.range(start, end)
                .forEach(_ -> ownerAt.add(Set.of(new String(whole, owner, length, ISO_8859_1)))));
    assertThat(ownerAt.size() - payloadAt).isLessThan(COMMON.length());

    for (int at = 0; at < ownerAt.size(); at += at < PAGE_BYTES - 16 ? 13 : 1) {
      byte[] flipped = whole.clone();
      flipped[at] ^= (byte) (1 << (at % Byte.SIZE));
      Files.write(compressedFile(), flipped);
      assertThatThrownBy(this::recover).as("at %d", at).isInstanceOf(DamagedDisk.class);
      var lost = new HashSet<String>();
      Map<String, String> rows = salvage(lost);
      assertThat(lost).as("at %d", at).isEqualTo(ownerAt.get(at));
      Map<String, String> expected = rowsOf(OWNERS, 1);
      expected.keySet().removeAll(lost);
      assertThat(rows).as("at %d", at).isEqualTo(expected);
    }
  }

  @Test
  void aLostSectorOfTheHeaderCostsNothing() throws IOException {
    byte[] whole = write(true);
    for (int sector = 0; sector < PAGE_BYTES; sector += 512) {
      byte[] damaged = whole.clone();
      Arrays.fill(damaged, sector, sector + 512, (byte) 0);
      Files.write(compressedFile(), damaged);
      assertThat(salvage(new HashSet<>())).isEqualTo(rowsOf(OWNERS, 1));
    }
  }

  /** They are carried into a segment that has no dictionary. */
  @Test
  void theIntactWritesOfATornLastBlockAreKept() throws IOException {
    byte[] bytes = write(false);
    bytes[PAGE_BYTES + BLOCK_HEADER_BYTES + 12] ^= 1;
    Files.write(compressedFile(), bytes);
    Map<String, String> expected = rowsOf(OWNERS, 1);
    expected.putAll(rowsOf(List.of("a"), 0));
    assertThat(recover()).isEqualTo(expected);
    assertThat(recover()).isEqualTo(expected);
  }

  @Test
  void damageAfterRecoveryIsNeverServed() throws IOException {
    byte[] whole = write(true);
    var indexes = new HashMap<String, LogIndex>();
    var segments = new SegmentFiles(folder, COMPRESSING);
    segments.recover(replayInto(indexes));
    int reported = 0;
    for (int bit = 0; bit < 200 * Byte.SIZE; bit++) {
      byte[] flipped = whole.clone();
      flipped[PAGE_BYTES + bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      Files.write(compressedFile(), flipped);
      try {
        assertThat(rowsIn(indexes)).isEqualTo(rowsOf(OWNERS, 1));
      } catch (DamagedDisk _) {
        reported++;
      }
    }
    segments.close();
    assertThat(reported).isGreaterThan(100);
  }

  @Test
  void aSegmentOfZerosIsFullLongBeforeItsFileIs() throws IOException {
    SegmentFiles segments = sampled();
    int plainBytes = 0;
    while (!segments.newestIsFull()) {
      var block = new LogBlock(new byte[PAGE_BYTES]);
      append(block, "a", "\0".repeat(30_000));
      block.writeTo(segments.newest(), 0);
      plainBytes += block.payloadBytes();
    }
    segments.close();
    assertThat(plainBytes).isBetween(2 * SEGMENT_BYTES, 4 * SEGMENT_BYTES);
  }

  @Test
  void theSpareThatWasRetiredLastIsUsedFirst() throws IOException {
    SegmentFiles segments = sampled();
    segments.extend();
    segments.retireOldest();
    segments.retireOldest();
    segments.extend();
    segments.close();
    assertThat(folder.resolve("%016x.spare".formatted(0))).exists();
    assertThat(folder.resolve("%016x.spare".formatted(1))).doesNotExist();
  }

  /** A node's warm-up initializes every class before any store is opened. */
  @Test
  void itsClassesAreInitializedWithoutTheLibrary() throws Exception {
    URL[] classes = {Lz4.class.getProtectionDomain().getCodeSource().getLocation()};
    try (var fresh = new URLClassLoader(classes, ClassLoader.getPlatformClassLoader())) {
      for (Class<?> member : Lz4.class.getNestMembers()) {
        assertThat(Class.forName(member.getName(), true, fresh)).isNotSameAs(member);
      }
    }
  }

  /** A log whose second segment is empty, and has a dictionary drawn from the first. */
  private SegmentFiles sampled() throws IOException {
    var segments = new SegmentFiles(folder, COMPRESSING);
    segments.extend();
    for (int block = 0; block < 5; block++) {
      blockOf(OWNERS, 0).writeTo(segments.newest(), 0);
    }
    segments.extend();
    return segments;
  }

  /** Gives the second segment a block with one write of each owner. */
  private byte[] write(boolean vouched) throws IOException {
    SegmentFiles segments = sampled();
    blockOf(OWNERS, 1).writeTo(segments.newest(), 0);
    if (vouched) {
      blockOf(List.of(), 0).writeTo(segments.newest(), 0);
    }
    segments.close();
    return Files.readAllBytes(compressedFile());
  }

  private Path compressedFile() {
    return folder.resolve("%016x.log".formatted(1));
  }

  private Map<String, String> recover() throws IOException {
    var indexes = new HashMap<String, LogIndex>();
    var segments = new SegmentFiles(folder, COMPRESSING);
    try {
      segments.recover(replayInto(indexes));
      return rowsIn(indexes);
    } finally {
      segments.close();
    }
  }

  private Map<String, String> salvage(Set<String> lost) throws IOException {
    var indexes = new HashMap<String, LogIndex>();
    var segments = new SegmentFiles(folder, COMPRESSING);
    try {
      segments.salvage(replayInto(indexes), lost);
      indexes.keySet().removeAll(lost);
      return rowsIn(indexes);
    } finally {
      segments.close();
    }
  }

  private static BiConsumer<LogBlock, ByteBuffer> replayInto(Map<String, LogIndex> indexes) {
    return (block, writes) ->
        LogRecordFormat.replay(
            block, writes, owner -> indexes.computeIfAbsent(owner, LogIndex::new));
  }

  private static Map<String, String> rowsIn(Map<String, LogIndex> indexes) {
    var rows = new HashMap<String, String>();
    indexes.forEach(
        (owner, index) -> rows.put(owner, new String(index.get(Bytes.EMPTY).read(), ISO_8859_1)));
    return rows;
  }

  private static Map<String, String> rowsOf(List<String> owners, int version) {
    var rows = new HashMap<String, String>();
    owners.forEach(owner -> rows.put(owner, valueOf(owner, version)));
    return rows;
  }

  private static LogBlock blockOf(List<String> owners, int version) {
    var block = new LogBlock(new byte[PAGE_BYTES]);
    owners.forEach(owner -> append(block, owner, valueOf(owner, version)));
    return block;
  }

  private static void append(LogBlock block, String owner, String value) {
    LogRecordFormat write = new LogIndex(owner).newEdits();
    write.put(Bytes.EMPTY, value.getBytes(ISO_8859_1), value.length());
    write.appendTo(block);
  }

  private static String valueOf(String owner, int version) {
    return COMMON + owner + version;
  }

  private static String noise(int seed, int length) {
    var bytes = new byte[length];
    new Random(seed).nextBytes(bytes);
    return new String(bytes, ISO_8859_1);
  }
}
