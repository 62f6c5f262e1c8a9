package dev.piecewise.checker.reach;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.module.Part;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Ref;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** How much of one real piece some checks have reached between them. */
public record PieceCoverage(String piece, List<Count> counts) {
  /**
   * @param never the kinds that no check has reached, by their short names
   */
  public record Count(Reached.Verb verb, int reached, List<String> never) {
    public int all() {
      return reached + never.size();
    }
  }

  /** For each real piece of these checks, by name. */
  public static List<PieceCoverage> of(List<Check> checks, Set<Reached.Item> reached) {
    List<Part> parts =
        checks.stream()
            .filter(check -> check.library().isEmpty())
            .flatMap(check -> check.surrounding(check.subject()).composition().parts().stream())
            .toList();
    Set<Interface<?>> faces = parts.stream().flatMap(Part::faces).collect(Collectors.toSet());
    return parts.stream()
        .filter(part -> !part.model())
        .collect(Collectors.groupingBy(Part::name, TreeMap::new, Collectors.toList()))
        .entrySet()
        .stream()
        .map(each -> of(each.getKey(), each.getValue(), faces, reached))
        .toList();
  }

  private static PieceCoverage of(
      String piece, List<Part> parts, Set<Interface<?>> faces, Set<Reached.Item> reached) {
    Set<Reached.Item> reachable =
        Reachable.of(
            piece, parts, faces, kinds(reached, piece, Reached.Verb.SENDS), machinesOf(parts));
    var counts = new ArrayList<Count>();
    for (Reached.Verb verb : Reached.Verb.values()) {
      Set<String> done = kinds(reached, piece, verb);
      Stream<String> all =
          verb == Reached.Verb.WAKES_FOR
              ? done.stream().flatMap(PieceCoverage::family)
              : kinds(reachable, piece, verb).stream();
      List<String> never =
          all.filter(kind -> !done.contains(kind))
              .distinct()
              .map(kind -> verb == Reached.Verb.MARKS ? '"' + kind + '"' : shortName(kind))
              .sorted()
              .toList();
      counts.add(new Count(verb, done.size(), never));
    }
    return new PieceCoverage(piece, counts);
  }

  /** One of each binding. Those that are only ever created are made at a likely address. */
  private static List<Class<?>> machinesOf(List<Part> parts) {
    var machines = new ArrayList<Class<?>>();
    for (Part part : parts) {
      for (Part.Binding binding : part.bindings()) {
        Interface<?> main = binding.faces().getFirst();
        Ref<?> example =
            part.addresses().filter(it -> it.face().equals(main)).findFirst().orElse(main.at(0));
        try {
          machines.add(binding.factory().apply(example).getClass());
        } catch (RuntimeException _) {
          // It insists on its true address. What it was seen to do still counts.
        }
      }
    }
    return machines;
  }

  private static Set<String> kinds(Set<Reached.Item> items, String piece, Reached.Verb verb) {
    return items.stream()
        .filter(item -> item.piece().equals(piece) && item.verb() == verb)
        .map(Reached.Item::kind)
        .collect(Collectors.toSet());
  }

  /** Reminders are declared nowhere, so those that came vouch for their enums and sealed types. */
  private static Stream<String> family(String kind) {
    try {
      Class<?> type = Class.forName(kind, false, PieceCoverage.class.getClassLoader());
      return Stream.concat(Stream.of(type), Stream.of(type.getInterfaces()))
          .filter(each -> each.isEnum() || each.isSealed())
          .filter(each -> !each.getName().startsWith("java."))
          .flatMap(Reachable::kindsOf);
    } catch (ClassNotFoundException _) {
      // It is an enum's constant.
      return kind.contains("$") ? family(kind.substring(0, kind.lastIndexOf('$'))) : Stream.empty();
    }
  }

  private static String shortName(String kind) {
    return kind.substring(kind.lastIndexOf('.') + 1).replace('$', '.');
  }

  /** A report for people. */
  public String report() {
    var totals = new StringJoiner(", ", piece + ": ", "");
    var gaps = new StringBuilder();
    for (Count count : counts) {
      if (count.all() > 0) {
        totals.add(count.reached + " of " + count.all() + " " + count.verb.things);
      }
      if (!count.never.isEmpty()) {
        gaps.append("\n  never ")
            .append(count.verb)
            .append(": ")
            .append(String.join(", ", count.never));
      }
    }
    return totals + gaps.toString();
  }
}
