package dev.piecewise.store.identity.link;

import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Ref;
import dev.piecewise.runtime.StandaloneContext;
import dev.piecewise.runtime.net.RpcClient;
import dev.piecewise.store.identity.quorum.LeaseTimes;
import dev.piecewise.store.identity.quorum.Procedure;
import dev.piecewise.store.identity.quorum.WitnessLink;
import dev.piecewise.store.identity.quorum.WitnessLink.Delivery;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Answer;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Call;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutionException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Carries calls to witnesses, for a node's machines and for procedures. Thread-safe. */
public final class WitnessClient implements AutoCloseable {
  private final RpcClient rpc;
  private final Map<String, String> problems = new ConcurrentSkipListMap<>();

  public WitnessClient(RpcClient rpc) {
    this.rpc = rpc;
  }

  /**
   * The machine that serves {@link WitnessLink#LINK} on a node.
   *
   * @param sender hands a delivery to a machine of that node, from another thread
   */
  public Machine<WitnessLink.Send> link(BiConsumer<Ref<Delivery>, Delivery> sender) {
    return (send, _) -> deliver(send, delivery -> sender.accept(send.client(), delivery));
  }

  /** An answer that takes longer than a lease is of no use. */
  private void deliver(WitnessLink.Send send, Consumer<Delivery> receiver) {
    var _ = call(send.address(), send.call(), LeaseTimes.LEASE).thenAccept(receiver);
  }

  private CompletableFuture<Delivery> call(String address, Call call, Duration timeout) {
    return rpc.call(address, call, timeout)
        .handle(
            (reply, failure) -> {
              if (reply instanceof Answer answer) {
                problems.remove(address);
                return new WitnessLink.Received(address, answer);
              }
              problems.put(
                  address, failure == null ? address + ": it is no witness" : failure.getMessage());
              return new WitnessLink.Failed(address);
            });
  }

  /** For each address at which the last call failed, the address and the reason. */
  public Collection<String> problems() {
    return Map.copyOf(problems).values().stream().sorted().toList();
  }

  /** Asks all at once for everything that they hold, and returns the answers by address. Blocks. */
  public SequencedMap<String, Answer> inspect(Collection<String> addresses, Duration timeout) {
    var answers = new LinkedHashMap<String, Answer>();
    for (var delivery : addresses.stream().map(it -> call(it, Call.inspect(0), timeout)).toList()) {
      if (delivery.join() instanceof WitnessLink.Received(String address, Answer answer)) {
        answers.put(address, answer);
      }
    }
    return answers;
  }

  /** Blocks until the procedure ends, which it does by itself. */
  public Procedure.Outcome run(Procedure procedure) throws InterruptedException {
    var run = new ProcedureRun(procedure);
    rpc.executor().execute(() -> run.step(() -> procedure.start(run)));
    try {
      return run.outcome.get();
    } catch (ExecutionException failure) {
      throw new IllegalStateException(failure.getCause());
    } finally {
      run.outcome.cancel(false);
    }
  }

  @Override
  public void close() {
    rpc.close();
  }

  private final class ProcedureRun extends StandaloneContext {
    private final Procedure procedure;
    private final CompletableFuture<Procedure.Outcome> outcome = new CompletableFuture<>();

    ProcedureRun(Procedure procedure) {
      super(WitnessLink.CLIENT.at(0), rpc.executor());
      this.procedure = procedure;
    }

    void step(Runnable handler) {
      try {
        if (!outcome.isDone()) {
          handler.run();
        }
      } catch (RuntimeException | Error failure) {
        outcome.completeExceptionally(failure);
      }
    }

    @Override
    protected void remind(Object reminder) {
      step(() -> procedure.remind(reminder, this));
    }

    @Override
    public <M> void send(Ref<M> to, M message) {
      switch (message) {
        case WitnessLink.Send send ->
            deliver(send, delivery -> step(() -> procedure.receive(delivery, this)));
        case Procedure.Outcome ended -> outcome.complete(ended);
        default -> throw new IllegalArgumentException("a procedure cannot send " + message);
      }
    }

    @Override
    public void stop() {
      cancelAll();
    }

    @Override
    public Disk disk() {
      throw new UnsupportedOperationException("a procedure stores nothing");
    }

    @Override
    public void mark(String name) {}
  }
}
