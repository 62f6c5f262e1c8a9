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
import dev.piecewise.checker.agent.Finding;
import dev.piecewise.checker.agent.NondeterminismDetector;
import dev.piecewise.checker.step.Coverage;
import dev.piecewise.checker.step.SearchWorker;
import dev.piecewise.checker.step.Step;
import dev.piecewise.checker.step.UserCallback;
import dev.piecewise.checker.step.ViolationFound;
import dev.piecewise.checker.trace.Trace;
import dev.piecewise.checker.value.TraceText;
import dev.piecewise.machine.BrokenPromise;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;

/** One run of a library on fresh objects. It can only go forward. */
final class Execution implements Run {
  final List<ExecutionStep> steps = new ArrayList<>();

  /** The library's reads of clocks and generators, such as "Timer.start calls System.nanoTime". */
  final Set<String> volatileReads = new TreeSet<>();

  private final LibraryCheck libraryCheck;
  private final Check check;
  private final Coverage coverage;
  private final boolean written;
  private final Thread thread = Thread.currentThread();
  private final List<SimulatedNode> sites = new ArrayList<>();
  private final int[] spent = new int[Limit.values().length];
  private OutOfMemoryTriage.Bare bare;
  private int moves;
  private volatile Violation violation;

  /** A driver's mistake, which ends the check even if the library catches it. Or null. */
  private CompositionError misuse;

  /** So many of the messages from before some move never arrive. Which they are is left open. */
  private record Losses(int before, int count) {}

  private final List<Losses> losses = new ArrayList<>();

  /** How many more of the messages in flight the predicates are to take for lost. */
  private int supposedLost;

  private boolean inFlightWasRead;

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
  Execution(LibraryCheck libraryCheck, boolean written) {
    this.libraryCheck = libraryCheck;
    this.written = written;
    check = libraryCheck.check;
    coverage = libraryCheck.coverage;
    for (int node = 0; node < libraryCheck.library.nodes(); node++) {
      sites.add(new SimulatedNode(this, node));
    }
  }

  /** Null while nothing has gone wrong. */
  Violation violation() {
    return violation;
  }

  /** Empty if the run is over. */
  List<LibraryAction> possible() {
    var possible = new ArrayList<LibraryAction>();
    for (int node = 0; node < sites.size(); node++) {
      addPossible(node, possible);
    }
    return possible;
  }

  List<LibraryAction> possibleAt(int node) {
    var possible = new ArrayList<LibraryAction>();
    addPossible(node, possible);
    return possible;
  }

  private void addPossible(int node, List<LibraryAction> possible) {
    // Nodes boot in order: until one has taken a message, no other order could be told from this.
    if (violation == null && (steps.size() >= sites.size() || steps.size() == node)) {
      try {
        if (steps.isEmpty() || isWithinConstraints()) {
          sites.get(node).addPossible(possible);
        }
      } catch (ViolationFound violationFound) {
        fail(violationFound.violation);
      }
    }
  }

  /** If the constraints hold only once some messages are lost, the fewest that will do are lost. */
  private boolean isWithinConstraints() {
    inFlightWasRead = false;
    if (constraintsHold()) {
      return true;
    }
    int losable = losable();
    try {
      for (supposedLost = 1; supposedLost <= losable; supposedLost++) {
        if (constraintsHold()) {
          losses.add(new Losses(moves, lost() + supposedLost));
          return true;
        }
      }
      return false;
    } finally {
      supposedLost = 0;
    }
  }

  private boolean constraintsHold() {
    for (Condition constraint : check.constraints()) {
      if (!UserCallback.holds(constraint, view)) {
        coverage.cutBy(constraint.name());
        return false;
      }
    }
    return true;
  }

  /** Zero unless a loss could change what the predicates have just said. */
  private int losable() {
    return inFlightWasRead && check.faults().network() == Faults.Network.LOSSY ? inFlight() : 0;
  }

  private int lost() {
    return losses.isEmpty() ? 0 : losses.getLast().count;
  }

  /** Whether the messages that were lost can all be other ones. */
  boolean mayArrive(LibraryAction message) {
    for (int index = 0; index < losses.size(); index++) {
      if (mayBeAmong(index, message) && candidatesFor(index) <= losses.get(index).count) {
        return false;
      }
    }
    return true;
  }

  private boolean mayBeAmong(int index, LibraryAction message) {
    return message.number < losses.get(index).before && index >= message.lossesSurvived;
  }

  private long candidatesFor(int index) {
    return sites.stream()
        .flatMap(it -> it.inbox.stream())
        .filter(it -> mayBeAmong(index, it))
        .count();
  }

  /** A copy shows that a message has not been lost so far. */
  void noteCopyOf(LibraryAction message) {
    message.lossesSurvived = losses.size();
  }

  LibraryAction urgentAt(int node) {
    return sites.get(node).urgent();
  }

  String textOf(LibraryAction libraryAction) {
    return libraryAction.text(driver);
  }

