package dev.piecewise.checker.traps;

import static dev.piecewise.checker.Violation.Kind.ASSERTION;
import static dev.piecewise.checker.Violation.Kind.COMPOSITION;
import static dev.piecewise.checker.Violation.Kind.MONITOR;
import static dev.piecewise.checker.Violation.Kind.PROGRESS;
import static dev.piecewise.checker.Violation.Kind.REFINEMENT;
import static dev.piecewise.checker.traps.Toy.A;
import static dev.piecewise.checker.traps.Toy.B;
import static dev.piecewise.checker.traps.Toy.C;
import static dev.piecewise.checker.traps.Toy.START;
import static dev.piecewise.checker.traps.Toy.model;
import static dev.piecewise.checker.traps.Toy.real;
import static dev.piecewise.checker.traps.Toy.says;
import static dev.piecewise.checker.traps.Toy.saysLater;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.CompositionError;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.Plan;
import dev.piecewise.checker.Result;
import dev.piecewise.checker.Violation;
import dev.piecewise.checker.traps.Toy.Reaction;
import dev.piecewise.machine.Actions;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Crash;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Require;
import dev.piecewise.machine.SharedModel;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** Traps 2, 3, 4 and 9: a model that means one thing when it is refined and another when used. */
class ModelTrapsTest extends Trap {
  private static final Piece COUNTER = Piece.model("counter").share(Counter::new, List.of(A.at(0)));

  private static final Piece ASKER = model("asker", B.at(1), Map.of(START, says(A.at(0), "ask")));

  private static Check answering(Reaction actual, Reaction modelled) {
    return check(real("server", A.at(0), Map.of("ask", actual)))
        .refines(model("server model", A.at(0), Map.of("ask", modelled)))
        .within(ASKER);
  }

  @Test
  void anInputThatTheModelRejectsIsBlamedOnItsSender() {
    Reaction rejects = (_, _) -> Require.ofSender(false, "nobody asks");

    Result result = assertBreaks(answering(says(B.at(1)), rejects), ASSERTION);

    assertThat(result.violation().orElseThrow().blames()).isEqualTo("asker");
  }

  @Test
  void anInputIsNotExcusedByAnotherModelStateThatTakesIt() {
    Reaction mayReject = (_, context) -> Require.ofSender(context.chooseBoolean(), "nobody asks");

    assertBreaks(answering(says(B.at(1)), mayReject), ASSERTION);
  }

  @Test
  void aModelCannotKeepAnInputAwayByStopping() {
    Piece deaf = model("deaf", A.at(0), Map.of(START, (_, context) -> context.stop()));

    assertBreaks(answering(says(B.at(1), "answer"), says(B.at(1))).refines(deaf), REFINEMENT);
  }

  @Test
  void twoPiecesCannotOwnOneAddress() {
    assertThatThrownBy(() -> real("one", A.at(0), Map.of()).and(real("two", A.at(0), Map.of())))
        .isInstanceOf(CompositionError.class)
        .hasMessageContaining("bound by both");
  }

  @Test
  void aSiblingThatMaySendTheSameMessageIsNoExcuse() {
    Map<String, Reaction> loud = Map.of(START, says(B.at(2), "word"));
    Piece neighbours =
        model("loud sibling", A.at(1), loud).and(model("listener", B.at(2), Map.of()));
    Piece quiet = model("quiet", A.at(0), Map.of());

    assertBreaks(check(real("loud", A.at(0), loud)).refines(quiet).within(neighbours), REFINEMENT);
    assertHolds(check(real("quiet", A.at(0), Map.of())).refines(quiet).within(neighbours));
  }

  @Test
  void onALocalLinkTheSenderCountsSinceItDecidesTheOrder() {
    for (int node : List.of(0, 1)) {
      Map<String, Reaction> speaks = Map.of(START, says(B.at(node), "word"));
      Check check =
          check(real("front", A.at(0), Map.of()).and(real("helper", C.at(0), speaks)).hide(C))
              .refines(model("front model", A.at(0), speaks))
              .within(model("listener", B.at(node), Map.of()));
      if (node == 0) {
        assertBreaks(check, REFINEMENT);
      } else {
        assertHolds(check);
      }
    }
  }

