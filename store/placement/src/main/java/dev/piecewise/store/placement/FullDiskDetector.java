package dev.piecewise.store.placement;

import dev.piecewise.machine.Blueprint;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.UnexpectedInput;
import dev.piecewise.store.contracts.placement.ClusterMember;
import dev.piecewise.store.contracts.placement.FullSlots;
import dev.piecewise.store.contracts.placement.Placement;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.shard.SlotRange;
import java.time.Duration;
import java.util.List;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Finds the {@link FullSlots}, and has its node observe them. A shard takes no more data while it
 * needs a member whose disk is nearly full: while the members that have room, and answer, are no
 * majority. So one full disk stops no writes, and no write can cost a shard its majority.
 *
 * <p>A full node finds that out for its own shards, and tells all nodes. What it says runs out
 * unless it is repeated. Nothing is sent while no disk is full, and the directory has no part in
 * it.
 */
public final class FullDiskDetector implements Machine<Object> {
  public static final Interface<Message> PEER = Interface.of("full disks", Message.class);

  /** What it serves, the main interface first. */
  public static final List<Interface<?>> INTERFACES = List.of(PEER, Placement.WATCHER);

  private static final Duration TICK = Duration.ofMillis(250);

  /** Between a full node's questions, and between its notices. */
  private static final int REPEAT_TICKS = 2;

  /** After so long a silence a peer is not counted on, and a notice no longer holds. */
  private static final int EXPIRY_TICKS = 8;

  public sealed interface Message {}

  /** From its own node, whenever that changes. */
  public record Measured(boolean isFull) implements Message {}

  /** From a full node, to the other members of its shards. */
  public record RoomQuery(int node) implements Message {}

  /** The answer of one that is not full. */
  public record HasRoom(int node) implements Message {}

  /** From a full node, to all: these slots' shards need it. */
  public record Notice(int node, List<SlotRange> slots) implements Message {
    public Notice {
      slots = List.copyOf(slots);
    }
  }

  private record Tick() {}

  private record Heard(List<SlotRange> slots, int ticks) {}

  private Topology topology = Topology.NONE;
  private boolean isFull;
  private boolean isTicking;
  private int ticksUntilRepeat;

  /** While this node is full: the ticks since each peer was known to have room. */
  private final TreeMap<Integer, Integer> quietTicks = new TreeMap<>();

  private final TreeMap<Integer, Heard> notices = new TreeMap<>();
  private List<SlotRange> announced = List.of();
  private FullSlots fullSlots = FullSlots.NONE;

  public static Blueprint blueprint() {
    return new Blueprint(INTERFACES, _ -> new FullDiskDetector());
  }

  public static Ref<Message> at(int node) {
    return PEER.at(node, "full disks");
  }

  /** Whether its own node's disk is. */
  public boolean isFull() {
    return isFull;
  }

  public FullSlots fullSlots() {
    return fullSlots;
  }

  @Override
  public void receive(Object message, Context context) {
    switch (message) {
      case Topology latest -> topology = latest;
      case Measured(boolean full) when full != isFull -> {
        isFull = full;
        quietTicks.clear();
        askPeers(context);
      }
      case Measured _ -> {}
      case RoomQuery(int node) when isFull -> {
        // One that filled just after this node has had no question yet.
        Integer before = quietTicks.put(node, EXPIRY_TICKS);
        if (before == null || before < EXPIRY_TICKS) {
          context.send(at(node), new RoomQuery(context.self().node()));
        }
      }
      case RoomQuery(int node) -> context.send(at(node), new HasRoom(context.self().node()));
      case HasRoom(int node) -> quietTicks.replace(node, 0);
      case Notice(int node, List<SlotRange> slots) when slots.isEmpty() -> notices.remove(node);
      case Notice(int node, List<SlotRange> slots) -> notices.put(node, new Heard(slots, 0));
      default -> throw new UnexpectedInput("a detector of full disks does not take " + message);
    }
    settle(false, context);
  }

  @Override
  public void remind(Object tick, Context context) {
    isTicking = false;
    quietTicks.replaceAll((_, ticks) -> Math.min(ticks + 1, EXPIRY_TICKS));
    notices.replaceAll((_, heard) -> new Heard(heard.slots(), heard.ticks() + 1));
    notices.values().removeIf(heard -> heard.ticks() >= EXPIRY_TICKS);
    boolean repeats = --ticksUntilRepeat <= 0;
    if (repeats) {
      askPeers(context);
    }
    settle(repeats, context);
  }

  /** A peer counts until it has had time to answer. */
  private void askPeers(Context context) {
    ticksUntilRepeat = REPEAT_TICKS;
    int self = context.self().node();
    var peers = new TreeSet<Integer>();
    shardsOnAFullDisk(self).forEach(shard -> peers.addAll(shard.members()));
    peers.remove(self);
    for (int peer : peers) {
      quietTicks.putIfAbsent(peer, 0);
      context.send(at(peer), new RoomQuery(self));
    }
  }

  private List<ReplicaGroup> shardsOnAFullDisk(int self) {
    return isFull
        ? topology.shards().stream().filter(shard -> shard.members().contains(self)).toList()
        : List.of();
  }

  private boolean hasMajorityWithRoom(ReplicaGroup shard, int self) {
    long withRoom =
        shard.members().stream()
            .filter(node -> node != self && quietTicks.getOrDefault(node, 0) < EXPIRY_TICKS)
            .count();
    return 2 * withRoom > shard.members().size();
  }

  private void settle(boolean repeats, Context context) {
    announce(repeats, context);
    var all = new TreeMap<Integer, SlotRange>();
    notices.values().forEach(heard -> heard.slots().forEach(it -> all.put(it.first(), it)));
    var found = new FullSlots(List.copyOf(all.values()));
    if (!found.equals(fullSlots)) {
      context.mark(found.isEmpty() ? "slots take data again" : "slots are full");
      fullSlots = found;
      context.observe(context.self(), found);
    }
    if (!isTicking && (isFull || !notices.isEmpty())) {
      isTicking = true;
      context.setTimer(new Tick(), TICK);
    }
  }

  private void announce(boolean repeats, Context context) {
    int self = context.self().node();
    List<SlotRange> needed =
        shardsOnAFullDisk(self).stream()
            .filter(shard -> !hasMajorityWithRoom(shard, self))
            .map(shard -> shard.share().orElseThrow().slots())
            .toList();
    if (!needed.equals(announced) || (repeats && !needed.isEmpty())) {
      announced = needed;
      var notice = new Notice(self, needed);
      for (ClusterMember member : topology.members()) {
        if (member.role() != ClusterMember.Role.REMOVED) {
          context.send(at(member.id()), notice);
        }
      }
    }
  }
}
