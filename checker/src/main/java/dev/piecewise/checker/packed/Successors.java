package dev.piecewise.checker.packed;

import dev.piecewise.checker.Bounds.Limit;
import dev.piecewise.checker.Event;
import dev.piecewise.checker.Faults;
import dev.piecewise.checker.step.Envelope;
import dev.piecewise.checker.step.Input;
import dev.piecewise.checker.step.Route;
import dev.piecewise.checker.step.Sighting;
import dev.piecewise.checker.step.Step;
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
    void accept(State next);
  }

  private static final int KEEP = -1;

  /** The move being offered to the sink, or the one that threw. */
  public final Move move = new Move();

  private final Catalog catalog;
  private final Rules rules;
  private final Budget budget;
  private final PackedView view;
  private final Arrivals arrivals;
  private final Crashes crashes;
  private final Commuting commuting;
  private final State next = new State();
  private State state;
  private boolean merged;

  /** A bit for each slot whose handlers need not even be looked up. */
  private int skipped;

  public Successors(Catalog catalog, Rules rules) {
    this.catalog = catalog;
    this.rules = rules;
    budget = new Budget(rules.bounds());
    view = new PackedView(catalog, rules, budget);
    arrivals = new Arrivals(catalog, rules, move);
    crashes = new Crashes(catalog, rules, budget, move, arrivals);
    commuting = new Commuting(catalog, rules);
  }

  public PackedView view(State shown) {
    move.begin(null, false, List.of());
    return view.of(shown);
  }

  /** Whether equal messages were ever merged, so that some step offered may not be a real one. */
  public boolean hasMerged() {
    return merged && rules.network() != Faults.Network.STICKY;
  }

  /** Makes a model's steps also end in this crash, or in none if it is null. */
  public void crashOnly(Input.CrashNode crash) {
    crashes.allowOnly(crash);
  }

  /** Offers every state one step on, except that a step that does nothing may be left out. */
  public void expand(State from, Sink sink) {
    begin(from, sink);
    boolean busy = rules.calm() && hasLocalWork();
    skipped = crashes.arePossible() ? 0 : commuting.whollyRedundant(from);
    for (int slot = 0; slot < from.slotCount; slot++) {
      LocalState local = view.localState(slot);
      move.input = null;
      for (LocalState.Own own : local.own()) {
        if (permits(own, busy) && !isSkipped(slot)) {
          take(own.input, local.on(own), KEEP, own.cost);
        }
      }
    }
    Letter previous = null;
    for (int index = 0; index < from.letterCount; index++) {
      Letter letter = catalog.letter(from.letters[index]);
      if (previous == null || previous.queue() != letter.queue()) {
        deliver(letter, index);
      }
      previous = letter;
    }
    move.begin(null, false, List.of());
    crashes.ofAnyNode(from);
  }

  /** The steps of a state's machines that need no message, or null if any message is in flight. */
  public List<Input> onlyOwn(State from) {
    var inputs = new ArrayList<Input>();
    for (int slot = 0; slot < from.slotCount; slot++) {
      for (LocalState.Own own : catalog.localState(slot, from.slot(slot)).own()) {
        inputs.add(own.input);
      }
    }
    return from.letterCount == 0 ? inputs : null;
  }

  /** Offers the states after just one of {@link #onlyOwn}. */
  public void takeOwn(State from, int index, Sink sink) {
    begin(from, sink);
    int left = index;
    for (int slot = 0; left >= 0; slot++) {
      LocalState local = view.localState(slot);
      LocalState.Own[] own = local.own();
      if (left < own.length && permits(own[left], false)) {
        take(own[left].input, local.on(own[left]), KEEP, own[left].cost);
      }
      left -= own.length;
    }
  }

  /** Offers the states after a model that runs alone is sent a message. */
  public void receive(State from, Event.Delivered delivered, Sink sink) {
    begin(from, sink);
    Route target = catalog.wiring.route(delivered.to());
    if (target != null && catalog.wiring.isSubject(target.part())) {
      Letter letter =
          catalog.letter(target, new Envelope(delivered.to(), delivered.message(), null));
      LocalState local = catalog.localState(target.slot, from.slot(target.slot));
      if (!local.awaitsStart) {
        take(letter.delivery(), local.on(letter), KEEP, null);
      }
    }
  }

  /** Offers the state after a neighbour creates a machine of a model that runs alone. */
  public void create(State from, Event.Created created, Sink sink) {
    begin(from, sink);
    Route target = catalog.wiring.route(created.machine());
    if (target != null && catalog.wiring.isSubject(target.part())) {
      next.copyFrom(from);
      create(target);
      arrivals.offer(
          next,
          catalog.then(catalog.nothingSeen, new Sighting(created, Sighting.REFINEMENT, true)));
    }
  }

  private void begin(State from, Sink sink) {
    state = from;
    arrivals.sink = sink;
    crashes.prepare(from, view(from));
  }

  private boolean isSkipped(int slot) {
    return (skipped & Commuting.bitOf(slot)) != 0;
  }

  private boolean hasLocalWork() {
    for (int slot = 0; slot < state.slotCount; slot++) {
      for (LocalState.Own own : view.localState(slot).own()) {
        if (own.calm == Input.Calm.AT_ONCE) {
          return true;
        }
      }
    }
    return state.localLetterCount(catalog) > 0;
  }

  private boolean permits(LocalState.Own own, boolean busy) {
    if (rules.calm()) {
      return own.calm != Input.Calm.NEVER && !(busy && own.calm == Input.Calm.WHEN_IDLE);
    } else if (own.input instanceof Input.BackUp) {
      return budget.allows(state.spent, Limit.CRASHES)
          && budget.allows(state.spent, Limit.DAMAGED_DISKS);
    }
    return affords(own.cost);
  }

  private boolean affords(Limit cost) {
    if (budget.allows(state.spent, cost)) {
      return true;
    }
    catalog.coverage.cutBy(cost);
    return false;
  }

  private void deliver(Letter letter, int index) {
    LocalState local = isSkipped(letter.slot()) ? null : view.localState(letter.slot());
    if (local != null && !local.awaitsStart) {
      Outcome[] outcomes = local.on(letter);
      int last = index + Math.min(rules.mostCopies(), state.letterCount + 1) - 1;
      if (letter.remote() && last < state.letterCount && state.letters[last] == letter.number()) {
        merged = true;
        take(letter.delivery(), outcomes, KEEP, null);
      }
      if (!letter.remote() || rules.network() != Faults.Network.STICKY) {
        take(letter.delivery(), outcomes, index, null);
      }
      if (letter.remote()
          && rules.network() == Faults.Network.LOSSY
          && !rules.calm()
          && affords(Limit.DUPLICATES)) {
        take(letter.delivery(), outcomes, KEEP, Limit.DUPLICATES);
      }
    }
    if (letter.remote() && rules.losesFreely()) {
      move.begin(new Input.Lose(letter.envelope()), false, List.of());
      next.copyFrom(state);
      next.remove(index);
      arrivals.offer(next, catalog.nothingSeen);
    }
  }

  private void take(Input input, Outcome[] outcomes, int consumed, Limit cost) {
    for (Outcome outcome : outcomes) {
      if (outcome.inert() && consumed == KEEP) {
        continue;
      }
      move.begin(input, cost == Limit.DUPLICATES, outcome.choices());
      if (outcome.failure() != null) {
        throw outcome.failure();
      }
      boolean redundant = commuting.isRedundant(state, outcome.footprint());
      if (redundant && !crashes.arePossible()) {
        continue;
      }
      next.copyFrom(state);
      next.spent += budget.unit(cost);
      next.setSlot(outcome.after().home.slot, outcome.after().number);
      if (consumed != KEEP) {
        next.remove(consumed);
      }
      Outcome.Effect[] effects = outcome.effects();
      for (int at = 0; at < effects.length; at++) {
        if (crashes.arePossible() && (effects[at].worthCutting() || !mayCrashAfter(effects))) {
          move.cut = at;
          crashes.of(effects[at].node(), next, outcome.seen()[at]);
          move.cut = Step.WHOLE;
        }
        apply(effects[at]);
      }
      if (!redundant) {
        next.asleep = commuting.asleepAfter(outcome.footprint());
        arrivals.offer(next, outcome.seen()[effects.length]);
      }
    }
  }

  /** Whether a crash after a whole handler can take the place of one inside it. */
  private boolean mayCrashAfter(Outcome.Effect[] effects) {
    return rules.reductions()
        && state.localLetterCount(catalog) + effects.length <= rules.bounds().most(Limit.QUEUED);
  }

  private void apply(Outcome.Effect effect) {
    if (effect.leaves()) {
      return;
    }
    if (effect.letter() == null) {
      create(effect.target());
    } else {
      next.post(effect.letter(), catalog, rules.mostCopies());
    }
  }

  private void create(Route target) {
    next.setSlot(
        target.slot, catalog.localState(target.slot, next.slot(target.slot)).created().number);
  }
}
