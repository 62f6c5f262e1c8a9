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

  /** What a window minds. */
  enum Measure {
    /** The lower quartile, which no one shard can raise. */
    QUICKER_ANSWERS(4, 1, 4),
    /** The median, with twice the slack, so that it stands out from a general slowness. */
    USUAL_ANSWERS(2, 2, 1);

    private final int oneIn;
    private final int slacks;
    private final int leasts;

    Measure(int oneIn, int slacks, int leasts) {
 this.leasts = leasts;
      this.oneIn = oneIn;
      this.slacks = slacks;
    }
  }

  /** For how long the evidence must hold, before the delay without a queue is thought to differ. */
  private static final int PERIODS_TO_CHANGE_BEST = 8;

  private final Settings.Door settings;
  private final Measure measure;
  private int limit;
  private int inUse;

  /** The delay in the last period, and what it would be without any queue. */
  private int delayMillis;

  private int bestMillis;

  /** The most seats that were given back in one period, lately. */
  private int turnover;

  private int latePeriods;
  private int tightPeriods;

  /** Null unless answers have been late in every period since the window was last cut. */
  private Cuts cuts;

  // What the current period has seen. It begins with its first sample.
  private final List<Integer> samples = new ArrayList<>();
  private int ticks;
  private int givenBack;
  private int mostInUse;

  private record Cuts(int turnoverBefore, int costlyPeriods, int leastDelayMillis) {}

  Window(Settings.Door settings, Measure measure, int bestMillis) {
    this.settings = settings;
    this.measure = measure;
    this.bestMillis = bestMillis;
    limit = settings.seats();
  }

  boolean hasRoom() {
    return inUse < limit;
  }

  /** Whether it holds nothing back, and has no reason to. */
  boolean isAtRest() {
    return limit == settings.seats() && latePeriods == 0 && samples.isEmpty();
  }

  int delayMillis() {
    return delayMillis;
  }

  int bestMillis() {
    return bestMillis;
  }

  /** Whether a delay is late by some measure, given what this window knows of the best. */
  boolean isLate(int millis, Measure by) {
    return bestMillis != UNKNOWN && millis > targetMillis(by);
  }

  void take(int seats) {
    inUse += seats;
  }

  void giveBack(int seats) {
    if (!samples.isEmpty()) {
      mostInUse = Math.max(mostInUse, inUse);
      givenBack += seats;
    }
    inUse -= seats;
  }

  void sample(int millis) {
    if (samples.size() < settings.samples()) {
      samples.add(millis);
    }
  }

  void tick(int tickMillis) {
    if (samples.isEmpty() || ++ticks < settings.periodTicks()) {
      return;
    }
    samples.sort(Comparator.naturalOrder());
    delayMillis = samples.get((samples.size() - 1) / measure.oneIn);
    bestMillis = bestMillis == UNKNOWN ? delayMillis : Math.min(bestMillis, delayMillis);
    turnover = Math.max(givenBack, (int) (turnover * 63L / 64));
    if (mostInUse >= limit && ++tightPeriods == PERIODS_TO_CHANGE_BEST) {
      // Or a queue that was once taken for a slow disk would be kept for ever.
      bestMillis = bestMillis * 7 / 8;
      tightPeriods = 0;
    }
    if (isLate(delayMillis, measure)) {
      shrink(ticks * tickMillis);
    } else {
      grow();
    }
    samples.clear();
    ticks = 0;
    givenBack = 0;
    mostInUse = 0;
  }

  private int targetMillis(Measure by) {
    return 2 * bestMillis + by.slacks * settings.slackMillis();
  }

  private void shrink(int periodMillis) {
    latePeriods = Math.min(latePeriods + 1, settings.latePeriods());
    if (limit == settings.seats() && latePeriods < settings.latePeriods()) {
      return;
    }
    // By Little's law, this many seats carry the best recent rate at about the delay aimed for.
    // With fewer, any hiccup of a disk or a processor would be answered by starving the cluster.
    long enough = 3L * turnover * targetMillis(measure) / (2L * periodMillis);
    int least = measure.leasts * settings.leastSeats();
    limit = (int) Math.max(least, Math.clamp(limit * 7L / 8, enough, 2 * enough));
    limit = Math.min(limit, settings.seats() - 1);
    // While a backlog drains, its answers say nothing about the present limit.
    if (inUse <= 2 * limit) {
      judgeCuts(least);
    }
  }

  /** If cuts cost half the rate and answers stay late, it is no queue but a slow disk or link. */
  private void judgeCuts(int least) {
    if (cuts == null) {
      cuts = new Cuts(turnover, 0, delayMillis);
    }
    boolean costly = 2 * givenBack < cuts.turnoverBefore() || limit == least;
    cuts =
        new Cuts(
            cuts.turnoverBefore(),
            costly ? cuts.costlyPeriods() + 1 : 0,
            Math.min(delayMillis, cuts.leastDelayMillis()));
    if (cuts.costlyPeriods() == PERIODS_TO_CHANGE_BEST) {
      bestMillis = cuts.leastDelayMillis();
      cuts = null;
    }
  }

  private void grow() {
    latePeriods = 0;
    cuts = null;
    boolean roomToSpare = 2 * mostInUse < limit || 2 * delayMillis < targetMillis(measure);
    limit = Math.min(settings.seats(), limit + 1 + limit / (roomToSpare ? 3 : 16));
  }
}
