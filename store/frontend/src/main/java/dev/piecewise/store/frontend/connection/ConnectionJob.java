package dev.piecewise.store.frontend.connection;

import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.contracts.store.CommandResult;
import dev.piecewise.store.frontend.resp.RespReply;
import java.util.List;

/** The work for one or more calls, which has the connection to itself: a request at a time. */
interface ConnectionJob {
  /** What to ask the store next. */
  Command request();

  /** Takes the answer to that request, and returns the replies that it settles. */
  List<RespReply> take(CommandResult commandResult);

  /** Whether another request is needed after the answer that was just taken. */
  default boolean goesOn() {
    return false;
  }

  /** The weight of the reply that it has gathered so far. */
  default long heldBytes() {
    return 0;
  }
}
