package dev.piecewise.checker.plan;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Composition;
import dev.piecewise.checker.CompositionError;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.Plan;
import dev.piecewise.checker.Result;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.Suite;
import dev.piecewise.checker.Verdict;
import dev.piecewise.checker.agent.StaticObjects;
import dev.piecewise.checker.module.ImmutableLists;
import dev.piecewise.checker.module.PrimitivePiece;
import dev.piecewise.checker.value.CannotCopy;
import dev.piecewise.checker.value.ObjectSnapshot;
import dev.piecewise.machine.Interface;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Applies the rules for plans in docs/semantics.md, which come from ModP's theorems 5.3 and 5.4.
 */
public final class AssumeGuaranteeRules {
  private final Plan plan;
  private final boolean exact;
  private final StaticObjects statics = new StaticObjects();
  private final Set<PieceIdentity> whole = new LinkedHashSet<>();
  private final Set<PieceIdentity> assumed = new HashSet<>();
  private final Set<PieceIdentity> harmless = new HashSet<>();
  private final Map<PieceIdentity, List<Check>> discharges = new LinkedHashMap<>();

  /** Without this, each model would be traced again along every chain of checks beneath it. */
  private final Map<PieceIdentity, Set<PieceIdentity>> traced = new HashMap<>();

  private final Map<PieceIdentity, Boolean> showing = new HashMap<>();
  private final Map<Check, List<PieceIdentity>> partsOfChecks = new HashMap<>();

  public AssumeGuaranteeRules(Plan plan) {
    this.plan = plan;
    exact = plan.anySize() == null;
  }

  /** Throws a {@link CompositionError} unless the checks add up to the claim. */
  public AssumeGuaranteeRules verify() {
    if (plan.whole().isEmpty() || plan.checks().isEmpty()) {
      throw refusal("it needs pieces and checks. Give it both, with about(...) and by(...)");
    }
    plan.whole().forEach(piece -> whole.addAll(partsOf(piece)));
    plan.assumptions().forEach(assumption -> assumed.addAll(partsOf(assumption.model())));
    plan.erasures().forEach(erasure -> harmless.addAll(partsOf(erasure.model())));
    for (Check check : plan.checks()) {
      check
          .model()
          .ifPresent(
              model -> {
                check.subject().composition().requireSameOutside(model.composition());
                partsOf(model)
                    .forEach(
                        part ->
                            discharges.computeIfAbsent(part, _ -> new ArrayList<>()).add(check));
              });
    }
    plan.checks().forEach(this::requireNoSelfSupport);
    plan.checks().forEach(this::requireCoversWhole);
    plan.checks().forEach(this::requireModelsAsDischarged);
    requireEveryPieceChecked();
    plan.checks().forEach(this::requireErasuresAssumed);
    AssumptionRules.requireSameFaults(plan);
    AssumptionRules.requireMonitorsChecked(
        plan,
        statics,
        this::partsOf,
        part -> standsFor(part, List.of()),
        this::showsWhatItStandsFor);
    return this;
  }

  /**
   * The same, for the checks that will run under the plan's names. A plan may build its checks
   * anew, so they are compared by what they declare.
   */
  public AssumeGuaranteeRules verifyFor(List<Check> running) {
    Map<String, Check> byName = Suite.byName(running);
    for (Check check : plan.checks()) {
      Check other = byName.get(check.name());
      if (!check.equals(other) && !pictureOf(check).equals(pictureOf(other))) {
        throw refusal(
            "its check %s is not the one that a suite lists by that name. Rename one of them",
            check.name());
      }
    }
    return verify();
  }

  /** All that a check declares. A lambda is known by its class and by what it captures. */
  private Object pictureOf(Check check) {
    try {
      return ObjectSnapshot.identityOf(check::declaration, statics);
    } catch (CannotCopy e) {
      throw refusal(
          "its check %s cannot be compared with the one that a suite lists by that name. %s"
              + " Rename one of them if they differ, or give the plan the very object that the"
              + " suite lists",
          check.name(), e.getMessage());
    }
  }

  private List<PieceIdentity> partsOf(Piece piece) {
    return exact
        ? PieceIdentity.ofPartsExactly(piece, statics)
        : PieceIdentity.ofParts(piece, false, statics);
  }

  private List<PieceIdentity> partsOf(Check check) {
    return partsOfChecks.computeIfAbsent(check, _ -> partsOf(check.surrounding(check.subject())));
  }

