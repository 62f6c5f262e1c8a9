package dev.piecewise.store.coordinator.checks;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Decimal;
import dev.piecewise.store.contracts.ops.Expiry;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.Receipts;
import dev.piecewise.store.contracts.ops.TransactionIds;
import dev.piecewise.store.contracts.ops.VersionedValue;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.contracts.store.Command.RunOnce;
import dev.piecewise.store.contracts.store.model.RandomCommandSource;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * What the clients of each check send: one list of commands for each coordinator. With two shards
 * {@code B} and {@code C} are on the first and {@code A} on the second; with three, each key has
 * its own.
 *
 * @param window how many commands each client has open at once. The model states that explain a run
 *     grow exponentially with it, so refinement checks keep it small
 * @param keepsMoney whether the only writes are transfers
 */
record CoordinatorWorkload(
    int window, boolean keepsMoney, List<List<Command>> commands, RandomCommandSource improviser) {
  static final Bytes A = Bytes.of("a");
  static final Bytes B = Bytes.of("b");
  static final Bytes C = Bytes.of("c");

  static final Bytes HOLD = Bytes.of("{b}hold");
  static final long MONEY = 3;
  static final Map<Bytes, VersionedValue> OPENING =
      Map.of(A, balance(1), B, balance(2), C, VersionedValue.ABSENT);

  static final long DEADLINE_MILLIS = 1500;
  static final String DATED_ID = TransactionIds.dated("{b}1", DEADLINE_MILLIS).utf8();

  private static final Command AUDIT = run(new Op.Get(A), new Op.Get(B), new Op.Get(C));

  CoordinatorWorkload(int window, boolean keepsMoney, List<List<Command>> commands) {
    this(window, keepsMoney, commands, RandomCommandSource.NONE);
  }

  /** Commands of every kind, made up anew in each run. */
  static CoordinatorWorkload anything() {
    return new CoordinatorWorkload(
        1,
        false,
        List.of(List.of(AUDIT), List.of(AUDIT)),
        new RandomCommandSource(5, List.of(A, B, C)));
  }

  /** Two transactions that take the same two shards in opposite orders. Only one can pay. */
  static CoordinatorWorkload conflict() {
    return new CoordinatorWorkload(
        1,
        false,
        List.of(List.of(pay(B, A, 2)), List.of(run(new Op.Get(A), new Op.Add(B, -1, 0)))));
  }

  /** One id through two coordinators, while a deposit decides whether it can pay. */
  static CoordinatorWorkload resentId() {
    Command resent = once("{b}1", RunOnce.NO_DEADLINE, new Op.Add(A, -2, 0));
    return new CoordinatorWorkload(
        1, false, List.of(List.of(resent), List.of(resent, run(new Op.Add(A, 1)))));
  }

  /** One id with a deadline through two coordinators, either of which may think it late. */
  static CoordinatorWorkload lateResend() {
    Command resent = once("{b}1", DEADLINE_MILLIS, new Op.Add(A, 1));
    return new CoordinatorWorkload(1, false, List.of(List.of(resent), List.of(resent)));
  }

  /** The same with a deadline that a clock which is behind finds too far off. */
  static CoordinatorWorkload earlyResend() {
    long until = CoordinatorPieces.RETENTION.toMillis() + DEADLINE_MILLIS;
    Command resent = once("{b}1", until, new Op.Add(B, 1));
    return new CoordinatorWorkload(1, false, List.of(List.of(resent), List.of(resent)));
  }

  /** A client that gives a resend another deadline, or none. The reads show how often it ran. */
  static CoordinatorWorkload movedDeadline(String id, long firstMillis, long laterMillis) {
    Command first = once(id, firstMillis, new Op.Add(B, 1));
    Command resent = once(id, laterMillis, new Op.Add(B, 1));
    Command read = run(new Op.Get(B));
    return new CoordinatorWorkload(1, false, List.of(List.of(first, resent, read, resent, read)));
  }

  /** The audit shows what became of the transfer, whatever its client was told. */
  static CoordinatorWorkload auditedTransfer() {
    return new CoordinatorWorkload(1, true, List.of(List.of(pay(B, A, 1), AUDIT)));
  }

  /** Its own result shows whether it was applied twice. */
  static CoordinatorWorkload oneIncrement() {
    return new CoordinatorWorkload(1, false, List.of(List.of(run(new Op.Increment(B, 1)))));
  }

  /** One key goes in a split and one stays, and the results show how often each was changed. */
  static CoordinatorWorkload straddler() {
    return new CoordinatorWorkload(
        1, false, List.of(List.of(run(new Op.Increment(A, 1), new Op.Increment(B, 1)))));
  }

  /** Pipelined commands on two shards, beside a transfer. The results show what ran, and when. */
  static CoordinatorWorkload batches() {
    Command batch = new Command.Batch(List.of(new Op.Increment(A, 1), new Op.Increment(B, 1)));
    return new CoordinatorWorkload(
        1, false, List.of(List.of(batch, batch, AUDIT), List.of(pay(B, A, 1), batch)));
  }

  /**
   * Writes of the same two keys at once. Each result shows which went before it, and those after
   * the text is set are declined.
   */
  static CoordinatorWorkload sameKeys() {
    return new CoordinatorWorkload(
        3,
        false,
        List.of(
            List.of(
                run(new Op.Increment(A, 1), new Op.Increment(B, 1)),
                run(new Op.Increment(B, 10), new Op.Increment(A, 10)),
                run(new Op.Increment(A, 100), new Op.Increment(B, 100)),
                run(new Op.Set(A, Bytes.of("x")), new Op.Increment(B, 1000)),
                run(new Op.Increment(A, 1), new Op.Increment(B, 1)),
                AUDIT),
            List.of(pay(B, A, 1))));
  }

  /** More at once than admission control lets in. Each result shows how many went before it. */
  static CoordinatorWorkload threeIncrements() {
    return new CoordinatorWorkload(
        3, false, List.of(List.copyOf(Collections.nCopies(3, run(new Op.Increment(B, 1))))));
  }

  /** Enough at once to have the client shed. The audit shows what became of each transfer. */
  static CoordinatorWorkload burst() {
    Command first = once("{a}1", RunOnce.NO_DEADLINE, transfer(B, A, 1));
    Command second = once("{b}2", RunOnce.NO_DEADLINE, transfer(B, C, 2));
    return new CoordinatorWorkload(
        4, true, List.of(List.of(first, run(new Op.Get(B)), second, first, AUDIT)));
  }

  /** A client that is shed, beside two that ask for too little to be. One has the same id. */
  static CoordinatorWorkload burstBesideOthers() {
    Command first = once("{a}1", RunOnce.NO_DEADLINE, transfer(B, A, 1));
    Command second = once("{b}2", RunOnce.NO_DEADLINE, transfer(B, C, 2));
    return new CoordinatorWorkload(
        3, true, List.of(List.of(first, second, first), List.of(first), List.of(AUDIT)));
  }

  /** One more than may run or wait. The first has an id, so it may be answered before it ends. */
  static CoordinatorWorkload smallBurst() {
    Command first = once("{b}1", RunOnce.NO_DEADLINE, new Op.Add(B, 1));
    Command increment = run(new Op.Increment(B, 1));
    return new CoordinatorWorkload(3, false, List.of(List.of(first, increment, increment)));
  }

  /**
   * The first client's keys are hot. Its reads show what became of each write, and the second
   * client keeps its own coordinator full for a while.
   */
  static CoordinatorWorkload forwarded() {
    Command read = run(new Op.Get(B));
    Command increment = run(new Op.Increment(B, 1));
    return new CoordinatorWorkload(
        1,
        false,
        List.of(
            List.of(
                read,
                once("{b}1", RunOnce.NO_DEADLINE, new Op.Add(B, 10)),
                read,
                increment,
                once("{a}2", RunOnce.NO_DEADLINE, transfer(B, A, 5)),
                read,
                read),
            List.of(increment, read)));
  }

  static CoordinatorWorkload oneTransfer() {
    return new CoordinatorWorkload(1, true, List.of(List.of(pay(B, A, 1))));
  }

  /** Transfers that share accounts, some in escrow together and some declined, and snapshots. */
  static CoordinatorWorkload ledger() {
    Command resent = once("{a}1", RunOnce.NO_DEADLINE, transfer(B, C, 1));
    return new CoordinatorWorkload(
        1,
        true,
        List.of(
            List.of(resent, pay(A, B, 1), AUDIT),
            List.of(pay(B, A, 1), AUDIT, resent),
            List.of(pay(C, B, 1), AUDIT, run(new Op.Get(B)))));
  }

  /** One client audits while the others keep moving money, and one makes a single shard hot. */
  static CoordinatorWorkload snapshots() {
    Command touch = run(new Op.Add(A, 0));
    return new CoordinatorWorkload(
        1,
        true,
        List.of(
            List.of(AUDIT, AUDIT, AUDIT),
            List.of(pay(B, A, 1), pay(A, C, 1), pay(C, B, 1), pay(B, C, 1)),
            List.of(touch, touch, touch)));
  }

  /** Transfers with ids from accounts that can pay only some of them, one sent twice. */
  static CoordinatorWorkload shortOfFunds() {
    Command first = once("{c}1", RunOnce.NO_DEADLINE, transfer(A, B, 1));
    Command second = once("{c}2", RunOnce.NO_DEADLINE, transfer(A, B, 2));
    return new CoordinatorWorkload(
        1, true, List.of(List.of(first, second, AUDIT), List.of(pay(B, A, 2), second)));
  }

  /** More of the same, and more at once than a coordinator takes. */
  static CoordinatorWorkload busyLedger() {
    Command first = once("{a}1", RunOnce.NO_DEADLINE, transfer(B, C, 2));
    Command second = once("{c}2", RunOnce.NO_DEADLINE, transfer(C, A, 1));
    return new CoordinatorWorkload(
        5,
        true,
        List.of(
            List.of(first, pay(A, B, 1), AUDIT, second, pay(B, A, 1)),
            List.of(second, pay(B, A, 1), AUDIT, first, run(new Op.Get(B))),
            List.of(first, pay(C, B, 2), AUDIT, status("{a}1"), pay(A, C, 1))));
  }

  /** Ids that are resent, reused, declined and asked about, one of them dated. */
  static CoordinatorWorkload ids() {
    Command timed = once(DATED_ID, RunOnce.NO_DEADLINE, transfer(B, A, 1));
    Command untimed = once("{a}2", RunOnce.NO_DEADLINE, new Op.Add(C, 2), new Op.Add(A, -2, 0));
    Command reuse = once("{a}2", RunOnce.NO_DEADLINE, new Op.Add(C, 2), new Op.Add(A, -1, 0));
    return new CoordinatorWorkload(
        1,
        false,
        List.of(
            List.of(timed, untimed, status(DATED_ID), AUDIT),
            List.of(timed, reuse, status("{a}2"))));
  }

  /** One id through two coordinators. Its receipt has values of its own shard and of another. */
  static CoordinatorWorkload resentReceipt() {
    Command resent =
        once("{b}1", RunOnce.NO_DEADLINE, new Op.Add(A, 2), new Op.Get(B), new Op.Get(A));
    return new CoordinatorWorkload(
        1, false, List.of(List.of(resent), List.of(run(new Op.Add(A, 1)), resent)));
  }

  /** Receipts from three shards, among transfers. One is too long once {@code C} has been set. */
  static CoordinatorWorkload receipts() {
    Command paid =
        once(
            "{a}1",
            RunOnce.NO_DEADLINE,
            new Op.Get(B),
            new Op.Add(B, -1, 0),
            new Op.Add(A, 1),
            new Op.Get(A),
            new Op.Get(B));
    Command wide =
        once("{b}2", RunOnce.NO_DEADLINE, new Op.Get(C), new Op.Get(A), new Op.Add(B, 1));
    Command lengthen = run(new Op.Set(C, Bytes.of("x".repeat(Receipts.MAX_BYTES))));
    return new CoordinatorWorkload(
        1,
        false,
        List.of(
            List.of(paid, wide, status("{b}2"), run(new Op.Get(B))),
            List.of(pay(B, A, 1), lengthen, paid, status("{a}1"))));
  }

  /** One id through two coordinators, either of which may have had it for too long. */
  static CoordinatorWorkload staleResend() {
    List<Op> ops = List.of(transfer(B, A, 1));
    Command resent = new RunOnce(Bytes.of("{b}1"), RunOnce.NO_DEADLINE, ops);
    return new CoordinatorWorkload(
        1, true, List.of(List.of(resent, AUDIT), List.of(resent, AUDIT)));
  }

  /** Conditions and watches that fail on several shards at once, and results to put in order. */
  static CoordinatorWorkload conditions() {
    Bytes text = Bytes.of("x");
    return new CoordinatorWorkload(
        1,
        false,
        List.of(
            List.of(
                run(
                    new Op.Get(B),
                    new Op.IfAbsent(C),
                    new Op.Increment(A, 1),
                    new Op.Increment(B, 1)),
                run(new Op.Set(C, text), new Op.Append(A, text)),
                run(new Op.Version(A), new Op.Version(B))),
            List.of(
                run(new Op.Exists(C), new Op.IfVersion(A, 1), new Op.Add(C, 1), new Op.Delete(B)),
                run(new Op.IfPresent(C), new Op.Delete(C)),
                AUDIT)));
  }

  /**
   * Two of {@code B}'s coins are put on hold. One is captured, and then the other, while the hold
   * may end at any moment. Each audit finds all the money.
   */
  static CoordinatorWorkload holds() {
    var expiry = new Expiry(DEADLINE_MILLIS, Optional.of(B), Optional.empty());
    Command authorize =
        once(
            "{b}1",
            RunOnce.NO_DEADLINE,
            new Op.Add(B, -2, 0),
            new Op.IfAbsent(HOLD),
            new Op.Set(HOLD, Decimal.format(2)),
            new Op.ReturnAt(HOLD, expiry));
    Command capture = once("{a}2", RunOnce.NO_DEADLINE, transfer(HOLD, A, 1));
    Command audit = run(new Op.Get(A), new Op.Get(B), new Op.Get(C), new Op.Get(HOLD));
    return new CoordinatorWorkload(
        1,
        true,
        List.of(
            List.of(authorize, capture, audit, pay(B, C, 1), audit),
            List.of(authorize, pay(HOLD, C, 1), capture, audit)));
  }

  /** The commands on the whole keyspace, while keys come and go. */
  static CoordinatorWorkload sweeps() {
    return new CoordinatorWorkload(
        1,
        false,
        List.of(
            List.of(
                new Command.Scan(0, 9),
                run(new Op.Erase(A), new Op.Erase(B), new Op.Erase(C)),
                new Command.CountKeys()),
            List.of(pay(A, C, 1), AUDIT)));
  }

  private static Command pay(Bytes from, Bytes to, long amount) {
    return run(transfer(from, to, amount));
  }

  private static Op[] transfer(Bytes from, Bytes to, long amount) {
    return new Op[] {new Op.Add(from, -amount, 0), new Op.Add(to, amount)};
  }

  private static Command run(Op... ops) {
    return new Command.Run(List.of(ops));
  }

  private static Command once(String id, long untilMillis, Op... ops) {
    return new RunOnce(Bytes.of(id), untilMillis, List.of(ops));
  }

  private static Command status(String id) {
    return new Command.Status(Bytes.of(id));
  }

  private static VersionedValue balance(long amount) {
    return VersionedValue.ABSENT.holding(Decimal.format(amount));
  }
}
