package dev.piecewise.checker.drift;

import dev.piecewise.checker.Condition;
import java.util.ArrayList;
import dev.piecewise.checker.step.Choices;
import dev.piecewise.machine.Crash;
import dev.piecewise.checker.step.Emission;
import dev.piecewise.checker.step.Envelope;
import dev.piecewise.checker.Faults;
import dev.piecewise.checker.step.Input;
import java.util.List;
import dev.piecewise.checker.world.Ready;
import java.util.SplittableRandom;
import dev.piecewise.checker.step.Step;
import dev.piecewise.checker.world.World;
/**
 * One try at taking real code along a script. It takes only steps that are possible, so whatever it
 * runs into is a true run, however far it has strayed.
 */
final class Attempt {
  private static final int NO_NODE = Integer.MIN_VALUE;

  private final World world;
  private final Script script;
  private final Cast.Change change;
  private final Tactics tactics;
  private final SplittableRandom random;
  private final boolean lossy;
  private final List<Ready> ready = new ArrayList<>();
  private int cursor;
  private int slips;
  private int strays;

  Attempt(
      World world, Script script, Cast.Change change, Tactics tactics, SplittableRandom random) {
    this.world = world;
    this.script = script;
    this.change = change;
    this.tactics = tactics;
    this.random = random;
    lossy = world.wiring().check.faults().network() == Faults.Network.LOSSY;
  }

  /** Goes on from a place, noting new ones, and says whether every cue was followed exactly. */
  boolean follow(Places.Place start, Places places) {
    start.history().steps().forEach(world::take);
    cursor = start.cursor();
    slips = start.slips();
    strays = start.strays();
    while (cursor < script.cues.size()) {
      Script.Cue cue = script.cues.get(cursor);
      // A crash ends what the real piece has in hand, which the model may have finished unseen.
      boolean crash = cue instanceof Script.Other(Step it) && it.input() instanceof Input.CrashNode;
      if (world.dyingNode().isEmpty() && random.nextDouble() < (crash ? 0.5 : tactics.lingering)) {
        wander((int) tactics.between(1, crash ? 100 : 30), false);
      }
      if (!await(cue)) {
        if (!tactics.loose || world.dyingNode().isPresent()) {
          return false;
        }
        slips = Math.max(1, slips) + 1;
      }
      places.add(new Places.Place(world.history(), ++cursor, slips, strays));
    }
    return slips == 0;
  }

  /** Lets the real piece, or everybody, take some steps at random. */
  void wander(int steps, boolean everybody) {
    int taken = 0;
    while (taken < steps && world.dyingNode().isEmpty() && move(NO_NODE, everybody)) {
      taken++;
    }
  }

  /**
   * Goes on without faults, and says whether some work got done. The real piece's own timers are
   * held: a needless election can free a neighbour that is stuck, but nobody may count on one.
   */
  boolean finishes(Condition done, int steps) {
    for (int taken = 0; taken < steps && !done.holds(world); taken++) {
      world.ready(ready);
      ready.removeIf(each -> each.input.calm() == Input.Calm.NEVER || isOwnTimer(each));
      if (ready.stream().anyMatch(each -> each.input.calm() == Input.Calm.AT_ONCE)) {
        ready.removeIf(each -> each.input.calm() == Input.Calm.WHEN_IDLE);
      }
      if (ready.isEmpty()) {
        return false;
      }
      world.take(ready.get(random.nextInt(ready.size())).input, Choices.random(random), Step.WHOLE);
    }
    return done.holds(world);
  }

  private boolean isOwnTimer(Ready step) {
    return change.isReal(step.target.part())
        && step.input instanceof Input.Remind remind
        && remind.urgency() == Input.Urgency.TIMER;
  }

  private boolean await(Script.Cue cue) {
    return switch (cue) {
      case Script.Release _ -> true;
      case Script.Other(Step step) -> takeOther(step);
      case Script.Answer(Step step, Envelope envelope, Script.Source source) ->
          awaitMessage(envelope, source.node(), step);
      case Script.LastWord(Envelope envelope, Script.Source source) ->
          awaitMessage(envelope, source.node(), null);
    };
  }

  /** The step is null if the message need only be sent. */
  private boolean awaitMessage(Envelope envelope, int from, Step step) {
    int fussy = tactics.loose ? random.nextInt(tactics.patience) / 4 : Integer.MAX_VALUE;
    for (int waited = 0; ; waited++) {
      if (world.inFlightInOrder().contains(envelope)) {
        return step == null || deliver(envelope, step);
      }
      boolean over = waited == tactics.patience;
      if (step != null && waited >= fussy && deliverAlike(envelope, step)) {
        return true;
      } else if (over || !move(from, false)) {
        return step != null && tactics.loose && deliverAlike(envelope, step);
      }
    }
  }

