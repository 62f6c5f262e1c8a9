package dev.piecewise.checker.search;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Condition;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.View;
import dev.piecewise.checker.module.ImmutableLists;
import dev.piecewise.checker.refine.MatchCache;
import dev.piecewise.checker.step.Choices;
import dev.piecewise.checker.step.Counterexample;
import dev.piecewise.checker.step.Goals;
import dev.piecewise.checker.step.InFlightMessage;
import dev.piecewise.checker.step.Step;
import dev.piecewise.checker.step.StepInput;
import dev.piecewise.checker.step.UserCallback;
import dev.piecewise.checker.trace.Trace;
import dev.piecewise.checker.world.StepHistory;
import dev.piecewise.checker.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** One run of given steps, to see whether it reaches a goal before it leaves its check's bounds. */
final class GoalRun {
  private final CheckSession checkSession;
  private final Check check;

  /** One of {@link Goals}. */
  private final Object goal;

  private final World world;
  private final List<Search> stages;

  /** Each ends the stage with its index. */
  private final List<Condition> goalsOfStages;

  private int stage;
  private int stepsBeforeStage;

  /** The copies that deliveries have left, and that are still in flight. */
  private final List<InFlightMessage> copies = new ArrayList<>();

  /**
   * The copies that earlier stages made beyond their budgets. A search decides in hindsight that a
   * delivery left a copy, so a stage may pay for one that was still in flight when it began.
   */
  private int unpaidCopies;

  /** Null until the goal is reached. */
  private StepHistory toGoal;

  private boolean outOfBounds;

  /** The last state within the bounds. Null until it has taken a step. */
  private GoalHint latest;

  /** The states at which it first left the trace, and at which each stage ended. */
  private final List<GoalHint> hints = new ArrayList<>();

  private final String goalName;
  private boolean hasSkipped;

  private GoalRun(CheckSession checkSession, String goal, World world) {
    this.checkSession = checkSession;
    goalName = goal;
    this.goal = new Goals(checkSession.check).named(goal);
    check = checkSession.check;
    this.world = world;
    world.testInvariantsEvery(Integer.MAX_VALUE);
    stages = stagesOf(check.search());
    goalsOfStages = ConfirmedViolation.goalsOfStages(check.search());
    look();
  }

  /**
   * The steps to a goal, if a trace, perhaps of other code, can be followed there.
   *
   * @param hints takes some states on the way, whether or not it gets there
   * @throws Counterexample if it leads to a violation within the check's bounds
   */
  static Optional<List<Step>> stepsTo(
      CheckSession checkSession, String goal, Trace trace, Consumer<GoalHint> hints) {
    var matchCache = new MatchCache();
    for (LooseReplay replay : LooseReplay.likeliestOf(trace)) {
      var run = new GoalRun(checkSession, goal, checkSession.newWorld(false, matchCache));
      run.follow(replay);
      run.hints.forEach(hints);
      Optional.ofNullable(run.latest).ifPresent(hints);
      if (run.toGoal != null) {
        return Optional.of(run.toGoal.steps());
      }
    }
    return Optional.empty();
  }

  private void follow(LooseReplay replay) {
    // The invariants of a large system take as much longer to test.
    world.testInvariantsEvery(checkSession.closedSystem.scale());
    try {
      replay.follow(world, this::take, this::noteSkip);
    } catch (Counterexample found) {
      if (!outOfBounds && !isOverBudget() && excessCopies() == 0) {
        throw found;
      }
    }
  }

  private void noteSkip() {
    if (!hasSkipped && latest != null) {
      hints.add(latest);
    }
    hasSkipped = true;
  }

  /** Takes the steps to a goal, or to the state in which an exhaustive search came upon a mark. */
  static Optional<Trace> traceOf(CheckSession checkSession, String goal, List<Step> steps) {
    var run = new GoalRun(checkSession, goal, checkSession.worldWithoutModel());
    var entries = new ArrayList<Trace.Entry>();
    steps.forEach(step -> entries.add(run.takeAndName(step)));
    if (run.toGoal == null) {
      run.stepToMark().ifPresent(step -> entries.add(run.takeAndName(step)));
    }
    return run.toGoal != null
        ? Optional.of(new Trace(run.check.name(), "", "", entries))
        : Optional.empty();
  }

  private Trace.Entry takeAndName(Step step) {
    String name = Trace.Entry.nameOf(step.input(), world.possible());
    take(step);
    return new Trace.Entry(name, step.choices(), step.cut(), List.of());
  }

