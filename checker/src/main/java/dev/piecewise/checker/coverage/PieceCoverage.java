package dev.piecewise.checker.coverage;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.module.PrimitivePiece;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Ref;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * How much of one real piece some checks have reached between them.
 *
 * @param unruled the kinds of message that it sends and that none of its step rules names, by their
 *     short names. Empty too if it has no rules at all
 */
public record PieceCoverage(String piece, List<Count> counts, List<String> unruled) {
  /**
   * @param never the kinds that no check has reached, by their short names
   */
  public record Count(CoverageHits.Verb verb, int reached, List<String> never) {
    public int all() {
      return reached + never.size();
    }
  }

  /** For each real piece of these checks, by name. */
  public static List<PieceCoverage> of(List<Check> checks, Set<CoverageHits.Item> reached) {
    List<PrimitivePiece> parts =
        checks.stream()
            .filter(check -> check.library().isEmpty())
            .flatMap(check -> check.surrounding(check.subject()).composition().parts().stream())
            .toList();
    Set<Interface<?>> faces =
        parts.stream().flatMap(PrimitivePiece::faces).collect(Collectors.toSet());
    return parts.stream()
        .filter(primitivePiece -> !primitivePiece.model())
        .collect(Collectors.groupingBy(PrimitivePiece::name, TreeMap::new, Collectors.toList()))
        .entrySet()
        .stream()
        .map(each -> of(each.getKey(), each.getValue(), faces, reached))
        .toList();
  }

  private static PieceCoverage of(
      String piece,
      List<PrimitivePiece> parts,
      Set<Interface<?>> faces,
      Set<CoverageHits.Item> reached) {
    Set<CoverageHits.Item> reachable =
        CoverageTargets.of(
            piece, parts, faces, kinds(reached, piece, CoverageHits.Verb.SENDS), machinesOf(parts));
    var counts = new ArrayList<Count>();
    for (CoverageHits.Verb verb : CoverageHits.Verb.values()) {
      Set<String> done = kinds(reached, piece, verb);
      Stream<String> all =
          verb == CoverageHits.Verb.WAKES_FOR
              ? done.stream().flatMap(PieceCoverage::family)
              : kinds(reachable, piece, verb).stream();
      List<String> never =
          all.filter(kind -> !done.contains(kind))
              .distinct()
              .map(kind -> verb == CoverageHits.Verb.MARKS ? '"' + kind + '"' : shortName(kind))
              .sorted()
              .toList();
      counts.add(new Count(verb, done.size(), never));
    }
    Set<String> sent = new HashSet<>(kinds(reached, piece, CoverageHits.Verb.SENDS));
    sent.addAll(kinds(reachable, piece, CoverageHits.Verb.SENDS));
    return new PieceCoverage(piece, counts, unruledAmong(sent, parts));
  }

  private static List<String> unruledAmong(Set<String> sent, List<PrimitivePiece> parts) {
    Set<Class<?>> rules =
        parts.stream()
            .flatMap(part -> part.bindings().stream())
            .flatMap(binding -> binding.rules().stream())
            .map(factory -> factory.get().getClass())
            .map(type -> type.isHidden() ? type.getNestHost() : type)
            .collect(Collectors.toSet());
    if (rules.isEmpty()) {
      return List.of();
    }
    Set<String> ruled = RuledKinds.of(rules);
    return sent.stream()
        .filter(kind -> !ruled.contains(kind))
        .map(PieceCoverage::shortName)
        .sorted()
        .toList();
  }

  /** One of each binding. Those that are only ever created are made at a likely address. */
  private static List<Class<?>> machinesOf(List<PrimitivePiece> parts) {
    var machines = new ArrayList<Class<?>>();
    for (PrimitivePiece primitivePiece : parts) {
      for (PrimitivePiece.Binding binding : primitivePiece.bindings()) {
        Interface<?> main = binding.faces().getFirst();
        Ref<?> example =
            primitivePiece
                .addresses()
                .filter(it -> it.face().equals(main))
                .findFirst()
                .orElse(main.at(0));
        try {
          machines.add(binding.factory().apply(example).getClass());
        } catch (RuntimeException _) {
          // It insists on its true address. What it was seen to do still counts.
        }
      }
    }
    return machines;
  }

  private static Set<String> kinds(
      Set<CoverageHits.Item> items, String piece, CoverageHits.Verb verb) {
    return items.stream()
        .filter(item -> item.piece().equals(piece) && item.verb() == verb)
        .map(CoverageHits.Item::kind)
        .collect(Collectors.toSet());
  }

  /** Reminders are declared nowhere, so those that came vouch for their enums and sealed types. */
  private static Stream<String> family(String kind) {
    try {
      Class<?> type = Class.forName(kind, false, PieceCoverage.class.getClassLoader());
      return Stream.concat(Stream.of(type), Stream.of(type.getInterfaces()))
          .filter(each -> each.isEnum() || each.isSealed())
          .filter(each -> !each.getName().startsWith("java."))
          .flatMap(CoverageTargets::kindsOf);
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
    if (!unruled.isEmpty()) {
      gaps.append("\n  no step rule for: ").append(String.join(", ", unruled));
    }
    return totals + gaps.toString();
  }
}
