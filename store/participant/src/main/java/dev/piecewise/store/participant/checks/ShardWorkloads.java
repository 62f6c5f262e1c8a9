package dev.piecewise.store.participant.checks;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Decimal;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpResult;
import dev.piecewise.store.contracts.ops.Receipts;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.ops.TransactionIds;
import dev.piecewise.store.contracts.ops.VersionedValue;
import dev.piecewise.store.contracts.shard.KeyRanges;
import dev.piecewise.store.contracts.shard.RecordedOutcome;
import dev.piecewise.store.contracts.shard.ScanCursors;
import dev.piecewise.store.contracts.shard.Subtransaction;
import dev.piecewise.store.contracts.shard.model.RandomWorkItem;
import dev.piecewise.store.contracts.shard.model.ShardWorkItem;
import dev.piecewise.store.contracts.store.ShardMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What the coordinators ask for. The first of two or three even shards is the one under test. */
final class ShardWorkloads {
  // By their slots, these are on the first shard of two or three.
  private static final Bytes HERE = Bytes.of("b");
  private static final Bytes ALSO_HERE = Bytes.of("f");
  private static final Bytes UNSET = Bytes.of("j");
  private static final Bytes ID = Bytes.of("n");

  /** On the last shard. */
  private static final Bytes THERE = Bytes.of("a");

  /** On the middle shard of three. */
  private static final Bytes BETWEEN = Bytes.of("c");

  static final Map<Bytes, VersionedValue> OPENING =
      Map.of(HERE, number(2), ALSO_HERE, number(1), THERE, number(2), BETWEEN, number(0));

  static final long DEADLINE_MILLIS = 5;

  static final Bytes DATED_ID = TransactionIds.dated("{n}", DEADLINE_MILLIS);

  static final List<ShardWorkItem> ONE_TRANSFER = List.of(transfer(0, 0, HERE, THERE, 1));

  /** Each needs both keys to itself, so they can deadlock. */
  static final List<ShardWorkItem> TWO_CONFLICTING = List.of(increments(0), increments(1));

  /** The second keeps its own floor in either order, but would break the first's. */
  static final List<ShardWorkItem> TWO_DEBITS =
      List.of(
          transact(
              0,
              0,
              Subtransaction.of(new Op.Add(HERE, -1, 1)),
              Subtransaction.of(new Op.Add(THERE, 1))),
          transfer(0, 1, HERE, THERE, 1));

  /** A read may pass either credit, and hold the second back while it waits for the first. */
  static final List<ShardWorkItem> TWO_CREDITS_AND_READ =
      List.of(transfer(0, 0, THERE, HERE, 1), transfer(0, 1, THERE, HERE, 1), readVersion(HERE));

  /** The second read shows whether the first has hidden the credit's version. */
  static final List<ShardWorkItem> CREDIT_AND_READS =
      List.of(transfer(0, 0, THERE, HERE, 1), readVersion(HERE), readVersion(HERE));

  /** Three shards: the middle one declines, while a read waits for the attempt on the first. */
  static final List<ShardWorkItem> DECLINED_AND_READ =
      List.of(
          transact(
              0,
              0,
              Subtransaction.of(new Op.Increment(HERE, 1)),
              Subtransaction.of(debit(BETWEEN, 1)),
              Subtransaction.of(new Op.Get(THERE))),
          readVersion(HERE));

  /** Two shards: only a leader that has seen the deposit can pay. */
  static final List<ShardWorkItem> DEPOSIT_AND_PAY =
      List.of(
          transact(0, 0, Subtransaction.of(debit(ALSO_HERE, 1), new Op.Add(HERE, 1))),
          transfer(0, 1, HERE, THERE, 3));

  /** One shard: each builds on a write that the table may not show yet. */
  static final List<ShardWorkItem> THREE_IN_A_ROW =
      List.copyOf(
          Collections.nCopies(3, transact(0, 0, Subtransaction.of(new Op.Increment(HERE, 1)))));

  static final List<ShardWorkItem> WRITE_AND_READ =
      List.of(transact(0, 0, Subtransaction.of(new Op.Increment(HERE, 1))), readVersion(HERE));

