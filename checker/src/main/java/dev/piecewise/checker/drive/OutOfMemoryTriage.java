package dev.piecewise.checker.drive;

import dev.piecewise.checker.Violation;
import dev.piecewise.checker.step.Step;
import dev.piecewise.checker.step.ViolationFound;
import dev.piecewise.checker.trace.Trace;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The runs whose last step found the heap full. Any step may, once another has filled it, so the
 * library is blamed only if such a run fills it again by itself. Thread-safe.
 */
final class OutOfMemoryTriage {
  private static final int MOST_SUSPECTS = 4;

  /**
   * A run's steps without their moves, through which the library would keep all that it has
   * hoarded.
   *
   * @param before null for the first step
   */
  record Bare(Bare before, int node, int move, List<Integer> choices) {
    List<Bare> all() {
      return Stream.iterate(this, Objects::nonNull, Bare::before).toList().reversed();
    }
  }

  private final LibraryCheck libraryCheck;
  private final Bare[] suspects = new Bare[MOST_SUSPECTS];
  private int noted;

  OutOfMemoryTriage(LibraryCheck libraryCheck) {
    this.libraryCheck = libraryCheck;
  }

  /**
   * Needs no memory. The latest are kept, since the run that fills the heap outlasts the others.
   */
  synchronized void note(Bare last) {
    suspects[noted++ % MOST_SUSPECTS] = last;
  }

  private synchronized List<Bare> suspects() {
    return Stream.of(suspects).filter(Objects::nonNull).toList();
  }

  Violation violation() {
    String name = libraryCheck.library.name();
    Violation thrown = ViolationFound.thrown(new OutOfMemoryError(), name, name).violation;
    return new Violation(
        thrown.kind(), thrown.promise(), name, "The run fills the heap by itself.");
  }

  /** The steps of a run that fills the heap again, in the same step. */
  Optional<List<Trace.Entry>> confirm() {
    for (Bare last : suspects()) {
      List<Bare> run = last.all();
      var entries = new ArrayList<Trace.Entry>();
      try {
        repeat(run, entries);
      } catch (OutOfMemoryError _) {
        if (entries.size() == run.size()) {
          return Optional.of(entries);
        }
      }
    }
    return Optional.empty();
  }

  /** Names each step before it is taken. The execution is garbage as soon as this throws. */
  private void repeat(List<Bare> run, List<Trace.Entry> entries) {
    var execution = new Execution(libraryCheck, true);
    for (Bare step : run) {
      Optional<LibraryAction> move =
          execution.possibleAt(step.node).stream().filter(it -> it.number == step.move).findFirst();
      if (move.isEmpty()) {
        return;
      }
      entries.add(
          new Trace.Entry(execution.nameOf(move.get()), step.choices, Step.WHOLE, List.of()));
      execution.take(move.get(), step.choices);
      entries.set(entries.size() - 1, execution.steps.getLast().entry());
    }
  }
}
