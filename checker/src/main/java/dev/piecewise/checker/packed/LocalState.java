package dev.piecewise.checker.packed;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Faults;
import dev.piecewise.checker.packed.SpareMachines.Spare;
import dev.piecewise.checker.step.AddressOwner;
import dev.piecewise.checker.step.Choices;
import dev.piecewise.checker.step.ClosedSystem;
import dev.piecewise.checker.step.DeterminismCheck;
import dev.piecewise.checker.step.Emission;
import dev.piecewise.checker.step.HandlerEffects;
import dev.piecewise.checker.step.HandlerRun;
import dev.piecewise.checker.step.MachineState;
import dev.piecewise.checker.step.ObservedEvent;
import dev.piecewise.checker.step.StepInput;
import dev.piecewise.checker.step.ViolationFound;
import dev.piecewise.checker.value.ObjectSnapshot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** A numbered state of one machine. It remembers what each input does, so handlers run once. */
final class LocalState {
  /** A step that needs no message. */
  static final class Own {
    final StepInput stepInput;
    final StepInput.Calm calm;
    final Bounds.Limit cost;
    private volatile HandlerOutcome[] outcomes;

    private Own(StepInput stepInput) {
      this.stepInput = stepInput;
      calm = stepInput.calm();
      cost = stepInput.cost();
    }
  }

  /** What a crash may leave. */
  record Remains(List<Integer> choices, LocalState state) {}

  private static final MachineState NO_HASH_ORDER = new MachineState();

  final int number;
  final AddressOwner home;
  final boolean awaitsStart;
  private final InternTables internTables;
  private final ObjectSnapshot objectSnapshot;
  private final Memo<HandlerOutcome[]> deliveries = new Memo<>();
  private final Memo<List<Remains>> crashes = new Memo<>();
  private volatile Own[] own;
  private volatile MachineState specimen;
  private volatile MachineState reversed;
  private volatile LocalState created;
  private volatile LocalState withoutBackup;

  LocalState(
      InternTables internTables,
      AddressOwner home,
      int number,
      ObjectSnapshot objectSnapshot,
      boolean awaitsStart) {
    this.internTables = internTables;
    this.home = home;
    this.number = number;
    this.objectSnapshot = objectSnapshot;
    this.awaitsStart = awaitsStart;
  }

  /** A copy that predicates may read. */
  MachineState specimen() {
    if (specimen == null) {
      specimen = (MachineState) objectSnapshot.thaw();
    }
    return specimen;
  }

  /** The same with its hash sets and maps backwards, or null if it has none. */
  MachineState reversedSpecimen() {
    if (reversed == null) {
      reversed =
          objectSnapshot.hasHashOrder()
              ? (MachineState) objectSnapshot.thawBackwards()
              : NO_HASH_ORDER;
    }
    return reversed == NO_HASH_ORDER ? null : reversed;
  }

  Own[] own() {
    if (own == null) {
      MachineState machine = copy().machine();
      if (internTables.closedSystem.wantsAudit()) {
        machine.auditOffers(internTables.closedSystem, home, objectSnapshot);
      }
      var offers = machine.offers(internTables.closedSystem, home);
      List<StepInput> inputs = machine.ownInputs(internTables.closedSystem, home, offers.keySet());
      var steps = new Own[inputs.size()];
      Arrays.setAll(steps, at -> new Own(inputs.get(at)));
      own = steps;
      if (!internTables.closedSystem.wantsAudit()) {
        internTables.spares.put(new Spare(this, machine, offers));
      }
    }
    return own;
  }

  private Spare copy() {
    Spare spare = internTables.spares.take(this);
    return spare != null ? spare : new Spare(this, (MachineState) objectSnapshot.thaw(), null);
  }

  HandlerOutcome[] on(Own step) {
    if (step.outcomes == null) {
      step.outcomes = run(step.stepInput, null);
    }
    return step.outcomes;
  }

  HandlerOutcome[] on(InternedMessage internedMessage) {
    HandlerOutcome[] known = deliveries.get(internedMessage.number());
    return known != null
        ? known
        : deliveries.put(
            internedMessage.number(),
            run(
                internedMessage.delivery(),
                internTables.closedSystem.sightingOf(
                    internedMessage.target(), internedMessage.envelope())));
  }

