package dev.piecewise.store.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.store.contracts.log.LeadershipStart;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.log.LogDependency;
import dev.piecewise.store.contracts.table.SizeEstimates;
import dev.piecewise.store.contracts.table.Table;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator restarts the log from a replica whose copy has chunks from two positions. */
class TornTableTest {
  private static final Bytes MIDDLE = Bytes.of("m");
  private static final TableSettings SETTINGS = TableSettings.savingEvery(100);

  /** Release 0.1.0 keeps no image. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void withoutAnImageTheClientIsToldUnlessTheLogHadCaughtUpWithEveryChunk(boolean caughtUp) {
    var replica = new DrivenReplica(1, SETTINGS);
    finishAnInexactCopy(replica);
    replica.rows().subMap(BeforeImage.ROWS, BeforeImage.END_KEY.concat(Table.END)).clear();
    replica.restart();
    if (caughtUp) {
      replica.apply(new Disk.Delete(MIDDLE));
      replica.apply(new Disk.Delete(MIDDLE));
    }

    replica.receive(new Log.SkipTo(1_000));

    assertThat(
            replica
                .receive(new Log.BecameLeader(1, new LeadershipStart(LogDependency.startOf(0))))
                .contains(new Table.Torn(1)))
        .isEqualTo(!caughtUp);
  }

  /** B388. The second copy goes further, and a command is applied between the two. */
  @Test
  void unfinishedCopiesAreUndone() {
    var replica = new DrivenReplica(1, SETTINGS);
    replica.apply(put("a", 1), put("b", 1), put("c", 1), put("n", 1), put("z", 1));
    copyUpTo(MIDDLE, replica);
    replica.apply(
        put("d", 2),
        put("o", 2),
        new Disk.Delete(Bytes.of("b")),
        new Disk.DeleteRange(Bytes.of("c"), Bytes.of("d")));
    copyUpTo(Bytes.of("x"), replica);

    assertThat(replica.receive(new Log.SkipTo(1_000))).contains(new Log.Open(1_000, Log.NO_STAMP));

    assertThat(replica.scan(Bytes.EMPTY, Table.END, 100))
        .map(row -> row.key().utf8() + row.value())
        .containsExactly("a1", "d2", "n1", "o2", "z1");
    assertHasNoImage(replica);
  }

  @Test
  void theManyRowsUnderOneChunkAreKeptAndPutBackByPages() {
    var replica = new DrivenReplica(1, SETTINGS);
    var large = Bytes.wrap(new byte[BeforeImage.PAGE_BYTES]);
    replica.apply(put("a", new Large(large)), put("b", new Large(large)), put("c", 1));
    var before = replica.scan(Bytes.EMPTY, Table.TORN, 100);
    replica.receive(new Log.FetchSnapshot(0, 5));
    for (Bytes asked : List.of(Bytes.EMPTY, Bytes.EMPTY, MIDDLE)) {
      assertThat(replica.receive(chunkUpTo(MIDDLE)))
          .containsExactly(new SnapshotTransfer.ChunkRequest(1, asked, 5));
    }
    giveUp(replica);

    assertThat(replica.receive(new Log.SkipTo(1_000))).isEmpty();
    assertThat(replica.remind(new TableReplica.PageUndone(1_000, Bytes.of("a\0")))).isEmpty();
    assertThat(replica.remind(new TableReplica.PageUndone(1_000, Bytes.of("b\0")))).isNotEmpty();

    assertThat(replica.scan(Bytes.EMPTY, Table.TORN, 100)).isEqualTo(before);
  }

  @Test
  void theImageGoesOnceTheTableIsExact() {
    var copied = new DrivenReplica(1, SETTINGS);
    var caughtUp = new DrivenReplica(1, SETTINGS);
    for (var replica : List.of(copied, caughtUp)) {
      replica.apply(put("a", 1));
      copyUpTo(MIDDLE, replica);
    }

    copied.receive(new Log.FetchSnapshot(0, 5));
    copied.receive(chunk(MIDDLE, Table.END, 5));
    for (int position = 2; position <= 5; position++) {
      caughtUp.apply(put("a", position));
    }

    assertHasNoImage(copied);
    assertHasNoImage(caughtUp);
  }

  @Test
  void aTableThatBeganBlankIsBlankAgain() {
    var replica = new DrivenReplica(1, SETTINGS);
    copyUpTo(MIDDLE, replica);
    assertThat(replica.status().beforeCopy()).isZero();

    replica.receive(new Log.SkipTo(1_000));

    assertThat(replica.scan(Bytes.EMPTY, Table.END, 100)).isEmpty();
  }

  @Test
  void aFinishedCopyIsUndoneUntilTheLogHasReachedItsLatestChunk() {
    var replica = new DrivenReplica(1, SETTINGS);
    replica.apply(put("a", 1), put("z", 1));
    var before = replica.scan(Bytes.EMPTY, Table.END, 100);
    finishAnInexactCopy(replica);
    replica.apply(put("a", 6));
    replica.restart();

    replica.receive(new Log.SkipTo(1_000));

    assertThat(replica.scan(Bytes.EMPTY, Table.END, 100)).isEqualTo(before);
  }

