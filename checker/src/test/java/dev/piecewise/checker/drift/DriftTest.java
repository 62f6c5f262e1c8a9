package dev.piecewise.checker.drift;

import static dev.piecewise.checker.traps.Toy.START;
import static dev.piecewise.checker.traps.Toy.says;
import static dev.piecewise.checker.traps.Toy.saysLater;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Faults;
import dev.piecewise.checker.Options;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.Replay;
import dev.piecewise.checker.Result;
import dev.piecewise.checker.Suite;
import dev.piecewise.checker.Verdict;
import dev.piecewise.checker.module.PrimitivePiece;
import dev.piecewise.checker.trace.TraceFile;
import dev.piecewise.checker.traps.Toy;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.Require;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A client asks a server, which asks a store. Only the store knows the answer: "yes". */
class DriftTest {
  private static final Ref<String> CLIENT = Toy.A.at(0);
  private static final Ref<String> SERVER = Toy.B.at(1);
  private static final Ref<String> STORE = Toy.C.at(2);
  private static final Options OPTIONS =
      Options.standard().threads(2).traces(Path.of("target", "traces"));

  private static final Toy.Reaction PANICS = (_, _) -> Require.that(false, "it copes");
  private static final Piece STORE_MODEL =
      Toy.model("store model", STORE, Map.of("look", saysLater(SERVER, "found")));
  private static final Piece SERVER_MODEL = serverModel(saysLater(CLIENT, "yes"));

  /** The real store answers only after a few timers, of which the trace shows nothing. */
  private static Piece store(int timers) {
    Toy.Reaction waits =
        (toy, context) -> {
          if (toy.heard.size() <= timers) {
            context.setTimer("look", Duration.ofSeconds(1));
          } else {
            context.send(SERVER, "found");
          }
        };
    return Toy.real("store", STORE, Map.of("look", waits));
  }

  private static Piece server() {
    return Toy.real(
            "server", SERVER, Map.of("ask", says(STORE, "look"), "found", says(CLIENT, "yes")))
        .and(STORE_MODEL)
        .hide(Toy.C);
  }

  private static Piece serverModel(Toy.Reaction toAQuestion) {
    return Toy.model("server model", SERVER, Map.of("ask", toAQuestion));
  }

  private static Piece client(String word, Toy.Reaction reaction) {
    return Toy.real("client", CLIENT, Map.of(START, says(SERVER, "ask"), word, reaction));
  }

  private static Check against(Piece model, Piece client) {
    return Check.named("client").of(client).within(model).faults(Faults.reordering());
  }

  /** The checks that discharge the models are all that says what they stand for. */
  private static List<Suite> suites(Check check, Piece store) {
    Piece model = check.environment().orElseThrow();
    return List.of(
        () ->
            List.of(
                check,
                Check.named("server").of(server()).refines(model),
                Check.named("store").of(store).refines(STORE_MODEL)));
  }

  private static DriftDiagnosis diagnose(Check check, List<Suite> suites, Duration time) {
    Result result = check.run(OPTIONS);
    assertThat(result.verdict()).isEqualTo(Verdict.VIOLATED);
    return new Drift(suites).diagnose(result, OPTIONS.time(time));
  }

  private static DriftDiagnosis diagnose(Check check) {
    return diagnose(check, suites(check, store(5)), Drift.USUAL_TIME);
  }

  private static DriftFinding neighbours(
      DriftDiagnosis driftDiagnosis, DriftFinding.Kind kind, String blames) {
    DriftFinding driftFinding = driftDiagnosis.neighbours().orElseThrow();
    assertThat(driftFinding.kind()).as(driftDiagnosis.report()).isEqualTo(kind);
    assertThat(driftDiagnosis.blames()).isEqualTo(blames);
    return driftFinding;
  }

  /** The server model is named at once, but blamed only if it is what has changed. */
  private static DriftFinding suspected(DriftDiagnosis driftDiagnosis) {
    neighbours(driftDiagnosis, DriftFinding.Kind.TOO_LOOSE, "client");
    assertThat(driftDiagnosis.report())
        .contains("not known whether the fault is with the server model");
    neighbours(
        driftDiagnosis.withChanged(Set.of("store model")), DriftFinding.Kind.TOO_LOOSE, "client");
    DriftDiagnosis borneOut = driftDiagnosis.withChanged(Set.of("server model"));
    assertThat(borneOut.report()).doesNotContain("not known");
    return neighbours(borneOut, DriftFinding.Kind.TOO_LOOSE, "server model");
  }

  @Test
  void aRealBugIsConfirmedThroughEveryLayerWithATraceThatReplays() {
    Check check = against(SERVER_MODEL, client("yes", PANICS));
    DriftFinding driftFinding = neighbours(diagnose(check), DriftFinding.Kind.CONFIRMED, "client");
    assertThat(driftFinding.text()).contains("confirmed on real code", "real server", "real store");

    Path file = driftFinding.trace().orElseThrow();
    Check real = Drift.find(TraceFile.read(file).check(), suites(check, store(5))).orElseThrow();
    assertThat(real.surrounding(real.subject()).composition().parts())
        .noneMatch(PrimitivePiece::model);
    assertThat(real.replay(file).outcome()).isEqualTo(Replay.Outcome.RECURRED);
  }

  @Test
  void aModelThatAllowsTooMuchIsNamedWithItsFirstImpossibleStep() {
    Check check = against(serverModel(saysLater(CLIENT, "yes", "no")), client("no", PANICS));
    assertThat(suspected(diagnose(check)).text())
        .contains("could not follow", "send \"no\"", "no proof")
        .doesNotContain("send \"yes\"");
  }

