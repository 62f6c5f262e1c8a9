package dev.piecewise.store.contracts.store.model;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpEvaluator;
import dev.piecewise.store.contracts.ops.OpFailure;
import dev.piecewise.store.contracts.ops.OpResult;
import dev.piecewise.store.contracts.ops.Receipts;
import dev.piecewise.store.contracts.ops.TransactionIds;
import dev.piecewise.store.contracts.ops.VersionedValue;
import dev.piecewise.store.contracts.store.Command.RunOnce;
import dev.piecewise.store.contracts.store.CommandResult;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** The data and the ids on record, as one thread with no faults would keep them. */
public final class SerialStore {
  private record Outcome(RunOnce transaction, CommandResult answer) {}

  private final TreeMap<Bytes, VersionedValue> cells;
  private final TreeMap<Bytes, Outcome> outcomes = new TreeMap<>();

  /** Deadlines up to this one have passed for good, since an id with that date was forgotten. */
  private long passedMillis = Long.MIN_VALUE;

  /** For each id that was answered {@code Expired}, the latest deadline that was refused. */
  private final TreeMap<Bytes, Long> expiredMillis = new TreeMap<>();

  public SerialStore(Map<Bytes, VersionedValue> opening) {
    cells = new TreeMap<>(opening);
  }

  public VersionedValue cell(Bytes key) {
    return cells.getOrDefault(key, VersionedValue.ABSENT);
  }

  public CommandResult run(List<Op> ops) {
    return switch (OpEvaluator.run(ops, this::cell)) {
      case OpEvaluator.FailedAt failed -> new CommandResult.Declined(failed.index(), failed.why());
      case OpEvaluator.AllHeld held -> {
        cells.putAll(held.writes());
        yield new CommandResult.Committed(held.results());
      }
    };
  }

  /** Runs the operations of a transaction with an id, whose results are its receipt. */
  public CommandResult runWithReceipt(List<Op> ops) {
    if (!(OpEvaluator.run(ops, this::cell) instanceof OpEvaluator.AllHeld held)) {
      return run(ops);
    }
    List<OpResult> receipt = Receipts.of(ops, held.results());
    if (!Receipts.fits(receipt)) {
      return new CommandResult.Declined(Receipts.lastRead(ops), OpFailure.TOO_LONG);
    }
    cells.putAll(held.writes());
    return new CommandResult.Committed(receipt);
  }

  /** The answer to a transaction that must not run, if it is one. */
  public Optional<CommandResult> refusal(RunOnce transaction) {
    Outcome outcome = outcomes.get(transaction.id());
    if (outcome != null) {
      boolean same = outcome.transaction().ops().equals(transaction.ops());
      return Optional.of(same ? outcome.answer() : new CommandResult.IdReused());
    }
    long expired = expiredMillis.getOrDefault(transaction.id(), Long.MIN_VALUE);
    return transaction.deadlineMillis() <= Math.max(passedMillis, expired)
        ? Optional.of(new CommandResult.Expired())
        : Optional.empty();
  }

  public CommandResult record(RunOnce transaction, CommandResult commandResult) {
    outcomes.put(transaction.id(), new Outcome(transaction, commandResult));
    return commandResult;
  }

  /** From now on, no request with this id and deadline runs. */
  CommandResult expire(RunOnce transaction) {
    expiredMillis.merge(transaction.id(), transaction.deadlineMillis(), Math::max);
    return new CommandResult.Expired();
  }

  public CommandResult status(Bytes id) {
    return outcomes.containsKey(id) ? outcomes.get(id).answer() : new CommandResult.Unknown();
  }

  List<Bytes> expiringKeys() {
    return cells.keySet().stream().filter(key -> cell(key).expiry().isPresent()).toList();
  }

  /** The only ones that may be forgotten. */
  List<Bytes> datedIds() {
    return outcomes.keySet().stream().filter(TransactionIds::isDated).toList();
  }

  void forget(Bytes id) {
    outcomes.remove(id);
    passedMillis = Math.max(passedMillis, TransactionIds.deadlineOf(id));
  }
}
