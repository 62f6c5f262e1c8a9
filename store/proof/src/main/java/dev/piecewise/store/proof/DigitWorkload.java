package dev.piecewise.store.proof;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.store.Command;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * A workload whose reads tell exactly what has happened. Each transaction adds to a decimal digit
 * of its own in every key that it touches, so a value shows which transactions reached that key,
 * and how often. With two shards, {@code B} and {@code F} are on the first and {@code A} is on the
 * second.
 */
final class DigitWorkload {
  static final Bytes A = Bytes.of("a");
  static final Bytes B = Bytes.of("b");
  static final Bytes F = Bytes.of("f");

  /** Starts at 0, and has a floor that lets just one of the transactions that draw on it commit. */
  static final Bytes PURSE = Bytes.of("{a}purse");

  /** The transaction at index {@code n} owns digit {@code n}. */
  static final List<Command.RunOnce> TRANSACTIONS =
      List.of(
          once("{b}0", add(B, 0), add(A, 0)),
          once("{a}1", increment(A, 1), increment(B, 1)),
          once("{b}2", increment(B, 2), add(F, 2)),
          once("{b}3", draw(), add(F, 3), add(A, 3)),
          once("{a}4", draw(), add(B, 4)),
          once("{b}5", increment(F, 5), increment(A, 5)));

  private DigitWorkload() {}

  /** For each of three clients, what it sends. Most ids are sent through two nodes. */
  static List<List<Command>> commands() {
    return List.of(
        commands(List.of(0, 1, 2, 3), read(A, B, F), read(B), status(4), read(A, B, F)),
        commands(List.of(0, 3, 4, 5), read(A, B, F), read(A), status(1), read(B, F)),
        commands(List.of(1, 2, 4, 5), read(A, B, F), read(F), status(3), read(A, B)));
  }

  private static long unit(int digit) {
    return Math.powExact(10L, digit);
  }

  private static List<Command> commands(List<Integer> transactions, Command... queries) {
    var commands = new ArrayList<Command>();
    transactions.forEach(index -> commands.add(TRANSACTIONS.get(index)));
    commands.addAll(List.of(queries));
    return commands;
  }

  private static Command.RunOnce once(String id, Op... ops) {
    return new Command.RunOnce(Bytes.of(id), Command.RunOnce.NO_DEADLINE, List.of(ops));
  }

  /** Takes escrow, so that several hold the key at once. */
  private static Op add(Bytes key, int digit) {
    return new Op.Add(key, unit(digit));
  }

  /** Needs the key to itself. */
  private static Op increment(Bytes key, int digit) {
    return new Op.Increment(key, unit(digit));
  }

  private static Op draw() {
    return new Op.Add(PURSE, -1, -1);
  }

  private static Command read(Bytes... keys) {
    return new Command.Run(Stream.of(keys).<Op>map(Op.Get::new).toList());
  }

  private static Command status(int transaction) {
    return new Command.Status(TRANSACTIONS.get(transaction).id());
  }
}
