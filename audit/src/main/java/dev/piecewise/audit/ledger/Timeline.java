package dev.piecewise.audit.ledger;

import dev.piecewise.audit.ledger.Figures.Second;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.HdrHistogram.IntCountsHistogram;

/** What one lane saw in each second. Those of several lanes add up. */
final class Timeline {
  private static final long SECOND_NANOS = 1_000_000_000;
  private static final long LONGEST_MICROS = 60_000_000;

  private final long fromNanos;
  private final List<Tally> tallies = new ArrayList<>();

  /** Takes what comes before the first second. */
  private final Tally warmUp = new Tally();

  private static final class Tally {
    final IntCountsHistogram waits = new IntCountsHistogram(LONGEST_MICROS, 2);
    long committed;
    long refusals;
    long lost;

    void add(Tally other) {
      waits.add(other.waits);
      committed += other.committed;
      refusals += other.refusals;
      lost += other.lost;
    }

    Second second() {
      return new Second(committed, refusals, lost, millisAt(50), millisAt(99));
    }

    private double millisAt(double percentile) {
      return waits.getValueAtPercentile(percentile) / 1e3;
    }
  }

  Timeline(long fromNanos) {
    this.fromNanos = fromNanos;
  }

  void record(Request request, Answer answer, long nowNanos) {
    Tally due = at(request.intendedNanos);
    if (answer.isLost()) {
      due.lost++;
    } else {
      due.waits.recordValue(Math.min(LONGEST_MICROS, (nowNanos - request.intendedNanos) / 1_000));
    }
    if (answer == Answer.COMMITTED) {
      at(nowNanos).committed++;
    }
  }

  void countRefusal(long nowNanos) {
    at(nowNanos).refusals++;
  }

  void add(Timeline other) {
    for (int second = 0; second < other.tallies.size(); second++) {
      tally(second).add(other.tallies.get(second));
    }
  }

  /** The whole seconds up to a time. */
  List<Second> seconds(long untilNanos) {
    int count = (int) ((untilNanos - fromNanos) / SECOND_NANOS);
    return IntStream.range(0, count).mapToObj(second -> tally(second).second()).toList();
  }

  private Tally at(long nanos) {
    return nanos < fromNanos ? warmUp : tally((int) ((nanos - fromNanos) / SECOND_NANOS));
  }

  private Tally tally(int second) {
    while (tallies.size() <= second) {
      tallies.add(new Tally());
    }
    return tallies.get(second);
  }
}
