package dev.piecewise.store.server.monitor;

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

/**
 * The cluster's number of keys, for INFO. A count asks every shard, and many clients send INFO as
 * they connect. So they share one count, and a node counts for a twentieth of the time at most.
 */
public final class KeyCounter {
  private static final long WAIT_MILLIS = 250;
  private static final int REST_FACTOR = 19;
  private static final long LONGEST_REST_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Null until the node runs. */
  private Runnable ask;

  private CompletableFuture<Void> wait = CompletableFuture.completedFuture(null);
  private boolean counting;
  private long askedNanos;
  private long dueNanos = System.nanoTime();
  private OptionalLong keys = OptionalLong.empty();

  synchronized void start(Node node, Ref<Store.Request> coordinator) {
    Ref<Store.Reply> client = node.attach(coordinator, _ -> new Receiver(), Store.CLIENT);
    ask = () -> node.send(coordinator, new Store.Request(client, 0, new Command.CountKeys(), true));
  }

  /** Completes when {@link #latest} is as fresh as it can soon be. */
  public synchronized CompletableFuture<Void> refresh() {
    if (ask != null && !counting && System.nanoTime() - dueNanos >= 0) {
      counting = true;
      askedNanos = System.nanoTime();
      wait =
          new CompletableFuture<Void>().completeOnTimeout(null, WAIT_MILLIS, TimeUnit.MILLISECONDS);
      ask.run();
    }
    return wait;
  }

  /** Empty until every shard has answered a count. */
  public synchronized OptionalLong latest() {
    return keys;
  }

  private synchronized void answered(CommandResult result) {
    if (result instanceof CommandResult.Size(long count)) {
      keys = OptionalLong.of(count);
    }
    long nowNanos = System.nanoTime();
    dueNanos = nowNanos + Math.min(LONGEST_REST_NANOS, REST_FACTOR * (nowNanos - askedNanos));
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
