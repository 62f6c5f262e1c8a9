package dev.piecewise.store.frontend.monitor;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Ref;
import dev.piecewise.runtime.Node;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.contracts.store.CommandResult;
import dev.piecewise.store.contracts.store.Store;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * The cluster's number of keys, for INFO. A count asks every shard, and many clients send INFO as
 * they connect. So they share one count for twenty times as long as it took, or until it is too
 * old.
 */
public final class KeyCounter {
  private static final long WAIT_MILLIS = 250;
  private static final int REST_FACTOR = 19;
  private static final long OLDEST_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** If the last count is too old. Every request is answered within 2 s. */
  private static final long LONGEST_WAIT_MILLIS = 1_750;

  private final LongSupplier clock;

  /** Null until the node runs. */
  private Runnable ask;

  private CompletableFuture<Void> wait = CompletableFuture.completedFuture(null);
  private boolean counting;
  private long askedNanos;
  private long dueNanos;
  private long tooOldNanos;
  private OptionalLong keys = OptionalLong.empty();

  KeyCounter() {
    this(System::nanoTime);
  }

  KeyCounter(LongSupplier clock) {
    this.clock = clock;
    dueNanos = clock.getAsLong();
  }

  void start(Node node, Ref<Store.Request> coordinator) {
    Ref<Store.Reply> client = node.attach(coordinator, _ -> new Receiver(), Store.CLIENT);
    start(
        () -> node.send(coordinator, new Store.Request(client, 0, new Command.CountKeys(), true)));
  }

  synchronized void start(Runnable asking) {
    ask = asking;
  }

  /** Completes when {@link #latest} is as fresh as it can soon be. */
  public synchronized CompletableFuture<Void> refresh() {
    if (ask != null && !counting && clock.getAsLong() - dueNanos >= 0) {
      counting = true;
      askedNanos = clock.getAsLong();
      wait =
          new CompletableFuture<Void>()
              .completeOnTimeout(
                  null, isTooOld() ? LONGEST_WAIT_MILLIS : WAIT_MILLIS, TimeUnit.MILLISECONDS);
      ask.run();
    }
    return wait;
  }

  /**
   * Empty until every shard has answered a count, and while one that is too old is being renewed.
   */
  public synchronized OptionalLong latest() {
    return counting && isTooOld() ? OptionalLong.empty() : keys;
  }

  private boolean isTooOld() {
    return keys.isPresent() && clock.getAsLong() - tooOldNanos >= 0;
  }

  synchronized void answered(CommandResult result) {
    if (result instanceof CommandResult.Size(long count)) {
      keys = OptionalLong.of(count);
    }
    long nowNanos = clock.getAsLong();
    tooOldNanos = askedNanos + OLDEST_NANOS;
    dueNanos = nowNanos + Math.min(tooOldNanos - nowNanos, REST_FACTOR * (nowNanos - askedNanos));
    counting = false;
    wait.complete(null);
  }

  private final class Receiver implements Machine<Store.Reply> {
    @Override
    public void receive(Store.Reply reply, Context context) {
      answered(reply.answer());
    }
  }
}