  /** Three shards, and money only moves. Two pairs of attempts share an id. */
  static final List<ShardWorkItem> BANK =
      List.of(
          transfer(0, 3, HERE, THERE, 1),
          transfer(0, 1, HERE, BETWEEN, 2),
          transfer(1, 2, THERE, HERE, 2),
          transfer(2, 0, HERE, THERE, 1),
          transact(1, 5, Subtransaction.of(debit(HERE, 1), new Op.Add(ALSO_HERE, 1))),
          payment(0),
          payment(2),
          transact(1, 6, Subtransaction.of(new Op.Get(HERE)), Subtransaction.of(new Op.Get(THERE))),
          readVersion(HERE),
          read(new Op.Version(HERE), new Op.Get(ALSO_HERE)),
          readVersion(THERE));

  /** Two shards, and every way to hold a key. */
  static final List<ShardWorkItem> CONTENTION =
      List.of(
          increments(2),
          increments(1),
          transfer(1, 0, HERE, THERE, 3),
          transact(
              1,
              3,
              Subtransaction.of(new Op.Add(HERE, 1), debit(HERE, 2)),
              Subtransaction.of(new Op.Get(THERE))),
          transact(
              0,
              4,
              Subtransaction.of(new Op.Get(HERE), debit(ALSO_HERE, 1)),
              Subtransaction.of(new Op.Add(THERE, 1))),
          transact(2, 5, Subtransaction.of(new Op.Increment(ALSO_HERE, -1))),
          readVersion(HERE),
          read(new Op.Get(ALSO_HERE)));

  /** Two shards: keys come and go under scans and counts. */
  static final List<ShardWorkItem> SURVEYS =
      List.of(
          transact(
              0, 0, Subtransaction.of(new Op.Set(UNSET, ID)), Subtransaction.of(new Op.Get(THERE))),
          transact(
              0, 1, Subtransaction.of(new Op.Delete(HERE)), Subtransaction.of(new Op.Get(THERE))),
          transact(0, 2, Subtransaction.of(new Op.Delete(ALSO_HERE))),
          new ShardWorkItem.Scan(0, 1),
          new ShardWorkItem.Scan(ScanCursors.of(HERE), 1),
          new ShardWorkItem.Count(0));

  /** Two shards. Both keys here are short of money, and each attempt's credit meets a debit. */
  static final List<ShardWorkItem> POVERTY =
      List.of(
          split(0, HERE, ALSO_HERE, 1),
          split(1, HERE, ALSO_HERE, 5),
          split(2, ALSO_HERE, HERE, 5),
          split(3, ALSO_HERE, HERE, 1),
          split(4, HERE, ALSO_HERE, 2),
          transact(
              0,
              5,
              Subtransaction.of(new Op.Get(HERE), new Op.Get(ALSO_HERE)),
              Subtransaction.of(new Op.Get(THERE))),
          readVersion(HERE));

  /**
   * Two shards: credits crowd a key, while debits that need some or all of them wait for funds. One
   * of those has a copy.
   */
  static final List<ShardWorkItem> AWAITED_FUNDS =
      List.of(
          transfer(0, 0, THERE, HERE, 1),
          transfer(0, 1, HERE, THERE, 1),
          transfer(0, 6, THERE, HERE, 1),
          new ShardWorkItem.AwaitFunds("first", 2, Subtransaction.of(debit(HERE, 2))),
          awaitingFunds(
              2, Subtransaction.of(debit(HERE, 2)), Subtransaction.of(new Op.Add(THERE, 2))),
          new ShardWorkItem.AwaitFunds("second", 3, Subtransaction.of(debit(HERE, 3))),
          new ShardWorkItem.AwaitFunds("third", 4, Subtransaction.of(debit(HERE, 9))),
          new ShardWorkItem.AwaitFunds("first", 7, Subtransaction.of(debit(HERE, 2))),
          awaitingFunds(
              5, Subtransaction.of(new Op.Add(THERE, 3)), Subtransaction.of(debit(HERE, 3))),
          readVersion(HERE));

