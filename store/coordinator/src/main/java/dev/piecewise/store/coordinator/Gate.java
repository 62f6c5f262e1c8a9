package dev.piecewise.store.coordinator;

import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.store.Answer;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.contracts.store.Store;
import dev.piecewise.store.coordinator.Window.Measure;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Decides which requests begin, which wait and which are refused. No shard has heard of a request
 * that is still here, so refusing it is cheap, and true.
 *
 * <p>All requests pass the main {@link Turnstile}, which minds the quickest answers and so narrows
 * only when the whole cluster is behind. A shard that answers late gets one of its own, and what
 * waits there is in nobody else's way.
 */
final class Gate {
  private static final int LONGEST_SAMPLE_MILLIS = 1_000;

  private final Settings settings;
  private final Routes routes;
  private final Turnstile main;
  private final List<Turnstile> onlyMain;
  private final SortedMap<Integer, Turnstile> slowShards = new TreeMap<>();

  /** The shards' turnstiles that have a queue, and may have room. */
  private final Deque<Turnstile> stirred = new ArrayDeque<>();

  private int waitingSeats;

  Gate(Routes routes, Settings settings) {
    this.routes = routes;
    this.settings = settings;
    main =
        new Turnstile(
            settings, new Window(settings.door(), Measure.QUICKER_ANSWERS, Window.UNKNOWN));
    onlyMain = List.of(main);
  }

  boolean hasQueue() {
    return waitingSeats > 0;
  }

  /** How long shards are taking to answer, in ticks. */
  int delayTicks() {
    return delayTicks(main);
  }

  /** The same for the owner of a slot. */
  int delayTicks(int slot) {
    return Math.max(delayTicks(), delayTicks(slowShards.getOrDefault(shardOf(slot), main)));
  }

  private int delayTicks(Turnstile turnstile) {
    return (int) (turnstile.window.expectedMillis() / settings.tick().toMillis());
  }

  /** Returns a pass if the request may begin now. If not, it may yet come from {@link #next}. */
  Pass offer(Store.Request request, Context context) {
    var pass = new Pass(request);
    if (main.isOpen()) {
      return passShards(pass, context);
    }
    hold(pass, main, context);
    return null;
  }

  /** A request that has waited and may begin now, or null. */
  Pass next(Context context) {
    for (; !stirred.isEmpty(); stirred.removeFirst()) {
      Pass pass = stirred.getFirst().next();
      if (pass != null) {
        // It waits for one shard only. A wide request might never find room at all of them at once.
        waitingSeats -= pass.seats;
        return seat(pass, turnstilesOf(pass));
      }
    }
    for (Pass pass = main.next(); pass != null; pass = main.next()) {
      waitingSeats -= pass.seats;
      if (passShards(pass, context) != null) {
        return pass;
      }
    }
    return null;
  }

  /**
   * Frees the seats of a request that costs the shards nothing more for now. It may be repeated.
   */
  void leave(Pass pass) {
    if (pass.seatedAt == null) {
      return;
    }
    main.window.served(pass.seats);
    for (Turnstile turnstile : pass.seatedAt) {
      turnstile.window.giveBack(pass.seats);
      if (turnstile != main && turnstile.hasQueue()) {
        stirred.add(turnstile);
      }
    }
    pass.seatedAt = null;
  }

  /** The time, for {@link #heard}. Windows that take no samples need no clock. */
  long nowMillis(Context context) {
    return settings.door().samples() == 0 ? 0 : context.clockMillis();
  }

  /** Notes how long the owner of a slot took to vote. A jump of the clock spoils a few samples. */
  void heard(Pass pass, int slot, long askedAtMillis, Context context) {
    long nowMillis = nowMillis(context);
    int millis = Math.clamp(nowMillis - askedAtMillis, 0, LONGEST_SAMPLE_MILLIS);
    main.window.sample(millis, nowMillis);
    boolean late = main.window.isLate(millis, Measure.USUAL_ANSWERS);
    if (!late && slowShards.isEmpty()) {
      return;
    }
    int shard = shardOf(slot);
    if (late && !slowShards.containsKey(shard)) {
      var window = new Window(settings.door(), Measure.USUAL_ANSWERS, main.window.bestMillis());
      slowShards.put(shard, new Turnstile(settings, window));
    }
    Turnstile turnstile = slowShards.get(shard);
    if (turnstile != null) {
      turnstile.window.sample(millis, nowMillis);
      turnstile.window.served(pass.seats);
    }
  }

  void tick(Context context) {
    long nowMillis = nowMillis(context);
    tick(main, nowMillis, context);
    for (Turnstile turnstile : slowShards.values()) {
      turnstile.window.compareWith(main.window);
      tick(turnstile, nowMillis, context);
      if (turnstile.hasQueue()) {
        stirred.add(turnstile);
      }
    }
    slowShards.values().removeIf(Turnstile::isAtRest);
  }

  private void tick(Turnstile turnstile, long nowMillis, Context context) {
    turnstile.tick(
        nowMillis,
        main.isOverloaded(),
        pass -> {
          waitingSeats -= pass.seats;
          refuse(pass, turnstile == main ? "refused: overload" : "refused: slow shard", context);
        });
  }

  private Pass passShards(Pass pass, Context context) {
    List<Turnstile> turnstiles = turnstilesOf(pass);
    for (Turnstile turnstile : turnstiles) {
      if (turnstile != main && !turnstile.isOpen()) {
        hold(pass, turnstile, context);
        return null;
      }
    }
    return seat(pass, turnstiles);
  }

  private static Pass seat(Pass pass, List<Turnstile> turnstiles) {
    turnstiles.forEach(turnstile -> turnstile.window.take(pass.seats));
    pass.seatedAt = turnstiles;
    return pass;
  }

  /** Neither heavy requests nor the queues of slow shards may fill the room that all share. */
  private void hold(Pass pass, Turnstile turnstile, Context context) {
    int mostSeats = settings.door().waitingSeats();
    if (waitingSeats >= (turnstile == main && pass.seats == 1 ? mostSeats : mostSeats * 3 / 4)) {
      refuse(pass, "refused: too much work", context);
    } else {
      context.mark(turnstile == main ? "waited at the gate" : "waited for a slow shard");
      waitingSeats += pass.seats;
      turnstile.add(pass);
    }
  }

  private List<Turnstile> turnstilesOf(Pass pass) {
    if (slowShards.isEmpty()) {
      return onlyMain;
    }
    var turnstiles = new ArrayList<>(onlyMain);
    if (pass.request.command() instanceof Command.RunOnce once) {
      addTurnstile(Slots.of(once.id()), turnstiles);
    }
    for (Op op : pass.ops()) {
      addTurnstile(Slots.of(op.key()), turnstiles);
    }
    return turnstiles;
  }

  private void addTurnstile(int slot, List<Turnstile> turnstiles) {
    Turnstile turnstile = slowShards.get(shardOf(slot));
    if (turnstile != null && !turnstiles.contains(turnstile)) {
      turnstiles.add(turnstile);
    }
  }

  private int shardOf(int slot) {
    return routes.map().ownerOf(slot).shard();
  }

  private static void refuse(Pass pass, String why, Context context) {
    context.mark(why);
    context.send(pass.request.client(), new Store.Reply(pass.request.tag(), new Answer.TryAgain()));
  }
}
