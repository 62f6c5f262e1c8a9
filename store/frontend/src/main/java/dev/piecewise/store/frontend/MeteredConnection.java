package dev.piecewise.store.frontend;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.store.Store;
import dev.piecewise.store.frontend.acl.ClientAccess;
import dev.piecewise.store.frontend.connection.Connection;
import dev.piecewise.store.frontend.connection.SocketProtocol;
import io.netty.channel.Channel;
import java.util.function.BooleanSupplier;

/**
 * Runs a connection, and tells its socket how much it holds. The socket could not ask, since it has
 * nothing to do while the oldest call has no answer. It also tells the connection which calls may
 * no longer begin, ahead of whichever input comes first after a pause or a revocation.
 */
final class MeteredConnection implements Machine<Object> {
  private final Connection connection;
  private final Channel channel;
  private final PauseDetector pauses;
  private final BooleanSupplier canServe;
  private final ClientAccess access;
  private final Ref<Store.Departure> coordinator;
  private long reportedBytes;
  private long expiredUntilMillis = PauseDetector.NO_PAUSE;
  private int revocations;

  MeteredConnection(
      Connection connection,
      Channel channel,
      PauseDetector pauses,
      BooleanSupplier canServe,
      ClientAccess access,
      Ref<Store.Departure> coordinator) {
    this.canServe = canServe;
    this.pauses = pauses;
    this.connection = connection;
    this.channel = channel;
    this.access = access;
    this.coordinator = coordinator;
  }

  @Override
  public void receive(Object message, Context context) {
    long untilMillis = pauses.pausedUntilMillis();
    if (message instanceof SocketProtocol.Calls calls && !canServe.getAsBoolean()) {
      // A node that cannot serve refuses them at once, as it does those from before a pause.
      untilMillis = Math.max(untilMillis, calls.arrivedMillis() + 1);
    }
    if (revocations != access.revocations()) {
      revocations = access.revocations();
      untilMillis = Math.max(untilMillis, pauses.nowMillis() + 1);
      refuseWhatWaitsAtCoordinator(context);
    }
    if (message instanceof SocketProtocol.Paused fromSocket) {
      untilMillis = Math.max(untilMillis, fromSocket.untilMillis());
      refuseWhatWaitsAtCoordinator(context);
    }
    if (untilMillis > expiredUntilMillis) {
      expiredUntilMillis = untilMillis;
      connection.receive(new SocketProtocol.Paused(untilMillis), context);
    }
    connection.receive(message, context);
    connection
        .takeEarlierDeadlines(context)
        .ifPresent(earlier -> context.send(coordinator.as(Store.DEADLINES), earlier));
    long held = connection.heldBytes();
    long rounded = held - held % ClientSocket.MEMORY_STEP_BYTES;
    if (rounded != reportedBytes) {
      reportedBytes = rounded;
      channel.pipeline().fireUserEventTriggered(new ClientSocket.HeldReplies(rounded));
    }
  }

  private void refuseWhatWaitsAtCoordinator(Context context) {
    context.send(coordinator, new Store.Departure(context.self(Store.CLIENT)));
  }

  @Override
  public void remind(Object reminder, Context context) {
    connection.remind(reminder, context);
  }
}
