package dev.piecewise.store.participant;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** How long some requests took. One that was refused or never answered is infinitely slow. */
final class Waits {
  private final List<Long> micros = new ArrayList<>();
  private long offered;

  void offer() {
    offered++;
  }

  void answer(long waitMicros) {
    micros.add(waitMicros);
  }

  long longerThan(int millis) {
    return offered - micros.stream().filter(it -> it <= 1_000L * millis).count();
  }

  double millis(double quantile) {
    Collections.sort(micros);
    int place = (int) (quantile * (offered - 1));
    return place < micros.size() ? micros.get(place) / 1e3 : Double.POSITIVE_INFINITY;
  }
}
