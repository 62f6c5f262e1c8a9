package dev.piecewise.store.placement.checks;

import dev.piecewise.checker.rules.StepRules;
import dev.piecewise.checker.rules.Transition;
import dev.piecewise.machine.Disk;
import dev.piecewise.store.contracts.placement.Identity;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.shard.Resharding;
import dev.piecewise.store.contracts.table.Table;
import dev.piecewise.store.placement.DirectoryProtocol;
import dev.piecewise.store.placement.DirectoryRows;
import dev.piecewise.store.placement.UnwitnessedChanges;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The order in which a leader of the directory makes a change known: to its log, to the witness, to
 * its log again, and only then to nodes and shards. And what it must have heard to end a task.
 */
final class DirectoryRules implements StepRules {
  /** The topology that may be told, and the one that includes what the witness may lack. */
  private record Stored(Topology committed, Topology logged) {
    Stored with(List<Disk.Row> rows) {
      Topology told = DirectoryRows.topologyIn(rows, committed);
      Topology latest = told.epoch() >= logged.epoch() ? told : logged;
      for (Disk.Row row : rows) {
        latest = row.value() instanceof UnwitnessedChanges it ? told.with(it.changes()) : latest;
      }
      return new Stored(told, latest);
    }
  }

  private final Topology founding;

  /** Null until a leadership has read its table. */
  private Leadership leadership;

  DirectoryRules(Topology founding) {
    this.founding = founding;
  }

  @Override
  public void check(Transition step) {
    switch (step.received()) {
      case Table.BecameLeader _, Table.BecameFollower _ -> leadership = null;
      case Table.Rows it when leadership == null ->
          leadership = new Leadership(new Stored(founding, founding).with(it.rows()));
      case null, default -> {}
    }
    if (leadership != null) {
      leadership.note(step.received());
      step.forEachSent((_, message) -> leadership.check(step, message));
    }
  }

  private static final class Leadership {
    private final Deque<Stored> unacknowledged = new ArrayDeque<>();
    private Stored written;
    private long witnessed;

    /** The epochs of the tasks that were reported to be done, and to be called off. */
    private final Set<Long> done = new HashSet<>();

    private final Set<Long> cancelled = new HashSet<>();
    private final Map<Integer, Long> ready = new HashMap<>();

    /** Whether a node has shown a topology, which may have tasks ended by another leader. */
    private boolean mayRecall;

    Leadership(Stored found) {
      written = found;
    }

    void note(Object input) {
      switch (input) {
        case Table.Written _ -> written = unacknowledged.removeFirst();
        case Identity.Written it -> witnessed = Math.max(witnessed, it.record().topology().epoch());
        case Table.MembersChanged it -> done.add(it.epoch());
        case Resharding.Moved it -> done.add(it.epoch());
        case Resharding.SplitDone it -> done.add(it.epoch());
        case Resharding.SplitCancelled it -> cancelled.add(it.epoch());
        case DirectoryProtocol.Heartbeat it -> ready.merge(it.node(), it.ready(), Math::max);
        case DirectoryProtocol.FullTopology _ -> mayRecall = true;
        case null, default -> {}
      }
    }

    void check(Transition step, Object message) {
      switch (message) {
        case Table.Write write -> checkWrite(step, write);
        case Identity.Put write ->
            step.require(
                write.record().topology().epoch() <= written.logged().epoch(),
                "the witness gets only a topology that is logged");
        case DirectoryProtocol.TopologyUpdate news -> requireCommitted(step, news);
        case Resharding.Move order -> checkMove(step, order.epoch(), order.members());
        case Table.ChangeMembers order -> checkMove(step, order.epoch(), order.members());
        case Resharding.Split order ->
            step.require(
                groupOf(order.epoch()).flatMap(ReplicaGroup::task).orElse(null)
                        instanceof ReplicaGroup.Receiving split
                    && split.at() == order.at(),
                "a split is ordered only once the committed topology shows its child to be founded",
                order);
        default -> {}
      }
    }

    private void requireCommitted(Transition step, DirectoryProtocol.TopologyUpdate news) {
      step.require(
          news.changes().epoch() <= written.committed().epoch(),
          "nodes are told only a committed topology",
          news);
    }

    private void checkMove(Transition step, long epoch, List<Integer> to) {
      step.require(
          groupOf(epoch)
              .filter(it -> it.task().isPresent() && it.destination().equals(to))
              .filter(it -> it.ordered().equals(to))
              .filter(it -> it.newcomers().stream().allMatch(node -> isReady(node, epoch)))
              .isPresent(),
          "a move is ordered only once it is committed, and its newcomers are ready",
          epoch,
          to);
    }

    private boolean isReady(int node, long epoch) {
      return ready.getOrDefault(node, Long.MIN_VALUE) >= epoch;
    }

    private Optional<ReplicaGroup> groupOf(long epoch) {
      return written.committed().groups().stream().filter(it -> it.epoch() == epoch).findFirst();
    }

    private void checkWrite(Transition step, Table.Write write) {
      var rows = new ArrayList<Disk.Row>();
      for (Disk.Change change : write.changes()) {
        if (change instanceof Disk.Put put) {
          rows.add(new Disk.Row(put.key(), put.value()));
        }
      }
      Stored before = unacknowledged.isEmpty() ? written : unacknowledged.getLast();
      Stored after = before.with(rows);
      unacknowledged.add(after);
      step.require(
          after.committed().epoch() <= Math.max(before.committed().epoch(), witnessed),
          "a change is committed only once the witness has it",
          after.committed().epoch());
      if (!mayRecall) {
        for (ReplicaGroup now : after.logged().since(before.logged().epoch()).groups()) {
          before.logged().group(now.id()).ifPresent(was -> checkEnd(step, was, now));
        }
      }
    }

    private void checkEnd(Transition step, ReplicaGroup was, ReplicaGroup now) {
      boolean succeeded =
          now.membersEpoch() != was.membersEpoch()
              || (now.share().isPresent() && was.share().isEmpty());
      boolean dropped = now.members().isEmpty() && !was.members().isEmpty();
      step.require(
          (!succeeded || done.contains(was.epoch()))
              && (!dropped || cancelled.contains(was.epoch())),
          "a move or split ends only as its shard has reported for that epoch",
          was,
          now);
    }
  }
}
