package dev.piecewise.cli.check;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.piecewise.checker.Result;
import dev.piecewise.checker.Suite;
import dev.piecewise.checker.cache.ClassPath;
import dev.piecewise.checker.plant.Overlay;
import dev.piecewise.cli.Piecewise;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Enumeration;
import java.util.List;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Edits a small project, and runs all its checks against the clock, each time in a new process. */
public class GateTest {
  /** No test waits for it, since all their searches are exhausted. */
  private static final String AGES = "5m";

  /** For an endless search. It includes the start of the gate, which took 12 s on crowded cores. */
  private static final String A_WHILE = "25s";

  private static final String ENDLESS = "Search.deep(Bounds.standard(), 1L << 50, 5)";

  @TempDir Path folder;

  private String source =
      """
      package shop.till;
      import dev.piecewise.checker.*;
      import dev.piecewise.machine.*;
      import java.util.*;
      public class Checks implements Suite {
        static final Interface<Object> FACE = Interface.of("till", Object.class);
        static class Till implements Machine<Object> {
          int sum;
          public void receive(Object message, Context context) {}
          public void start(Context context) {
            sum = context.choose(3);
          }
        }
        static Check of(String name) {
          return Check.named(name)
              .of(Piece.real("till").bind(_ -> new Till(), FACE).start(FACE.at(0)));
        }
        public List<Check> checks() { return List.of(of("a"), of("b")); }
      }
      """;

  /** Runs the command with only the suites of the first folder on the class path. */
  public static void main(String[] arguments) throws IOException {
    URL project = ClassPath.ofThisProcess().entries().getFirst().toUri().toURL();
    Thread.currentThread()
        .setContextClassLoader(
            new URLClassLoader(new URL[] {project}) {
              @Override
              public Enumeration<URL> getResources(String name) throws IOException {
                return name.endsWith(Suite.class.getName())
                    ? findResources(name)
                    : super.getResources(name);
              }
            });
    Piecewise.main(arguments);
  }

