package dev.piecewise.runtime.disk;

import static dev.piecewise.runtime.disk.Segment.PAGE_BYTES;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Whom damage to the shared log harms. Each write puts its owner's one row anew. */
@Timeout(120)
class LogSalvageTest {
  private static final List<List<String>> BLOCKS =
      List.of(List.of("a1", "b1", "c1"), List.of("b2"), List.of("a2", "b3", "a3", "c2"));
  private static final Map<String, String> ROWS = Map.of("a", "a3", "b", "b3", "c", "c2");

  @TempDir Path folder;

  @Test
  void aFlippedBitAnywhereCostsAtMostTheOwnerOfTheWriteThatItIsIn() throws IOException {
    byte[] whole = write(true);
    var harmed = new HashSet<String>();
    for (int at = 0; at < whole.length; at++) {
      // Padding is passed over, but not the zeros among a block's fields.
      if (at % (PAGE_BYTES / 2) > 160 && at % PAGE_BYTES < PAGE_BYTES - 160) {
        continue;
      }
      byte[] flipped = whole.clone();
      flipped[at] ^= (byte) (1 << (at % Byte.SIZE));
      Files.write(file(), flipped);
      var lost = new HashSet<String>();
      var expected = new HashMap<>(ROWS);
      Map<String, String> rows = salvage(lost);
      expected.keySet().removeAll(lost);
      assertThat(rows).as("at %d", at).isEqualTo(expected);
      assertThat(lost).as("at %d", at).isEqualTo(ownersOfByte(at));
      harmed.addAll(lost);
    }
    assertThat(harmed).isEqualTo(ROWS.keySet());
  }

  @Test
  void aLostPageCostsOnlyTheOwnersThatWroteToIt() throws IOException {
    byte[] bytes = write(true);
    Arrays.fill(bytes, 2 * PAGE_BYTES, 3 * PAGE_BYTES, (byte) 0);
    Files.write(file(), bytes);
    assertThat(salvage(new HashSet<>())).isEqualTo(Map.of("a", "a3", "c", "c2"));
  }

  /** It passes for a torn write, so the one that it harms goes back to before that block. */
  @Test
  void damageToTheLastBlockTakesNothingFromItsOtherOwners() throws IOException {
    byte[] bytes = write(false);
    damageA3(bytes);
    Files.write(file(), bytes);
    Map<String, String> expected = Map.of("a", "a1", "b", "b3", "c", "c2");
    assertThat(salvage(new HashSet<>())).isEqualTo(expected);
    for (int start = 0; start < 2; start++) {
      var indexes = new HashMap<String, LogIndex>();
      var segmentFiles = new SegmentFiles(folder, StoreKind.LOG);
      segmentFiles.recover(
          (logBlock, writes) ->
              LogRecordFormat.replay(
                  logBlock, writes, owner -> indexes.computeIfAbsent(owner, LogIndex::new)));
      assertThat(rowsIn(indexes)).isEqualTo(expected);
      segmentFiles.close();
    }
  }

  @Test
  void aDroppedWriteIsLoggedOnceWithItsOwner() throws IOException {
    byte[] bytes = write(false);
    damageA3(bytes);
    Files.write(file(), bytes);
    assertThat(loggedByARecovery()).contains("The last block of " + file(), "writes of [a]");
    assertThat(loggedByARecovery()).isEmpty();
  }

  @Test
  void soIsABlockOfWhichOnlyTheBeginningWasWritten() throws IOException {
    Files.write(file(), Arrays.copyOf(write(false), 3 * PAGE_BYTES + 40));
    assertThat(loggedByARecovery()).contains("writes of all machines");
  }

  private String loggedByARecovery() throws IOException {
    PrintStream standard = System.err;
    var logged = new ByteArrayOutputStream();
    var segmentFiles = new SegmentFiles(folder, StoreKind.LOG);
    System.setErr(new PrintStream(logged, true, ISO_8859_1));
    try {
      segmentFiles.recover((_, _) -> {});
    } finally {
      System.setErr(standard);
      segmentFiles.close();
    }
    return logged.toString(ISO_8859_1);
  }