  @Test
  void twoCreatedMachinesCannotPassForOne() {
    Reaction createsTwo =
        (_, context) -> List.of("go", "go").forEach(word -> context.send(context.create(C), word));
    Reaction createsOne = (toy, context) -> says(context.create(C), "go", "go").to(toy, context);
    Map<String, Reaction> relays = Map.of("go", says(B.at(0), "word"));
    Function<Reaction, Piece> creating =
        start ->
            Piece.model("creator")
                .bind(_ -> new Toy(Map.of(START, start)), A)
                .bind(_ -> new Toy(relays), C)
                .start(A.at(0))
                .hide(C);
    Check check = check(creating.apply(createsTwo)).within(model("listener", B.at(0), Map.of()));

    assertHolds(check.refines(creating.apply(createsTwo)));
    assertBreaks(check.refines(creating.apply(createsOne)), REFINEMENT);
  }

  @Test
  void outputsMustComeInTheOrderOfTheModel() {
    assertBreaks(answering(says(B.at(1), "two", "one"), says(B.at(1), "one", "two")), REFINEMENT);
  }

  @Test
  void aRealStepMayJoinModelStepsButNotSplitOne() {
    Reaction together = says(B.at(1), "one", "two");
    Reaction apart = saysLater(B.at(1), "one", "two");

    assertHolds(answering(together, apart));
    assertBreaks(answering(apart, together), REFINEMENT);
  }

  @Test
  void aCrashCutsAModelsStepInBothOfItsRoles() {
    Check refined = answering(says(B.at(1), "one", "two"), says(B.at(1), "one", "two"));
    Check used =
        check(refined.model().orElseThrow().and(ASKER))
            .finishes(
                "both or neither",
                view -> view.inFlight() == 0 && heard(view, B.at(1)).size() != 1);

    assertHolds(crashingOnce(refined, 0, Crash.FOR_GOOD));
    assertBreaks(crashingOnce(used, 0, Crash.FOR_GOOD), PROGRESS);
  }

  @Test
  void aMonitorSeesOnlyWhatWasNotHiddenBeforeIt() {
    Piece gossip = real("gossip", C.at(0), Map.of(START, says(C.at(0), "secret")));

    assertBreaks(check(gossip.watchedBy("silence", () -> new Forbids("secret")).hide(C)), MONITOR);
    assertHolds(check(gossip.hide(C).watchedBy("silence", () -> new Forbids("secret"))));
  }

  @Test
  void aModelGetsItsInputsAsTheyWereSentInBothOfItsRoles() {
    Piece payer = model("payer", B.at(0), Map.of(START, says(A.at(0), "pay 1", "pay 2")));
    Piece careful =
        real("till", A.at(0), Map.of("pay 1", says(B.at(0), "1"), "pay 2", says(B.at(0), "2")));
    Piece careless =
        real("till", A.at(0), Map.of("pay 1", says(B.at(0), "1"), "pay 2", says(B.at(0), "1")));

    assertBreaks(check(careless).refines(COUNTER).within(payer), Violation.Kind.REFINEMENT);
    assertHolds(check(careful).refines(COUNTER).within(payer));
  }

  @Test
  void aModelGetsAnInputThatItErasesInNeitherOfItsRoles() {
    Piece payer = real("payer", B.at(0), Map.of(START, says(A.at(0), "hint", "pay 1")));
    Piece till = real("till", A.at(0), Map.of("pay 1", says(B.at(0), "1")));
    assertHolds(check(till).refines(COUNTER).within(payer));

    assertHolds(
        check(payer)
            .within(COUNTER)
            .reaches("the till's answer", view -> heard(view, B.at(0)).equals(List.of("1")))
            .invariant("no other answer", view -> !heard(view, B.at(0)).contains("2")));
  }

  /** Says how many different words it has had. It erases hints, and the numbers of payments. */
  private static final class Counter implements SharedModel<String> {
    private final Set<String> seen = new TreeSet<>();

    @Override
    public void receive(String word, Context context) {
      seen.add(word);
      context.send(B.at(0), String.valueOf(seen.size()));
    }

