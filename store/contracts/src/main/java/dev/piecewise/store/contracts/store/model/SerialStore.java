package dev.piecewise.store.contracts.store.model;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Cell;
import dev.piecewise.store.contracts.ops.Meaning;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.store.Answer;
import dev.piecewise.store.contracts.store.Command.RunOnce;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** The data and the ids on record, as one thread with no faults would keep them. */
public final class SerialStore {
  private record Outcome(RunOnce transaction, Answer answer) {}

  private final TreeMap<Bytes, Cell> cells;
  private final TreeMap<Bytes, Outcome> outcomes = new TreeMap<>();

  /** Deadlines up to this one have passed for good, since an id with one was forgotten. */
  private long passedMillis = Long.MIN_VALUE;

  /** For each id that was answered {@code Expired}, the latest deadline that was refused. */
  private final TreeMap<Bytes, Long> expiredMillis = new TreeMap<>();

  public SerialStore(Map<Bytes, Cell> opening) {
    cells = new TreeMap<>(opening);
  }

  public Cell cell(Bytes key) {
    return cells.getOrDefault(key, Cell.ABSENT);
  }

  public Answer run(List<Op> ops) {
    return switch (Meaning.run(ops, this::cell)) {
      case Meaning.FailedAt failed -> new Answer.Declined(failed.index(), failed.why());
      case Meaning.AllHeld held -> {
        cells.putAll(held.writes());
        yield new Answer.Committed(held.results());
      }
    };
  }

  /** The answer to a transaction that must not run, if it is one. */
  public Optional<Answer> refusal(RunOnce transaction) {
    Outcome outcome = outcomes.get(transaction.id());
    if (outcome != null) {
      boolean same = outcome.transaction().ops().equals(transaction.ops());
      return Optional.of(same ? outcome.answer() : new Answer.IdReused());
    }
    long expired = expiredMillis.getOrDefault(transaction.id(), Long.MIN_VALUE);
    return transaction.untilMillis() <= Math.max(passedMillis, expired)
        ? Optional.of(new Answer.Expired())
        : Optional.empty();
  }

  /** Whether it is a resend whose deadline would outlast the one that is on record. */
  boolean movesDeadline(RunOnce resend) {
    Outcome outcome = outcomes.get(resend.id());
    if (outcome == null || resend.untilMillis() == RunOnce.NO_DEADLINE) {
      return false;
    }
    RunOnce first = outcome.transaction();
    return first.ops().equals(resend.ops())
        && (first.untilMillis() == RunOnce.NO_DEADLINE
            || first.untilMillis() < resend.untilMillis());
  }

  public Answer record(RunOnce transaction, Answer answer) {
    outcomes.put(transaction.id(), new Outcome(transaction, answer));
    return answer;
  }

  /** From now on, no request with this id and deadline runs. */
  Answer expire(RunOnce transaction) {
    expiredMillis.merge(transaction.id(), transaction.untilMillis(), Math::max);
    return new Answer.Expired();
  }

  public Answer status(Bytes id) {
    return outcomes.containsKey(id) ? outcomes.get(id).answer() : new Answer.Unknown();
  }

  List<Bytes> ids() {
    return List.copyOf(outcomes.keySet());
  }

  void forget(Bytes id) {
    long untilMillis = outcomes.remove(id).transaction().untilMillis();
    if (untilMillis != RunOnce.NO_DEADLINE) {
      passedMillis = Math.max(passedMillis, untilMillis);
    }
  }
}
