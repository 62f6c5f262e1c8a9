package dev.piecewise.store.contracts.store.model;

import dev.piecewise.machine.Actions;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Crash;
import dev.piecewise.machine.ModelContext;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.Require;
import dev.piecewise.machine.SharedModel;
import dev.piecewise.store.contracts.ops.Expiry;
import dev.piecewise.store.contracts.ops.OpEvaluator;
import dev.piecewise.store.contracts.ops.OpFailure;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.ops.Streams;
import dev.piecewise.store.contracts.ops.VersionedValue;
import dev.piecewise.store.contracts.shard.KeyRanges;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.contracts.store.Command.RunOnce;
import dev.piecewise.store.contracts.store.CommandResult;
import dev.piecewise.store.contracts.store.Store;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The whole cluster as one store, behind every coordinator's address. A transaction takes effect in
 * one step between its request and its reply, which is strict serializability. A write whose reply
 * was {@code InDoubt}, or whose coordinator crashed, may take that step at any later time.
 */
public final class StoreModel implements SharedModel<Store.Request> {
  /** The model reads no clock, and only quotes this. */
  public static final Duration RETENTION = Duration.ofHours(1);

  /** How far a request has come. */
  private sealed interface Stage {}

  private record Waiting(Command command) implements Stage {}

  /** A decline, which binds the id only once it is on record. */
  private record Recording(RunOnce transaction, CommandResult answer) implements Stage {}

  /** A command on the whole keyspace visits each key at a time of its own. */
  private record Sweeping(Command command, List<Bytes> ahead, List<Bytes> found) implements Stage {}

  private record Done(CommandResult answer) implements Stage {}

  private record Caller(Ref<?> coordinator, Ref<Store.Reply> client, long tag) {}

  private record Open(Caller caller, Stage stage) {}

  private final SerialStore store;
  private final List<Bytes> keys;
  private final boolean forgets;
  private final TreeMap<String, Open> open = new TreeMap<>();
  private final List<Stage> abandoned = new ArrayList<>();

  /**
   * @param opening every key that a sweep can meet, with what it holds at first
   * @param forgets whether the retention time of dated ids can end
   */
  public StoreModel(Map<Bytes, VersionedValue> opening, boolean forgets) {
    this.store = new SerialStore(opening);
    this.keys = opening.keySet().stream().sorted().sorted(Comparator.comparing(Slots::of)).toList();
    this.forgets = forgets;
  }

  /** Every key that a sweep can meet, with what it holds now. */
  public Map<Bytes, VersionedValue> cells() {
    return keys.stream().collect(Collectors.toUnmodifiableMap(key -> key, store::cell));
  }

  /** What a key holds now, for invariants. */
  public VersionedValue cell(Bytes key) {
    return store.cell(key);
  }

  @Override
  public void receive(Store.Request request, Context context) {
    var caller = new Caller(context.self(), request.client(), request.tag());
    Require.ofSender(caller.client().node() == context.self().node(), "clients are local");
    Stage first =
        switch (request.command()) {
          case Command.Scan _, Command.CountKeys _ ->
              new Sweeping(request.command(), keys, List.of());
          case Command.Batch(var ops) -> new Waiting(new Command.Run(ops));
          case Command.Run _, RunOnce _, Command.Status _ -> new Waiting(request.command());
        };
    if (request.deadlineMillis() == Store.Request.EXPIRED) {
      first = new Done(new CommandResult.TryAgain());
    }
    String name = "%s #%d at %s".formatted(caller.client(), caller.tag(), caller.coordinator());
    Require.ofSender(open.put(name, new Open(caller, first)) == null, "open tags differ");
  }

  @Override
  public void offer(Actions actions) {
    open.forEach((name, request) -> offer(name, request.caller(), request.stage(), actions));
    for (Stage stage : abandoned.stream().distinct().toList()) {
      actions.may(
          "late " + stage,
          context -> {
            abandoned.remove(stage);
            abandon(advance(stage, context));
          });
    }
    // Clocks may show any time, so this may happen at any time.
    for (Bytes key : store.expiringKeys()) {
      if (Expiry.awaitedBy(key, store::cell).isEmpty()) {
        actions.may("end " + key, _ -> store.run(Expiry.endOf(key, store::cell)));
      }
    }
    if (forgets) {
      store.datedIds().forEach(id -> actions.mishap("forget " + id, _ -> store.forget(id)));
    }
  }

