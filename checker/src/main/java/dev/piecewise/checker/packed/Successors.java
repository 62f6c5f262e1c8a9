package dev.piecewise.checker.packed;

import dev.piecewise.checker.Bounds.Limit;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Condition;
import dev.piecewise.checker.Event;
import dev.piecewise.checker.Faults;
import dev.piecewise.checker.step.AddressOwner;
import dev.piecewise.checker.step.InFlightMessage;
import dev.piecewise.checker.step.ObservedEvent;
import dev.piecewise.checker.step.Step;
import dev.piecewise.checker.step.StepInput;
import dev.piecewise.checker.world.World;
import java.util.ArrayList;
import java.util.List;

/**
 * Lists the steps from a packed state. {@link World} has the same semantics on plain objects, and
 * re-runs everything that is found here. One thread uses one of these.
 */
public final class Successors {
  /** Takes each next state, which is reused as soon as this returns. */
  public interface Sink {
    void accept(PackedState next);
  }

  private static final int KEEP = -1;

  /** The move being offered to the sink, or the one that threw. */
  public final PackedTransition packedTransition = new PackedTransition();

  private final InternTables internTables;
  private final SuccessorRules successorRules;
  private final BoundCounters boundCounters;
  private final PackedView view;
  private final StepCompletion stepCompletion;
  private final CrashSuccessors crashSuccessors;
  private final SleepSetReduction sleepSetReduction;
  private final PackedState next = new PackedState();

  /** The state after a whole handler, while its cuts are being chosen. */
  private final PackedState whole = new PackedState();

  private final PackedView viewOfWhole;
  private PackedState packedState;
  private boolean merged;

  /** A bit for each slot whose handlers need not even be looked up. */
  private int skipped;

  public Successors(InternTables internTables, SuccessorRules successorRules) {
    this.internTables = internTables;
    this.successorRules = successorRules;
    boundCounters = new BoundCounters(successorRules.bounds());
    view = new PackedView(internTables, successorRules, boundCounters);
    viewOfWhole = new PackedView(internTables, successorRules, boundCounters);
    stepCompletion = new StepCompletion(internTables, successorRules, packedTransition);
    crashSuccessors =
        new CrashSuccessors(
            internTables, successorRules, boundCounters, packedTransition, stepCompletion);
    sleepSetReduction = new SleepSetReduction(internTables, successorRules);
  }

  public PackedView view(PackedState shown) {
    packedTransition.begin(null, false, List.of());
    return view.of(shown);
  }

  /** Whether equal messages were ever merged, so that some step offered may not be a real one. */
  public boolean hasMerged() {
    return merged && successorRules.network() != Faults.Network.STICKY;
  }

  /** Makes a model's steps also end in this crash, or in none if it is null. */
  public void crashOnly(StepInput.CrashNode crash) {
    crashSuccessors.allowOnly(crash);
  }

  /** Offers every state one step on, except that a step that does nothing may be left out. */
  public void expand(PackedState from, Sink sink) {
    begin(from, sink);
    boolean busy = successorRules.calm() && hasLocalWork();
    skipped = crashSuccessors.arePossible() ? 0 : sleepSetReduction.whollyRedundant(from);
    for (int slot = 0; slot < from.slotCount; slot++) {
      LocalState local = view.localState(slot);
      packedTransition.stepInput = null;
      for (LocalState.Own own : local.own()) {
        if (permits(own, busy) && !isSkipped(slot)) {
          take(own.stepInput, local.on(own), KEEP, own.cost);
        }
      }
    }
    InternedMessage previous = null;
    for (int index = 0; index < from.letterCount; index++) {
      InternedMessage internedMessage = internTables.letter(from.letters[index]);
      if (previous == null || previous.queue() != internedMessage.queue()) {
        deliver(internedMessage, index);
      }
      previous = internedMessage;
    }
    packedTransition.begin(null, false, List.of());
    crashSuccessors.ofAnyNode(from);
  }

  /** Offers the states after a crash between handlers. */
  public void crash(PackedState from, Sink sink) {
    begin(from, sink);
    crashSuccessors.ofAnyNode(from);
  }

