package dev.piecewise.runtime;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Ref;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** The timers, clocks and random numbers of a machine that runs alone, outside any {@link Node}. */
public abstract class StandaloneContext implements Context {
  private final Ref<?> self;
  private final ScheduledExecutorService thread;
  private final SecureRandom random = new SecureRandom();
  private final long incarnation = random.nextLong(1, Long.MAX_VALUE);
  private final Map<Object, Future<?>> timers = new HashMap<>();

  /** Takes the one thread on which all of the machine's handlers run. */
  protected StandaloneContext(Ref<?> self, ScheduledExecutorService thread) {
    this.self = self;
    this.thread = thread;
  }

  /** A timer has fired. */
  protected abstract void remind(Object reminder);

  protected final void cancelAll() {
    timers.values().forEach(timer -> timer.cancel(false));
    timers.clear();
  }

  @Override
  public Ref<?> self() {
    return self;
  }

  @Override
  public <M> Ref<M> create(Interface<M> face) {
    throw new UnsupportedOperationException("a machine that runs alone creates no other");
  }

  @Override
  public <M> Ref<M> create(Interface<M> face, String name) {
    return create(face);
  }

  @Override
  public void setTimer(Object reminder, Duration earliest, Duration latest) {
    cancel(reminder);
    Runnable fire =
        () -> {
          timers.remove(reminder);
          remind(reminder);
        };
    long nanos = random.nextLong(earliest.toNanos(), latest.toNanos() + 1);
    timers.put(reminder, thread.schedule(fire, nanos, TimeUnit.NANOSECONDS));
  }

  /** It has no peers to suspect. */
  @Override
  public void onSuspicion(int node, Object reminder) {
    cancel(reminder);
  }

  @Override
  public void soon(Object reminder) {
    setTimer(reminder, Duration.ZERO);
  }

  @Override
  public void cancel(Object reminder) {
    Optional.ofNullable(timers.remove(reminder)).ifPresent(timer -> timer.cancel(false));
  }

  @Override
  public int choose(int bound) {
    return random.nextInt(bound);
  }

  @Override
  public long incarnation() {
    return incarnation;
  }

  @Override
  public long clockMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public long elapsedMillis() {
    return Uptime.SYSTEM.getAsLong();
  }
}
