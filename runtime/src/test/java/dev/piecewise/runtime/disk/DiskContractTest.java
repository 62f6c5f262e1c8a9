package dev.piecewise.runtime.disk;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** What {@link Disk} promises, and the checker assumes, asked of both real stores. */
@ParameterizedClass
@EnumSource(StoreKind.class)
@Timeout(120)
class DiskContractTest {
  @Parameter StoreKind kind;
  @TempDir Path folder;

  private final List<Throwable> failures = new CopyOnWriteArrayList<>();

  @AfterEach
  void nothingFailedInTheBackground() {
    assertThat(failures).isEmpty();
  }

  @Test
  void readsSeeEveryEarlierWriteOfTheirOwnerAndNoOneElses() throws IOException {
    var random = new SplittableRandom(1);
    List<String> owners = DoomedWriter.OWNERS;
    List<Script> scripts = owners.stream().map(owner -> new Script(owner, 0)).toList();
    for (int life = 0; life < 5; life++) {
      try (DiskStore store = kind.open(folder, failures::add)) {
        List<Disk> disks = owners.stream().map(owner -> store.disk(owner, _ -> {})).toList();
        for (int step = 0; step < 3000; step++) {
          int owner = random.nextInt(owners.size());
          Disk disk = disks.get(owner);
          Script script = scripts.get(owner);
          Bytes from = Script.anyKey(random);
          Bytes to = Script.anyKey(random);
          int limit = random.nextInt(20);
          assertThat(disk.get(from)).isEqualTo(script.get(from));
          assertThat(disk.scan(from, to, limit)).isEqualTo(script.scan(from, to, limit));
          disk.write(script.next());
          if (random.nextInt(20) == 0) {
            disk.sync(step);
          }
        }
      }
    }
  }

  @Test
  void thousandsOfKeysOfAnyLengthStayInOrder() throws IOException {
    var random = new Random(1);
    Disk expected = new MemoryDisk(_ -> {});
    Bytes end = Bytes.wrap(new byte[] {-1});
    for (int life = 0; life < 2; life++) {
      try (DiskStore store = kind.open(folder, failures::add)) {
        Disk disk = store.disk("owner", _ -> {});
        for (int step = 0; step < 20_000; step++) {
          Bytes key = anyKey(random);
          Bytes other = anyKey(random);
          List<Disk.Change> write =
              List.of(
                  step % 2000 == 0 ? new Disk.DeleteRange(key, other) : new Disk.Delete(other),
                  new Disk.Put(key, step));
          assertThat(disk.get(key)).isEqualTo(expected.get(key));
          if (step % 500 == 0) {
            assertThat(disk.scan(key, other, 300)).isEqualTo(expected.scan(key, other, 300));
          }
          disk.write(write);
          expected.write(write);
        }
        assertThat(disk.scan(Bytes.EMPTY, end, Integer.MAX_VALUE))
            .hasSizeGreaterThan(1000)
            .isEqualTo(expected.scan(Bytes.EMPTY, end, Integer.MAX_VALUE));
      }
    }
  }

  @Test
  void aNumberThatEndsAWriteIsLikeAnyOtherChange() throws IOException {
    var random = new Random(1);
    Disk expected = new MemoryDisk(_ -> {});
    for (int life = 0; life < 4; life++) {
      try (DiskStore store = kind.open(folder, failures::add)) {
        Disk disk = store.disk("owner", _ -> {});
        assertThat(Script.rowsOn(disk)).isEqualTo(Script.rowsOn(expected));
        for (long step = 1; step <= 2_000; step++) {
          Bytes key = entry(random.nextInt(3));
          var last = new Disk.Put(entry(random.nextInt(3)), life * 2_000L + step);
          List<Disk> both = List.of(disk, expected);
          switch (step == 2_000 ? -1 : random.nextInt(8)) {
            case 0 -> assertThat(disk.get(key)).isEqualTo(expected.get(key));
            case 1 -> assertThat(Script.rowsOn(disk)).isEqualTo(Script.rowsOn(expected));
            case 2 -> both.forEach(it -> it.write(List.of(new Disk.Delete(key))));
            default -> both.forEach(it -> it.write(List.of(new Disk.Put(key, "text")), last));
          }
        }
      }
    }
  }

  @Test
  void aRowThatIsWrittenAgainInADeletedRangeIsScanned() throws IOException {
    try (DiskStore store = kind.open(folder, failures::add)) {
      Disk disk = store.disk("owner", _ -> {});
      for (int index = 0; index < 200; index++) {
        disk.put(entry(index), "old");
      }
      disk.write(List.of(new Disk.DeleteRange(entry(0), entry(100))));
      assertThat(disk.scan(entry(0), entry(100), 200)).isEmpty();

      disk.put(entry(5), "new");

      assertThat(disk.scan(entry(0), entry(100), 200))
          .containsExactly(new Disk.Row(entry(5), "new"));
    }
  }

