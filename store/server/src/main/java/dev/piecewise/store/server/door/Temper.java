package dev.piecewise.store.server.door;

import dev.piecewise.store.server.command.Call;
import java.util.List;

/**
 * Guesses what a client that sends TXN calls wants of an overloaded node. One that is loading data
 * wants to be slowed. One that serves users goes on sending whatever happens, and resends what is
 * slow, so it is best refused at once. They differ in how they send. A loader sends a batch and
 * waits for all of it, or runs far ahead; the other dribbles, a call at a time or between replies.
 */
final class Temper {
  /** A client with so many unanswered requests is not minding their waits. */
  private static final int FAR_AHEAD = 512;

  /**
   * A loader dribbles a little too. Beyond this it is for good: a swamped client looks like one.
   */
  private static final int TELLING_DRIBBLES = 16;

  private int unanswered;

  /** Since the last time that nothing was unanswered. */
  private boolean answeredAny;

  private int dribbles;

  /** Notes some calls that came together, and tells whether the client seems patient. */
  boolean sent(List<Call> calls) {
    boolean dribble = (calls.size() == 1 || answeredAny) && unanswered < FAR_AHEAD;
    if (dribble && dribbles < TELLING_DRIBBLES && calls.getFirst() instanceof Call.Concurrent) {
      dribbles++;
    }
    unanswered += calls.size();
    return unanswered > 1 && dribbles < TELLING_DRIBBLES;
  }

  void answered() {
    answeredAny = --unanswered > 0;
  }
}