  /** What a trace calls a possible move. Different messages may print alike. */
  String nameOf(LibraryAction libraryAction) {
    int rank = 0;
    if (libraryAction.isMessage()) {
      LibraryAction delivery =
          libraryAction.kind == LibraryAction.Kind.COPY ? libraryAction.twin : libraryAction;
      List<LibraryAction> inbox = sites.get(libraryAction.node).inbox;
      for (LibraryAction other : inbox.subList(0, inbox.indexOf(delivery))) {
        rank += other.from == libraryAction.from && textOf(other).equals(textOf(delivery)) ? 1 : 0;
      }
    }
    return rank > 0 ? textOf(libraryAction) + " (namesake " + rank + ")" : textOf(libraryAction);
  }

  /** Takes a possible move, with the choices that it made before as far as they fit. */
  void take(LibraryAction libraryAction, List<Integer> earlier) {
    take(
        libraryAction,
        bound ->
            choices.size() < earlier.size() ? Math.min(earlier.get(choices.size()), bound - 1) : 0);
  }

  void take(LibraryAction libraryAction, IntUnaryOperator choose) {
    String name = written ? nameOf(libraryAction) : null;
    chooser = choose;
    choices = new ArrayList<>();
    effects = new ArrayList<>();
    steps.add(new ExecutionStep(libraryAction, choices, null));
    bare = new OutOfMemoryTriage.Bare(bare, libraryAction.node, libraryAction.number, choices);
    Finding finding;
    SearchWorker.enter(libraryCheck.watch(this));
    NondeterminismDetector.begin(volatileReads);
    try {
      BrokenPromise.despiteCatching(
          () -> {
            takeAndJudge(libraryAction);
            return null;
          });
    } catch (CompositionError notTheLibrarys) {
      throw notTheLibrarys;
    } catch (OutOfMemoryError full) {
      libraryCheck.outOfMemoryTriage.note(bare);
      throw full;
    } catch (RuntimeException | Error thrown) {
      fail(
          ViolationFound.thrown(thrown, libraryCheck.library.name(), libraryCheck.library.name())
              .violation);
    } finally {
      finding = NondeterminismDetector.end();
      SearchWorker.enter(null);
      chooser = null;
    }
    if (finding != null) {
      effects.clear(); // They may differ in a replay.
      String library = libraryCheck.library.name();
      ViolationFound other = violation == null ? null : new ViolationFound(violation, false);
      violation = ViolationFound.nondeterministic(finding, library, library, other).violation;
    }
    if (written) {
      var entry = new Trace.Entry(name, choices, Step.WHOLE, effects);
      steps.set(steps.size() - 1, new ExecutionStep(libraryAction, choices, entry));
    }
  }

  private void takeAndJudge(LibraryAction libraryAction) {
    if (driver == null) {
      driver = libraryCheck.library.driver().apply(this);
      view = new DriverView(driver, this);
    }
    sites.get(libraryAction.node).take(libraryAction, driver);
    if (misuse != null) {
      throw misuse;
    }
    judge();
    if (violation == null && steps.size() >= sites.size()) {
      sites.forEach(SimulatedNode::testRequests);
    }
  }

  /**
   * A loss is no step, since it changes nothing but the count of messages in flight. So predicates
   * that read the count are also asked about each state that losses lead to.
   */
  private void judge() {
    inFlightWasRead = false;
    judgeState();
    int losable = losable();
    try {
      for (supposedLost = 1; supposedLost <= losable; supposedLost++) {
        judgeState();
      }
    } finally {
      supposedLost = 0;
    }
  }

  private void judgeState() {
    if (violation == null) {
      for (Condition invariant : check.invariants()) {
        if (!UserCallback.holds(invariant, view)) {
          fail(
              Kind.INVARIANT,
              invariant.name(),
              supposedLost == 0
                  ? ""
                  : "It breaks once the network loses "
                      + supposedLost
                      + " of the messages in flight.");
        }
      }
      coverage.visit(view);
    }
  }

  CompositionError noteMisuse(CompositionError error) {
    misuse = error;
    return error;
  }

  LibraryAction newMove(LibraryAction.Kind kind, int node, int from, Object what) {
    return new LibraryAction(moves++, kind, node, from, what);
  }

  void send(int from, int to, Object message) {
    LibraryAction delivery = newMove(LibraryAction.Kind.DELIVERY, to, from, message);
    delivery.twin = newMove(LibraryAction.Kind.COPY, to, from, message);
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
    inFlightWasRead = true;
    return sites.stream().mapToInt(simulatedNode -> simulatedNode.inbox.size()).sum()
        - lost()
        - supposedLost;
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
    fail(new Violation(kind, promise, libraryCheck.library.name(), detail));
  }

  void fail(Violation found) {
    violation = violation == null ? found : violation;
  }

  @Override
  public int choose(int bound) {
    if (bound < 1 || chooser == null) {
      throw noteMisuse(
          new CompositionError("A choice needs a positive bound, and a step to be made in."));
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
      effects.add("- " + TraceText.oneLine(line.get()));
    }
  }
}