  /** As a Raft log and a follower's table are used: long runs of writes that nobody reads. */
  @Test
  void risingKeysAreCutAtBothEndsAmongOtherRows() throws IOException {
    var random = new Random(1);
    Disk expected = new MemoryDisk(_ -> {});
    try (DiskStore store = kind.open(folder, failures::add)) {
      Disk disk = store.disk("owner", _ -> {});
      long last = 0;
      for (int step = 1; step <= 60_000; step++) {
        Disk.Change change =
            switch (random.nextInt(1_500)) {
              case 0 -> new Disk.DeleteRange(entry(0), entry(random.nextLong(last + 1)));
              case 1 -> {
                last = Math.max(0, last - random.nextInt(300));
                yield new Disk.DeleteRange(entry(last + 1), entry(Long.MAX_VALUE));
              }
              case 2, 3 -> new Disk.Put(entry(random.nextLong(last + 200)), step);
              case 4, 5, 6, 7, 8 -> new Disk.Put(Bytes.of("s").concat(Bytes.ofLong(step)), step);
              default -> new Disk.Put(entry(++last), step);
            };
        disk.write(List.of(change));
        expected.write(List.of(change));
        if (step % 3_000 == 0) {
          List<Disk.Row> rows = expected.scan(Bytes.EMPTY, Bytes.of("z"), Integer.MAX_VALUE);
          assertThat(disk.scan(Bytes.EMPTY, Bytes.of("z"), Integer.MAX_VALUE)).isEqualTo(rows);
          assertThat(rows).allMatch(row -> row.value().equals(disk.get(row.key())));
        }
      }
    }
  }

  private static Bytes entry(long index) {
    return Bytes.of("c").concat(Bytes.ofLong(index));
  }

  /** From few enough bytes, on both sides of 128, that keys often repeat or begin one another. */
  private static Bytes anyKey(Random random) {
    var key = new byte[random.nextInt(10)];
    for (int i = 0; i < key.length; i++) {
      key[i] = (byte) (random.nextInt(4) * 80);
    }
    return Bytes.wrap(key);
  }

  @Test
  void syncsFinishInTheOrderAskedWithOrWithoutWrites() throws Exception {
    var finished = new LinkedBlockingQueue<Object>();
    try (DiskStore store = kind.open(folder, failures::add)) {
      Disk disk = store.disk("owner", finished::add);
      for (int i = 0; i < 1000; i++) {
        if (i % 3 == 1) {
          disk.put(Bytes.of("key"), i);
        }
        disk.sync(i);
      }
      for (int i = 0; i < 1000; i++) {
        assertThat(finished.poll(60, SECONDS)).isEqualTo(i);
      }
    }
  }

  @Test
  void aValueOfTensOfMebibytesSurvives() throws IOException {
    var value = new byte[30 << 20];
    new Random(1).nextBytes(value);
    try (DiskStore store = kind.open(folder, failures::add)) {
      store.disk("owner", _ -> {}).put(Bytes.EMPTY, Bytes.wrap(value));
    }
    try (DiskStore store = kind.open(folder, failures::add)) {
      assertThat(Bytes.wrap(value).equals(store.disk("owner", _ -> {}).get(Bytes.EMPTY))).isTrue();
    }
  }

  @Test
  void aKillKeepsWhatWasSyncedAndAPrefixOfWholeWrites() throws Exception {
    var random = new Random(1);
    for (int life = 0; life < 8; life++) {
      Map<String, Long> synced = writeUntilKilled(1 + random.nextInt(600));
      try (DiskStore store = kind.open(folder, failures::add)) {
        for (String owner : DoomedWriter.OWNERS) {
          Disk disk = store.disk(owner, _ -> {});
          long kept = Script.countOn(disk);
          assertThat(kept).isGreaterThanOrEqualTo(synced.getOrDefault(owner, 0L));
          assertThat(Script.rowsOn(disk)).isEqualTo(new Script(owner, kept).rows());
        }
      }
    }
  }

  /** Returns the last sync that each owner was told of. */
  private Map<String, Long> writeUntilKilled(int syncs) throws IOException, InterruptedException {
    Process child = DoomedWriter.start(DoomedWriter.class, kind.name(), folder.toString());
    var synced = new HashMap<String, Long>();
    try (BufferedReader lines = child.inputReader()) {
      int seen = 0;
      for (String line = lines.readLine(); line != null; line = lines.readLine()) {
        assertThat(line).matches("\\S+ \\d+");
        String[] words = line.split(" ", 2);
        synced.put(words[0], Long.parseLong(words[1]));
        if (++seen == syncs) {
          // Unlike the process's own method, this leaves its output open to be read to the end.
          child.toHandle().destroyForcibly();
        }
      }
    } finally {
      child.destroyForcibly();
    }
    assertThat(child.waitFor()).as("killed by signal 9").isEqualTo(128 + 9);
    return synced;
  }
}
