package dev.piecewise.store.coordinator;

import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.store.Answer;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.contracts.store.Store;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Decides which requests begin, which wait and which are refused. No shard has heard of a request
 * that is still here, so refusing it is cheap, and true.
 *
 * <p>A request needs a place in the main {@link Turnstile} until its first answer, and one in each
 * of its shards' until that shard's. So the main one narrows only when the whole cluster is behind,
 * and what waits for a slow or dead shard is in nobody else's way.
 */
final class Gate {
  private static final int LONGEST_SAMPLE_MILLIS = 1_000;

  private final Settings settings;
  private final Settings.Door door;
  private final Routes routes;
  private final Delays delays;
  private final Turnstile main;
  private final Map<Integer, Turnstile> byShard = new HashMap<>();

  /** The shards' turnstiles that have a queue, or lately had one. */
  private final SortedMap<Integer, Turnstile> crowded = new TreeMap<>();

  /** Those of them that may have room. */
  private final Deque<Turnstile> stirred = new ArrayDeque<>();

  private final Refusals refusals;
  private final Copies copies = new Copies();
  private final Voices voices = new Voices();
  private int seats;
  private int waitingSeats;

  Gate(Routes routes, Settings settings) {
    this.routes = routes;
    this.settings = settings;
    door = settings.door();
    refusals = new Refusals(door);
    delays = new Delays(door);
    int least = door.leastRequests();
    main = new Turnstile(Turnstile.MAIN, new Window(least, 2 * least), settings);
  }

  boolean needsTicks() {
    return main.needsTicks() || !crowded.isEmpty() || refusals.needTicks();
  }

  boolean isAtRest() {
    return seats == 0
        && waitingSeats == 0
        && main.window.isIdle()
        && byShard.values().stream().allMatch(shard -> shard.window.isIdle());
  }

  /** How long shards are taking to answer, in ticks. */
  int delayTicks() {
    return (int) (delays.usualMillis() / settings.tick().toMillis());
  }

  /** Whether the node that leads a route is answering, if only for other shards. */
  boolean hears(Route route) {
    return voices.include(route.leaderNode());
  }

  /** Returns a pass if the request may begin now. If not, it may yet come from {@link #next}. */
  Pass offer(Store.Request request, Context context) {
    var pass = new Pass(request);
    if (main.queue.isEmpty() && hasRoom(main)) {
      return passMain(pass, context);
    }
    hold(pass, main, context);
    return null;
  }

  /** A request that has waited and may begin now, or null. */
  Pass next(Context context) {
    for (; !stirred.isEmpty(); stirred.removeFirst()) {
      Turnstile shard = stirred.getFirst();
      if (!shard.queue.isEmpty() && hasRoom(shard)) {
        // It waits for one shard only. A wide request might never find room at all of them at once.
        Pass pass = nextAt(shard);
        return seat(pass, shardsOf(pass));
      }
    }
    while (!main.queue.isEmpty() && hasRoom(main)) {
      Pass pass = passMain(nextAt(main), context);
      if (pass != null) {
        return pass;
      }
    }
    return null;
  }

  /** The same for one that has looked, and found no twin. */
  Pass offerAgain(Pass pass, Context context) {
    context.mark("looked before it queued");
    leave(pass);
    pass.looking = false;
    pass.wary = false;
    return passShards(pass, context);
  }

  /** A copy was met, or a request is so slow that those behind it will be resent. */
  void expectCopies() {
    if (door.adapts()) {
      copies.expect();
    }
  }

  /** A replica has said who leads. That ends a probe, and may have made its shard reachable. */
  void heardOf(int shard, Context context) {
    delays.sounding.heardOf(shard, context);
    if (crowded.containsKey(shard)) {
      stirred.add(crowded.get(shard));
    }
  }

  /** Frees the places of a request that costs the shards nothing more for now. May be repeated. */
  void leave(Pass pass) {
    if (pass.places != null) {
      pass.places.forEach(this::giveBack);
      pass.places = null;
      seats -= pass.seats;
    }
  }

  /** Frees its places at the shards, or a few that wait for one key would shut out all the rest. */
  void overdue(Pass pass) {
    if (pass.places != null) {
      for (Turnstile shard : pass.places) {
        if (shard != main) {
          shard.window.answered(LONGEST_SAMPLE_MILLIS, 0);
          giveBack(shard);
        }
      }
      pass.places.removeIf(turnstile -> turnstile != main);
    }
  }

  /** The time, for {@link #heard}. A fixed window needs no clock. */
  long nowMillis(Context context) {
    return door.adapts() ? context.clockMillis() : 0;
  }

