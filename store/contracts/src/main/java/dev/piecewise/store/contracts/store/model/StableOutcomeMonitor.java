package dev.piecewise.store.contracts.store.model;

import dev.piecewise.checker.Event;
import dev.piecewise.checker.Monitor;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.ops.TransactionIds;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.contracts.store.CommandResult;
import dev.piecewise.store.contracts.store.Store;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Once any reply gives an id's outcome, every later one gives the same, through any coordinator.
 * Where the retention time can end, a dated id may be answered {@code Expired} or {@code Unknown}
 * instead.
 */
public final class StableOutcomeMonitor implements Monitor {
  private record Caller(Ref<?> client, long tag) {}

  /** A request, and whether its id's outcome had been told before it came. */
  private record Asked(Bytes id, boolean afterOutcome) {}

  private final boolean forgets;
  private final Map<Caller, Asked> open = new HashMap<>();
  private final Map<Bytes, CommandResult> outcomes = new HashMap<>();

  public StableOutcomeMonitor(boolean forgets) {
    this.forgets = forgets;
  }

  @Override
  public void observe(Event event) {
    if (event instanceof Event.Delivered(_, Store.Request request)) {
      var caller = new Caller(request.client(), request.tag());
      idOf(request.command())
          .ifPresent(id -> open.put(caller, new Asked(id, outcomes.containsKey(id))));
    } else if (event instanceof Event.Sent(Ref<?> client, Store.Reply reply, _)) {
      Asked asked = open.remove(new Caller(client, reply.tag()));
      if (asked != null) {
        judge(asked, reply.answer());
      }
    } else if (event instanceof Event.Crashed crashed) {
      open.keySet().removeIf(caller -> caller.client().node() == crashed.node());
    }
  }

  private static Optional<Bytes> idOf(Command command) {
    return switch (command) {
      case Command.RunOnce once -> Optional.of(once.id());
      case Command.Status status -> Optional.of(status.id());
      default -> Optional.empty();
    };
  }

  private void judge(Asked asked, CommandResult commandResult) {
    if (commandResult instanceof CommandResult.Committed
        || commandResult instanceof CommandResult.Declined) {
      CommandResult first = outcomes.putIfAbsent(asked.id(), commandResult);
      Require.that(first == null || first.equals(commandResult), "an id has one outcome");
    } else if (commandResult instanceof CommandResult.Unknown
        || commandResult instanceof CommandResult.Expired) {
      boolean mayBeForgotten = forgets && TransactionIds.isDated(asked.id());
      Require.that(mayBeForgotten || !asked.afterOutcome(), "an outcome stays on record");
    }
  }
}
