package dev.piecewise.store.backup;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.backup.Backup;
import dev.piecewise.store.contracts.backup.ChangeBatch;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpEvaluator;
import dev.piecewise.store.contracts.ops.StreamEntry;
import dev.piecewise.store.contracts.ops.StreamHead;
import dev.piecewise.store.contracts.ops.VersionedValue;
import dev.piecewise.store.contracts.shard.ScanCursors;
import dev.piecewise.store.contracts.shard.Subtransaction;
import dev.piecewise.store.contracts.shard.VoteEvaluator;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;

/**
 * What a commit did to one key or id.
 *
 * @param sequence that of its batch
 * @param step one claim, or one operation
 * @param stamp empty unless that adds an entry to a stream
 */
public record RowChange(
    long cursor, long sequence, Subtransaction step, Role role, Optional<StreamEntry.Stamp> stamp) {
  /** An entry takes several changes: see {@link EntryMerger}. */
  public enum Role {
    /** It changes the row. */
    WRITE,
    /** It has an entry that a write has counted. */
    ENTRY,
    /** The same, for an entry from beyond the cut whose balance has to be found anew. */
    LATE_ENTRY,
    /** The place of such an entry among the writes of its balance. */
    LATE_BALANCE
  }

  /**
   * Those of a committed part, in order. {@code isBeyond} says that its batch is not in the cut.
   */
  public static List<RowChange> of(long sequence, ChangeBatch.Commit commit, boolean isBeyond) {
    Subtransaction part = commit.part();
    var changes = new ArrayList<RowChange>();
    if (part.claim().isPresent()) {
      var claim = new Subtransaction(part.claim(), List.of());
      long cursor = ScanCursors.of(part.claim().get().id());
      changes.add(new RowChange(cursor, sequence, claim, Role.WRITE, Optional.empty()));
    }
    Iterator<StreamEntry.Stamp> stamps = commit.stamps().iterator();
    for (Op op : part.ops()) {
      if (OpEvaluator.mayWrite(op)) {
        Optional<StreamEntry.Stamp> stamp =
            op instanceof Op.AddEntry ? Optional.of(stamps.next()) : Optional.empty();
        long cursor = ScanCursors.of(op.key());
        var write = new RowChange(cursor, sequence, Subtransaction.of(op), Role.WRITE, stamp);
        changes.add(write);
        if (op instanceof Op.AddEntry entry && isBeyond && entry.hasBalance()) {
          changes.add(write.as(Role.LATE_ENTRY, cursor));
          changes.add(write.as(Role.LATE_BALANCE, ScanCursors.of(entry.balanceKey())));
        } else if (stamp.isPresent()) {
          changes.add(write.as(Role.ENTRY, cursor));
        }
      }
    }
    return changes;
  }

  /**
   * Sorts changes as a {@link PageMerger} takes them: by cursor, the writes as they were made, and
   * then the entries, newest first.
   *
   * @param serial rises with each change that the sink is given
   */
  public Bytes order(long serial) {
    long flip = isEntry() ? -1 : 0;
    ByteBuffer order = ByteBuffer.allocate(3 * Long.BYTES);
    return Bytes.wrap(
        order.putLong(cursor).putLong(sequence ^ flip).putLong(serial ^ flip).array());
  }

  boolean isEntry() {
    return role == Role.ENTRY || role == Role.LATE_ENTRY;
  }

  /** Only if it has a stamp. */
  Op.AddEntry addition() {
    return (Op.AddEntry) step.ops().getFirst();
  }

  private RowChange as(Role other, long otherCursor) {
    return new RowChange(otherCursor, sequence, step, other, stamp);
  }

  public Backup.Section section() {
    return step.claim().isPresent() ? Backup.Section.IDS : Backup.Section.KEYS;
  }

  Bytes name() {
    if (role == Role.LATE_BALANCE) {
      return addition().balanceKey();
    }
    return step.claim().isPresent() ? step.claim().get().id() : step.ops().getFirst().key();
  }

  Optional<Backup.Content> applyTo(Optional<Backup.Content> before) {
    if (step.claim().isPresent()) {
      // As in the shard, an id that an operator has marked stays marked.
      return before
          .filter(it -> ((Backup.Outcome) it).outcome().isUncertain())
          .or(() -> Optional.of(new Backup.Outcome(step.claim().get().outcome())));
    }
    VersionedValue cell = cellOf(before);
    VersionedValue after =
        VoteEvaluator.first(0).writes(step, _ -> cell).getOrDefault(name(), cell);
    return stamp.isPresent()
        ? Optional.of(new Backup.Head(after.stream().withLastMillis(stamp.get().id().millis())))
        : Backup.contentOf(after);
  }

  static VersionedValue cellOf(Optional<Backup.Content> key) {
    return key.orElse(null) instanceof Backup.Head(StreamHead head)
        ? VersionedValue.ABSENT.holding(head)
        : key.map(it -> ((Backup.Value) it).cell()).orElse(VersionedValue.ABSENT);
  }
}
