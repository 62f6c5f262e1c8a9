package dev.piecewise.checker.aim;

import dev.piecewise.checker.agent.ProbeHits;
import dev.piecewise.checker.step.CpuScheduler;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Shares a run's time by how often each check passes the edited lines, for the time that it has
 * had. Until that is known, the checks that are declared nearest to the edit go first.
 */
public final class Aim {
  /** The emphasis on a check that is declared far from the edit, where a near one has 1. */
  private static final double FAR = 0.04;

  /** What is added for passing the probes as often as the best check does. */
  private static final double BEST = 12;

  /** A check of other pieces too has fewer steps and promises to spare for this one. */
  private static final double FAR_BEST = 4;

  /** Enough to go before any other. */
  private static final double OVERDUE = 1000;

  /** For a check that would otherwise be inconclusive. */
  private static final double SHARES_WHEN_URGENT = 12;

  private record Entry(CpuScheduler.Share share, ProbeHits hits, int nearness) {}

  private final Probes probes;
  private final Set<String> packages;
  private final List<Entry> entries = new ArrayList<>();

  public Aim(Probes probes) {
    this.probes = probes;
    packages =
        probes.all().stream().map(it -> Edit.packageOf(it.type())).collect(Collectors.toSet());
  }

  /** How many names a suite's package shares with that of an edited class. */
  public int nearnessOf(Class<?> suite) {
    String[] own = suite == null ? new String[0] : suite.getPackageName().split("\\.", -1);
    return packages.stream()
        .mapToInt(it -> Arrays.mismatch(own, (it + ".?").split("\\.", -1)))
        .max()
        .orElse(0);
  }

  public void add(String check, Class<?> suite, CpuScheduler.Share share) {
    entries.add(new Entry(share, probes.hitsOf(check), nearnessOf(suite)));
  }

  /**
   * Weighs all checks anew.
   *
   * @param owedSeconds an even share. A check that cannot pass as it stands goes first until it has
   *     had several
   */
  public void update(double owedSeconds) {
    int nearest = entries.stream().mapToInt(Entry::nearness).max().orElse(0);
    double[] scores = scores();
    double best = Math.max(Arrays.stream(scores).max().orElse(0), Double.MIN_NORMAL);
    for (int index = 0; index < scores.length; index++) {
      Entry entry = entries.get(index);
      double reach = scores[index] / best;
      boolean overdue =
          entry.share.isUrgent() && entry.share.usedSeconds() < SHARES_WHEN_URGENT * owedSeconds;
      entry.share.emphasize(
          overdue
              ? OVERDUE
              : entry.nearness == nearest ? 1 + BEST * reach : FAR + FAR_BEST * reach);
    }
  }

  /**
   * Each probe has one point to give, so a branch that few checks reach counts for much. A root of
   * the rates keeps time for the slower checks, whose promises may be the only ones that it breaks.
   */
  private double[] scores() {
    double[] seconds = entries.stream().mapToDouble(it -> it.share.usedSeconds()).toArray();
    var scores = new double[seconds.length];
    var rates = new double[seconds.length];
    for (int probe = 0; probe < probes.all().size(); probe++) {
      double sum = 0;
      for (int index = 0; index < rates.length; index++) {
        int hits = entries.get(index).hits.at(probe);
        rates[index] = hits == 0 || seconds[index] <= 0 ? 0 : Math.cbrt(hits / seconds[index]);
        sum += rates[index];
      }
      for (int index = 0; sum > 0 && index < rates.length; index++) {
        scores[index] += rates[index] / sum;
      }
    }
    return scores;
  }
}