  /** The pieces of the whole that a part takes the place of. */
  private Set<PieceIdentity> standsFor(PieceIdentity part, List<PieceIdentity> via) {
    if (via.contains(part)) {
      throw refusal(
          "the model %s stands for itself, by way of %s. Refine one of them with real code",
          part, via);
    } else if (whole.contains(part)) {
      return Set.of(part);
    } else if (traced.containsKey(part)) {
      return traced.get(part);
    } else if (!discharges.containsKey(part)) {
      if (assumed.contains(part)) {
        return Set.of();
      }
      throw refusal(
          part.model()
              ? "the model %s is used, but no check refines it%s. Add one, or state it with"
                  + " assuming(...)"
              : "the real piece %s is used, but the plan is not about it%s. Add it to about(...)",
          part,
          hintAbout(part));
    }
    Set<PieceIdentity> pieces = null;
    for (Check check : discharges.get(part)) {
      var these = new HashSet<PieceIdentity>();
      partsOf(check.subject())
          .forEach(inner -> these.addAll(standsFor(inner, ImmutableLists.plus(via, part))));
      if (pieces != null && !pieces.equals(these)) {
        throw refusal(
            "the model %s stands for %s in one check and for %s in %s. Make two models",
            part, pieces, these, check.name());
      }
      pieces = these;
    }
    traced.put(part, pieces);
    return pieces;
  }

  /**
   * Whether a monitor on a part sees the events of the pieces that it stands for, and no others. An
   * assumed driver adds its own, and lets the sends to it be hidden. An abstraction changes them.
   */
  private boolean showsWhatItStandsFor(PieceIdentity part) {
    if (!showing.containsKey(part)) {
      boolean shows =
          whole.contains(part)
              || discharges.getOrDefault(part, List.of()).stream()
                  .filter(check -> !abstracts(check.model().orElseThrow()))
                  .map(check -> partsOf(check.subject()))
                  .anyMatch(inner -> inner.stream().allMatch(this::showsWhatItStandsFor));
      showing.put(part, shows);
    }
    return showing.get(part);
  }

  private static boolean abstracts(Piece model) {
    return model.composition().parts().stream().anyMatch(PrimitivePiece::abstracts);
  }

  private String hintAbout(PieceIdentity part) {
    return Stream.of(whole, discharges.keySet(), assumed)
        .flatMap(Set::stream)
        .filter(other -> other.name().equals(part.name()))
        .map(other -> difference(part, other))
        .findFirst()
        .orElse("");
  }

  private static String difference(PieceIdentity part, PieceIdentity other) {
    if (!other.code().equals(part.code())) {
      return " with these interfaces and classes";
    }
    return other.size().equals(part.size())
        ? " with these factories (build both by the same code, from equal values)"
        : " at this size (see atAnySize)";
  }

  private void requireNoSelfSupport(Check check) {
    for (Piece model : check.model().stream().toList()) {
      partsOf(model).forEach(part -> standsFor(part, List.of()));
      for (PieceIdentity part : PieceIdentity.ofParts(model, true, statics)) {
        if (PieceIdentity.ofParts(check.surrounding(check.subject()), true, statics)
            .contains(part)) {
          throw refusal(
              "the check %s assumes the model %s that it is to establish. Take it out of the"
                  + " neighbours",
              check.name(), part);
        }
      }
    }
  }

  private void requireCoversWhole(Check check) {
    var covered = new HashSet<PieceIdentity>();
    var counted = new HashSet<PieceIdentity>();
    List<PieceIdentity> parts = partsOf(check);
    for (PieceIdentity part : parts) {
      Set<PieceIdentity> pieces = standsFor(part, List.of());
      if (exact && !counted.contains(part) && !Collections.disjoint(covered, pieces)) {
        throw refusal(
            "in the check %s, %s stands for a piece that is there already. Keep only one of them",
            check.name(), part);
      }
      covered.addAll(pieces);
      // The parts of one model stand for its pieces together.
      discharges
          .getOrDefault(part, List.of())
          .forEach(source -> counted.addAll(partsOf(source.model().orElseThrow())));
    }
    List<PieceIdentity> missing = whole.stream().filter(piece -> !covered.contains(piece)).toList();
    if (!missing.isEmpty() && Collections.disjoint(parts, assumed)) {
      throw refusal(
          "the check %s leaves out %s, which may do things that it never sees. Add it or its model",
          check.name(), missing);
    }
  }

