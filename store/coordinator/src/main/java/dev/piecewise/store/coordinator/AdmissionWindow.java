package dev.piecewise.store.coordinator;

import dev.piecewise.machine.Trial;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.Require;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * So many permits, and the requests that wait for them. Clients take turns, so one that asks for
 * much delays mostly itself.
 *
 * <p>Its size is fixed in time, since machines differ tenfold in speed: each timely vote adds half
 * a permit if they are wanted, and each late one takes half away. Unused permits lapse, so that the
 * backlog after a stall does not all begin at once.
 */
final class AdmissionWindow {
  static final int NO_SHARD = -1;

  /**
   * A queue that moves with gaps gets so many times as long: it may be draining after a failover.
   */
  private static final int PATIENCE_WITH_GAPS = 5;

  /** A few delegates with a permit each would leave their shard idle. */
  private static final int NARROWEST_PART = 12;

  private static final int NARROW_TIMES_LEAST = 4;

  /** The shard that it is for, or {@link #NO_SHARD}. */
  final int shard;

  /** The next client to be served is first, and so is the oldest request of each. */
  private final SequencedMap<Ref<?>, Deque<OpenRequest>> waiting = new LinkedHashMap<>();

  /** The most permits by its leader's advice, or 0 if there is none; and when that lapses. */
  int advisedPermits;

  long advisedUntilMillis;

  private final int least;
  private final int idle;
  private int halfPermits;
  private int inUse;
  private int inUseByOldest;

  // These count from when the queue was last empty.
  private int ticks;
  private int servedAtTick;
  private int movingSinceTick;
  private int movingTicks;

  /** Late votes leave it {@code least} permits, and disuse leaves it {@code idle}. */
  AdmissionWindow(int shard, int least, int idle) {
    this.shard = shard;
    this.least = least;
    this.idle = idle;
    halfPermits = 2 * idle;
  }

  boolean isForAShard() {
    return shard != NO_SHARD;
  }

  boolean isNarrowest() {
    return halfPermits == 2 * least;
  }

  /**
   * Votes change a window in proportion to its rate, so a coordinator would keep all that it has
   * won from the others. A narrow one therefore bears votes that are a little late.
   */
  boolean isNarrow() {
    return halfPermits < 2 * NARROW_TIMES_LEAST * least;
  }

  int permits() {
    return Math.max(floor(), halfPermits / 2);
  }

  boolean hasRoom() {
    return 2 * inUse < halfPermits || inUse < floor();
  }

  int inUse() {
    return inUse;
  }

  private int little;
  private int votes;
  private long sinceMillis;
  private double votesPerMilli;
  private double delayMillis;

  void noteFlow(int voteTicks, boolean isCopy, long nowMillis) {
    votes += isCopy ? 0 : 1;
    delayMillis += (Math.min(10 * voteTicks + 5, Trial.A.on() ? Trial.A.get() : 100) - delayMillis) / 16;
    if (nowMillis - sinceMillis >= 250) {
      double latest = (double) votes / (nowMillis - sinceMillis);
      votesPerMilli += (latest - votesPerMilli) / (latest > votesPerMilli ? 8 : 32);
      votes = 0;
      sinceMillis = nowMillis;
    }
    little = (int) (Trial.LITTLE.get() * votesPerMilli * delayMillis / 100);
  }

  private int floor() {
    return Math.max(little, isForAShard() ? Trial.SHARDFLOOR.get() : least < 16 ? 0 : idle > least ? Trial.FLOOR.get() / 4 : Trial.FLOOR.get());
  }

  boolean isUnused() {
    return inUse == 0;
  }

  boolean isIdle() {
    return isUnused() && isEmpty();
  }

  /** Whether it would have room if no client had more than its oldest request under way. */
  boolean hasRoomForAnOldest() {
    return 2 * inUseByOldest < halfPermits;
  }

  void acquire(OpenRequest open) {
    inUse++;
    inUseByOldest += open.admittedAsOldest ? 1 : 0;
  }

