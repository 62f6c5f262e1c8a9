package dev.piecewise.store.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.store.contracts.log.LeadershipStart;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.log.LogDependency;
import dev.piecewise.store.contracts.table.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What no search can judge: sizes in bytes, and tables of many rows. */
class PacingTest {
  private static final int SAVE_AFTER_COMMANDS = 2;
  private static final int SAVE_AFTER_BYTES = 50_000;
  private static final int CHUNK_BYTES = 10_000;
  private static final Duration ANY = Duration.ofSeconds(1);
  private static final TableSettings SETTINGS =
      new TableSettings(
          SAVE_AFTER_COMMANDS, SAVE_AFTER_BYTES, ANY, CHUNK_BYTES, ANY, 2, Long.MAX_VALUE, ANY);

  private record Large(int approximateBytes) implements Table.Sized {}

  private final DrivenReplica source = new DrivenReplica(0, SETTINGS);

  @ParameterizedTest
  @CsvSource({"63, 1", "64, 1", "65, 1", "128, 1", "5000, 1", "300, 148", "20, 1000000"})
  void aCopyComesInBoundedChunksAndLeavesOnlyTheSourcesRows(int rows, int valueBytes) {
    var copier = new DrivenReplica(1, SETTINGS);
    copier.apply(new Disk.Put(Bytes.of("left over"), 1));
    for (int row = 0; row < rows; row++) {
      source.apply(new Disk.Put(Bytes.ofLong(row), new Large(valueBytes)));
    }

    Object asked = copier.receive(new Log.FetchSnapshot(0, rows)).getFirst();
    while (asked instanceof SnapshotTransfer.ChunkRequest chunkRequest) {
      var chunk = (SnapshotTransfer.Chunk) source.receive(chunkRequest).getFirst();
      assertThat((chunk.rows().size() - 1) * (Long.BYTES + valueBytes)).isLessThan(CHUNK_BYTES);
      List<Object> next = copier.receive(chunk);
      assertThat(next).hasSize(1);
      asked = next.getFirst();
    }

    assertThat(asked).isEqualTo(new Log.Open(rows));
    assertIsCopy(copier);
  }

  /** A slow disk makes its node drop chunks, so every attempt may be given up after a few. */
  @Test
  void aCopyThatIsGivenUpAfterEachChunkStillEnds() {
    var copier = new DrivenReplica(1, SETTINGS);
    fillWithChunks(5);
    List<Object> said = List.of();
    for (int attempt = 0; attempt < 5; attempt++) {
      said = takeOneChunk(copier, 5);
    }
    assertThat(said).containsExactly(new Log.Open(5));
    assertIsCopy(copier);
  }

  @Test
  void aResumedCopyStandsAtThePositionAndStampOfItsOldestChunk() {
    var copier = new DrivenReplica(1, SETTINGS);
    fillWithChunks(2);
    source.receive(new Log.Apply(3, new TableBatch(List.of(), 0, 7)));
    takeOneChunk(copier, 2);
    source.receive(new Log.Apply(4, new TableBatch(List.of(), 0, 8)));
    assertThat(takeOneChunk(copier, 2)).containsExactly(new Log.Open(3, 7));
  }

  @Test
  void aCopyBeginsAgainIfItsChunksAreTooOldOrItsTableHasChanged() {
    var copier = new DrivenReplica(1, SETTINGS);
    fillWithChunks(5);
    takeOneChunk(copier, 5);
    copier.apply(new Disk.Put(Bytes.ofLong(0), new Large(1)));
    assertThat(copier.receive(new Log.FetchSnapshot(0, 5)))
        .containsExactly(new SnapshotTransfer.ChunkRequest(1, Bytes.EMPTY, 5));

    var other = new DrivenReplica(2, SETTINGS);
    takeOneChunk(other, 5);
    assertThat(other.receive(new Log.FetchSnapshot(0, 6)))
        .containsExactly(new SnapshotTransfer.ChunkRequest(2, Bytes.EMPTY, 6));
  }

  /** A copy has its source's rows, and a note of the position that it was copied at. */
  private void assertIsCopy(DrivenReplica copier) {
    var expected = new TreeMap<>(source.rows());
    expected.put(Table.END.concat(Bytes.of("copied")), expected.get(StoredTable.POSITION_KEY));
    assertThat(copier.rows()).isEqualTo(expected);
  }

  private void fillWithChunks(int chunks) {
    for (int row = 0; row < chunks; row++) {
      source.apply(new Disk.Put(Bytes.ofLong(row), new Large(CHUNK_BYTES)));
    }
  }

