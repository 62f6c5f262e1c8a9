package dev.piecewise.store.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piecewise.runtime.codec.Json;
import dev.piecewise.store.admin.StoredReport.Line;
import dev.piecewise.store.recovery.RecoveryReports;
import dev.piecewise.store.recovery.RecoveryReports.Page;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** B2121: a flipped bit must not change an id in the list of what {@code recover} gave up. */
class StoredReportTest {
  private static final String NAME = "000001a000000000-00000000";
  private static final Line LINE = new Line("The transaction with the id pay1 is lost.", null);
  private static final byte[] PAGE = (Json.write(LINE) + "\0").getBytes(UTF_8);

  @TempDir Path folder;

  @Test
  void oneGoodCopyIsEnoughAndNoDamagedOneIsListed() throws IOException {
    for (int node = 0; node < 3; node++) {
      reportsOf(node).answer(List.of("PUT", NAME, Base64.getEncoder().encodeToString(PAGE)));
    }
    for (int bit = 0; bit < PAGE.length * Byte.SIZE; bit++) {
      flip(0, bit);
      flip(2, bit);
      assertThat(linesOn(0, 1, 2)).containsExactly(LINE);
      assertRefused(0, 2);
    }
  }

  @Test
  void theCopiesOfAnEarlierReleaseAreCompared() throws IOException {
    for (int node = 0; node < 3; node++) {
      Files.write(Files.createDirectories(pagesOf(node)).resolve(NAME), PAGE);
    }
    flip(2, new String(PAGE, UTF_8).indexOf('1') * Byte.SIZE + 3);

    assertThat(linesOn(0)).containsExactly(LINE);
    assertThat(linesOn(0, 1, 2)).containsExactly(LINE);
    assertRefused(1, 2);
  }

  private void assertRefused(int... nodes) {
    assertThatThrownBy(() -> linesOn(nodes))
        .isInstanceOf(Exit.class)
        .hasMessageContaining("damaged");
  }

  private List<Line> linesOn(int... nodes) {
    var copies = new ArrayList<Page>();
    for (int node : nodes) {
      copies.add(reportsOf(node).answer(List.of("AFTER", "")));
      assertThat(reportsOf(node).answer(List.of("AFTER", NAME)).name()).isNull();
    }
    List<Page> sent =
        copies.stream().map(it -> Json.readReply(Json.write(it), Page.class)).toList();
    return StoredReport.runsIn(sent).getFirst().lines();
  }

  private void flip(int node, int bit) throws IOException {
    byte[] damaged = PAGE.clone();
    damaged[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
    Files.write(pagesOf(node).toFile().listFiles()[0].toPath(), damaged);
  }

  private RecoveryReports reportsOf(int node) {
    return new RecoveryReports(pagesOf(node).getParent());
  }

  private Path pagesOf(int node) {
    return folder.resolve("node-" + node).resolve("recoveries");
  }
}
