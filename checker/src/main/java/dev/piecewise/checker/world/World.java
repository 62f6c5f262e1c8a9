package dev.piecewise.checker.world;

import dev.piecewise.checker.Bounds.Limit;
import dev.piecewise.checker.Condition;
import dev.piecewise.checker.Faults;
import dev.piecewise.checker.step.Activation;
import dev.piecewise.checker.step.Audit;
import dev.piecewise.checker.step.Choices;
import dev.piecewise.checker.step.Counterexample;
import dev.piecewise.checker.step.Emission;
import dev.piecewise.checker.step.Envelope;
import dev.piecewise.checker.step.Explanation;
import dev.piecewise.checker.step.Found;
import dev.piecewise.checker.step.Input;
import dev.piecewise.checker.step.Local;
import dev.piecewise.checker.step.Monitors;
import dev.piecewise.checker.step.Reaction;
import dev.piecewise.checker.step.Route;
import dev.piecewise.checker.step.Sighting;
import dev.piecewise.checker.step.StateView;
import dev.piecewise.checker.step.Step;
import dev.piecewise.checker.step.Wiring;
import dev.piecewise.checker.step.Worker;
import dev.piecewise.checker.value.Frozen;
import dev.piecewise.machine.Crash;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * One run, on plain objects. This is the reference semantics: deep search runs on it, and so does
 * every trace. It counts faults but enforces no bounds. A violation is thrown as a {@link
 * Counterexample}, after which the world is of no more use.
 */
public final class World extends StateView {
  private static final int NO_NODE = Integer.MIN_VALUE;

  private static final class Resident {
    final Route home;
    Local local;
    final List<Ready> own = new ArrayList<>();
    int lastQuestion;

    /** How each of its timers was last set. No state depends on that. */
    final Map<Object, Reaction.Timer> timers = new HashMap<>();

    Resident(Route home, Local local) {
      this.home = home;
      this.local = local;
    }
  }

  private final boolean audited;
  private final List<Resident> residents = new ArrayList<>();
  private final IdentityHashMap<Route, Resident> byHome = new IdentityHashMap<>();
  private final InFlight inFlight;
  private final Set<Integer> gone = new HashSet<>();
  private final Map<Integer, Integer> lastCrashes = new HashMap<>();
  private final int[] spent = new int[Limit.values().length];
  private final List<Sighting> unobserved = new ArrayList<>();
  private Monitors monitors;
  private Explanation explanation;
  private History history = History.EMPTY;
  private Reaction reaction;

  /** The input of a step that is under way and not yet in the history, and its choices. */
  private Input taking;

  private Choices choosing;
  private int dyingNode = NO_NODE;
  private int stepsPerTest = 1;

  /** Whether a disk could be damaged just before the handler that was last cut. */
  private boolean cutMayDamage;

  /**
   * The state before the first step.
   *
   * @param start gives null unless refinement is checked
   * @param audited whether each handler is tested for determinism, which is many times slower
   */
  public World(Wiring wiring, Supplier<Explanation> start, boolean audited) {
    super(wiring);
    this.audited = audited;
    inFlight = new InFlight(wiring.check.faults().network());
    Worker.whereabouts(this::stepsEndingIn);
    try {
      wiring.vetPredicates();
      monitors = new Monitors(wiring);
      wiring.roots.forEach(home -> changed(resident(home)));
      explanation = start.get();
      observe();
    } catch (Found found) {
      throw new Counterexample(found.violation, List.of());
    }
  }

