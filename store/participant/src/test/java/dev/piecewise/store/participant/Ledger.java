package dev.piecewise.store.participant;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Decimal;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpEvaluator;
import dev.piecewise.store.contracts.ops.VersionedValue;
import dev.piecewise.store.contracts.shard.Subtransaction;
import dev.piecewise.store.contracts.shard.Vote;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;

/** Open-loop transfers and reads on Zipf-distributed accounts, in a {@link SimulatedStore}. */
final class Ledger {
  private static final int SHARDS = 64;
  private static final int ACCOUNTS = 100_000;
  static final double SKEW = 0.99;

  /** The root mean square of amounts from 1 to 100. */
  private static final double STEP_DEVIATION = 58;

  final SimulatedStore store;
  final long openingMoney;
  long offered;

  /** How far the ranking has moved along the accounts. */
  int shift;

  final Waits waits = new Waits();
  private final SplittableRandom random;
  private final double[] cumulativeWeights = new double[ACCOUNTS];

  Ledger(long seed) {
    this(seed, SHARDS, Pace.STEADY, SKEW, 0);
  }

  /** Begins with the balances that so many seconds of 40,000 transfers might have left. */
  Ledger(long seed, int shards, Pace pace, double skew, int agedSeconds) {
    random = new SplittableRandom(seed);
    var cells = new HashMap<Bytes, VersionedValue>();
    double weights = 0;
    for (int rank = 0; rank < ACCOUNTS; rank++) {
      weights += Math.pow(rank + 1, -skew);
      cumulativeWeights[rank] = weights;
    }
    for (int rank = 0; rank < ACCOUNTS; rank++) {
      double adds = agedSeconds * 80_000 * Math.pow(rank + 1, -skew) / weights;
      double walk = adds == 0 ? 0 : random.nextGaussian(0, STEP_DEVIATION * Math.sqrt(adds));
      long balance = Math.abs(random.nextInt(2_001) + (long) walk);
      cells.put(account(rank), VersionedValue.ABSENT.holding(Decimal.format(balance)));
    }
    store =
        new SimulatedStore(
            shards, cells, ParticipantSettings.production(Duration.ofHours(1)), pace);
    openingMoney = money();
  }

  /** Offers requests at random times, at a mean rate, for the next second. */
  void offer(int perSecond, Consumer<Consumer<List<Vote>>> request) {
    for (int count = 0; count < perSecond; count++) {
      offered++;
      store.simulation.after(random.nextLong(1_000_000), () -> request.accept(stopwatch(waits)));
    }
  }

  void transfer(Consumer<List<Vote>> answer) {
    List<Bytes> pair = pairOnTwoShards();
    long amount = amount();
    Subtransaction debit = Subtransaction.of(new Op.Add(pair.getFirst(), -amount, 0));
    store.transact(List.of(debit, Subtransaction.of(new Op.Add(pair.getLast(), amount))), answer);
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
        store.transact(
            List.of(Subtransaction.of(op.apply(hottest)), Subtransaction.of(new Op.Exists(other))),
            answer);
  }

  void balance(Consumer<List<Vote>> answer) {
    store.read(Subtransaction.of(new Op.Get(draw())), answer);
  }

  void snapshot(Consumer<List<Vote>> answer) {
    store.transact(
        pairOnTwoShards().stream().map(key -> Subtransaction.of(new Op.Get(key))).toList(), answer);
  }

  double waitMillis(double quantile) {
    return waits.millis(quantile);
  }

  long money() {
    return store.tables.stream()
        .flatMap(table -> table.rows.values().stream())
        .mapToLong(
            row -> row instanceof ShardRow.Data it ? OpEvaluator.number(it.cell()).orElse(0) : 0)
        .sum();
  }

  Consumer<List<Vote>> stopwatch(Waits kind) {
    long began = store.simulation.nowMicros();
    kind.offer();
    return votes -> {
      if (!votes.contains(Vote.Refused.BUSY)) {
        kind.answer(store.simulation.nowMicros() - began);
      }
    };
  }

  List<Bytes> pairOnTwoShards() {
    while (true) {
      List<Bytes> pair = List.of(draw(), draw());
      if (store.shardOf(pair.getFirst()) != store.shardOf(pair.getLast())) {
        return pair;
      }
    }
  }

  long amount() {
    return 1L + random.nextInt(100);
  }

  Bytes ranked(int rank) {
    return account((rank + shift) % ACCOUNTS);
  }

  Bytes draw() {
    double point = random.nextDouble(cumulativeWeights[ACCOUNTS - 1]);
    int found = Arrays.binarySearch(cumulativeWeights, point);
    return ranked(found < 0 ? -found - 1 : found);
  }

  static Bytes account(int rank) {
    return Bytes.of("account:" + rank);
  }
}
