package dev.piecewise.store.proof;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Event;
import dev.piecewise.checker.Faults;
import dev.piecewise.checker.Monitor;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.Search;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.contracts.store.CommandResult;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.contracts.store.Store;
import dev.piecewise.store.contracts.store.model.StorePieces;
import dev.piecewise.store.contracts.table.Table;
import dev.piecewise.store.contracts.table.model.TableContents;
import dev.piecewise.store.contracts.table.model.TablePieces;
import dev.piecewise.store.coordinator.checks.CoordinatorPieces;
import dev.piecewise.store.participant.ShardRow;
import dev.piecewise.store.participant.checks.ParticipantPieces;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * One coordinator's clock is a year ahead, and its write raises the stamps that the shard seals and
 * forgets. Another coordinator, which has been idle, must still learn the outcome of its first
 * write. The store's model may answer {@code InDoubt} at any time, so no refinement can tell.
 */
final class IdleCoordinatorCheck {
  private static final long NOW_MILLIS = Duration.ofHours(1).toMillis();
  private static final long A_YEAR_ON_MILLIS = NOW_MILLIS + Duration.ofDays(365).toMillis();
  private static final ShardMap MAP = ShardMap.even(List.of(List.of(10)));
  private static final List<Ref<Store.Request>> COORDINATORS =
      List.of(Store.COORDINATOR.at(0), Store.COORDINATOR.at(1));

  /** Too few timers fire for a request to time out, so only a forgotten vote excuses a doubt. */
  private static final class NoNeedlessDoubt implements Monitor {
    /** By the client's node, what had been forgotten when its request came. */
    private final Map<Integer, Long> forgottenAtStart = new TreeMap<>();

    private long forgottenBelow;

    @Override
    public void observe(Event event) {
      switch (event) {
        case Event.Sent(_, Table.Write write, _) -> write.changes().forEach(this::written);
        case Event.Delivered(_, Store.Request request) ->
            forgottenAtStart.put(request.client().node(), forgottenBelow);
        case Event.Sent(var client, Store.Reply(_, CommandResult.InDoubt _), _) ->
            Require.that(
                forgottenAtStart.get(client.node()) < forgottenBelow,
                "a write is in doubt only if votes were forgotten while it was open");
        default -> {}
      }
    }

    private void written(Disk.Change change) {
      if (change instanceof Disk.Put(_, ShardRow.Watermarks marks)) {
        forgottenBelow = marks.forgottenBelow();
      }
    }
  }

  private IdleCoordinatorCheck() {}

  static Check check() {
    ShardMap.Owner shard = MAP.owners().getFirst();
    Piece store =
        CoordinatorPieces.real(COORDINATORS, MAP, CoordinatorPieces.EAGER)
            .and(ParticipantPieces.real(MAP, shard, ParticipantPieces.PLAIN))
            .and(TablePieces.model(shard.name(), shard.nodes(), TableContents.EMPTY));
    List<Command> write = List.of(new Command.Run(List.of(new Op.Add(Bytes.of("a"), 1))));
    return Check.named("store.idle-coordinator")
        .of(store.watchedBy("no needless doubt", NoNeedlessDoubt::new))
        .within(StorePieces.anyClients(COORDINATORS, List.of(write, write), 1, false))
        .faults(Faults.reordering())
        .clockReadings(NOW_MILLIS)
        .clockReadingsOn(0, A_YEAR_ON_MILLIS)
        .reachesMark("answered Committed", "asked about a forgotten attempt")
        .search(Search.deep(Bounds.standard().timers(4).mishaps(0), 3_000, 100));
  }
}
