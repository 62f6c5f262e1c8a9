package dev.piecewise.store.participant;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Cell;
import dev.piecewise.store.contracts.ops.Decimal;
import dev.piecewise.store.contracts.ops.Meaning;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.shard.Part;
import dev.piecewise.store.contracts.shard.Vote;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;

/** Open-loop transfers and reads on Zipf-distributed accounts, in a {@link SimulatedStore}. */
final class Ledger {
  private static final int SHARDS = 64;
  private static final int ACCOUNTS = 100_000;
  private static final double SKEW = 0.99;

  final SimulatedStore store;
  final long openingMoney;
  long offered;
  long refused;
  private final List<Long> waitsMicros = new ArrayList<>();
  private final SplittableRandom random;
  private final double[] cumulativeWeights = new double[ACCOUNTS];

  Ledger(long seed) {
    random = new SplittableRandom(seed);
    var cells = new HashMap<Bytes, Cell>();
    double weights = 0;
    for (int rank = 0; rank < ACCOUNTS; rank++) {
      cells.put(account(rank), Cell.ABSENT.holding(Decimal.format(random.nextInt(2_001))));
      weights += Math.pow(rank + 1, -SKEW);
      cumulativeWeights[rank] = weights;
    }
    store = new SimulatedStore(SHARDS, cells, Settings.production(Duration.ofHours(1)));
    openingMoney = money();
  }

  /** Offers requests at random times, at a mean rate, for the next second. */
  void offer(int perSecond, Consumer<Consumer<List<Vote>>> request) {
    for (int count = 0; count < perSecond; count++) {
      offered++;
      store.simulation.after(random.nextLong(1_000_000), () -> request.accept(stopwatch()));
    }
  }

  void transfer(Consumer<List<Vote>> answer) {
    List<Bytes> pair = pairOnTwoShards();
    long amount = 1L + random.nextInt(100);
    Part debit = Part.of(new Op.Add(pair.getFirst(), -amount, 0));
    store.transact(List.of(debit, Part.of(new Op.Add(pair.getLast(), amount))), answer);
  }

  /** Runs one operation on the hottest account, in an attempt that spans two shards. */
  Consumer<Consumer<List<Vote>>> onHottest(Function<Bytes, Op> op) {
    Bytes hottest = account(0);
    Bytes other =
        pairOnTwoShards().stream()
            .filter(it -> store.shardOf(it) != store.shardOf(hottest))
            .findFirst()
            .orElseThrow();
    return answer ->
        store.transact(List.of(Part.of(op.apply(hottest)), Part.of(new Op.Exists(other))), answer);
  }

  void balance(Consumer<List<Vote>> answer) {
    store.read(Part.of(new Op.Get(draw())), answer);
  }

  void snapshot(Consumer<List<Vote>> answer) {
    store.transact(
        pairOnTwoShards().stream().map(key -> Part.of(new Op.Get(key))).toList(), answer);
  }

  /** A request that was refused or never answered counts as infinitely slow. */
  double waitMillis(double quantile) {
    Collections.sort(waitsMicros);
    int place = (int) (quantile * (offered - 1));
    return place < waitsMicros.size() ? waitsMicros.get(place) / 1e3 : Double.POSITIVE_INFINITY;
  }

  long money() {
    return store.tables.stream()
        .flatMap(table -> table.rows.values().stream())
        .mapToLong(row -> row instanceof Stored.Data it ? Meaning.number(it.cell()).orElse(0) : 0)
        .sum();
  }

  private Consumer<List<Vote>> stopwatch() {
    long began = store.simulation.nowMicros();
    return votes -> {
      if (votes.contains(Vote.Refused.BUSY)) {
        refused++;
      } else {
        waitsMicros.add(store.simulation.nowMicros() - began);
      }
    };
  }

  private List<Bytes> pairOnTwoShards() {
    while (true) {
      List<Bytes> pair = List.of(draw(), draw());
      if (store.shardOf(pair.getFirst()) != store.shardOf(pair.getLast())) {
        return pair;
      }
    }
  }

  private Bytes draw() {
    double point = random.nextDouble(cumulativeWeights[ACCOUNTS - 1]);
    int found = Arrays.binarySearch(cumulativeWeights, point);
    return account(found < 0 ? -found - 1 : found);
  }

  static Bytes account(int rank) {
    return Bytes.of("account:" + rank);
  }
}
