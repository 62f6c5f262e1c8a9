package dev.piecewise.store.coordinator;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * How much work may be under way, judged by how long answers take. It stands open until they have
 * been late for several periods, so bursts and stalls never feel it. Then it shrinks to what keeps
 * the service busy without a queue, and it opens again by itself as answers become prompt.
 */
final class Window {
  static final int UNKNOWN = -1;

  /** What a window minds. */
  enum Measure {
    /** The lower quartile, which no one shard can raise. */
    QUICKER_ANSWERS(4, 1, 4),
    /** The median, with twice the slack, so that it stands out from a general slowness. */
    USUAL_ANSWERS(2, 2, 1);

    private final int oneIn;
    private final int timesSlack;
    private final int timesLeastSeats;

    Measure(int oneIn, int timesSlack, int timesLeastSeats) {
      this.oneIn = oneIn;
      this.timesSlack = timesSlack;
      this.timesLeastSeats = timesLeastSeats;
    }
  }

  /** Answers that stay late through so many cuts wait for a slow disk or link, not in a queue. */
  private static final int FRUITLESS_CUTS = 20;

  /** How often a window that holds work back doubts that delays have to be so long. */
  private static final int PERIODS_BETWEEN_DOUBTS = 8;

  // A surge is noticed only after a while. Even an open window takes no more than this much of the
  // work that it is used to, or all that came meanwhile would have to be worked off first.
  private static final int OPEN_MILLIS = 300;
  static final int FIRST_SEATS = 512;

  private static final int TIMES_THE_CLUSTER = 3;
  private static final int LONGEST_PERIOD_MILLIS = 10_000;

  private final Settings.Door settings;
  private final Measure measure;
  private int limit;
  private int inUse;

  /** The delay in the last period, and what it would be without any queue. */
  private int delayMillis;

  private int bestMillis;

  /** No delay up to this is late. */
  private int excusedMillis;

  /** Follows a falling delay at once, and a rising one only if several samples in a row agree. */
  private int latestMillis;

  /** Seats served each second: smoothed, and the most that this has lately been. */
  private long rate;

  private long bestRate;

  /** Null if the last period was prompt. */
  private Lateness lateness;

  private int tightPeriods;

  /** Null until there is a sample. */
  private Period period;

  private static final class Period {
    final List<Integer> samples = new ArrayList<>();
    long startMillis;
    int ticks;
    int served;
    int mostInUse;
  }

  /** What late periods in a row have seen. */
  private static final class Lateness {
    final long rateBefore;
    int periods;
    int leastMillis = Integer.MAX_VALUE;
    int fruitlessCuts;

    Lateness(long rateBefore) {
      this.rateBefore = rateBefore;
    }
  }

  Window(Settings.Door settings, Measure measure, int bestMillis) {
    this.settings = settings;
    this.measure = measure;
    this.bestMillis = bestMillis;
    limit = settings.seats();
  }

  boolean hasRoom() {
    return inUse < limit && inUse < Math.max(FIRST_SEATS, bestRate * OPEN_MILLIS / 1_000);
  }

  /** Whether it holds nothing back, and has no reason to. */
  boolean isAtRest() {
    return limit == settings.seats() && lateness == null && period == null;
  }

  /** How long an answer is likely to take just now. */
  int expectedMillis() {
    return Math.max(delayMillis, latestMillis);
  }

  int bestMillis() {
    return bestMillis;
  }

  /** Whether a delay is late by some measure, given what this window knows of the best. */
  boolean isLate(int millis, Measure by) {
    return bestMillis != UNKNOWN && millis > Math.max(excusedMillis, targetMillis(by));
  }

  /** A shard is not to blame for what it has in common with the whole cluster. */
  void compareWith(Window cluster) {
    bestMillis = Math.max(bestMillis, cluster.bestMillis);
    excusedMillis = TIMES_THE_CLUSTER * cluster.delayMillis;
  }

  void take(int seats) {
    inUse += seats;
  }

  void giveBack(int seats) {
    if (period != null) {
      period.mostInUse = Math.max(period.mostInUse, inUse);
    }
    inUse -= seats;
  }

  void served(int seats) {
    if (period != null) {
      period.served += seats;
    }
  }

  void sample(int millis, long nowMillis) {
    latestMillis = Math.min(millis, 4 * latestMillis + 1);
    if (period == null && settings.samples() > 0) {
      period = new Period();
      period.startMillis = nowMillis;
    }
    if (period != null && period.samples.size() < settings.samples()) {
      period.samples.add(millis);
    }
  }

  void tick(long nowMillis) {
    if (period == null || ++period.ticks < settings.periodTicks()) {
      return;
    }
    measure(
        period, Math.clamp(nowMillis - period.startMillis, period.ticks, LONGEST_PERIOD_MILLIS));
    if (isLate(delayMillis, measure)) {
      shrink();
    } else {
      grow(period.mostInUse);
    }
    period = null;
  }

  private void measure(Period ended, int millis) {
    ended.samples.sort(Comparator.naturalOrder());
    delayMillis = ended.samples.get((ended.samples.size() - 1) / measure.oneIn);
    bestMillis = bestMillis == UNKNOWN ? delayMillis : Math.min(bestMillis, delayMillis);
    long newest = 1_000L * ended.served / millis;
    rate = rate == 0 ? newest : (3 * rate + newest) / 4;
    bestRate = Math.max(rate, bestRate * 31 / 32);
    if (ended.mostInUse >= limit && ++tightPeriods == PERIODS_BETWEEN_DOUBTS) {
      // Or a queue that was once taken for a slow disk would be kept for ever.
      bestMillis = bestMillis * 7 / 8;
      tightPeriods = 0;
    }
  }

  private int targetMillis(Measure by) {
    return 2 * bestMillis + by.timesSlack * settings.slackMillis();
  }

  private void shrink() {
    if (lateness == null) {
      lateness = new Lateness(bestRate);
    }
    lateness.periods = Math.min(lateness.periods + 1, settings.latePeriods());
    if (limit == settings.seats() && lateness.periods < settings.latePeriods()) {
      return;
    }
    int least = measure.timesLeastSeats * settings.leastSeats();
    long cut = Math.clamp(limit * 7L / 8, enoughSeats(), 2 * enoughSeats());
    limit = (int) Math.min(Math.max(cut, least), settings.seats() - 1);
    lateness.leastMillis = Math.min(lateness.leastMillis, delayMillis);
    // Cutting into a queue costs no throughput, and in the end it makes answers prompt.
    boolean fruitless = 4 * rate < 3 * lateness.rateBefore || limit == least;
    if (fruitless && ++lateness.fruitlessCuts == FRUITLESS_CUTS) {
      bestMillis = lateness.leastMillis;
      limit = Math.clamp(2 * enoughSeats(), limit, settings.seats());
      lateness = null;
    }
  }

  /**
   * By Little's law, this many seats carry the best recent rate at about the delay aimed for. With
   * fewer, any hiccup of a disk or a processor would be answered by starving the cluster.
   */
  private long enoughSeats() {
    return bestRate * targetMillis(Measure.QUICKER_ANSWERS) * 3 / 2 / 1_000;
  }

  private void grow(int mostInUse) {
    lateness = null;
    boolean roomToSpare = 2 * mostInUse < limit || 2 * delayMillis < targetMillis(measure);
    limit = Math.min(settings.seats(), limit + 1 + limit / (roomToSpare ? 3 : 16));
  }
}
