package dev.piecewise.checker.step;

import dev.piecewise.checker.agent.ProbeHits;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;

/**
 * Shares some cores among searches that all run at once. A thread works only while it has a turn,
 * and the next turn goes to the search that has had least for its weight. Turns start short, so
 * that every search soon gets a look, and grow, so that switching costs little.
 *
 * <p>A thread asks for a turn only where it holds no lock, and gives it up whenever it waits.
 */
public final class CpuScheduler {
  private static final long SHORTEST_NANOS = 25_000_000;
  private static final long LONGEST_NANOS = 1_000_000_000;

  /** A turn is this much of what its search has had so far. */
  private static final double GROWTH = 0.25;

  private static final double FAVOUR = 3;
  private static final double URGENCY = 12;

  private final List<Turn> waiting = new ArrayList<>();
  private int free;
  private volatile boolean stopped;

  public CpuScheduler(int cores) {
    free = cores;
  }

  /** Makes the time of every search end now. */
  public void stop() {
    stopped = true;
  }

  public boolean isStopped() {
    return stopped;
  }

  /** One search's claim on the cores. */
  public final class Share {
    private final double weight;
    private volatile BooleanSupplier favoured = () -> false;
    private volatile BooleanSupplier urgent = () -> false;
    private volatile double emphasis = 1;
    private volatile ProbeHits hits;
    private long usedNanos;

    public Share(double weight) {
      this.weight = weight;
    }

    /** A search that has yet to get where it must would otherwise end without a verdict. */
    public void favourWhile(BooleanSupplier behind) {
      favoured = behind;
    }

    /** One that cannot pass as it stands, not even as a partial sample. */
    public void urgeWhile(BooleanSupplier failing) {
      urgent = failing;
    }

    public boolean isUrgent() {
      return urgent.getAsBoolean();
    }

    /** Multiplies its weight, from the next turn that is dealt. */
    public void emphasize(double factor) {
      emphasis = factor;
    }

    /** Has the threads that take its turns count the probes that they pass. */
    public void countProbesIn(ProbeHits counts) {
      hits = counts;
    }

    public double usedSeconds() {
      synchronized (CpuScheduler.this) {
        return usedNanos / 1e9;
      }
    }

    public boolean isStopped() {
      return stopped;
    }

    /** Returns when this thread has a turn that has not run out. */
    void take(SearchWorker searchWorker) {
      Turn last = searchWorker.turn;
      if (last == null || System.nanoTime() - last.endNanos > 0) {
        var next =
            new Turn(
                this,
                weight * (urgent.getAsBoolean() ? URGENCY : favoured.getAsBoolean() ? FAVOUR : 1));
        synchronized (CpuScheduler.this) {
          waiting.add(next);
          searchWorker.endTurn();
          deal();
        }
        next.dealt.acquireUninterruptibly();
        searchWorker.turn = next;
        searchWorker.countProbesIn(hits);
      }
    }
  }

  final class Turn {
    private final Share share;
    private final double weight;
    private final Semaphore dealt = new Semaphore(0);
    private long endNanos;
    private boolean ended;

    private Turn(Share share, double weight) {
      this.weight = weight;
      this.share = share;
    }

    private double rank() {
      return (share.usedNanos + SHORTEST_NANOS) / (weight * share.emphasis);
    }

    /** It is paid for in advance, or all of one search's threads would be dealt turns at once. */
    private void begin() {
      long nanos = Math.clamp((long) (GROWTH * share.usedNanos), SHORTEST_NANOS, LONGEST_NANOS);
      share.usedNanos += nanos;
      endNanos = System.nanoTime() + nanos;
      dealt.release();
    }

    void end() {
      synchronized (CpuScheduler.this) {
        if (!ended) {
          ended = true;
          share.usedNanos += System.nanoTime() - endNanos;
          free++;
          deal();
        }
      }
    }
  }

  private void deal() {
    for (; free > 0 && !waiting.isEmpty(); free--) {
      Turn next = Collections.min(waiting, Comparator.comparingDouble(Turn::rank));
      waiting.remove(next);
      next.begin();
    }
  }
}
