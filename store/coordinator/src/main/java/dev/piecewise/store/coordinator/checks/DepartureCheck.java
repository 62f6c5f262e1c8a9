package dev.piecewise.store.coordinator.checks;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.Search;
import dev.piecewise.machine.Actions;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.Spontaneous;
import dev.piecewise.store.contracts.shard.model.ShardPieces;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.contracts.store.Store;
import dev.piecewise.store.contracts.store.model.StorePieces;
import java.util.List;

/**
 * A client's node says at any time that it has gone, or that its time is up. Only what has had no
 * effect may be refused.
 */
final class DepartureCheck {
  private static final int NODE = 0;

  /** Nothing is sent to it. */
  private static final Interface<Store.Departure> LISTENER =
      Interface.of("listener", Store.Departure.class);

  private static final class AnyListener implements Machine<Store.Departure>, Spontaneous {
    private boolean told;

    @Override
    public void receive(Store.Departure message, Context context) {}

    @Override
    public void offer(Actions actions) {
      if (!told) {
        actions.may("report a departure", this::report);
        actions.may("bring deadlines forward", this::hurry);
      }
    }

    private void hurry(Context context) {
      told = true;
      context.send(
          Store.DEADLINES.at(NODE),
          new Store.EarlierDeadlines(Store.CLIENT.at(NODE), 0, List.of(0L, 0L)));
    }

    private void report(Context context) {
      told = true;
      context.send(Store.DEPARTURES.at(NODE), new Store.Departure(Store.CLIENT.at(NODE)));
    }
  }

  private DepartureCheck() {}

  static Check check() {
    List<Ref<Store.Request>> coordinator = List.of(Store.COORDINATOR.at(NODE));
    ShardMap map = ShardMap.even(List.of(List.of(10), List.of(11)));
    CoordinatorWorkload workload = CoordinatorWorkload.smallBurst();
    Piece cluster =
        CoordinatorPieces.withDepartures(coordinator, map, CoordinatorPieces.QUEUEING)
            .and(
                Piece.model("any listener")
                    .bind(_ -> new AnyListener(), LISTENER)
                    .start(LISTENER.at(NODE)))
            .and(ShardPieces.models(map, CoordinatorWorkload.OPENING));
    Interface<?>[] inner =
        cluster.composition().exported().stream()
            .filter(face -> !face.equals(Store.COORDINATOR))
            .toArray(Interface<?>[]::new);
    return Check.named("coordinator.refines.departure")
        .of(cluster.hide(inner))
        .refines(StorePieces.model(coordinator, CoordinatorWorkload.OPENING, false))
        .within(StorePieces.anyClients(coordinator, workload.commands(), workload.window(), false))
        .reachesMark("waited for admission", "answered Committed", "answered TryAgain")
        .search(Search.deep(Bounds.standard().timers(1).mishaps(1), 500, 80));
  }
}