  private Optional<Step> stepToMark() {
    Supplier<World> worlds = world.copies();
    for (StepInput input : world.possible()) {
      if (input.cost() != null && world.spent(input.cost()) >= most(input.cost())) {
        continue;
      }
      for (Choices choices = Choices.following(List.of());
          choices != null;
          choices = choices.next()) {
        checkSession.resourceLimits.requireTime();
        World next = worlds.get();
        next.testInvariantsEvery(Integer.MAX_VALUE);
        next.take(input, choices, Step.WHOLE);
        if (hasJustMarked(next)) {
          return Optional.of(next.history().last());
        }
      }
    }
    return Optional.empty();
  }

  private void take(Step step) {
    checkSession.resourceLimits.requireTime();
    // A search makes a cut handler's crash, and the loss of excess messages, part of one move.
    if (world.dyingNode().isEmpty() && !(step.input() instanceof StepInput.Lose)) {
      outOfBounds |=
          world.history().length() - stepsBeforeStage >= mostSteps(stages.get(stage))
              || world.firstFalse(check.constraints()) != null;
    }
    world.take(step);
    outOfBounds |= isOverBudget();
    trackCopies(step.input());
    if (step.input() instanceof StepInput.DrawSettings) {
      begin(stages.size() - 1);
    }
    if (!outOfBounds && world.dyingNode().isEmpty()) {
      noteState();
      look();
    }
  }

  private void noteState() {
    if (excessCopies() == 0 && unpaidCopies == 0) {
      latest =
          new GoalHint(
              goalName,
              stages.get(stage),
              stage < goalsOfStages.size() ? goalsOfStages.get(stage) : null,
              new RareStates.Way(world.history(), stepsBeforeStage, FaultWindow.NO_NODE));
    }
  }

  /** In all but copies, for which a later stage may yet pay. */
  private boolean isOverBudget() {
    return Stream.of(Bounds.Limit.values())
        .anyMatch(limit -> limit != Bounds.Limit.DUPLICATES && world.spent(limit) > most(limit));
  }

  private int excessCopies() {
    return Math.max(0, world.spent(Bounds.Limit.DUPLICATES) - most(Bounds.Limit.DUPLICATES));
  }

  private void trackCopies(StepInput taken) {
    if (taken instanceof StepInput.Duplicate(InFlightMessage message)) {
      copies.add(message);
    }
    if (!copies.isEmpty()) {
      var inFlight = new ArrayList<InFlightMessage>();
      for (int number = 0; number < world.remoteInFlight(); number++) {
        inFlight.add(world.remoteMessage(number).envelope());
      }
      copies.removeIf(copy -> !inFlight.remove(copy));
    }
  }

  private void look() {
    if (toGoal == null && excessCopies() == 0 && isAtGoal()) {
      toGoal = world.history();
    }
    if (stage < goalsOfStages.size() && isAtEndOfStage()) {
      Optional.ofNullable(latest).ifPresent(hints::add);
      begin(stage + 1);
      noteState();
      look();
    }
  }

  private boolean isAtEndOfStage() {
    Condition end = goalsOfStages.get(stage);
    int excess = excessCopies();
    Predicate<View> holds = view -> end.predicate().test(new ViewWithoutCopies(view, excess));
    return excess <= copies.size() && UserCallback.holds(new Condition(end.name(), holds), world);
  }

  private void begin(int next) {
    unpaidCopies = excessCopies();
    stage = next;
    stepsBeforeStage = world.history().length();
    world.refreshBudgets();
  }

  private boolean isAtGoal() {
    return switch (goal) {
      case Condition condition -> UserCallback.holds(condition, world);
      // A search looks for the goal of a stage only after those of the earlier stages.
      case Search.Staged staged ->
          stage == stagesOf(staged.finder()).size() - 1 && UserCallback.holds(staged.goal(), world);
      default -> hasJustMarked(world);
    };
  }

  private boolean hasJustMarked(World state) {
    return goal instanceof String mark
        && state.lastReaction() != null
        && state.lastReaction().marks.contains(mark);
  }

  /** What the present stage may spend. */
  private int most(Bounds.Limit limit) {
    int unpaid = limit == Bounds.Limit.DUPLICATES ? unpaidCopies : 0;
    return stages.get(stage).bounds().most(limit) - unpaid;
  }

  private static long mostSteps(Search search) {
    return search instanceof Search.Deep deep ? deep.stepsEach() : Bounds.UNLIMITED;
  }

  private static List<Search> stagesOf(Search search) {
    return search instanceof Search.Staged staged
        ? ImmutableLists.plus(stagesOf(staged.finder()), staged.then())
        : List.of(search);
  }
}
