package dev.piecewise.audit.ledger;

import java.util.random.RandomGenerator;

/**
 * Draws rank {@code r} (from 0) with a weight of {@code 1 / (r + 1)^exponent}, exactly and with no
 * table, by rejection-inversion (Hörmann and Derflinger, 1996).
 */
public final class Zipf {
  private final long ranks;
  private final double exponent;
  private final double lowestArea;
  private final double highestArea;

  public Zipf(long ranks, double exponent) {
    this.ranks = ranks;
    this.exponent = exponent;
    this.lowestArea = area(1.5) - 1;
    this.highestArea = area(ranks + 0.5);
  }

  public int draw(RandomGenerator random) {
    return Math.toIntExact(drawLong(random));
  }

  long drawLong(RandomGenerator random) {
    while (true) {
      double area = random.nextDouble(lowestArea, highestArea);
      long candidate = Math.clamp(Math.round(inverseOfArea(area)), 1, ranks);
      // The curve is convex, so each rank's strip is at least as large as its weight.
      if (area >= area(candidate + 0.5) - Math.pow((double) candidate, -exponent)) {
        return candidate - 1;
      }
    }
  }

  /** The area under the curve of weights, from 1 to {@code x}. */
  private double area(double x) {
    double power = 1 - exponent;
    return power == 0 ? Math.log(x) : Math.expm1(power * Math.log(x)) / power;
  }

  private double inverseOfArea(double area) {
    double power = 1 - exponent;
    return Math.exp(power == 0 ? area : Math.log1p(power * area) / power);
  }
}
