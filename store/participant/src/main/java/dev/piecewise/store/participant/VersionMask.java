package dev.piecewise.store.participant;

import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpResult;
import dev.piecewise.store.contracts.shard.Subtransaction;
import dev.piecewise.store.contracts.shard.Vote;
import dev.piecewise.store.contracts.shard.VoteEvaluator;
import java.util.ArrayList;

/**
 * A table that has lost writes gives their versions out again. So the versions that clients see are
 * masked with the name of the last such loss, and no watch from before it holds. A child inherits
 * the mask with its rows.
 *
 * @param lastLoss 0 if there has been none
 */
record VersionMask(long lastLoss) {
  /** Makes names that are close differ in the high bits, which a key's writes never reach. */
  private static final long SPREAD = 0x9E3779B97F4A7C15L;

  /** A client's part, in true versions. */
  Subtransaction unmask(Subtransaction subtransaction) {
    return lastLoss == 0
        ? subtransaction
        : new Subtransaction(
            subtransaction.claim(), subtransaction.ops().stream().map(this::unmasked).toList());
  }

  /**
   * What the client is told of a vote on that. Nobody can tell whether a key was touched since a
   * watch from before the loss, so that is refused, and not declined.
   */
  Vote mask(Subtransaction subtransaction, Vote vote, VoteEvaluator judge) {
    if (lastLoss != 0
        && vote instanceof Vote.Declined(int at, _)
        && at < subtransaction.ops().size()
        && subtransaction.ops().get(at) instanceof Op.IfVersion watch
        && !judge.mayHaveGiven(watch.version())) {
      return Vote.Refused.BUSY;
    }
    if (lastLoss == 0 || !(vote instanceof Vote.Yes yes)) {
      return vote;
    }
    var results = new ArrayList<>(yes.results());
    for (int index = 0; index < results.size(); index++) {
      if (subtransaction.ops().get(index) instanceof Op.Version) {
        results.set(
            index, new OpResult.Count(toggle(((OpResult.Count) results.get(index)).number())));
      }
    }
    return new Vote.Yes(results);
  }

  private Op unmasked(Op op) {
    return op instanceof Op.IfVersion(var key, long version)
        ? new Op.IfVersion(key, toggle(version))
        : op;
  }

  private long toggle(long version) {
    return version ^ (lastLoss * SPREAD);
  }
}
