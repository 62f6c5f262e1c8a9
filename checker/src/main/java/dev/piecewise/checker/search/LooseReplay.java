package dev.piecewise.checker.search;

import dev.piecewise.checker.step.Step;
import dev.piecewise.checker.step.StepInput;
import dev.piecewise.checker.trace.StepMatching;
import dev.piecewise.checker.trace.Trace;
import dev.piecewise.checker.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One way to follow a trace in changed code. It makes a real run, so a loose match can miss what
 * the trace showed but never invent it.
 */
final class LooseReplay {
  private static final int MOST_ADDED_STEPS_IN_A_ROW = 100;
  private static final Pattern WORD = Pattern.compile("\\w+");

  /** Which steps it takes that the trace does not have. */
  private enum AddedSteps {
    NONE,
    /** Starts, messages and prompt reminders of kinds that the trace never mentions. */
    NEW_KINDS,
    /** Those, and work inside nodes whenever the trace's next step is not possible. */
    LOCAL_WORK
  }

  private final Trace trace;
  private final StepMatching matching;
  private final AddedSteps added;
  private final Set<String> knownWords;

  private LooseReplay(
      Trace trace, StepMatching matching, AddedSteps added, Set<String> knownWords) {
    this.trace = trace;
    this.matching = matching;
    this.added = added;
    this.knownWords = knownWords;
  }

  /** The closest comes first. */
  static List<LooseReplay> allOf(Trace trace) {
    Set<String> words =
        trace.entries().stream()
            .flatMap(entry -> Stream.concat(Stream.of(entry.input()), entry.effects().stream()))
            .flatMap(line -> WORD.matcher(line).results().map(MatchResult::group))
            .collect(Collectors.toSet());
    var all = new ArrayList<LooseReplay>();
    for (AddedSteps added : AddedSteps.values()) {
      for (StepMatching matching : List.of(StepMatching.SHARED_FIELDS, StepMatching.NEAREST)) {
        all.add(new LooseReplay(trace, matching, added, words));
      }
    }
    return all;
  }

  /** Those that are worth their time where many traces are followed, the likeliest first. */
  static List<LooseReplay> likeliestOf(Trace trace) {
    return allOf(trace).stream().filter(it -> it.matching == StepMatching.NEAREST).toList();
  }

  void follow(World world, Consumer<Step> take) {
    follow(world, take, () -> {});
  }

  /**
   * Picks the steps of a new world. The caller makes the world take each.
   *
   * @param onSkip runs for each entry that it has to leave out
   */
  void follow(World world, Consumer<Step> take, Runnable onSkip) {
    Predicate<StepInput> needed =
        each -> isOfNewKind(each) || (added == AddedSteps.LOCAL_WORK && isLocalWork(each));
    for (Trace.Entry entry : trace.entries()) {
      takeAdded(world, take, this::isOfNewKind);
      Optional<StepInput> input = matching.find(entry, world.possible());
      for (int taken = 0;
          input.isEmpty()
              && added == AddedSteps.LOCAL_WORK
              && taken < MOST_ADDED_STEPS_IN_A_ROW
              && takeOne(world, take, needed);
          taken++) {
        input = matching.find(entry, world.possible());
      }
      input.ifPresentOrElse(it -> take.accept(new Step(it, entry.choices(), entry.cut())), onSkip);
    }
    takeAdded(world, take, needed);
  }

  private void takeAdded(World world, Consumer<Step> take, Predicate<StepInput> wanted) {
    for (int taken = 0;
        added != AddedSteps.NONE
            && taken < MOST_ADDED_STEPS_IN_A_ROW
            && takeOne(world, take, wanted);
        taken++) {}
  }

  private static boolean takeOne(World world, Consumer<Step> take, Predicate<StepInput> wanted) {
    Optional<StepInput> input = world.possible().stream().filter(wanted).findFirst();
    input.ifPresent(each -> take.accept(new Step(each)));
    return input.isPresent();
  }

  private boolean isOfNewKind(StepInput input) {
    if (input instanceof StepInput.Start(var machine)) {
      return WORD.matcher(machine.toString())
          .results()
          .anyMatch(word -> !knownWords.contains(word.group()));
    }
    return (input instanceof StepInput.Deliver
            || (input instanceof StepInput.Remind && isLocalWork(input)))
        && !knownWords.contains(input.kind());
  }

  private static boolean isLocalWork(StepInput input) {
    return input.calm() == StepInput.Calm.AT_ONCE;
  }
}
