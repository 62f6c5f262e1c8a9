package dev.piecewise.store.participant.checks;

import dev.piecewise.checker.Piece;
import dev.piecewise.checker.rules.Draw;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.backup.Backup;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.shard.Reconciliation;
import dev.piecewise.store.contracts.shard.RecoveryPointCheck;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.model.ShardPieces;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.contracts.table.Table;
import dev.piecewise.store.contracts.table.model.TableContents;
import dev.piecewise.store.contracts.table.model.TablePieces;
import dev.piecewise.store.participant.ClockPoll;
import dev.piecewise.store.participant.Participant;
import dev.piecewise.store.participant.ParticipantSettings;
import dev.piecewise.store.participant.RecoveryPointFetcher;
import dev.piecewise.store.participant.SplitTransfer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;

/** The real participant as a piece, with settings small enough for a search to run into. */
public final class ParticipantPieces {
  /** Searches fire timers at any time. Once faults stop, this is in scale with the log's. */
  private static final Duration ANY = Duration.ofMillis(250);

  /** So a value of two letters is a large one. */
  private static final int INLINE_BYTES = 1;

  static final int GENERATIONS_KEPT = 1;

  /** Votes are collected one by one only once forgetting is later than it is without faults. */
  private static final ParticipantSettings.Upkeep UPKEEP =
      new ParticipantSettings.Upkeep(ANY, 3, 2);

  /** The fewest states: no limit is met, and no advice is given unasked. */
  public static final ParticipantSettings PLAIN = plain(64);

  /** A handful of requests meets every limit. */
  public static final ParticipantSettings TIGHT =
      new ParticipantSettings(
          new ParticipantSettings.Limits(8, 1 << 20, 2, 200, 1, 1, INLINE_BYTES, 1),
          new ParticipantSettings.Patience(ANY, 2, 2, 6, 2),
          new ParticipantSettings.Copying(2, 200, 400, 1, Duration.ZERO, ANY),
          ANY,
          Optional.empty(),
          UPKEEP);

  /** A copy takes several pages, but slots can be given up with any amount of work in hand. */
  public static final ParticipantSettings ROOMY =
      new ParticipantSettings(
          PLAIN.limits(),
          TIGHT.patience(),
          new ParticipantSettings.Copying(3, 1 << 20, 1 << 20, 1, Duration.ZERO, ANY),
          ANY,
          Optional.empty(),
          UPKEEP);

  /** A few values use up its memory, and a copy pauses between pages. */
  static final ParticipantSettings FRUGAL =
      new ParticipantSettings(
          new ParticipantSettings.Limits(8, 150, 2, 200, 1, 1, INLINE_BYTES, 1 << 20),
          TIGHT.patience(),
          new ParticipantSettings.Copying(2, 200, 400, 1, ANY, ANY),
          ANY,
          Optional.empty(),
          UPKEEP);

  /** Nothing is off: ids age, votes are collected early, clients are advised, and copies pause. */
  public static final ParticipantSettings COMPLETE =
      aging(
          collectingEarly(
              new ParticipantSettings(
                  TIGHT.limits(),
                  TIGHT.patience(),
                  FRUGAL.copying(),
                  ANY,
                  Optional.empty(),
                  UPKEEP)));

  private ParticipantPieces() {}

  /** Plain settings with room for only so many requests. */
  public static ParticipantSettings plain(int requests) {
    return new ParticipantSettings(
        new ParticipantSettings.Limits(requests, 1 << 20, 64, 1 << 20, 1, 0, INLINE_BYTES, 1 << 20),
        new ParticipantSettings.Patience(ANY, 1, 1, 2, 4),
        new ParticipantSettings.Copying(64, 1 << 20, 1 << 20, 1, Duration.ZERO, ANY),
        ANY,
        Optional.empty(),
        UPKEEP);
  }

  /** The same settings, with ids and deleted keys kept for one generation. */
  public static ParticipantSettings aging(ParticipantSettings participantSettings) {
    return new ParticipantSettings(
        participantSettings.limits(),
        participantSettings.patience(),
        participantSettings.copying(),
        participantSettings.forgettingPeriod(),
        Optional.of(new ParticipantSettings.Retention(ANY, GENERATIONS_KEPT, ANY)),
        participantSettings.upkeep());
  }

  /**
   * The same settings, with timers of two steps, and partial collection as soon as forgetting
   * stalls.
   */
  public static ParticipantSettings collectingEarly(ParticipantSettings participantSettings) {
    return new ParticipantSettings(
        participantSettings.limits(),
        participantSettings.patience(),
        participantSettings.copying(),
        participantSettings.forgettingPeriod(),
        participantSettings.retention(),
        new ParticipantSettings.Upkeep(ANY.dividedBy(2), 1, 1));
  }