    @Override
    public void offer(Actions actions) {}

    @Override
    public void crashed(int node, Crash crash) {}

    @Override
    public Optional<Object> abstractionOf(Object message) {
      return message.equals("hint")
          ? Optional.empty()
          : Optional.of(((String) message).startsWith("pay") ? "pay" : message);
    }
  }

  @Test
  void whatAModelErasesDoesNotChangeWithItsState() {
    Piece payer =
        real(
            "payer", B.at(0), Map.of(START, says(A.at(0), "pay"), "paid", says(A.at(0), "refund")));
    Piece till = Piece.model("till").share(Refunder::new, List.of(A.at(0)));

    assertHolds(check(payer).within(till));
  }

  /** It erases refunds until it is paid. */
  private static final class Refunder implements SharedModel<String> {
    private boolean paid;

    @Override
    public void receive(String word, Context context) {
      Require.that(!word.equals("refund"), "it gets no input that its refinement drops");
      paid = true;
      context.send(B.at(0), "paid");
    }

    @Override
    public void offer(Actions actions) {}

    @Override
    public void crashed(int node, Crash crash) {}

    @Override
    public Optional<Object> abstractionOf(Object message) {
      return Optional.of(message).filter(word -> paid || !word.equals("refund"));
    }
  }

  @Test
  void aPromiseAboutHiddenMessagesCannotBeCheckedOnAModel() {
    Piece open =
        real("front", A.at(0), Map.of(START, says(C.at(0), "secret")))
            .and(real("back", C.at(0), Map.of()));
    Piece mute = model("mute", A.at(0), Map.of());
    Check refined = check(open.hide(C)).refines(mute);
    Check used = check(mute.watchedBy("silence", () -> new Forbids("secret")));
    assertHolds(refined);
    assertHolds(used);

    Plan plan = Plan.named("plan").about(silent(open).hide(C)).by(refined, used);
    assertRefused(plan, "monitor \"silence\"");
    assertRefused(plan.atAnySize("sizes are alike"), "monitor \"silence\"");
  }

  @Test
  void aPromiseAboutSendsToADriverCannotBeCheckedWhereTheyAreHidden() {
    Piece front = real("front", A.at(0), Map.of(START, says(C.at(1), "secret")));
    Piece driver = model("driver", C.at(1), Map.of());
    Piece mute = model("mute", A.at(0), Map.of());
    Piece closed = front.and(driver).hide(C);
    Check refined = check(closed).refines(mute);
    Check onModel = check(silent(mute));
    Check onPiece = check(silent(closed));
    List.of(refined, onModel, onPiece).forEach(this::assertHolds);
    Check seeing = check(silent(front)).within(driver);
    assertBreaks(seeing, Violation.Kind.MONITOR);

    Plan exact = Plan.named("plan").about(silent(front)).assuming(driver, "takes anything");
    for (Plan plan : List.of(exact, exact.atAnySize("sizes are alike"))) {
      assertRefused(plan.by(refined, onModel), "monitor \"silence\"");
      assertRefused(plan.by(onPiece), "monitor \"silence\"");
      plan.by(refined, onModel, seeing).verify();
    }
  }

  @Test
  void aPromiseAboutErasedMessagesCannotBeCheckedOnAModel() {
    Piece front = real("front", A.at(0), Map.of(START, says(C.at(1), "secret")));
    Piece back = real("back", C.at(1), Map.of());
    Piece discreet = Piece.model("discreet").share(Discreet::new, List.of(A.at(0)));
    Check refined = check(front).refines(discreet).within(back);
    Check used = check(back).within(silent(discreet));
    assertHolds(refined);
    assertHolds(used);
    assertBreaks(check(silent(front).and(back)), Violation.Kind.MONITOR);

    assertRefused(
        Plan.named("plan")
            .about(silent(front), back)
            .assumingErasureHarmless(discreet, "the back ignores it")
            .by(refined, used),
        "monitor \"silence\"");
  }

