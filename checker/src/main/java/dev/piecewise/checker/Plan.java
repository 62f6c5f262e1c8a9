package dev.piecewise.checker;

import dev.piecewise.checker.module.ImmutableLists;
import java.util.List;

/**
 * An argument that some checks add up to a claim about a whole system, which is never run as one.
 * Immutable.
 *
 * @param whole the real pieces
 * @param assumptions the models that nothing discharges
 * @param erasures the models whose {@code abstractionOf} is taken to hide nothing that matters
 * @param anySize why checks at one size speak for another, or null if sizes must match
 */
public record Plan(
    String name,
    String claim,
    List<Piece> whole,
    List<Check> checks,
    List<Assumption> assumptions,
    List<Assumption> erasures,
    String anySize) {
  /** A model that is taken on trust. */
  public record Assumption(Piece model, String why) {}

  public static Plan named(String name) {
    return new Plan(
        name,
        "every assertion and monitor holds",
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        null);
  }

  public Plan claiming(String what) {
    return new Plan(name, what, whole, checks, assumptions, erasures, anySize);
  }

  public Plan about(Piece... pieces) {
    return new Plan(
        name,
        claim,
        ImmutableLists.concat(whole, List.of(pieces)),
        checks,
        assumptions,
        erasures,
        anySize);
  }

  public Plan by(Check... more) {
    return by(List.of(more));
  }

  public Plan by(List<Check> more) {
    return new Plan(
        name, claim, whole, ImmutableLists.concat(checks, more), assumptions, erasures, anySize);
  }

  /** Lets a driver take the place of whatever a check leaves out. The claim then rests on that. */
  public Plan assuming(Piece model, String why) {
    return new Plan(
        name,
        claim,
        whole,
        checks,
        ImmutableLists.plus(assumptions, new Assumption(model, why)),
        erasures,
        anySize);
  }

  /**
   * Lets a model that overrides {@code abstractionOf} stand in. Its neighbours are checked only
   * against the values that it makes up, so the claim then rests on the real ones being no worse.
   */
  public Plan assumingErasureHarmless(Piece model, String why) {
    return new Plan(
        name,
        claim,
        whole,
        checks,
        assumptions,
        ImmutableLists.plus(erasures, new Assumption(model, why)),
        anySize);
  }

  /** Lets pieces with one name and the same classes speak for each other, whatever their sizes. */
  public Plan atAnySize(String why) {
    return new Plan(name, claim, whole, checks, assumptions, erasures, why);
  }

  /**
   * Confirms, without running any check, that the checks would add up to the claim.
   *
   * @return the argument in words: what discharges what, and the assumptions and bounds it rests on
   * @throws CompositionError if they would not
   */
  public String verify() {
    return CheckEngine.get().verify(this);
  }

  /** Verifies the plan and runs its checks. The claim holds if every result passed. */
  public List<Result> run(Options options) {
    verify();
    return checks.stream().map(check -> check.run(options)).toList();
  }
}
