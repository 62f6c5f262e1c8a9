package dev.piecewise.store.table.checks;

import static dev.piecewise.machine.Crash.EMPTY_DISK;
import static dev.piecewise.machine.Crash.INTACT_DISK;
import static dev.piecewise.machine.Crash.OLDER_DISK;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Faults;
import dev.piecewise.checker.ModelImplementation;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.Suite;
import dev.piecewise.checker.View;
import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.log.model.LogModel;
import dev.piecewise.store.contracts.log.model.LogPieces;
import dev.piecewise.store.contracts.table.model.AnyTableClient;
import dev.piecewise.store.contracts.table.model.AnyTableClient.Demand;
import dev.piecewise.store.contracts.table.model.TableContents;
import dev.piecewise.store.contracts.table.model.TablePieces;
import dev.piecewise.store.table.TableSettings;
import java.util.List;

/**
 * Real tables on the log's model, asked anything. The log's model survives any damage, so here
 * every disk may be emptied or rolled back, not just one.
 */
public final class TableChecks implements Suite {
  private static final String NAME = "0";
  private static final List<Integer> TWO = List.of(0, 1);
  private static final List<Integer> THREE = List.of(0, 1, 2);
  private static final List<Bytes> ONE_KEY = List.of(Bytes.of("a"));
  private static final List<Bytes> TWO_KEYS = List.of(Bytes.of("a"), Bytes.of("b"));
  private static final List<Bytes> THREE_KEYS =
      List.of(Bytes.of("a"), Bytes.of("b"), Bytes.of("c"));
  private static final Demand TWO_WRITES = new Demand(TWO_KEYS, 2, 0, 0, 0, false);
  private static final Demand BUSY = new Demand(THREE_KEYS, 10, 10, 4, 2, true);

  /** So many commands between syncs that there are none. */
  private static final int NEVER = Integer.MAX_VALUE;

  private static final Faults FAULTS = Faults.lossy().crashing(INTACT_DISK, EMPTY_DISK, OLDER_DISK);
  private static final Bounds SMALL = Bounds.standard().mishaps(1).timers(0).inFlight(1).queued(2);
  private static final Bounds LARGE =
      Bounds.standard().crashes(4).damagedDisks(3).duplicates(40).mishaps(12);

  @Override
  public List<Check> checks() {
    return List.of(
        refinement("table.refines.leaders", THREE, new Demand(ONE_KEY, 1, 1, 1, 0, false), NEVER)
            .reaches("two clients lead", TableChecks::twoClientsLead)
            .search(Search.exhaustive(SMALL)),
        refinement("table.refines.crash", THREE, new Demand(ONE_KEY, 2, 1, 0, 0, false), NEVER)
            .reaches("another leads after a crash", TableChecks::anotherLeadsAfterACrash)
            .search(Search.exhaustive(SMALL.mishaps(0).crashes(1).damagedDisks(1))),
        refinement("table.refines.copies", TWO, new Demand(TWO_KEYS, 2, 1, 0, 0, false), 1)
            .reaches("a row is ahead of its table", TableStates::aRowIsAhead)
            .reachesMark("table copied")
            .search(Search.exhaustive(SMALL)),
        refinement("table.refines.deep", THREE, new Demand(TWO_KEYS, 5, 8, 3, 2, true), 1)
            .reaches("three crashes", view -> view.crashes() >= 3)
            .reachesMark("table copied", "table copy given up")
            .drawingSettings()
            .search(Search.deep(LARGE, 1_500, 250)),
        safety("table.safety.crashed-copies", TWO, TWO_WRITES, 2)
            .reachesMark("table copied")
            .search(Search.exhaustive(SMALL.crashes(1).damagedDisks(1))),
        safety("table.safety.late-chunks", TWO, TWO_WRITES, 2)
            .reachesMark("table copied", "table copy given up")
            .search(Search.exhaustive(SMALL.duplicates(1).timers(2).inFlight(2))),
        safety("table.safety.two-copies", TWO, new Demand(ONE_KEY, 2, 0, 0, 0, false), 1)
            .reachesMark("table copied")
            .search(Search.exhaustive(SMALL.mishaps(2).duplicates(1).timers(1).inFlight(2))),
        safety("table.safety.deep", THREE, BUSY, 2)
            .reaches("three crashes", view -> view.crashes() >= 3)
            .reaches("a row is ahead of its table", TableStates::aRowIsAhead)
            .reachesMark("table copied", "table copy given up", "table copy resumed")
            .drawingSettings()
            .search(Search.deep(LARGE, 10_000, 400)),
        progress("table.progress.copies", TWO, TWO_WRITES, RealTablePieces.tiny(2))
            .reachesMark("table copied")
            .search(Search.exhaustive(SMALL.crashes(1).damagedDisks(1))),
        progress("table.progress.deep", THREE, BUSY, RealTablePieces.tiny(2))
            .reaches("three crashes", view -> view.crashes() >= 3)
            .reachesMark("table copied")
            .drawingSettings()
            .search(Search.deep(LARGE, 4_000, 300)),
        progress("table.progress.throttled", THREE, BUSY, RealTablePieces.throttled(2))
            .invariant("no row is behind its table's position", TableStates::noRowIsBehind)
            .reachesMark("table copied", "table copy throttled", "table copy given up")
            .search(Search.deep(LARGE, 2_000, 300)),
        Check.named("table.model-keeps-promises")
            .of(
                TablePieces.promising(
                    TablePieces.model(NAME, THREE, TableContents.EMPTY), TableContents.EMPTY))
            .within(TablePieces.anyClient(NAME, THREE, new Demand(ONE_KEY, 2, 1, 1, 0, false)))
            .faults(FAULTS)
            .reaches("two clients lead", TableChecks::twoClientsLead)
            .search(Search.exhaustive(SMALL.crashes(1))));
  }

