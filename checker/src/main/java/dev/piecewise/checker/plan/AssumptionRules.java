package dev.piecewise.checker.plan;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Composition;
import dev.piecewise.checker.CompositionError;
import dev.piecewise.checker.GroupedMonitor;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.Plan;
import dev.piecewise.checker.agent.StaticObjects;
import dev.piecewise.checker.module.PrimitivePiece;
import dev.piecewise.checker.value.ObjectSnapshot;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Ref;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The rules of a plan that are about faults and monitors, rather than about who stands for whom.
 */
final class AssumptionRules {
  private AssumptionRules() {}

  static void requireSameFaults(Plan plan) {
    Check first = plan.checks().getFirst();
    for (Check check : plan.checks()) {
      boolean sameKinds =
          check.faults().network() == first.faults().network()
              && check.faults().crashes().equals(first.faults().crashes());
      // Node numbers mean the same in two checks only if their sizes are the same.
      boolean sameNodes =
          plan.anySize() != null
              || (nodesOf(check)
                      .allMatch(
                          node -> check.faults().mayCrash(node) == first.faults().mayCrash(node))
                  && check.clockReadings().equals(first.clockReadings())
                  && check.clockReadingsByNode().equals(first.clockReadingsByNode()));
      if (!sameKinds || !sameNodes) {
        throw refusal(
            plan,
            "the check %s has a %s, but %s has a %s, or their clocks differ. Give them the same"
                + " faults",
            first.name(),
            first.faults(),
            check.name(),
            check.faults());
      }
    }
  }

  private static Stream<Integer> nodesOf(Check check) {
    return nodesOf(check.surrounding(check.subject()));
  }

  private static Stream<Integer> nodesOf(Piece piece) {
    return piece.composition().parts().stream().flatMap(PrimitivePiece::addresses).map(Ref::node);
  }

  /**
   * Each monitor of the whole must be in some check, watching the same pieces or their stand-ins,
   * and seeing there everything that it sees in the whole. At any size it is known by its class,
   * and not by its state. At no size does it count where it watches a part that shows other events.
   */
  static void requireMonitorsChecked(
      Plan plan,
      StaticObjects statics,
      Function<Piece, List<PieceIdentity>> partsOf,
      Function<PieceIdentity, Set<PieceIdentity>> standsFor,
      Predicate<PieceIdentity> showsWhatItStandsFor) {
    Function<Composition.Watch, Object> monitorOf =
        watch ->
            plan.anySize() == null
                ? ObjectSnapshot.identityOf(watch.factory(), statics)
                : GroupedMonitor.instancesOf(watch.factory().get()).stream()
                    .map(Object::getClass)
                    .collect(Collectors.toSet());
    Function<Piece, Stream<Post>> posts =
        piece ->
            piece.composition().watches().stream()
                .filter(
                    watch ->
                        partsOf
                            .apply(piece)
                            .subList(watch.scope().from(), watch.scope().to())
                            .stream()
                            .allMatch(showsWhatItStandsFor))
                .map(watch -> Post.of(piece, watch, monitorOf.apply(watch), partsOf, standsFor));
    Set<Post> checked =
        plan.checks().stream()
            .map(check -> check.surrounding(check.subject()))
            .flatMap(posts)
            .collect(Collectors.toSet());
    plan.whole().stream()
        .flatMap(posts)
        .filter(post -> !checked.contains(post))
        .findFirst()
        .ifPresent(
            post -> {
              throw refusal(
                  plan,
                  "no check has the monitor \"%s\" on %s, seeing interfaces %s. Attach it in a"
                      + " check to those pieces or their models, with the same interfaces hidden."
                      + " It does not count on an assumed driver, on a model of something that"
                      + " includes one, or on a model that overrides abstractionOf",
                  post.name,
                  post.pieces,
                  post.faces);
            });
    if (plan.anySize() == null) {
      plan.whole().stream()
          .flatMap(posts)
          .forEach(
              post ->
                  requireSeesEveryCrash(
                      plan,
                      post,
                      plan.checks().stream()
                          .filter(
                              check ->
                                  posts
                                      .apply(check.surrounding(check.subject()))
                                      .anyMatch(post::equals))));
    }
  }

  /** A monitor sees all crashes, but a node that only a model's real piece uses never crashes. */
  private static void requireSeesEveryCrash(Plan plan, Post post, Stream<Check> watched) {
    List<Integer> nodes =
        plan.whole().stream()
            .flatMap(AssumptionRules::nodesOf)
            .filter(plan.checks().getFirst().faults()::mayCrash)
            .distinct()
            .sorted()
            .toList();
    if (watched.noneMatch(check -> nodesOf(check).toList().containsAll(nodes))) {
      throw refusal(
          plan,
          "no check shows the monitor \"%s\" the crashes of nodes %s. Give the models an address on"
              + " each",
          post.name,
          nodes);
    }
  }

  /** A monitor, the real pieces that it watches, and the interfaces of theirs that it sees. */
  private record Post(
      String name, Object monitor, Set<PieceIdentity> pieces, Set<Interface<?>> faces) {
    static Post of(
        Piece piece,
        Composition.Watch watch,
        Object monitor,
        Function<Piece, List<PieceIdentity>> partsOf,
        Function<PieceIdentity, Set<PieceIdentity>> standsFor) {
      var pieces = new HashSet<PieceIdentity>();
      var faces = new HashSet<Interface<?>>();
      List<PieceIdentity> parts = partsOf.apply(piece);
      IntStream.range(watch.scope().from(), watch.scope().to())
          .forEach(
              part -> {
                pieces.addAll(standsFor.apply(parts.get(part)));
                piece
                    .composition()
                    .parts()
                    .get(part)
                    .faces()
                    .filter(face -> watch.scope().shows(part, face))
                    .forEach(faces::add);
              });
      return new Post(watch.name(), monitor, pieces, faces);
    }
  }

  static CompositionError refusal(Plan plan, String format, Object... arguments) {
    return new CompositionError(
        "The plan %s does not add up: %s.",
        plan.name(), String.format(Locale.ROOT, format, arguments));
  }
}