  private World(World original, List<Frozen> locals, Frozen frozenMonitors) {
    super(original.wiring);
    audited = false;
    inFlight = new InFlight(original.inFlight);
    gone.addAll(original.gone);
    lastCrashes.putAll(original.lastCrashes);
    System.arraycopy(original.spent, 0, spent, 0, spent.length);
    monitors = (Monitors) frozenMonitors.thaw();
    explanation = original.explanation;
    history = original.history;
    Worker.whereabouts(this::stepsEndingIn);
    for (Resident theirs : original.residents) {
      var resident = new Resident(theirs.home, (Local) locals.get(residents.size()).thaw());
      resident.timers.putAll(theirs.timers);
      resident.lastQuestion = theirs.lastQuestion;
      byHome.put(resident.home, resident);
      residents.add(resident);
      changed(resident);
    }
  }

  /** Makes worlds that go on from here, without audit. This one must take no more steps. */
  public Supplier<World> copies() {
    List<Frozen> locals =
        residents.stream().map(each -> each.local.freeze(wiring, each.home)).toList();
    Frozen frozenMonitors = monitors.freeze(wiring);
    return () -> new World(this, locals, frozenMonitors);
  }

  private List<Step> stepsEndingIn(Step step) {
    Step last =
        step == null && taking != null ? new Step(taking, choosing.made(), Step.WHOLE) : step;
    return (last == null ? history : history.then(last)).steps();
  }

  /** Saves time in a search that can afford to overlook a violation which soon passes. */
  public void testInvariantsEvery(int steps) {
    stepsPerTest = steps;
  }

  /** The messages that a lossy network could have duplicated, and did not. */
  public List<Delivered> delivered() {
    return inFlight.delivered;
  }

  /**
   * Rewrites the run so that a delivery left a copy in flight, which has waited until now. A search
   * can so pick a late copy when it would matter, instead of guessing long before.
   */
  public Ready echo(Delivered old) {
    history = history.duplicating(old.step());
    spent[Limit.DUPLICATES.ordinal()]++;
    return inFlight.revive(old);
  }

  /** At least as many remote messages as were ever in flight at once. */
  public int mostInFlight() {
    return inFlight.mostRemote();
  }

  /** How many steps the run had when a node last crashed, or -1. */
  public int lastCrashOf(int node) {
    return lastCrashes.getOrDefault(node, -1);
  }

  public Reaction.Timer timerOf(Ready timer) {
    return byHome.get(timer.target).timers.get(((Input.Remind) timer.input).reminder());
  }

  public Wiring wiring() {
    return wiring;
  }

  public History history() {
    return history;
  }

  /** What the last step's handler did, or null if it had none or it threw. */
  public Reaction lastReaction() {
    return reaction;
  }

  public Explanation explanation() {
    return explanation;
  }

  public int spent(Limit limit) {
    return spent[limit.ordinal()];
  }

  public void refreshBudgets() {
    Arrays.fill(spent, 0);
  }

  public int remoteInFlight() {
    return inFlight.remoteCount();
  }

  public boolean isGone(int node) {
    return gone.contains(node);
  }

  /** The node whose handler was just cut, which must crash next. */
  public OptionalInt dyingNode() {
    return dyingNode == NO_NODE ? OptionalInt.empty() : OptionalInt.of(dyingNode);
  }

  public void forEachLocal(BiConsumer<Route, Local> visitor) {
    residents.forEach(resident -> visitor.accept(resident.home, resident.local));
  }

  public List<Envelope> inFlightInOrder() {
    return inFlight.all.stream().map(Ready::envelope).toList();
  }

  /** Fills a list with the machines' own steps and the deliveries that are possible now. */
  public void ready(List<Ready> ready) {
    ready.clear();
    for (Resident resident : residents) {
      for (Ready own : resident.own) {
        ready.add(own);
      }
    }
    for (Ready message : inFlight.all) {
      Resident target = message.queuedBehind ? null : byHome.get(message.target.home);
      if (!message.queuedBehind && (target == null || !target.local.awaitsStart())) {
        ready.add(message);
      }
    }
    if (wiring.check.isPrompt() && !allHold(wiring.check.readiness())) {
      ready.removeIf(
          each -> each.input instanceof Input.Act act && act.urgency() == Input.Urgency.MAY);
    }
  }

