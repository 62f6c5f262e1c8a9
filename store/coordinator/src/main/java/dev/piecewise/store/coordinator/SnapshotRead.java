package dev.piecewise.store.coordinator;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.store.CommandResult;
import dev.piecewise.store.contracts.store.ShardMap;
import java.util.List;
import java.util.Optional;

/**
 * A transaction that only reads. Across shards it takes no locks and logs nothing: it reads every
 * key with its version, pass after pass, until the versions prove that some values were all there
 * at one moment (a double collect; Afek et al., 1993). If two shards keep changing, it locks.
 */
final class SnapshotRead implements CommandHandler {
  /** If more parts than this change between two passes, a further one is unlikely to succeed. */
  private static final int MOST_CHANGING = 2;

  private final PlainTransaction locking;
  private int passesLeft;

  /** Null unless the last question was a pass across shards, and it has not been learned from. */
  private ReadPass asked;

  /** Null unless a pass has ended, on which the next may build. */
  private ReadPass last;

  /** Whether the last pass found keys changed. */
  private boolean keysAreHot;

  SnapshotRead(List<Op> ops, int passes) {
    locking = new PlainTransaction(ops);
    passesLeft = passes;
  }

  /** A condition that fails would hide the versions. */
  static boolean suits(List<Op> ops) {
    return ops.size() > 1
        && ops.stream()
            .allMatch(
                op ->
                    op instanceof Op.Get
                        || op instanceof Op.GetOrNull
                        || op instanceof Op.TypeOf
                        || op instanceof Op.CountEntries
                        || op instanceof Op.Exists
                        || op instanceof Op.Length
                        || op instanceof Op.Version);
  }

  @Override
  public RoundRequest ask(Context context) {
    if (asked != null) {
      // That pass came to nothing, perhaps because a shard has recovered and gives versions out
      // again.
      asked = null;
      last = null;
    }
    return passesLeft > 0 ? new RoundRequest.Pass(this) : locking.ask(context);
  }

  boolean hasHotKeys() {
    return keysAreHot;
  }

  ShardRound nextRound(AttemptId attemptId, ShardMap map, Ref<Shard.Reply> self) {
    var parts =
        PartitionedTransaction.of(new RoundRequest.Commit(Optional.empty(), locking.ops()), map);
    if (parts.parts().size() == 1) {
      return ShardRound.read(attemptId, parts.parts().getFirst(), self);
    }
    asked = new ReadPass(attemptId, parts, last, self);
    return asked;
  }

  @Override
  public Optional<CommandResult> learn(Shard.Reply reply) {
    if (asked == null) {
      return locking.learn(reply);
    }
    ReadPass pass = asked;
    asked = null;
    Optional<CommandResult> result = pass.snapshot().map(CommandResult.Committed::new);
    passesLeft = pass.isWhole() && pass.changedParts() <= MOST_CHANGING ? passesLeft - 1 : 0;
    keysAreHot = pass.isWhole() && pass.changedParts() > 0;
    last = passesLeft > 0 ? pass : null;
    return result;
  }
}