  /** The steps of a state's machines that need no message, or null if any message is in flight. */
  public List<StepInput> onlyOwn(PackedState from) {
    var inputs = new ArrayList<StepInput>();
    for (int slot = 0; slot < from.slotCount; slot++) {
      for (LocalState.Own own : internTables.localState(slot, from.slot(slot)).own()) {
        inputs.add(own.stepInput);
      }
    }
    return from.letterCount == 0 ? inputs : null;
  }

  /** Offers the states after just one of {@link #onlyOwn}. */
  public void takeOwn(PackedState from, int index, Sink sink) {
    begin(from, sink);
    int left = index;
    for (int slot = 0; left >= 0; slot++) {
      LocalState local = view.localState(slot);
      LocalState.Own[] own = local.own();
      if (left < own.length && permits(own[left], false)) {
        take(own[left].stepInput, local.on(own[left]), KEEP, own[left].cost);
      }
      left -= own.length;
    }
  }

  /** Offers the states after a model that runs alone is sent a message. */
  public void receive(PackedState from, Event.Delivered delivered, Sink sink) {
    begin(from, sink);
    AddressOwner target = internTables.closedSystem.route(delivered.to());
    if (target != null && internTables.closedSystem.isSubject(target.part())) {
      InternedMessage internedMessage =
          internTables.letter(
              target, new InFlightMessage(delivered.to(), delivered.message(), null));
      LocalState local = internTables.localState(target.slot, from.slot(target.slot));
      if (!local.awaitsStart) {
        take(internedMessage.delivery(), local.on(internedMessage), KEEP, null);
      }
    }
  }

  /** Offers the state after a neighbour creates a machine of a model that runs alone. */
  public void create(PackedState from, Event.Created created, Sink sink) {
    begin(from, sink);
    AddressOwner target = internTables.closedSystem.route(created.machine());
    if (target != null && internTables.closedSystem.isSubject(target.part())) {
      next.copyFrom(from);
      create(target, next);
      stepCompletion.offer(
          next,
          internTables.then(
              internTables.nothingSeen,
              new ObservedEvent(created, ObservedEvent.REFINEMENT, true)));
    }
  }

  private void begin(PackedState from, Sink sink) {
    packedState = from;
    stepCompletion.sink = sink;
    crashSuccessors.prepare(from, view(from));
  }

  private boolean isSkipped(int slot) {
    return (skipped & SleepSetReduction.bitOf(slot)) != 0;
  }

  private boolean hasLocalWork() {
    for (int slot = 0; slot < packedState.slotCount; slot++) {
      for (LocalState.Own own : view.localState(slot).own()) {
        if (own.calm == StepInput.Calm.AT_ONCE) {
          return true;
        }
      }
    }
    return packedState.localLetterCount(internTables) > 0;
  }

  private boolean permits(LocalState.Own own, boolean busy) {
    if (successorRules.calm()) {
      return own.calm != StepInput.Calm.NEVER && !(busy && own.calm == StepInput.Calm.WHEN_IDLE);
    } else if (own.stepInput instanceof StepInput.BackUp) {
      return boundCounters.allows(packedState.spent, Limit.CRASHES)
          && boundCounters.allows(packedState.spent, Limit.DAMAGED_DISKS);
    }
    return affords(own.cost);
  }

  private boolean affords(Limit cost) {
    if (boundCounters.allows(packedState.spent, cost)) {
      return true;
    }
    internTables.coverage.cutBy(cost);
    return false;
  }

