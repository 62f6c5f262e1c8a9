package dev.piecewise.store.proof;

import static dev.piecewise.store.proof.StoreScenario.NODES;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Faults;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.Search;
import dev.piecewise.machine.Actions;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Crash;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.Spontaneous;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.log.model.LogPieces;
import dev.piecewise.store.contracts.table.Table;
import dev.piecewise.store.contracts.table.model.AnyTableClient;
import dev.piecewise.store.contracts.table.model.TableContents;
import dev.piecewise.store.contracts.table.model.TablePieces;
import dev.piecewise.store.replication.checks.RaftPieces;
import dev.piecewise.store.table.checks.RealTablePieces;
import java.util.List;

/**
 * Advice to a table or its log, however wrong, breaks no promise and stops no write. Real clients
 * give it only in long splits and large copies, which no search reaches.
 */
final class AdviceCheck {
  private static final String NAME = "0";

  /** Nothing is sent to it. */
  private static final Interface<Table.KeepLeadership> ADVISER =
      Interface.of("adviser", Table.KeepLeadership.class);

  private static final class AnyAdviser implements Machine<Table.KeepLeadership>, Spontaneous {
    private static final int MOST_ADVICE = 6;
    private static final List<Bytes> CHUNK_STARTS =
        List.of(Bytes.EMPTY, Bytes.of("a"), Bytes.of("b"));

    private int given;

    @Override
    public void receive(Table.KeepLeadership message, Context context) {}

    @Override
    public void offer(Actions actions) {
      if (given < MOST_ADVICE) {
        actions.may("advise about the lead", this::adviseAboutTheLead);
        actions.may("advise about a copy", this::adviseAboutACopy);
      }
    }

    private void adviseAboutTheLead(Context context) {
      given++;
      context.send(
          context.self(Table.REPLICA),
          new Table.KeepLeadership(anyLeadership(context), context.chooseBoolean()));
    }

    private void adviseAboutACopy(Context context) {
      given++;
      context.send(
          context.self(Log.REPLICA),
          new Log.SnapshotChunkSent(
              anyLeadership(context),
              context.choose(NODES),
              context.choose(CHUNK_STARTS),
              context.choose(3)));
    }

    private static long anyLeadership(Context context) {
      return 1L + context.choose(2);
    }
  }

  private AdviceCheck() {}

  static Check check() {
    Piece advisers =
        Piece.model("any adviser")
            .bind(_ -> new AnyAdviser(), ADVISER)
            .start(NODES.stream().map(node -> ADVISER.at(node, NAME)).toArray(Ref<?>[]::new));
    Piece tables =
        TablePieces.promising(
            RealTablePieces.replicas(NAME, NODES, RealTablePieces.tiny(2)), TableContents.EMPTY);
    var demand =
        new AnyTableClient.Demand(List.of(Bytes.of("a"), Bytes.of("b")), 10, 4, 2, 0, true);
    return Check.named("store.advice")
        .of(tables.and(LogPieces.promising(RaftPieces.real(NAME, NODES))))
        .within(TablePieces.anyClient(NAME, NODES, demand).and(advisers))
        .faults(Faults.lossy().crashing(Crash.INTACT_DISK))
        .patience(10_000)
        .finishes(
            "a leader has all its answers", view -> view.only(AnyTableClient.class).isServed())
        .reachesMark("table copied")
        .search(Search.deep(Bounds.standard().crashes(2).duplicates(10).inFlight(40), 200, 600));
  }
}
