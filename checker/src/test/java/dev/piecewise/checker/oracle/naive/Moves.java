package dev.piecewise.checker.oracle.naive;

import dev.piecewise.checker.oracle.naive.Happening.Crashed;
import dev.piecewise.checker.oracle.naive.Happening.Created;
import dev.piecewise.checker.oracle.naive.Happening.Delivered;
import dev.piecewise.checker.oracle.naive.Happening.Sent;
import dev.piecewise.checker.oracle.naive.World.Link;
import dev.piecewise.checker.oracle.naive.World.Running;
import dev.piecewise.checker.oracle.naive.World.Sync;
import dev.piecewise.checker.oracle.systems.Lists;
import dev.piecewise.checker.oracle.systems.Puppet;
import dev.piecewise.checker.oracle.systems.Weather;
import dev.piecewise.checker.oracle.systems.Weather.Network;
import dev.piecewise.machine.Actions;
import dev.piecewise.machine.BrokenPromise;
import dev.piecewise.machine.Crash;
import dev.piecewise.machine.ModelContext;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.Spontaneous;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Lists the steps from one state, with no regard for budgets. */
final class Moves {
  private final Cast cast;
  private final Weather weather;
  private final Predicate<Sent> carried;
  private final List<Crashed> crashes;
  private final List<Step> steps = new ArrayList<>();

  /**
   * @param carried which messages this state's own network carries; a model's visible ones leave it
   * @param crashes those that may happen now
   */
  Moves(Cast cast, Weather weather, Predicate<Sent> carried, List<Crashed> crashes) {
    this.cast = cast;
    this.weather = weather;
    this.carried = carried;
    this.crashes = crashes;
  }

  List<Step> from(World world) {
    world.machines().forEach((machine, running) -> ownSteps(world, machine, running));
    world.remote().keySet().forEach(message -> remoteSteps(world, message));
    world
        .local()
        .forEach(
            (link, notes) -> {
              World after = world.copy();
              after
                  .local()
                  .compute(link, (_, _) -> notes.size() == 1 ? null : Lists.without(notes, 0));
              deliver(Cause.LOCAL_MESSAGE, after, new Delivered(link.to(), notes.getFirst()));
            });
    if (weather.crashKinds().contains(Crash.OLDER_DISK)) {
      world
          .disks()
          .forEach(
              (machine, disk) -> {
                World after = world.copy();
                after.disks().put(machine, disk.backedUp());
                steps.add(new Step(Cause.BACKUP, List.of(), after, false));
              });
    }
    crashes.forEach(crashed -> crash(Cause.CRASH, List.of(), world, crashed));
    return steps;
  }

  /** The steps that take a message from outside. */
  List<Step> taking(World world, Delivered message) {
    deliver(Cause.REMOTE_MESSAGE, world, message);
    return steps;
  }

  private void ownSteps(World world, Ref<?> machine, Running running) {
    if (!running.started()) {
      run(Cause.START, List.of(), world, machine, machine, Puppet::start);
      return;
    }
    running
        .reminders()
        .forEach(
            (reminder, cause) -> {
              var rest = new LinkedHashMap<>(running.reminders());
              rest.remove(reminder);
              World after = world.copy();
              after
                  .machines()
                  .put(machine, new Running(running.memory(), true, rest, running.syncs()));
              run(
                  cause,
                  List.of(),
                  after,
                  machine,
                  machine,
                  (puppet, context) -> puppet.remind(reminder, context));
            });
    if (!running.syncs().isEmpty()) {
      Sync done = running.syncs().getFirst();
      List<Sync> rest =
          running.syncs().stream()
              .skip(1)
              .map(sync -> new Sync(sync.writes() - done.writes(), sync.reminder()))
              .toList();
      World after = world.copy();
      after.disks().put(machine, world.diskOf(machine).synced(done.writes()));
      after.machines().put(machine, new Running(running.memory(), true, running.reminders(), rest));
      run(
          Cause.SYNC,
          List.of(),
          after,
          machine,
          machine,
          (puppet, context) -> puppet.remind(done.reminder(), context));
    }
    List<Offer> offers = offersOf(cast.puppet(world, machine));
    for (int i = 0; i < offers.size(); i++) {
      int index = i;
      run(
          offers.get(i).cause(),
          List.of(),
          world,
          machine,
          machine,
          (puppet, context) -> offersOf(puppet).get(index).step().accept(context));
    }
  }