  /** Notes that the owner of a slot has done its part. A jump of the clock spoils a few samples. */
  void heard(Pass pass, int slot, long askedAtMillis, boolean logged, Context context) {
    if (pass.places == null || !door.adapts()) {
      return;
    }
    long nowMillis = context.clockMillis();
    int millis = Math.clamp(nowMillis - askedAtMillis, 0, LONGEST_SAMPLE_MILLIS);
    Route route = routes.of(slot);
    voices.heard(route.leaderNode());
    if (pass.places.remove(main)) {
      delays.heard(millis, logged, main.window.isNarrow(), nowMillis);
      if (millis > delays.promptMillis()) {
        delays.sounding.beginIfDue(route, nowMillis, context);
      }
      main.window.answered(millis, delays.targetMillis());
      giveBack(main);
    }
    Turnstile shard = byShard.get(route.shard());
    if (pass.places.remove(shard)) {
      shard.window.answered(millis, delays.shardTargetMillis());
      giveBack(shard);
    }
  }

  void tick(Context context) {
    if (main.needsTicks()) {
      tick(main, context);
    }
    for (Turnstile shard : crowded.values()) {
      tick(shard, context);
      stirred.add(shard);
    }
    crowded.values().removeIf(shard -> !shard.needsTicks());
    refusals.tick();
    voices.tick();
  }

  private void tick(Turnstile turnstile, Context context) {
    turnstile.tick(
        refusals,
        pass -> {
          waitingSeats -= pass.seats;
          refuse(pass, turnstile == main ? "refused: overload" : "refused: slow shard", context);
        });
  }

  /** A shard that is down has room, since its requests are about to be refused. */
  private boolean hasRoom(Turnstile turnstile) {
    if (turnstile == main) {
      return seats < door.seats() && main.window.hasRoom();
    }
    Route route = routes.ofShard(turnstile.key);
    return route == null
        || route.isDown()
        || routes.isCutOff()
        || (route.isOpen() && seats < door.seats() && turnstile.window.hasRoom());
  }

  private Pass nextAt(Turnstile turnstile) {
    Pass pass = turnstile.next(refusals);
    waitingSeats -= pass.seats;
    return pass;
  }

  private Pass passMain(Pass pass, Context context) {
    if (pass.ticks >= Copies.NEARLY_RESENT_TICKS) {
      expectCopies();
    }
    pass.wary = pass.request.command() instanceof Command.RunOnce && copies.spend();
    // A client that is being refused would pay for a look with each try.
    pass.looking = pass.wary && !refusals.isGreedy(pass.request.client());
    return passShards(pass, context);
  }

  private Pass passShards(Pass pass, Context context) {
    List<Turnstile> shards = shardsOf(pass);
    for (Turnstile shard : shards) {
      if (!shard.queue.isEmpty() || !hasRoom(shard)) {
        hold(pass, shard, context);
        return null;
      }
    }
    return seat(pass, shards);
  }

  private Pass seat(Pass pass, List<Turnstile> shards) {
    pass.places = shards;
    pass.places.add(main);
    for (Turnstile turnstile : pass.places) {
      turnstile.window.take();
    }
    seats += pass.seats;
    refusals.admitted();
    return pass;
  }

  private void giveBack(Turnstile turnstile) {
    turnstile.window.giveBack();
    if (turnstile != main && !turnstile.queue.isEmpty()) {
      stirred.add(turnstile);
    }
  }

  /** Neither heavy requests nor the queues of slow shards may fill the room that all share. */
  private void hold(Pass pass, Turnstile turnstile, Context context) {
    int mostSeats = door.waitingSeats();
    if (waitingSeats >= (turnstile == main && pass.seats == 1 ? mostSeats : mostSeats * 3 / 4)) {
      refuse(pass, "refused: too much work", context);
      return;
    }
    context.mark(turnstile == main ? "waited at the gate" : "waited for a slow shard");
    waitingSeats += pass.seats;
    if (turnstile != main && !turnstile.needsTicks()) {
      crowded.put(turnstile.key, turnstile);
    }
    turnstile.add(pass);
  }

  private List<Turnstile> shardsOf(Pass pass) {
    var shards = new ArrayList<Turnstile>(4);
    if (!door.adapts()) {
      return shards;
    }
    if (pass.request.command() instanceof Command.RunOnce once) {
      shards.add(turnstileOf(Slots.of(once.id())));
    }
    for (Op op : pass.looking ? List.<Op>of() : pass.ops()) {
      Turnstile shard = turnstileOf(Slots.of(op.key()));
      if (!shards.contains(shard)) {
        shards.add(shard);
      }
    }
    return shards;
  }

  private Turnstile turnstileOf(int slot) {
    return byShard.computeIfAbsent(
        routes.of(slot).shard(),
        shard -> new Turnstile(shard, new Window(1, door.firstForAShard()), settings));
  }

  private void refuse(Pass pass, String why, Context context) {
    context.mark(why);
    context.send(pass.request.client(), new Store.Reply(pass.request.tag(), new Answer.TryAgain()));
  }
}
