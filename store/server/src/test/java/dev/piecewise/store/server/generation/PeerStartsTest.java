package dev.piecewise.store.server.generation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.contracts.placement.DiskMark;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** B470. */
class PeerStartsTest {
  @TempDir Path dir;

  @Test
  void anEarlierStartIsKeptUntilTheWitnessListsItsNodeWithoutIt() throws IOException {
    var seen = new PeerStarts(dir);
    list(seen, 40);
    assertThat(list(seen, 30, 40)).isTrue();
    assertThat(list(seen, 30, 40)).isFalse();
    assertThat(list(seen)).isFalse();
    seen.store();

    var restarted = new PeerStarts(dir);
    assertThat(restarted.serialsOf(1, 0)).containsExactly(40L, 30L);
    assertThat(restarted.marksOf(0)).extracting(DiskMark::serial).containsExactly(40L, 30L);
    assertThat(list(restarted, 40)).isTrue();
    assertThat(restarted.serialsOf(1, 0)).containsExactly(40L);
  }

  @Test
  void aRemovalOrAGenerationVoidsThemAll() {
    var seen = new PeerStarts(dir);
    list(seen, 30, 40);
    seen.note(new DiskMark(1, PeerStarts.REMOVED, 0, 0), 0);
    assertThat(seen.serialsOf(1, 0)).isEmpty();
    assertThat(seen.marksOf(0)).isEmpty();

    seen.note(new DiskMark(1, 50, 5, 0), 7);
    assertThat(seen.serialsOf(1, 7)).containsExactly(50L);
  }

  private static boolean list(PeerStarts seen, long... serials) {
    List<DiskMark> marks =
        LongStream.of(serials).mapToObj(serial -> new DiskMark(1, serial, serial, 0)).toList();
    marks.forEach(mark -> seen.note(mark, 0));
    return seen.noteListing(marks, 0);
  }
}
