package dev.piecewise.gate;

import com.fasterxml.jackson.databind.JsonNode;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.Plan;
import dev.piecewise.checker.module.PrimitivePiece;
import dev.piecewise.checker.visualize.Page;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The report of a run of checks, as a page.
 *
 * @param results what {@code check --json} prints
 * @param checks how each was declared, by its name
 * @param assumed why each model that nothing discharges is trusted, and each erasure
 * @param claims of the plans that these checks make up
 */
public record PlanPage(
    JsonNode results,
    Map<String, Declared> checks,
    Map<String, String> assumed,
    List<Claim> claims) {
  /**
   * @param real the real pieces under test
   * @param refines the model that they must stay within, if any
   * @param reliesOn the models that stand in for their neighbours
   */
  public record Declared(
      List<String> real,
      List<String> refines,
      List<String> reliesOn,
      String faults,
      String bounds) {
    static Declared by(Check check) {
      return new Declared(
          names(Stream.of(check.subject()), false),
          names(check.model().stream(), true),
          names(Stream.of(check.surrounding(check.subject())), true),
          check.faults().toString(),
          check.describe(check.search().bounds()));
    }
  }

  /**
   * @param anySize why checks at one size are taken to speak for others, or null
   */
  public record Claim(String plan, String text, String anySize) {}

  static void write(Path file, JsonNode results, List<Check> checks, List<Plan> plans)
      throws IOException {
    var declared = new TreeMap<String, Declared>();
    checks.forEach(check -> declared.put(check.name(), Declared.by(check)));
    var assumed = new TreeMap<String, String>();
    for (Plan plan : plans) {
      plan.assumptions().forEach(each -> assumed.put(each.model().name(), each.why()));
      for (Plan.Assumption each : plan.erasures()) {
        assumed.put("What " + each.model().name() + " erases is harmless:", each.why());
      }
    }
    List<Claim> claims =
        plans.stream().map(plan -> new Claim(plan.name(), plan.claim(), plan.anySize())).toList();
    Page.write(
        PlanPage.class, file, new PlanPage(results, declared, assumed, claims), "plan", "reliance");
  }

  private static List<String> names(Stream<Piece> pieces, boolean ofModels) {
    return pieces
        .flatMap(piece -> piece.composition().parts().stream())
        .filter(primitivePiece -> primitivePiece.model() == ofModels)
        .map(PrimitivePiece::name)
        .distinct()
        .toList();
  }
}
