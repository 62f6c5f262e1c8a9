package dev.piecewise.audit.faults;

import static dev.piecewise.audit.history.Violation.Kind.UNSYNCED_WRITE;

import dev.piecewise.audit.faults.DiskShim.Trouble;
import dev.piecewise.audit.operator.Breach;
import dev.piecewise.audit.operator.Processes;
import dev.piecewise.audit.operator.Status;
import dev.piecewise.audit.wire.Client;
import dev.piecewise.audit.wire.Reply;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/** The faults that need the cluster to be on this machine. Each is over when its call returns. */
record Harm(Processes processes, Firewall firewall, Optional<DiskShim> shim, Damage damage) {
  private static final Duration PROBE_PATIENCE = Duration.ofSeconds(1);

  /** Returns what it did. */
  String inflict(Fault fault, Status status, Dice dice) throws IOException, InterruptedException {
    boolean anyNode = fault == Fault.KILL_TWO || fault == Fault.STUTTER || dice.oneIn(4);
    List<Integer> victims = dice.shuffled(anyNode ? status.ids() : status.holders());
    int victim = victims.getFirst();
    List<Integer> others = status.ids().stream().filter(other -> other != victim).toList();
    int holder = dice.any(status.holders());
    return switch (fault) {
      case KILL -> kill(victims.subList(0, 1), dice);
      case KILL_TWO -> kill(victims.subList(0, 2), dice);
      case KILL_ALL -> {
        processes.kill(status.ids());
        processes.startAll();
        yield "nodes " + status.ids();
      }
      case PAUSE -> pause(List.of(victim), 500, 3_000, dice);
      case PAUSE_ALL -> pause(status.ids(), 500, 1_500, dice);
      case STUTTER -> {
        for (int node : victims) {
          pause(List.of(node), 200, 700, dice);
        }
        yield "nodes " + victims;
      }
      case CUT_OFF -> cut(victim, others, others, dice, Firewall.ALL);
      case CUT_INCOMING -> cut(victim, others, List.of(), dice, Firewall.ALL);
      case CUT_OUTGOING -> cut(victim, List.of(), others, dice, Firewall.ALL);
      case CUT_ONE_LINK ->
          cut(victim, victims.subList(1, 2), victims.subList(1, 2), dice, Firewall.ALL);
      case CUT_MESSAGES_ONE_WAY ->
          dice.oneIn(2)
              ? cut(victim, others, List.of(), dice, Firewall.MESSAGES)
              : cut(victim, List.of(), others, dice, Firewall.MESSAGES);
      case SLOW_LINKS -> {
        String loss = Firewall.oneIn(dice.between(4, 20));
        yield cut(victim, others, others, dice, loss, Firewall.beyond(dice.between(64, 512)));
      }
      case SLOW_DISK -> trouble(Trouble.SLOW, holder, dice);
      case FULL_DISK -> trouble(Trouble.FULL, holder, dice);
      case FAILING_SYNC -> trouble(Trouble.FAILING_SYNC, holder, dice);
      case FAILING_SYNC_ALL -> failEverySync(status.node(victim).clientAddress(), dice);
      default -> damage.inflict(fault, status, dice);
    };
  }

  /** Ends whatever a run that was cut short has left in force. */
  void relent() throws IOException {
    shim.ifPresent(DiskShim::end);
    firewall.heal();
    processes.resume(processes.ids());
  }

  private String kill(List<Integer> victims, Dice dice) throws IOException, InterruptedException {
    processes.kill(victims);
    if (dice.oneIn(2)) {
      damage.backUp(victims.getFirst());
    }
    dice.hold(0, 2_000);
    victims.forEach(processes::start);
    return "nodes " + victims;
  }

  private String pause(List<Integer> victims, int leastMillis, int mostMillis, Dice dice)
      throws IOException, InterruptedException {
    processes.pause(victims);
    dice.hold(leastMillis, mostMillis);
    processes.resume(victims);
    return "nodes " + victims;
  }

  private String cut(
      int victim, List<Integer> deafTo, List<Integer> muteTo, Dice dice, String... packets)
      throws IOException, InterruptedException {
    for (String which : packets) {
      for (int other : deafTo) {
        firewall.drop(other, victim, which);
      }
      for (int other : muteTo) {
        firewall.drop(victim, other, which);
      }
    }
    dice.hold(1_500, 4_000);
    return "node %d, from %s and to %s: %,d packets dropped"
        .formatted(victim, deafTo, muteTo, Miss.unlessAny(firewall.heal(), "packets"));
  }

  private String trouble(Trouble trouble, int node, Dice dice) throws InterruptedException {
    int delayMillis = dice.between(20, 1_000);
    shim.orElseThrow().begin(trouble, processes.data(node) + "/*", delayMillis);
    dice.hold(1_000, 3_000);
    return "node %d: %,d calls %s"
        .formatted(
            node,
            Miss.unlessAny(shim.orElseThrow().end(), "calls to the disk"),
            trouble == Trouble.SLOW ? "delayed by " + delayMillis + " ms" : "failed");
  }

  /** The nearest that one machine comes to a power loss: a store that does not sync carries on. */
  private String failEverySync(InetSocketAddress node, Dice dice) throws InterruptedException {
    shim.orElseThrow().begin(Trouble.FAILING_SYNC, processes.allData(), 0);
    boolean acknowledged = acknowledgesAWrite(node);
    dice.hold(200, 1_000);
    long failed = shim.orElseThrow().end();
    if (acknowledged) {
      throw new Breach(UNSYNCED_WRITE, "a SET was answered +OK while no node's disk could sync");
    }
    return "%,d calls failed".formatted(Miss.unlessAny(failed, "syncs"));
  }

  private static boolean acknowledgesAWrite(InetSocketAddress node) {
    try (var client = new Client(node, PROBE_PATIENCE)) {
      return client.call("SET", "probe:" + UUID.randomUUID(), "1") instanceof Reply.Status;
    } catch (IOException _) {
      return false;
    }
  }
}