  @Test
  void aModelThatPromisesTooLittleProgressIsNamed() {
    Toy.Reaction maybe =
        (_, context) -> {
          if (context.chooseBoolean()) {
            context.send(CLIENT, "yes");
          }
        };
    Check check =
        against(serverModel(maybe), client("yes", (_, _) -> {}))
            .finishes("it hears", view -> view.at(CLIENT, Toy.class).heard.contains("yes"));
    suspected(diagnose(check));
  }

  @Test
  void aModelBeneathTheChecksOwnIsNeverBlamed() {
    Check check = against(SERVER_MODEL, client("yes", PANICS));
    Piece mute = Toy.real("store", STORE, Map.of());
    DriftDiagnosis driftDiagnosis = diagnose(check, suites(check, mute), Drift.USUAL_TIME);
    assertThat(neighbours(driftDiagnosis, DriftFinding.Kind.CONFIRMED, "client").text())
        .contains("The store model still stands in");
  }

  @Test
  void aRuleOfTheModelsOwnStaysTheSendersFault() {
    Piece model = serverModel((_, _) -> Require.ofSender(false, "nobody asks"));
    neighbours(
        diagnose(against(model, client("no", PANICS))), DriftFinding.Kind.FOLLOWED, "client");
  }

  @Test
  void withoutTimeNoModelIsBlamed() {
    Check check = against(serverModel(saysLater(CLIENT, "no")), client("no", PANICS));
    neighbours(
        diagnose(check, suites(check, store(5)), Duration.ZERO),
        DriftFinding.Kind.UNDECIDED,
        "client");
  }

  @Test
  void theShortestVisibleTraceIsNotTheOneWithTheFewestSteps() {
    Toy.Reaction broods =
        (toy, context) -> {
          if (toy.heard.size() < 10) {
            context.soon("brood");
          } else {
            context.send(CLIENT, "unasked");
          }
        };
    Piece server =
        Toy.real(
            "server",
            SERVER,
            Map.of(
                START,
                broods,
                "brood",
                broods,
                "ask",
                says(CLIENT, "yes"),
                "thanks",
                says(CLIENT, "welcome")));
    Piece client =
        Toy.model(
            "client", CLIENT, Map.of(START, says(SERVER, "ask"), "yes", says(SERVER, "thanks")));
    Check check = against(client, server).refines(SERVER_MODEL);

    Result result = check.run(OPTIONS);
    assertThat(result.violation().orElseThrow().detail()).contains("welcome");
    DriftFinding driftFinding =
        new Drift(List.of()).diagnose(result, OPTIONS).ownModel().orElseThrow();
    assertThat(driftFinding.text())
        .contains("the shortest visible trace", "1. send \"unasked\"", "too strict")
        .doesNotContain(" 2. ");
    assertThat(check.replay(driftFinding.trace().orElseThrow()).outcome())
        .isEqualTo(Replay.Outcome.RECURRED);
  }

  @Test
  void slackIsWhatOnlyTheModelDoes() {
    Check check =
        Check.named("server")
            .of(server())
            .refines(serverModel(saysLater(CLIENT, "yes", "no")))
            .within(Toy.model("client", CLIENT, Map.of(START, says(SERVER, "ask"))));
    // A report is bounded by time. One that a busy machine has starved of runs is given more.
    OverApproximation overApproximation;
    int seconds = 3;
    do {
      overApproximation =
          OverApproximation.of(List.of(check), OPTIONS.time(Duration.ofSeconds(seconds)))
              .getFirst();
      seconds *= 2;
    } while ((overApproximation.behaviours() < 2 || overApproximation.realRuns() < 100)
        && seconds < 200);
    assertThat(overApproximation.unseen()).singleElement().asString().startsWith("sends \"no\"");
  }

  @Test
  void anotherBrokenPromiseConfirmsNothing() {
    Check check = against(SERVER_MODEL, client("yes", PANICS));
    Piece broken =
        Toy.real("server", SERVER, Map.of("ask", (_, _) -> Require.that(false, "it is up")));
    Suite suite = () -> List.of(check, Check.named("server").of(broken).refines(SERVER_MODEL));
    DriftDiagnosis driftDiagnosis = diagnose(check, List.of(suite), Drift.USUAL_TIME);
    assertThat(neighbours(driftDiagnosis, DriftFinding.Kind.UNDECIDED, "client").text())
        .contains("another promise", "it is up");
  }

  @Test
  void norIsADriverThatWasTheFirstToNotice() {
    var noticed = new DriftDiagnosis("any client", Optional.empty(), Optional.empty());
    assertThat(noticed.sparing(Set.of("any client"), List.of("server")).blames())
        .isEqualTo("server");
    assertThat(noticed.sparing(Set.of("store model"), List.of("server")).blames())
        .isEqualTo("any client");
  }

  @Test
  void aModelIsNotBlamedIfOnlyRealCodeHasChanged() {
    var loose = new DriftFinding(DriftFinding.Kind.TOO_LOOSE, "", "server model", Optional.empty());
    var driftDiagnosis = new DriftDiagnosis("server model", Optional.empty(), Optional.of(loose));
    neighbours(
        driftDiagnosis.withUnchanged(Set.of("server model"), "client"),
        DriftFinding.Kind.UNDECIDED,
        "client");
    neighbours(
        driftDiagnosis.withUnchanged(Set.of("store model"), "client"),
        DriftFinding.Kind.TOO_LOOSE,
        "server model");
  }
}