  /** One shard: an id is tried again, perhaps after it is forgotten. */
  static final List<ShardWorkItem> LATE_RETRY =
      List.of(transact(0, 0, claiming(RecordedOutcome.COMMITTED)), transact(1, 0, claiming(1)));

  /** One shard: two copies of a deposit with an undated id leave at once, and may come late. */
  static final List<ShardWorkItem> HELD_UP_COPY = List.of(deposit(0), deposit(1));

  /** One shard: a claim races a resend that is thought to be late. */
  static final List<ShardWorkItem> EXPIRING = expiring(DATED_ID);

  /** The same with an undated id, whose deadline comes from {@code UNTIL}. */
  static final List<ShardWorkItem> EXPIRING_UNDATED = expiring(ID);

  /** Two shards: the same with a claim that holds its id until it is decided, and a later one. */
  static final List<ShardWorkItem> EXPIRING_WHILE_HELD =
      List.of(
          transact(
              0, 0, claiming(RecordedOutcome.COMMITTED), Subtransaction.of(new Op.Add(THERE, 1))),
          new ShardWorkItem.Expire(claiming(RecordedOutcome.COMMITTED)),
          transact(1, 0, claiming(1)));

  /** One shard: a key that was watched while absent comes and goes. */
  static final List<ShardWorkItem> LONG_WATCH =
      List.of(
          transact(0, 1, Subtransaction.of(new Op.Set(UNSET, ID), new Op.Delete(UNSET))),
          read(new Op.IfVersion(UNSET, 0)));

  /** Two shards: all of that at once. */
  static final List<ShardWorkItem> LONG_LIVED =
      List.of(
          transact(
              0, 0, claiming(RecordedOutcome.COMMITTED), Subtransaction.of(new Op.Add(THERE, 1))),
          transact(1, 0, claiming(1)),
          transact(
              2, 0, claiming(RecordedOutcome.COMMITTED), Subtransaction.of(new Op.Add(THERE, 1))),
          transact(0, 1, Subtransaction.of(new Op.Set(UNSET, ID), new Op.Delete(UNSET))),
          transact(
              1, 2, Subtransaction.of(new Op.Add(UNSET, 1)), Subtransaction.of(new Op.Get(THERE))),
          readVersion(UNSET));

  /** One shard: a large value is written, and then replaced while it is being fetched. */
  static final List<ShardWorkItem> LARGE_REPLACED =
      List.of(
          transact(0, 0, Subtransaction.of(new Op.Set(UNSET, Bytes.of("xx")))),
          transact(0, 1, Subtransaction.of(new Op.Set(UNSET, Bytes.of("yy")))),
          readVersion(UNSET));

  /** Two shards: a value grows large and shrinks, under every kind of look at it. */
  static final List<ShardWorkItem> LARGE_VALUES =
      List.of(
          transact(0, 0, Subtransaction.of(new Op.Set(UNSET, Bytes.of("xx")))),
          transact(
              0,
              1,
              Subtransaction.of(new Op.Append(UNSET, Bytes.of("yy"))),
              Subtransaction.of(new Op.Get(THERE))),
          transact(
              0,
              2,
              Subtransaction.of(new Op.IfEquals(UNSET, Bytes.of("xx")), new Op.Append(HERE, ID))),
          transact(1, 3, Subtransaction.of(new Op.Length(UNSET), new Op.Delete(UNSET))),
          transact(
              1,
              4,
              Subtransaction.of(new Op.Add(HERE, 1)),
              Subtransaction.of(new Op.Add(THERE, -1))),
          read(new Op.Length(UNSET), new Op.Get(HERE)),
          readVersion(UNSET));

  /** Two shards: claims whose receipts the first fills in, and keys that change afterwards. */
  static final List<ShardWorkItem> RECEIPTS =
      List.of(
          transact(
              0,
              1,
              withReceipt("x".repeat(Receipts.MAX_BYTES)),
              Subtransaction.of(new Op.Get(THERE))),
          transact(0, 2, withReceipt("7"), Subtransaction.of(new Op.Get(THERE))),
          transact(0, 0, Subtransaction.of(new Op.Add(HERE, 5))),
          transact(1, 3, withReceipt("8")),
          new ShardWorkItem.Read(new Subtransaction(withReceipt("").claim(), List.of())));

