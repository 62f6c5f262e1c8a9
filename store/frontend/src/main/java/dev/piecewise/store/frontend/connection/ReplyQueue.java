package dev.piecewise.store.frontend.connection;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.Require;
import dev.piecewise.store.frontend.resp.RespReply;
import java.util.ArrayList;

/** Replies on their way to the socket, paced so that a client that does not read costs little. */
final class ReplyQueue {
  private final Ref<SocketProtocol.Output> socket;
  private final int allowanceBytes;
  private final CallDeadlines deadlines;
  private final ArrayList<RespReply> unsent = new ArrayList<>();

  /** The weight of the replies since the socket last said that it had room. */
  private long spentBytes;

  private boolean awaitingRoom;

  ReplyQueue(Ref<SocketProtocol.Output> socket, int allowanceBytes, CallDeadlines deadlines) {
    this.deadlines = deadlines;
    this.socket = socket;
    this.allowanceBytes = allowanceBytes;
  }

  boolean hasRoom() {
    return spentBytes < allowanceBytes;
  }

  void add(RespReply respReply) {
    unsent.add(respReply);
    deadlines.replied(respReply);
    spentBytes = Math.min(allowanceBytes, spentBytes + RespReply.weight(respReply));
  }

  void flush(Context context) {
    for (RespReply respReply : unsent) {
      context.send(socket, new SocketProtocol.Replied(respReply));
    }
    unsent.clear();
    if (!hasRoom() && !awaitingRoom) {
      awaitingRoom = true;
      context.send(socket, new SocketProtocol.AwaitRoom());
    }
  }

  void gotRoom() {
    Require.ofSender(awaitingRoom, "room is given only when it is awaited");
    awaitingRoom = false;
    spentBytes = 0;
  }
}
