package dev.piecewise.checker;

import dev.piecewise.checker.module.ImmutableLists;
import dev.piecewise.machine.Context;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** One declaration: these pieces, under these faults, keep these promises. Immutable. */
public final class Check implements Cloneable {
  /** The strongest thing that a check asks. Every check also tests safety. */
  public enum Kind {
    SAFETY,
    REFINEMENT,
    PROGRESS
  }

  /** When {@code ./piecewise check} runs a check without being given its name. */
  public enum Occasion {
    ALWAYS,
    ON_REQUEST,
    CONTROL
  }

  private static final StackWalker CALLERS =
      StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

  private final String name;
  private Class<? extends Suite> builder;
  private Piece subject;
  private Drivable library;
  private Piece model;
  private Piece environment;
  private Faults faults = Faults.lossy();
  private Search search = Search.exhaustive(Bounds.standard());
  private List<Condition> invariants = List.of();
  private List<Condition> goals = List.of();
  private List<String> marks = List.of();
  private List<Condition> finishes = List.of();
  private List<Condition> constraints = List.of();
  private List<Condition> damageGuards = List.of();
  private List<String> ignoredStatics = List.of();
  private List<Long> clockReadings = List.of(0L);
  private Map<Integer, List<Long>> clockReadingsByNode = Map.of();
  private OptionalInt patience = OptionalInt.empty();
  private List<Condition> readiness = List.of();
  private List<Condition> finishesDespite = List.of();
  private boolean drawsSettings;
  private boolean appliesStepRules = true;
  private boolean lengthy;
  private Occasion occasion = Occasion.ALWAYS;
  private HandlerListener handlerListener = HandlerListener.NOBODY;

  private Check(String name) {
    this.name = name;
    builder =
        CALLERS.walk(
            frames ->
                frames
                    .filter(frame -> frame.getMethodName().equals("checks"))
                    .map(StackWalker.StackFrame::getDeclaringClass)
                    .filter(Suite.class::isAssignableFrom)
                    .<Class<? extends Suite>>map(type -> type.asSubclass(Suite.class))
                    .reduce((_, outer) -> outer)
                    .orElse(null));
  }

  public static Check named(String name) {
    return new Check(name);
  }

  /** The piece under test. */
  public Check of(Piece piece) {
    return change(check -> check.subject = piece);
  }

  /** Tests code whose state cannot be copied, in the place of a piece. */
  public Check drives(Drivable foreign) {
    return of(Piece.real(foreign.name())).change(check -> check.library = foreign);
  }

  /** The piece under test must do nothing visible that this model cannot. */
  public Check refines(Piece abstraction) {
    return change(check -> check.model = abstraction);
  }

  /** Adds neighbours of the piece under test, usually models. */
  public Check within(Piece neighbours) {
    return change(
        check ->
            check.environment = environment == null ? neighbours : environment.and(neighbours));
  }

  public Check faults(Faults possible) {
    return change(check -> check.faults = possible);
  }

  public Check search(Search how) {
    return change(check -> check.search = how);
  }

  /** Must hold in every state. */
  public Check invariant(String name, Predicate<View> holds) {
    return change(
        check -> check.invariants = ImmutableLists.plus(invariants, new Condition(name, holds)));
  }

  /** Must hold in some state, so that the check cannot pass by doing nothing. */
  public Check reaches(String name, Predicate<View> holds) {
    return change(check -> check.goals = ImmutableLists.plus(goals, new Condition(name, holds)));
  }

  /** Some handler must call {@link Context#mark} with each of these. */
  public Check reachesMark(String... names) {
    return change(check -> check.marks = ImmutableLists.concat(marks, List.of(names)));
  }

  /** Once faults stop, this comes to hold, from whatever state. */
  public Check finishes(String name, Predicate<View> done) {
    return change(
        check -> check.finishes = ImmutableLists.plus(finishes, new Condition(name, done)));
  }

  /**
   * This comes to hold from whatever state, though one fault never ends. A deep search tests it,
   * and needs a {@link #patience}. The predicate must excuse the states from which the outage
   * leaves too few healthy nodes.
   */
  public Check finishesDespite(Outage outage, String name, Predicate<View> done) {
    return change(
        check ->
            check.finishesDespite =
                ImmutableLists.plus(finishesDespite, new Condition(name, done, outage)));
  }

  /**
   * Some runs of a deep search begin at the initial state by drawing their settings: see {@link
   * Piece#drawnAs}. In half of those, such machines are also short of pooled memory.
   *
   * <p>It is off since a check's goals and promises may rest on its settings. Turn it on where they
   * do not. See journal/step-rules.md for what it reaches.
   */
  public Check drawingSettings() {
    return change(check -> check.drawsSettings = true);
  }

  /** The same check, in which a run goes on past a wrong step, to the harm that it does. */
  public Check withoutStepRules() {
    return change(check -> check.appliesStepRules = false);
  }

