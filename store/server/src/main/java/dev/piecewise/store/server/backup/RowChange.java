package dev.piecewise.store.server.backup;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.backup.Backup;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpEvaluator;
import dev.piecewise.store.contracts.ops.VersionedValue;
import dev.piecewise.store.contracts.shard.ScanCursors;
import dev.piecewise.store.contracts.shard.Subtransaction;
import dev.piecewise.store.contracts.shard.VoteEvaluator;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * What a commit did to one key or id.
 *
 * @param sequence that of its batch
 * @param step one claim, or one operation
 */
public record RowChange(long cursor, long sequence, Subtransaction step) {
  /** Those of a committed part, in order. */
  public static List<RowChange> of(long sequence, Subtransaction part) {
    var changes = new ArrayList<RowChange>();
    if (part.claim().isPresent()) {
      var claim = new Subtransaction(part.claim(), List.of());
      changes.add(new RowChange(ScanCursors.of(part.claim().get().id()), sequence, claim));
    }
    for (Op op : part.ops()) {
      if (OpEvaluator.mayWrite(op)) {
        changes.add(new RowChange(ScanCursors.of(op.key()), sequence, Subtransaction.of(op)));
      }
    }
    return changes;
  }

  public Backup.Section section() {
    return step.claim().isPresent() ? Backup.Section.IDS : Backup.Section.KEYS;
  }

  Bytes name() {
    return step.claim().isPresent() ? step.claim().get().id() : step.ops().getFirst().key();
  }

  Optional<Backup.Content> applyTo(Optional<Backup.Content> before) {
    if (step.claim().isPresent()) {
      // As in the shard, an id that an operator has marked stays marked.
      return before
          .filter(it -> ((Backup.Outcome) it).outcome().isUncertain())
          .or(() -> Optional.of(new Backup.Outcome(step.claim().get().outcome())));
    }
    var cell = new VersionedValue(before.map(it -> ((Backup.Value) it).bytes()), 0);
    return VoteEvaluator.first(0)
        .writes(step, _ -> cell)
        .getOrDefault(name(), cell)
        .value()
        .map(Backup.Value::new);
  }
}
