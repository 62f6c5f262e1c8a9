package dev.piecewise.store.proof;

import static dev.piecewise.store.proof.DigitWorkload.TRANSACTIONS;

import dev.piecewise.checker.Event;
import dev.piecewise.checker.Monitor;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.ops.Decimal;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpResult;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.contracts.store.CommandResult;
import dev.piecewise.store.contracts.store.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The service's promises, judged only by what the clients of the {@link DigitWorkload} send and
 * hear. It shares no logic with any model. A set of transactions is a mask with a bit for each.
 */
final class SerializabilityMonitor implements Monitor {
  private static final int DRAWING = touching(DigitWorkload.PURSE);

  /** A request, with what was known to have committed when it was sent. */
  private record Open(Command command, int committedBefore) {}

  /** What a read found, of the transactions that it could have found. */
  private record Snapshot(int found, int visible) {}

  private final TreeMap<String, Open> open = new TreeMap<>();
  private final List<Snapshot> snapshots = new ArrayList<>();

  /** For each transaction, what was known to have committed when it was first sent. */
  private final TreeMap<Integer, Integer> predecessors = new TreeMap<>();

  private int committed;
  private int declined;

  /** The most transactions that one read has found. */
  int mostFound() {
    return snapshots.stream().mapToInt(each -> Integer.bitCount(each.found())).max().orElse(0);
  }

  @Override
  public void observe(Event event) {
    switch (event) {
      case Event.Delivered(var to, Store.Request request) ->
          asked(to.node() + "/" + request.tag(), request.command());
      case Event.Sent(var to, Store.Reply reply, var _) ->
          answered(open.remove(to.node() + "/" + reply.tag()), reply.answer());
      default -> {}
    }
  }

  private void asked(String tag, Command command) {
    open.put(tag, new Open(command, committed));
    if (command instanceof Command.RunOnce transaction) {
      predecessors.putIfAbsent(indexOf(transaction.id()), committed);
    }
  }

  private void answered(Open request, CommandResult commandResult) {
    Require.that(request != null, "a request is answered once");
    switch (request.command()) {
      case Command.RunOnce transaction ->
          decided(indexOf(transaction.id()), request, commandResult);
      case Command.Status status -> decided(indexOf(status.id()), request, commandResult);
      case Command.Run run when commandResult instanceof CommandResult.Committed read ->
          saw(snapshot(run.ops(), read.results()), request);
      default -> {}
    }
    Require.that((committed & declined) == 0, "a transaction is never decided both ways");
    Require.that(Integer.bitCount(committed & DRAWING) <= 1, "no floor is broken");
    Require.that(
        (declined & ~DRAWING) == 0 && declined != DRAWING, "only what is false is declined");
  }

  private void decided(int transaction, Open request, CommandResult commandResult) {
    int bit = 1 << transaction;
    switch (commandResult) {
      case CommandResult.Committed _ -> committed |= bit;
      case CommandResult.Declined _ -> declined |= bit;
      case CommandResult.Unknown _ ->
          Require.that((request.committedBefore() & bit) == 0, "a commit stays on record");
      default -> {}
    }
  }

  private void saw(Snapshot snapshot, Open request) {
    int missed = snapshot.visible() & ~snapshot.found();
    Require.that(
        (request.committedBefore() & missed) == 0, "a read finds every commit that came before it");
    for (int transaction = 0; transaction < TRANSACTIONS.size(); transaction++) {
      if ((snapshot.found() & 1 << transaction) != 0) {
        Require.that(predecessors.containsKey(transaction), "only what was sent takes effect");
        Require.that((predecessors.get(transaction) & missed) == 0, "commits keep real-time order");
      }
    }
    for (Snapshot other : snapshots) {
      Require.that(
          (other.found() & missed) == 0
              || (snapshot.found() & other.visible() & ~other.found()) == 0,
          "all reads see one order of commits");
    }
    snapshots.add(snapshot);
    committed |= snapshot.found();
  }

  private static Snapshot snapshot(List<Op> reads, List<OpResult> results) {
    int found = 0;
    int missed = 0;
    for (int index = 0; index < reads.size(); index++) {
      int visible = touching(reads.get(index).key());
      int here = tallied((OpResult.Value) results.get(index));
      Require.that((here & ~visible) == 0, "a transaction writes only its own keys");
      found |= here;
      missed |= visible & ~here;
    }
    Require.that((found & missed) == 0, "a transaction's writes appear all together or not at all");
    return new Snapshot(found, found | missed);
  }

  private static int tallied(OpResult.Value result) {
    long number = result.value().map(text -> Decimal.parse(text).orElseThrow()).orElse(0L);
    int transactions = 0;
    for (int digit = 0; number != 0; digit++, number /= 10) {
      Require.that(number % 10 == 0 || number % 10 == 1, "an id takes effect at most once");
      transactions |= (int) (number % 10) << digit;
    }
    return transactions;
  }

  private static int touching(Bytes key) {
    return IntStream.range(0, TRANSACTIONS.size())
        .filter(each -> TRANSACTIONS.get(each).ops().stream().anyMatch(op -> op.key().equals(key)))
        .map(each -> 1 << each)
        .sum();
  }

  private static int indexOf(Bytes id) {
    return TRANSACTIONS.stream().map(Command.RunOnce::id).toList().indexOf(id);
  }
}
