package dev.piecewise.store.server.frontend;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Machine;
import dev.piecewise.store.server.connection.Connection;
import dev.piecewise.store.server.connection.SocketProtocol;
import io.netty.channel.Channel;
import java.util.function.BooleanSupplier;

/**
 * Runs a connection, and tells its socket how much it holds. The socket could not ask, since it has
 * nothing to do while the oldest call has no answer. It also tells the connection of a pause, ahead
 * of whichever input comes first after it.
 */
final class MeteredConnection implements Machine<Object> {
  private final Connection connection;
  private final Channel channel;
  private final PauseDetector pauses;
  private final BooleanSupplier canServe;
  private long reportedBytes;
  private long pausedUntilMillis = PauseDetector.NO_PAUSE;

  MeteredConnection(
      Connection connection, Channel channel, PauseDetector pauses, BooleanSupplier canServe) {
    this.canServe = canServe;
    this.pauses = pauses;
    this.connection = connection;
    this.channel = channel;
  }

  @Override
  public void receive(Object message, Context context) {
    long latestMillis = pauses.pausedUntilMillis();
    if (latestMillis != pausedUntilMillis) {
      pausedUntilMillis = latestMillis;
      connection.receive(new SocketProtocol.Paused(latestMillis), context);
    }
    if (message instanceof SocketProtocol.Calls calls && !canServe.getAsBoolean()) {
      // A node that cannot serve refuses them at once, as it does those from before a pause.
      long untilMillis = Math.max(pausedUntilMillis, calls.arrivedMillis() + 1);
      connection.receive(new SocketProtocol.Paused(untilMillis), context);
    }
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
