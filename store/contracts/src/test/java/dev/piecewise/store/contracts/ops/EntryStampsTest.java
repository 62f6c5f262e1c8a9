package dev.piecewise.store.contracts.ops;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class EntryStampsTest {
  private static final List<Bytes> KEYS = List.of(Bytes.of("a"), Bytes.of("b"), Bytes.of("c"));

  private static final List<VersionedValue> CELLS =
      List.of(
          VersionedValue.ABSENT,
          VersionedValue.ABSENT.holding(Bytes.of("7")),
          VersionedValue.ABSENT.holding(Bytes.of("text")),
          VersionedValue.ABSENT.holding(new StreamHead(1, 2, 5, 20)));

  /** A shard that has voted yes must be able to apply the part, whatever it does to its keys. */
  @Test
  void eachStampHasWhatTheOperationsBeforeItLeave() {
    var random = new Random(1);
    int stamped = 0;
    for (int run = 0; run < 20_000; run++) {
      var store = new HashMap<Bytes, VersionedValue>();
      KEYS.forEach(key -> store.put(key, CELLS.get(random.nextInt(CELLS.size()))));
      List<Op> ops = Stream.generate(() -> anyOps(random)).limit(4).flatMap(List::stream).toList();
      if (OpEvaluator.run(ops, store::get) instanceof OpEvaluator.AllHeld) {
        List<StreamEntry.Stamp> stamps = Streams.stamps(ops, store::get, 10);
        assertThat(stamps)
            .as("%s on %s", ops, store)
            .isEqualTo(oneByOne(ops, new HashMap<>(store)));
        stamped += stamps.size();
      }
    }
    assertThat(stamped).isGreaterThan(500);
  }

  private static List<StreamEntry.Stamp> oneByOne(List<Op> ops, Map<Bytes, VersionedValue> store) {
    var stamps = new ArrayList<StreamEntry.Stamp>();
    for (Op op : ops) {
      store.put(op.key(), ((OpEvaluator.Held) OpEvaluator.apply(op, store.get(op.key()))).after());
      if (op instanceof Op.AddEntry entry) {
        StreamHead head = store.get(op.key()).stream();
        long balance = OpEvaluator.number(store.get(entry.balanceKey())).orElseThrow();
        var id = new EntryId(Math.max(10, head.lastMillis()), head.next() - 1);
        stamps.add(new StreamEntry.Stamp(id, Optional.of(balance)));
      }
    }
    return stamps;
  }

  private static List<Op> anyOps(Random random) {
    int place = random.nextInt(KEYS.size());
    Bytes key = KEYS.get(place);
    Bytes other = KEYS.get((place + 1) % KEYS.size());
    return switch (random.nextInt(6)) {
      case 0 -> List.of(new Op.Set(key, Bytes.of("3")));
      case 1 -> List.of(new Op.Delete(key));
      case 2 -> List.of(new Op.Add(key, 2));
      case 3 -> List.of(new Op.Append(key, Bytes.of("1")));
      default -> List.of(new Op.IfNumber(other), new Op.AddEntry(key, other, key, key));
    };
  }
}
