package dev.piecewise.cli.bugs.schedule;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Options;
import dev.piecewise.checker.refine.SubsetAutomaton;
import dev.piecewise.checker.step.ClosedSystem;
import dev.piecewise.checker.step.Counterexample;
import dev.piecewise.checker.step.Coverage;
import dev.piecewise.checker.step.ResourceLimits;
import dev.piecewise.checker.step.StepInput;
import dev.piecewise.checker.world.World;
import dev.piecewise.machine.Crash;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Plays a schedule, tells a listener of each line and step, and says how it ended. It has only the
 * JDK's types in its signature, since it is loaded anew beside each bug's classes.
 */
public final class Schedule implements BiFunction<String, Consumer<Object>, String> {
  public static final String CLEAN = "clean";

  /** Long enough for each group to elect its first node, and to trust all its replicas. */
  private static final Duration FOUNDING = Duration.ofMillis(500);

  /** The run is not the one that the schedule describes, so it proves nothing. */
  static final class Astray extends RuntimeException {
    private static final long serialVersionUID = 1;

    Astray(String why) {
      super(why);
    }
  }

  private record Action(String verb, String rest) {
    static Action of(String text) {
      String[] halves = text.strip().split(" +", 2);
      return new Action(halves[0], halves.length == 2 ? halves[1] : "");
    }
  }

  private Conductor conductor;

  /** How the headline of the violation must begin. */
  public static String brokenBy(String schedule) {
    return schedule
        .lines()
        .map(Action::of)
        .filter(action -> action.verb().equals("breaks"))
        .findFirst()
        .orElseThrow()
        .rest();
  }

  @Override
  public String apply(String text, Consumer<Object> listener) {
    List<String> lines =
        text.lines()
            .map(it -> it.replaceFirst("#.*", "").strip())
            .filter(it -> !it.isEmpty())
            .toList();
    String current = lines.getFirst();
    try {
      conductor = new Conductor(worldOf(Stage.of(lines)), listener::accept);
      conductor.pass(FOUNDING);
      conductor.expect(Pattern.of("BecameLeader"));
      for (String line : lines) {
        current = line;
        listener.accept("> " + line);
        play(line);
      }
      return CLEAN;
    } catch (Counterexample found) {
      listener.accept(found.violation.detail());
      return found.violation.headline();
    } catch (Astray astray) {
      return "astray at \"" + current + "\": " + astray.getMessage();
    }
  }

  private static World worldOf(Check stage) {
    ClosedSystem closedSystem = ClosedSystem.of(stage.withoutStepRules());
    var resourceLimits = new ResourceLimits(Options.standard());
    return new World(
        closedSystem,
        () ->
            stage
                .model()
                .map(
                    _ ->
                        new SubsetAutomaton(closedSystem, resourceLimits, new Coverage(stage))
                            .start())
                .orElse(null),
        false);
  }

  private void play(String line) {
    Action whole = Action.of(line);
    if (whole.verb().equals("repeat")) {
      Action times = Action.of(whole.rest());
      Collections.nCopies(Integer.parseInt(times.verb()), times.rest()).forEach(this::play);
    } else {
      Stream.of(line.split("&", -1)).map(Action::of).forEach(this::perform);
      conductor.settle();
    }
  }

  private void perform(Action action) {
    String rest = action.rest();
    Action inner = Action.of(rest);
    switch (action.verb()) {
      case "stage", "breaks" -> {}
      case "ask" -> choose(inner.rest(), "@" + inner.verb());
      case "order" -> choose("ask for the next change", "@*");
      case "do" -> choose(rest, "@*");
      case "deliver", "fire" -> conductor.take(Pattern.of(rest));
      case "hold" -> conductor.hold(Pattern.of(rest));
      case "release" -> conductor.release(Pattern.of(rest));
      case "delay" -> conductor.delay(Pattern.of(rest));
      case "duplicate" -> conductor.duplicate(Pattern.of(rest));
      case "cut" -> conductor.cut(Pattern.of(rest));
      case "heal" -> conductor.heal();
      case "back-up" -> conductor.take(Pattern.of("BackUp @" + rest));
      case "crash" -> conductor.crash(Integer.parseInt(inner.verb()), crashOf(inner.rest()));
      case "tear" -> conductor.tear(Integer.parseInt(rest));
      case "wait" -> conductor.pass(Duration.ofSeconds(Long.parseLong(rest)));
      case "expect" -> conductor.expect(Pattern.of(rest));
      case "eventually" -> conductor.eventually(Pattern.of(rest));
      case "try" -> attempt(inner);
      default -> throw new Astray("there is no such verb");
    }
  }

  private void choose(String name, String where) {
    conductor.take(
        Pattern.of(where)
            .and(step -> step.stepInput instanceof StepInput.Act act && act.name().equals(name)));
  }

  private void attempt(Action action) {
    try {
      perform(action);
    } catch (Astray _) {
      // A step that only the bug makes possible, or only its absence.
    }
  }

  private static Crash crashOf(String words) {
    return words.isEmpty()
        ? Crash.INTACT_DISK
        : Crash.valueOf(words.toUpperCase(Locale.ROOT).replace(' ', '_'));
  }
}
