package dev.piecewise.store.replication;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Disk;
import dev.piecewise.store.contracts.log.Log;
import java.util.List;

/**
 * The stored copy of a replica's clearance, by which a later start is trusted at once if its disk
 * is known to have lost nothing since. See {@link Log.TrustSince}.
 *
 * <p>A registration would fence the start that takes it up. So a suspect erases it durably before
 * it lets itself be registered: before it votes, stands or answers a leader.
 */
final class KeptClearance {
  static final Bytes KEY = Bytes.of("trust");

  /**
   * Stored.
   *
   * @param trustSince what the owner had said in the start that stored it
   * @param epoch see {@link IncarnationRecord#epoch}
   */
  record Row(long trustSince, long epoch) {}

  /** Null unless there is one. */
  private Row row;

  /** Null until the owner has said it. */
  private Log.TrustSince word;

  private boolean isErasing;

  KeptClearance(Disk disk) {
    row = (Row) disk.get(KEY);
  }

  void hear(Log.TrustSince said) {
    word = said;
  }

  boolean hasWord() {
    return word != null;
  }

  /** Whether a crash could leave one on the disk. */
  boolean mayBeStored() {
    return row != null || isErasing;
  }

  /** Whether a proof, in this start or the next, could bring one back. */
  boolean mayKeep() {
    return isErasing || (row != null && (word == null || isProved()));
  }

  boolean isStored() {
    return row != null;
  }

  /** Whether one is stored, and the disk is proved to have lost nothing since. */
  boolean isProved() {
    return row != null && word != null && row.trustSince() == word.start();
  }

  long epoch() {
    return row.epoch();
  }

  void store(long epoch, Context context) {
    if (word != null && !(isProved() && row.epoch() == epoch)) {
      row = new Row(word.start(), epoch);
      context.disk().put(KEY, row);
      context.disk().sync(ReplicaTimer.Plain.CLEARANCE_STORED);
    }
  }

  /** Any later sync makes it durable too. */
  void erase(Context context) {
    if (row != null) {
      row = null;
      isErasing = true;
      context.mark("clearance erased");
      context.disk().write(List.of(new Disk.Delete(KEY)));
      context.disk().sync(ReplicaTimer.Plain.CLEARANCE_ERASED);
    }
  }

  void onErased() {
    isErasing = false;
  }
}
