package dev.piecewise.runtime;

import static dev.piecewise.runtime.Puppet.ON_LOOP;
import static dev.piecewise.runtime.Puppet.ON_STORAGE;
import static dev.piecewise.runtime.Stage.ask;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Ref;
import dev.piecewise.runtime.disk.DiskFault;
import dev.piecewise.runtime.disk.DurableFiles;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a node's machines find on their disks after its files were damaged or exchanged. */
@Timeout(120)
class DataFolderTest {
  private static final Ref<Object> LOG_A = ON_LOOP.at(0, "a");
  private static final Ref<Object> LOG_B = ON_LOOP.at(0, "b");
  private static final Ref<Object> TABLE_A = ON_STORAGE.at(0, "a");
  private static final Ref<Object> TABLE_B = ON_STORAGE.at(0, "b");
  private static final List<Ref<Object>> ALL = List.of(LOG_A, LOG_B, TABLE_A, TABLE_B);
  private static final Bytes FIRST = Bytes.wrap(new byte[] {1});
  private static final Bytes SECOND = Bytes.wrap(new byte[] {2});
  private static final Bytes END = Bytes.wrap(new byte[] {3});

  @TempDir Path folder;

  private Stage stage;
  private Path data;

  /** Each machine has two rows, in different blocks or files. Both logs share each block. */
  @BeforeEach
  void fill() {
    stage = new Stage(folder);
    data = folder.resolve("node0");
    for (Bytes key : List.of(FIRST, SECOND)) {
      try (Node node = start()) {
        for (Ref<Object> machine : ALL) {
          Stage.tell(node, machine, context -> context.disk().put(key, valueOf(machine, key)));
          ask(node, machine, _ -> true);
        }
      }
    }
  }

