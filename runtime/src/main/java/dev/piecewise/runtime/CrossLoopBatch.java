package dev.piecewise.runtime;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Gathers what one thread has for other lanes, so that each is woken once for all of it. */
final class CrossLoopBatch {
  private static final class Bundle {
    final List<LoopTask> inputs = new ArrayList<>();
    long bytes;
  }

  private final Map<MachineLoop, Bundle> bundles = new HashMap<>();

  /** The size is known for remote messages only, and is 0 for the rest. */
  void add(MachineLoop machineLoop, LoopTask loopTask, int bytes) {
    Bundle bundle = bundles.computeIfAbsent(machineLoop, _ -> new Bundle());
    bundle.inputs.add(loopTask);
    bundle.bytes += bytes;
  }

  void flush() {
    if (!bundles.isEmpty()) {
      bundles.forEach((machineLoop, bundle) -> machineLoop.post(bundle.inputs, bundle.bytes));
      bundles.clear();
    }
  }
}
