package dev.piecewise.checker.search;

import dev.piecewise.checker.world.Ready;
import java.util.List;
import java.util.SplittableRandom;

/** Picks the steps of one run. */
interface Scheduler {
  /** How often the network and the nodes fail, as chances for each step. */
  record Weather(double loss, double duplication, double crash, double cut) {
    static Weather mild(double crash) {
      return new Weather(0.02, 0.02, crash, 0.3);
    }

    static Weather random(double crash, SplittableRandom random) {
      double[] rates = {0, 0, 0.01, 0.05, 0.2};
      return new Weather(
          rates[random.nextInt(rates.length)],
          rates[random.nextInt(rates.length)],
          crash * Math.pow(2, random.nextInt(-1, 4)),
          random.nextDouble());
    }
  }

  Weather weather();

  /** One of some steps, of which there is at least one. */
  Ready pick(List<Ready> ready);
}
