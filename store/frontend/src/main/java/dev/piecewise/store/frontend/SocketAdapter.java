package dev.piecewise.store.frontend;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Machine;
import dev.piecewise.store.frontend.connection.SocketProtocol;
import io.netty.channel.Channel;
import java.util.ArrayList;
import java.util.List;

/**
 * Stands at a socket's address among the machines, and is not checked. It gathers what the
 * connection sends in one turn of the loop, so that it takes one system call.
 */
final class SocketAdapter implements Machine<SocketProtocol.Output> {
  private enum Reminder {
    FLUSH
  }

  private final Channel channel;
  private final List<SocketProtocol.Output> gathered = new ArrayList<>();

  SocketAdapter(Channel channel) {
    this.channel = channel;
  }

  @Override
  public void receive(SocketProtocol.Output output, Context context) {
    if (gathered.isEmpty()) {
      context.soon(Reminder.FLUSH);
    }
    gathered.add(output);
  }

  /** Going through the pipeline changes threads if need be, and keeps a failure from the node. */
  @Override
  public void remind(Object reminder, Context context) {
    channel.pipeline().fireUserEventTriggered(new ClientSocket.Delivery(List.copyOf(gathered)));
    gathered.clear();
  }
}
