package dev.piecewise.audit.faults;

import static dev.piecewise.audit.history.Violation.Kind.UNSYNCED_WRITE;

import dev.piecewise.audit.faults.DiskShim.Trouble;
import dev.piecewise.audit.operator.FatalViolation;
import dev.piecewise.audit.operator.Processes;
import dev.piecewise.audit.operator.Status;
import dev.piecewise.store.client.Client;
import dev.piecewise.store.client.Reply;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/** The faults that need the cluster to be on this machine. Each is over when its call returns. */
record LocalFaults(Processes processes, Firewall firewall, Optional<DiskShim> shim, Damage damage) {
  private static final Duration PROBE_PATIENCE = Duration.ofSeconds(1);

  /** Returns what it did. */
  String inflict(Fault fault, Status status, FaultRandom faultRandom)
      throws IOException, InterruptedException {
    boolean anyNode = fault == Fault.KILL_TWO || fault == Fault.STUTTER || faultRandom.oneIn(4);
    List<Integer> victims = faultRandom.shuffled(anyNode ? status.ids() : status.holders());
    int victim = victims.getFirst();
    List<Integer> others = status.ids().stream().filter(other -> other != victim).toList();
    int holder = faultRandom.any(status.holders());
    return switch (fault) {
      case KILL -> kill(victims.subList(0, 1), faultRandom);
      case KILL_TWO -> kill(victims.subList(0, 2), faultRandom);
      case KILL_ALL -> {
        processes.kill(status.ids());
        processes.startAll();
        yield "nodes " + status.ids();
      }
      case PAUSE -> pause(List.of(victim), 500, 3_000, faultRandom);
      case PAUSE_ALL -> pause(status.ids(), 500, 1_500, faultRandom);
      case STUTTER -> {
        for (int node : victims) {
          pause(List.of(node), 200, 700, faultRandom);
        }
        yield "nodes " + victims;
      }
      case CUT_OFF -> cut(victim, others, others, faultRandom, Firewall.ALL);
      case CUT_INCOMING -> cut(victim, others, List.of(), faultRandom, Firewall.ALL);
      case CUT_OUTGOING -> cut(victim, List.of(), others, faultRandom, Firewall.ALL);
      case CUT_ONE_LINK ->
          cut(victim, victims.subList(1, 2), victims.subList(1, 2), faultRandom, Firewall.ALL);
      case CUT_MESSAGES_ONE_WAY ->
          faultRandom.oneIn(2)
              ? cut(victim, others, List.of(), faultRandom, Firewall.MESSAGES)
              : cut(victim, List.of(), others, faultRandom, Firewall.MESSAGES);
      case SLOW_LINKS -> {
        String loss = Firewall.oneIn(faultRandom.between(4, 20));
        yield cut(
            victim,
            others,
            others,
            faultRandom,
            loss,
            Firewall.beyond(faultRandom.between(64, 512)));
      }
      case SLOW_DISK -> trouble(Trouble.SLOW, holder, faultRandom);
      case FULL_DISK -> trouble(Trouble.FULL, holder, faultRandom);
      case FAILING_SYNC -> trouble(Trouble.FAILING_SYNC, holder, faultRandom);
      case FAILING_SYNC_ALL -> failEverySync(status.node(victim).clientAddress(), faultRandom);
      default -> damage.inflict(fault, status, faultRandom);
    };
  }

  /** Ends whatever a run that was cut short has left in force. */
  void relent() throws IOException {
    shim.ifPresent(DiskShim::end);
    firewall.heal();
    processes.resume(processes.ids());
  }

  private String kill(List<Integer> victims, FaultRandom faultRandom)
      throws IOException, InterruptedException {
    processes.kill(victims);
    if (faultRandom.oneIn(2)) {
      damage.backUp(victims.getFirst());
    }
    faultRandom.hold(0, 2_000);
    victims.forEach(processes::start);
    return "nodes " + victims;
  }

  private String pause(
      List<Integer> victims, int leastMillis, int mostMillis, FaultRandom faultRandom)
      throws IOException, InterruptedException {
    processes.pause(victims);
    faultRandom.hold(leastMillis, mostMillis);
    processes.resume(victims);
    return "nodes " + victims;
  }

  private String cut(
      int victim,
      List<Integer> deafTo,
      List<Integer> muteTo,
      FaultRandom faultRandom,
      String... packets)
      throws IOException, InterruptedException {
    for (String which : packets) {
      for (int other : deafTo) {
        firewall.drop(other, victim, which);
      }
      for (int other : muteTo) {
        firewall.drop(victim, other, which);
      }
    }
    faultRandom.hold(1_500, 4_000);
    return "node %d, from %s and to %s: %,d packets dropped"
        .formatted(victim, deafTo, muteTo, IneffectiveFault.unlessAny(firewall.heal(), "packets"));
  }

  private String trouble(Trouble trouble, int node, FaultRandom faultRandom)
      throws InterruptedException {
    int delayMillis = faultRandom.between(20, 1_000);
    shim.orElseThrow().begin(trouble, processes.data(node) + "/*", delayMillis);
    faultRandom.hold(1_000, 3_000);
    return "node %d: %,d calls %s"
        .formatted(
            node,
            IneffectiveFault.unlessAny(shim.orElseThrow().end(), "calls to the disk"),
            trouble == Trouble.SLOW ? "delayed by " + delayMillis + " ms" : "failed");
  }

  /** The nearest that one machine comes to a power loss: a store that does not sync carries on. */
  private String failEverySync(InetSocketAddress node, FaultRandom faultRandom)
      throws InterruptedException {
    shim.orElseThrow().begin(Trouble.FAILING_SYNC, processes.allData(), 0);
    boolean acknowledged = acknowledgesAWrite(node);
    faultRandom.hold(200, 1_000);
    long failed = shim.orElseThrow().end();
    if (acknowledged) {
      throw new FatalViolation(
          UNSYNCED_WRITE, "a SET was answered +OK while no node's disk could sync");
    }
    return "%,d calls failed".formatted(IneffectiveFault.unlessAny(failed, "syncs"));
  }

  private static boolean acknowledgesAWrite(InetSocketAddress node) {
    try (var client = new Client(node, PROBE_PATIENCE)) {
      return client.call("SET", "probe:" + UUID.randomUUID(), "1") instanceof Reply.Status;
    } catch (IOException _) {
      return false;
    }
  }
}
