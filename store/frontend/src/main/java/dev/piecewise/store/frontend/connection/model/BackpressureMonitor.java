package dev.piecewise.store.frontend.connection.model;

import dev.piecewise.checker.Event;
import dev.piecewise.checker.Monitor;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.contracts.store.CommandResult;
import dev.piecewise.store.contracts.store.Store;
import dev.piecewise.store.frontend.command.ErrorReplies;
import dev.piecewise.store.frontend.connection.ConnectionSettings;
import dev.piecewise.store.frontend.connection.SocketProtocol;
import dev.piecewise.store.frontend.resp.RespReply;
import java.util.List;

/**
 * The promises of one node's connection that its replies alone do not show: it bounds its work, it
 * waits for a client that does not read, and it refuses nothing of its own accord.
 */
public final class BackpressureMonitor implements Monitor {
  private final int node;
  private final ConnectionSettings settings;
  private int open;
  private boolean openIsExclusive;
  private long unreadBytes;
  private boolean mayRefuse;

  public BackpressureMonitor(int node, ConnectionSettings settings) {
    this.node = node;
    this.settings = settings;
  }

  @Override
  public void observe(Event event) {
    switch (event) {
      case Event.Sent sent when sent.to().node() == node -> sent(sent.message());
      case Event.Delivered delivered when delivered.to().node() == node ->
          delivered(delivered.message());
      case Event.Crashed crashed when crashed.node() == node -> {
        open = 0;
        openIsExclusive = false;
        unreadBytes = 0;
        mayRefuse = false;
      }
      default -> {}
    }
  }

  private void sent(Object message) {
    if (message instanceof Store.Request(_, _, Command command, _, _)) {
      boolean read =
          command instanceof Command.Run(List<Op> ops)
              && ops.stream().allMatch(ModelSession::isRead);
      boolean exclusive =
          !(read || command instanceof Command.RunOnce || command instanceof Command.Status);
      Require.that(
          open == 0 || !(exclusive || openIsExclusive), "only TXN calls and reads run together");
      Require.that(++open <= settings.concurrentCalls(), "open requests are bounded");
      Require.that(unreadBytes < settings.replyBytes(), "no request while the socket lacks room");
      openIsExclusive = exclusive;
    } else if (message instanceof SocketProtocol.Replied(RespReply respReply)) {
      boolean refuses =
          respReply.equals(ErrorReplies.REFUSED) || respReply.equals(ErrorReplies.TRY_AGAIN);
      Require.that(mayRefuse || !refuses, "a refusal has a cause");
      unreadBytes = Math.min(settings.replyBytes(), unreadBytes + RespReply.weight(respReply));
    }
  }

  private void delivered(Object message) {
    if (message instanceof Store.Reply(_, CommandResult commandResult)) {
      open--;
      openIsExclusive = false;
      mayRefuse |= !(commandResult instanceof CommandResult.Committed);
    } else if (message instanceof SocketProtocol.Room) {
      unreadBytes = 0;
    }
  }
}
