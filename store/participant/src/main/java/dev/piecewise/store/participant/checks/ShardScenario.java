package dev.piecewise.store.participant.checks;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Faults;
import dev.piecewise.checker.Piece;
import dev.piecewise.machine.Crash;
import dev.piecewise.store.contracts.shard.model.AnyCoordinator;
import dev.piecewise.store.contracts.shard.model.AnyDirectory;
import dev.piecewise.store.contracts.shard.model.ShardModel;
import dev.piecewise.store.contracts.shard.model.ShardPieces;
import dev.piecewise.store.contracts.shard.model.ShardWorkItem;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.participant.ParticipantSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The shards of a check. Each replica has a node to itself, and so have the coordinators. */
record ShardScenario(
    ShardMap map,
    ParticipantSettings settings,
    ShardModel.Aging aging,
    SplitScenario descent,
    boolean instantFetchers) {
  private static final int COORDINATORS_NODE = 99;
  private static final int DIRECTORS_NODE = 98;

  /** As many shards as there are numbers, each with that many replicas. */
  static ShardScenario of(ParticipantSettings participantSettings, int... replicas) {
    var nodes = new ArrayList<List<Integer>>();
    for (int count : replicas) {
      int first = 10 * nodes.size();
      nodes.add(IntStream.range(first, first + count).boxed().toList());
    }
    return new ShardScenario(
        ShardMap.even(nodes),
        participantSettings,
        ShardModel.Aging.NONE,
        SplitScenario.NONE,
        false);
  }

  /** The same while time passes, up to a generation. */
  ShardScenario agingUpTo(int generation) {
    return new ShardScenario(
        map,
        ParticipantPieces.aging(settings),
        new ShardModel.Aging(1, generation),
        descent,
        instantFetchers);
  }

  /**
   * The same while the first shard is split at these slots, into children with so many replicas.
   */
  ShardScenario splitting(AnyDirectory.Habits habits, int replicas, int... cuts) {
    return new ShardScenario(
        map, settings, aging, SplitScenario.of(first(), habits, replicas, cuts), instantFetchers);
  }

  /** See {@link ParticipantPieces#collectingEarly}. */
  ShardScenario collectingEarly() {
    return new ShardScenario(
        map, ParticipantPieces.collectingEarly(settings), aging, descent, instantFetchers);
  }

  /** The same while the first shard is also moved, twice. */
  ShardScenario moving() {
    return new ShardScenario(map, settings, aging, descent.moving(first()), instantFetchers);
  }

  /** The same with {@link InstantFetcher}s. */
  ShardScenario withInstantFetchers() {
    return new ShardScenario(map, settings, aging, descent, true);
  }

  /** The first shard is real, and must refine the model that stands in for the others. */
  Check refinement(String name, List<ShardWorkItem> errands, AnyCoordinator.Habits habits) {
    return refinement(name, drivers(errands, habits), peer -> model(peer, ShardModel.Aging.NONE));
  }

  /**
   * The same beside real shards, which have far fewer states than a model that may ask any time.
   */
  Check refinementBesideReal(
      String name, List<ShardWorkItem> errands, AnyCoordinator.Habits habits) {
    return refinement(name, drivers(errands, habits), this::real);
  }

  /** The same for the last shard, which, unlike the first, forgets only as it is advised. */
  Check refinementOfLast(String name, List<ShardWorkItem> errands, AnyCoordinator.Habits habits) {
    ShardMap.Owner last = map.owners().getLast();
    Stream<Piece> others = map.owners().stream().filter(it -> !it.equals(last)).map(this::real);
    return watched(name)
        .of(real(last))
        .refines(model(last, aging))
        .within(others.reduce(drivers(errands, habits), Piece::and))
        .faults(faults(List.of(last)));
  }

  /** Every shard is real. Progress is checked this way, since it cannot be assumed in a circle. */
  Check allReal(String name, List<ShardWorkItem> errands, AnyCoordinator.Habits habits) {
    return allReal(name, errands, habits, UnaryOperator.identity());
  }

  /** The same, under further monitors. */
  Check allReal(
      String name,
      List<ShardWorkItem> errands,
      AnyCoordinator.Habits habits,
      UnaryOperator<Piece> watch) {
    Piece shards = map.owners().stream().map(this::real).reduce(Piece::and).orElseThrow();
    return driven(name, watch.apply(shards), errands, habits);
  }

  /** The same for a scenario of one shard, whose monitors also see what its replicas hide. */
  Check allRealAndOpen(
      String name,
      List<ShardWorkItem> errands,
      AnyCoordinator.Habits habits,
      UnaryOperator<Piece> watch) {
    Piece shard = ParticipantPieces.openLineage(recipeOf(first()), settings, instantFetchers);
    return driven(name, watch.apply(shard), errands, habits);
  }

  private Check driven(
      String name, Piece shards, List<ShardWorkItem> errands, AnyCoordinator.Habits habits) {
    return watched(name)
        .of(ShardPieces.promising(shards, ShardWorkloads.OPENING))
        .within(drivers(errands, habits))
        .faults(faults(map.owners().stream().flatMap(it -> lineageOf(it).stream()).toList()));
  }

  private Check refinement(String name, Piece drivers, Function<ShardMap.Owner, Piece> peer) {
    return watched(name)
        .of(real(first()))
        .refines(model(first(), aging))
        .within(map.owners().stream().skip(1).map(peer).reduce(drivers, Piece::and))
        .faults(faults(lineageOf(first())));
  }

  private Check watched(String name) {
    Check check =
        Check.named(name).invariant("nobody waits for nothing", ShardStates::nobodyWaitsForNothing);
    var ownershipStates = new OwnershipStates(map);
    return descent.changes().isEmpty()
        ? check
        : check
            .invariant("each slot has one owner", ownershipStates::oneOwnerEach)
            .invariant("nothing is left behind", ownershipStates::nothingIsLeftBehind)
            .invariant("each shard knows how many keys it has", ownershipStates::keysAreCounted)
            .invariant(
                "a split that is off stays off", ownershipStates::noChildOwnsWhatWasCalledOff)
            .invariant("no late order undoes a move", descent::noMoveIsUndone);
  }

  private Piece model(ShardMap.Owner founder, ShardModel.Aging time) {
    return ShardPieces.model(
        new ShardPieces.Recipe(
            map, founder.shard(), childrenOf(founder), ShardWorkloads.OPENING, time, true));
  }

  private Piece real(ShardMap.Owner founder) {
    return ParticipantPieces.lineage(recipeOf(founder), settings, instantFetchers);
  }

  private ShardPieces.Recipe recipeOf(ShardMap.Owner founder) {
    return new ShardPieces.Recipe(
        map, founder.shard(), childrenOf(founder), ShardWorkloads.OPENING, aging);
  }

  private Piece drivers(List<ShardWorkItem> errands, AnyCoordinator.Habits habits) {
    Piece coordinators = ShardPieces.anyCoordinator(COORDINATORS_NODE, map, errands, habits);
    return descent.changes().isEmpty()
        ? coordinators
        : coordinators.and(
            ShardPieces.anyDirector(
                DIRECTORS_NODE, map, descent.changes(), descent.habits(), List.of()));
  }

  private ShardMap.Owner first() {
    return map.owners().getFirst();
  }

  private List<ShardMap.Owner> childrenOf(ShardMap.Owner founder) {
    return founder.equals(first()) ? descent.children() : List.of();
  }

  private List<ShardMap.Owner> lineageOf(ShardMap.Owner founder) {
    return Stream.concat(Stream.of(founder), childrenOf(founder).stream()).toList();
  }

  private static Faults faults(List<ShardMap.Owner> shards) {
    return Faults.lossy()
        .crashing(Crash.INTACT_DISK, Crash.EMPTY_DISK, Crash.OLDER_DISK)
        .onNodes(shards.stream().flatMap(it -> it.nodes().stream()).toArray(Integer[]::new));
  }
}
