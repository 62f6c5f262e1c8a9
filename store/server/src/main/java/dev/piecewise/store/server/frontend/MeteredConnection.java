package dev.piecewise.store.server.frontend;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Machine;
import dev.piecewise.store.server.connection.Connection;
import io.netty.channel.Channel;

/**
 * Runs a connection, and tells its socket how much it holds. The socket could not ask, since it has
 * nothing to do while the oldest call has no answer.
 */
final class MeteredConnection implements Machine<Object> {
  private final Connection connection;
  private final Channel channel;
  private long reportedBytes;

  MeteredConnection(Connection connection, Channel channel) {
    this.connection = connection;
    this.channel = channel;
  }

  @Override
  public void receive(Object message, Context context) {
    connection.receive(message, context);
    long held = connection.heldBytes();
    long rounded = held - held % ClientSocket.MEMORY_STEP_BYTES;
    if (rounded != reportedBytes) {
      reportedBytes = rounded;
      channel.pipeline().fireUserEventTriggered(new ClientSocket.HeldReplies(rounded));
    }
  }

  @Override
  public void remind(Object reminder, Context context) {
    connection.remind(reminder, context);
  }
}
