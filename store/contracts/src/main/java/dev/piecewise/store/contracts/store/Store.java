package dev.piecewise.store.contracts.store;

import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Ref;
import java.util.List;

/**
 * The messages between a client and a coordinator, over a local link. Every request gets exactly
 * one reply, unless the node crashes. Requests that are open together are concurrent: they take
 * effect, and are answered, in any order.
 */
public final class Store {
  public static final Interface<Request> COORDINATOR = Interface.of("coordinator", Request.class);
  public static final Interface<Reply> CLIENT = Interface.of("store client", Reply.class);

  /**
   * Where a coordinator takes maps. It takes their slots as they are, and the newest nodes that it
   * knows.
   */
  public static final Interface<ShardMap> MAP_READER = Interface.of("map reader", ShardMap.class);

  /** Where a coordinator learns of the clients that have gone. */
  public static final Interface<Departure> DEPARTURES = Interface.of("departures", Departure.class);

  public static final Interface<EarlierDeadlines> DEADLINES =
      Interface.of("deadlines", EarlierDeadlines.class);

  private Store() {}

  /**
   * The client chooses {@code tag}, and may use it again once it has the reply. The lowest open tag
   * counts as its oldest request.
   *
   * @param patient whether its wait is no sign of overload. That is for clients that ask no more
   *     until they are answered
   * @param deadlineMillis by the node's elapsed time. From then on no attempt begins, and an open
   *     one is withdrawn. The coordinator brings it forward to the end of its own patience
   */
  public record Request(
      Ref<Reply> client, long tag, Command command, boolean patient, long deadlineMillis) {
    /** The coordinator counts its patience in ticks alone, and reads no clock for it. */
    public static final long NO_DEADLINE = Long.MAX_VALUE;

    /** A deadline that has passed, whatever the clock says. The request is refused. */
    public static final long EXPIRED = Long.MIN_VALUE;

    public Request(Ref<Reply> client, long tag, Command command, boolean patient) {
      this(client, tag, command, patient, NO_DEADLINE);
    }

    public Request(Ref<Reply> client, long tag, Command command) {
      this(client, tag, command, false);
    }
  }

  public record Reply(long tag, CommandResult answer) {}

  /** Brings forward the deadlines of those requests that are still open, for a run of tags. */
  public record EarlierDeadlines(Ref<Reply> client, long firstTag, List<Long> deadlinesMillis) {}

  /** The client wants none of its open requests to begin. Those that have may still take effect. */
  public record Departure(Ref<Reply> client) {}
}
