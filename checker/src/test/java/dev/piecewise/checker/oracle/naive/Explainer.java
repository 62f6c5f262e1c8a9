package dev.piecewise.checker.oracle.naive;

import dev.piecewise.checker.oracle.naive.Happening.Crashed;
import dev.piecewise.checker.oracle.naive.Happening.Created;
import dev.piecewise.checker.oracle.naive.Happening.Delivered;
import dev.piecewise.checker.oracle.naive.Happening.Sent;
import dev.piecewise.checker.oracle.systems.Note;
import dev.piecewise.checker.oracle.systems.Part;
import dev.piecewise.checker.oracle.systems.Weather;
import dev.piecewise.machine.Ref;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Finds every run of a model that shows what a real part showed. */
final class Explainer {
  private static final int MOST_ATTEMPTS = 300;
  private static final int MOST_WORK = 30_000;

  /** Where a run of the model ended, and the real name for each generated name that it showed. */
  record Explanation(World world, Map<String, String> realNames) {}

  private record Attempt(Explanation explanation, int matched) {}

  private final Part real;
  private final Part model;
  private final Weather weather;
  private final Cast cast;
  private final Map<List<?>, Set<Explanation>> answers = new HashMap<>();
  private int work;

  Explainer(Part real, Part model, Weather weather) {
    this.real = real;
    this.model = model;
    this.weather = weather;
    this.cast = new Cast(List.of(model));
  }

  Set<Explanation> atBoot() {
    return explain(Set.of(new Explanation(cast.boot(), Map.of())), List.of());
  }

  /** Those that also explain one more real step: none if it is not allowed, or the model breaks. */
  Set<Explanation> after(Set<Explanation> before, Step step) {
    List<Happening> shown =
        step.happenings().stream()
            .filter(each -> each.involves(real) && !each.isHiddenBy(real))
            .toList();
    return shown.isEmpty()
        ? before
        : answers.computeIfAbsent(List.of(before, shown), _ -> explain(before, shown));
  }

  private Set<Explanation> explain(Set<Explanation> before, List<Happening> shown) {
    List<Crashed> crash =
        shown.stream().filter(Crashed.class::isInstance).map(Crashed.class::cast).toList();
    var seen = new LinkedHashSet<Attempt>();
    var open = new ArrayDeque<Attempt>();
    before.forEach(explanation -> open.add(new Attempt(explanation, 0)));
    while (!open.isEmpty()) {
      Attempt attempt = open.remove();
      if (!seen.add(attempt)) {
        continue;
      }
      TooBig.above(MOST_ATTEMPTS, seen.size());
      TooBig.above(MOST_WORK, ++work);
      List<Happening> rest = shown.subList(attempt.matched(), shown.size());
      var names = new HashMap<>(attempt.explanation().realNames());
      World world = attempt.explanation().world();
      for (Step next : moves(crash).from(world)) {
        if (next.broken()) {
          return Set.of();
        }
        extend(attempt.matched(), attempt.explanation().realNames(), next, rest)
            .ifPresent(open::add);
      }
      for (Step next :
          rest.isEmpty() ? List.<Step>of() : inputs(world, rest.getFirst(), names, crash)) {
        if (next.broken()) {
          return Set.of();
        }
        extend(attempt.matched(), names, next, rest).ifPresent(open::add);
      }
    }
    return seen.stream()
        .filter(attempt -> attempt.matched() == shown.size())
        .map(Attempt::explanation)
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  private Moves moves(List<Crashed> crash) {
    return new Moves(cast, weather, sent -> sent.isHiddenBy(model), crash);
  }

  private List<Step> inputs(
      World world, Happening next, Map<String, String> names, List<Crashed> crash) {
    if (next instanceof Delivered(Ref<?> to, Note note)) {
      var translated = new Note(note.kind(), note.carried().map(ref -> toModel(ref, names)));
      return moves(crash).taking(world, new Delivered(toModel(to, names), translated));
    }
    if (next instanceof Created(Ref<?> by, Ref<?> machine) && !real.binds(by.face())) {
      World after = world.copy();
      cast.create(after, toModel(machine, names));
      return List.of(
          new Step(Cause.START, List.of(new Created(by, toModel(machine, names))), after, false));
    }
    return List.of();
  }

  private Optional<Attempt> extend(
      int matched, Map<String, String> known, Step step, List<Happening> rest) {
    List<Happening> shown =
        step.happenings().stream().filter(each -> !each.isHiddenBy(model)).toList();
    var names = new HashMap<>(known);
    for (int i = 0; i < shown.size(); i++) {
      if (i == rest.size() || !matches(shown.get(i), rest.get(i), names)) {
        return Optional.empty();
      }
    }
    return Optional.of(new Attempt(new Explanation(step.after(), names), matched + shown.size()));
  }

  private boolean matches(Happening modelled, Happening actual, Map<String, String> names) {
    return switch (modelled) {
      case Sent mine ->
          actual instanceof Sent theirs
              && pairs(mine.to(), theirs.to(), names)
              && matches(mine.note(), theirs.note(), names)
              && mine.isLocal() == theirs.isLocal()
              && (!mine.isLocal() || pairs(mine.from(), theirs.from(), names));
      case Delivered mine ->
          actual instanceof Delivered theirs
              && pairs(mine.to(), theirs.to(), names)
              && matches(mine.note(), theirs.note(), names);
      case Created mine ->
          actual instanceof Created theirs
              && model.binds(mine.by().face()) == real.binds(theirs.by().face())
              && pairs(mine.machine(), theirs.machine(), names);
      case Crashed mine -> mine.equals(actual);
    };
  }

  private static boolean matches(Note mine, Note theirs, Map<String, String> names) {
    return mine.kind() == theirs.kind()
        && mine.carried().isPresent() == theirs.carried().isPresent()
        && (mine.carried().isEmpty() || pairs(mine.carried().get(), theirs.carried().get(), names));
  }

  private static boolean pairs(Ref<?> mine, Ref<?> theirs, Map<String, String> names) {
    if (!mine.isGenerated() || !theirs.isGenerated()) {
      return mine.equals(theirs);
    }
    if (!names.containsValue(theirs.name())) {
      names.putIfAbsent(mine.name(), theirs.name());
    }
    return mine.face().equals(theirs.face())
        && mine.node() == theirs.node()
        && theirs.name().equals(names.get(mine.name()));
  }

  private static Ref<?> toModel(Ref<?> actual, Map<String, String> names) {
    if (!actual.isGenerated()) {
      return actual;
    }
    String name =
        names.entrySet().stream()
            .filter(pair -> pair.getValue().equals(actual.name()))
            .map(Map.Entry::getKey)
            .findAny()
            .orElse("outsider " + actual.name());
    names.put(name, actual.name());
    return actual.face().at(actual.node(), name);
  }
}