  /** Every input that is possible now, faults included. */
  public List<Input> possible() {
    var inputs = new ArrayList<Input>();
    if (dyingNode == NO_NODE) {
      var ready = new ArrayList<Ready>();
      ready(ready);
      ready.forEach(each -> inputs.add(each.input));
      if (wiring.check.faults().network() == Faults.Network.LOSSY) {
        ready.stream()
            .filter(Ready::isRemoteMessage)
            .forEach(each -> inputs.add(new Input.Duplicate(each.envelope())));
        inFlight.all.stream()
            .filter(Ready::isRemoteMessage)
            .forEach(each -> inputs.add(new Input.Lose(each.envelope())));
      }
    }
    crashes(dyingNode == NO_NODE ? mayDamage() : cutMayDamage)
        .filter(crash -> dyingNode == NO_NODE || crash.node() == dyingNode)
        .forEach(inputs::add);
    return inputs;
  }

  /** Whether an input is among {@link #possible}. */
  public boolean allows(Input input) {
    if (dyingNode != NO_NODE || !(input instanceof Input.Deliver || input.machine() != null)) {
      return possible().contains(input);
    }
    var ready = new ArrayList<Ready>();
    ready(ready);
    return ready.stream().anyMatch(each -> each.input.equals(input));
  }

  private Stream<Input.CrashNode> crashes(boolean damaging) {
    return wiring.crashes.stream()
        .filter(crash -> !isGone(crash.node()) && (damaging || !crash.crash().damagesDisk()));
  }

  /** A guard is an assumption and no mere bound, so shortened and replayed runs keep it too. */
  private boolean mayDamage() {
    return allHold(wiring.check.damageGuards());
  }

  private boolean allHold(List<Condition> guards) {
    try {
      return firstFalse(guards) == null;
    } catch (Found _) {
      return false;
    }
  }

  public void take(Step step) {
    take(step.input(), Choices.following(step.choices()), step.cut());
  }

  /** Takes a possible step. A cut is ignored if it is past the end, or its node cannot crash. */
  public void take(Input input, Choices choices, int cut) {
    History before = history;
    reaction = null;
    cutMayDamage = cut != Step.WHOLE && mayDamage();
    Ready message =
        switch (input) {
          case Input.Deliver(Envelope envelope) -> inFlight.find(envelope);
          case Input.Duplicate(Envelope envelope) -> inFlight.find(envelope);
          case Input.Lose(Envelope envelope) -> inFlight.find(envelope);
          default -> null;
        };
    if (input.cost() != null) {
      spent[input.cost().ordinal()]++;
    }
    choosing = choices;
    taking = input;
    try {
      switch (input) {
        case Input.Lose _ -> inFlight.consume(message);
        case Input.CrashNode crash -> crash(crash, choices);
        default -> handle(input, message, choices);
      }
      int made = reaction == null ? Step.WHOLE : cutAt(cut);
      history = history.then(new Step(input, choices.made(), made));
      taking = null;
      if (reaction != null) {
        emit(made);
      }
      if (dyingNode == NO_NODE) {
        observe();
      }
    } catch (Found found) {
      history =
          history == before ? history.then(new Step(input, choices.made(), Step.WHOLE)) : history;
      boolean ofSender = found.ofSender && message != null;
      throw new Counterexample(
          ofSender ? found.violation.blaming(wiring.nameOf(message.sender)) : found.violation,
          history.steps());
    }
  }