  /** A stand-in must be used whole, and show no more than its discharge showed. */
  private void requireModelsAsDischarged(Check check) {
    Composition used = check.surrounding(check.subject()).composition();
    List<PieceIdentity> parts = partsOf(check);
    for (int index = 0; index < parts.size(); index++) {
      for (Check source : discharges.getOrDefault(parts.get(index), List.of())) {
        Piece model = source.model().orElseThrow();
        if (!parts.containsAll(partsOf(model))) {
          throw refusal(
              "the check %s uses only a part of the model %s. Use it as %s refines it",
              check.name(), model.name(), source.name());
        }
        for (Interface<?> face : used.parts().get(index).faces().toList()) {
          if (!model.composition().exported().contains(face) && isShown(used, index, face)) {
            throw refusal(
                "the check %s can see interface %s of the model %s, but %s hides it. Hide it in"
                    + " both",
                check.name(), face, model.name(), source.name());
          }
        }
      }
    }
  }

  private static boolean isShown(Composition composition, int part, Interface<?> face) {
    return composition.scope().shows(part, face);
  }

  /**
   * Where a model erases something, its piece may send what the model never does. No check that has
   * the model in the piece's place can tell what would follow.
   */
  private void requireErasuresAssumed(Check check) {
    for (PieceIdentity part : partsOf(check)) {
      for (Check source : discharges.getOrDefault(part, List.of())) {
        Piece model = source.model().orElseThrow();
        if (!harmless.contains(part) && abstracts(model)) {
          throw refusal(
              "the check %s uses the model %s, which overrides abstractionOf, so nothing there gets"
                  + " what the real piece sends. Use the real piece, or a model that erases"
                  + " nothing, or state with assumingErasureHarmless(...) why the model's values"
                  + " are as good",
              check.name(), model.name());
        }
      }
    }
  }

  private void requireEveryPieceChecked() {
    for (PieceIdentity piece : whole) {
      if (plan.checks().stream().noneMatch(check -> partsOf(check).contains(piece))) {
        throw refusal("no check runs the real piece %s. Add one", piece);
      }
    }
  }

  /** The argument in words, before any check has run. */
  public String describe() {
    return describe(
        check ->
            line(
                check,
                check.search() instanceof Search.Exhaustive ? "to be exhausted" : "to be sampled"));
  }

  /** The argument in words, with what each check really did. */
  public String describe(List<Result> results) {
    Map<String, Result> byName =
        results.stream().collect(Collectors.toMap(it -> it.check().name(), it -> it));
    return describe(
        check -> {
          Result result = byName.get(check.name());
          return line(check, result.verdict().name().toLowerCase(Locale.ROOT))
              + (result.verdict() == Verdict.EXHAUSTED ? "" : "\n    " + result.summary());
        });
  }

  private static String line(Check check, String how) {
    return "  %s: %s; %s; %s"
        .formatted(check.name(), how, check.faults(), check.describe(check.search().bounds()));
  }

  private String describe(Function<Check, String> lines) {
    var text = new StringJoiner("\n");
    text.add("Plan " + plan.name() + ": " + plan.claim());
    discharges.forEach(
        (model, checks) ->
            text.add(
                "  the model "
                    + model
                    + " stands for "
                    + standsFor(model, List.of()).stream()
                        .map(PieceIdentity::name)
                        .sorted()
                        .collect(Collectors.joining(" + "))
                    + ", by "
                    + checks.stream().map(Check::name).collect(Collectors.joining(", "))));
    text.add("It rests on these assumptions and bounds:");
    plan.assumptions()
        .forEach(each -> text.add("  assumed: " + each.model().name() + " " + each.why()));
    for (Plan.Assumption each : plan.erasures()) {
      text.add(
          "  assumed: what %s erases is harmless: %s".formatted(each.model().name(), each.why()));
    }
    if (!exact) {
      text.add("  assumed: what holds at the sizes checked holds at others: " + plan.anySize());
    }
    plan.checks().forEach(check -> text.add(lines.apply(check)));
    if (plan.checks().stream().anyMatch(check -> !check.allFinishes().isEmpty())) {
      text.add("Progress does not compose: it is claimed of the checks, and not of the whole.");
    }
    return text.toString();
  }

  private CompositionError refusal(String format, Object... arguments) {
    return AssumptionRules.refusal(plan, format, arguments);
  }
}