  private JsonNode check(String time, String... more) throws Exception {
    Path classes = folder.resolve("classes");
    Path services = Files.createDirectories(classes.resolve("META-INF/services"));
    Files.writeString(services.resolve(Suite.class.getName()), "shop.till.Checks");
    Path file = Files.writeString(folder.resolve("Checks.java"), source);
    String[] options = {"-g", "-proc:none", "-d", classes.toString(), file.toString()};
    assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, options)).isZero();
    var arguments = new ArrayList<>(List.of("check", "--json", "--threads", "2"));
    if (time != null) {
      arguments.addAll(List.of("--time", time));
    }
    arguments.addAll(List.of(more));
    Process process =
        new Overlay(classes)
            .java(GateTest.class, arguments)
            .directory(folder.toFile())
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    JsonNode report = new ObjectMapper().readTree(process.getInputStream().readAllBytes());
    process.waitFor();
    return report;
  }

  private static List<String> texts(JsonNode array) {
    return array.valueStream().map(JsonNode::asText).toList();
  }

  @Test
  void aCommentRunsNothingAndAnEditIsToldWhatOfItWasNeverReached() throws Exception {
    assertThat(check(AGES).findValuesAsText("result")).containsExactly("exhausted", "exhausted");

    source = source.replace("int sum;", "// In cents.\nint sum;");
    assertThat(check(AGES).findValuesAsText("result")).containsExactly("remembered", "remembered");

    source = source.replace("choose(3);", "choose(3);\nif (sum > 5) {\nsum = 0;\n}");
    JsonNode edited = check(AGES);
    assertThat(edited.findValuesAsText("result")).containsExactly("exhausted", "exhausted");
    assertThat(texts(edited.at("/edit/changed_lines")))
        .containsExactly("Checks.java:13", "Checks.java:14");
    assertThat(texts(edited.at("/edit/reached_by"))).containsExactly("a", "b");
    assertThat(texts(edited.at("/edit/lines_with_a_branch_never_taken")))
        .containsExactly("Checks.java:13");
    assertThat(texts(edited.at("/edit/lines_never_reached"))).containsExactly("Checks.java:14");

    JsonNode branches = check(AGES, "--branches", "shop.till").at("/branches/0");
    assertThat(branches.get("taken") + " of " + branches.get("of")).isEqualTo("1 of 2");
  }

  /** Adds a check with a machine of its own, which reaches a goal by one choice of three. */
  private void addFarCheck() {
    source =
        source
            .replace(
                "static Check of(",
                """
                static class Far implements Machine<Object> {
                  public void receive(Object message, Context context) {}
                  public void start(Context context) {
                    if (context.choose(3) == 2 & context.choose(3) == 2) context.mark("the moon");
                  }
                }
                static Check of(\
                """)
            .replace(
                "of(\"b\")",
                """
                of("b"), Check.named("far").reachesMark("the moon")
                    .of(Piece.real("far").bind(_ -> new Far(), FACE).start(FACE.at(0)))\
                """);
  }

  /** No search will reach that goal again, but a run that did so still does. */
  private void makeTheMoonRare() {
    source =
        source
            .replace("choose(3) == 2", "choose(1 << 30) == 2")
            .replace("named(\"far\")", "named(\"far\").search(" + ENDLESS + ")");
  }

  @Test
  void anEditThatOnlyPartialSamplesReachHasNotPassed() throws Exception {
    addFarCheck();
    assertThat(check(AGES).get("verdict").asText()).isEqualTo("pass");
    makeTheMoonRare();
    for (int run = 0; run < 2; run++) {
      JsonNode gate = check(A_WHILE);
      assertThat(texts(gate.at("/edit/reached_by"))).containsExactly("far");
      assertThat(gate.at("/checks/2/result").asText()).isEqualTo("sampled");
      assertThat(gate.get("verdict").asText()).isEqualTo("inconclusive");
    }
  }

  @Test
  void anEditThatPutsAGoalOutOfReachHasNotPassed() throws Exception {
    source =
        source
            .replace("choose(3);", "choose(3);\nif (sum == 2) context.mark(\"a refund\");")
            .replace("of(\"b\")", "of(\"b\"), of(\"far\").reachesMark(\"a refund\")");
    assertThat(check(AGES).get("verdict").asText()).isEqualTo("pass");

    source =
        source
            .replace("sum == 2", "sum == 3")
            .replace(
                "of(\"far\")", "of(\"far\").search(Search.deep(Bounds.standard(), 1L << 50, 5))");
    JsonNode gate = check(A_WHILE, "--overtime", "1s");
    assertThat(gate.get("verdict").asText()).isEqualTo("inconclusive");
    assertThat(gate.at("/checks/2/covered").asText()).contains("no run is known to reach a refund");
  }

  @Test
  void norHasItInAFreshCheckout() throws Exception {
    addFarCheck();
    assertThat(check(null).get("verdict").asText()).isEqualTo("pass");
    makeTheMoonRare();
    source = source.replace("== 2)", "== -1)");
    JsonNode gate = check(A_WHILE, "--overtime", "1s", "--verdicts", "fresh");
    assertThat(gate.get("verdict").asText()).isEqualTo("inconclusive");
    assertThat(gate.at("/checks/2/covered").asText()).contains("no run is known to reach the moon");
    assertThat(gate.get("advice").asText()).startsWith("Run ./piecewise check first");
  }

  @Test
  void aDamagedFullRunIsIgnored() throws Exception {
    Files.writeString(Files.createDirectories(fullRun().getParent()).resolve(fullRun()), "<<<");
    assertThat(check(AGES).findValuesAsText("result")).containsExactly("exhausted", "exhausted");
  }

  @Test
  void soIsAFolderInItsPlace() throws Exception {
    Files.createDirectories(fullRun());
    assertThat(check(AGES).get("verdict").asText()).isEqualTo("pass");
  }

  private Path fullRun() {
    return folder.resolve(".piecewise/verdicts/full-run.jar");
  }

  private List<String> resultsAfter(String old, String edited) throws Exception {
    assertThat(source).contains(old);
    String before = source;
    source = source.replace(old, edited);
    List<String> results = check(AGES).findValuesAsText("result");
    source = before;
    return results;
  }

  @Test
  void afterAFullRunOnlyTheChecksThatExecutedAnEditedMethodRun() throws Exception {
    addFarCheck();
    check(null);
    assertThat(check(AGES, "--seed", "7").findValuesAsText("result")).containsOnly("remembered");
    assertThat(resultsAfter("sum = context.choose(3)", "sum = context.choose(4)"))
        .containsExactly("exhausted", "exhausted", "remembered");
    assertThat(resultsAfter("== 2 &", "== 1 &"))
        .containsExactly("remembered", "remembered", "exhausted");
  }

  @Test
  void aNewOverrideCountsForTheChecksThatHadItsClass() throws Exception {
    addFarCheck();
    source =
        source
            .replace("class Till implements", "class Till extends Drawer implements")
            .replace("sum = context.choose(3);", "sum = 6 / coins();")
            .replace(
                "static Check of(",
                "static class Drawer { int coins() { return 1; } }\nstatic Check of(");
    check(null);
    assertThat(resultsAfter("int sum;", "int sum; int coins() { return 0; }"))
        .contains("violated")
        .endsWith("remembered");
  }

  /** Only the first check to use the constant runs its initializer. */
  @Test
  void whatAnInitializerCallsCountsForEveryCheck() throws Exception {
    source =
        source
            .replace("context.choose(3)", "context.choose(Rates.WAYS)")
            .replace(
                "static Check of(",
                "static class Rates { static final int WAYS = ways(); static int ways() { return 3;"
                    + " } }\n"
                    + "static Check of(");
    check(null);
    assertThat(resultsAfter("return 3;", "return 4;")).containsExactly("exhausted", "exhausted");
  }

  @Test
  void aCheckThatMayUseAnothersCacheIsNeverLeftOut() throws Exception {
    addFarCheck();
    source = source.replace("of(\"b\")", "of(\"b\").ignoringStatic(\"Checks\")");
    check(null);
    assertThat(resultsAfter("== 2 &", "== 1 &"))
        .containsExactly("remembered", "exhausted", "exhausted");
  }

  @Test
  void whatBuildsTheChecksCountsForAllOfThem() throws Exception {
    check(null);
    assertThat(resultsAfter("real(\"till\")", "real(\"box\")"))
        .containsExactly("exhausted", "exhausted");
  }

  @Test
  void anEditedMethodThatIsNoLongerExecutedHasNotPassed() throws Exception {
    source =
        source.replace(
            "choose(3);", "choose(3);\nif (sum == 2) refund(); }\nvoid refund() { sum = 0;");
    check(null);
    source = source.replace("sum == 2", "sum == 3").replace("sum = 0", "sum = 1");
    JsonNode gate = check(AGES);
    assertThat(gate.get("verdict").asText()).isEqualTo("inconclusive");
    assertThat(gate.get("advice").asText()).contains("Checks$Till.refund");
  }

  @Test
  void aGoalThatAnEditPutsOutOfReachIsMissedAfterAFullRunToo() throws Exception {
    addFarCheck();
    check(null);
    source = source.replace("== 2)", "== -1)");
    JsonNode gate = check(AGES);
    assertThat(gate.findValuesAsText("result"))
        .containsExactly("remembered", "remembered", "inconclusive");
    assertThat(gate.get("verdict").asText()).isEqualTo("inconclusive");
  }

  @Test
  void aFullRunTrustsNoPassOfTheGate() throws Exception {
    check(AGES);
    assertThat(check(null, "a").findValuesAsText("result")).containsExactly("exhausted");
    assertThat(check(null).findValuesAsText("result")).containsExactly("exhausted", "exhausted");
  }

  @Test
  void aPartialSampleIsNamedAndCountsForNoOtherRun() throws Exception {
    addFarCheck();
    assertThat(check(null).get("verdict").asText()).isEqualTo("pass");
    makeTheMoonRare();
    JsonNode gate = check(A_WHILE, "--all");
    assertThat(gate.get("verdict").asText()).isEqualTo("pass");
    assertThat(gate.findValuesAsText("partial")).containsExactly("false", "false", "true");
    assertThat(gate.at("/checks/2/covered").asText()).contains(Result.PARTIAL + "the moon");
    assertThat(check("1s", "far").get("verdict").asText()).isEqualTo("inconclusive");
  }

  @Test
  void aRememberedCheckRunsAgainIfItsKeptRunsAreGone() throws Exception {
    source =
        source
            .replace("choose(3);", "choose(3);\nif (sum == 2) context.mark(\"a refund\");")
            .replace("of(\"b\")", "of(\"b\").reachesMark(\"a refund\")");
    assertThat(check(null).findValuesAsText("result")).containsExactly("exhausted", "exhausted");
    Files.move(folder.resolve(".piecewise/verdicts/goals"), folder.resolve("elsewhere"));

    assertThat(check(null).findValuesAsText("result")).containsExactly("remembered", "exhausted");
    assertThat(check(null).findValuesAsText("result")).containsExactly("remembered", "remembered");
  }
}
