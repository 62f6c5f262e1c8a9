package dev.piecewise.store.participant;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpResult;
import dev.piecewise.store.contracts.shard.RecordedOutcome;
import dev.piecewise.store.contracts.shard.Subtransaction;
import dev.piecewise.store.contracts.shard.Vote;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The benchmark's requests and some awkward neighbours, on a {@link Ledger}, timed by kind. */
final class Traffic {
  static final String TRANSFERS = "transfers";
  static final String READS = "reads";
  static final String HOTTEST = "ten hottest";
  static final String OTHERS = "others";

  private static final Bytes FEES = Bytes.of("fees");
  private static final Bytes ENTRY = Bytes.of("entry");
  private static final int WIDTH = 100;

  final Ledger ledger;
  final Map<String, Waits> waits = new TreeMap<>();
  private final SimulatedStore store;
  private final List<Bytes> tenHottest = new ArrayList<>();
  private long ids;

  Traffic(Ledger ledger) {
    this.ledger = ledger;
    store = ledger.store;
    moveHotSpot(0);
  }

  /** Offers a second's worth of requests at a time, and then lets the last of them finish. */
  void run(int seconds, Consumer<Traffic> second) {
    for (int passed = 0; passed < seconds; passed++) {
      second.accept(this);
      store.simulation.runFor(Duration.ofSeconds(1));
    }
    store.simulation.runFor(Duration.ofSeconds(1));
  }

  void ledger(int transfers, int reads) {
    ledger.offer(transfers, answer -> pay(List.of(), answer));
    ledger.offer(reads, answer -> read(ledger.draw(), READS, answer));
  }

  /** Every transfer also adds to one key, which is read a thousand times a second. */
  void ledgerWithFees(int transfers, int reads) {
    ledger.offer(transfers, answer -> pay(List.of(new Op.Add(FEES, 0)), answer));
    ledger.offer(reads, answer -> read(ledger.draw(), READS, answer));
    ledger.offer(1_000, answer -> read(FEES, OTHERS, answer));
  }

  void moveHotSpot(int accounts) {
    ledger.shift += accounts;
    tenHottest.clear();
    for (int rank = 0; rank < 10; rank++) {
      tenHottest.add(ledger.ranked(rank));
    }
  }

  /** A twelfth of the shards commit nothing for a while, as if a node of twelve had died. */
  void pauseNode(int millis) {
    for (int shard = 0; shard < store.tables.size(); shard += 12) {
      store.tables.get(shard).pauseMicros = 1_000L * millis;
    }
  }

  void snapshots(int perSecond) {
    ledger.offer(perSecond, answer -> ledger.snapshot(timed(answer, OTHERS, List.of())));
  }

  /** A hundred accounts are read, or added to, at once. */
  void wide(int perSecond, boolean adding) {
    ledger.offer(
        perSecond,
        answer -> {
          Stream<Bytes> keys = Stream.generate(ledger::draw).distinct().limit(WIDTH);
          List<Op> ops = keys.<Op>map(it -> adding ? new Op.Add(it, 0) : new Op.Get(it)).toList();
          store.transact(store.cut(Optional.empty(), ops), timed(answer, OTHERS, List.of()));
        });
  }

  /** An increment tells its sum, so it needs the account to itself. */
  void increments(int perSecond) {
    ledger.offer(
        perSecond,
        answer -> {
          Subtransaction increment = Subtransaction.of(new Op.Increment(ledger.draw(), 0));
          store.transact(List.of(increment), timed(answer, OTHERS, List.of()));
        });
  }

  /** Each watches an account that is warm enough to be touched, and cool enough to be won. */
  void watchLoops(int perSecond) {
    ledger.offer(
        perSecond,
        answer -> watch(ledger.ranked(100 + (int) (ids % 900)), timed(answer, OTHERS, List.of())));
  }

  private void watch(Bytes key, Consumer<List<Vote>> answer) {
    store.read(
        Subtransaction.of(new Op.Version(key), new Op.Get(key)),
        seen -> {
          if (!(seen.getFirst() instanceof Vote.Yes(List<OpResult> results))) {
            answer.accept(seen);
            return;
          }
          List<Op> ops =
              List.of(
                  new Op.IfVersion(key, ((OpResult.Count) results.getFirst()).number()),
                  new Op.Set(key, ((OpResult.Value) results.getLast()).value().orElseThrow()),
                  new Op.Add(ledger.draw(), 0));
          store.transact(
              store.cut(Optional.empty(), ops),
              votes -> unlessDeclined(votes, answer, () -> watch(key, answer)));
        });
  }

  private void read(Bytes key, String kind, Consumer<List<Vote>> answer) {
    store.read(Subtransaction.of(new Op.Get(key)), timed(answer, kind, List.of(key)));
  }

  /** A transfer with an id and a journal entry. A decline takes a second round, to be recorded. */
  private void pay(List<Op> more, Consumer<List<Vote>> answer) {
    List<Bytes> pair = ledger.pairOnTwoShards();
    long amount = ledger.amount();
    Bytes id = Bytes.of("t" + ids++);
    var ops = new ArrayList<>(more);
    ops.add(0, new Op.Add(pair.getFirst(), -amount, 0));
    ops.add(new Op.Add(pair.getLast(), amount));
    ops.add(new Op.Set(Bytes.of("j:{").concat(id).concat(Bytes.of("}")), ENTRY));
    Consumer<List<Vote>> timed = timed(answer, TRANSFERS, pair);
    store.transact(
        store.cut(claim(id, RecordedOutcome.COMMITTED), ops),
        votes ->
            unlessDeclined(
                votes, timed, () -> store.transact(store.cut(claim(id, 0), List.of()), timed)));
  }

  private static void unlessDeclined(
      List<Vote> votes, Consumer<List<Vote>> answer, Runnable otherwise) {
    if (!votes.contains(Vote.Refused.BUSY)
        && votes.stream().anyMatch(Vote.Declined.class::isInstance)) {
      otherwise.run();
    } else {
      answer.accept(votes);
    }
  }

  private static Optional<Subtransaction.IdClaim> claim(Bytes id, int declinedAt) {
    return Optional.of(
        new Subtransaction.IdClaim(
            id, new RecordedOutcome(Bytes.EMPTY, RecordedOutcome.NO_DEADLINE, declinedAt)));
  }

  private Consumer<List<Vote>> timed(Consumer<List<Vote>> answer, String kind, List<Bytes> keys) {
    Consumer<List<Vote>> timed = answer.andThen(stopwatch(kind));
    return keys.stream().anyMatch(tenHottest::contains) ? timed.andThen(stopwatch(HOTTEST)) : timed;
  }

  private Consumer<List<Vote>> stopwatch(String kind) {
    return ledger.stopwatch(waits.computeIfAbsent(kind, _ -> new Waits()));
  }
}
