package dev.piecewise.store.replication.checks;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.Search;
import dev.piecewise.machine.Actions;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.ModelContext;
import dev.piecewise.machine.Spontaneous;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.log.model.AnyLogClient;
import dev.piecewise.store.replication.ReplicationSettings.Retention;

/**
 * A leader that slows its writes for a copy still commits them all, and in order. Tables report
 * only large chunks, which no other check has.
 */
final class ThrottledWritesCheck {
  private static final Interface<Object> REPORTER = Interface.of("chunk reporter", Object.class);
  private static final int COPIER = 2;

  /** Tells the first leader of copies of two chunks each, which it has always outrun. */
  private static final class AnyChunkReports implements Machine<Object>, Spontaneous {
    private static final int MOST_CHUNKS = 40;
    private int chunks;

    @Override
    public void receive(Object message, Context context) {}

    @Override
    public void offer(Actions actions) {
      if (chunks < MOST_CHUNKS) {
        actions.may("report a chunk", this::report);
      }
    }

    private void report(ModelContext step) {
      Bytes from = chunks++ % 2 == 0 ? Bytes.of("key") : Bytes.EMPTY;
      step.send(step.self(Log.REPLICA), new Log.SnapshotChunkSent(1, COPIER, from, 0));
    }
  }

  private ThrottledWritesCheck() {}

  static Check check() {
    RaftScenario scenario =
        RaftScenario.ofThree(new AnyLogClient.Demand(20, 4, 8))
            .with(RaftPieces.TINY.with(new Retention(1, 256, 256, 2)));
    Piece reports =
        Piece.model("any chunk reports")
            .bind(_ -> new AnyChunkReports(), REPORTER)
            .start(REPORTER.at(0, RaftScenario.NAME));
    return scenario
        .withInvariants(scenario.refinement("throttled-writes"))
        .within(reports)
        .patience(10_000)
        .finishes("a leader serves, and all have caught up", RaftStates::isSettledOrExcused)
        .reachesMark("writes slowed for a copy")
        .search(Search.deep(Bounds.standard().duplicates(4).timers(12), 1_000, 400));
  }
}