  private boolean takeOther(Step step) {
    Envelope envelope = Script.envelopeOf(step.input());
    if (envelope != null) {
      return world.inFlightInOrder().contains(envelope)
          ? deliver(envelope, step)
          : tactics.loose && deliverAlike(envelope, step);
    } else if (step.input() instanceof Input.CrashNode crash) {
      return crash(crash, step);
    } else if (world.possible().contains(step.input())) {
      world.take(step);
      return true;
    }
    return step.input() instanceof Input.Lose;
  }

  /** A crash's choices are for all the machines of the node, and there are other ones now. */
  private boolean crash(Input.CrashNode crash, Step step) {
    List<Input> possible = world.possible();
    Input.CrashNode milder = new Input.CrashNode(crash.node(), Crash.INTACT_DISK);
    boolean soften = tactics.loose && (!possible.contains(crash) || random.nextInt(4) == 0);
    Input input = soften && possible.contains(milder) ? milder : crash;
    if (!possible.contains(input)) {
      return false;
    }
    slips = input.equals(crash) ? slips : Math.max(1, slips);
    Choices choices =
        random.nextBoolean() ? Choices.following(step.choices()) : Choices.random(random);
    world.take(input, choices, Step.WHOLE);
    return true;
  }

  /** Delivers a message that is in flight, after any that are ahead of it on a local link. */
  private boolean deliver(Envelope envelope, Step like) {
    for (Envelope ahead : world.inFlightInOrder()) {
      if (ahead.equals(envelope)) {
        break;
      } else if (ahead.sharesLinkWith(envelope)
          && !takeIfPossible(new Step(new Input.Deliver(ahead)))) {
        return false;
      }
    }
    boolean again =
        lossy
            && envelope.isRemote()
            && (like.input() instanceof Input.Duplicate || script.isAwaited(envelope, cursor + 1));
    Input input = again ? new Input.Duplicate(envelope) : new Input.Deliver(envelope);
    return takeIfPossible(new Step(input, like.choices(), like.cut()));
  }

  private boolean deliverAlike(Envelope wanted, Step like) {
    List<Envelope> alike =
        world.inFlightInOrder().stream()
            .filter(each -> each.message().getClass() == wanted.message().getClass())
            .filter(each -> each.to().equals(wanted.to()) && !script.isAwaited(each, cursor + 1))
            .toList();
    if (alike.isEmpty()) {
      return false;
    }
    slips = Math.max(1, slips);
    return deliver(wanted.isRemote() ? alike.get(random.nextInt(alike.size())) : alike.getFirst(), like);
  }

  private boolean takeIfPossible(Step step) {
    boolean possible = world.possible().contains(step.input());
    if (possible) {
      world.take(step);
    }
    return possible;
  }

  /** Takes one step by weight, and returns false if there is none. */
  private boolean move(int wanted, boolean everybody) {
    tactics.drift();
    world.ready(ready);
    Ready chosen = null;
    double total = 0;
    for (Ready each : world.dyingNode().isEmpty() ? ready : List.<Ready>of()) {
      double weight = everybody ? 1 : leave(each);
      if (weight > 0) {
        weight *= tactics.weightOf(each, wanted);
        total += weight;
        chosen = random.nextDouble() * total < weight ? each : chosen;
      }
    }
    if (chosen == null) {
      return false;
    }
    // A model may take a request where the real piece would drop it, so a copy is often kept.
    boolean copy =
        lossy && chosen.isRemoteMessage() && random.nextInt(change.isReal(chosen.sender) ? 50 : 3) == 0;
    world.take(
        copy ? new Input.Duplicate(chosen.envelope()) : chosen.input,
        Choices.random(random),
        Step.WHOLE);
    world.lastReaction().emissions.forEach(emission -> strays += isStray(emission) ? 1 : 0);
    return true;
  }

  /** How free the real piece is to take a step now: 0 if it is not its step. */
  private double leave(Ready step) {
    if (!change.isReal(step.target.part())) {
      return 0;
    }
    return change.isReal(step.sender) || script.isReleased(step.envelope(), cursor)
        ? 1
        : tactics.early;
  }

  private boolean isStray(Emission emission) {
    Envelope envelope = emission.envelope();
    return envelope != null
        && !envelope.isRemote()
        && !change.isReal(emission.target().part())
        && !script.isAwaited(envelope, cursor);
  }
}