  void release(OpenRequest open) {
    Require.that(inUse > 0, "a permit is released once");
    inUse--;
    inUseByOldest -= open.admittedAsOldest ? 1 : 0;
  }

  void noteVote(boolean isTimely, int most) {
    if (!isTimely || (8 * inUse < halfPermits && halfPermits > 2 * idle)) {
      halfPermits--;
    } else if (4 * inUse >= halfPermits) {
      halfPermits++;
    }
    halfPermits =
        Math.max(
            2 * Math.max(least, advisedPermits / NARROWEST_PART), Math.min(halfPermits, 2 * most));
  }

  boolean isEmpty() {
    return waiting.isEmpty();
  }

  Set<Ref<?>> waitingClients() {
    return waiting.keySet();
  }

  void add(OpenRequest open) {
    if (isEmpty()) {
      ticks = 0;
      servedAtTick = -1;
      movingSinceTick = 0;
      movingTicks = 0;
    }
    open.queuedAtTick = ticks;
    var requests = waiting.computeIfAbsent(open.request.client(), _ -> new ArrayDeque<>(4));
    if (open.request.patient()) {
      TagOrder.insert(open, requests);
    } else {
      requests.add(open);
    }
  }

  /** Gives the next turn to a client whose first request meets a condition, if there is one. */
  boolean giveTurnTo(Predicate<OpenRequest> condition) {
    for (Map.Entry<Ref<?>, Deque<OpenRequest>> client : waiting.entrySet()) {
      if (condition.test(client.getValue().getFirst())) {
        waiting.putFirst(client.getKey(), client.getValue());
        return true;
      }
    }
    return false;
  }

  /** The same if the turn is a heavy request's. Each yields only once, so that none starves. */
  void giveAHeavyTurnTo(Predicate<OpenRequest> condition) {
    OpenRequest next = isEmpty() ? null : waiting.firstEntry().getValue().getFirst();
    if (next != null && next.isHeavy() && !next.hasYielded) {
      next.hasYielded = giveTurnTo(condition);
    }
  }

  OpenRequest next() {
    Map.Entry<Ref<?>, Deque<OpenRequest>> first = waiting.firstEntry();
    OpenRequest open = first.getValue().removeFirst();
    if (first.getValue().isEmpty()) {
      waiting.remove(first.getKey());
    } else {
      waiting.putLast(first.getKey(), first.getValue());
    }
    servedAtTick = ticks;
    return open;
  }

  /** Hands over each client's oldest requests, for as long as they meet a condition. */
  void removeOldestIf(Predicate<OpenRequest> condition, Consumer<OpenRequest> taker) {
    for (Deque<OpenRequest> requests : waiting.values()) {
      while (!requests.isEmpty() && condition.test(requests.getFirst())) {
        taker.accept(requests.removeFirst());
      }
    }
    waiting.values().removeIf(Deque::isEmpty);
  }

  /** The same for all that meet it, wherever they stand, but only once in so many ticks. */
  void sweepEvery(int period, Predicate<OpenRequest> condition, Consumer<OpenRequest> taker) {
    if (ticks % period != 0) {
      return;
    }
    for (Deque<OpenRequest> requests : waiting.values()) {
      for (int left = requests.size(); left > 0; left--) {
        OpenRequest open = requests.removeFirst();
        if (condition.test(open)) {
          taker.accept(open);
        } else {
          requests.add(open);
        }
      }
    }
    waiting.values().removeIf(Deque::isEmpty);
  }

  /** Only a window with a queue needs ticks. */
  void tick() {
    if (servedAtTick != ticks++) {
      movingSinceTick = ticks;
    } else {
      movingTicks++;
    }
  }

  int ticksWaitedBy(OpenRequest open) {
    return ticks - open.queuedAtTick;
  }

  int ticksSinceServed() {
    return ticks - servedAtTick;
  }

  /** For how long the queue has kept moving, and has not drained. */
  int backlogTicks() {
    return Math.max(ticks - movingSinceTick, movingTicks / PATIENCE_WITH_GAPS);
  }
}
