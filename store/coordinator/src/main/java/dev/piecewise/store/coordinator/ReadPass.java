package dev.piecewise.store.coordinator;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpEvaluator;
import dev.piecewise.store.contracts.ops.OpResult;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Subtransaction;
import dev.piecewise.store.contracts.shard.Vote;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * One pass of a {@link SnapshotRead}: a plain read of each part, with the versions of its keys. A
 * pass begins only when the one before it has ended.
 */
final class ReadPass implements ShardRound {
  /** Of a part that has read more, later passes ask only for the versions. */
  private static final int MOST_BYTES_REREAD = 4 << 10;

  /**
   * What is known of one part.
   *
   * @param passes how many in a row, up to this one, have found these versions
   */
  private record Reading(Vote.Yes values, List<OpResult> versions, int passes) {}

  private final AttemptId attemptId;
  private final PartitionedTransaction parts;
  private final Ref<Shard.Reply> self;

  /** Those of the pass before. They are null if there was none, or if it was cut differently. */
  private final List<Reading> earlier;

  /** Null until they are heard. */
  private final List<Reading> readings;

  private int heard;
  private long resultBytes;

  /** {@code before} is null for the first. */
  ReadPass(
      AttemptId attemptId, PartitionedTransaction parts, ReadPass before, Ref<Shard.Reply> self) {
    this.attemptId = attemptId;
    this.parts = parts;
    this.self = self;
    readings = new ArrayList<>(Collections.nCopies(parts.parts().size(), null));
    boolean continues = before != null && before.parts.equals(parts);
    earlier = new ArrayList<>(continues ? before.readings : readings);
    resultBytes = continues ? before.resultBytes : 0;
  }

  boolean isWhole() {
    return heard == readings.size();
  }

  int changedParts() {
    return earlier.getFirst() == null
        ? 0
        : (int) readings.stream().filter(it -> it.passes() == 1).count();
  }

  /**
   * If no part has changed, all its values were there between the last two passes. If all but one
   * have outlasted three, they were there throughout the second, and so when that one was read.
   */
  Optional<List<OpResult>> snapshot() {
    if (!isWhole() || earlier.getFirst() == null) {
      return Optional.empty();
    }
    long unsettled = readings.stream().filter(it -> it.passes() < 3).count();
    if (changedParts() > 0 && unsettled > 1) {
      return Optional.empty();
    }
    Vote joined = parts.join(earlier.stream().<Vote>map(Reading::values).toList());
    return Optional.of(((Vote.Yes) joined).results());
  }

  @Override
  public AttemptId attempt() {
    return attemptId;
  }

  @Override
  public List<Call> unanswered() {
    var calls = new ArrayList<Call>(readings.size() - heard);
    for (int part = 0; part < readings.size(); part++) {
      if (readings.get(part) == null) {
        List<Op> own = parts.parts().get(part).ops();
        var ops = new ArrayList<Op>(asksForValues(part) ? own : List.of());
        own.stream().map(Op::key).distinct().forEach(key -> ops.add(new Op.Version(key)));
        var read = new Shard.Read(attemptId, new Subtransaction(Optional.empty(), ops), self);
        calls.add(new Call(parts.slots().get(part), new Shard.JointRead(read, parts.slots())));
      }
    }
    return calls;
  }

  /** It ends before it is whole if it is refused, or has read too much to go on. */
  @Override
  public Optional<Shard.Reply> hear(Shard.Reply reply, RoutingTable routingTable, Context context) {
    if (!(reply instanceof Shard.Voted voted)) {
      return Optional.of(reply);
    }
    int part = parts.slots().indexOf(voted.slot());
    Require.ofSender(part >= 0, "an answer is on a part of its read");
    if (readings.get(part) != null) {
      return Optional.empty();
    }
    if (!(voted.vote() instanceof Vote.Yes(List<OpResult> results))) {
      return Optional.of(reply);
    }
    int values = asksForValues(part) ? parts.parts().get(part).ops().size() : 0;
    List<OpResult> versions = List.copyOf(results.subList(values, results.size()));
    Reading before = earlier.get(part);
    if (before != null && before.versions().equals(versions)) {
      context.mark("found a part unchanged");
      readings.set(part, new Reading(before.values(), versions, before.passes() + 1));
    } else {
      var fresh = new Vote.Yes(results.subList(0, values));
      resultBytes += fresh.resultBytes() - (before == null ? 0 : before.values().resultBytes());
      if (values == 0 || resultBytes > OpEvaluator.MAX_READ_BYTES) {
        return Optional.of(reply);
      }
      readings.set(part, new Reading(fresh, versions, 1));
    }
    heard++;
    return isWhole() ? Optional.of(reply) : Optional.empty();
  }

  private boolean asksForValues(int part) {
    return earlier.get(part) == null
        || earlier.get(part).values().resultBytes() <= MOST_BYTES_REREAD;
  }

  @Override
  public boolean mayWrite() {
    return false;
  }

  @Override
  public boolean onlyReadsAcrossShards() {
    return true;
  }

  @Override
  public long resultBytes() {
    return resultBytes;
  }

  @Override
  public void withdraw(Context context) {}
}
