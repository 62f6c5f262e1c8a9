package dev.piecewise.store.table.checks;

import dev.piecewise.checker.Piece;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.table.Table;
import dev.piecewise.store.table.SnapshotTransfer;
import dev.piecewise.store.table.TableReplica;
import dev.piecewise.store.table.TableSettings;
import java.time.Duration;
import java.util.List;

/** The production table as a piece, with settings so small that short runs save and copy. */
public final class RealTablePieces {
  /** More than a search writes. */
  private static final long AMPLE_BYTES = 4 << 20;

  private static final Duration ANY_TIME = Duration.ofSeconds(1);

  /** A chunk holds a few rows, and a few commands are worth a sync. */
  private static final TableSettings SEVERAL_ROWS =
      new TableSettings(4, 100, ANY_TIME, 50, ANY_TIME, 1, 100, ANY_TIME);

  private RealTablePieces() {}

  /** One row to a chunk, and two tries for each. */
  public static TableSettings tiny(int saveAfterCommands) {
    return tiny(saveAfterCommands, AMPLE_BYTES);
  }

  /** The same, but each row uses up a burst, so copies wait for timers. */
  static TableSettings throttled(long saveAfterCommands) {
    return tiny(saveAfterCommands, 1);
  }

  private static TableSettings tiny(long saveAfterCommands, long burstBytes) {
    return new TableSettings(
        saveAfterCommands, AMPLE_BYTES, ANY_TIME, 1, ANY_TIME, 2, burstBytes, ANY_TIME);
  }

  public static Piece replicas(String name, List<Integer> nodes, TableSettings settings) {
    Piece piece =
        Piece.real("table")
            .bind(TableReplica.blueprint(settings))
            .obeying(TableRules::new)
            .drawnAs(
                draw ->
                    TableReplica.blueprint(
                        draw.mixOf(
                            List.of(
                                settings,
                                throttled(3),
                                SEVERAL_ROWS,
                                TableSettings.production()))));
    for (int node : nodes) {
      piece = piece.start(Table.REPLICA.at(node, name));
    }
    return piece;
  }

  /** Replicas on a log, real or model, with only the table's own interface showing. */
  public static Piece stacked(Piece replicas, Piece log) {
    return replicas.and(log).hide(Log.REPLICA, Log.CLIENT, SnapshotTransfer.PEER);
  }
}
