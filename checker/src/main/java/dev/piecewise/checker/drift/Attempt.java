package dev.piecewise.checker.drift;

import dev.piecewise.checker.Condition;
import dev.piecewise.checker.Faults;
import dev.piecewise.checker.step.Choices;
import dev.piecewise.checker.step.Emission;
import dev.piecewise.checker.step.Envelope;
import dev.piecewise.checker.step.Input;
import dev.piecewise.checker.step.Step;
import dev.piecewise.checker.world.Ready;
import dev.piecewise.checker.world.World;
import dev.piecewise.machine.Crash;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeSet;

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
  private final TreeSet<Integer> ahead = new TreeSet<>();
  private Places places;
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

  /**
   * Goes on from the place that its world is in, noting new ones, and says whether every cue was
   * followed exactly.
   */
  boolean follow(Places.Place start, Places known) {
    places = known;
    ahead.addAll(start.ahead());
    cursor = start.cursor();
    slips = start.slips();
    strays = start.strays();
    while (cursor < script.cues.size()) {
      Script.Cue cue = script.cues.get(cursor);
      // A crash ends what the real piece has in hand, which the model may have finished unseen.
      boolean crash =
          cue instanceof Script.Other(Step it, _) && it.input() instanceof Input.CrashNode;
      if (world.dyingNode().isEmpty() && random.nextDouble() < (crash ? 0.5 : tactics.lingering)) {
        wander((int) tactics.between(1, crash ? 100 : 30), false);
      }
      if (!await(cue)) {
        if (!tactics.loose || world.dyingNode().isPresent()) {
          return false;
        }
        slips = Math.max(1, slips) + 1;
      }
      ahead.remove(cursor++);
      notePlace();
    }
    return slips == 0;
  }

  private void notePlace() {
    places.add(new Places.Place(world.history(), cursor, slips, strays, List.copyOf(ahead)));
  }

  /** Lets the real piece, or everybody, take some steps at random. */
  void wander(int steps, boolean everybody) {
    int wanted = laterSender();
    int taken = 0;
    while (taken < steps && world.dyingNode().isEmpty() && move(wanted, NO_NODE, everybody)) {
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
      case Script.Other(Step step, List<Envelope> sends) ->
          takeOther(step) && (step.input() instanceof Input.Lose || sent(sends));
      case Script.Answer(
              Step step,
              List<Envelope> sends,
              Envelope envelope,
              Script.Source source) ->
          awaitMessage(envelope, source.node(), step) && sent(sends);
      case Script.LastWord(Envelope envelope, Script.Source source) ->
          awaitMessage(envelope, source.node(), null);
    };
  }

  /** A step may do something else than it did, if stray messages came before it. */
  private boolean sent(List<Envelope> expected) {
    boolean same = Script.sendsOf(world).equals(expected);
    slips = same ? slips : Math.max(1, slips);
    return same || tactics.loose;
  }

  /** The step is null if the message need only be sent. */
  private boolean awaitMessage(Envelope envelope, int from, Step step) {
    int fussy = tactics.loose ? random.nextInt(tactics.patience) / 4 : Integer.MAX_VALUE;
    int wanted = random.nextInt(4) == 0 ? laterSender() : from;
    // A later cue's message may have to be sent first, before this cue's node gets in its way.
    int early = ahead.size();
    boolean laterFirst = wanted != from && wanted != NO_NODE && random.nextBoolean();
    for (int waited = 0; ; waited++) {
      if (laterFirst && ahead.size() > early) {
        laterFirst = false;
        wanted = from;
      }
      if (waited == 0 ? world.inFlightInOrder().contains(envelope) : justSent(envelope)) {
        return step == null || deliver(envelope, step);
      }
      boolean over = waited == tactics.patience;
      if (step != null && waited >= fussy && waited % 4 == 0 && deliverAlike(envelope, step)) {
        return true;
      } else if (over || !move(wanted, laterFirst ? from : NO_NODE, false)) {
        return step != null && tactics.loose && deliverAlike(envelope, step);
      }
    }
  }

  /** The node of one of the model's later steps. */
  private int laterSender() {
    int cue = random.nextInt(cursor, script.cues.size() + 1);
    return script.sourceAt(cue).map(Script.Source::node).orElse(NO_NODE);
  }

  private boolean justSent(Envelope envelope) {
    return world.lastReaction().emissions.stream().anyMatch(it -> envelope.equals(it.envelope()));
  }

  private boolean takeOther(Step step) {
    Envelope envelope = Script.envelopeOf(step.input());
    if (envelope != null) {
      return world.inFlightInOrder().contains(envelope)
          ? deliver(envelope, step)
          : tactics.loose && deliverAlike(envelope, step);
    } else if (step.input() instanceof Input.CrashNode crash) {
      return crash(crash, step);
    }
    return takeIfPossible(step) || step.input() instanceof Input.Lose;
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
    return deliver(
        wanted.isRemote() ? alike.get(random.nextInt(alike.size())) : alike.getFirst(), like);
  }

  private boolean takeIfPossible(Step step) {
    boolean possible = world.possible().contains(step.input());
    if (possible) {
      world.take(step);
    }
    return possible;
  }

  /** Takes one step by weight, and returns false if there is none. The muted node goes unheard. */
  private boolean move(int wanted, int muted, boolean everybody) {
    tactics.drift();
    world.ready(ready);
    Ready chosen = null;
    double total = 0;
    for (Ready each : world.dyingNode().isEmpty() ? ready : List.<Ready>of()) {
      double weight = everybody ? 1 : leave(each);
      if (weight > 0 && !(each.isRemoteMessage() && each.fromNode == muted)) {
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
        lossy
            && chosen.isRemoteMessage()
            && random.nextInt(change.isReal(chosen.sender) ? 50 : 3) == 0;
    world.take(
        copy ? new Input.Duplicate(chosen.envelope()) : chosen.input,
        Choices.random(random),
        Step.WHOLE);
    if (!everybody) {
      world.lastReaction().emissions.forEach(this::noteSent);
    }
    return true;
  }

  /** How free the real piece is to take a step now: 0 if it is not its step. */
  private double leave(Ready step) {
    if (!change.isReal(step.target.part())) {
      boolean isPassive = step.input instanceof Input.Start || step.input instanceof Input.Deliver;
      return isPassive && script.leavesOut(step.target.address()) ? 1 : 0;
    }
    if (change.isReal(step.sender) || script.leavesOut(step.envelope().localSender())) {
      return 1;
    }
    return script.isReleased(step.envelope(), cursor)
        ? tactics.weightOfReleased(step.envelope())
        : tactics.early;
  }

  /** A message that comes early is worth keeping: it may be too late for it once it is due. */
  private void noteSent(Emission emission) {
    Envelope envelope = emission.envelope();
    if (envelope == null
        || change.isReal(emission.target().part())
        || script.leavesOut(emission.target().address())) {
      return;
    }
    int due = script.lastCueOf(envelope);
    if (due > cursor && ahead.add(due)) {
      notePlace();
    } else if (due < cursor && !envelope.isRemote()) {
      strays++;
    }
  }
}
