package dev.piecewise.store.participant;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import dev.piecewise.store.contracts.shard.Reconciliation;
import dev.piecewise.store.contracts.shard.Reconciliation.Start;
import dev.piecewise.store.contracts.shard.Reconciliation.State;
import dev.piecewise.store.contracts.shard.SlotRange;
import dev.piecewise.store.contracts.store.ShardMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Drives one {@link Reconciliation}. In each round it inspects every shard of the topology, and
 * then repairs one thing: first the ownership of slots, and once that is right, orphaned attempts.
 * It is done when a round finds nothing.
 *
 * <p>It has no timers and no disk. Only the operator's polls begin rounds and resend questions, so
 * it stops when the operator does, and a new one can always start from the beginning.
 */
public final class Reconciler implements Machine<Reconciliation.Input> {
  public static final List<Interface<?>> INTERFACES = List.of(Reconciliation.RECONCILER);

  /**
   * Slots whose owner did not agree with the topology.
   *
   * @param staleHolder the shard that had gone back to holding them, if any
   * @param ownerHadLostThem if so, the owner now has the stale holder's rows, or else whatever part
   *     of the split's copy it had kept
   */
  public record SlotRepair(
      SlotRange slots, int owner, Optional<Integer> staleHolder, boolean ownerHadLostThem) {}

  /** A split that a shard knows of, and the topology does not. The directory has to order it. */
  public record UnrecordedSplit(int shard, int at, int child) {}

  /**
   * What the reconciler has done so far.
   *
   * @param waitingFor the shards that keep it from being done
   */
  public record Progress(
      boolean done,
      List<Integer> waitingFor,
      List<UnrecordedSplit> unrecordedSplits,
      List<SlotRepair> repairs,
      List<OrphanResolver.Decision> decisions) {}

  private final OrphanResolver orphans = new OrphanResolver();
  private final List<SlotRepair> repairs = new ArrayList<>();

  /** This round's answers, by shard. */
  private final SortedMap<Integer, State> states = new TreeMap<>();

  /** The epoch of each split that the topology was found to lack, by its slot. */
  private final SortedMap<Integer, Long> unrecordedEpochs = new TreeMap<>();

  private ShardMap topology;
  private long round;

  /** The highest that any shard reported in the rounds before this one. */
  private long forgottenBelow;

  /** Whether a whole round has ended, so that later ones tell every shard what it found. */
  private boolean watermarkKnown;

  private boolean done;
  private List<Integer> troubled = List.of();
  private List<UnrecordedSplit> unrecordedSplits = List.of();

  public Progress progress() {
    List<Integer> waitingFor =
        troubled.isEmpty() && !done && topology != null ? silentShards() : troubled;
    return new Progress(
        done, waitingFor, unrecordedSplits, List.copyOf(repairs), orphans.decisions());
  }

  @Override
  public void receive(Reconciliation.Input input, Context context) {
    switch (input) {
      case Reconciliation.Poll(ShardMap latest) -> poll(latest, context);
      case Reconciliation.Evidence evidence -> orphans.heard(evidence, topology, context);
      case Reconciliation.GuessMarked mark -> orphans.heard(mark, topology, context);
      case State state -> {
        if (state.round() == round
            && states.putIfAbsent(state.shard(), state) == null
            && states.size() == topology.ranges().size()) {
          endRound(context);
        }
      }
    }
  }

  private void poll(ShardMap latest, Context context) {
    if (topology == null || latest.ranges().size() != topology.ranges().size()) {
      done = false;
      unrecordedSplits = List.of();
      beginRound();
    }
    topology = latest;
    orphans.poll(topology, context);
    if (silentShards().isEmpty() && !orphans.isSearching()) {
      beginRound();
    }
    var inspect =
        new Reconciliation.Inspect(round, forgottenBelow, context.self(Reconciliation.RECONCILER));
    silentShards().forEach(shard -> send(rangeOf(shard).owner(), inspect, context));
  }

  private void beginRound() {
    round++;
    states.clear();
  }

