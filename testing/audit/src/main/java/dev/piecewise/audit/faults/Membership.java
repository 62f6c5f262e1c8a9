package dev.piecewise.audit.faults;

import static dev.piecewise.audit.history.Violation.Kind.WRONG_REPLY;

import dev.piecewise.audit.operator.FatalViolation;
import dev.piecewise.audit.operator.Nodes;
import dev.piecewise.audit.operator.Operator;
import dev.piecewise.audit.operator.Processes;
import dev.piecewise.audit.operator.Status;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Adds, drains and removes the nodes of a local cluster. */
final class Membership {
  /** Enough for two sets of replicas that share no node. More are removed before another joins. */
  private static final int MOST_HOLDERS = 2 * Change.REPLICAS;

  /** The ledger knows only the nodes that were there at first, so this many of those must stay. */
  private static final int KEPT_FOR_THE_LEDGER = 3;

  private static final Duration POLL = Duration.ofMillis(50);

  /**
   * A change whose node has been chosen, and that is ready to begin.
   *
   * @param unaffected the nodes that run before and after the step, and so may be killed meanwhile
   */
  record Prepared(Step step, List<Integer> unaffected) {}

  private final Operator operator;
  private final Nodes nodes;
  private final Processes processes;
  private final Damage damage;
  private final int hottestSlot;
  private final List<Integer> firstIds;
  private final int firstHolders;

  Membership(Operator operator, Nodes nodes, Processes processes, Damage damage, int hottestSlot) {
    this.operator = operator;
    this.nodes = nodes;
    this.processes = processes;
    this.damage = damage;
    this.hottestSlot = hottestSlot;
    firstIds = nodes.ids();
    firstHolders = nodes.holders().size();
  }

  /**
   * Adds or removes a node first if the change would otherwise leave too few or too many.
   *
   * @param alone whether no other fault strikes meanwhile, so that a node may be dead for good
   */
  Prepared prepare(Fault fault, boolean alone, FaultRandom faultRandom)
      throws IOException, InterruptedException {
    if (fault == Fault.JOIN) {
      if (nodes.holders().size() > Math.max(MOST_HOLDERS, firstHolders)) {
        remove(faultRandom.any(removable()), false, faultRandom);
      }
      operator.awaitWhole();
      return new Prepared(() -> join(faultRandom), nodes.ids());
    }
    growTo(fault == Fault.REMOVE ? firstHolders + 1 : Change.REPLICAS + 1, faultRandom);
    if (fault == Fault.DRAIN) {
      int node = faultRandom.any(operator.awaitWhole().holders());
      return new Prepared(() -> drainAndUndo(node, faultRandom), nodes.ids());
    }
    operator.awaitWhole();
    int node = faultRandom.any(removable());
    boolean dead = alone && faultRandom.oneIn(2);
    List<Integer> others = nodes.ids().stream().filter(other -> other != node).toList();
    return new Prepared(() -> remove(node, dead, faultRandom), others);
  }

  /** Adds nodes until so many may hold shards. */
  void growTo(int holders, FaultRandom faultRandom) throws IOException, InterruptedException {
    while (nodes.holders().size() < holders) {
      operator.awaitWhole();
      join(faultRandom);
    }
  }

  /** Clients ask the new node as soon as the status lists it. It then gets the hottest shard. */
  private String join(FaultRandom faultRandom) throws IOException, InterruptedException {
    List<Integer> before = nodes.ids();
    var adding = Background.run(processes::add);
    List<Status.Node> added = List.of();
    for (boolean returned = false; added.isEmpty() && !returned; Thread.sleep(POLL)) {
      returned = adding.isDone();
      added = operator.status().nodes().stream().filter(n -> !before.contains(n.id())).toList();
    }
    added.forEach(node -> nodes.add(node, true));
    adding.await();
    if (added.size() != 1) {
      throw new FatalViolation(
          WRONG_REPLY, "add succeeded, but the new nodes in the status are " + added);
    }
    int node = added.getFirst().id();
    damage.backUpRunning(List.of(node));
    Status status = operator.status();
    var replicas = new ArrayList<>(List.of(node));
    faultRandom.shuffled(status.ownerOf(hottestSlot).replicas()).stream()
        .filter(other -> other != node)
        .limit(Change.REPLICAS - 1)
        .forEach(replicas::add);
    Change move = Change.moveTo(operator, status.ownerOf(hottestSlot), replicas);
    move.begin().finishAndShow();
    return "node %d, then %s".formatted(node, move);
  }

  private String drainAndUndo(int node, FaultRandom faultRandom)
      throws IOException, InterruptedException {
    Change drain = drain(node);
    faultRandom.hold(500, 1_500);
    Change.undrain(operator, node).begin().finishAndShow();
    return drain + ", then undone";
  }

  /** A live node goes on running, and being asked by clients, for a moment after its removal. */
  private String remove(int node, boolean dead, FaultRandom faultRandom)
      throws IOException, InterruptedException {
    if (dead) {
      processes.kill(List.of(node));
    }
    drain(node);
    Change removal = Change.remove(operator, node);
    removal.begin().finishAndShow();
    faultRandom.hold(500, 1_500);
    processes.kill(List.of(node));
    nodes.remove(node);
    return removal + (dead ? ", which was dead before its drain" : ", which was running");
  }

  private Change drain(int node) throws InterruptedException {
    Change drain = Change.drain(operator, node);
    drain.begin().finishAndShow();
    return drain;
  }

  private List<Integer> removable() {
    boolean spare = nodes.ids().stream().filter(firstIds::contains).count() > KEPT_FOR_THE_LEDGER;
    return nodes.holders().stream().filter(node -> spare || !firstIds.contains(node)).toList();
  }
}