  private void deliver(InternedMessage internedMessage, int index) {
    LocalState local =
        isSkipped(internedMessage.slot()) ? null : view.localState(internedMessage.slot());
    if (local != null && !local.awaitsStart) {
      HandlerOutcome[] outcomes = local.on(internedMessage);
      int last = index + Math.min(successorRules.mostCopies(), packedState.letterCount + 1) - 1;
      if (internedMessage.remote()
          && last < packedState.letterCount
          && packedState.letters[last] == internedMessage.number()) {
        merged = true;
        take(internedMessage.delivery(), outcomes, KEEP, null);
      }
      if (!internedMessage.remote() || successorRules.network() != Faults.Network.STICKY) {
        take(internedMessage.delivery(), outcomes, index, null);
      }
      if (internedMessage.remote()
          && successorRules.network() == Faults.Network.LOSSY
          && !successorRules.calm()
          && affords(Limit.DUPLICATES)) {
        take(internedMessage.delivery(), outcomes, KEEP, Limit.DUPLICATES);
      }
    }
    if (internedMessage.remote() && successorRules.losesFreely()) {
      packedTransition.begin(new StepInput.Lose(internedMessage.envelope()), false, List.of());
      next.copyFrom(packedState);
      next.remove(index);
      stepCompletion.offer(next, internTables.nothingSeen);
    }
  }

  private void take(StepInput stepInput, HandlerOutcome[] outcomes, int consumed, Limit cost) {
    for (HandlerOutcome handlerOutcome : outcomes) {
      if (handlerOutcome.inert() && consumed == KEEP) {
        continue;
      }
      packedTransition.begin(stepInput, cost == Limit.DUPLICATES, handlerOutcome.choices());
      if (handlerOutcome.failure() != null) {
        throw handlerOutcome.failure();
      }
      boolean redundant = sleepSetReduction.isRedundant(packedState, handlerOutcome.footprint());
      if (redundant && !crashSuccessors.arePossible()) {
        continue;
      }
      next.copyFrom(packedState);
      next.spent += boundCounters.unit(cost);
      next.setSlot(handlerOutcome.after().home.slot, handlerOutcome.after().number);
      if (consumed != KEEP) {
        next.remove(consumed);
      }
      HandlerOutcome.Effect[] effects = handlerOutcome.effects();
      boolean cutsEverywhere =
          crashSuccessors.arePossible() && effects.length > 0 && !mayCrashAfter(handlerOutcome);
      for (int at = 0; at < effects.length; at++) {
        if (crashSuccessors.arePossible() && (effects[at].worthCutting() || cutsEverywhere)) {
          packedTransition.cut = at;
          crashSuccessors.of(effects[at].node(), next, handlerOutcome.seen()[at]);
          packedTransition.cut = Step.WHOLE;
        }
        apply(effects[at], next);
      }
      if (!redundant) {
        next.asleep = sleepSetReduction.asleepAfter(handlerOutcome.footprint());
        stepCompletion.offer(next, handlerOutcome.seen()[effects.length]);
      }
    }
  }

  /** Whether a crash after a whole handler can take the place of one inside it. */
  private boolean mayCrashAfter(HandlerOutcome handlerOutcome) {
    return successorRules.reductions()
        && packedState.localLetterCount(internTables) + handlerOutcome.effects().length
            <= successorRules.bounds().most(Limit.QUEUED)
        && keepsAssumptions(handlerOutcome);
  }

  private boolean keepsAssumptions(HandlerOutcome handlerOutcome) {
    Check check = internTables.closedSystem.check;
    List<Condition> guards = crashSuccessors.includeDamage() ? check.damageGuards() : List.of();
    if (internTables.closedSystem.explaining
        || (check.constraints().isEmpty() && guards.isEmpty())) {
      return true;
    }
    whole.copyFrom(next);
    for (HandlerOutcome.Effect effect : handlerOutcome.effects()) {
      apply(effect, whole);
    }
    stepCompletion.observe(whole, handlerOutcome.seen()[handlerOutcome.effects().length]);
    PackedView after = viewOfWhole.of(whole);
    return after.firstFalse(check.constraints()) == null && after.firstFalse(guards) == null;
  }

  private void apply(HandlerOutcome.Effect effect, PackedState state) {
    if (effect.leaves()) {
      return;
    }
    if (effect.letter() == null) {
      create(effect.target(), state);
    } else {
      state.post(effect.letter(), internTables, successorRules.mostCopies());
    }
  }

  private void create(AddressOwner target, PackedState state) {
    state.setSlot(
        target.slot,
        internTables.localState(target.slot, state.slot(target.slot)).created().number);
  }
}
