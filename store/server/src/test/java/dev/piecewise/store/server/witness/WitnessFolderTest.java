package dev.piecewise.store.server.witness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.server.witness.WitnessFile.Kind;
import dev.piecewise.store.server.witness.WitnessFile.Name;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WitnessFolderTest {
  private static final String OURS = "a".repeat(16);
  private static final String THEIRS = "b".repeat(16);

  @TempDir Path dir;

  private WitnessFolder claimed() throws IOException {
    var witness = new WitnessFolder(dir, OURS);
    witness.claimForFounding("founder");
    return witness;
  }

  private List<Path> files() throws IOException {
    try (var files = Files.list(dir)) {
      return files.toList();
    }
  }

  @Test
  void theLatestRecordCountsAndAllOthersArePruned() throws IOException {
    WitnessFolder witness = claimed();
    assertThat(witness.latest().kind()).isEqualTo(Kind.FOUNDING);
    Files.writeString(dir.resolve(new Name(OURS, 0, 3) + "." + "0".repeat(36) + ".draft"), "torn");

    assertThat(witness.write(0, 9, Bytes.of("nine"))).isEmpty();
    assertThat(witness.write(0, 10, Bytes.of("ten"))).isEmpty();
    assertThat(witness.latest().payload()).isEqualTo(Bytes.of("ten"));
    assertThat(witness.write(1, 2, Bytes.of("recovered"))).isEmpty();
    assertThat(witness.latest().payload()).isEqualTo(Bytes.of("recovered"));
    assertThat(files()).hasSize(1);
  }

  @Test
  void ofTwoRecoveriesThatSawOneGenerationAtMostOneTakesEffect() throws Exception {
    WitnessFolder witness = claimed();
    try (var threads = Executors.newFixedThreadPool(2)) {
      for (int round = 0; round < 100; round++) {
        long seen = witness.latestName().generation();
        var lower = threads.submit(() -> witness.beginAfter(seen, seen + 1));
        var higher = threads.submit(() -> witness.beginAfter(seen, seen + 2));

        assertThat(lower.get() && higher.get()).isFalse();
        long effective = seen + (lower.get() ? 1 : 0) + (higher.get() ? 2 : 0);
        assertThat(witness.latestName().generation()).isEqualTo(effective);
      }
    }
    assertThat(witness.beginAfter(witness.latestName().generation(), 1000)).isTrue();
    assertThat(files()).hasSize(1);
  }

  @Test
  void aDeposedWriterChangesNothingAndIsShownTheLaterRecord() throws IOException {
    WitnessFolder witness = claimed();
    witness.write(1, 5, Bytes.of("new"));

    assertThat(witness.write(1, 4, Bytes.of("old"))).contains(witness.latest());
    assertThat(witness.write(0, 99, Bytes.of("old"))).contains(witness.latest());
    assertThat(witness.latest().payload()).isEqualTo(Bytes.of("new"));
  }

  @Test
  void noTornOrDamagedFileIsBelievedAndNoEarlierOneStandsInForIt() throws IOException {
    WitnessFolder witness = claimed();
    witness.write(0, 1, Bytes.of("earlier"));
    var name = new Name(OURS, 0, 2);
    byte[] whole = new WitnessFile(name, Kind.RECORD, Bytes.of("later")).encode();
    var broken = new ArrayList<>(List.of(witness.latest().encode()));
    for (int length = 0; length < whole.length; length++) {
      broken.add(Arrays.copyOf(whole, length));
    }
    for (int bit = 0; bit < 8 * whole.length; bit++) {
      broken.add(whole.clone());
      broken.getLast()[bit / 8] ^= (byte) (1 << (bit % 8));
    }

    for (byte[] bytes : broken) {
      Files.write(dir.resolve(name.toString()), bytes);
      assertThatThrownBy(witness::latest).hasMessageEndingWith("is damaged");
    }
    assertThat(witness.write(0, 3, Bytes.of("mended"))).isEmpty();
    assertThat(witness.latest().payload()).isEqualTo(Bytes.of("mended"));
  }

  @Test
  void aFolderThatIsEmptyOrMissingIsNeitherReadNorWritten() {
    for (Path path : List.of(dir, dir.resolve("unmounted"))) {
      var witness = new WitnessFolder(path, OURS);

      assertThatThrownBy(witness::latest).isInstanceOf(IOException.class);
      assertThatThrownBy(() -> witness.write(0, 1, Bytes.EMPTY)).isInstanceOf(IOException.class);
    }
    assertThat(dir).isEmptyDirectory();
  }

  @Test
  void theWitnessOfAnotherClusterIsRefusedAndLeftAsItIs() throws IOException {
    claimed();
    List<Path> before = files();
    var stranger = new WitnessFolder(dir, THEIRS);

    assertThatThrownBy(stranger::latest).hasMessageContaining("another cluster");
    assertThatThrownBy(() -> stranger.write(7, 7, Bytes.EMPTY)).hasMessageContaining("another");
    assertThatThrownBy(() -> WitnessFolder.prepare(dir)).isInstanceOf(WitnessTaken.class);
    assertThatThrownBy(() -> stranger.claimForFounding("other")).isInstanceOf(WitnessTaken.class);
    assertThatThrownBy(() -> stranger.reserve(0)).isInstanceOf(WitnessTaken.class);
    assertThat(files()).isEqualTo(before);
  }

  @Test
  void aFounderReplacesItsOwnClaimOnlyWhileNothingIsRecorded() throws IOException {
    claimed();
    var again = new WitnessFolder(dir, THEIRS);

    again.claimForFounding("founder");
    again.write(0, 1, Bytes.of("served"));

    assertThatThrownBy(this::claimed).isInstanceOf(WitnessTaken.class);
    assertThatThrownBy(() -> again.reserve(0)).isInstanceOf(WitnessTaken.class);
    assertThat(again.latest().payload()).isEqualTo(Bytes.of("served"));
  }

  @Test
  void aReservationCanBeRepeatedAndIsNoFounding() throws IOException {
    var witness = new WitnessFolder(dir.resolve("next"), OURS);

    witness.reserve(0);
    witness.reserve(0);

    assertThat(witness.latest().kind()).isEqualTo(Kind.RESERVED);
  }

  @Test
  void aReaderNeverSeesLessThanWasWrittenBeforeItBegan() throws Exception {
    WitnessFolder witness = claimed();
    var written = new AtomicLong();
    Callable<Void> writer =
        () -> {
          for (int index = 1; index <= 100; index++) {
            witness.write(0, index, Bytes.ofLong(index));
            written.accumulateAndGet(index, Math::max);
          }
          return null;
        };
    try (var threads = Executors.newCachedThreadPool()) {
      Future<Void> first = threads.submit(writer);
      while (!first.isDone()) {
        long least = written.get();
        assertThat(witness.latest().name().index()).isGreaterThanOrEqualTo(least);
      }
      first.get();
    }
  }
}
