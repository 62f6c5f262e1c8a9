package dev.piecewise.store.contracts.shard.model;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.ops.model.AnyOps;
import dev.piecewise.store.contracts.shard.Attempt;
import dev.piecewise.store.contracts.shard.Cursors;
import dev.piecewise.store.contracts.shard.Outcome;
import dev.piecewise.store.contracts.shard.Part;
import dev.piecewise.store.contracts.shard.Shard;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * An errand that is made up when its time comes, so that each run has a workload of its own.
 *
 * @param keys some of each shard, or of each shard that a split will make. Most work goes to the
 *     first
 * @param id on the first shard
 */
public record Repertoire(List<List<Bytes>> keys, Bytes id, long deadlineMillis) implements Errand {
  private static final int STAMPS = 3;
  private static final int AGES = 8;

  @Override
  public List<Routed> requests(Attempt attempt, Ref<Shard.Reply> client) {
    return List.of();
  }

  /** Its number is below 100, and keeps its age apart from all others. */
  Errand draw(int number, Context context) {
    List<Bytes> first = keys.getFirst();
    return switch (context.choose(16)) {
      case 0, 1, 2 -> new Read(new Part(Optional.empty(), AnyOps.reads(first, context)));
      case 3 -> new Read(new Part(Optional.of(claim(context)), List.of()));
      case 4 ->
          context.chooseBoolean()
              ? new Scan(Cursors.of(context.choose(first)), 1 + context.choose(2))
              : new Count(Slots.of(context.choose(first)));
      default ->
          new Transact(
              context.choose(STAMPS), 100L * context.choose(AGES) + number, parts(context));
    };
  }

  private List<Part> parts(Context context) {
    Optional<Part.Claim> claim =
        context.choose(4) == 0 ? Optional.of(claim(context)) : Optional.empty();
    if (claim.isPresent() && claim.get().outcome().declinedAt() != Outcome.COMMITTED) {
      return List.of(new Part(claim, List.of()));
    }
    var parts = new ArrayList<>(List.of(new Part(claim, AnyOps.mixed(keys.getFirst(), context))));
    for (List<Bytes> others : keys.subList(1, keys.size())) {
      if (context.choose(4) > 0) {
        parts.add(new Part(Optional.empty(), AnyOps.mixed(others, context)));
      }
    }
    return List.copyOf(parts);
  }

  private Part.Claim claim(Context context) {
    var outcome =
        new Outcome(
            Bytes.of(context.chooseBoolean() ? "p" : "q"),
            context.chooseBoolean() ? deadlineMillis : Outcome.NO_DEADLINE,
            context.choose(4) == 0 ? 0 : Outcome.COMMITTED);
    return new Part.Claim(id, outcome);
  }
}
