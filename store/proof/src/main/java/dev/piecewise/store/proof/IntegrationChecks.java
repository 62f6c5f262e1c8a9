package dev.piecewise.store.proof;

import static dev.piecewise.store.proof.DigitWorkload.A;
import static dev.piecewise.store.proof.DigitWorkload.B;
import static dev.piecewise.store.proof.StoreScenario.ALL_REAL;
import static dev.piecewise.store.proof.StoreScenario.COORDINATORS;
import static dev.piecewise.store.proof.StoreScenario.ON_LOG_MODELS;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.View;
import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.log.model.LogModel;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.VersionedValue;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.contracts.store.Store;
import dev.piecewise.store.contracts.store.model.AnyStoreClient;
import dev.piecewise.store.contracts.store.model.RandomCommandSource;
import dev.piecewise.store.contracts.store.model.StorePieces;
import dev.piecewise.store.frontend.connection.checks.ConnectionChecks;
import dev.piecewise.store.frontend.connection.model.AnySocket.Habits;
import dev.piecewise.store.frontend.connection.model.ConnectionPieces;
import dev.piecewise.store.participant.Participant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Checks that run several real components together. The plan does not need them. They test the
 * plan: a violation here that no component's check finds means that a model or a bound is wrong.
 * They are also the baseline that checking piece by piece is measured against.
 */
final class IntegrationChecks {
  private static final int WINDOW = 3;
  private static final Bounds STORM =
      Bounds.standard().crashes(6).damagedDisks(4).duplicates(100).mishaps(16).inFlight(80);
  private static final Map<Bytes, VersionedValue> KEYS =
      Map.of(A, VersionedValue.ABSENT, B, VersionedValue.ABSENT);

  private static final Habits REDIS_CLIENT =
      Habits.of(
          2,
          1,
          "INCR a",
          "MSET a 1 b 1",
          "MGET a b",
          "MSETNX a 5 b 5",
          "MULTI; INCR a; INCR b; EXEC",
          "WATCH a; MULTI; SET b x; EXEC",
          "TXN t ADDMIN a -1 0 ADD b 1",
          "TXN.STATUS t");

  private IntegrationChecks() {}

  /** Real participants on real tables, where commit meets stale leaders, lag and copies. */
  static Check onLogModels() {
    return promises("store.on-log-models", ON_LOG_MODELS)
        .reaches(
            "a deposed leader does not know it",
            view -> view.all(LogModel.class).stream().anyMatch(LogModel::hasStaleLeader))
        .search(Search.deep(STORM, 600, 2_000));
  }

  /** What {@code --whole} runs. No model stands in for anything; two serve as the judge. */
  static List<Check> controls() {
    return Stream.of(
            promises(),
            understudy(),
            rows(),
            serializable(),
            redis(),
            anything(),
            progress(),
            large(),
            huge())
        .map(Check::control)
        .toList();
  }

  private static Check promises() {
    return promises("whole.promises", ALL_REAL)
        .reaches("50 messages in flight", view -> view.inFlight() >= 50)
        .search(Search.deep(STORM, 2_000, 5_000));
  }

  private static Check understudy() {
    return tallied("whole.understudy", StoreScenario.GATHERING)
        .reaches("three crashes", view -> view.crashes() >= 3)
        .reachesMark("understudy answered first", "answered Committed")
        .search(Search.deep(STORM, 200, 3_000));
  }

  /** This invariant makes a step five times as dear, so only one of the controls has it. */
  private static Check rows() {
    return tallied("whole.rows", ALL_REAL)
        .invariant("no row is behind its table's position", AppliedLog::noRowIsBehind)
        .reachesMark("table copied")
        .search(Search.deep(STORM, 40, 3_000));
  }

  /**
   * One crash here is a crash in 16 logs at once, but it takes thousands of steps to found them.
   */
  private static Check large() {
    return tallied("whole.large.promises", StoreScenario.LARGE)
        .reaches("a crash", view -> view.crashes() > 0)
        .reachesMark("answered Committed")
        .search(Search.deep(STORM.inFlight(2_000), 8, 20_000));
  }

  /** Most of a run goes to founding the logs. */
  private static Check huge() {
    return tallied("whole.huge.promises", StoreScenario.HUGE)
        .reaches("50 messages in flight", view -> view.inFlight() >= 50)
        .reachesMark("elected")
        .search(Search.deep(STORM.inFlight(20_000), 1, 60_000, Search.Strategy.SWARM));
  }

