package dev.piecewise.checker.drive;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Bounds.Limit;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.CompositionError;
import dev.piecewise.checker.Condition;
import dev.piecewise.checker.Faults;
import dev.piecewise.checker.View;
import dev.piecewise.checker.Violation;
import dev.piecewise.checker.Violation.Kind;
import dev.piecewise.checker.step.Coverage;
import dev.piecewise.checker.step.Found;
import dev.piecewise.checker.step.Step;
import dev.piecewise.checker.step.Worker;
import dev.piecewise.checker.trace.Trace;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;

/** One run of a library on fresh objects. It can only go forward. */
final class Execution implements Run {
  final List<Taken> steps = new ArrayList<>();

  private final Subject subject;
  private final Check check;
  private final Coverage coverage;
  private final boolean written;
  private final Thread thread = Thread.currentThread();
  private final List<Site> sites = new ArrayList<>();
  private final int[] spent = new int[Limit.values().length];
  private Overflows.Bare bare;
  private int moves;
  private volatile Violation violation;

  // The first step makes these, so that a factory which throws or hangs has a trace.
  private Driver driver;
  private View view;

  // These belong to the step that is being taken.
  private IntUnaryOperator chooser;
  private List<Integer> choices;
  private List<String> effects = new ArrayList<>();

  /**
   * Starts no node yet.
   *
   * @param written whether steps are put into words, which takes longer than taking them
   */
  Execution(Subject subject, boolean written) {
    this.subject = subject;
    this.written = written;
    check = subject.check;
    coverage = subject.coverage;
    for (int node = 0; node < subject.library.nodes(); node++) {
      sites.add(new Site(this, node));
    }
  }

  /** Null while nothing has gone wrong. */
  Violation violation() {
    return violation;
  }

  /** Empty if the run is over. */
  List<Move> possible() {
    var possible = new ArrayList<Move>();
    for (int node = 0; node < sites.size(); node++) {
      addPossible(node, possible);
    }
    return possible;
  }

  List<Move> possibleAt(int node) {
    var possible = new ArrayList<Move>();
    addPossible(node, possible);
    return possible;
  }

  private void addPossible(int node, List<Move> possible) {
    // Nodes boot in order: until one has taken a message, no other order could be told from this.
    if (violation == null && (steps.size() >= sites.size() || steps.size() == node)) {
      try {
        if (steps.isEmpty() || isWithinConstraints()) {
          sites.get(node).addPossible(possible);
        }
      } catch (Found found) {
        fail(found.violation);
      }
    }
  }

  private boolean isWithinConstraints() {
    for (Condition constraint : check.constraints()) {
      if (!constraint.holds(view)) {
        coverage.cutBy(constraint.name());
        return false;
      }
    }
    return true;
  }

  Move urgentAt(int node) {
    return sites.get(node).urgent();
  }

  String textOf(Move move) {
    return move.text(driver);
  }

  /** What a trace calls a possible move. Different messages may print alike. */
  String nameOf(Move move) {
    int rank = 0;
    if (move.isMessage()) {
      Move delivery = move.kind == Move.Kind.COPY ? move.twin : move;
      List<Move> inbox = sites.get(move.node).inbox;
      for (Move other : inbox.subList(0, inbox.indexOf(delivery))) {
        rank += other.from == move.from && textOf(other).equals(textOf(delivery)) ? 1 : 0;
      }
    }
    return rank > 0 ? textOf(move) + " (namesake " + rank + ")" : textOf(move);
  }

  /** Takes a possible move, with the choices that it made before as far as they fit. */
  void take(Move move, List<Integer> earlier) {
    take(
        move,
        bound ->
            choices.size() < earlier.size() ? Math.min(earlier.get(choices.size()), bound - 1) : 0);
  }

  void take(Move move, IntUnaryOperator choose) {
    String name = written ? nameOf(move) : null;
    chooser = choose;
    choices = new ArrayList<>();
    effects = new ArrayList<>();
    steps.add(new Taken(move, choices, null));
    bare = new Overflows.Bare(bare, move.node, move.number, choices);
    Worker.enter(subject.watch(this));
    try {
      if (driver == null) {
        driver = subject.library.driver().apply(this);
        subject.onDriver.accept(driver);
        view = new DriverView(driver, this);
      }
      sites.get(move.node).take(move, driver);
      judge();
    } catch (CompositionError notTheLibrarys) {
      throw notTheLibrarys;
    } catch (OutOfMemoryError full) {
      subject.overflows.note(bare);
      throw full;
    } catch (RuntimeException | Error thrown) {
      fail(Found.thrown(thrown, subject.library.name(), subject.library.name()).violation);
    } finally {
      Worker.enter(null);
      chooser = null;
    }
    if (written) {
      var entry = new Trace.Entry(name, choices, Step.WHOLE, effects);
      steps.set(steps.size() - 1, new Taken(move, choices, entry));
    }
  }

  private void judge() {
    if (violation == null) {
      for (Condition invariant : check.invariants()) {
        if (!invariant.holds(view)) {
          fail(Kind.INVARIANT, invariant.name(), "");
        }
      }
      coverage.visit(view);
    }
  }

  Move newMove(Move.Kind kind, int node, int from, Object what) {
    return new Move(moves++, kind, node, from, what);
  }

  void send(int from, int to, Object message) {
    Move delivery = newMove(Move.Kind.DELIVERY, to, from, message);
    delivery.twin = newMove(Move.Kind.COPY, to, from, message);
    delivery.twin.twin = delivery;
    sites.get(to).post(delivery);
    note(() -> "send to node " + to + ": " + driver.describe(message));
  }

  boolean mayCopy() {
    return check.faults().network() == Faults.Network.LOSSY && affords(Limit.DUPLICATES);
  }

  boolean mayCrash(int node) {
    return check.faults().mayCrash(node) && affords(Limit.CRASHES);
  }

  boolean affords(Limit limit) {
    Bounds bounds = check.search().bounds();
    if (spent(limit) < bounds.most(limit)) {
      return true;
    }
    coverage.cutBy(limit);
    return false;
  }

  void spend(Limit limit) {
    spent[limit.ordinal()]++;
  }

  int spent(Limit limit) {
    return spent[limit.ordinal()];
  }

  int inFlight() {
    return sites.stream().mapToInt(site -> site.inbox.size()).sum();
  }

  boolean isOnItsThread() {
    if (!Thread.currentThread().equals(thread)) {
      fail(
          Kind.NONDETERMINISM,
          "the library uses a thread of its own",
          "Give it an executor that passes its tasks to the host.");
      return false;
    }
    return true;
  }

  @Override
  public void fail(Kind kind, String promise, String detail) {
    fail(new Violation(kind, promise, subject.library.name(), detail));
  }

  void fail(Violation found) {
    violation = violation == null ? found : violation;
  }

  @Override
  public int choose(int bound) {
    if (bound < 1 || chooser == null) {
      throw new CompositionError("A choice needs a positive bound, and a step to be made in.");
    }
    int choice = chooser.applyAsInt(bound);
    choices.add(choice);
    return choice;
  }

  @Override
  public void mark(String name) {
    coverage.marked(List.of(name));
  }

  @Override
  public void note(Supplier<String> line) {
    if (written) {
      effects.add("- " + Trace.oneLine(line.get()));
    }
  }
}
