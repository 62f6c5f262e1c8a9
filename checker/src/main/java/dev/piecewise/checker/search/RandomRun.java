package dev.piecewise.checker.search;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Bounds.Limit;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Faults;
import dev.piecewise.checker.step.Choices;
import dev.piecewise.checker.step.Envelope;
import dev.piecewise.checker.step.Input;
import dev.piecewise.checker.step.Step;
import dev.piecewise.checker.world.Ready;
import dev.piecewise.checker.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Takes a world on by a scheduler's steps and weather, within some bounds. */
final class RandomRun {
  private final World world;
  private final Scheduler scheduler;
  private final Bounds bounds;
  private final SplittableRandom random;
  private final Check check;
  private final boolean lossy;
  private final List<Ready> ready = new ArrayList<>();
  private Ready taken;

  RandomRun(World world, Scheduler scheduler, Bounds bounds, SplittableRandom random) {
    this.world = world;
    this.scheduler = scheduler;
    this.bounds = bounds;
    this.random = random;
    check = world.wiring().check;
    lossy = check.faults().network() == Faults.Network.LOSSY;
  }

  /** The step whose handler just ran to its end, or null. */
  Ready taken() {
    return taken;
  }

  /** Takes one step, and returns false if there is none. */
  boolean step() {
    taken = null;
    if (world.firstFalse(check.constraints()) != null
        || world.inFlight() - world.remoteInFlight() > bounds.most(Limit.QUEUED)) {
      return false;
    }
    if (world.remoteInFlight() > bounds.most(Limit.IN_FLIGHT)) {
      return lossy && loseOne();
    }
    world.ready(ready);
    ready.removeIf(
        each ->
            each.input instanceof Input.BackUp
                ? !affords(Limit.DAMAGED_DISKS)
                : !affords(each.input.cost()));
    Scheduler.Weather weather = scheduler.weather();
    Input.CrashNode crash =
        ready.isEmpty() || random.nextDouble() < weather.crash() ? drawCrash() : null;
    if (crash != null && (ready.isEmpty() || random.nextDouble() > weather.cut())) {
      take(crash);
    } else if (ready.isEmpty()) {
      return false;
    } else {
      handle(scheduler.pick(ready), crash, weather);
    }
    return true;
  }

  private void handle(Ready next, Input.CrashNode crash, Scheduler.Weather weather) {
    Input input = next.input;
    if (lossy && next.isRemoteMessage()) {
      double luck = random.nextDouble();
      if (luck < weather.loss()) {
        take(new Input.Lose(next.envelope()));
        return;
      } else if (luck < weather.loss() + weather.duplication() && affords(Limit.DUPLICATES)) {
        input = new Input.Duplicate(next.envelope());
      }
    }
    world.take(
        input,
        Choices.random(random),
        crash == null ? Step.WHOLE : Integer.numberOfTrailingZeros(random.nextInt()));
    if (world.dyingNode().isPresent()) {
      take(new Input.CrashNode(world.dyingNode().getAsInt(), crash.crash()));
    } else {
      taken = next;
    }
  }

  private boolean loseOne() {
    List<Envelope> remote = world.inFlightInOrder().stream().filter(Envelope::isRemote).toList();
    take(new Input.Lose(remote.get(random.nextInt(remote.size()))));
    return true;
  }

  private Input.CrashNode drawCrash() {
    if (!affords(Limit.CRASHES)) {
      return null;
    }
    boolean damage = affords(Limit.DAMAGED_DISKS) && world.firstFalse(check.damageGuards()) == null;
    List<Input.CrashNode> possible =
        world.wiring().crashes.stream()
            .filter(
                crash -> !world.isGone(crash.node()) && (damage || !crash.crash().damagesDisk()))
            .toList();
    return possible.isEmpty() ? null : possible.get(random.nextInt(possible.size()));
  }

  private void take(Input fault) {
    world.take(fault, Choices.random(random), Step.WHOLE);
  }

  private boolean affords(Limit cost) {
    return cost == null || world.spent(cost) < bounds.most(cost);
  }
}
