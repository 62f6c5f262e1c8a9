package dev.piecewise.store.frontend.connection;

import dev.piecewise.machine.Interface;
import dev.piecewise.store.contracts.store.Store;
import dev.piecewise.store.frontend.command.Call;
import dev.piecewise.store.frontend.resp.RespReply;
import java.util.List;

/**
 * The messages between a client's socket and its {@link Connection}, over a local link. Each call
 * gets one reply, in order. The socket limits how many calls are unanswered, and the connection how
 * far its replies run ahead of the client.
 */
public final class SocketProtocol {
  public static final Interface<Input> CONNECTION = Interface.of("connection", Input.class);
  public static final Interface<Output> SOCKET = Interface.of("socket", Output.class);

  private SocketProtocol() {}

  public sealed interface Input {}

  /**
   * The calls reached the node at this elapsed time, or possibly later.
   *
   * @param dueMillis when they are withdrawn, if the client could otherwise send a write again
   */
  public record Calls(List<Call> calls, long arrivedMillis, long dueMillis) implements Input {
    public Calls(List<Call> calls, long arrivedMillis) {
      this(calls, arrivedMillis, Store.Request.NO_DEADLINE);
    }
  }

  /** The node was paused. No call that arrived before this time may begin from now on. */
  public record Paused(long untilMillis) implements Input {}

  /** Answers {@link AwaitRoom}. */
  public record Room() implements Input {}

  public sealed interface Output {}

  /** The reply to the oldest call that has none. */
  public record Replied(RespReply reply) implements Output {}

  /** No further call begins until the socket says that it has room for more replies. */
  public record AwaitRoom() implements Output {}
}
