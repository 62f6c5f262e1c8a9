package dev.piecewise.checker.packed;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Faults;
import dev.piecewise.checker.step.Audit;
import dev.piecewise.checker.step.Choices;
import dev.piecewise.checker.step.Emission;
import dev.piecewise.checker.step.Found;
import dev.piecewise.checker.step.Input;
import dev.piecewise.checker.step.Local;
import dev.piecewise.checker.step.Route;
import dev.piecewise.checker.step.Sighting;
import dev.piecewise.checker.step.Wiring;
import dev.piecewise.checker.value.Frozen;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A numbered state of one machine. It remembers what each input does, so handlers run once. */
final class LocalState {
  /** A step that needs no message. */
  static final class Own {
    final Input input;
    final Input.Calm calm;
    final Bounds.Limit cost;
    private volatile Outcome[] outcomes;

    private Own(Input input) {
      this.input = input;
      calm = input.calm();
      cost = input.cost();
    }
  }

  /** What a crash may leave. */
  record Remains(List<Integer> choices, LocalState state) {}

  final int number;
  final Route home;
  final boolean awaitsStart;
  private final Catalog catalog;
  private final Frozen frozen;
  private final Memo<Outcome[]> deliveries = new Memo<>();
  private final Memo<List<Remains>> crashes = new Memo<>();
  private volatile Own[] own;
  private volatile Local specimen;
  private volatile LocalState created;
  private volatile LocalState withoutBackup;

  LocalState(Catalog catalog, Route home, int number, Frozen frozen, boolean awaitsStart) {
    this.catalog = catalog;
    this.home = home;
    this.number = number;
    this.frozen = frozen;
    this.awaitsStart = awaitsStart;
  }

  /** A copy that predicates may read. */
  Local specimen() {
    if (specimen == null) {
      specimen = (Local) frozen.thaw();
    }
    return specimen;
  }

  Own[] own() {
    if (own == null) {
      own =
          ((Local) frozen.thaw())
              .ownInputs(catalog.wiring, home).stream().map(Own::new).toArray(Own[]::new);
    }
    return own;
  }

  Outcome[] on(Own step) {
    if (step.outcomes == null) {
      step.outcomes = run(step.input, null);
    }
    return step.outcomes;
  }

  Outcome[] on(Letter letter) {
    Outcome[] known = deliveries.get(letter.number());
    return known != null
        ? known
        : deliveries.put(
            letter.number(),
            run(letter.delivery(), catalog.wiring.sightingOf(letter.target(), letter.envelope())));
  }

  private Outcome[] run(Input input, Sighting delivery) {
    var outcomes = new ArrayList<Outcome>();
    for (Choices choices = Choices.following(List.of());
        choices != null;
        choices = choices.next()) {
      try {
        outcomes.add(
            outcome(
                Audit.run(catalog.wiring, home, frozen, input, choices), choices.made(), delivery));
      } catch (Found failure) {
        outcomes.add(Outcome.failed(choices.made(), failure));
        break;
      }
    }
    return outcomes.toArray(Outcome[]::new);
  }

  private Outcome outcome(Audit audit, List<Integer> choices, Sighting delivery) {
    Wiring wiring = catalog.wiring;
    catalog.coverage.marked(audit.reaction().marks);
    List<Emission> emissions = audit.reaction().emissions;
    boolean oneNode = emissions.stream().map(Emission::node).distinct().count() == 1;
    boolean lossy = wiring.check.faults().network() == Faults.Network.LOSSY;
    var effects = new Outcome.Effect[emissions.size()];
    var seen = new Observation[effects.length + 1];
    seen[0] = catalog.then(catalog.nothingSeen, delivery);
    for (int at = 0; at < effects.length; at++) {
      Emission emission = emissions.get(at);
      Sighting sighting = wiring.sightingOf(emission);
      Letter letter =
          emission.envelope() == null
              ? null
              : catalog.letter(emission.target(), emission.envelope());
      boolean leaves =
          wiring.explaining
              && (letter == null ? !wiring.isSubject(emission.target().part()) : sighting != null);
      boolean worthCutting =
          sighting != null || !oneNode || (letter != null && letter.remote() && !lossy);
      effects[at] =
          new Outcome.Effect(emission.target(), letter, emission.node(), leaves, worthCutting);
      if (letter == null) {
        catalog.anyCreation = true;
      }
      seen[at + 1] = catalog.then(seen[at], sighting);
    }
    LocalState after = catalog.localState(home, audit.after(), audit.frozen());
    return new Outcome(
        choices,
        after,
        effects,
        seen,
        after == this && effects.length == 0 && delivery == null,
        Commuting.Footprint.of(home.slot, effects, seen[effects.length]),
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
              local ->
                  local.crash(catalog.wiring, home, catalog.wiring.crashes.get(index), choices));
      all.add(new Remains(choices.made(), state));
    }
    return crashes.put(index, List.copyOf(all));
  }

  LocalState created() {
    if (created == null) {
      created = changed(local -> local.create(catalog.wiring, home));
    }
    return created;
  }

  LocalState withoutBackup() {
    if (withoutBackup == null) {
      withoutBackup = changed(Local::dropBackup);
    }
    return withoutBackup;
  }

  private LocalState changed(Consumer<Local> change) {
    var local = (Local) frozen.thaw();
    change.accept(local);
    return catalog.localState(home, local);
  }
}
