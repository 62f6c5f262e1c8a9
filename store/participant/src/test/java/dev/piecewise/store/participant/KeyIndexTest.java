package dev.piecewise.store.participant;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.VersionedValue;
import dev.piecewise.store.contracts.shard.KeyRanges;
import dev.piecewise.store.contracts.shard.Shard;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Scans of ranges, on tables that began without an index. */
class KeyIndexTest {
  private static final Bytes PREFIX = Bytes.of("line:{a}:");

  private final List<Bytes> lines =
      IntStream.range(0, 3_000).mapToObj(it -> Bytes.of("line:{a}:" + it)).sorted().toList();
  private final SimulatedStore store =
      new SimulatedStore(
          1,
          lines.stream().collect(Collectors.toMap(key -> key, VersionedValue.ABSENT::holding)),
          ParticipantSettings.production(Duration.ofHours(1)));

  @Test
  void keysThatComeAndGoWhileItIsBuiltAreListedAsTheyAre() {
    var expected = new TreeSet<>(lines);
    for (int at = 0; at < lines.size(); at += 30) {
      Bytes added = lines.get(at).concat(Bytes.of("+"));
      store.run(new Op.Delete(lines.get(at)), new Op.Set(added, added));
      expected.remove(lines.get(at));
      expected.add(added);
    }

    assertThat(walk(7)).isEqualTo(List.copyOf(expected));
  }

  @Test
  void entriesWhoseKeysAreGoneAreSkipped() {
    assertThat(walk(256)).isEqualTo(lines);
    var expected = new ArrayList<>(lines);
    expected.subList(5, 100).forEach(key -> store.tables.get(0).rows.remove(RowKeys.data(key)));
    expected.subList(5, 100).clear();

    assertThat(walk(10)).isEqualTo(expected);
  }

  @Test
  void aCursorOfAForgottenKeyIsLost() {
    long cursor = KeyRanges.cursorAfter(Bytes.of("line:{a}:5-forgotten"));

    Shard.Keys page = store.scanRange(PREFIX, cursor, 3);
    assertThat(page.keys()).isEmpty();
    assertThat(page.next()).isEqualTo(KeyRanges.LOST);
    assertThat(store.scanRange(PREFIX, page.next(), 3).keys())
        .as("for an old coordinator")
        .isEqualTo(lines.subList(0, 3));
  }

  private List<Bytes> walk(int limit) {
    var keys = new ArrayList<Bytes>();
    long cursor = KeyRanges.START;
    do {
      Shard.Keys page = store.scanRange(PREFIX, cursor, limit);
      keys.addAll(page.keys());
      cursor = page.next();
    } while (cursor != KeyRanges.START && keys.size() < 2 * lines.size());
    return keys;
  }
}
