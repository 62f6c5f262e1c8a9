package dev.piecewise.store.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piecewise.cli.audit.InProcessSubcommands;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The nodes of a local cluster fit in the machine, or are not started. */
class HeapTest {
  private static final Heap STANDARD = Heap.in(List.of("-Xms2g", "-Xmx2g"));

  @TempDir Path dir;

  @Test
  void heapsShrinkToFitAndThenAreRefused() {
    assertThat(heap(24, 7, 16)).isEqualTo(new Heap(1024, 2048));
    assertThat(heap(128, 12, 256)).isEqualTo(STANDARD);
    assertThat(heap(24, 12, 256)).isEqualTo(new Heap(1024, 1194));
    assertThat(heap(8, 12, 256)).isEqualTo(new Heap(398, 398));
    assertThat(heap(128, 128, 256)).isEqualTo(new Heap(597, 597));
    assertThatThrownBy(() -> heap(24, 57, 256)).hasMessageContaining("57 nodes need");
  }

  @Test
  void theOperatorsSizesStandIfTheNodesCanStart() {
    assertThat(heap(24, 96, 256, "-Xms128m", "-Xmx384m")).isEqualTo(new Heap(128, 384));
    assertThat(heap(24, 3, 16, "-Xms256m")).isEqualTo(new Heap(256, 2048));
    assertThat(heap(24, 3, 16, "-XX:MaxHeapSize=524288k")).isEqualTo(new Heap(512, 512));
    assertThat(heap(24, 12, 16, "-Xms1500m")).isEqualTo(new Heap(1500, 1500));
    assertThatThrownBy(() -> heap(24, 12, 16, "-Xms2g", "-Xmx2g")).isInstanceOf(Exit.class);
  }

  @Test
  void nodesThatAreAddedReckonWithThoseThatRun() {
    List<Heap> running = Collections.nCopies(14, heap(24, 14, 16));
    heap(24, 16, 16).requireRoom(Heap.usableOf(24L << 30), 2, running);
    assertThatThrownBy(() -> heap(24, 40, 16).requireRoom(Heap.usableOf(24L << 30), 26, running))
        .isInstanceOf(Exit.class);
  }

  /** No JVM starts with these options, so this harms no machine if it fails. */
  @Test
  void upRefusesBeforeItFounds() throws Exception {
    var command = new ArrayList<>(new InProcessSubcommands().launcher());
    command.addAll(List.of("up", "--dir=" + dir, "--port=" + Ports.freeFor(3)));
    var builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().put("PIECEWISE_NODE_OPTIONS", "-Xms1000t -Xmx1g");
    Process up = builder.start();
    String output = new String(up.getInputStream().readAllBytes(), UTF_8);
    assertThat(up.waitFor()).as(output).isEqualTo(Exit.BAD_INPUT);
    assertThat(output).contains("3 nodes need");
    assertThat(dir.resolve("cluster.json")).doesNotExist();
  }

  private static Heap heap(long machineGib, int nodes, int shards, String... given) {
    long usable = Heap.usableOf(machineGib << 30);
    Heap heap = STANDARD.sharing(usable, nodes, shards, List.of(given));
    heap.requireRoom(usable, nodes, List.of());
    return heap;
  }
}