  private void remoteSteps(World world, Delivered message) {
    deliver(
        Cause.REMOTE_MESSAGE,
        weather.network() == Network.STICKY ? world : world.without(message),
        message);
    if (weather.network() == Network.LOSSY) {
      deliver(Cause.DUPLICATE, world, message);
      steps.add(new Step(Cause.LOSS, List.of(), world.without(message), false));
    }
  }

  private void deliver(Cause cause, World world, Delivered message) {
    Ref<?> machine = cast.machineAt(message.to());
    Running running = world.machines().get(machine);
    if (running == null) {
      steps.add(new Step(cause, List.of(message), world, false));
    } else if (running.started()) {
      Ref<?> self = cast.isShared(machine) ? message.to() : machine;
      run(
          cause,
          List.of(message),
          world,
          machine,
          self,
          (puppet, context) -> puppet.receive(message.note(), context));
    }
  }

  private void run(
      Cause cause,
      List<Happening> input,
      World before,
      Ref<?> machine,
      Ref<?> self,
      BiConsumer<Puppet, ModelContext> handler) {
    int options = 1;
    for (int choice = 0; choice < options; choice++) {
      Puppet puppet = cast.puppet(before, machine);
      var handling = new Handling(before, machine, self, choice);
      try {
        handler.accept(puppet, handling);
        emit(cause, input, handling.finish(puppet.memory()), handling);
      } catch (BrokenPromise _) {
        steps.add(new Step(cause, input, before, true));
      }
      options = handling.options();
    }
  }

  /** Makes a handler's outputs one by one, and crashes its node before each. */
  private void emit(Cause cause, List<Happening> input, World world, Handling handling) {
    List<Happening> soFar = input;
    for (Happening output : handling.outputs()) {
      for (Crashed crashed : crashes) {
        if (crashed.node() == handling.self().node()) {
          crash(cause, soFar, world, crashed);
        }
      }
      if (output instanceof Created created) {
        cast.create(world, created.machine());
      } else if (output instanceof Sent sent && carried.test(sent)) {
        post(world, sent);
      }
      soFar = Lists.plus(soFar, output);
    }
    steps.add(new Step(cause, soFar, world, false));
  }

  private void post(World world, Sent sent) {
    if (sent.isLocal()) {
      var link = new Link(sent.from(), sent.to());
      world.local().put(link, Lists.plus(world.local().getOrDefault(link, List.of()), sent.note()));
    } else {
      world
          .remote()
          .merge(
              new Delivered(sent.to(), sent.note()),
              1,
              weather.network() == Network.STICKY ? Integer::max : Integer::sum);
    }
  }

  private void crash(Cause cause, List<Happening> soFar, World world, Crashed crashed) {
    for (World after : cast.crash(world, crashed)) {
      steps.add(new Step(cause, Lists.plus(soFar, crashed), after, false));
    }
  }

  private record Offer(Cause cause, Consumer<ModelContext> step) {}

  private static List<Offer> offersOf(Puppet puppet) {
    var offers = new ArrayList<Offer>();
    if (puppet instanceof Spontaneous spontaneous) {
      spontaneous.offer(
          new Actions() {
            @Override
            public void will(String name, Consumer<ModelContext> step) {
              offers.add(new Offer(Cause.WILL, step));
            }

            @Override
            public void may(String name, Consumer<ModelContext> step) {
              offers.add(new Offer(Cause.MAY, step));
            }

            @Override
            public void mishap(String name, Consumer<ModelContext> step) {
              offers.add(new Offer(Cause.MISHAP, step));
            }
          });
    }
    return offers;
  }
}
