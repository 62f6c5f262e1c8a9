package dev.piecewise.audit.faults;

import dev.piecewise.audit.operator.Operator;
import dev.piecewise.audit.operator.Processes;
import dev.piecewise.audit.operator.Status;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Brings back all three former replicas of some shards, on folders from before the shards left
 * them. All three nodes are drained by then, or all but one, so no shard has more than one current
 * replica on an old disk.
 */
record StaleReplicas(Operator operator, LocalFaults harm, Membership membership, int hottestSlot) {
  /**
   * Shards that are put on the three nodes besides the hottest, so that more keys would show it.
   */
  private static final int MORE_SHARDS = 2;

  /** How long a restored node that is cut off gets to be called up, before the cut is lifted. */
  private static final Duration WAIT_WHILE_CUT_OFF = Duration.ofSeconds(3);

  /** Returns what it did. */
  String inflict(Fault fault, FaultRandom faultRandom) throws IOException, InterruptedException {
    Status status = operator.awaitWhole();
    List<Integer> former = faultRandom.shuffled(status.ownerOf(hottestSlot).replicas());
    boolean withDirectory = !faultRandom.oneIn(4);
    gatherOn(former, status, withDirectory, faultRandom);
    harm.damage().backUpRunning(former);
    List<Integer> drained = former.subList(faultRandom.oneIn(4) ? 1 : 0, former.size());
    // Only now, so that the old folders know nothing of the nodes that join.
    membership.growTo(Change.REPLICAS + drained.size(), faultRandom);
    carryOut(drained.stream().map(node -> Change.drain(operator, node)).toList());
    operator.awaitWhole();

    boolean cutOff = fault == Fault.STALE_TOGETHER_CUT_OFF || fault == Fault.STALE_IN_TURN_CUT_OFF;
    long dropped =
        fault == Fault.STALE_TOGETHER || fault == Fault.STALE_TOGETHER_CUT_OFF
            ? restoreTogether(former, cutOff, faultRandom)
            : restoreInTurn(former, cutOff, faultRandom);
    operator.awaitWhole();
    carryOut(drained.stream().map(node -> Change.undrain(operator, node)).toList());
    return "nodes %s, %d of them drained, %s the directory%s"
        .formatted(
            former,
            drained.size(),
            withDirectory ? "with" : "not given",
            cutOff
                ? ": %,d packets dropped".formatted(IneffectiveFault.unlessAny(dropped, "packets"))
                : "");
  }

  private void gatherOn(
      List<Integer> former, Status status, boolean withDirectory, FaultRandom faultRandom)
      throws InterruptedException {
    var moves = new ArrayList<Change>();
    faultRandom.shuffled(status.shards()).stream()
        .filter(shard -> !shard.replicas().containsAll(former))
        .limit(MORE_SHARDS)
        .forEach(shard -> moves.add(Change.moveTo(operator, shard, faultRandom.shuffled(former))));
    if (withDirectory) {
      moves.add(Change.moveDirectory(operator, former));
    }
    carryOut(moves);
    operator.awaitWhole();
  }

  /** All at once, so that no replica goes to a node that is about to be drained. */
  private static void carryOut(List<Change> changes) throws InterruptedException {
    changes.forEach(Change::begin);
    for (Change change : changes) {
      change.finishAndShow();
    }
  }

  private long restoreTogether(List<Integer> former, boolean cutOff, FaultRandom faultRandom)
      throws IOException, InterruptedException {
    Processes processes = harm.processes();
    processes.kill(former);
    for (int node : former) {
      harm.damage().restore(node);
    }
    if (cutOff) {
      harm.firewall().cutOff(former);
    }
    // It returns only when the nodes have caught up, which a cut prevents.
    var starting = Background.run(processes::startAll);
    operator.await(
        "the restored nodes do not answer",
        now -> starting.isDone() || former.stream().noneMatch(now::isDown));
    faultRandom.hold(3_000, 5_000);
    long dropped = harm.firewall().heal();
    starting.await();
    return dropped;
  }

  /** Follows the documented rule: the next folder only when the status finds nothing wrong. */
  private long restoreInTurn(List<Integer> former, boolean cutOff, FaultRandom faultRandom)
      throws IOException, InterruptedException {
    long dropped = 0;
    if (cutOff) {
      harm.firewall().cutOff(former);
    }
    for (int node : former) {
      Optional<Status> whole = operator.within(WAIT_WHILE_CUT_OFF, Status::isWhole);
      if (whole.isEmpty()) {
        dropped += harm.firewall().heal();
        operator.awaitWhole();
        if (cutOff) {
          harm.firewall().cutOff(former);
        }
      }
      harm.processes().kill(List.of(node));
      harm.damage().restore(node);
      harm.processes().start(node);
    }
    faultRandom.hold(3_000, 5_000);
    return dropped + harm.firewall().heal();
  }
}
