package dev.piecewise.audit.faults;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/** The chances of one fault. Each has its own, so what one draws cannot shift the next. */
record FaultRandom(SplittableRandom random) {
  FaultRandom split() {
    return new FaultRandom(random.split());
  }

  boolean oneIn(int count) {
    return random.nextInt(count) == 0;
  }

  int between(int least, int bound) {
    return random.nextInt(least, bound);
  }

  <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  <T> List<T> shuffled(List<T> items) {
    var order = new ArrayList<>(items);
    Collections.shuffle(order, random);
    return order;
  }

  void hold(int leastMillis, int mostMillis) throws InterruptedException {
    Thread.sleep(between(leastMillis, mostMillis));
  }
}
