package dev.piecewise.store.coordinator;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.ops.OpFailure;
import dev.piecewise.store.contracts.ops.Receipts;
import dev.piecewise.store.contracts.ops.Streams;
import dev.piecewise.store.contracts.ops.TransactionIds;
import dev.piecewise.store.contracts.shard.RecordedOutcome;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Subtransaction.IdClaim;
import dev.piecewise.store.contracts.shard.Vote;
import dev.piecewise.store.contracts.store.Command.RunOnce;
import dev.piecewise.store.contracts.store.CommandResult;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * A transaction with an id. Every attempt claims the id, so at most one commits. A decline is
 * answered only after a second attempt has put it on record: until then, a copy of the request
 * elsewhere may still commit. For the same reason {@code Expired} and {@code TooFar} are only ever
 * the word of the id's shard. The coordinator's own clock decides no more than when to ask for it.
 */
final class IdempotentTransaction implements CommandHandler {
  private final RunOnce transaction;
  private final long retentionMillis;

  /** What the next claim would put on record. */
  private RecordedOutcome proposed;

  /** Whether the last question asked for the deadline to expire. */
  private boolean late;

  /** Whether the last question asked if the deadline has come within the retention time. */
  private boolean early;

  /** Whether the id's shard has judged the deadline, so that this clock no longer matters. */
  private boolean overruled;

  /**
   * Whether to look the id up before claiming it. That waits for a twin while holding nothing, and
   * costs a small part of what an attempt does.
   */
  private boolean wary;

  IdempotentTransaction(RunOnce transaction, Duration retention) {
    this.transaction = transaction;
    this.retentionMillis = retention.toMillis();
    this.proposed =
        new RecordedOutcome(
            TransactionFingerprint.of(transaction.ops()),
            transaction.deadlineMillis(),
            RecordedOutcome.COMMITTED);
  }

  @Override
  public RoundRequest ask(Context context) {
    var idClaim = new IdClaim(transaction.id(), proposed);
    long until = proposed.untilMillis();
    // A dated id is kept until its own deadline, even if the request expires sooner.
    long furthest =
        TransactionIds.isDated(transaction.id())
            ? TransactionIds.deadlineOf(transaction.id())
            : until;
    if (!overruled && until != RunOnce.NO_DEADLINE) {
      long now = context.clockMillis();
      late = now > until;
      early = !late && now + retentionMillis < furthest;
    } else {
      late = false;
      early = false;
    }
    if (late) {
      return new RoundRequest.Expire(idClaim);
    }
    if (early) {
      // The deadline is near enough once the moment just before its retention time has expired.
      RecordedOutcome probe = proposed.until(furthest - retentionMillis - 1);
      return new RoundRequest.Expire(new IdClaim(transaction.id(), probe));
    }
    if (wary) {
      return new RoundRequest.LookUp(idClaim);
    }
    boolean runs = proposed.declinedAt() == RecordedOutcome.COMMITTED;
    return new RoundRequest.Commit(Optional.of(idClaim), runs ? transaction.ops() : List.of());
  }

  @Override
  public boolean isWary() {
    return wary;
  }

  @Override
  public void expectTwin() {
    wary = true;
  }

  @Override
  public Optional<CommandResult> learn(Shard.Reply reply) {
    boolean lookedFirst = wary || late;
    wary = false;
    overruled |= late;
    return switch (((Shard.Voted) reply).vote()) {
      case Vote.Yes _ when early -> Optional.of(new CommandResult.TooFar(retentionMillis));
      case Vote.Expired _ when early -> {
        overruled = true;
        yield Optional.empty();
      }
      case Vote.Yes _ when lookedFirst -> Optional.empty();
      case Vote.Yes yes -> Optional.of(answer(recordedBy(yes)));
      case Vote.Declined declined -> {
        int number = Streams.numberOf(transaction.ops(), declined.index());
        proposed = new RecordedOutcome(proposed.fingerprint(), proposed.untilMillis(), number);
        yield Optional.empty();
      }
      case Vote.Known(RecordedOutcome known) -> Optional.of(meet(known));
      case Vote.Expired _ -> Optional.of(new CommandResult.Expired());
      case Vote.Refused _ -> Optional.empty();
    };
  }

  private RecordedOutcome recordedBy(Vote.Yes yes) {
    return proposed.declinedAt() == RecordedOutcome.COMMITTED
            && Receipts.lastRead(transaction.ops()) >= 0
        ? proposed.withReceipt(Receipts.of(transaction.ops(), yes.results()))
        : proposed;
  }

  private CommandResult meet(RecordedOutcome known) {
    return known.isUncertain() || known.fingerprint().equals(proposed.fingerprint())
        ? answer(known)
        : new CommandResult.IdReused();
  }

  private static CommandResult answer(RecordedOutcome recordedOutcome) {
    return switch (recordedOutcome.declinedAt()) {
      case RecordedOutcome.COMMITTED -> new CommandResult.Committed(recordedOutcome.receipt());
      case RecordedOutcome.UNCERTAIN -> new CommandResult.Uncertain();
      default -> new CommandResult.Declined(recordedOutcome.declinedAt(), OpFailure.CONDITION);
    };
  }

  /** Asks what is on record for an id. */
  record Status(Bytes id) implements CommandHandler {

    @Override
    public RoundRequest ask(Context context) {
      return RoundRequest.LookUp.of(id);
    }

    @Override
    public Optional<CommandResult> learn(Shard.Reply reply) {
      return Optional.of(
          ((Shard.Voted) reply).vote() instanceof Vote.Known(RecordedOutcome known)
              ? answer(known)
              : new CommandResult.Unknown());
    }
  }
}
