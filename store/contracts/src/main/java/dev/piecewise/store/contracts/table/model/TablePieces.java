package dev.piecewise.store.contracts.table.model;

import dev.piecewise.checker.Piece;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.table.Table;
import java.util.List;

/** The pieces that checks of tables, and of their clients, are put together from. */
public final class TablePieces {
  private TablePieces() {}

  /** Stands in for the table of this name, with a replica on each of the nodes. */
  public static Piece model(String name, List<Integer> nodes, TableContents initial) {
    return Piece.model("table model")
        .share(() -> new TableModel(name, nodes, initial), addresses(Table.REPLICA, name, nodes));
  }

  /** Stands in for that table's clients. */
  public static Piece anyClient(String name, List<Integer> nodes, AnyTableClient.Demand demand) {
    return Piece.model("any table client")
        .share(() -> new AnyTableClient(name, nodes, demand), addresses(Table.CLIENT, name, nodes));
  }

  /** One table, real or model, held to its promises. */
  public static Piece promising(Piece table, TableContents initial) {
    return table
        .watchedBy("one leadership at a time", SingleLeaderMonitor::new)
        .watchedBy("no lost writes", () -> new NoLostWriteMonitor(initial));
  }

  private static <M> List<Ref<M>> addresses(Interface<M> face, String name, List<Integer> nodes) {
    return nodes.stream().map(node -> face.at(node, name)).toList();
  }
}
