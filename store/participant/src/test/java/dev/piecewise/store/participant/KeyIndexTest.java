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
  private static final Bytes ALICE = Bytes.of("line:{alice}:");

  /** These two have the same first cursor. */
  private static final Bytes LESSER = alice("2823a166ec9e5");

  private static final Bytes GREATER = alice("6758046703eff");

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

  /** B2045. */
  @Test
  void twoKeysWithOneCursorAreEachListedOnce() {
    assertThat(KeyRanges.cursorAfter(LESSER)).isEqualTo(KeyRanges.cursorAfter(GREATER));
    List<Bytes> keys = List.of(alice("1"), LESSER, alice("5"), GREATER, alice("9"));
    keys.forEach(key -> store.run(new Op.Set(key, key)));

    for (int limit = 1; limit <= keys.size(); limit++) {
      assertThat(walk(ALICE, limit)).as("pages of %d", limit).isEqualTo(keys);
    }
  }

  @Test
  void aCursorThatAnotherKeyHasComeToShareIsLost() {
    List.of(GREATER, alice("9")).forEach(key -> store.run(new Op.Set(key, key)));
    long cursor = store.scanRange(ALICE, KeyRanges.START, 1).next();
    store.run(new Op.Set(LESSER, LESSER));

    assertThat(store.scanRange(ALICE, cursor, 1).next()).isEqualTo(KeyRanges.LOST);
    assertThat(walk(ALICE, 1)).containsExactly(LESSER, GREATER, alice("9"));
  }

  private static Bytes alice(String rest) {
    return ALICE.concat(Bytes.of(rest));
  }

  private List<Bytes> walk(int limit) {
    return walk(PREFIX, limit);
  }

  private List<Bytes> walk(Bytes prefix, int limit) {
    var keys = new ArrayList<Bytes>();
    long cursor = KeyRanges.START;
    do {
      Shard.Keys page = store.scanRange(prefix, cursor, limit);
      keys.addAll(page.keys());
      cursor = page.next();
    } while (cursor != KeyRanges.START && keys.size() < 2 * lines.size());
    return keys;
  }
}
