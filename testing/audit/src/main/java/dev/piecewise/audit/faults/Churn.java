package dev.piecewise.audit.faults;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.piecewise.audit.history.Stopwatch;
import dev.piecewise.audit.operator.Nodes;
import dev.piecewise.audit.operator.Operator;
import dev.piecewise.audit.operator.Status;
import dev.piecewise.store.client.Cluster;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Keeps shards moving behind the faults, one after another. Nothing joins shards again, so it
 * splits one only when asked, and that is when a fault is about to strike.
 */
final class Churn {
  private final Operator operator;
  private final Stopwatch clock;
  private final Nodes nodes;
  private final int hottestSlot;
  private final FaultRandom faultRandom;
  private final Thread thread = Thread.ofPlatform().daemon().name("churn").unstarted(this::run);

  /** Held for the length of each change. */
  private final Semaphore turn = new Semaphore(1, true);

  private final AtomicBoolean splitWanted = new AtomicBoolean();
  private final List<Event> finished = new CopyOnWriteArrayList<>();
  private volatile Change current;

  Churn(Operator operator, Stopwatch clock, Nodes nodes, int hottestSlot, FaultRandom faultRandom) {
    this.operator = operator;
    this.clock = clock;
    this.nodes = nodes;
    this.hottestSlot = hottestSlot;
    this.faultRandom = faultRandom;
  }

  void start() {
    thread.start();
  }

  void splitNext() {
    splitWanted.set(true);
  }

  /** Waits for the change that is under way, with no fault in its way, and begins no other. */
  void holdOff() throws InterruptedException {
    if (!turn.tryAcquire(operator.recovery().toMillis(), MILLISECONDS)) {
      throw current.overdue();
    }
  }

  void carryOn() {
    turn.release();
  }

  void stop() {
    thread.interrupt();
  }

  List<Event> finished() {
    return List.copyOf(finished);
  }

  private void run() {
    try {
      while (true) {
        faultRandom.hold(0, 400);
        turn.acquire();
        try {
          change(splitWanted.getAndSet(false));
        } catch (IneffectiveFault | IOException _) {
          // There is nothing to do here, or nobody to ask just now.
        } finally {
          turn.release();
        }
      }
    } catch (InterruptedException _) {
      if (current != null) {
        current.abandon();
      }
    }
  }

  private void change(boolean splits) throws IOException, InterruptedException {
    if (!splits && nodes.holders().size() <= Change.REPLICAS) {
      return;
    }
    Status status = operator.status();
    int slot = faultRandom.oneIn(4) ? hottestSlot : faultRandom.between(0, Cluster.SLOTS);
    if (splits && status.ownerOf(slot).state().equals("unavailable")) {
      // The nodes that know of its latest split may be the ones that are down.
      return;
    }
    current =
        splits
            ? Change.split(operator, status, slot, faultRandom)
            : Change.move(operator, status, slot, nodes.holders(), faultRandom);
    double from = clock.seconds();
    current.begin();
    while (!current.endsWithin(Duration.ofSeconds(1))) {
      // Faults may hold it up for any time. Whoever ends them sets the limit.
    }
    String kind = (splits ? Fault.SPLIT : Fault.MOVE).toString();
    finished.add(new Event(kind, current.toString(), from, clock.seconds(), null));
  }
}
