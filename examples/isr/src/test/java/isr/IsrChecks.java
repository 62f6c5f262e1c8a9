package isr;

import static isr.Contract.CLIENT;
import static isr.Contract.CLIENT_NODE;
import static isr.Contract.CONTROLLER;
import static isr.Contract.CONTROLLER_NODE;
import static isr.Contract.FETCHER;
import static isr.Contract.LOG;
import static isr.Contract.META;
import static isr.Contract.PEER;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Faults;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.Plan;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.Suite;
import dev.piecewise.checker.View;
import dev.piecewise.machine.Crash;
import isr.Contract.Mode;
import java.util.List;

/** The brokers, the controller and the client, each checked against models of the others. */
public final class IsrChecks implements Suite {
  static final List<Integer> NODES = List.of(0, 1, 2);

  private static final Piece REAL_CONTROLLER =
      Piece.real("controller")
          .bind(_ -> new Controller(NODES), CONTROLLER)
          .start(CONTROLLER.at(CONTROLLER_NODE));
  private static final Piece CONTROLLER_MODEL =
      Piece.model("controller model")
          .bind(_ -> new ControllerModel(NODES), CONTROLLER)
          .start(CONTROLLER.at(CONTROLLER_NODE));
  private static final Piece LOG_MODEL =
      Piece.model("log model").share(LogModel::new, List.of(LOG.at(0), LOG.at(1), LOG.at(2)));
  private static final Piece REAL_CLIENT =
      Piece.real("client").bind(_ -> new Client(NODES, 3), CLIENT).start(CLIENT.at(CLIENT_NODE));
  private static final Piece BROKERS = brokers(Mode.KIP_279);
  private static final Bounds BOUNDS = Bounds.standard().crashes(3).duplicates(5).mishaps(4);

  private static final List<Check> CHECKS =
      List.of(
          refinement(BROKERS, 2_000),
          check("controller")
              .of(REAL_CONTROLLER)
              .refines(CONTROLLER_MODEL)
              .within(BROKERS.and(REAL_CLIENT)),
          check("client")
              .of(REAL_CLIENT)
              .within(LOG_MODEL)
              .finishes("all read", IsrChecks::isAllRead));

  static Piece brokers(Mode mode) {
    return Piece.real("brokers")
        .bind(_ -> new Broker(mode), LOG, META, PEER)
        .bind(_ -> new Fetcher(), FETCHER)
        .start(LOG.at(0), LOG.at(1), LOG.at(2))
        .hide(PEER, FETCHER);
  }

  /** Under any controller, these brokers behave as one log. */
  static Check refinement(Piece brokers, int runs) {
    return check("brokers")
        .of(brokers.and(CONTROLLER_MODEL).hide(META, CONTROLLER))
        .refines(LOG_MODEL)
        .within(REAL_CLIENT)
        .search(Search.deep(BOUNDS, runs, 400));
  }

  private static Check check(String name) {
    return Check.named(name)
        .faults(Faults.lossy().crashing(Crash.INTACT_DISK).onNodes(0, 1, 2))
        .reaches("all read", IsrChecks::isAllRead)
        .search(Search.deep(BOUNDS, 500, 400));
  }

  private static boolean isAllRead(View view) {
    return view.only(Client.class).isDone();
  }

  @Override
  public List<Check> checks() {
    return CHECKS;
  }

  @Override
  public List<Plan> plans() {
    return List.of(
        Plan.named("partition")
            .claiming("an acknowledged record keeps its offset")
            .about(BROKERS, REAL_CONTROLLER, REAL_CLIENT)
            .by(CHECKS));
  }
}