  /** The same check, in which no step rule ends a trace before its own violation. */
  public Check forTraceOf(String headline) {
    return Violation.isOfRule(headline) ? this : withoutStepRules();
  }

  /**
   * Makes {@link #finishes} a promise with a deadline: once faults stop and timers keep time, the
   * work is done within so many steps. Without it, work that goes round and round with a rising
   * counter cannot be told from a long wait. Give it many times the steps that good code needs.
   *
   * <p>It is off since only the check's author knows that number, and too small a one raises false
   * alarms. Turn it on for work that retries or counts. The gain was not measured. See
   * journal/search-odds.md and journal/bug-30-patience-was-ignored.md.
   */
  public Check patience(int steps) {
    return change(check -> check.patience = OptionalInt.of(steps));
  }

  /**
   * A {@link #patience} in which no timer fires. Timeouts cure a forgotten message as surely as a
   * lost one, so only this shows that the work does not wait for them. It is for deep searches
   * without faults.
   *
   * <p>It is off since a wait for a timer seldom breaks a promise: one such check objected to a
   * harmless change with all five seeds (journal/campaign.md). Turn it on where such a wait would
   * be a defect. It was added for mutants that survived (journal/mutants.md), and its own gain was
   * not measured.
   *
   * @param ready no model takes a {@code may} step unless this holds, as what is asked of a system
   *     that is still starting may well have to be asked again
   */
  public Check promptly(int steps, Predicate<View> ready) {
    return patience(steps)
        .change(check -> check.readiness = List.of(new Condition("it is ready", ready)));
  }

  /** A bound of the check's own: no step is taken from a state where this is false. */
  public Check onlyWhile(String name, Predicate<View> holds) {
    return change(
        check -> check.constraints = ImmutableLists.plus(constraints, new Condition(name, holds)));
  }

  /** An assumption: a disk is emptied or rolled back only in states where this holds. */
  public Check damageOnlyWhen(String name, Predicate<View> holds) {
    return change(
        check ->
            check.damageGuards = ImmutableLists.plus(damageGuards, new Condition(name, holds)));
  }

  /**
   * An assumption: no machine can tell that these static fields or system properties change, as
   * with a cache. A name stands for every field whose full name has it between dots, such as {@code
   * "Prices.CACHE"}, a class or a package.
   */
  public Check ignoringStatic(String... names) {
    if (Arrays.stream(names).anyMatch(String::isBlank)) {
      throw new IllegalArgumentException("ignoringStatic takes names, and one is blank");
    }
    return change(
        check -> check.ignoredStatics = ImmutableLists.concat(ignoredStatics, List.of(names)));
  }

  /** What {@link Context#clockMillis} may return, in any order. */
  public Check clockReadings(long... millis) {
    return change(check -> check.clockReadings = readings(millis));
  }

  /** What one node's clock may return instead, so that it alone can be wrong. */
  public Check clockReadingsOn(int node, long... millis) {
    var byNode = new TreeMap<>(clockReadingsByNode);
    byNode.put(node, readings(millis));
    return change(check -> check.clockReadingsByNode = byNode);
  }

  private static List<Long> readings(long... millis) {
    if (millis.length == 0) {
      throw new IllegalArgumentException("a clock needs at least one reading");
    }
    return Arrays.stream(millis).boxed().toList();
  }

  /**
   * Runs only when it is asked for by name: it is long, or fails on purpose.
   *
   * <p>That keeps the plan short and passing; the time saved was not measured. It is off since a
   * check that does not run guards nothing. No journal entry covers the switch;
   * journal/held-answers.md has a use.
   */
  public Check onRequest() {
    return change(check -> check.occasion = Occasion.ON_REQUEST);
  }

  /**
   * The same, but it is expected to pass, so it also joins a plan that is given a long time.
   *
   * <p>It is off for the same reason. Turn it on for a search of minutes, such as the one of 8.9
   * million states in journal/bugs-coordinator.md. The time saved was not measured, and no entry
   * covers the switch itself.
   */
  public Check lengthy() {
    return onRequest().change(check -> check.lengthy = true);
  }

  /**
   * Runs under {@code --whole}: real pieces together, without models.
   *
   * <p>It is off since such a check leaves the plan. Turn it on for a baseline to compare the plan
   * with: ours found a bug in code in 67% of its searches, and the plan in 93%. See
   * journal/campaign.md.
   */
  public Check control() {
    return change(check -> check.occasion = Occasion.CONTROL);
  }

  /** Changes nothing that is checked. */
  public Check observedBy(HandlerListener other) {
    return change(check -> check.handlerListener = other);
  }

  public HandlerListener onlooker() {
    return handlerListener;
  }

