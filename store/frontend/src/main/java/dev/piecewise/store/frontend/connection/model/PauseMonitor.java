package dev.piecewise.store.frontend.connection.model;

import dev.piecewise.checker.Event;
import dev.piecewise.checker.Monitor;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.contracts.store.Store;
import dev.piecewise.store.frontend.command.Call;
import dev.piecewise.store.frontend.connection.SocketProtocol;
import java.util.List;
import java.util.TreeSet;

/**
 * After a pause, a connection lets the store run only calls that arrived since. It tells calls
 * apart by their keys, and is for a single client.
 */
public final class PauseMonitor implements Monitor {
  private final TreeSet<Bytes> keysSincePause = new TreeSet<>();
  private final int node;
  private long pausedUntilMillis;

  public PauseMonitor(int node) {
    this.node = node;
  }

  @Override
  public void observe(Event event) {
    switch (event) {
      case Event.Delivered(_, SocketProtocol.Paused(long untilMillis)) ->
          pausedUntilMillis = untilMillis;
      case Event.Delivered(_, SocketProtocol.Calls(List<Call> calls, long arrivedMillis, _))
          when pausedUntilMillis > 0 && arrivedMillis >= pausedUntilMillis ->
          calls.forEach(call -> keysSincePause.addAll(ModelSession.keysOf(call)));
      case Event.Sent(_, Store.Request request, _) when pausedUntilMillis > 0 ->
          Require.that(
              request.deadlineMillis() == Store.Request.EXPIRED
                  || opsOf(request.command()).stream()
                      .allMatch(op -> keysSincePause.contains(op.key())),
              "a call from before a pause does not begin after it");
      case Event.Crashed crashed when crashed.node() == node -> {
        pausedUntilMillis = 0;
        keysSincePause.clear();
      }
      default -> {}
    }
  }

  private static List<Op> opsOf(Command command) {
    return switch (command) {
      case Command.Run run -> run.ops();
      case Command.Batch batch -> batch.ops();
      case Command.RunOnce once -> once.ops();
      default -> List.of();
    };
  }
}
