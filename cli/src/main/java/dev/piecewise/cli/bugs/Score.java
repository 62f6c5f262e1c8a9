package dev.piecewise.cli.bugs;

import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;

/** How one way of searching did on one bug, over all seeds. */
record Score(List<Trial> trials) {
  /** The lower median comes first, or if both are unknown, the more finds. */
  static final Comparator<Score> BEST_FIRST =
      Comparator.comparing(Score::medianIsAMiss)
          .thenComparingLong(score -> score.medianIsAMiss() ? -score.found() : 0)
          .thenComparingDouble(score -> score.median(Trial::cpuSeconds));

  /** A report counts only if it replays. */
  long found() {
    return trials.stream().filter(Trial::replays).count();
  }

  long alarms() {
    return trials.stream().filter(Trial::raisedAlarm).count();
  }

  /** Whether the median is only a lower bound, since it rests on a search that found nothing. */
  boolean medianIsAMiss() {
    return found() <= trials.size() / 2;
  }

  /** A miss ranks after every find, and counts as what it used. */
  double median(ToDoubleFunction<Trial> cost) {
    double[] costs =
        trials.stream()
            .sorted(Comparator.comparing((Trial it) -> !it.replays()).thenComparingDouble(cost))
            .mapToDouble(cost)
            .toArray();
    return (costs[(costs.length - 1) / 2] + costs[costs.length / 2]) / 2;
  }

  /** Null if it is unknown. */
  Double exactMedian(ToDoubleFunction<Trial> cost) {
    return medianIsAMiss() ? null : median(cost);
  }

  @Override
  public String toString() {
    return String.format(
        Locale.ROOT,
        "%d/%d %10s",
        found(),
        trials.size(),
        String.format(
            Locale.ROOT, "%s%.1f", medianIsAMiss() ? "> " : "", median(Trial::cpuSeconds)));
  }
}
