package dev.piecewise.store.participant.checks;

import dev.piecewise.checker.Piece;
import dev.piecewise.machine.Interface;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.shard.Reconciliation;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Vouching;
import dev.piecewise.store.contracts.shard.model.Shards;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.contracts.table.Table;
import dev.piecewise.store.contracts.table.model.Contents;
import dev.piecewise.store.contracts.table.model.Tables;
import dev.piecewise.store.participant.ClockPoll;
import dev.piecewise.store.participant.Handover;
import dev.piecewise.store.participant.Participant;
import dev.piecewise.store.participant.Relay;
import dev.piecewise.store.participant.Settings;
import java.time.Duration;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;

/** The real participant as a piece, with settings small enough for a search to run into. */
public final class Participants {
  /** Searches fire timers at any time. Once faults stop, this is in scale with the log's. */
  private static final Duration ANY = Duration.ofMillis(250);

  /** So a value of two letters is a large one. */
  private static final int INLINE_BYTES = 1;

  static final int GENERATIONS_KEPT = 1;

  /** The fewest states: no limit is met, and no advice is given unasked. */
  public static final Settings PLAIN = plain(64);

  /** A handful of requests meets every limit. */
  public static final Settings TIGHT =
      new Settings(
          new Settings.Limits(8, 1 << 20, 2, 200, 1, 1, INLINE_BYTES, 1),
          new Settings.Patience(ANY, 2, 2, 6),
          new Settings.Copying(2, 200, 400, 1, Duration.ZERO, ANY),
          ANY,
          Optional.empty());

  /** A copy takes several pages, but slots can be given up with any amount of work in hand. */
  public static final Settings ROOMY =
      new Settings(
          PLAIN.limits(),
          TIGHT.patience(),
          new Settings.Copying(3, 1 << 20, 1 << 20, 1, Duration.ZERO, ANY),
          ANY,
          Optional.empty());

  /** A few values use up its memory, and a copy pauses between pages. */
  static final Settings FRUGAL =
      new Settings(
          new Settings.Limits(8, 150, 2, 200, 1, 1, INLINE_BYTES, 1 << 20),
          TIGHT.patience(),
          new Settings.Copying(2, 200, 400, 1, ANY, ANY),
          ANY,
          Optional.empty());

  private Participants() {}

  /** Plain settings with room for only so many requests. */
  public static Settings plain(int requests) {
    return new Settings(
        new Settings.Limits(requests, 1 << 20, 64, 1 << 20, 1, 0, INLINE_BYTES, 1 << 20),
        new Settings.Patience(ANY, 1, 1, 2),
        new Settings.Copying(64, 1 << 20, 1 << 20, 1, Duration.ZERO, ANY),
        ANY,
        Optional.empty());
  }

  /** The same settings, with ids and deleted keys kept for one generation. */
  public static Settings aging(Settings settings) {
    return new Settings(
        settings.limits(),
        settings.patience(),
        settings.copying(),
        settings.forgettingPeriod(),
        Optional.of(new Settings.Retention(ANY, GENERATIONS_KEPT, ANY)),
        settings.upkeep());
  }

  /** The same settings, with timers of two steps, and thinning as soon as forgetting stalls. */
  static Settings withUpkeep(Settings settings) {
    return new Settings(
        settings.limits(),
        settings.patience(),
        settings.copying(),
        settings.forgettingPeriod(),
        settings.retention(),
        Optional.of(new Settings.Upkeep(ANY.dividedBy(2), 1)));
  }

  /** A shard's participants, one on each of its nodes. They need a table of the shard's name. */
  public static Piece real(ShardMap map, int shard, Settings settings) {
    return real(map, map.rangesOf(shard).getFirst().owner(), settings);
  }

  /** The same for a shard that need not be in the founding map. */
  public static Piece real(ShardMap founding, ShardMap.Owner shard, Settings settings) {
    return real(founding, shard, settings, face -> !face.equals(Reconciliation.SHARD));
  }

  /** The same, with the interface that only an operator's reconciliation uses. */
  static Piece reconciled(ShardMap founding, ShardMap.Owner shard, Settings settings) {
    return real(founding, shard, settings, _ -> true);
  }

  /** The models of a table cite nothing, so there is nothing to vouch for. */
  private static Piece real(
      ShardMap founding, ShardMap.Owner shard, Settings settings, Predicate<Interface<?>> served) {
    Interface<?>[] faces =
        Participant.INTERFACES.stream()
            .filter(served.and(face -> !face.equals(Vouching.SHARD)))
            .toArray(Interface<?>[]::new);
    Piece piece =
        Piece.real("participant")
            .bind(_ -> new Participant(founding, shard.shard(), settings), faces);
    for (int node : shard.nodes()) {
      piece = piece.start(Shard.at(node, shard.shard()));
    }
    return piece;
  }

  /** A founding shard and its descendants, each on a model of its table. */
  public static Piece lineage(Shards.Recipe recipe, Settings settings) {
    ShardMap map = recipe.map();
    ShardMap.Range founder = map.rangesOf(recipe.shard()).getFirst();
    var cells = new TreeMap<>(recipe.cells());
    cells.keySet().removeIf(key -> !founder.slots().contains(Slots.of(key)));
    Piece lineage = onTable(map, founder.owner(), settings, Contents.of(Participant.rowsOf(cells)));
    for (ShardMap.Owner child : recipe.descendants()) {
      lineage = lineage.and(onTable(map, child, settings, Contents.EMPTY));
    }
    return lineage.hide(
        Table.REPLICA, Table.CLIENT, Handover.PEER, ClockPoll.REPLICA, Relay.REPLICA);
  }

  /** What a model stands for: participants on a model of their table, with the same keys. */
  static Piece standingFor(Shards.Recipe model) {
    return lineage(model, model.aging().lastGeneration() > 0 ? aging(PLAIN) : PLAIN);
  }

  private static Piece onTable(
      ShardMap map, ShardMap.Owner shard, Settings settings, Contents rows) {
    return real(map, shard, settings).and(Tables.model(shard.name(), shard.nodes(), rows));
  }
}
