package dev.piecewise.runtime;

import dev.piecewise.runtime.disk.DiskFault;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's counters, and whether it still runs. Thread-safe. */
final class NodeHealth {
  private static final Logger log = LoggerFactory.getLogger(Node.class);

  private final Consumer<Throwable> onFailure;
  private final Map<String, LongAdder> marks = new ConcurrentHashMap<>();
  private final AtomicBoolean ended = new AtomicBoolean();
  private volatile Throwable diskFault;

  NodeHealth(Consumer<Throwable> onFailure) {
    this.onFailure = onFailure;
  }

  void mark(String name) {
    LongAdder count = marks.get(name);
    (count != null ? count : marks.computeIfAbsent(name, _ -> new LongAdder())).increment();
  }

  Map<String, Long> marks() {
    var counts = new TreeMap<String, Long>();
    marks.forEach((name, count) -> counts.put(name, count.sum()));
    return counts;
  }

  /** A crash is a fault that the protocols are checked against. Limping on is not. */
  void fail(Throwable cause) {
    if (ended.compareAndSet(false, true)) {
      try {
        diskFault = DiskFault.behind(cause).orElse(null);
        if (diskFault != null) {
          log.warn("This node is stopping for its disk: {}.", diskFault.getMessage());
        } else {
          log.error("This node is stopping", cause);
        }
      } finally {
        onFailure.accept(cause);
      }
    }
  }

  /** What the disk did to stop the node, or null. */
  Throwable diskFault() {
    return diskFault;
  }

  void end() {
    ended.set(true);
  }

  boolean hasEnded() {
    return ended.get();
  }
}
