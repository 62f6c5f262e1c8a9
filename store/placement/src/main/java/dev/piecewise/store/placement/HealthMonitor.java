package dev.piecewise.store.placement;

import dev.piecewise.machine.Blueprint;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.UnexpectedInput;
import dev.piecewise.store.contracts.log.Fitness;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.placement.Placement;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.Topology;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Measures its node's {@link LeadDelay}, compares it with those of a few nodes that share its
 * shards, and tells its replicas their {@link Fitness}. The leads then move within each group. The
 * directory has no part in that, so its elections forget no verdict.
 *
 * <p>Silence is no delay. A node that is paused or cut off is left to the failure detector, and has
 * its leads back as soon as it returns.
 */
public final class HealthMonitor implements Machine<Object> {
  public static final Interface<Message> PEER = Interface.of("health", Message.class);

  /** What it serves, the main interface first. */
  public static final List<Interface<?>> INTERFACES = List.of(PEER, Placement.WATCHER);

  private static final int PROBE_MILLIS = 250;
  private static final int PROBES_PER_SECOND = 1_000 / PROBE_MILLIS;
  private static final int MOST_PEERS = 4;

  /** With fewer, neither end of a slow link can be blamed for it. */
  private static final int FEWEST_PEERS = 2;

  private static final int LONGEST_MILLIS = 60_000;

  public sealed interface Message {}

  /**
   * From its own node, each second.
   *
   * @param isWarm whether its code is compiled, its logs are replayed and its filters are ready
   * @param shards the requests to those that it has led
   */
  public record Measured(
      int cpuMillis, int diskMillis, boolean isWarm, List<DirectoryProtocol.ShardLoad> shards)
      implements Message {
    public Measured {
      shards = List.copyOf(shards);
    }
  }

  /** The time is by the sender's clock, and only the sender reads it. */
  public record Probe(int node, long incarnation, long sentMillis) implements Message {}

  /**
   * @param turnMillis how long its sender's loop takes to get to an input
   * @param delayMillis its sender's {@link LeadDelay} now, or in a bad recent second
   */
  public record ProbeReply(Probe probe, int node, int turnMillis, int delayMillis)
      implements Message {}

  private record Tick() {}

  /** One peer's replies in this second. The sum leaves out the peer's turns. */
  private record Replies(int count, int sumMillis, int delayMillis) {
    Replies and(Replies later) {
      return new Replies(count + later.count, sumMillis + later.sumMillis, later.delayMillis);
    }
  }

  private final HealthVerdict verdict = new HealthVerdict();
  private final TreeMap<Integer, Replies> replies = new TreeMap<>();
  private List<Integer> groups = List.of();
  private List<Integer> peers = List.of();
  private List<Integer> probed = List.of();
  private Fitness told = Fitness.FIT;

  /** Null until its node has measured. */
  private Measured measured;

  private int networkMillis;
  private int ticks;
  private long tickDueMillis;
  private int lateMillis;

  /** The mean lateness of the last second's ticks. */
  private int turnMillis;

  public static Blueprint blueprint() {
    return new Blueprint(INTERFACES, _ -> new HealthMonitor());
  }

  public static Ref<Message> at(int node) {
    return PEER.at(node, "health");
  }

  /** Empty unless its node is slow. */
  public Optional<LeadDelay> slowness() {
    return verdict.slowness();
  }

  public Fitness fitness() {
    if (verdict.isSlow()) {
      return Fitness.SLOW;
    }
    return measured == null || !measured.isWarm() || verdict.hasLatelyBeenSlow()
        ? Fitness.COLD
        : Fitness.FIT;
  }

  @Override
  public void start(Context context) {
    awaitTick(context.elapsedMillis(), context);
  }

