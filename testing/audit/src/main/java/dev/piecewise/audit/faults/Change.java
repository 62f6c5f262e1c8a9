package dev.piecewise.audit.faults;

import static java.util.stream.Collectors.joining;

import dev.piecewise.audit.operator.FatalViolation;
import dev.piecewise.audit.operator.Operator;
import dev.piecewise.audit.operator.Status;
import dev.piecewise.audit.operator.Subcommands;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * A split, a move, a drain or a removal. It is asked for again and again until it is done, on a
 * thread of its own, since repeating one must change nothing.
 */
final class Change {
  private static final Duration REST = Duration.ofMillis(200);
  static final int REPLICAS = 3;

  private final Operator operator;
  private final List<String> verb;
  private final List<Integer> parties;
  private final Predicate<Status> effect;
  private final Thread asker = Thread.ofPlatform().daemon().name("change").unstarted(this::ask);
  private volatile String obstacle = "it has not returned";
  private volatile int repeats;
  private volatile boolean done;

  private Change(
      Operator operator, List<String> verb, List<Integer> parties, Predicate<Status> effect) {
    this.effect = effect;
    this.operator = operator;
    this.verb = verb;
    this.parties = parties;
  }

  /** Cuts a quarter or so off the slot's range, from the far side, so that there is more to cut. */
  static Change split(Operator operator, Status status, int slot, FaultRandom faultRandom) {
    Status.Shard shard = status.ownerOf(slot);
    List<Integer> range =
        shard.slots().stream().filter(r -> slot <= r.get(1) && slot >= r.get(0)).findAny().get();
    int first = range.get(0);
    int last = range.get(1);
    IneffectiveFault.unlessAny(last - first, "slots to split off");
    int width = faultRandom.between(1, Math.max(2, (last - first) / 2));
    int at = slot - first > last - slot ? first + width : last + 1 - width;
    return new Change(
        operator,
        List.of("split", Integer.toString(shard.id()), "--at", Integer.toString(at)),
        parties(status, shard, List.of()),
        now -> now.ownerOf(at).id() != now.ownerOf(at - 1).id());
  }

  /** To any of these nodes, but not all to where it is. */
  static Change move(
      Operator operator, Status status, int slot, List<Integer> nodes, FaultRandom faultRandom) {
    Status.Shard shard = status.ownerOf(slot);
    var strangers = new ArrayList<>(faultRandom.shuffled(nodes));
    strangers.removeAll(shard.replicas());
    IneffectiveFault.unlessAny(strangers.size(), "nodes to move to");
    int newcomers = faultRandom.between(1, Math.min(REPLICAS, strangers.size()) + 1);
    var stayers = new ArrayList<>(faultRandom.shuffled(shard.replicas()));
    if (mayBeOutOfDate(status, shard) && stayers.retainAll(nodes)) {
      // It lists a node that has been removed, and no move to that could end.
      newcomers = Math.max(newcomers, REPLICAS - stayers.size());
    }
    var targets = new ArrayList<>(strangers.subList(0, newcomers));
    stayers.stream().limit(REPLICAS - newcomers).forEach(targets::add);
    String to = commaSeparated(targets.stream().sorted().toList());
    return new Change(
        operator,
        List.of("move", Integer.toString(shard.id()), "--to", to),
        parties(status, shard, strangers.subList(0, newcomers)),
        now -> Set.copyOf(now.ownerOf(slot).replicas()).equals(Set.copyOf(targets)));
  }

  /**
   * A status has the latest map among the nodes that answer, and the founding one if none has any.
   * So a shard may serve and still be shown as it was, if the nodes that know better are down.
   */
  private static boolean mayBeOutOfDate(Status status, Status.Shard shard) {
    return shard.state().equals("unavailable") || status.ids().stream().anyMatch(status::isDown);
  }

  /** To just these nodes. The first is to lead. */
  static Change moveTo(Operator operator, Status.Shard shard, List<Integer> nodes) {
    int slot = shard.slots().getFirst().getFirst();
    return new Change(
        operator,
        List.of("move", Integer.toString(shard.id()), "--to", commaSeparated(nodes)),
        nodes,
        now -> now.ownerOf(slot).replicas().containsAll(nodes));
  }

  static Change moveDirectory(Operator operator, List<Integer> nodes) {
    return new Change(
        operator,
        List.of("move", "directory", "--to", commaSeparated(nodes)),
        nodes,
        now -> now.directoryReplicas().containsAll(nodes));
  }

  static Change drain(Operator operator, int node) {
    return new Change(
        operator,
        List.of("drain", Integer.toString(node)),
        List.of(node),
        now -> now.shardsOn(node).isEmpty() && !now.directoryReplicas().contains(node));
  }

  static Change undrain(Operator operator, int node) {
    return new Change(
        operator,
        List.of("drain", Integer.toString(node), "--undo"),
        List.of(node),
        now -> !now.node(node).drained());
  }

  static Change remove(Operator operator, int node) {
    return new Change(
        operator,
        List.of("remove", Integer.toString(node)),
        List.of(node),
        now -> !now.ids().contains(node));
  }

  private static String commaSeparated(List<Integer> nodes) {
    return nodes.stream().map(String::valueOf).collect(joining(","));
  }

  /** Leaders are listed once more, as they have most to do. */
  private static List<Integer> parties(Status status, Status.Shard shard, List<Integer> newcomers) {
    var parties = new ArrayList<>(shard.replicas());
    parties.addAll(newcomers);
    for (Integer leader :
        new Integer[] {shard.leader(), shard.leader(), status.directoryLeader()}) {
      if (leader != null) {
        parties.add(leader);
      }
    }
    return parties;
  }

  List<Integer> parties() {
    return parties;
  }

  Change begin() {
    asker.start();
    return this;
  }

  /** Whether the status has it. The verb returns only some time later. */
  boolean shows() throws IOException {
    return effect.test(operator.status());
  }

  boolean endsWithin(Duration time) throws InterruptedException {
    asker.join(time);
    return done;
  }

  /** To be called when no fault is in its way. */
  void finish() throws InterruptedException {
    if (!endsWithin(operator.recovery())) {
      abandon();
      throw overdue();
    }
  }

  /** Waits for the status too: the nodes that know of it may be silenced by another fault. */
  void finishAndShow() throws InterruptedException {
    finish();
    operator.await(this + " succeeded, but the status does not show it", effect);
  }

  FatalViolation overdue() {
    return operator.overdue(this + " is not done", obstacle);
  }

  void abandon() {
    asker.interrupt();
  }

  private void ask() {
    try {
      for (int tries = 1; !done; tries++) {
        Subcommands.Outcome outcome = operator.run(verb);
        done = outcome.succeeded();
        if (!done) {
          obstacle = outcome.lastWords();
          repeats = tries;
          Thread.sleep(REST);
        }
      }
    } catch (InterruptedException _) {
      obstacle = "it was given up";
    }
  }

  @Override
  public String toString() {
    return String.join(" ", verb) + (repeats == 0 ? "" : " (asked " + (repeats + 1) + " times)");
  }
}