  private void endRound(Context context) {
    var heardOf = new HashSet<Start>();
    states.values().forEach(state -> heardOf.addAll(state.rangeStarts()));
    var unrecorded = new ArrayList<UnrecordedSplit>();
    for (State state : states.values()) {
      noteReplacedChild(state);
      unrecordedIn(state, heardOf)
          .ifPresent(
              start -> {
                unrecorded.add(new UnrecordedSplit(state.shard(), start.slot(), start.shard()));
                unrecordedEpochs.putIfAbsent(start.slot(), start.epoch());
              });
    }
    unrecordedSplits = List.copyOf(unrecorded);
    troubled = states.values().stream().filter(this::isTroubled).map(State::shard).toList();
    done = troubled.isEmpty() && watermarkKnown;
    states.values().forEach(it -> forgottenBelow = Math.max(forgottenBelow, it.forgottenBelow()));
    watermarkKnown = true;
    if (states.values().stream().allMatch(this::agreesWithTopology)) {
      orphans.take(states.values(), topology, context);
    } else if (states.values().stream().noneMatch(it -> it.transferring() || holdsOtherSlots(it))) {
      repairOwnership(context);
    }
  }

  /**
   * Of two stale holders of a slot, the one that begins higher is the other's descendant, and has
   * the newer rows. A shard adopts its slots only when nobody else has them. The lowest goes first:
   * its answer may be older than a hand-over, whose rows a higher shard is still to get.
   */
  private void repairOwnership(Context context) {
    Comparator<State> bySlots = Comparator.comparing(it -> rangeOf(it.shard()).first());
    Optional<State> stale = states.values().stream().filter(this::holdsTooMuch).max(bySlots);
    Optional<State> empty = states.values().stream().filter(it -> it.held().isEmpty()).min(bySlots);
    if (stale.isPresent()) {
      int holder = stale.get().shard();
      ShardMap.Range range = topology.rangeOf(stale.get().held().orElseThrow().last());
      int owner = range.owner().shard();
      note(
          new SlotRepair(
              range.slots(), owner, Optional.of(holder), states.get(owner).held().isEmpty()));
      send(rangeOf(holder).owner(), new Reconciliation.HandOver(range), context);
    } else if (empty.isPresent()) {
      ShardMap.Range range = rangeOf(empty.get().shard());
      note(new SlotRepair(range.slots(), range.owner().shard(), Optional.empty(), true));
      send(range.owner(), new Reconciliation.Adopt(range.slots()), context);
    }
  }

  /** A child whose table has survived takes no second copy. One that does lacks its own writes. */
  private void noteReplacedChild(State state) {
    SlotRange slots = rangeOf(state.shard()).slots();
    if (state.inheritedIn() > unrecordedEpochs.getOrDefault(slots.first(), Long.MAX_VALUE)) {
      note(new SlotRepair(slots, state.shard(), Optional.empty(), true));
    }
  }

  private void note(SlotRepair repair) {
    if (repairs.stream()
        .noneMatch(
            it -> it.owner() == repair.owner() && it.staleHolder().equals(repair.staleHolder()))) {
      repairs.add(repair);
    }
  }

  /**
   * The highest comes first, since the directory gives a child all the slots above a split. Another
   * shard's map counts too, or that shard would go on asking a child that no longer exists.
   */
  private Optional<Start> unrecordedIn(State state, Set<Start> heardOf) {
    SlotRange slots = rangeOf(state.shard()).slots();
    Comparator<Start> order =
        Comparator.comparing(Start::slot).thenComparing(Start::epoch).thenComparing(Start::shard);
    return Stream.of(state.splitPoints(), heardOf)
        .flatMap(
            starts -> starts.stream().filter(it -> slots.canSplitAt(it.slot())).max(order).stream())
        .findFirst();
  }

  private boolean isTroubled(State state) {
    return !agreesWithTopology(state) || state.transferring() || state.unresolved() > 0;
  }

  private boolean agreesWithTopology(State state) {
    return state.held().equals(Optional.of(rangeOf(state.shard()).slots()))
        && unrecordedSplits.stream().noneMatch(split -> split.shard() == state.shard());
  }

  /** Its table is that of an earlier shard with its id. No repair may count on it, or empty it. */
  private boolean holdsOtherSlots(State state) {
    return state.held().filter(held -> held.first() != rangeOf(state.shard()).first()).isPresent();
  }

  private boolean holdsTooMuch(State state) {
    return state.held().filter(held -> held.last() > rangeOf(state.shard()).last()).isPresent();
  }

  private List<Integer> silentShards() {
    return topology.ranges().stream()
        .map(range -> range.owner().shard())
        .filter(shard -> !states.containsKey(shard))
        .toList();
  }

  private ShardMap.Range rangeOf(int shard) {
    return topology.rangesOf(shard).getFirst();
  }

  static void send(ShardMap.Owner shard, Reconciliation.Order order, Context context) {
    shard.nodes().forEach(node -> context.send(Reconciliation.at(node, shard.shard()), order));
  }
}
