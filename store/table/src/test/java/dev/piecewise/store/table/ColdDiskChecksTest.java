package dev.piecewise.store.table;

import static dev.piecewise.machine.Crash.EMPTY_DISK;
import static dev.piecewise.machine.Crash.INTACT_DISK;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Faults;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.Suite;
import dev.piecewise.checker.View;
import dev.piecewise.checker.junit.CheckTests;
import dev.piecewise.machine.Blueprint;
import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.log.model.LogModel;
import dev.piecewise.store.contracts.log.model.LogPieces;
import dev.piecewise.store.contracts.table.Table;
import dev.piecewise.store.contracts.table.model.AnyTableClient.Demand;
import dev.piecewise.store.contracts.table.model.TableContents;
import dev.piecewise.store.contracts.table.model.TablePieces;
import dev.piecewise.store.table.checks.RealTablePieces;
import dev.piecewise.store.table.checks.TableStates;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

class ColdDiskChecksTest {
  @TestFactory
  Stream<DynamicTest> tablesWithColdReadsStillRefineTheirModel() {
    return CheckTests.of(new ColdDiskChecks());
  }

  public static final class ColdDiskChecks implements Suite {
    private static final String NAME = "0";
    private static final List<Integer> NODES = List.of(0, 1);

    @Override
    public List<Check> checks() {
      var blueprint =
          new Blueprint(TableReplica.INTERFACES, _ -> new ColdDiskReplica(RealTablePieces.tiny(2)));
      Piece replicas =
          Piece.real("table")
              .bind(blueprint)
              .start(Table.REPLICA.at(0, NAME))
              .start(Table.REPLICA.at(1, NAME));
      var demand = new Demand(List.of(Bytes.of("a"), Bytes.of("b")), 4, 8, 2, 0, false);
      var writes = new Demand(List.of(Bytes.of("a"), Bytes.of("b")), 10, 0, 0, 0, false);
      Piece tables = RealTablePieces.stacked(replicas, LogPieces.model(NAME, NODES));
      return List.of(
          Check.named("table.refines.cold-reads")
              .of(tables)
              .within(TablePieces.anyClient(NAME, NODES, demand))
              .faults(Faults.lossy().crashing(INTACT_DISK))
              .refines(TablePieces.model(NAME, NODES, TableContents.EMPTY))
              .reachesMark("cold read")
              .search(Search.deep(Bounds.standard().crashes(2).mishaps(6), 500, 200)),
          Check.named("table.safety.background-copies")
              .of(tables)
              .within(TablePieces.anyClient(NAME, NODES, writes))
              .faults(Faults.lossy().crashing(INTACT_DISK, EMPTY_DISK))
              .invariant("no row is behind its table's position", TableStates::noRowIsBehind)
              .invariant("a table is exact, or can undo its copy", TableStates::noneIsTorn)
              .reachesMark(
                  "read in the background", "table copy waits for its disk", "table copied")
              .patience(10_000)
              .finishes("every replica has saved the whole log", ColdDiskChecks::allAreSaved)
              .search(
                  Search.deep(Bounds.standard().crashes(3).damagedDisks(2).mishaps(6), 800, 300)));
    }

    private static boolean allAreSaved(View view) {
      LogModel log = view.only(LogModel.class);
      return log.isSettled()
          && view.all(ColdDiskReplica.class).stream()
              .allMatch(table -> table.saved() == log.committed().size());
    }
  }
}
