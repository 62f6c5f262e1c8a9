package dev.piecewise.store.table.checks;

import dev.piecewise.checker.rules.StepRules;
import dev.piecewise.checker.rules.Transition;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.table.Table;
import dev.piecewise.store.table.SnapshotTransfer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The rules for each step of one table replica, from its messages and its disk. */
final class TableRules implements StepRules {
  /** The leadership in which it leads, or 0. */
  private long leadership;

  private long appliedInLeadership;

  /**
   * The highest id that it has asked the log to confirm in the leadership, and that was confirmed.
   */
  private long asked;

  private long confirmed;

  /** For each confirmation that its client wants, what had been asked of the log before. */
  private final Map<Long, Long> askedBefore = new HashMap<>();

  /** Where the chunks that it has stored in a row end, and the least of their positions. */
  private Bytes copiedTo = Bytes.EMPTY;

  private long copiedPosition;
  private long position = -1;
  private boolean closing;

  @Override
  public void check(Transition step) {
    closing |= step.received() instanceof Log.Closing;
    if (closing) {
      step.require(
          step.sent(Log.Closed.class).isEmpty() || step.durableDisk().isEmpty(),
          "a table closes only once its rows are durably gone");
      return;
    }
    long now = TableStates.position(step.disk());
    long allowed = take(step);
    step.require(
        position < 0 || now == position || (now > position && now <= allowed),
        "a table's position moves only by a command, a skip, or a whole copy from no earlier",
        position,
        now);
    position = now;
    step.forEachSent((_, message) -> checkSent(step, message));
  }

  /** Returns the position to which the input may take the table. */
  private long take(Transition step) {
    switch (step.received()) {
      case Log.BecameLeader leader -> {
        leadership = leader.leadership();
        appliedInLeadership = 0;
        asked = 0;
        confirmed = 0;
        askedBefore.clear();
      }
      case Log.BecameFollower _ -> leadership = 0;
      case Log.LeadershipConfirmed it -> confirmed = Math.max(confirmed, it.id());
      case Table.ConfirmLeadership it when it.leadership() == leadership ->
          askedBefore.put(it.number(), asked);
      case Table.Write write -> checkProposal(step, write);
      case Log.Apply apply -> {
        appliedInLeadership++;
        copiedTo = Bytes.EMPTY;
        return apply.position();
      }
      case Log.SkipTo skip -> {
        copiedTo = Bytes.EMPTY;
        return skip.position();
      }
      case SnapshotTransfer.Chunk chunk when replacesRows(step) -> {
        return store(step, chunk);
      }
      case null, default -> {}
    }
    return position;
  }

  /** A step may also only add to the before-image, and ask for its chunk again. */
  private static boolean replacesRows(Transition step) {
    return step.writes().stream()
        .flatMap(List::stream)
        .map(
            change ->
                switch (change) {
                  case Disk.Put put -> put.key();
                  case Disk.Delete delete -> delete.key();
                  case Disk.DeleteRange range -> range.from();
                })
        .anyMatch(key -> key.compareTo(Table.END) < 0);
  }

  private void checkProposal(Transition step, Table.Write write) {
    for (Log.Propose proposal : step.sent(Log.Propose.class)) {
      step.require(
          write.leadership() == leadership
              && ((Log.HasDependencies) proposal.command())
                  .dependencies()
                  .containsAll(write.dependencies()),
          "a write is proposed only in its own leadership, and with its dependencies",
          write);
    }
  }

  private long store(Transition step, SnapshotTransfer.Chunk chunk) {
    boolean first = chunk.from().equals(Bytes.EMPTY);
    step.require(
        (first || chunk.from().equals(copiedTo)) && chunk.position() >= position,
        "a copy takes chunks without gaps, and none from before the table's position",
        chunk);
    copiedTo = chunk.to();
    copiedPosition = first ? chunk.position() : Math.min(copiedPosition, chunk.position());
    return copiedTo.equals(Table.END) ? copiedPosition : position;
  }

  private void checkSent(Transition step, Object message) {
    switch (message) {
      case Log.Open open -> requireDurable(step, open.applied());
      case Log.Checkpointed saved -> requireDurable(step, saved.position());
      case Log.ConfirmLeadership it -> asked = it.id();
      case Table.Written it ->
          step.require(
              it.leadership() == leadership && it.number() <= appliedInLeadership,
              "a write is acknowledged only once the log has committed it",
              it);
      case Table.Rows it ->
          step.require(
              it.leadership() == leadership && (confirmed > 0 || appliedInLeadership > 0),
              "queries are answered only once the log has shown the leadership to be real",
              it);
      case Table.LeadershipConfirmed it ->
          step.require(
              it.leadership() == leadership
                  && confirmed > askedBefore.getOrDefault(it.number(), Long.MAX_VALUE),
              "leadership is confirmed only by an answer that the log has given since the request",
              it);
      case SnapshotTransfer.Chunk chunk -> checkChunk(step, chunk);
      default -> {}
    }
  }

  private static void requireDurable(Transition step, long claimed) {
    step.require(
        claimed <= TableStates.position(step.durableDisk()),
        "the log hears only of durable positions",
        claimed);
  }

  private void checkChunk(Transition step, SnapshotTransfer.Chunk chunk) {
    var rows = new ArrayList<Disk.Change>();
    new TreeMap<>(step.disk())
        .subMap(chunk.from(), chunk.to())
        .forEach((key, value) -> rows.add(new Disk.Put(key, value)));
    long exactFrom = Math.max(position, TableStates.exactFrom(step.disk()));
    step.require(
        chunk.position() == position && chunk.exactFrom() == exactFrom && chunk.rows().equals(rows),
        "a chunk has every row of its range, and the table's position",
        chunk);
  }
}
