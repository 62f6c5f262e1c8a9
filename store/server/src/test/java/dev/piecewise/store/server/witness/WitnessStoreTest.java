package dev.piecewise.store.server.witness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Ref;
import dev.piecewise.runtime.codec.Codec;
import dev.piecewise.store.contracts.placement.ClusterMember;
import dev.piecewise.store.contracts.placement.ClusterSettings;
import dev.piecewise.store.contracts.placement.DiskMark;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.placement.Witness;
import dev.piecewise.store.contracts.placement.WitnessRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WitnessStoreTest {
  private static final String FOUNDING = "a".repeat(16);
  private static final String HERE = "../witness";
  private static final Ref<Witness.Reply> CLIENT = Witness.CLIENT.at(1);

  @TempDir Path dir;

  private final AtomicLong generation = new AtomicLong();
  private WitnessAccess access;
  private WitnessStore store;

  @BeforeEach
  void claim() throws IOException {
    WitnessFolder.prepare(dir.resolve("witness"));
    new WitnessFolder(dir.resolve("witness"), FOUNDING).claimForFounding("founder");
    access = new WitnessAccess(dir.resolve("node"), FOUNDING);
    var codec = Codec.of(List.of(), List.of(WitnessRecord.class));
    store =
        new WitnessStore(
            access, new WitnessRedirect(dir), codec, generation::get, _ -> {}, (_, _) -> {});
  }

  private Witness.Reply read(String location) {
    return store.answer(new Witness.Read(location, CLIENT)).join();
  }

  private Witness.Reply write(WitnessRecord record) {
    return store.answer(new Witness.Write(HERE, record, CLIENT)).join();
  }

  private Witness.Reply recordStart(DiskMark mark) {
    return store.answer(new Witness.RecordStart(HERE, mark, CLIENT)).join();
  }

  private static WitnessRecord record(long position, DiskMark... marks) {
    return new WitnessRecord(position, Topology.NONE, List.of(marks));
  }

  @Test
  void aStartIsKeptUntilARecordReplacesIt() {
    var earlier = new DiskMark(1, 4, -7, 0);
    var logged = new DiskMark(1, 5, Long.MIN_VALUE, 0);
    var rival = new DiskMark(1, 5, 3, 0);
    var other = new DiskMark(2, 1, 9, 0);
    for (DiskMark mark : List.of(earlier, logged, rival, other)) {
      assertThat(recordStart(mark)).isEqualTo(new Witness.StartRecorded(HERE, mark));
    }
    assertThat(read(HERE))
        .isEqualTo(new Witness.Contents(HERE, Optional.empty(), List.of(earlier, rival, logged)));

    WitnessRecord record = record(1, new DiskMark(1, 5, Long.MIN_VALUE, 80));

    assertThat(write(record)).isEqualTo(new Witness.Written(HERE, record, List.of(rival, other)));
    assertThat(read(HERE))
        .isEqualTo(new Witness.Contents(HERE, Optional.of(record), List.of(rival, logged)));
  }

  @Test
  void aLaterMarkThanTheRecordsIsKeptAndSoIsThatOfAProcessWhichHasJustBeenReplaced() {
    var replaced = new DiskMark(1, 4, 40, 99);
    var later = new DiskMark(1, 5, 50, 3);
    List.of(replaced, new DiskMark(1, 5, 50, 2), later).forEach(this::recordStart);

    WitnessRecord record = record(1, new DiskMark(1, 5, 50, 1));
    assertThat(write(record)).isEqualTo(new Witness.Written(HERE, record, List.of(later)));
    assertThat(read(HERE))
        .isEqualTo(new Witness.Contents(HERE, Optional.of(record), List.of(replaced, later)));
  }

  /** B399. The node has run without the share, so it has yet to see its clone's start. */
  @Test
  void aStartStaysUntilItsNodeHasLongHadTheShare() {
    var clone = new DiskMark(1, 4, 40, 9);
    recordStart(clone);
    write(record(1, new DiskMark(1, 5, 50, 100)));
    recordStart(new DiskMark(1, 5, 50, 101));
    write(record(2, new DiskMark(1, 5, 50, 101)));
    assertThat(((Witness.Contents) read(HERE)).starts()).contains(clone);

    write(record(3, new DiskMark(1, 5, 50, 200)));
    assertThat(((Witness.Contents) read(HERE)).starts()).doesNotContain(clone);
  }

  /** The write had hung, so the directory has not gone on from its position. */
  @Test
  void aWriteThatLandsLateDoesNotMakeAFormerWitnessForgetItsSuccessor() {
    var settings = new ClusterSettings(1, "../next", List.of(HERE));
    var moved = new Topology(1, List.of(), List.of(), Optional.of(settings), Optional.empty());
    write(record(3));
    store.answer(new Witness.Forward(HERE, new WitnessRecord(7, moved, List.of()), CLIENT)).join();

    write(record(7));
    assertThat(((Witness.Contents) read(HERE)).latest().orElseThrow().topology()).isEqualTo(moved);
  }

  @Test
  void theStartsOfARemovedNodeArePruned() {
    var addresses = new ClusterMember.Addresses("a:1", "a:2");
    var removed = new ClusterMember(0, 1, addresses, ClusterMember.Role.REMOVED);
    var record = new WitnessRecord(1, new Topology(1, List.of(removed), List.of()), List.of());
    recordStart(new DiskMark(0, 1, 1, 0));

    assertThat(write(record)).isEqualTo(new Witness.Written(HERE, record, List.of()));
  }

  @Test
  void anEarlierRecordOrAnotherAtTheSamePlaceIsSupersededAndPrunesNoStart() {
    var start = new DiskMark(1, 1, 1, 0);
    recordStart(start);
    write(record(5));

    assertThat(write(record(4, start))).isEqualTo(new Witness.Superseded(HERE, record(5)));
    assertThat(write(record(5, start))).isEqualTo(new Witness.Superseded(HERE, record(5)));
    assertThat(write(record(5))).isEqualTo(new Witness.Written(HERE, record(5), List.of(start)));
  }

  @Test
  void aNodeOfAnotherGenerationNeitherReadsNorWrites() throws IOException {
    generation.set(1);

    assertThat(List.of(read(HERE), write(record(1)), recordStart(new DiskMark(1, 1, 1, 0))))
        .hasOnlyElementsOfType(Witness.Failed.class);
    assertThat(WitnessFolder.filesIn(dir.resolve("witness"))).hasSize(1);
  }

  /** Or naming an erased witness again would let old disks serve. */
  @Test
  void aReservedFolderConfirmsNoDisk() throws IOException {
    new WitnessFolder(dir.resolve("next"), FOUNDING).reserve(0);

    assertThat(read("../next")).isInstanceOf(Witness.Failed.class);
  }

  @Test
  void noStartIsRecordedOnAnEmptyMountPoint() throws IOException {
    Files.move(dir.resolve("witness"), dir.resolve("unmounted"));
    Files.createDirectory(dir.resolve("witness"));

    assertThat(recordStart(new DiskMark(1, 1, 1, 0))).isInstanceOf(Witness.Failed.class);
    assertThat(dir.resolve("witness")).isEmptyDirectory();
  }

  @Test
  void aLocationThatHangsHoldsUpNoOtherAndQueuesLittle() {
    var server = new CompletableFuture<Void>();
    var hung = access.submit("../hung", _ -> server.join());
    CompletableFuture<Witness.Reply> last = null;
    for (int request = 0; request < 100; request++) {
      last = store.answer(new Witness.Read("../hung", CLIENT));
    }

    assertThat(last)
        .isCompletedWithValue(new Witness.Failed("../hung", "its file system does not answer"));
    assertThat(write(record(1))).isInstanceOf(Witness.Written.class);
    assertThat(hung).isNotDone();
    server.complete(null);
  }
}
