package dev.piecewise.audit.faults;

import static dev.piecewise.audit.history.Violation.Kind.WRONG_REPLY;

import dev.piecewise.audit.history.Stopwatch;
import dev.piecewise.audit.operator.FatalViolation;
import dev.piecewise.audit.operator.Nodes;
import dev.piecewise.audit.operator.Operator;
import dev.piecewise.audit.operator.Processes;
import dev.piecewise.audit.operator.Status;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** Splits and moves the hottest shard, as a fault in its own right. */
final class Resharder {
  private static final Duration LONGEST_WAIT_FOR_A_KILL = Duration.ofMillis(500);
  private static final Duration POLL = Duration.ofMillis(20);

  private final Operator operator;
  private final Stopwatch clock;
  private final int hottestSlot;
  private final Nodes nodes;

  /** The shortest that an undisturbed split, and move, has taken. Half-way is less than that. */
  private Duration quickestSplit = LONGEST_WAIT_FOR_A_KILL;

  private Duration quickestMove = LONGEST_WAIT_FOR_A_KILL;

  Resharder(Operator operator, Stopwatch clock, Nodes nodes, int hottestSlot) {
    this.operator = operator;
    this.clock = clock;
    this.hottestSlot = hottestSlot;
    this.nodes = nodes;
  }

  String undisturbed(Fault fault, Status status, FaultRandom faultRandom)
      throws IOException, InterruptedException {
    long startNanos = clock.nanos();
    Change change = plan(fault, status, faultRandom).begin();
    while (!change.shows() && clock.nanos() - startNanos < LONGEST_WAIT_FOR_A_KILL.toNanos()) {
      Thread.sleep(POLL);
    }
    took(fault, Duration.ofNanos(clock.nanos() - startNanos));
    finish(change);
    return change.toString();
  }

  /** It counts only if the status still lacks the change once the victim is dead. */
  String killedHalfWay(Fault fault, Status status, Processes processes, FaultRandom faultRandom)
      throws IOException, InterruptedException {
    Change change = plan(fault, status, faultRandom).begin();
    Duration wait =
        (fault.moves() ? quickestMove : quickestSplit)
            .multipliedBy(faultRandom.between(20, 90))
            .dividedBy(100);
    int victim = faultRandom.any(change.parties());
    Thread.sleep(wait);
    processes.kill(List.of(victim));
    boolean tooLate = change.shows();
    faultRandom.hold(0, 2_000);
    processes.start(victim);
    finish(change);
    if (tooLate) {
      took(fault, wait);
      throw new IneffectiveFault(change + " was done before the kill");
    }
    return "%s, with node %d killed after %d ms".formatted(change, victim, wait.toMillis());
  }

  private static void finish(Change change) throws IOException, InterruptedException {
    change.finish();
    if (!change.shows()) {
      throw new FatalViolation(WRONG_REPLY, change + " succeeded, but the status does not show it");
    }
  }

  private Change plan(Fault fault, Status status, FaultRandom faultRandom) {
    return fault.moves()
        ? Change.move(operator, status, hottestSlot, nodes.holders(), faultRandom)
        : Change.split(operator, status, hottestSlot, faultRandom);
  }

  private void took(Fault fault, Duration time) {
    if (fault.moves() && time.compareTo(quickestMove) < 0) {
      quickestMove = time;
    } else if (!fault.moves() && time.compareTo(quickestSplit) < 0) {
      quickestSplit = time;
    }
  }
}