  @Override
  public void receive(Object message, Context context) {
    int self = context.self().node();
    switch (message) {
      case Topology topology -> learn(topology, self);
      case Measured now -> {
        measured = now;
        context.send(
            DirectoryProtocol.HOST.at(self),
            new DirectoryProtocol.LoadReport(self, verdict.isSlow(), now.shards()));
      }
      case Probe probe -> {
        if (measured != null) {
          context.send(at(probe.node()), new ProbeReply(probe, self, turnMillis, comparedMillis()));
        }
      }
      case ProbeReply reply -> hear(reply, context);
      default -> throw new UnexpectedInput("a health monitor does not take " + message);
    }
  }

  private void learn(Topology topology, int self) {
    List<ReplicaGroup> own =
        topology.groups().stream().filter(group -> group.hosts().contains(self)).toList();
    groups = own.stream().map(ReplicaGroup::id).toList();
    peers =
        topology.remaining(
            own.stream()
                .flatMap(group -> group.hosts().stream())
                .filter(node -> node != self)
                .distinct()
                .toList());
  }

  private void hear(ProbeReply reply, Context context) {
    if (reply.probe().incarnation() == context.incarnation()) {
      int roundTrip = millisSince(reply.probe().sentMillis(), context.elapsedMillis());
      var one = new Replies(1, roundTrip - 2 * reply.turnMillis(), reply.delayMillis());
      replies.merge(reply.node(), one, Replies::and);
    }
  }

  @Override
  public void remind(Object reminder, Context context) {
    long nowMillis = context.elapsedMillis();
    lateMillis += millisSince(tickDueMillis, nowMillis);
    ticks = (ticks + 1) % PROBES_PER_SECOND;
    if (ticks == 0) {
      turnMillis = lateMillis / PROBES_PER_SECOND;
      lateMillis = 0;
      judge(context);
      tellReplicas(context);
      probed = choosePeers(context);
    }
    var probe = new Probe(context.self().node(), context.incarnation(), nowMillis);
    probed.forEach(node -> context.send(at(node), probe));
    awaitTick(nowMillis, context);
  }

  private void awaitTick(long nowMillis, Context context) {
    tickDueMillis = nowMillis + PROBE_MILLIS;
    context.setTimer(new Tick(), Duration.ofMillis(PROBE_MILLIS));
  }

  /** At each end, a probe waits for one turn of the loop to come in and for one to go out. */
  private void judge(Context context) {
    if (measured != null && replies.size() >= FEWEST_PEERS) {
      int[] roundTrips =
          replies.values().stream().mapToInt(it -> it.sumMillis() / it.count()).sorted().toArray();
      networkMillis = Math.max(0, roundTrips[(roundTrips.length - 1) / 2] - 2 * turnMillis);
      int[] delays =
          IntStream.concat(
                  IntStream.of(comparedMillis()),
                  replies.values().stream().mapToInt(Replies::delayMillis))
              .sorted()
              .toArray();
      boolean wasSlow = verdict.isSlow();
      verdict.add(delay(), delays[delays.length / 2]);
      if (verdict.isSlow() != wasSlow) {
        context.mark(wasSlow ? "node no longer slow" : "node found slow");
      }
    }
    replies.clear();
  }

  private int comparedMillis() {
    return Math.max(delay().millis(), verdict.badSecondMillis());
  }

  private LeadDelay delay() {
    return new LeadDelay(measured.cpuMillis(), measured.diskMillis(), networkMillis);
  }

  private void tellReplicas(Context context) {
    if (fitness() != Fitness.FIT || told != Fitness.FIT) {
      told = fitness();
      for (int group : groups) {
        context.send(
            Log.REPLICA.at(context.self().node(), ReplicaGroup.nameOf(group)),
            new Log.SetFitness(told));
      }
    }
  }

  private List<Integer> choosePeers(Context context) {
    var chosen = new ArrayList<>(peers);
    while (chosen.size() > MOST_PEERS) {
      chosen.remove(context.choose(chosen.size()));
    }
    return chosen.size() < FEWEST_PEERS ? List.of() : List.copyOf(chosen);
  }

  private static int millisSince(long thenMillis, long nowMillis) {
    return Math.clamp(nowMillis - thenMillis, 0, LONGEST_MILLIS);
  }
}