  private static Check tallied(String name, StoreScenario storeScenario) {
    Piece store =
        StorePieces.promising(storeScenario.store(), false)
            .watchedBy("the service's promises", SerializabilityMonitor::new);
    return storeScenario.check(
        name, store, StorePieces.anyClients(COORDINATORS, DigitWorkload.commands(), WINDOW, true));
  }

  private static Check promises(String name, StoreScenario storeScenario) {
    return tallied(name, storeScenario)
        .reaches(
            "after three crashes, a read finds five transactions",
            view -> view.crashes() >= 3 && view.only(SerializabilityMonitor.class).mostFound() >= 5)
        .reachesMark(
            "answered Declined",
            "answered InDoubt",
            "table copied",
            "recovered an undecided attempt",
            "resolved to commit",
            "resolved to abort");
  }

  /** Few requests at a time, since the judge weighs every order of those that are open. */
  private static Check serializable() {
    Command increments = run(new Op.Increment(A, 1), new Op.Increment(B, 1));
    Command transfer = run(new Op.Add(A, -1, 0), new Op.Add(B, 1));
    Command audit = run(new Op.Get(A), new Op.Get(B));
    List<List<Command>> commands =
        List.of(
            List.of(increments, audit),
            List.of(transfer, run(new Op.Get(B))),
            List.of(run(new Op.Increment(B, 10)), run(new Op.Get(A)), audit));
    Piece clients = StorePieces.anyClients(COORDINATORS, commands, 1, false);
    return ALL_REAL
        .check("whole.refines-store", ALL_REAL.store(), clients)
        .refines(StorePieces.model(COORDINATORS, Map.of(), false))
        .reaches("three crashes", view -> view.crashes() >= 3)
        .reachesMark("answered Committed", "answered Declined", "answered InDoubt")
        .search(Search.deep(STORM, 200, 3_000));
  }

  /** The made-up commands that the coordinator's own check has. */
  private static Check anything() {
    var randomCommandSource = new RandomCommandSource(5, List.of(A, B, DigitWorkload.F));
    List<List<Command>> none = Collections.nCopies(COORDINATORS.size(), List.of());
    Piece clients = StorePieces.anyClients(COORDINATORS, none, randomCommandSource, 1, false);
    return ALL_REAL
        .check("whole.anything", ALL_REAL.store(), clients)
        .refines(StorePieces.model(COORDINATORS, Map.of(), false))
        .reachesMark("answered Committed", "answered Declined")
        .search(Search.deep(STORM, 60, 3_000));
  }

  private static Check redis() {
    var talking = COORDINATORS.subList(0, 2);
    Piece service =
        ConnectionPieces.real(talking, ConnectionChecks.TINY)
            .and(ALL_REAL.store())
            .hide(Store.COORDINATOR, Store.CLIENT);
    Piece clients = ConnectionPieces.anyClients(talking, List.of(REDIS_CLIENT, REDIS_CLIENT));
    return ALL_REAL
        .check("whole.refines-connection", service, clients)
        .refines(ConnectionPieces.model(talking, KEYS))
        .reaches("three crashes", view -> view.crashes() >= 3)
        .reachesMark("reply array", "reply touched", "reply COMMITTED", "reply INDOUBT")
        .search(Search.deep(STORM.crashes(3), 200, 2_000));
  }

  private static Check progress() {
    return ALL_REAL
        .check(
            "whole.progress",
            ALL_REAL.store(),
            StorePieces.anyClients(COORDINATORS, DigitWorkload.commands(), 3, true))
        .patience(30_000)
        .finishes(
            "every request has its outcome, and no key is held", IntegrationChecks::isFinished)
        .reaches("three crashes", view -> view.crashes() >= 3)
        .search(Search.deep(STORM, 200, 2_000));
  }

  private static boolean isFinished(View view) {
    List<Participant.Status> serving =
        view.all(Participant.class).stream()
            .map(Participant::status)
            .filter(Participant.Status::serving)
            .toList();
    return serving.size() == StoreScenario.MAP.owners().size()
        && serving.stream().allMatch(status -> status.undecided() == 0)
        && view.all(AnyStoreClient.class).stream().allMatch(client -> client.unanswered() == 0);
  }

  private static Command run(Op... ops) {
    return new Command.Run(List.of(ops));
  }
}