  /** A shard's participants, one on each of its nodes. They need a table of the shard's name. */
  public static Piece real(ShardMap map, int shard, ParticipantSettings participantSettings) {
    return real(map, map.rangesOf(shard).getFirst().owner(), participantSettings);
  }

  /** The same for a shard that need not be in the founding map. */
  public static Piece real(
      ShardMap founding, ShardMap.Owner shard, ParticipantSettings participantSettings) {
    return reconciled(founding, shard, participantSettings)
        .hide(Reconciliation.SHARD, Backup.SHARD);
  }

  /**
   * The same, with the interfaces that only reconciliations and backups use. A node's shards share
   * a fetcher. Here each has its own, so that it is a piece by itself.
   */
  public static Piece reconciled(
      ShardMap founding, ShardMap.Owner shard, ParticipantSettings participantSettings) {
    return started(founding, shard, participantSettings).and(fetchers(shard.nodes(), shard.name()));
  }

  private static Piece started(
      ShardMap founding, ShardMap.Owner shard, ParticipantSettings participantSettings) {
    Piece piece = unstarted(founding, participantSettings, shard.name());
    for (int node : shard.nodes()) {
      piece = piece.start(Shard.at(node, shard.shard()));
    }
    return piece;
  }

  /** The participants of any shard. None is started. */
  public static Piece unstarted(
      ShardMap founding, ParticipantSettings participantSettings, String fetcher) {
    return Piece.real("participant")
        .bind(Participant.blueprint(founding, participantSettings, fetcher))
        .obeying(ParticipantRules::new)
        .drawnAs(
            draw -> Participant.blueprint(founding, drawn(draw, participantSettings), fetcher));
  }

  private static ParticipantSettings drawn(Draw draw, ParticipantSettings declared) {
    return draw.mixOf(
        List.of(
            declared, PLAIN, TIGHT, FRUGAL, ParticipantSettings.production(Duration.ofHours(1))));
  }

  public static Piece fetchers(List<Integer> nodes, String name) {
    return Piece.real("recovery point fetcher")
        .bind(RecoveryPointFetcher.blueprint())
        .start(fetchersAt(nodes, name));
  }

  /** Only for a check in which no disk is damaged. */
  public static Piece instantFetchers(List<Integer> nodes, String name) {
    return Piece.model("instant fetcher")
        .bind(_ -> new InstantFetcher(), RecoveryPointCheck.FETCHER)
        .start(fetchersAt(nodes, name));
  }

  private static Ref<?>[] fetchersAt(List<Integer> nodes, String name) {
    return nodes.stream()
        .map(node -> RecoveryPointCheck.FETCHER.at(node, name))
        .toArray(Ref<?>[]::new);
  }

  /** A founding shard and its descendants, each on a model of its table. */
  public static Piece lineage(ShardPieces.Recipe recipe, ParticipantSettings participantSettings) {
    return lineage(recipe, participantSettings, false);
  }

  static Piece lineage(
      ShardPieces.Recipe recipe, ParticipantSettings participantSettings, boolean instantFetchers) {
    return openLineage(recipe, participantSettings, instantFetchers)
        .hide(Table.REPLICA, Table.CLIENT, SplitTransfer.PEER, ClockPoll.REPLICA);
  }

  /** With nothing hidden, for a monitor of what the replicas tell each other. */
  static Piece openLineage(
      ShardPieces.Recipe recipe, ParticipantSettings participantSettings, boolean instantFetchers) {
    ShardMap map = recipe.map();
    ShardMap.Range founder = map.rangesOf(recipe.shard()).getFirst();
    var cells = new TreeMap<>(recipe.cells());
    cells.keySet().removeIf(key -> !founder.slots().contains(Slots.of(key)));
    Piece lineage =
        onTable(
            map,
            founder.owner(),
            participantSettings,
            TableContents.of(Participant.rowsOf(cells)),
            instantFetchers);
    for (ShardMap.Owner child : recipe.descendants()) {
      lineage =
          lineage.and(
              onTable(map, child, participantSettings, TableContents.EMPTY, instantFetchers));
    }
    return lineage;
  }

  /** What a model stands for: participants on a model of their table, with the same keys. */
  static Piece standingFor(ShardPieces.Recipe model) {
    return lineage(model, model.aging().lastGeneration() > 0 ? aging(PLAIN) : PLAIN);
  }

  private static Piece onTable(
      ShardMap map,
      ShardMap.Owner shard,
      ParticipantSettings participantSettings,
      TableContents rows,
      boolean instantFetchers) {
    return started(map, shard, participantSettings)
        .hide(Reconciliation.SHARD, Backup.SHARD)
        .and(
            instantFetchers
                ? instantFetchers(shard.nodes(), shard.name())
                : fetchers(shard.nodes(), shard.name()))
        .and(TablePieces.model(shard.name(), shard.nodes(), rows));
  }
}