  /** A new check of other pieces, which has this one's faults and clocks and nothing else. */
  public Check surroundingsFor(String otherName, Piece piece, Optional<Piece> neighbours) {
    Check other = named(otherName).of(piece).faults(faults);
    other.environment = neighbours.orElse(null);
    other.clockReadings = clockReadings;
    other.ignoredStatics = ignoredStatics;
    other.drawsSettings = drawsSettings;
    other.search = drawsSettings ? Search.deep(search.bounds(), 1, 1) : other.search;
    other.appliesStepRules = false;
    other.clockReadingsByNode = clockReadingsByNode;
    return other;
  }

  public Result run() {
    return run(Options.standard());
  }

  public Result run(Options options) {
    return CheckEngine.get().run(this, options);
  }

  /** Runs a trace of this check again, step for step. */
  public Replay replay(Path trace) {
    return replay(trace, Options.standard());
  }

  public Replay replay(Path trace, Options options) {
    return CheckEngine.get().replay(this, trace, options, false);
  }

  /** Runs a trace again, and overlooks the fields that records have gained or lost since. */
  public Replay replayStored(Path trace) {
    return CheckEngine.get().replay(this, trace, Options.standard(), true);
  }

  public String name() {
    return name;
  }

  /** The suite whose {@code checks} made this, even if it is run without that suite. */
  public Optional<Class<? extends Suite>> builder() {
    return Optional.ofNullable(builder);
  }

  /** For the checker's own use: what this declares, without who built it and who observes it. */
  public Check declaration() {
    return observedBy(HandlerListener.NOBODY).change(check -> check.builder = null);
  }

  public Kind kind() {
    return model != null ? Kind.REFINEMENT : allFinishes().isEmpty() ? Kind.SAFETY : Kind.PROGRESS;
  }

  public Piece subject() {
    if (subject == null) {
      throw new CompositionError(
          "The check %s has nothing to test. Give it a piece with of(...).", name);
    }
    return subject;
  }

  public Optional<Drivable> library() {
    return Optional.ofNullable(library);
  }

  public Optional<Piece> model() {
    return Optional.ofNullable(model);
  }

  public Optional<Piece> environment() {
    return Optional.ofNullable(environment);
  }

  /** A piece together with this check's neighbours. */
  public Piece surrounding(Piece piece) {
    return environment == null ? piece : piece.and(environment);
  }

  public Faults faults() {
    return faults;
  }

  public Search search() {
    return search;
  }

  public List<Condition> invariants() {
    return invariants;
  }

  public List<Condition> goals() {
    return goals;
  }

  public List<String> marks() {
    return marks;
  }

  public List<Condition> finishes() {
    return finishes;
  }

  public List<Condition> finishesDespite() {
    return finishesDespite;
  }

  /** Every promise of progress, with or without an outage. */
  public List<Condition> allFinishes() {
    return ImmutableLists.concat(finishes, finishesDespite);
  }

  public boolean drawsSettings() {
    return drawsSettings;
  }

  public boolean appliesStepRules() {
    return appliesStepRules;
  }

  public OptionalInt patience() {
    return patience;
  }

  public boolean isPrompt() {
    return !readiness.isEmpty();
  }

  public List<Condition> readiness() {
    return readiness;
  }

  public List<Condition> constraints() {
    return constraints;
  }

  public List<Condition> damageGuards() {
    return damageGuards;
  }

  public List<String> ignoredStatics() {
    return ignoredStatics;
  }

  public List<Long> clockReadings() {
    return clockReadings;
  }

  /** The nodes whose clocks have readings of their own. */
  public Map<Integer, List<Long>> clockReadingsByNode() {
    return Collections.unmodifiableMap(clockReadingsByNode);
  }

  public boolean isLengthy() {
    return lengthy;
  }

  public Occasion occasion() {
    return occasion;
  }

  /** The given bounds, with every other limit that this check sets. */
  public String describe(Bounds bounds) {
    var text = new StringJoiner(", ").add(bounds.toString());
    constraints.forEach(each -> text.add("while " + each.name()));
    damageGuards.forEach(each -> text.add("damage only when " + each.name()));
    ignoredStatics.forEach(each -> text.add("ignoring static " + each));
    patience.ifPresent(steps -> text.add("finishing within " + steps + " steps"));
    if (isPrompt()) {
      text.add("with no timer's help");
    }
    if (!finishesDespite.isEmpty()) {
      text.add("also under " + finishesDespite.size() + " lasting faults");
    }
    if (drawsSettings) {
      text.add("some with drawn settings");
    }
    if (clockReadings.size() > 1) {
      text.add("clocks read " + clockReadings);
    }
    clockReadingsByNode.forEach(
        (node, readings) -> text.add("the clock of node " + node + " reads " + readings));
    return text.toString();
  }

  private Check change(Consumer<Check> change) {
    try {
      var copy = (Check) clone();
      change.accept(copy);
      return copy;
    } catch (CloneNotSupportedException e) {
      throw new AssertionError(e);
    }
  }
}
