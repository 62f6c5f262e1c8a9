package dev.piecewise.checker.drift;

import dev.piecewise.checker.Condition;
import dev.piecewise.checker.Faults;
import dev.piecewise.checker.step.Choices;
import dev.piecewise.checker.step.Emission;
import dev.piecewise.checker.step.InFlightMessage;
import dev.piecewise.checker.step.Step;
import dev.piecewise.checker.step.StepInput;
import dev.piecewise.checker.step.UserCallback;
import dev.piecewise.checker.world.EnabledStep;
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
final class ConcretizationAttempt {
  private static final int NO_NODE = Integer.MIN_VALUE;

  private final World world;
  private final AbstractTrace abstractTrace;
  private final ConcretizedCheck.Change change;
  private final ConcretizationPolicy concretizationPolicy;
  private final SplittableRandom random;
  private final boolean lossy;
  private final List<EnabledStep> ready = new ArrayList<>();
  private final TreeSet<Integer> ahead = new TreeSet<>();
  private PrefixCache prefixCache;
  private int cursor;
  private int slips;
  private int strays;

  ConcretizationAttempt(
      World world,
      AbstractTrace abstractTrace,
      ConcretizedCheck.Change change,
      ConcretizationPolicy concretizationPolicy,
      SplittableRandom random) {
    this.world = world;
    this.abstractTrace = abstractTrace;
    this.change = change;
    this.concretizationPolicy = concretizationPolicy;
    this.random = random;
    lossy = world.wiring().check.faults().network() == Faults.Network.LOSSY;
  }