  /** Returns what the copier says once its copy has ended, or has been given up. */
  private List<Object> takeOneChunk(DrivenReplica copier, long atLeast) {
    Object want = copier.receive(new Log.FetchSnapshot(0, atLeast)).getFirst();
    List<Object> said = copier.receive(source.receive(want).getFirst());
    while (said.getFirst() instanceof SnapshotTransfer.ChunkRequest) {
      said = copier.remind(new SnapshotReceiver.Overdue());
    }
    return said;
  }

  @Test
  void aLeaderTellsItsLogOfEachFullChunk() {
    fillWithChunks(2);
    source.receive(new Log.BecameLeader(7, new LeadershipStart(LogDependency.startOf(0))));
    assertThat(source.receive(new SnapshotTransfer.ChunkRequest(1, Bytes.EMPTY, 0)))
        .contains(new Log.SnapshotChunkSent(7, 1, Bytes.EMPTY, 2));
  }

  @Test
  void aChunkOfOneLargeRowReadsOnlyThatRowAndTheNext() {
    for (int row = 0; row < 100; row++) {
      source.apply(new Disk.Put(Bytes.ofLong(row), new Large(1 << 20)));
    }
    source.receive(new SnapshotTransfer.ChunkRequest(1, Bytes.EMPTY, 0));
    assertThat(source.rowsScanned()).isEqualTo(2);
  }

  @Test
  void smallRowsDoNotLeadAChunkToReadManyLargeOnes() {
    for (int row = 0; row < 1_000; row++) {
      source.apply(new Disk.Put(Bytes.ofLong(row), new Large(row < 100 ? 1 : 1 << 20)));
    }
    source.receive(new SnapshotTransfer.ChunkRequest(1, Bytes.EMPTY, 0));
    assertThat(source.rowsScanned()).isLessThanOrEqualTo(100 + 64 + 1);
  }

  /** Or the log, which stops at a number of bytes, would wait for ever. */
  @Test
  void theLogHearsOfLargeCommandsLongBeforeTheirNumberRequiresIt() {
    var replica = new DrivenReplica(0, TableSettings.production());
    var half = new Disk.Put(Bytes.of("a"), new Large(Log.PACE_BYTES / 2));
    for (long position = 2; position <= 6; position += 2) {
      assertThat(replica.apply(half)).isEmpty();
      assertThat(replica.apply(half)).containsExactly(new Log.Applied(position));
    }
  }

  @Test
  void theReplicasOfANodeSaveBeforeTheirCommandsAddUpTo512MiB() {
    var replica = new DrivenReplica(0, TableSettings.production());
    replica.shareUnsavedBytes((512 << 20) / 256);
    var mebibyte = new Disk.Put(Bytes.of("a"), new Large(1 << 20));
    assertThat(replica.apply(mebibyte)).noneMatch(Log.Checkpointed.class::isInstance);
    assertThat(replica.apply(mebibyte)).contains(new Log.Checkpointed(2));
  }

  @Test
  void replicasThatFillAlikeSaveAtDifferentTimes() {
    var command = new Disk.Put(Bytes.of("a"), new Large(10_000));
    var firstSaves = new ArrayList<Integer>();
    for (int node = 0; node < 12; node++) {
      var replica = new DrivenReplica(node, TableSettings.production());
      replica.shareUnsavedBytes(1_000_000);
      int commands = 1;
      while (replica.apply(command).stream().noneMatch(Log.Checkpointed.class::isInstance)) {
        commands++;
      }
      firstSaves.add(commands);
    }
    assertThat(firstSaves).doesNotHaveDuplicates().allMatch(it -> it >= 50 && it <= 100);
  }

  @Test
  void whatACommandDependsOnCountsTowardsItsSize() {
    var replica = new DrivenReplica(0, TableSettings.production());
    List<LogDependency> dependencies =
        IntStream.range(1, 256).mapToObj(shard -> new LogDependency(shard, 1, 1, 1, 1)).toList();
    replica.receive(new Log.BecameLeader(1, new LeadershipStart(LogDependency.startOf(0))));

    var write = new Table.Write(1, 1, List.of(new Disk.Delete(Bytes.of("a"))), dependencies);
    var proposed = (Log.Propose) replica.receive(write).getFirst();
    assertThat(((TableBatch) proposed.command()).sizeBytes()).isGreaterThan(255 * 4 * Long.BYTES);
  }

  @Test
  void oneLargeCommandIsSavedAtOnce() {
    assertThat(source.apply(new Disk.Put(Bytes.of("a"), new Large(SAVE_AFTER_BYTES))))
        .containsExactly(new Log.Checkpointed(1));
  }
}