  /** A split here leaves the first shard {@code ALSO_HERE}, and gives the other keys away. */
  static final int CUT = Slots.of(HERE);

  /** A split here leaves {@code HERE}, and gives away the id and the key that starts absent. */
  static final int SECOND_CUT = Slots.of(ID);

  /** Two shards: the first part has a key on either side of the cut. */
  static final List<ShardWorkItem> ONE_STRADDLER = List.of(split(0, HERE, ALSO_HERE, 2));

  /** Two shards: each id's first part has a key on either side of the cut. One has no other. */
  static final List<ShardWorkItem> STRADDLING_IDS =
      List.of(
          transact(0, 0, straddling(ID), Subtransaction.of(new Op.Add(THERE, 1))),
          transact(0, 1, straddling(DATED_ID)));

  /** A read of the parent's key waits for one credit, and holds back a vote that the child gets. */
  static final List<ShardWorkItem> HELD_STRADDLER =
      List.of(
          transfer(0, 0, THERE, ALSO_HERE, 1),
          split(1, HERE, ALSO_HERE, 2),
          readVersion(ALSO_HERE));

  static final List<ShardWorkItem> CREATE_AND_READ =
      List.of(transact(0, 0, Subtransaction.of(new Op.Increment(UNSET, 1))), readVersion(UNSET));

  static final List<ShardWorkItem> VERSIONS =
      List.copyOf(Collections.nCopies(12, readVersion(HERE)));

  static final List<ShardWorkItem> SCAN_AND_COUNT =
      List.of(new ShardWorkItem.Scan(ScanCursors.of(HERE), 1), new ShardWorkItem.Count(0));

  /** Three shards: parts on one side of each cut, across it, and cut along it. */
  static final List<ShardWorkItem> SPLIT_BANK =
      List.of(
          split(0, HERE, ALSO_HERE, 2),
          split(1, ALSO_HERE, HERE, 1),
          transfer(0, 2, THERE, HERE, 1),
          transfer(1, 3, THERE, UNSET, 1),
          transfer(1, 4, HERE, ALSO_HERE, 1),
          transfer(2, 5, HERE, BETWEEN, 1),
          transact(1, 6, Subtransaction.of(debit(HERE, 1), new Op.Add(UNSET, 1))),
          payment(0),
          payment(2),
          readVersion(HERE),
          readVersion(UNSET),
          read(new Op.Version(HERE), new Op.Get(ALSO_HERE)));

  /** Two shards: an id is tried before and after it moves, with keys that stay. */
  static final List<ShardWorkItem> SPLIT_IDS =
      List.of(
          transact(
              0,
              0,
              new Subtransaction(
                  claiming(RecordedOutcome.COMMITTED).claim(), List.of(debit(ALSO_HERE, 1))),
              Subtransaction.of(new Op.Add(THERE, 1))),
          transact(1, 1, claiming(1)),
          split(2, HERE, ALSO_HERE, 2),
          transfer(1, 3, HERE, ALSO_HERE, 1),
          readVersion(HERE),
          readVersion(ALSO_HERE));

  /** Two shards: the same, while a large value is written in the slots that move. */
  static final List<ShardWorkItem> SPLIT_LARGE =
      Stream.concat(
              SPLIT_IDS.stream(),
              Stream.of(transact(0, 0, Subtransaction.of(new Op.Set(UNSET, Bytes.of("xx"))))))
          .toList();

  /** Three shards: a transaction with an id, one without, and one that is declined. */
  static final List<ShardWorkItem> PAYMENTS =
      List.of(payment(0), transfer(0, 1, HERE, THERE, 1), transfer(0, 2, ALSO_HERE, BETWEEN, 5));

