package dev.piecewise.store.participant;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.store.contracts.ops.EntryId;
import dev.piecewise.store.contracts.ops.EntryRange;
import dev.piecewise.store.contracts.ops.OpResult;
import dev.piecewise.store.contracts.ops.StreamEntry;
import dev.piecewise.store.contracts.ops.StreamHead;
import dev.piecewise.store.contracts.table.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The search for a page, against a filter of all the entries. */
class EntrySearchTest {
  private static final EntryRows ROWS = EntryRows.of(Bytes.of("lines"), 1);
  private static final Bytes LONG_TEXT = Bytes.wrap(new byte[StreamEntry.MAX_TEXT_BYTES]);

  private final NavigableMap<Bytes, StreamEntry> table = new TreeMap<>();
  private int queries;
  private int scans;

  /** Some tables have gaps and leftovers, as after a forced recovery, and some long texts. */
  @Test
  void pagesAddUpToTheirRange() {
    var random = new Random(1);
    for (int run = 0; run < 3_000; run++) {
      table.clear();
      int next = 1 + random.nextInt(40);
      double present = run % 3 == 0 ? random.nextDouble() : 1;
      long millis = 1;
      long lastMillis = 0;
      for (int number = 0; number < next + 2; number++) {
        millis += random.nextInt(3) / 2;
        lastMillis = number < next ? millis : lastMillis;
        if (random.nextDouble() < present) {
          put(millis, number, run % 5 == 0 && random.nextBoolean() ? LONG_TEXT : Bytes.EMPTY);
        }
      }
      var head = new StreamHead(1, run % 2 == 0 ? 0 : random.nextInt(next + 1), next, lastMillis);
      var range =
          new EntryRange(
              random.nextBoolean() ? EntryId.LEAST : anyId(random),
              random.nextBoolean() ? EntryId.GREATEST : anyId(random),
              random.nextBoolean() ? Long.MAX_VALUE : random.nextInt(40),
              1 + random.nextInt(40),
              random.nextBoolean());

      List<EntryId> inRange =
          table.values().stream()
              .map(StreamEntry::id)
              .filter(id -> id.number() >= head.first() && id.number() < next && range.contains(id))
              .toList();
      assertThat(idsIn(head, range, 1 + random.nextInt(20)))
          .as("%s of %s in run %d", range, head, run)
          .isEqualTo(
              (range.newestFirst() ? inRange.reversed() : inRange)
                  .stream().limit(range.count()).toList());
    }
  }

  @Test
  void aPageTakesFewQueriesHoweverLongItsStreamIs() {
    int entries = 1 << 17;
    for (int number = 0; number < entries; number++) {
      put(1_000 + number / 3, number, Bytes.EMPTY);
    }
    var head = new StreamHead(1, 0, entries, 1_000 + (entries - 1) / 3);
    var known = new EntryId(11_000, 30_001);
    assertThat(queriesFor(head, EntryId.LEAST, EntryId.GREATEST, true)).isEqualTo(1);
    assertThat(queriesFor(head, EntryId.LEAST, EntryId.GREATEST, false)).isEqualTo(1);
    assertThat(queriesFor(head, known.successor(), EntryId.GREATEST, false)).isEqualTo(3);
    assertThat(queriesFor(head, EntryId.LEAST, known, true)).isEqualTo(3);
    assertThat(queriesFor(head, EntryId.LEAST, new EntryId(20_000, 0), true)).isBetween(17, 20);
    assertThat(scans).isZero();

    table.subMap(ROWS.at(8), ROWS.at(entries - 8)).clear();
    assertThat(queriesFor(head, EntryId.LEAST, EntryId.GREATEST, true)).isLessThan(25);
    assertThat(queriesFor(head, EntryId.LEAST, EntryId.GREATEST, false)).isLessThan(5);
  }

  private int queriesFor(StreamHead head, EntryId from, EntryId to, boolean newestFirst) {
    queries = 0;
    assertThat(idsIn(head, EntryRange.of(from, to, 16, newestFirst), 100)).hasSize(16);
    return queries;
  }

  private static EntryId anyId(Random random) {
    return new EntryId(random.nextInt(16), random.nextInt(4) == 0 ? 0 : random.nextInt(44));
  }

  private void put(long millis, long number, Bytes text) {
    var id = new EntryId(millis, number);
    table.put(ROWS.at(number), new StreamEntry(id, Bytes.EMPTY, text, Optional.empty()));
  }

  private List<EntryId> idsIn(StreamHead head, EntryRange range, int pageRows) {
    var search = new EntrySearch(ROWS, head, range, pageRows);
    while (search.page().isEmpty()) {
      queries++;
      search.found(answer(search.nextQuery(0)));
    }
    OpResult.Entries found = search.page().orElseThrow();
    var ids = new ArrayList<>(found.page().stream().map(StreamEntry::id).toList());
    if (found.hasMore()) {
      ids.addAll(idsIn(head, range.after(found.page()), pageRows));
    }
    return ids;
  }

  private List<Disk.Row> answer(Table.Query query) {
    Stream<Bytes> keys =
        switch (query) {
          case Table.Read read -> read.keys().stream().filter(table::containsKey);
          case Table.Scan scan -> {
            scans++;
            yield table.subMap(scan.from(), scan.to()).keySet().stream().limit(scan.limit());
          }
        };
    return keys.map(key -> new Disk.Row(key, new ShardRow.Entry(table.get(key)))).toList();
  }
}
