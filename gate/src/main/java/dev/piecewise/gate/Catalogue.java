package dev.piecewise.gate;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.CompositionError;
import dev.piecewise.checker.Plan;
import dev.piecewise.checker.Suite;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Every check and plan on the class path, and which of them some names ask for. */
final class Catalogue {
  /** A check, with the suite that can find it again. */
  record Entry(Check check, Class<? extends Suite> suite) {}

  private final Map<String, Entry> entries = new LinkedHashMap<>();
  private final List<Plan> plans = new ArrayList<>();

  private final List<Suite> suites;

  Catalogue(List<Suite> suites) {
    this.suites = suites;
    var listed = new ArrayList<Entry>();
    for (Suite suite : suites) {
      suite.checks().forEach(check -> listed.add(new Entry(check, suite.getClass())));
      plans.addAll(suite.plans());
    }
    Suite.byName(listed.stream().map(Entry::check).toList());
    listed.forEach(entry -> entries.put(entry.check.name(), entry));
  }

  List<Entry> all() {
    return List.copyOf(entries.values());
  }

  Optional<Entry> find(String name) {
    return Optional.ofNullable(entries.get(name));
  }

  /** A name is that of a check or a plan, or the beginning of checks' names up to a dot. */
  List<Entry> select(List<String> names, Check.Occasion occasion) {
    if (names.isEmpty()) {
      return all().stream().filter(entry -> entry.check.occasion() == occasion).toList();
    }
    return names.stream().flatMap(name -> select(name, occasion).stream()).distinct().toList();
  }

  private List<Entry> select(String name, Check.Occasion occasion) {
    if (entries.containsKey(name)) {
      return List.of(entries.get(name));
    }
    List<Entry> planned =
        plans.stream()
            .filter(plan -> plan.name().equals(name) && occasion != Check.Occasion.CONTROL)
            .flatMap(plan -> plan.checks().stream())
            .map(this::entryOf)
            .toList();
    List<Entry> under =
        all().stream().filter(entry -> entry.check.name().startsWith(name + ".")).toList();
    List<Entry> usual = under.stream().filter(entry -> entry.check.occasion() == occasion).toList();
    return Stream.of(planned, usual, under)
        .filter(found -> !found.isEmpty())
        .findFirst()
        .or(() -> unlisted(name).map(List::of))
        .orElseThrow(
            () ->
                new Refusal(
                    Ending.BAD_INPUT, "there is no check called " + name + ". See check --list."));
  }

  private Optional<Entry> unlisted(String name) {
    return suites.stream()
        .flatMap(
            suite -> suite.find(name).map(check -> new Entry(check, suite.getClass())).stream())
        .findFirst();
  }

  private Entry entryOf(Check check) {
    return find(check.name())
        .orElseThrow(
            () ->
                new CompositionError(
                    "The check %s is in a plan, but no suite lists it.", check.name()));
  }

  /** A sentence for each plan that rests on more checks than these. */
  List<String> plansBeyond(List<Entry> selected) {
    var sentences = new ArrayList<String>();
    for (Plan plan : plans) {
      List<String> unrun =
          plan.checks().stream()
              .filter(it -> !selected.contains(entryOf(it)))
              .map(Check::name)
              .toList();
      if (!unrun.isEmpty()) {
        sentences.add(
            "The plan %s is not verified without %s. To run that too: check %s"
                .formatted(plan.name(), Gate.some(unrun), plan.name()));
      }
    }
    return sentences;
  }

  /** The plans whose checks are all among these. */
  List<Plan> plansWithin(List<Entry> selected) {
    return plans.stream()
        .filter(plan -> plan.checks().stream().map(this::entryOf).allMatch(selected::contains))
        .toList();
  }
}
