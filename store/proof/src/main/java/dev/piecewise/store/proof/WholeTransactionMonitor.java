package dev.piecewise.store.proof;

import dev.piecewise.checker.Event;
import dev.piecewise.checker.Monitor;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Crash;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.ops.Decimal;
import dev.piecewise.store.contracts.ops.OpResult;
import dev.piecewise.store.contracts.store.CommandResult;
import dev.piecewise.store.contracts.store.Store;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;

/**
 * No read shows half of a transaction, however far any disks have gone back. Each transaction adds
 * one to all of some keys, so a read must find them equal.
 *
 * <p>A read that is open while a disk goes back is not judged. It may have seen one shard before
 * that and another after, and a read logs nothing by which this could be told.
 */
final class WholeTransactionMonitor implements Monitor {
  /** The tags of the requests that have come since a disk last went back. */
  private final TreeSet<Long> judged = new TreeSet<>();

  private int rollbacks;

  /** The most that a read has found. */
  private long most;

  private boolean readAfterRollback;
  private boolean lostTransaction;

  boolean hasReadATransactionAfterARollback() {
    return readAfterRollback;
  }

  /** Whether a transaction that was read has since vanished, as a whole. */
  boolean hasLostATransaction() {
    return lostTransaction;
  }

  @Override
  public void observe(Event event) {
    switch (event) {
      case Event.Crashed(_, Crash crash) when crash.damagesDisk() -> {
        rollbacks++;
        judged.clear();
      }
      case Event.Delivered(_, Store.Request request) -> judged.add(request.tag());
      case Event.Sent(_, Store.Reply(long tag, CommandResult result), _) -> {
        if (judged.remove(tag) && result instanceof CommandResult.Committed(var results)) {
          judge(results);
        }
      }
      default -> {}
    }
  }

  private void judge(List<OpResult> results) {
    var counts = new TreeSet<Long>();
    for (OpResult result : results) {
      if (result instanceof OpResult.Value(Optional<Bytes> value)) {
        counts.add(value.map(text -> Decimal.parse(text).orElseThrow()).orElse(0L));
      }
    }
    Require.that(counts.size() <= 1, "no half transaction is served");
    if (!counts.isEmpty()) {
      readAfterRollback |= rollbacks > 0 && counts.first() > 0;
      lostTransaction |= counts.first() < most;
      most = Math.max(most, counts.first());
    }
  }
}
