package dev.piecewise.store.frontend.monitor;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.store.ShardMap;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * An adapter that finds out a node's {@link Readiness}. While clients' requests are being answered
 * it sends nothing. Otherwise it asks one leader whether it still leads, and if that one does not,
 * every replica of every shard. A replica that has been asked announces its next leader by itself,
 * so a node is ready again as soon as there is one.
 *
 * <p>Time is counted in ticks, so that a node which was paused does not blame the others.
 */
final class ReadinessProbe implements Machine<Shard.Reply> {
  static final int CUT_OFF_TICKS = 8;

  /** Longer than an election, for a cluster of one shard. */
  static final int NO_LEADER_TICKS = 16;

  private static final Duration TICK = Duration.ofMillis(250);
  private static final int SHARDS_IN_A_TICK = 32;

  /** A leader is asked after so many ticks, and given as many to answer before a search. */
  private static final int QUIET_TICKS = 2;

  private enum Reminder {
    TICK
  }

  private final Supplier<ShardMap> map;
  private final BooleanSupplier shardAnswered;
  private final BooleanSupplier congested;
  private final Consumer<Readiness> verdict;

  /** The hints of this tick. Two replicas may each take the other for the leader. */
  private final Set<Ref<Shard.Request>> followed = new HashSet<>();

  /** Null until one has answered. */
  private Ref<Shard.Request> leader;

  private long silentTicks;
  private long ticksSincePeer;
  private long shardsAsked;

  /** The shards of the present search, with this node's own first. Empty outside a search. */
  private List<ShardMap.Owner> candidates = List.of();

  private int nextCandidate;

  /**
   * @param shardAnswered whether a shard has answered a client's request since the last call
   * @param congested whether the node is so busy that it drops messages
   */
  ReadinessProbe(
      Supplier<ShardMap> map,
      BooleanSupplier shardAnswered,
      BooleanSupplier congested,
      Consumer<Readiness> verdict) {
    this.map = map;
    this.shardAnswered = shardAnswered;
    this.congested = congested;
    this.verdict = verdict;
  }

  @Override
  public void start(Context context) {
    context.soon(Reminder.TICK);
  }

  @Override
  public void remind(Object tick, Context context) {
    context.setTimer(Reminder.TICK, TICK);
    followed.clear();
    if (shardAnswered.getAsBoolean()) {
      becomeReady();
      return;
    } else if (congested.getAsBoolean()) {
      return;
    }
    silentTicks++;
    ticksSincePeer++;
    if (leader != null && silentTicks >= QUIET_TICKS) {
      probe(leader, context);
    }
    if (leader == null || silentTicks >= 2 * QUIET_TICKS) {
      judge(context.self().node());
      search(context);
    }
  }

  private void judge(int self) {
    boolean hasPeers = candidates.stream().anyMatch(owner -> !owner.nodes().equals(List.of(self)));
    if (hasPeers && ticksSincePeer > (leader == null ? NO_LEADER_TICKS : CUT_OFF_TICKS)) {
      verdict.accept(Readiness.CUT_OFF);
    } else if (silentTicks > NO_LEADER_TICKS && shardsAsked >= candidates.size()) {
      verdict.accept(Readiness.NO_LEADER);
    }
  }

  private void search(Context context) {
    if (nextCandidate == candidates.size()) {
      int self = context.self().node();
      candidates =
          map.get().owners().stream()
              .sorted(Comparator.comparing(owner -> !owner.nodes().contains(self)))
              .toList();
      nextCandidate = 0;
    }
    int end = Math.min(candidates.size(), nextCandidate + SHARDS_IN_A_TICK);
    for (ShardMap.Owner owner : candidates.subList(nextCandidate, end)) {
      owner.nodes().forEach(node -> probe(Shard.REPLICA.at(node, owner.name()), context));
      shardsAsked++;
    }
    nextCandidate = end;
  }

  @Override
  public void receive(Shard.Reply reply, Context context) {
    if (reply instanceof Shard.Leader hint) {
      hear(hint, context);
    } else if (reply instanceof Shard.Relocated(ShardMap.Owner owner)) {
      owner.nodes().forEach(node -> follow(Shard.REPLICA.at(node, owner.name()), context));
    }
  }

  private void hear(Shard.Leader hint, Context context) {
    if (hint.node() != context.self().node()) {
      ticksSincePeer = 0;
    }
    Ref<Shard.Request> named = Shard.REPLICA.at(hint.leader(), ReplicaGroup.nameOf(hint.shard()));
    if (hint.leader() == hint.node()) {
      leader = named;
      becomeReady();
    } else if (hint.leader() != Shard.NO_LEADER) {
      follow(named, context);
    }
  }

  private void follow(Ref<Shard.Request> replica, Context context) {
    if (silentTicks > 0 && followed.add(replica)) {
      probe(replica, context);
    }
  }

  private void becomeReady() {
    silentTicks = 0;
    ticksSincePeer = 0;
    shardsAsked = 0;
    candidates = List.of();
    nextCandidate = 0;
    verdict.accept(Readiness.READY);
  }

  private static void probe(Ref<Shard.Request> replica, Context context) {
    context.send(replica, new Shard.Probe(context.self(Shard.CLIENT)));
  }
}