  private void offer(String name, Caller caller, Stage stage, Actions actions) {
    if (stage instanceof Done(CommandResult commandResult)) {
      actions.will("answer " + name, context -> reply(name, commandResult, context));
    } else {
      actions.will(
          "perform " + name, context -> open.put(name, new Open(caller, advance(stage, context))));
    }
    if (stage instanceof Waiting
        || (stage instanceof Sweeping sweep && sweep.ahead().equals(keys))) {
      actions.mishap(
          "refuse " + name, context -> reply(name, new CommandResult.TryAgain(), context));
    }
    if ((stage instanceof Done done && !(done.answer() instanceof CommandResult.TryAgain))
        || mayWrite(stage)) {
      actions.mishap(
          "doubt " + name,
          context -> {
            abandon(stage);
            reply(name, new CommandResult.InDoubt(), context);
          });
    }
    if (stage instanceof Waiting(RunOnce late)
        && late.deadlineMillis() != RunOnce.NO_DEADLINE
        && store.status(late.id()) instanceof CommandResult.Unknown) {
      // Clocks may show any time, so this may happen at any time. But it binds every resend.
      actions.mishap(
          "expire " + name, _ -> open.put(name, new Open(caller, new Done(store.expire(late)))));
      if (store.refusal(late).isEmpty()) {
        actions.mishap(
            "find too far " + name,
            _ ->
                open.put(
                    name,
                    new Open(caller, new Done(new CommandResult.TooFar(RETENTION.toMillis())))));
      }
    }
  }

  private Stage advance(Stage stage, Context context) {
    return switch (stage) {
      case Waiting(Command.Run run) -> new Done(store.run(run.ops()));
      case Waiting(Command.Status status) -> new Done(store.status(status.id()));
      case Waiting(RunOnce transaction) -> runOnce(transaction);
      case Recording(RunOnce transaction, CommandResult commandResult) ->
          new Done(record(transaction, commandResult));
      case Sweeping sweep -> sweep.ahead().isEmpty() ? finish(sweep) : visit(sweep, context);
      case Waiting _, Done _ -> throw new IllegalStateException(stage.toString());
    };
  }

  private Stage runOnce(RunOnce transaction) {
    Optional<CommandResult> refusal = store.refusal(transaction);
    if (refusal.isPresent()) {
      return new Done(refusal.get());
    }
    CommandResult commandResult = store.runWithReceipt(transaction.ops());
    return commandResult instanceof CommandResult.Declined declined
        ? new Recording(
            transaction,
            new CommandResult.Declined(
                Streams.numberOf(transaction.ops(), declined.index()), OpFailure.CONDITION))
        : new Done(store.record(transaction, commandResult));
  }

  private CommandResult record(RunOnce transaction, CommandResult commandResult) {
    return store.refusal(transaction).orElseGet(() -> store.record(transaction, commandResult));
  }

  private Stage visit(Sweeping sweep, Context context) {
    Bytes key = context.choose(sweep.ahead());
    boolean present = store.cell(key).isPresent();
    Stream<Bytes> found =
        keys.stream().filter(each -> sweep.found().contains(each) || (present && each.equals(key)));
    Stream<Bytes> ahead = sweep.ahead().stream().filter(each -> !each.equals(key));
    return new Sweeping(sweep.command(), ahead.toList(), found.toList());
  }

  private static Stage finish(Sweeping sweep) {
    return new Done(
        switch (sweep.command()) {
          case Command.Scan(_, _, Optional<Bytes> prefix) when prefix.isPresent() ->
              new CommandResult.Keys(
                  0,
                  sweep.found().stream()
                      .filter(key -> KeyRanges.contains(prefix.get(), key))
                      .sorted()
                      .toList());
          case Command.Scan _ -> new CommandResult.Keys(0, sweep.found());
          default -> new CommandResult.Size(sweep.found().size());
        });
  }

  private void reply(String name, CommandResult commandResult, ModelContext context) {
    Caller caller = open.remove(name).caller();
    context
        .at(caller.coordinator())
        .send(caller.client(), new Store.Reply(caller.tag(), commandResult));
  }

  private void abandon(Stage stage) {
    if (mayWrite(stage)) {
      abandoned.add(stage);
      abandoned.sort(Comparator.comparing(Stage::toString));
    }
  }

  private static boolean mayWrite(Stage stage) {
    return switch (stage) {
      case Waiting(Command.Run run) -> run.ops().stream().anyMatch(OpEvaluator::mayWrite);
      case Waiting waiting -> waiting.command() instanceof RunOnce;
      case Recording _ -> true;
      case Sweeping _, Done _ -> false;
    };
  }

  @Override
  public void crashed(int node, Crash crash) {
    for (String name : List.copyOf(open.keySet())) {
      if (open.get(name).caller().coordinator().node() == node) {
        abandon(open.remove(name).stage());
      }
    }
  }
}
