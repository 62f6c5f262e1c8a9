package dev.piecewise.store.server.connection;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.Require;
import dev.piecewise.store.server.resp.Reply;
import java.util.ArrayList;

/** Replies on their way to the socket, paced so that a client that does not read costs little. */
final class Outbox {
  private final Ref<Line.Output> socket;
  private final int allowanceBytes;
  private final ArrayList<Reply> unsent = new ArrayList<>();

  /** The weight of the replies since the socket last said that it had room. */
  private long spentBytes;

  private boolean awaitingRoom;

  Outbox(Ref<Line.Output> socket, int allowanceBytes) {
    this.socket = socket;
    this.allowanceBytes = allowanceBytes;
  }

  boolean hasRoom() {
    return spentBytes < allowanceBytes;
  }

  void add(Reply reply) {
    unsent.add(reply);
    spentBytes = Math.min(allowanceBytes, spentBytes + Reply.weight(reply));
  }

  void flush(Context context) {
    for (Reply reply : unsent) {
      context.send(socket, new Line.Replied(reply));
    }
    unsent.clear();
    if (!hasRoom() && !awaitingRoom) {
      awaitingRoom = true;
      context.send(socket, new Line.AwaitRoom());
    }
  }

  void gotRoom() {
    Require.ofSender(awaitingRoom, "room is given only when it is awaited");
    awaitingRoom = false;
    spentBytes = 0;
  }
}
