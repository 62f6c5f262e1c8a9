package dev.piecewise.checker.search;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Condition;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.module.ImmutableLists;
import dev.piecewise.checker.refine.MatchCache;
import dev.piecewise.checker.step.Choices;
import dev.piecewise.checker.step.Counterexample;
import dev.piecewise.checker.step.Goals;
import dev.piecewise.checker.step.Step;
import dev.piecewise.checker.step.StepInput;
import dev.piecewise.checker.step.UserCallback;
import dev.piecewise.checker.trace.Trace;
import dev.piecewise.checker.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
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
  private final long[] spentInEarlierStages = new long[Bounds.Limit.values().length];
  private boolean reached;
  private boolean outOfBounds;

  /** A run in which a stage has used another's budget may reach a goal, but blames nobody. */
  private boolean borrowed;

  private GoalRun(CheckSession checkSession, String goal, World world) {
    this.checkSession = checkSession;
    this.goal = new Goals(checkSession.check).named(goal);
    check = checkSession.check;
    this.world = world;
    world.testInvariantsEvery(Integer.MAX_VALUE);
    stages = stagesOf(check.search());
    goalsOfStages = ConfirmedViolation.goalsOfStages(check.search());
    look();
  }

  /**
   * Whether a trace, perhaps of other code, can be followed to a goal.
   *
   * @throws Counterexample if it leads to a violation within the check's bounds
   */
  static boolean reaches(CheckSession checkSession, String goal, Trace trace) {
    var matchCache = new MatchCache();
    for (LooseReplay replay : LooseReplay.allOf(trace)) {
      var run = new GoalRun(checkSession, goal, checkSession.newWorld(false, matchCache));
      run.follow(replay);
      if (run.reached) {
        return true;
      }
    }
    return false;
  }

  private void follow(LooseReplay replay) {
    // The invariants of a large system take as much longer to test.
    world.testInvariantsEvery(checkSession.closedSystem.scale());
    try {
      replay.follow(world, this::take);
    } catch (Counterexample found) {
      if (!outOfBounds && !borrowed && !isOverBudgetOfStage()) {
        throw found;
      }
    }
  }

  /** Takes the steps to a goal, or to the state in which an exhaustive search came upon a mark. */
  static Optional<Trace> traceOf(CheckSession checkSession, String goal, List<Step> steps) {
    var run = new GoalRun(checkSession, goal, checkSession.worldWithoutModel());
    var entries = new ArrayList<Trace.Entry>();
    steps.forEach(step -> entries.add(run.takeAndName(step)));
    if (!run.reached) {
      run.stepToMark().ifPresent(step -> entries.add(run.takeAndName(step)));
    }
    return run.reached
        ? Optional.of(new Trace(run.check.name(), "", "", entries))
        : Optional.empty();
  }

  private Trace.Entry takeAndName(Step step) {
    String name = Trace.Entry.nameOf(step.input(), world.possible());
    take(step);
    return new Trace.Entry(name, step.choices(), step.cut(), List.of());
  }

  private Optional<Step> stepToMark() {
    Supplier<World> copies = world.copies();
    for (StepInput input : world.possible()) {
      if (input.cost() != null && world.spent(input.cost()) >= most(input.cost())) {
        continue;
      }
      for (Choices choices = Choices.following(List.of());
          choices != null;
          choices = choices.next()) {
        checkSession.resourceLimits.requireTime();
        World next = copies.get();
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
          world.history().length() >= stages.stream().mapToLong(GoalRun::mostSteps).sum()
              || world.firstFalse(check.constraints()) != null;
    }
    world.take(step);
    outOfBounds |= isOverBudget();
    borrowed |= isOverBudgetOfStage();
    if (step.input() instanceof StepInput.DrawSettings) {
      begin(stages.size() - 1);
    }
    if (!outOfBounds && world.dyingNode().isEmpty()) {
      look();
    }
  }

  private boolean isOverBudget() {
    return Stream.of(Bounds.Limit.values()).anyMatch(limit -> world.spent(limit) > most(limit));
  }

  private boolean isOverBudgetOfStage() {
    Bounds own = stages.get(stage).bounds();
    return Stream.of(Bounds.Limit.values()).anyMatch(limit -> world.spent(limit) > own.most(limit));
  }

  private void look() {
    reached = reached || isAtGoal();
    if (stage < goalsOfStages.size() && UserCallback.holds(goalsOfStages.get(stage), world)) {
      begin(stage + 1);
      look();
    }
  }

  private void begin(int next) {
    stage = next;
    for (Bounds.Limit limit : Bounds.Limit.values()) {
      spentInEarlierStages[limit.ordinal()] += world.spent(limit);
    }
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

  /** Stages pool their budgets, since one may have copied a message of another in hindsight. */
  private long most(Bounds.Limit limit) {
    long most = -spentInEarlierStages[limit.ordinal()];
    for (Search each : stages) {
      most += each.bounds().most(limit);
    }
    return most;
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
