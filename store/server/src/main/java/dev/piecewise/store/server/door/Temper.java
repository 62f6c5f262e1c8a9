package dev.piecewise.store.server.door;

/**
 * Guesses what a client that pipelines TXN calls wants of an overloaded node. One that is loading
 * data wants to be slowed. One that serves users will go on sending whatever happens, and resend
 * what is slow, so it is best refused at once. They differ in how they send: a loader sends a batch
 * and waits for all of it, or runs far ahead; the other dribbles requests in between the replies.
 */
final class Temper {
  /** A client with so many unanswered requests is not minding their waits. */
  private static final int FAR_AHEAD = 512;

  /** A loader dribbles a little too, as it gets going. */
  private static final int TELLING_DRIBBLES = 32;

  private int unanswered;

  /** Since the last time that nothing was unanswered. */
  private boolean answeredAny;

  private boolean dribbled;
  private int dribbles;

  /** Notes some calls that came together, and tells whether the client seems patient. */
  boolean sent(int calls) {
    if (answeredAny && unanswered < FAR_AHEAD) {
      dribbled = true;
      dribbles = Math.min(dribbles + 1, 4 * TELLING_DRIBBLES);
    }
    unanswered += calls;
    return unanswered > 1 && dribbles < TELLING_DRIBBLES;
  }

  void answered() {
    if (--unanswered > 0) {
      answeredAny = true;
      return;
    }
    if (answeredAny && !dribbled) {
      dribbles = Math.max(0, dribbles - 1);
    }
    answeredAny = false;
    dribbled = false;
  }
}