  @AfterEach
  void close() {
    stage.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"log", "table"})
  void damageWhileStoppedEmptiesOneDiskAndNoOther(String store) throws Exception {
    Ref<Object> victim = store.equals("log") ? LOG_A : TABLE_A;
    flipValue(store, victim);
    try (var _ = start()) {
      awaitFailureIf(store.equals("table"));
    }
    assertThat(emptied()).containsExactly(victim);
    assertThat(new Quarantine(data).list()).containsExactly(data.resolve(store + ".damaged-1"));
    assertThat(fileWith(valueOf(victim, FIRST), store + ".damaged-1")).exists();
  }

  @ParameterizedTest
  @ValueSource(strings = {"log", "table"})
  void damageThatAReadMeetsEmptiesOneDiskAndNoOther(String store) throws Exception {
    Ref<Object> victim = store.equals("log") ? LOG_B : TABLE_B;
    try (Node node = start()) {
      while (!node.isVerified()) {
        Thread.sleep(5);
      }
      flipValue(store, victim);
      Stage.tell(node, victim, context -> context.disk().get(SECOND));
      awaitFailureIf(true);
    }
    assertThat(emptied()).containsExactly(victim);
  }

  @ParameterizedTest
  @ValueSource(strings = {"missing", "cut short", "footer"})
  void aTableFileThatCannotBeOpenedEmptiesOneDiskAndNoOther(String harm) throws Exception {
    Path file = fileWith(valueOf(TABLE_A, SECOND), "table");
    switch (harm) {
      case "missing" -> Files.delete(file);
      case "cut short" -> Files.write(file, new byte[10]);
      default -> flip(file, Files.size(file) - 1);
    }
    assertThat(emptied()).containsExactly(TABLE_A);
  }

  @Test
  void aFileThatAStartCanNeverReadIsSetAside() throws Exception {
    makeUnreadable(data.resolve("table/CURRENT"));
    assertThat(emptied()).isEmpty();
    assertThat(data.resolve("table.damaged-1/CURRENT")).isSymbolicLink();
  }

  @Test
  void aFileThatTheScrubCanNeverReadBecomesDamageToOneDisk() throws Exception {
    Path file = fileWith(valueOf(TABLE_B, FIRST), "table");
    try (var _ = start()) {
      makeUnreadable(file);
      awaitFailureIf(true);
    }
    assertThat(emptied()).containsExactly(TABLE_B);
    assertThat(data.resolve("table.damaged-1").resolve(file.getFileName())).isSymbolicLink();
    assertThat(data.resolve("table.damaged-2").resolve(file.getFileName())).isRegularFile();
  }

  @Test
  void aFlippedBitInTheFilesThatAllTablesShareCostsNothing() throws Exception {
    var random = new Random(1);
    for (int run = 0; run < 8; run++) {
      Path current = data.resolve("table/CURRENT");
      Path manifest = data.resolve("table").resolve(Files.readString(current).strip());
      Path file = run % 4 == 0 ? current : manifest;
      flip(file, run == 1 ? 5 : random.nextLong(Files.size(file)));
      assertThat(emptied()).isEmpty();
    }
  }

  /** RocksDB would take the ones for a torn tail, and delete the files that it then cannot know. */
  @Test
  void aBadSectorAtTheEndOfTheManifestIsNotTakenForATornWrite() throws Exception {
    Path table = data.resolve("table");
    Path manifest = table.resolve(Files.readString(table.resolve("CURRENT")).strip());
    byte[] bytes = Files.readAllBytes(manifest);
    ByteBuffer records = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    int last = 0;
    for (int at = 0; at < bytes.length; at += 7 + records.getShort(at + 4)) {
      last = at;
    }
    Arrays.fill(bytes, last, bytes.length, (byte) 0xff);
    Files.write(manifest, bytes);
    assertThat(emptied()).containsExactly(TABLE_A, TABLE_B);
    assertThat(fileWith(valueOf(TABLE_B, SECOND), "table.damaged-1")).exists();
  }

  @Test
  void damageThatCannotBeAttributedEmptiesTheWholeStore() throws Exception {
    Files.delete(data.resolve("log/%016x.log".formatted(0)));
    assertThat(emptied()).containsExactly(LOG_A, LOG_B);
  }

  /** The states are those that a crash leaves before each rename of a salvage. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aCrashInTheMiddleOfASalvageCostsNoOtherDisk(int renames) throws Exception {
    flipValue("log", LOG_A);
    stage.open(settings()).close();
    Path salvaged = data.resolve(renames == 0 ? "log.draft" : "log.salvaged");
    Files.move(data.resolve("log"), salvaged);
    if (renames == 0) {
      Files.delete(salvaged.resolve("%016x.log".formatted(0)));
    }
    if (renames < 2) {
      Files.move(data.resolve("log.damaged-1"), data.resolve("log"));
    }
    assertThat(emptied()).containsExactly(LOG_A);
    assertThat(salvaged).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(strings = {"log", "table"})
  void aStoreOfAnotherClusterIsRefusedAndLeftAsItIs(String store) throws Exception {
    stage.open(stage.settings("other", 0, "foreign")).close();
    DurableFiles.erase(data.resolve(store));
    Files.move(folder.resolve("foreign").resolve(store), data.resolve(store));
    Map<Path, String> before = contentsOf(store);
    assertThatThrownBy(this::start)
        .isInstanceOf(StartRefused.class)
        .hasMessageContaining("belongs to node 0 of cluster other");
    assertThat(contentsOf(store)).isEqualTo(before);
  }

  /** Every read of a folder fails, as that of a bad sector does. */
  private void makeUnreadable(Path file) throws IOException {
    Files.move(Files.createSymbolicLink(folder.resolve("link"), folder), file, ATOMIC_MOVE);
  }

  private NodeSettings settings() {
    return stage.settings(0).replicated(true);
  }

  private Node start() {
    return stage.start(settings(), ALL.toArray(Ref<?>[]::new));
  }

  private void awaitFailureIf(boolean expected) throws InterruptedException {
    if (expected) {
      assertThat(DiskFault.behind(stage.failures.poll(60, SECONDS))).isPresent();
    }
  }

  /** Every other machine must have all of its rows, and the scrub must pass. */
  private List<Ref<Object>> emptied() throws InterruptedException {
    var emptied = new ArrayList<Ref<Object>>();
    try (Node node = start()) {
      while (!node.isVerified()) {
        assertThat(stage.failures).isEmpty();
        Thread.sleep(5);
      }
      for (Ref<Object> machine : ALL) {
        List<Disk.Row> rows =
            ask(node, machine, context -> context.disk().scan(Bytes.EMPTY, END, 10));
        if (rows.isEmpty()) {
          emptied.add(machine);
        } else {
          assertThat(rows)
              .containsExactly(
                  new Disk.Row(FIRST, valueOf(machine, FIRST)),
                  new Disk.Row(SECOND, valueOf(machine, SECOND)));
        }
      }
    }
    return emptied;
  }

  /** Random, so that compression leaves it as it is. */
  private static Bytes valueOf(Ref<Object> machine, Bytes key) {
    var value = new byte[300];
    new Random(ALL.indexOf(machine) * 10L + key.unwrap()[0]).nextBytes(value);
    return Bytes.wrap(value);
  }

  private void flipValue(String store, Ref<Object> machine) throws IOException {
    Bytes value = valueOf(machine, SECOND);
    Path file = fileWith(value, store);
    flip(file, Files.readString(file, ISO_8859_1).indexOf(middleOf(value)));
  }

  private Path fileWith(Bytes value, String store) throws IOException {
    return contentsOf(store).entrySet().stream()
        .filter(file -> file.getValue().contains(middleOf(value)))
        .map(Map.Entry::getKey)
        .findFirst()
        .orElseThrow();
  }

  private static String middleOf(Bytes value) {
    return new String(value.unwrap(), 100, 16, ISO_8859_1);
  }

  private Map<Path, String> contentsOf(String store) throws IOException {
    var contents = new TreeMap<Path, String>();
    try (Stream<Path> files = Files.list(data.resolve(store))) {
      for (Path file : files.toList()) {
        contents.put(file, Files.readString(file, ISO_8859_1));
      }
    }
    return contents;
  }

  private static void flip(Path path, long position) throws IOException {
    try (var file = new RandomAccessFile(path.toFile(), "rw")) {
      file.seek(position);
      int flipped = file.read() ^ 1;
      file.seek(position);
      file.write(flipped);
    }
  }
}