  /** Two shards: keys come and go on both sides, under scans and counts. */
  static final List<ShardWorkItem> SPLIT_SURVEYS =
      List.of(
          transact(
              0,
              0,
              Subtransaction.of(new Op.Delete(ALSO_HERE), new Op.Set(UNSET, ID)),
              Subtransaction.of(new Op.Get(THERE))),
          transact(0, 1, Subtransaction.of(new Op.Delete(HERE))),
          transact(0, 2, Subtransaction.of(new Op.Increment(HERE, 1), new Op.Delete(UNSET))),
          new ShardWorkItem.Scan(0, 1),
          new ShardWorkItem.Scan(ScanCursors.of(HERE), 1),
          new ShardWorkItem.Count(0),
          new ShardWorkItem.Count(SECOND_CUT),
          readVersion(HERE));

  /** Two shards: keys of one range come and go, beside keys of its slot that lie outside it. */
  static final List<ShardWorkItem> RANGES =
      List.of(
          transact(
              0,
              0,
              setting("{b}", "{b}s2", "{b}s1", "{b}t", "s{b}s"),
              Subtransaction.of(new Op.Get(THERE))),
          transact(0, 1, setting("{b}s3")),
          range("{b}s", KeyRanges.START, 2),
          transact(
              0,
              2,
              Subtransaction.of(new Op.Delete(Bytes.of("{b}s1"))),
              Subtransaction.of(new Op.Get(THERE))),
          range("{b}", KeyRanges.START, 1),
          range("{b}s", KeyRanges.cursorAfter(Bytes.of("{b}s1")), 1),
          range("{b}s", KeyRanges.cursorAfter(Bytes.of("{b}s2")), 2));

  /** Two shards, and errands of every kind that are made up anew in each run. */
  static final List<ShardWorkItem> ANYTHING =
      List.copyOf(
          Collections.nCopies(
              12,
              new RandomWorkItem(
                  List.of(List.of(HERE, HERE, HERE, ALSO_HERE, UNSET), List.of(THERE)),
                  ID,
                  DEADLINE_MILLIS)));

  /** The same beside a large value, since hardly one made-up run in a thousand fetches one. */
  static final List<ShardWorkItem> ANYTHING_LARGE =
      Stream.concat(
              Stream.of(transact(0, 0, Subtransaction.of(new Op.Set(UNSET, Bytes.of("xx"))))),
              ANYTHING.stream())
          .toList();

  /** Two shards, and no order of these could break a floor. */
  static final List<ShardWorkItem> AFFORDABLE =
      List.of(
          transfer(0, 0, HERE, THERE, 1),
          transfer(0, 1, HERE, THERE, 1),
          transfer(0, 2, THERE, HERE, 1),
          transfer(1, 3, THERE, ALSO_HERE, 1),
          transact(1, 4, Subtransaction.of(debit(ALSO_HERE, 1), new Op.Add(HERE, 1))));

  private ShardWorkloads() {}

  /** Attempts on every shard: one that can commit, and one that the first shard declines. */
  static List<ShardWorkItem> wide(ShardMap map) {
    return List.of(
        wide(map, "set", key -> new Op.Add(key, 1)), wide(map, "poor", key -> debit(key, 1)));
  }

  private static ShardWorkItem wide(ShardMap map, String prefix, Function<Bytes, Op> onFirst) {
    var parts = new ArrayList<Subtransaction>();
    for (ShardMap.Range range : map.ranges()) {
      Bytes key =
          IntStream.iterate(0, it -> it + 1)
              .mapToObj(it -> Bytes.of(prefix + it))
              .filter(it -> range.slots().contains(Slots.of(it)))
              .findFirst()
              .orElseThrow();
      parts.add(Subtransaction.of(parts.isEmpty() ? onFirst.apply(key) : new Op.Add(key, 1)));
    }
    return new ShardWorkItem.Transact(0, 0, parts);
  }

  static List<ShardWorkItem> repeated(List<ShardWorkItem> errands) {
    return Collections.nCopies(3, errands).stream().flatMap(List::stream).toList();
  }

  private static ShardWorkItem transfer(long stamp, long age, Bytes from, Bytes to, long amount) {
    return transact(
        stamp,
        age,
        Subtransaction.of(debit(from, amount)),
        Subtransaction.of(new Op.Add(to, amount)));
  }