  @Override
  public List<ModelImplementation> counterparts() {
    return List.of(RealTableObserver.COUNTERPART);
  }

  private static boolean twoClientsLead(View view) {
    return view.only(AnyTableClient.class).leaders() == 2;
  }

  private static boolean anotherLeadsAfterACrash(View view) {
    LogModel log = view.only(LogModel.class);
    return view.crashes() > 0 && log.leader() > 0 && log.committed().size() == 2;
  }

  private static Check refinement(String name, List<Integer> nodes, Demand demand, int saveEvery) {
    return asked(name, tables(nodes, RealTablePieces.tiny(saveEvery)), nodes, demand)
        .refines(TablePieces.model(NAME, nodes, TableContents.EMPTY));
  }

  private static Check safety(String name, List<Integer> nodes, Demand demand, int saveEvery) {
    Piece watched =
        replicas(nodes, saveEvery).watchedBy("claims to have saved", CheckpointMonitor::new);
    Piece tables = RealTablePieces.stacked(watched, LogPieces.model(NAME, nodes));
    return asked(name, TablePieces.promising(tables, TableContents.EMPTY), nodes, demand)
        .invariant("the log hears only of durable positions", CheckpointMonitor::areTrue)
        .invariant("no row is behind its table's position", TableStates::noRowIsBehind)
        .invariant("a table is exact, or can undo its copy", TableStates::noneIsTorn);
  }

  private static Check progress(
      String name, List<Integer> nodes, Demand demand, TableSettings settings) {
    return asked(name, tables(nodes, settings), nodes, demand)
        .patience(10_000)
        .finishes(
            "a leader has all its answers, and every replica has saved the whole log",
            view -> view.only(AnyTableClient.class).isServed() && TableStates.allAreSaved(view));
  }

  private static Check asked(String name, Piece tables, List<Integer> nodes, Demand demand) {
    return Check.named(name)
        .of(tables)
        .within(TablePieces.anyClient(NAME, nodes, demand))
        .faults(FAULTS);
  }

  private static Piece tables(List<Integer> nodes, TableSettings settings) {
    return RealTablePieces.stacked(
        RealTablePieces.replicas(NAME, nodes, settings), LogPieces.model(NAME, nodes));
  }

  private static Piece replicas(List<Integer> nodes, int saveEvery) {
    return RealTablePieces.replicas(NAME, nodes, RealTablePieces.tiny(saveEvery));
  }
}