  @Test
  void aModelThatErasesStandsInOnlyIfThePlanSaysWhy() {
    Piece front = real("front", A.at(0), Map.of(START, says(C.at(1), "secret")));
    Piece back =
        real("back", C.at(1), Map.of("secret", (_, _) -> Require.that(false, "no secret")));
    Piece anyBack = model("any back", C.at(1), Map.of());
    Piece discreet = Piece.model("discreet").share(Discreet::new, List.of(A.at(0)));
    Piece mute = model("mute", A.at(0), Map.of());
    Check refined = check(front).refines(discreet).within(anyBack);
    Check used = check(back).refines(anyBack).within(discreet);
    Check refinedAgain = check(discreet).refines(mute).within(anyBack);
    Check usedAtSecondHand = check(back).refines(anyBack).within(mute);
    List.of(refined, used, refinedAgain, usedAtSecondHand).forEach(this::assertHolds);
    assertBreaks(check(front.and(back)), Violation.Kind.ASSERTION);

    Plan exact = Plan.named("plan").about(front, back).by(refined);
    for (Plan plan : List.of(exact, exact.atAnySize("sizes are alike"))) {
      assertRefused(plan.by(used), "the model discreet, which overrides abstractionOf");
      assertRefused(plan.by(refinedAgain, usedAtSecondHand), "overrides abstractionOf");
      assertRefused(plan.by(used).assumingErasureHarmless(mute, "another"), "abstractionOf");
      assertThat(plan.by(used).assumingErasureHarmless(discreet, "on my word").verify())
          .contains("assumed: what discreet erases is harmless: on my word");
    }
    // The model takes nobody's place here.
    Plan.named("plan").about(front).assuming(anyBack, "takes anything").by(refined).verify();
  }

  @Test
  void atAnySizeAMonitorIsKnownByMoreThanItsName() {
    Piece front = real("front", A.at(0), Map.of(START, says(C.at(0), "secret")));
    Piece back = real("back", C.at(0), Map.of());
    Plan plan = Plan.named("plan").about(silent(front), back).atAnySize("sizes are alike");
    Check ofAnotherPiece = check(front.and(silent(back)));
    Check ofAnotherClass = check(front.watchedBy("silence", () -> _ -> {}).and(back));
    List.of(ofAnotherPiece, ofAnotherClass).forEach(this::assertHolds);

    assertRefused(plan.by(ofAnotherPiece), "monitor \"silence\"");
    assertRefused(plan.by(ofAnotherClass), "monitor \"silence\"");
    plan.by(check(front.watchedBy("silence", () -> new Forbids("secret", "secret")).and(back)))
        .verify();
  }

  private static Piece silent(Piece piece) {
    return piece.watchedBy("silence", () -> new Forbids("secret"));
  }

  private record Discreet() implements SharedModel<String> {
    @Override
    public void receive(String word, Context context) {}

    @Override
    public void offer(Actions actions) {}

    @Override
    public void crashed(int node, Crash crash) {}

    @Override
    public Optional<Object> abstractionOf(Object message) {
      return Optional.of(message).filter(word -> !word.equals("secret"));
    }
  }

  @Test
  void piecesThatBuildTheirCreatedMachinesDifferentlyAreNotTheSame() {
    assertHolds(check(shards(2)));
    assertBreaks(check(shards(1)), Violation.Kind.ASSERTION);

    assertRefused(Plan.named("plan").about(shards(1)).by(check(shards(2))), "with these factories");
    Plan.named("plan").about(shards(2)).by(check(shards(2))).verify();
  }

  private static Piece shards(int quorumOfChildren) {
    return Piece.real("shards")
        .bind(self -> new Shard(self.name().equals("founder") ? 2 : quorumOfChildren), A)
        .start(A.at(0, "founder"));
  }

  private record Shard(int quorum) implements Machine<String> {
    @Override
    public void start(Context context) {
      Require.that(quorum >= 2, "a write needs two replicas");
      if (context.self().name().equals("founder")) {
        context.create(A, "child");
      }
    }

    @Override
    public void receive(String word, Context context) {}
  }

  @Test
  void nobodyOutsideCanSendToAHiddenInterface() {
    Piece intruder = real("intruder", B.at(1), Map.of(START, says(C.at(0), "boo")));

    assertBreaks(check(real("private", C.at(0), Map.of()).hide(C).and(intruder)), COMPOSITION);
  }
}
