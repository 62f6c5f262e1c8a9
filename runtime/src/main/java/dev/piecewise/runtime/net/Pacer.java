package dev.piecewise.runtime.net;

import dev.piecewise.runtime.codec.Envelope;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * Spreads what a node sends to all its peers over several ticks. A packet can cost a small machine
 * 100 µs, so a thousand at once would hold up its requests for a tenth of a second. Thread-safe.
 */
public final class Pacer {
  /** About 2,500 a second. */
  static final int MESSAGES_PER_TICK = 64;

  /** Beyond this nothing is held back, since a steady stream gains nothing from waiting. */
  static final int MOST_HELD = 32 * MESSAGES_PER_TICK;

  private final ArrayDeque<Envelope> held = new ArrayDeque<>();
  private int allowance = MESSAGES_PER_TICK;

  /** Returns false if the caller is to send it now. */
  public synchronized boolean holdsBack(Envelope envelope) {
    if (allowance > 0) {
      allowance--;
      return false;
    }
    return held.size() < MOST_HELD && held.add(envelope);
  }

  /** Returns those that are now to be sent. */
  public synchronized List<Envelope> tick() {
    List<Envelope> due = new ArrayList<>();
    for (allowance = MESSAGES_PER_TICK; allowance > 0 && !held.isEmpty(); allowance--) {
      due.add(held.remove());
    }
    return due;
  }
}
