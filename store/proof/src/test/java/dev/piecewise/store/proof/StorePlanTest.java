package dev.piecewise.store.proof;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.CompositionError;
import dev.piecewise.checker.Options;
import dev.piecewise.checker.Plan;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.Suite;
import dev.piecewise.checker.junit.CheckTests;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StorePlanTest {
  private static final String HUGE = "whole.huge.promises";

  private final Plan plan = new StorePlan().plans().getFirst();

  @TestFactory
  Stream<DynamicTest> thePlanAddsUpAndTheControlsHold() {
    // The suites of the components run their own checks, each in its module.
    Set<String> elsewhere =
        Suite.all().stream()
            .filter(suite -> !(suite instanceof StorePlan))
            .flatMap(suite -> suite.checks().stream())
            .filter(check -> check.occasion() != Check.Occasion.ON_REQUEST)
            .map(Check::name)
            .collect(Collectors.toSet());
    return CheckTests.of(new StorePlan())
        .filter(
            test ->
                !test.getDisplayName().equals(HUGE) && !elsewhere.contains(test.getDisplayName()));
  }

  @TestFactory
  Stream<DynamicTest> oldBugsStayFixed() {
    return CheckTests.staysFixed(new StorePlan(), Path.of("traces"));
  }

  /** Its declared run takes minutes. A third of it is enough for an election. */
  @Test
  void theLargestControlGetsGoing() {
    Check huge = new StorePlan().find(HUGE).orElseThrow();
    Search shorter = Search.deep(huge.search().bounds(), 1, 20_000, Search.Strategy.SWARM);
    CheckTests.assertPasses(
        huge.search(shorter), Options.standard().traces(Path.of("target", "traces")));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"replication", "table", "participant", "coordinator", "connection", "placement"})
  void eachComponentIsShownToRefineItsModel(String component) {
    assertThat(plan.checks()).anyMatch(check -> isRefinementOf(component, check));
  }

  @ParameterizedTest
  @ValueSource(strings = {"replication", "table", "participant", "coordinator"})
  void thePlanIsRefusedWithoutALayersRefinement(String component) {
    List<Check> rest =
        plan.checks().stream().filter(check -> !isRefinementOf(component, check)).toList();
    var broken =
        new Plan(
            plan.name(),
            plan.claim(),
            plan.whole(),
            rest,
            plan.assumptions(),
            plan.erasures(),
            plan.anySize());
    assertThatThrownBy(broken::verify)
        .isInstanceOf(CompositionError.class)
        .hasMessageContaining("no check refines it");
  }

  private static boolean isRefinementOf(String component, Check check) {
    return check.kind() == Check.Kind.REFINEMENT && check.name().startsWith(component + ".");
  }
}
