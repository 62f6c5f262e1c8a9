package dev.piecewise.store.coordinator;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * How much work may be under way, judged by how long answers take. It stands wide open until they
 * have been late for several periods, so bursts and stalls never feel it. Then it shrinks to what
 * keeps the service busy without a queue, and it opens again by itself as answers become prompt.
 */
final class Window {
  static final int UNKNOWN = -1;

  /** So many times smaller, a window would have shortened any queue that it had caused. */
  private static final int TELLING_CUT = 3;

  private final Settings.Door settings;

  /** One in so many delays is at most the typical one. */
  private final int share;

  private int limit;
  private int inUse;

  /** The typical delay in the last period, and the lowest that it has been. In ticks. */
  private int delay;

  private int best;

  private int latePeriods;

  /** Null unless answers have stayed late ever since the window was this large. */
  private Trial trial;

  // What the current period has seen. It begins with its first sample.
  private final List<Integer> samples = new ArrayList<>();
  private int ticks;
  private int seatsReturned;
  private int mostInUse;

  private record Trial(int limit, int delay) {}

  Window(Settings.Door settings, int share, int best) {
    this.settings = settings;
    this.share = share;
    this.best = best;
    limit = settings.seats();
  }

  boolean hasRoom() {
    return inUse < limit;
  }

  /** Whether it holds nothing back, and has no reason to. */
  boolean isAtRest() {
    return limit == settings.seats() && latePeriods == 0 && samples.isEmpty();
  }

  int delay() {
    return delay;
  }

  int best() {
    return best;
  }

  boolean isLate(int delayTicks) {
    return best != UNKNOWN && delayTicks > target();
  }

  void take(int seats) {
    inUse += seats;
  }

  void giveBack(int seats) {
    if (!samples.isEmpty()) {
      mostInUse = Math.max(mostInUse, inUse);
      seatsReturned += seats;
    }
    inUse -= seats;
  }

  void sample(int delayTicks) {
    if (samples.size() < settings.samples()) {
      samples.add(delayTicks);
    }
  }

  void tick() {
    if (samples.isEmpty() || ++ticks < settings.periodTicks()) {
      return;
    }
    samples.sort(Comparator.naturalOrder());
    delay = samples.get((samples.size() - 1) / share);
    best = best == UNKNOWN ? delay : Math.min(best, delay);
    if (isLate(delay)) {
      shrink();
    } else {
      grow();
    }
    samples.clear();
    ticks = 0;
    seatsReturned = 0;
    mostInUse = 0;
  }

  private int target() {
    return 2 * best + settings.slackTicks();
  }

  private void shrink() {
    latePeriods = Math.min(latePeriods + 1, settings.latePeriods());
    boolean draining = inUse > limit + limit / 2;
    if ((latePeriods < settings.latePeriods() && limit == settings.seats()) || draining) {
      return;
    }
    if (trial == null) {
      trial = limit < settings.seats() ? new Trial(limit, delay) : null;
    } else if (limit <= Math.max(settings.leastSeats(), trial.limit() / TELLING_CUT)
        && 4 * delay >= 3 * trial.delay()) {
      // It is no queue of ours, but a slow disk or link. Holding work back would only waste them.
      best = delay;
      limit = trial.limit();
      trial = null;
      return;
    }
    // By Little's law this many seats carry the present rate, at twice the delay aimed for.
    int enough = (int) (2L * seatsReturned * (target() + 1) / ticks);
    limit = Math.max(settings.leastSeats(), Math.min(enough, limit * 7 / 8));
  }

  private void grow() {
    latePeriods = 0;
    trial = null;
    boolean roomToSpare = 2 * mostInUse < limit || 2 * delay < target();
    limit = Math.min(settings.seats(), limit + 1 + (roomToSpare ? limit / 2 : limit / 8));
  }
}