  /**
   * Goes on from the place that its world is in, noting new ones, and says whether every cue was
   * followed exactly.
   */
  boolean follow(PrefixCache.Place start, PrefixCache known) {
    prefixCache = known;
    ahead.addAll(start.ahead());
    cursor = start.cursor();
    slips = start.slips();
    strays = start.strays();
    while (cursor < abstractTrace.cues.size()) {
      AbstractTrace.Cue cue = abstractTrace.cues.get(cursor);
      // A crash ends what the real piece has in hand, which the model may have finished unseen.
      boolean crash =
          cue instanceof AbstractTrace.Other(Step it, _)
              && it.input() instanceof StepInput.CrashNode;
      if (world.dyingNode().isEmpty()
          && random.nextDouble() < (crash ? 0.5 : concretizationPolicy.lingering)) {
        wander((int) concretizationPolicy.between(1, crash ? 100 : 30), false);
      }
      if (!await(cue)) {
        if (!concretizationPolicy.loose || world.dyingNode().isPresent()) {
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
    prefixCache.add(
        new PrefixCache.Place(world.history(), cursor, slips, strays, List.copyOf(ahead)));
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
    for (int taken = 0; taken < steps && !UserCallback.holds(done, world); taken++) {
      world.ready(ready);
      ready.removeIf(each -> each.stepInput.calm() == StepInput.Calm.NEVER || isOwnTimer(each));
      if (ready.stream().anyMatch(each -> each.stepInput.calm() == StepInput.Calm.AT_ONCE)) {
        ready.removeIf(each -> each.stepInput.calm() == StepInput.Calm.WHEN_IDLE);
      }
      if (ready.isEmpty()) {
        return false;
      }
      world.take(
          ready.get(random.nextInt(ready.size())).stepInput, Choices.random(random), Step.WHOLE);
    }
    return UserCallback.holds(done, world);
  }

  private boolean isOwnTimer(EnabledStep step) {
    return change.isReal(step.target.part())
        && step.stepInput instanceof StepInput.Remind remind
        && remind.urgency() == StepInput.Urgency.TIMER;
  }

  private boolean await(AbstractTrace.Cue cue) {
    return switch (cue) {
      case AbstractTrace.Release _ -> true;
      case AbstractTrace.Other(Step step, List<InFlightMessage> sends) ->
          takeOther(step) && (step.input() instanceof StepInput.Lose || sent(sends));
      case AbstractTrace.Answer(
              Step step,
              List<InFlightMessage> sends,
              InFlightMessage inFlightMessage,
              AbstractTrace.Source source) ->
          awaitMessage(inFlightMessage, source.node(), step) && sent(sends);
      case AbstractTrace.LastWord(InFlightMessage inFlightMessage, AbstractTrace.Source source) ->
          awaitMessage(inFlightMessage, source.node(), null);
    };
  }

  /** A step may do something else than it did, if stray messages came before it. */
  private boolean sent(List<InFlightMessage> expected) {
    boolean same = AbstractTrace.sendsOf(world).equals(expected);
    slips = same ? slips : Math.max(1, slips);
    return same || concretizationPolicy.loose;
  }

  /** The step is null if the message need only be sent. */
  private boolean awaitMessage(InFlightMessage inFlightMessage, int from, Step step) {
    int fussy =
        concretizationPolicy.loose
            ? random.nextInt(concretizationPolicy.patience) / 4
            : Integer.MAX_VALUE;
    int wanted = random.nextInt(4) == 0 ? laterSender() : from;
    // A later cue's message may have to be sent first, before this cue's node gets in its way.
    int early = ahead.size();
    boolean laterFirst = wanted != from && wanted != NO_NODE && random.nextBoolean();
    for (int waited = 0; ; waited++) {
      if (laterFirst && ahead.size() > early) {
        laterFirst = false;
        wanted = from;
      }
      if (waited == 0
          ? world.inFlightInOrder().contains(inFlightMessage)
          : justSent(inFlightMessage)) {
        return step == null || deliver(inFlightMessage, step);
      }
      boolean over = waited == concretizationPolicy.patience;
      if (step != null
          && waited >= fussy
          && waited % 4 == 0
          && deliverAlike(inFlightMessage, step)) {
        return true;
      } else if (over || !move(wanted, laterFirst ? from : NO_NODE, false)) {
        return step != null && concretizationPolicy.loose && deliverAlike(inFlightMessage, step);
      }
    }
  }

  /** The node of one of the model's later steps. */
  private int laterSender() {
    int cue = random.nextInt(cursor, abstractTrace.cues.size() + 1);
    return abstractTrace.sourceAt(cue).map(AbstractTrace.Source::node).orElse(NO_NODE);
  }

  private boolean justSent(InFlightMessage inFlightMessage) {
    return world.lastReaction().emissions.stream()
        .anyMatch(it -> inFlightMessage.equals(it.envelope()));
  }

  private boolean takeOther(Step step) {
    InFlightMessage inFlightMessage = AbstractTrace.envelopeOf(step.input());
    if (inFlightMessage != null) {
      return world.inFlightInOrder().contains(inFlightMessage)
          ? deliver(inFlightMessage, step)
          : concretizationPolicy.loose && deliverAlike(inFlightMessage, step);
    } else if (step.input() instanceof StepInput.CrashNode crash) {
      return crash(crash, step);
    }
    return takeIfPossible(step) || step.input() instanceof StepInput.Lose;
  }

  /** A crash's choices are for all the machines of the node, and there are other ones now. */
  private boolean crash(StepInput.CrashNode crash, Step step) {
    List<StepInput> possible = world.possible();
    StepInput.CrashNode milder = new StepInput.CrashNode(crash.node(), Crash.INTACT_DISK);
    boolean soften =
        concretizationPolicy.loose && (!possible.contains(crash) || random.nextInt(4) == 0);
    StepInput stepInput = soften && possible.contains(milder) ? milder : crash;
    if (!possible.contains(stepInput)) {
      return false;
    }
    slips = stepInput.equals(crash) ? slips : Math.max(1, slips);
    Choices choices =
        random.nextBoolean() ? Choices.following(step.choices()) : Choices.random(random);
    world.take(stepInput, choices, Step.WHOLE);
    return true;
  }

  /** Delivers a message that is in flight, after any that are ahead of it on a local link. */
  private boolean deliver(InFlightMessage inFlightMessage, Step like) {
    for (InFlightMessage ahead : world.inFlightInOrder()) {
      if (ahead.equals(inFlightMessage)) {
        break;
      } else if (ahead.sharesLinkWith(inFlightMessage)
          && !takeIfPossible(new Step(new StepInput.Deliver(ahead)))) {
        return false;
      }
    }
    boolean again =
        lossy
            && inFlightMessage.isRemote()
            && (like.input() instanceof StepInput.Duplicate
                || abstractTrace.isAwaited(inFlightMessage, cursor + 1));
    StepInput stepInput =
        again ? new StepInput.Duplicate(inFlightMessage) : new StepInput.Deliver(inFlightMessage);
    return takeIfPossible(new Step(stepInput, like.choices(), like.cut()));
  }

  private boolean deliverAlike(InFlightMessage wanted, Step like) {
    List<InFlightMessage> alike =
        world.inFlightInOrder().stream()
            .filter(each -> each.message().getClass() == wanted.message().getClass())
            .filter(
                each -> each.to().equals(wanted.to()) && !abstractTrace.isAwaited(each, cursor + 1))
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
    concretizationPolicy.drift();
    world.ready(ready);
    EnabledStep chosen = null;
    double total = 0;
    for (EnabledStep each : world.dyingNode().isEmpty() ? ready : List.<EnabledStep>of()) {
      double weight = everybody ? 1 : leave(each);
      if (weight > 0 && !(each.isRemoteMessage() && each.fromNode == muted)) {
        weight *= concretizationPolicy.weightOf(each, wanted);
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
        copy ? new StepInput.Duplicate(chosen.envelope()) : chosen.stepInput,
        Choices.random(random),
        Step.WHOLE);
    if (!everybody) {
      world.lastReaction().emissions.forEach(this::noteSent);
    }
    return true;
  }

  /** How free the real piece is to take a step now: 0 if it is not its step. */
  private double leave(EnabledStep step) {
    if (!change.isReal(step.target.part())) {
      boolean isPassive =
          step.stepInput instanceof StepInput.Start || step.stepInput instanceof StepInput.Deliver;
      return isPassive && abstractTrace.leavesOut(step.target.address()) ? 1 : 0;
    }
    if (change.isReal(step.sender) || abstractTrace.leavesOut(step.envelope().localSender())) {
      return 1;
    }
    return abstractTrace.isReleased(step.envelope(), cursor)
        ? concretizationPolicy.weightOfReleased(step.envelope())
        : concretizationPolicy.early;
  }

  /** A message that comes early is worth keeping: it may be too late for it once it is due. */
  private void noteSent(Emission emission) {
    InFlightMessage inFlightMessage = emission.envelope();
    if (inFlightMessage == null
        || change.isReal(emission.target().part())
        || abstractTrace.leavesOut(emission.target().address())) {
      return;
    }
    int due = abstractTrace.lastCueOf(inFlightMessage);
    if (due > cursor && ahead.add(due)) {
      notePlace();
    } else if (due < cursor && !inFlightMessage.isRemote()) {
      strays++;
    }
  }
}