  /** The label of the torn block shows that the damaged one was synced. */
  @Test
  void damageBeforeATornBlockThatLacksItsHeaderIsNotTakenForTorn() throws IOException {
    byte[] bytes = write(true);
    damageA3(bytes);
    Arrays.fill(bytes, 4 * PAGE_BYTES, 4 * PAGE_BYTES + 512, (byte) 0);
    Files.write(file(), bytes);
    assertThat(salvage(new HashSet<>())).isEqualTo(Map.of("b", "b3", "c", "c2"));
  }

  /** Cutting it off as torn would leave a hole, since it may hold rows that the cleaner moved. */
  @Test
  void aDamagedLastBlockThatLetASegmentGoIsNotTakenForTorn() throws IOException {
    var segmentFiles = new SegmentFiles(folder, StoreKind.LOG);
    segmentFiles.extend();
    segmentFiles.extend();
    blockOf(BLOCKS.getFirst()).writeTo(segmentFiles.newest(), 0);
    blockOf(BLOCKS.getLast()).writeTo(segmentFiles.newest(), 1);
    segmentFiles.retireOldest();
    segmentFiles.close();
    Path file = folder.resolve("%016x.log".formatted(1));
    Files.writeString(file, Files.readString(file, ISO_8859_1).replace("a3", "a4"), ISO_8859_1);
    assertThat(salvage(new HashSet<>())).isEqualTo(Map.of("b", "b3", "c", "c2"));
  }

  /** Headers have a random salt, which may spell anything, so it looks only in the payload. */
  private static void damageA3(byte[] file) {
    int payload = BLOCKS.size() * PAGE_BYTES + Segment.BLOCK_HEADER_BYTES;
    file[new String(file, ISO_8859_1).indexOf("a3", payload)] ^= 1;
  }

  private static Set<String> ownersOfByte(int at) {
    int block = at / PAGE_BYTES - 1;
    if (block < 0 || block >= BLOCKS.size()) {
      return Set.of();
    }
    List<String> values = BLOCKS.get(block);
    int write =
        Math.floorDiv(
            at % PAGE_BYTES - Segment.BLOCK_HEADER_BYTES, blockOf(List.of("a1")).payloadBytes());
    return write >= 0 && write < values.size() ? Set.of(ownerOf(values.get(write))) : Set.of();
  }

  private byte[] write(boolean vouched) throws IOException {
    var segmentFiles = new SegmentFiles(folder, StoreKind.LOG);
    segmentFiles.extend();
    for (List<String> values : BLOCKS) {
      blockOf(values).writeTo(segmentFiles.newest(), 0);
    }
    if (vouched) {
      blockOf(List.of()).writeTo(segmentFiles.newest(), 0);
    }
    segmentFiles.close();
    return Files.readAllBytes(file());
  }

  private static LogBlock blockOf(List<String> values) {
    var logBlock = new LogBlock(new byte[PAGE_BYTES]);
    for (String value : values) {
      LogRecordFormat logRecordFormat = new LogIndex(ownerOf(value)).newEdits();
      logRecordFormat.put(Bytes.EMPTY, value.getBytes(ISO_8859_1), value.length());
      logRecordFormat.appendTo(logBlock);
    }
    return logBlock;
  }

  private static String ownerOf(String value) {
    return value.substring(0, 1);
  }

  private Map<String, String> salvage(Set<String> lost) throws IOException {
    var indexes = new HashMap<String, LogIndex>();
    var segmentFiles = new SegmentFiles(folder, StoreKind.LOG);
    try {
      segmentFiles.salvage(
          (logBlock, writes) ->
              LogRecordFormat.replay(
                  logBlock, writes, owner -> indexes.computeIfAbsent(owner, LogIndex::new)),
          lost);
      indexes.keySet().removeAll(lost);
      return rowsIn(indexes);
    } finally {
      segmentFiles.close();
    }
  }

  private static Map<String, String> rowsIn(Map<String, LogIndex> indexes) {
    var rows = new TreeMap<String, String>();
    indexes.forEach(
        (owner, index) -> rows.put(owner, new String(index.get(Bytes.EMPTY).read(), ISO_8859_1)));
    return rows;
  }

  private Path file() {
    return folder.resolve("%016x.log".formatted(0));
  }
}
