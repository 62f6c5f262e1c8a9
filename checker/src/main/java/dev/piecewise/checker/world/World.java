package dev.piecewise.checker.world;

import dev.piecewise.checker.Bounds.Limit;
import dev.piecewise.checker.Condition;
import dev.piecewise.checker.Faults;
import dev.piecewise.checker.module.ImmutableLists;
import dev.piecewise.checker.rules.Draw;
import dev.piecewise.checker.rules.StepRules;
import dev.piecewise.checker.step.AddressOwner;
import dev.piecewise.checker.step.Choices;
import dev.piecewise.checker.step.ClosedSystem;
import dev.piecewise.checker.step.Counterexample;
import dev.piecewise.checker.step.DeterminismCheck;
import dev.piecewise.checker.step.Emission;
import dev.piecewise.checker.step.HandlerEffects;
import dev.piecewise.checker.step.HandlerRun;
import dev.piecewise.checker.step.InFlightMessage;
import dev.piecewise.checker.step.MachineState;
import dev.piecewise.checker.step.Monitors;
import dev.piecewise.checker.step.ObservedEvent;
import dev.piecewise.checker.step.RefinementState;
import dev.piecewise.checker.step.RuledStep;
import dev.piecewise.checker.step.SearchWorker;
import dev.piecewise.checker.step.StateView;
import dev.piecewise.checker.step.Step;
import dev.piecewise.checker.step.StepInput;
import dev.piecewise.checker.step.ViolationFound;
import dev.piecewise.checker.value.CannotCopy;
import dev.piecewise.checker.value.ObjectSnapshot;
import dev.piecewise.machine.Crash;
import dev.piecewise.machine.Ref;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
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

  private final boolean audited;
  final List<Resident> residents = new ArrayList<>();
  final BySlot<Resident> byHome = new BySlot<>();
  private final Invariants invariants = new Invariants(this);
  private final InFlight inFlight;
  private final Set<Integer> gone = new HashSet<>();
  private final Map<Integer, Integer> lastCrashes = new HashMap<>();
  private final int[] spent = new int[Limit.values().length];
  private final List<ObservedEvent> unobserved = new ArrayList<>();
  private Monitors monitors;

  /** The machine whose handler ran last, or null. */
  private Ref<?> actor;

  /** Null unless the first step drew the settings. */
  private Draw draw;

  private RefinementState refinementState;
  private StepHistory stepHistory = StepHistory.EMPTY;
  private HandlerEffects handlerEffects;

  /** The input of a step that is under way and not yet in the history, and its choices. */
  private StepInput taking;

  private Choices choosing;
  private int dyingNode = NO_NODE;
  private int stepsPerTest = 1;

  /** Whether it is taking steps that an earlier run has tested. */
  private boolean retracing;

  /** Whether a disk could be damaged just before the handler that was last cut. */
  private boolean cutMayDamage;

  private boolean inFlightWasRead;

  /** Whether the guards of damage counted messages when they were last asked. */
  private boolean guardsCounted;

  private boolean damageRestsOnACount;

  /**
   * The state before the first step.
   *
   * @param start gives null unless refinement is checked
   * @param audited whether each handler is tested for determinism, which is many times slower
   */
  public World(ClosedSystem closedSystem, Supplier<RefinementState> start, boolean audited) {
    super(closedSystem);
    this.audited = audited;
    inFlight = new InFlight(closedSystem.check.faults().network());
    SearchWorker.whereabouts(this::stepsEndingIn);
    try {
      monitors = new Monitors(closedSystem);
      closedSystem.roots.forEach(home -> changed(resident(home)));
      refinementState = start.get();
      observe();
    } catch (ViolationFound violationFound) {
      throw new Counterexample(violationFound.violation, List.of());
    }
  }

  private World(
      World original,
      List<ObjectSnapshot> locals,
      ObjectSnapshot frozenMonitors,
      ObjectSnapshot frozenRules) {
    super(original.closedSystem);
    audited = false;
    inFlight = new InFlight(original.inFlight);
    gone.addAll(original.gone);
    lastCrashes.putAll(original.lastCrashes);
    System.arraycopy(original.spent, 0, spent, 0, spent.length);
    monitors = (Monitors) frozenMonitors.thaw();
    refinementState = original.refinementState;
    draw = original.draw;
    damageRestsOnACount = original.damageRestsOnACount;
    @SuppressWarnings("unchecked") // As copies() froze it.
    var rules = (List<List<StepRules>>) frozenRules.thaw();
    stepHistory = original.stepHistory;
    SearchWorker.whereabouts(this::stepsEndingIn);
    for (Resident theirs : original.residents) {
      var resident = new Resident(theirs.home, (MachineState) locals.get(residents.size()).thaw());
      resident.timers.putAll(theirs.timers);
      resident.lastQuestion = theirs.lastQuestion;
      resident.rules = rules.get(residents.size());
      byHome.put(resident.home, resident);
      residents.add(resident);
      changed(resident);
    }
  }

  /** Makes worlds that go on from here, without audit. This one must take no more steps. */
  public Supplier<World> copies() {
    List<ObjectSnapshot> locals =
        residents.stream().map(each -> each.machineState.freeze(closedSystem, each.home)).toList();
    ObjectSnapshot frozenMonitors = monitors.freeze(closedSystem);
    ObjectSnapshot frozenRules = freezeRules();
    return () -> new World(this, locals, frozenMonitors, frozenRules);
  }

  private ObjectSnapshot freezeRules() {
    var rules = new ArrayList<List<StepRules>>();
    residents.forEach(each -> rules.add(each.rules));
    try {
      return ObjectSnapshot.of(rules);
    } catch (CannotCopy e) {
      throw ViolationFound.thrown(e, "a step rule", closedSystem.subjectName());
    }
  }

  private List<Step> stepsEndingIn(Step step) {
    Step last =
        step == null && taking != null ? new Step(taking, choosing.made(), Step.WHOLE) : step;
    return (last == null ? stepHistory : stepHistory.then(last)).steps();
  }

  /** Saves time in a search that can afford to overlook a violation which soon passes. */
  public void testInvariantsEvery(int steps) {
    stepsPerTest = steps;
  }

  public DeliveredMessages delivered() {
    return inFlight.delivered;
  }

  /**
   * Rewrites the run so that a delivery left a copy in flight, which has waited until now. A search
   * can so pick a late copy when it would matter, instead of guessing long before.
   */
  public EnabledStep echo(DeliveredMessage old) {
    stepHistory = stepHistory.duplicating(old.step());
    spent[Limit.DUPLICATES.ordinal()]++;
    return inFlight.revive(old);
  }

  /** One more message in flight in the past might have forbidden a damage that has happened. */
  public boolean allowsEchoes() {
    return !damageRestsOnACount;
  }

  /** At least as many remote messages as were ever in flight at once. */
  public int mostInFlight() {
    return inFlight.mostRemote();
  }

  /** How many steps the run had when a node last crashed, or -1. */
  public int lastCrashOf(int node) {
    return lastCrashes.getOrDefault(node, -1);
  }

  public HandlerEffects.Timer timerOf(EnabledStep timer) {
    return byHome.get(timer.target).timers.get(((StepInput.Remind) timer.stepInput).reminder());
  }

  public ClosedSystem wiring() {
    return closedSystem;
  }

  public StepHistory history() {
    return stepHistory;
  }

  /** What the last step's handler did, or null if it had none or it threw. */
  public HandlerEffects lastReaction() {
    return handlerEffects;
  }

  public RefinementState explanation() {
    return refinementState;
  }

  public int spent(Limit limit) {
    return spent[limit.ordinal()];
  }

  public void refreshBudgets() {
    Arrays.fill(spent, 0);
  }

  public int remoteInFlight() {
    return inFlight.remote.size();
  }

  /** One of the remote messages, by a number below {@link #remoteInFlight}. */
  public EnabledStep remoteMessage(int number) {
    return inFlight.remote.get(number);
  }

  /** Whether a remote message is still in flight, and can be delivered now. */
  public boolean isReady(EnabledStep message) {
    return message.remoteIndex < remoteInFlight()
        && remoteMessage(message.remoteIndex) == message
        && inFlight.isReady(message);
  }

  public boolean isGone(int node) {
    return gone.contains(node);
  }

  /** The node whose handler was just cut, which must crash next. */
  public OptionalInt dyingNode() {
    return dyingNode == NO_NODE ? OptionalInt.empty() : OptionalInt.of(dyingNode);
  }

  /** Null if none is running. */
  public Object machineOf(AddressOwner home) {
    return byHome.get(home).machineState.machine();
  }

  public void forEachLocal(BiConsumer<AddressOwner, MachineState> visitor) {
    residents.forEach(resident -> visitor.accept(resident.home, resident.machineState));
  }

  public List<InFlightMessage> inFlightInOrder() {
    return inFlight.all().stream().map(EnabledStep::envelope).toList();
  }

  /** Fills a list with the machines' own steps and the deliveries that are possible now. */
  public void ready(List<EnabledStep> ready) {
    ready.clear();
    for (Resident resident : residents) {
      for (EnabledStep own : resident.own) {
        ready.add(own);
      }
    }
    inFlight.addReadyTo(ready);
    if (!allowsMaySteps()) {
      ready.removeIf(each -> each.urgency == StepInput.Urgency.MAY);
    }
  }

  /** Those of one machine, {@code may} steps included. */
  public List<EnabledStep> readyAt(Ref<?> address) {
    AddressOwner machine = closedSystem.route(address);
    Resident resident = byHome.get(machine);
    return ImmutableLists.concat(
        resident == null ? List.of() : resident.own, inFlight.readyFor(machine));
  }

  /** A prompt check's models ask for nothing until the system is ready. */
  public boolean allowsMaySteps() {
    return !closedSystem.check.isPrompt() || allHold(closedSystem.check.readiness());
  }

  /**
   * Replaces the listener. It is told of {@code may} steps whether or not they are allowed.
   *
   * @param listener null for none
   */
  public void tell(ReadyListener listener) {
    inFlight.listener = listener;
  }

  /** Every input that is possible now, faults included. */
  public List<StepInput> possible() {
    var inputs = new ArrayList<StepInput>();
    if (dyingNode == NO_NODE) {
      var ready = new ArrayList<EnabledStep>();
      ready(ready);
      ready.forEach(each -> inputs.add(each.stepInput));
      if (closedSystem.check.drawsSettings() && stepHistory.length() == 0) {
        inputs.add(new StepInput.DrawSettings());
      }
      if (closedSystem.check.faults().network() == Faults.Network.LOSSY) {
        ready.stream()
            .filter(EnabledStep::isRemoteMessage)
            .forEach(each -> inputs.add(new StepInput.Duplicate(each.envelope())));
        inFlight.all().stream()
            .filter(EnabledStep::isRemoteMessage)
            .forEach(each -> inputs.add(new StepInput.Lose(each.envelope())));
      }
    }
    crashes(dyingNode == NO_NODE ? mayDamage() : cutMayDamage)
        .filter(crash -> dyingNode == NO_NODE || crash.node() == dyingNode)
        .forEach(inputs::add);
    return inputs;
  }

  /** Whether an input is among {@link #possible}. */
  public boolean allows(StepInput stepInput) {
    boolean lossy =
        dyingNode == NO_NODE && closedSystem.check.faults().network() == Faults.Network.LOSSY;
    if (stepInput instanceof StepInput.Duplicate(InFlightMessage envelope)) {
      return lossy && envelope.isRemote() && allows(new StepInput.Deliver(envelope));
    } else if (stepInput instanceof StepInput.Lose(InFlightMessage envelope)) {
      return lossy && envelope.isRemote() && find(envelope) != null;
    } else if (dyingNode != NO_NODE
        || !(stepInput instanceof StepInput.Deliver || stepInput.machine() != null)) {
      return possible().contains(stepInput);
    }
    if (stepInput instanceof StepInput.Deliver(InFlightMessage envelope)) {
      EnabledStep message = find(envelope);
      return message != null && inFlight.isReady(message);
    }
    AddressOwner home = closedSystem.route(stepInput.machine());
    Resident resident = home == null ? null : byHome.get(home);
    return resident != null
        && resident.own.stream().anyMatch(each -> each.stepInput.equals(stepInput))
        && (stepInput.urgency() != StepInput.Urgency.MAY || allowsMaySteps());
  }

  private EnabledStep find(InFlightMessage envelope) {
    AddressOwner target = closedSystem.route(envelope.to());
    return target == null ? null : inFlight.find(target, envelope);
  }

  private Stream<StepInput.CrashNode> crashes(boolean damaging) {
    return closedSystem.crashes.stream()
        .filter(crash -> !isGone(crash.node()) && (damaging || !crash.crash().damagesDisk()));
  }

  /** A guard is an assumption and no mere bound, so shortened and replayed runs keep it too. */
  private boolean mayDamage() {
    inFlightWasRead = false;
    boolean allowed = allHold(closedSystem.check.damageGuards());
    guardsCounted = inFlightWasRead;
    return allowed;
  }

  private boolean allHold(List<Condition> guards) {
    try {
      return firstFalse(guards) == null;
    } catch (ViolationFound _) {
      return false;
    }
  }

  /**
   * Takes the steps of an earlier run, which has tested them.
   *
   * @param free how many of the first cost no budget
   */
  public void retrace(List<Step> steps, int free) {
    retracing = true;
    for (Step step : steps) {
      take(step);
      if (stepHistory.length() == free) {
        refreshBudgets();
      }
    }
    retracing = false;
    for (Resident resident : residents) {
      if (resident.offers == null) {
        resident.relist(closedSystem, null);
      }
    }
  }

  public void take(Step step) {
    take(step.input(), Choices.following(step.choices()), step.cut());
  }

  /** Takes a possible step. A cut is ignored if it is past the end, or its node cannot crash. */
  public void take(StepInput stepInput, Choices choices, int cut) {
    EnabledStep message =
        switch (stepInput) {
          case StepInput.Deliver(InFlightMessage envelope) -> find(envelope);
          case StepInput.Duplicate(InFlightMessage envelope) -> find(envelope);
          case StepInput.Lose(InFlightMessage envelope) -> find(envelope);
          default -> null;
        };
    take(stepInput, message, choices, cut);
  }

  /**
   * The same, without having to look for what the input is about.
   *
   * @param about a ready step that is this input, or delivers its message. May be null if it has
   *     none
   */
  public void take(StepInput stepInput, EnabledStep about, Choices choices, int cut) {
    StepHistory before = stepHistory;
    handlerEffects = null;
    cutMayDamage = cut != Step.WHOLE && mayDamage();
    EnabledStep message = about == null || about.envelope() == null ? null : about;
    if (stepInput.cost() != null) {
      spent[stepInput.cost().ordinal()]++;
    }
    choosing = choices;
    taking = stepInput;
    try {
      if (stepInput instanceof StepInput.Lose) {
        inFlight.consume(message);
      } else if (stepInput instanceof StepInput.CrashNode crash) {
        crash(crash, choices);
      } else if (stepInput instanceof StepInput.DrawSettings) {
        drawSettings(choices);
      } else {
        AddressOwner target =
            about != null ? about.target : closedSystem.route(stepInput.machine());
        handle(resident(target.home), stepInput, message, choices);
      }
      int made = handlerEffects == null ? Step.WHOLE : cutAt(cut);
      stepHistory = stepHistory.then(new Step(stepInput, choices.made(), made));
      taking = null;
      if (handlerEffects != null) {
        emit(made);
      }
      if (dyingNode == NO_NODE) {
        observe();
      }
    } catch (ViolationFound violationFound) {
      stepHistory =
          stepHistory == before
              ? stepHistory.then(new Step(stepInput, choices.made(), Step.WHOLE))
              : stepHistory;
      boolean ofSender = violationFound.ofSender && message != null;
      throw new Counterexample(
          ofSender
              ? violationFound.violation.blaming(closedSystem.nameOf(message.sender))
              : violationFound.violation,
          stepHistory.steps());
    }
  }

  private void drawSettings(Choices choices) {
    draw = new Draw(choices.choose(StepInput.DrawSettings.DRAWS));
    for (Resident resident : residents) {
      resident.machineState = MachineState.initial(closedSystem, resident.home, draw);
      changed(resident);
    }
  }

  private void handle(
      Resident resident, StepInput stepInput, EnabledStep message, Choices choices) {
    actor = resident.home.address();
    if (message != null) {
      see(closedSystem.sightingOf(message.target, message.envelope()));
      if (stepInput instanceof StepInput.Deliver) {
        inFlight.consume(message);
        if (message.isRemoteMessage()) {
          inFlight.delivered.add(
              new DeliveredMessage(message, stepHistory.length(), resident.lastQuestion));
        }
      }
    }
    boolean runsHandler =
        resident.machineState.machine() != null && !(stepInput instanceof StepInput.BackUp);
    if (audited) {
      DeterminismCheck determinismCheck =
          DeterminismCheck.run(
              closedSystem,
              resident.home,
              resident.machineState.freeze(closedSystem, resident.home),
              stepInput,
              choices);
      resident.machineState = determinismCheck.after();
      handlerEffects = determinismCheck.reaction();
    } else {
      handlerEffects =
          HandlerRun.run(
              closedSystem,
              resident.home,
              resident.machineState,
              stepInput,
              choices,
              false,
              resident.offers);
    }
    InFlightMessage asked = handlerEffects.lastRemote();
    if (asked != null) {
      resident.lastQuestion = DeliveredMessage.questionOf(asked);
    }
    handlerEffects.timers.forEach(timer -> resident.timers.put(timer.reminder(), timer));
    if (runsHandler && closedSystem.check.appliesStepRules() && resident.home.hasRules()) {
      var step =
          new RuledStep(
              closedSystem, resident.home, resident.machineState, stepInput, handlerEffects);
      resident.rules = step.holdTo(resident.rules);
    }
    changed(resident);
  }

  private int cutAt(int wanted) {
    if (wanted == Step.WHOLE || wanted >= handlerEffects.emissions.size()) {
      return Step.WHOLE;
    }
    int node = handlerEffects.emissions.get(wanted).node();
    return crashes(cutMayDamage).anyMatch(crash -> crash.node() == node) ? wanted : Step.WHOLE;
  }

  private void emit(int cut) {
    List<Emission> emissions = handlerEffects.emissions;
    for (Emission emission : cut == Step.WHOLE ? emissions : emissions.subList(0, cut)) {
      see(closedSystem.sightingOf(emission));
      if (emission.envelope() != null) {
        inFlight.post(emission, stepHistory.length());
      } else {
        Resident created = resident(emission.target().home);
        created.machineState.create(closedSystem, created.home);
        changed(created);
      }
    }
    dyingNode = cut == Step.WHOLE ? NO_NODE : emissions.get(cut).node();
  }

  private void crash(StepInput.CrashNode crash, Choices choices) {
    if (crash.crash().damagesDisk() && (dyingNode == NO_NODE ? mayDamage() : cutMayDamage)) {
      damageRestsOnACount |= guardsCounted;
    }
    dyingNode = NO_NODE;
    spent[Limit.DAMAGED_DISKS.ordinal()] += crash.crash().damagesDisk() ? 1 : 0;
    if (crash.crash() == Crash.FOR_GOOD) {
      gone.add(crash.node());
    }
    lastCrashes.put(crash.node(), stepHistory.length());
    inFlight.dropLocal(crash.node());
    List<Resident> victims =
        residents.stream()
            .filter(resident -> resident.home.isOn(crash.node()))
            .sorted(Comparator.comparing(resident -> resident.home.label()))
            .toList();
    for (Resident victim : victims) {
      victim.machineState.crash(closedSystem, victim.home, crash, choices);
      victim.rules = null;
      changed(victim);
    }
    see(ObservedEvent.of(crash));
  }

  private void see(ObservedEvent observedEvent) {
    if (observedEvent != null) {
      unobserved.add(observedEvent);
      invariants.note(observedEvent);
    }
  }

  private void observe() {
    // A large system has as many more monitors, each of which sees few of its steps.
    boolean auditsMonitors = audited && stepHistory.length() % closedSystem.scale() == 0;
    if (!unobserved.isEmpty()) {
      ObjectSnapshot before = auditsMonitors ? monitors.freeze(closedSystem) : null;
      monitors.observe(closedSystem, unobserved, actor);
      if (auditsMonitors) {
        monitors.audit(closedSystem, before, unobserved, actor);
      }
      refinementState = refinementState == null ? null : refinementState.after(unobserved);
      unobserved.clear();
    }
    if (auditsMonitors) {
      monitors = (Monitors) monitors.freeze(closedSystem).thaw();
    }
    if (!retracing && stepHistory.length() % stepsPerTest == 0) {
      requireInvariants();
    }
  }

  @Override
  public void requireInvariants() {
    invariants.requireInvariants();
  }

  private Resident resident(AddressOwner home) {
    Resident resident = byHome.get(home);
    if (resident == null) {
      resident = new Resident(home, MachineState.initial(closedSystem, home, draw));
      byHome.put(home, resident);
      residents.add(resident);
    }
    return resident;
  }

  private void changed(Resident resident) {
    if (audited) {
      ObjectSnapshot frozen = resident.machineState.freeze(closedSystem, resident.home);
      resident.machineState = (MachineState) frozen.thaw();
      resident.reversed = frozen.hasHashOrder() ? (MachineState) frozen.thawBackwards() : null;
      resident.machineState.auditOffers(closedSystem, resident.home, frozen);
    }
    invariants.note(resident);
    inFlight.setClosed(resident.home, resident.machineState.awaitsStart());
    if (retracing) {
      resident.offers = null;
    } else {
      resident.relist(closedSystem, inFlight.listener);
    }
  }

  @Override
  protected int localCount() {
    return residents.size();
  }

  @Override
  protected MachineState localAt(int index) {
    return residents.get(index).machineState;
  }

  @Override
  protected MachineState localOf(AddressOwner home) {
    Resident resident = byHome.get(home);
    return resident == null ? null : resident.machineState;
  }

  @Override
  public Monitors monitors() {
    return monitors;
  }

  @Override
  protected MachineState reversedAt(int index) {
    return residents.get(index).reversed;
  }

  @Override
  protected Monitors reversedMonitors() {
    ObjectSnapshot frozen = audited ? monitors.freeze(closedSystem) : null;
    return frozen != null && frozen.hasHashOrder() ? (Monitors) frozen.thawBackwards() : null;
  }

  @Override
  public int inFlight() {
    inFlightWasRead = true;
    return inFlight.count();
  }

  @Override
  public int crashes() {
    return spent(Limit.CRASHES);
  }
}
