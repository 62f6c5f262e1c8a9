package dev.piecewise.store.coordinator.checks;

import dev.piecewise.checker.Piece;
import dev.piecewise.checker.rules.Draw;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.shard.PeerShard;
import dev.piecewise.store.contracts.shard.RecoveryPointCheck;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.model.ShardPieces;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.contracts.store.Store;
import dev.piecewise.store.contracts.store.model.StoreModel;
import dev.piecewise.store.coordinator.Coordinator;
import dev.piecewise.store.coordinator.CoordinatorSettings;
import dev.piecewise.store.coordinator.Forwarding;
import java.time.Duration;
import java.util.List;

/** Real coordinators as a piece, with waits so short that a search sees the end of each. */
public final class CoordinatorPieces {
  /** Searches ignore it. Once faults stop it must be in scale with the log's timers. */
  private static final Duration TICK = Duration.ofMillis(250);

  static final Duration RETENTION = StoreModel.RETENTION;

  /** Withdraws at the first tick, and is in doubt at the second. */
  public static final CoordinatorSettings HASTY =
      new CoordinatorSettings(
          TICK, CoordinatorSettings.Admission.of(2), 0, 1, 1, 1, 1, 1, 9, RETENTION);

  /** The same, but it retries one conflict. */
  static final CoordinatorSettings RETRYING =
      new CoordinatorSettings(
          TICK, CoordinatorSettings.Admission.of(2), 1, 1, 1, 1, 1, 1, 9, RETENTION);

  /** Probes and resends before it withdraws, and retries conflicts both at once and later. */
  public static final CoordinatorSettings PATIENT =
      new CoordinatorSettings(
          TICK, CoordinatorSettings.Admission.of(4), 2, 1, 1, 3, 5, 2, 9, RETENTION);

  /** The same, and nothing is off: copies are looked up first, and their clients shed. */
  public static final CoordinatorSettings COMPLETE =
      new CoordinatorSettings(
          TICK,
          new CoordinatorSettings.Admission(
              4, 8, 2, 4, 1, 1 << 20, new CoordinatorSettings.Shedding(1, 1, 1, 2, 2, 2)),
          2,
          1,
          1,
          3,
          5,
          2,
          9,
          RETENTION);

  /** Patient, with windows of one request, and soon refuses. */
  static final CoordinatorSettings CROWDED =
      new CoordinatorSettings(
          Duration.ofMillis(1),
          new CoordinatorSettings.Admission(
              2, 4, 1, 1, 0, 1 << 20, new CoordinatorSettings.Shedding(1, 0, 1, 1, 2, 2)),
          2,
          1,
          1,
          3,
          5,
          2,
          9,
          RETENTION);

  /** The same with so little room that a client with four requests is shed. */
  static final CoordinatorSettings SHEDDING =
      new CoordinatorSettings(
          Duration.ofMillis(1),
          new CoordinatorSettings.Admission(
              1, 2, 1, 1, 0, 1 << 20, new CoordinatorSettings.Shedding(1, 0, 1, 1, 4, 2)),
          2,
          1,
          1,
          3,
          5,
          2,
          9,
          RETENTION);

  /** Hasty, with one request under way and room for one to wait. */
  static final CoordinatorSettings QUEUEING =
      new CoordinatorSettings(
          TICK,
          new CoordinatorSettings.Admission(
              1, 1, 1, 1, 0, 1 << 20, CoordinatorSettings.Shedding.NEVER),
          0,
          1,
          1,
          1,
          1,
          1,
          9,
          RETENTION);

  /** The same, but a client that finds no room is shed. */
  static final CoordinatorSettings QUEUEING_AND_SHEDDING =
      new CoordinatorSettings(
          TICK,
          new CoordinatorSettings.Admission(
              1, 1, 1, 1, 0, 1 << 20, new CoordinatorSettings.Shedding(1, 0, 1, 1, 2, 2)),
          0,
          1,
          1,
          1,
          1,
          1,
          9,
          RETENTION);

  /** Has room for all that a check asks, and retries every conflict at once. */
  public static final CoordinatorSettings EAGER =
      new CoordinatorSettings(
          TICK, CoordinatorSettings.Admission.of(64), 1_000, 1, 1, 3, 5, 2, 2, RETENTION);

  private CoordinatorPieces() {}

  public static Piece real(
      List<Ref<Store.Request>> addresses, ShardMap map, CoordinatorSettings coordinatorSettings) {
    return withDepartures(addresses, map, coordinatorSettings)
        .hide(Store.DEPARTURES, Store.DEADLINES);
  }

  static Piece withDepartures(
      List<Ref<Store.Request>> addresses, ShardMap map, CoordinatorSettings coordinatorSettings) {
    return whole(addresses, map, coordinatorSettings).hide(Forwarding.COORDINATOR);
  }

  public static Piece anyAdviser() {
    return AnyAdviser.piece(List.of());
  }

  static Piece advised(
      List<Ref<Store.Request>> addresses,
      ShardMap map,
      CoordinatorSettings coordinatorSettings,
      List<AnyAdviser.Advice> advice) {
    return whole(addresses, map, coordinatorSettings)
        .and(AnyAdviser.piece(advice))
        .hide(Store.DEPARTURES, Store.DEADLINES, Forwarding.COORDINATOR, AnyAdviser.ADVISER);
  }

  private static Piece whole(
      List<Ref<Store.Request>> addresses, ShardMap map, CoordinatorSettings coordinatorSettings) {
    return Piece.real("coordinator")
        .bind(Coordinator.blueprint(map, coordinatorSettings))
        .obeying(CoordinatorRules::new)
        .drawnAs(draw -> Coordinator.blueprint(map, drawn(draw, coordinatorSettings)))
        .start(addresses.toArray(Ref<?>[]::new));
  }

  private static CoordinatorSettings drawn(Draw draw, CoordinatorSettings declared) {
    return draw.mixOf(List.of(declared, HASTY, PATIENT, CoordinatorSettings.production()));
  }

  /** What a model stands for: coordinators on models of two shards, with the same keys. */
  static Piece standingFor(StoreModel model, List<Ref<?>> addresses) {
    ShardMap map = ShardMap.even(List.of(List.of(100, 101, 102), List.of(103, 104, 105)));
    return real(addresses.stream().map(it -> it.as(Store.COORDINATOR)).toList(), map, HASTY)
        .and(ShardPieces.models(map, model.cells()))
        .hide(
            Shard.REPLICA,
            Shard.CLIENT,
            PeerShard.SHARD,
            RecoveryPointCheck.SHARD,
            RecoveryPointCheck.FETCHER,
            Store.MAP_READER);
  }
}