  @Test
  void aCrashWhileACopyIsUndoneLeavesNoRowBehindThePosition() {
    var replica = new DrivenReplica(1, SETTINGS);
    replica.apply(put("a", new Large(Bytes.wrap(new byte[BeforeImage.PAGE_BYTES]))), put("z", 1));
    var before = replica.scan(Bytes.EMPTY, Table.END, 100);
    finishAnInexactCopy(replica);
    assertThat(replica.receive(new Log.SkipTo(1_000))).isEmpty();

    replica.restart();

    assertThat(replica.status().applied()).isOne();
    replica.receive(new Log.SkipTo(1_000));
    replica.remind(new TableReplica.PageUndone(1_000, Bytes.of("a\0")));
    assertThat(replica.scan(Bytes.EMPTY, Table.END, 100)).isEqualTo(before);
  }

  /** B469. Release 0.1.0 has gone on with the copy, and changed nothing but the rows. */
  @Test
  void whatAnEarlierReleaseHasCopiedSinceIsUndoneToo() {
    var replica = new DrivenReplica(1, SETTINGS);
    replica.apply(put("a", 1), put("z", 1));
    var before = replica.scan(Bytes.EMPTY, Table.END, 100);
    copyUpTo(MIDDLE, replica);
    replica.write(List.of(put("n", 5), put("z", 5)));
    replica.restart();

    replica.receive(new Log.SkipTo(1_000));

    assertThat(replica.scan(Bytes.EMPTY, Table.END, 100)).isEqualTo(before);
  }

  @Test
  void anImageThatWasNotWholeWhenAnEarlierReleaseBeganToCopyIsNotUsed() {
    var replica = new DrivenReplica(1, SETTINGS);
    replica.apply(put("a", new Large(Bytes.wrap(new byte[BeforeImage.PAGE_BYTES]))), put("z", 1));
    copyUpTo(MIDDLE, replica);
    replica.write(List.of(put("z", 5), new Disk.Put(StoredTable.COPIED_KEY, 5L)));

    replica.restart();

    assertThat(replica.status().beforeCopy()).isNull();
    assertHasNoImage(replica);
  }

  /** B468. */
  @Test
  void aCopyThatIsKeptIsNotUndone() {
    var replica = new DrivenReplica(1, SETTINGS);
    finishAnInexactCopy(replica);
    var copied = replica.scan(Bytes.EMPTY, Table.TORN, 100);

    replica.receive(new SnapshotTransfer.KeepCopy());
    assertThat(replica.status().beforeCopy()).isNull();
    replica.restart();
    replica.receive(new Log.SkipTo(1_000));

    assertThat(replica.scan(Bytes.EMPTY, Table.TORN, 100)).isNotEmpty().isEqualTo(copied);
    assertThat(replica.get(Table.TORN)).isNotNull();
  }

  /** B466. */
  @Test
  void theCopyOfAnInexactTableIsNotTakenForExact() {
    var source = new DrivenReplica(0, SETTINGS);
    finishAnInexactCopy(source);
    var copier = new DrivenReplica(1, SETTINGS);

    Object request = copier.receive(new Log.FetchSnapshot(0, 5)).getFirst();
    copier.receive(source.receive(request).getFirst());

    assertThat(copier.status().applied()).isEqualTo(5);
    assertThat(copier.status().exactFrom()).isEqualTo(7);
  }

  /** It stands at 5, and has rows of 7. A chunk is asked for again until its range is kept. */
  private static void finishAnInexactCopy(DrivenReplica replica) {
    replica.receive(new Log.FetchSnapshot(0, 5));
    replica.receive(chunkUpTo(MIDDLE));
    replica.receive(chunkUpTo(MIDDLE));
    assertThat(replica.receive(chunk(MIDDLE, Table.END, 7, put("z", 7))))
        .containsExactly(new Log.Open(5));
  }

  private record Large(Bytes bytes) implements Table.Sized {
    @Override
    public int approximateBytes() {
      return bytes.length();
    }
  }

  private static void assertHasNoImage(DrivenReplica replica) {
    assertThat(replica.rows().subMap(BeforeImage.ROWS, BeforeImage.END_KEY.concat(Table.END)))
        .isEmpty();
  }

  private static Disk.Put put(String key, Object value) {
    return new Disk.Put(Bytes.of(key), value);
  }

  private static SnapshotTransfer.Chunk chunkUpTo(Bytes end) {
    return chunk(Bytes.EMPTY, end, 5, put("a", 5), put("e", 5));
  }

  private static SnapshotTransfer.Chunk chunk(
      Bytes from, Bytes to, long position, Disk.Change... rows) {
    long bytes = Stream.of(rows).mapToLong(SizeEstimates::of).sum();
    return new SnapshotTransfer.Chunk(
        from, to, List.of(rows), bytes, position, Log.NO_STAMP, position);
  }

  private static void copyUpTo(Bytes end, DrivenReplica replica) {
    replica.receive(new Log.FetchSnapshot(0, 5));
    replica.receive(chunkUpTo(end));
    giveUp(replica);
  }

  private static void giveUp(DrivenReplica replica) {
    for (int attempt = 0; attempt < SETTINGS.chunkAttempts(); attempt++) {
      replica.remind(new SnapshotReceiver.Overdue());
    }
  }
}
