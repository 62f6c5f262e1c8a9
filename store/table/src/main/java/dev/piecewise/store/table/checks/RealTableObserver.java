package dev.piecewise.store.table.checks;

import dev.piecewise.checker.Event;
import dev.piecewise.checker.ModelImplementation;
import dev.piecewise.checker.Piece;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Machine;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.log.model.LogPieces;
import dev.piecewise.store.contracts.table.Table;
import dev.piecewise.store.contracts.table.model.TableContents;
import dev.piecewise.store.contracts.table.model.TableModel;
import dev.piecewise.store.table.SnapshotTransfer;
import dev.piecewise.store.table.StoredTable;
import dev.piecewise.store.table.TableBatch;
import dev.piecewise.store.table.TableReplica;
import dev.piecewise.store.table.TableSettings;
import java.util.List;

/** Watches real replicas that were put back for a {@link TableModel}. */
final class RealTableObserver implements ModelImplementation.Portrait {
  static final ModelImplementation COUNTERPART =
      ModelImplementation.of(TableModel.class, RealTableObserver::onALogModel);

  /** The model's clients cannot see saves or copies, which would only lengthen the way. */
  private static final TableSettings SETTINGS = RealTablePieces.tiny(Integer.MAX_VALUE);

  private final String name;
  private final List<Integer> nodes;
  private TableContents tableContents;
  private long position;

  private RealTableObserver(TableModel model) {
    name = model.name();
    nodes = model.nodes();
    tableContents = model.committed();
  }

  private static Piece onALogModel(TableModel model) {
    TableContents opening = model.committed();
    List<Integer> nodes = model.nodes();
    Piece replicas =
        Piece.real("table")
            .bind(
                _ -> new Opened(opening, nodes), Table.REPLICA, Log.CLIENT, SnapshotTransfer.PEER);
    for (int node : nodes) {
      replicas = replicas.start(Table.REPLICA.at(node, model.name()));
    }
    return RealTablePieces.stacked(
        replicas.watchedBy("the table as its model", () -> new RealTableObserver(model)),
        LogPieces.model(model.name(), model.nodes()));
  }

  @Override
  public void observe(Event event) {
    if (event instanceof Event.Delivered(_, Log.Apply(long next, TableBatch tableBatch))
        && next == position + 1) {
      tableContents = tableContents.after(tableBatch.changes());
      position = next;
    }
  }

  @Override
  public TableModel asModel() {
    return new TableModel(name, nodes, tableContents);
  }

  /**
   * A real replica of a table that holds some rows at position 0, even on an emptied disk.
   *
   * <p>The model grants any members, and stays on its own nodes. No client runs anywhere else, so
   * when other nodes are asked for, the real table makes a change to the nodes that it has.
   */
  private static final class Opened implements Machine<Object> {
    private final TableContents opening;
    private final TableReplica replica = new TableReplica(SETTINGS);
    private final List<Integer> nodes;

    /** The latest request for members, if it names other nodes and has no answer. Or null. */
    private Table.ChangeMembers elsewhere;

    Opened(TableContents opening, List<Integer> nodes) {
      this.opening = opening;
      this.nodes = nodes;
    }

    @Override
    public void start(Context context) {
      if (context.disk().get(StoredTable.POSITION_KEY) == null && !opening.rows().isEmpty()) {
        context
            .disk()
            .write(opening.rows().stream().map(it -> new Disk.Put(it.key(), it.value())).toList());
      }
      replica.start(context);
    }

    @Override
    public void receive(Object message, Context context) {
      switch (message) {
        case Table.ChangeMembers change -> {
          elsewhere = nodes.containsAll(change.members()) ? null : change;
          replica.receive(
              elsewhere == null
                  ? change
                  : new Table.ChangeMembers(change.leadership(), nodes, change.epoch()),
              context);
        }
        case Log.MembersChanged(long leadership, _, long epoch)
            when elsewhere != null
                && elsewhere.leadership() == leadership
                && elsewhere.epoch() == epoch -> {
          context.send(
              context.self(Table.CLIENT),
              new Table.MembersChanged(leadership, elsewhere.members(), epoch));
          elsewhere = null;
        }
        default -> replica.receive(message, context);
      }
    }

    @Override
    public void remind(Object reminder, Context context) {
      replica.remind(reminder, context);
    }
  }
}