  /** One transaction with an id, across three shards, tried at this time. */
  private static ShardWorkItem payment(long stamp) {
    return transact(
        stamp,
        4,
        claiming(RecordedOutcome.COMMITTED),
        Subtransaction.of(debit(THERE, 1)),
        Subtransaction.of(new Op.Add(BETWEEN, 1)));
  }

  /** A payment of which one coin stays on the first shard. */
  private static ShardWorkItem split(long age, Bytes from, Bytes to, long amount) {
    return transact(
        0,
        age,
        Subtransaction.of(debit(from, amount), new Op.Add(to, 1)),
        Subtransaction.of(new Op.Add(THERE, amount - 1)));
  }

  private static ShardWorkItem increments(long age) {
    return transact(
        0,
        age,
        Subtransaction.of(new Op.Increment(HERE, 1)),
        Subtransaction.of(new Op.Increment(THERE, -1)));
  }

  private static ShardWorkItem deposit(long stamp) {
    var recordedOutcome =
        new RecordedOutcome(Bytes.EMPTY, RecordedOutcome.NO_DEADLINE, RecordedOutcome.COMMITTED);
    var subtransaction =
        new Subtransaction(
            Optional.of(new Subtransaction.IdClaim(ID, recordedOutcome)),
            List.of(new Op.Add(HERE, 1)));
    return transact(stamp, 0, subtransaction);
  }

  private static ShardWorkItem transact(long stamp, long age, Subtransaction... parts) {
    return new ShardWorkItem.Transact(stamp, age, List.of(parts));
  }

  private static ShardWorkItem awaitingFunds(long age, Subtransaction... parts) {
    return new ShardWorkItem.Transact(0, age, List.of(parts), true);
  }

  private static ShardWorkItem read(Op... ops) {
    return new ShardWorkItem.Read(Subtransaction.of(ops));
  }

  private static ShardWorkItem readVersion(Bytes key) {
    return read(new Op.Version(key), new Op.Get(key));
  }

  private static List<ShardWorkItem> expiring(Bytes id) {
    Subtransaction claim = claiming(id, RecordedOutcome.COMMITTED);
    return List.of(transact(0, 0, claim), new ShardWorkItem.Expire(claim));
  }

  private static Subtransaction claiming(int declinedAt) {
    return claiming(DATED_ID, declinedAt);
  }

  private static Subtransaction claiming(Bytes id, int declinedAt) {
    var idClaim =
        new Subtransaction.IdClaim(
            id, new RecordedOutcome(Bytes.EMPTY, DEADLINE_MILLIS, declinedAt));
    return new Subtransaction(Optional.of(idClaim), List.of());
  }

  private static Subtransaction straddling(Bytes id) {
    var outcome =
        new RecordedOutcome(Bytes.EMPTY, TransactionIds.deadlineOf(id), RecordedOutcome.COMMITTED);
    return new Subtransaction(
        Optional.of(new Subtransaction.IdClaim(id, outcome)),
        List.of(new Op.Add(HERE, 1), new Op.Add(ALSO_HERE, 1)));
  }

  private static Subtransaction withReceipt(String readElsewhere) {
    List<OpResult> receipt =
        List.of(new OpResult.Value(Optional.of(Bytes.of(readElsewhere))), Receipts.BLANK);
    var outcome =
        new RecordedOutcome(
            Bytes.EMPTY, RecordedOutcome.NO_DEADLINE, RecordedOutcome.COMMITTED, receipt);
    return new Subtransaction(
        Optional.of(new Subtransaction.IdClaim(ID, outcome)),
        List.of(new Op.Add(HERE, 1), new Op.Get(HERE)));
  }

  private static Subtransaction setting(String... keys) {
    return Subtransaction.of(
        Stream.of(keys).map(key -> new Op.Set(Bytes.of(key), ID)).toArray(Op[]::new));
  }

  private static ShardWorkItem range(String prefix, long cursor, int limit) {
    return new ShardWorkItem.Scan(cursor, limit, Optional.of(Bytes.of(prefix)));
  }

  private static Op debit(Bytes key, long amount) {
    return new Op.Add(key, -amount, 0);
  }

  private static VersionedValue number(long value) {
    return VersionedValue.ABSENT.holding(Decimal.format(value));
  }
}
