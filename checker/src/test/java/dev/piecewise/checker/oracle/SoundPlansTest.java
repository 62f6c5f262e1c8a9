package dev.piecewise.checker.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.CompositionError;
import dev.piecewise.checker.Options;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.Plan;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.Verdict;
import dev.piecewise.checker.oracle.naive.Enumerator;
import dev.piecewise.checker.oracle.systems.Argument;
import dev.piecewise.checker.oracle.systems.Argument.Flaw;
import dev.piecewise.checker.oracle.systems.Scenario;
import dev.piecewise.checker.search.Checker;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The checker judges generated plans, and the naive enumerator judges their wholes. */
class SoundPlansTest {
  private static final String PASSED = "passed";
  private static final String PASSED_IN_A_CIRCLE = "passed in a circle";
  private static final String CAUGHT = "failed, as the whole does";

  @TempDir Path traces;

  @Test
  void aPassingPlanNeverHasAFailingWhole() {
    Trials trials = Trials.run("plans", 1_500, this::judge);

    assertThat(trials.count(PASSED)).isGreaterThan(60);
    assertThat(trials.count(PASSED_IN_A_CIRCLE)).isGreaterThan(100);
    assertThat(trials.count(CAUGHT)).isGreaterThan(200);
    for (Flaw flaw : Flaw.values()) {
      assertThat(trials.count("refused " + flaw))
          .as("%s", flaw)
          .isGreaterThanOrEqualTo(flaw == Flaw.NONE ? 0 : 20);
    }
  }

  /** Here an exhaustive search judges the whole. */
  @Test
  void norDoesOneWithDriversAbstractionsAndCreatedMachines() {
    Trials trials = Trials.run("shops", 2_000, seed -> judgeShop(Shop.draw(seed), seed));

    assertThat(trials.count(CAUGHT)).isGreaterThan(200);
    assertThat(trials.count(refusedWith(Shop.Twist.NONE))).isGreaterThan(100);
    for (Shop.Erasure erasure : Shop.Erasure.values()) {
      for (Shop.Clerks clerks : Shop.Clerks.values()) {
        assertThat(trials.count(passedWith(erasure, clerks))).isPositive();
      }
    }
  }

  @Test
  void norDoesOneAtAnySizeOrWithConstantsOrErasedOutputs() {
    Trials trials =
        Trials.run("twisted shops", 1_000, seed -> judgeShop(Shop.drawTwisted(seed), seed));

    assertThat(trials.count(CAUGHT)).isGreaterThan(100);
    assertThat(trials.count(passedWith(Shop.Erasure.NOTHING, Shop.Clerks.CREATED))).isPositive();
    for (Shop.Twist twist : EnumSet.complementOf(EnumSet.of(Shop.Twist.NONE))) {
      assertThat(trials.count(refusedWith(twist))).as("%s", twist).isGreaterThan(20);
    }
  }

  private String judgeShop(Shop shop, long seed) {
    Options options = options(seed);
    Verdict whole = new Checker(shop.whole(), options).runUnconfirmed().verdict();
    assertThat(whole).as("%s", shop).isIn(Verdict.EXHAUSTED, Verdict.VIOLATED);
    boolean wholeFails = whole == Verdict.VIOLATED;
    Plan plan = shop.plan();
    if (refusal(plan).isPresent()) {
      return wholeFails ? refusedWith(shop.twist()) : "refused, though the whole holds";
    }
    for (Check check : plan.checks()) {
      Verdict verdict = new Checker(check, options).runUnconfirmed().verdict();
      if (verdict != Verdict.EXHAUSTED) {
        assertThat(verdict).as("%s", shop).isEqualTo(Verdict.VIOLATED);
        return wholeFails ? CAUGHT : "failed, though the whole holds";
      }
    }
    assertThat(wholeFails).as("the whole fails in %s", shop).isFalse();
    return passedWith(shop.erasure(), shop.clerks());
  }

  private static String refusedWith(Shop.Twist twist) {
    return "refused with the twist " + twist + ", and the whole fails";
  }

  private static String passedWith(Shop.Erasure erasure, Shop.Clerks clerks) {
    return "passed, erasing " + erasure + " with clerks " + clerks;
  }

  private Options options(long seed) {
    return Options.standard()
        .threads(1)
        .memoryBytes(1 << 20)
        .traces(traces.resolve("seed-" + seed));
  }

  private String judge(long seed) {
    Argument argument = Argument.draw(seed);
    Plan plan = plan(argument);
    Optional<String> refusal = refusal(plan);
    assertThat(refusal.isPresent())
        .as("refusal %s of %s", refusal, argument)
        .isEqualTo(argument.flaw() != Flaw.NONE);
    if (refusal.isPresent()) {
      return "refused " + argument.flaw();
    }
    boolean wholeFails = Enumerator.judge(argument.whole()).fails();
    Options options = options(seed);
    for (Check check : plan.checks()) {
      Verdict verdict = Trials.run(check, options, seed).verdict();
      if (verdict == Verdict.INCONCLUSIVE) {
        return "inconclusive";
      }
      if (verdict == Verdict.VIOLATED) {
        return wholeFails ? CAUGHT : "failed, though the whole holds";
      }
    }
    assertThat(wholeFails).as("the whole fails in %s", argument).isFalse();
    return argument.circular() ? PASSED_IN_A_CIRCLE : PASSED;
  }

  private static Plan plan(Argument argument) {
    Plan plan =
        Plan.named("generated")
            .about(argument.whole().parts().stream().map(Translation::piece).toArray(Piece[]::new));
    for (Scenario obligation : argument.obligations()) {
      Search search = Search.exhaustive(Translation.bounds(obligation.weather()));
      plan = plan.by(Translation.check("obligation-" + plan.checks().size(), obligation, search));
    }
    return plan;
  }

  private static Optional<String> refusal(Plan plan) {
    try {
      plan.verify();
      return Optional.empty();
    } catch (CompositionError e) {
      return Optional.of(e.getMessage());
    }
  }
}
