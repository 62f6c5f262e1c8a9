package dev.piecewise.runtime;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Gathers what one thread has for one kind of inbox, so that each loop gets it all at once. */
final class CrossLoopBatch {
  private static final class Bundle {
    final List<LoopTask> inputs = new ArrayList<>();
    long bytes;
  }

  private final Map<MachineLoop, Bundle> bundles = new HashMap<>();

  private final Inbox.Kind kind;

  CrossLoopBatch(Inbox.Kind kind) {
    this.kind = kind;
  }

  /** The size is known for remote messages only, and is 0 for the rest. */
  void add(MachineLoop machineLoop, LoopTask loopTask, int bytes) {
    Bundle bundle = bundles.computeIfAbsent(machineLoop, _ -> new Bundle());
    bundle.inputs.add(loopTask);
    bundle.bytes += bytes;
  }

  void flush() {
    if (!bundles.isEmpty()) {
      bundles.forEach((machineLoop, bundle) -> machineLoop.post(kind, bundle.inputs, bundle.bytes));
      bundles.clear();
    }
  }
}
