package dev.piecewise.store.contracts.shard.model;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.ops.TransactionIds;
import dev.piecewise.store.contracts.ops.model.AnyOps;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.RecordedOutcome;
import dev.piecewise.store.contracts.shard.ScanCursors;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Subtransaction;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * An errand that is made up when its time comes, so that each run has a workload of its own.
 *
 * @param keys some of each shard, or of each shard that a split will make. Most work goes to the
 *     first
 * @param id undated, and on the first shard
 */
public record RandomWorkItem(List<List<Bytes>> keys, Bytes id, long deadlineMillis)
    implements ShardWorkItem {
  private static final int STAMPS = 3;
  private static final int AGES = 8;

  @Override
  public List<Routed> requests(AttemptId attemptId, Ref<Shard.Reply> client) {
    return List.of();
  }

  /** Its number is below 100, and keeps its age apart from all others. */
  ShardWorkItem draw(int number, Context context) {
    List<Bytes> first = keys.getFirst();
    return switch (context.choose(16)) {
      case 0, 1, 2 -> new Read(new Subtransaction(Optional.empty(), AnyOps.reads(first, context)));
      case 3 -> new Read(new Subtransaction(Optional.of(claim(context)), List.of()));
      case 4 ->
          context.chooseBoolean()
              ? new Scan(ScanCursors.of(context.choose(first)), 1 + context.choose(2))
              : new Count(Slots.of(context.choose(first)));
      default ->
          new Transact(
              context.choose(STAMPS), 100L * context.choose(AGES) + number, parts(context));
    };
  }

  private List<Subtransaction> parts(Context context) {
    Optional<Subtransaction.IdClaim> claim =
        context.choose(4) == 0 ? Optional.of(claim(context)) : Optional.empty();
    if (claim.isPresent() && claim.get().outcome().declinedAt() != RecordedOutcome.COMMITTED) {
      return List.of(new Subtransaction(claim, List.of()));
    }
    var parts =
        new ArrayList<>(List.of(new Subtransaction(claim, AnyOps.mixed(keys.getFirst(), context))));
    for (List<Bytes> others : keys.subList(1, keys.size())) {
      if (context.choose(4) > 0) {
        parts.add(new Subtransaction(Optional.empty(), AnyOps.mixed(others, context)));
      }
    }
    return List.copyOf(parts);
  }

  private Subtransaction.IdClaim claim(Context context) {
    boolean hasDeadline = context.chooseBoolean();
    var recordedOutcome =
        new RecordedOutcome(
            Bytes.of(context.chooseBoolean() ? "p" : "q"),
            hasDeadline ? deadlineMillis : RecordedOutcome.NO_DEADLINE,
            context.choose(4) == 0 ? 0 : RecordedOutcome.COMMITTED);
    boolean dated = hasDeadline && context.chooseBoolean();
    return new Subtransaction.IdClaim(
        dated ? TransactionIds.dated("{" + id.utf8() + "}", deadlineMillis) : id, recordedOutcome);
  }
}
