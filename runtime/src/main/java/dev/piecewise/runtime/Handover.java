package dev.piecewise.runtime;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Gathers what one thread has for other lanes, so that each is woken once for all of it. */
final class Handover {
  private static final class Bundle {
    final List<Input> inputs = new ArrayList<>();
    long bytes;
  }

  private final Map<Lane, Bundle> bundles = new HashMap<>();

  /** The size is known for remote messages only, and is 0 for the rest. */
  void add(Lane lane, Input input, int bytes) {
    Bundle bundle = bundles.computeIfAbsent(lane, _ -> new Bundle());
    bundle.inputs.add(input);
    bundle.bytes += bytes;
  }

  void flush() {
    if (!bundles.isEmpty()) {
      bundles.forEach((lane, bundle) -> lane.post(bundle.inputs, bundle.bytes));
      bundles.clear();
    }
  }
}
