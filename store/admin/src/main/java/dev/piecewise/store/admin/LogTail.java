package dev.piecewise.store.admin;

import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.recovery.AttemptEvidence;
import dev.piecewise.store.recovery.AttemptEvidence.Kind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The votes in a damaged shard's log beyond what is known to have committed. A forced restart
 * applies them, but they may be a deposed leader's, whose successor voted otherwise. So none is
 * evidence. A decision there is, since it follows from committed votes. A write within the shard
 * may be a deposed leader's too.
 */
final class LogTail {
  private final Set<AttemptId> refused = new HashSet<>();
  private final Set<AttemptId> undecided = new HashSet<>();
  private final Map<Integer, AttemptId> rowNumbers = new HashMap<>();

  private final List<AttemptEvidence.LocalWrites> writes = new ArrayList<>();

  List<AttemptEvidence.LocalWrites> writes() {
    return writes;
  }

  void add(AttemptEvidence page) {
    writes.addAll(page.writes());
    for (AttemptEvidence.Sign sign : page.signs()) {
      if (sign.kind() == Kind.NO) {
        refused.add(sign.attempt());
      } else if (sign.kind() == Kind.KEYS) {
        undecided.add(sign.attempt());
      }
    }
    for (AttemptEvidence.RowHolder rowNumber : page.rowNumbers()) {
      AttemptId former = rowNumbers.put(rowNumber.number(), rowNumber.holder());
      if (former != null && !former.equals(rowNumber.holder())) {
        undecided.remove(former);
      }
    }
  }

  /** The shard will apply nothing of these, though they may have committed. */
  Set<AttemptId> refused() {
    return refused;
  }

  /** The shard will commit these if the others say yes, though they may have aborted. */
  Set<AttemptId> inDoubt() {
    var inDoubt = new HashSet<>(undecided);
    // A decline holds keys too.
    inDoubt.removeAll(refused);
    return inDoubt;
  }
}