  private void handle(Input input, Ready message, Choices choices) {
    Resident resident =
        resident(message != null ? message.target.home : wiring.route(input.machine()));
    if (message != null) {
      see(wiring.sightingOf(message.target, message.envelope()));
      if (input instanceof Input.Deliver) {
        inFlight.consume(message);
        if (message.isRemoteMessage()) {
          inFlight.delivered.add(new Delivered(message, history.length(), resident.lastQuestion));
        }
      }
    }
    if (audited) {
      Audit audit =
          Audit.run(
              wiring, resident.home, resident.local.freeze(wiring, resident.home), input, choices);
      resident.local = audit.after();
      reaction = audit.reaction();
    } else {
      reaction = Activation.run(wiring, resident.home, resident.local, input, choices, false);
    }
    Envelope asked = reaction.lastRemote();
    if (asked != null) {
      resident.lastQuestion = Delivered.questionOf(asked);
    }
    reaction.timers.forEach(timer -> resident.timers.put(timer.reminder(), timer));
    changed(resident);
  }

  private int cutAt(int wanted) {
    if (wanted == Step.WHOLE || wanted >= reaction.emissions.size()) {
      return Step.WHOLE;
    }
    int node = reaction.emissions.get(wanted).node();
    return crashes(cutMayDamage).anyMatch(crash -> crash.node() == node) ? wanted : Step.WHOLE;
  }

  private void emit(int cut) {
    List<Emission> emissions = reaction.emissions;
    for (Emission emission : cut == Step.WHOLE ? emissions : emissions.subList(0, cut)) {
      see(wiring.sightingOf(emission));
      if (emission.envelope() != null) {
        inFlight.post(emission, history.length());
      } else {
        Resident created = resident(emission.target().home);
        created.local.create(wiring, created.home);
        changed(created);
      }
    }
    dyingNode = cut == Step.WHOLE ? NO_NODE : emissions.get(cut).node();
  }

  private void crash(Input.CrashNode crash, Choices choices) {
    dyingNode = NO_NODE;
    spent[Limit.DAMAGED_DISKS.ordinal()] += crash.crash().damagesDisk() ? 1 : 0;
    if (crash.crash() == Crash.FOR_GOOD) {
      gone.add(crash.node());
    }
    lastCrashes.put(crash.node(), history.length());
    inFlight.dropLocal(crash.node());
    List<Resident> victims =
        residents.stream()
            .filter(resident -> resident.home.isOn(crash.node()))
            .sorted(Comparator.comparing(resident -> resident.home.address().toString()))
            .toList();
    for (Resident victim : victims) {
      victim.local.crash(wiring, victim.home, crash, choices);
      changed(victim);
    }
    see(Sighting.of(crash));
  }

  private void see(Sighting sighting) {
    if (sighting != null) {
      unobserved.add(sighting);
    }
  }

  private void observe() {
    if (!unobserved.isEmpty()) {
      monitors.observe(wiring, unobserved);
      explanation = explanation == null ? null : explanation.after(unobserved);
      unobserved.clear();
    }
    if (audited) {
      monitors = (Monitors) monitors.freeze(wiring).thaw();
    }
    if (history.length() % stepsPerTest == 0) {
      requireInvariants();
    }
  }

  private Resident resident(Route home) {
    Resident resident = byHome.get(home);
    if (resident == null) {
      resident = new Resident(home, Local.initial(wiring, home));
      byHome.put(home, resident);
      residents.add(resident);
    }
    return resident;
  }

  private void changed(Resident resident) {
    if (audited) {
      resident.local = (Local) resident.local.freeze(wiring, resident.home).thaw();
    }
    resident.own.clear();
    for (Input input : resident.local.ownInputs(wiring, resident.home)) {
      resident.own.add(
          new Ready(input, resident.home, resident.home.address().node(), resident.home.part()));
    }
  }

  @Override
  protected int localCount() {
    return residents.size();
  }

  @Override
  protected Local localAt(int index) {
    return residents.get(index).local;
  }

  @Override
  protected Local localOf(Route home) {
    Resident resident = byHome.get(home);
    return resident == null ? null : resident.local;
  }

  @Override
  public Monitors monitors() {
    return monitors;
  }

  @Override
  public int inFlight() {
    return inFlight.all.size();
  }

  @Override
  public int crashes() {
    return spent(Limit.CRASHES);
  }
}
