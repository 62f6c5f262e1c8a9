package dev.piecewise.store.server.connection;

import dev.piecewise.store.contracts.store.Answer;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.server.resp.Reply;
import java.util.List;

/** The work for one or more calls, which has the connection to itself: a request at a time. */
interface Job {
  /** What to ask the store next. */
  Command request();

  /** Takes the answer to that request, and returns the replies that it settles. */
  List<Reply> take(Answer answer);

  /** Whether another request is needed after the answer that was just taken. */
  default boolean goesOn() {
    return false;
  }
}