  private HandlerOutcome[] run(StepInput stepInput, ObservedEvent delivery) {
    var outcomes = new ArrayList<HandlerOutcome>();
    for (Choices choices = Choices.following(List.of());
        choices != null;
        choices = choices.next()) {
      try {
        outcomes.add(outcome(handle(stepInput, choices), choices.made(), delivery));
      } catch (ViolationFound failure) {
        outcomes.add(HandlerOutcome.failed(choices.made(), failure));
        break;
      }
    }
    return outcomes.toArray(HandlerOutcome[]::new);
  }

  private DeterminismCheck handle(StepInput stepInput, Choices choices) {
    ClosedSystem closedSystem = internTables.closedSystem;
    if (closedSystem.wantsAudit()) {
      return DeterminismCheck.run(closedSystem, home, objectSnapshot, stepInput, choices);
    }
    Spare copy = copy();
    HandlerEffects effects =
        HandlerRun.run(
            closedSystem, home, copy.machine(), stepInput, choices, false, copy.offers());
    return new DeterminismCheck(copy.machine(), copy.machine().freeze(closedSystem, home), effects);
  }

  private HandlerOutcome outcome(
      DeterminismCheck determinismCheck, List<Integer> choices, ObservedEvent delivery) {
    ClosedSystem closedSystem = internTables.closedSystem;
    internTables.coverage.marked(determinismCheck.reaction().marks);
    List<Emission> emissions = determinismCheck.reaction().emissions;
    boolean oneNode =
        emissions.size() < 2
            || emissions.stream().allMatch(it -> it.node() == emissions.getFirst().node());
    boolean lossy = closedSystem.check.faults().network() == Faults.Network.LOSSY;
    var effects = new HandlerOutcome.Effect[emissions.size()];
    var seen = new Observation[effects.length + 1];
    seen[0] = internTables.then(internTables.nothingSeen, delivery);
    for (int at = 0; at < effects.length; at++) {
      Emission emission = emissions.get(at);
      ObservedEvent observedEvent = closedSystem.sightingOf(emission);
      InternedMessage internedMessage =
          emission.envelope() == null
              ? null
              : internTables.letter(emission.target(), emission.envelope());
      boolean leaves =
          closedSystem.explaining
              && (internedMessage == null
                  ? !closedSystem.isSubject(emission.target().part())
                  : observedEvent != null);
      boolean worthCutting =
          observedEvent != null
              || !oneNode
              || (internedMessage != null && internedMessage.remote() && !lossy);
      effects[at] =
          new HandlerOutcome.Effect(
              emission.target(), internedMessage, emission.node(), leaves, worthCutting);
      if (internedMessage == null) {
        internTables.anyCreation = true;
      }
      seen[at + 1] = internTables.then(seen[at], observedEvent);
    }
    LocalState after =
        internTables.localState(home, determinismCheck.after(), determinismCheck.frozen());
    if (!closedSystem.wantsAudit()) {
      internTables.spares.put(new Spare(after, determinismCheck.after(), null));
    }
    return new HandlerOutcome(
        choices,
        after,
        effects,
        seen,
        after == this && effects.length == 0 && delivery == null,
        SleepSetReduction.Footprint.of(home.slot, effects, seen[effects.length]),
        null);
  }

  List<Remains> afterCrash(int index) {
    List<Remains> known = crashes.get(index);
    if (known != null) {
      return known;
    }
    var all = new ArrayList<Remains>();
    for (Choices next = Choices.following(List.of()); next != null; next = next.next()) {
      Choices choices = next;
      LocalState state =
          changed(
              machineState ->
                  machineState.crash(
                      internTables.closedSystem,
                      home,
                      internTables.closedSystem.crashes.get(index),
                      choices));
      all.add(new Remains(choices.made(), state));
    }
    return crashes.put(index, List.copyOf(all));
  }

  LocalState created() {
    if (created == null) {
      created = changed(machineState -> machineState.create(internTables.closedSystem, home));
    }
    return created;
  }

  LocalState withoutBackup() {
    if (withoutBackup == null) {
      withoutBackup = changed(MachineState::dropBackup);
    }
    return withoutBackup;
  }

  private LocalState changed(Consumer<MachineState> change) {
    var machineState = (MachineState) objectSnapshot.thaw();
    change.accept(machineState);
    return internTables.localState(home, machineState);
  }
}
