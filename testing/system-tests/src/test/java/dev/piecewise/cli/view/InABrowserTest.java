package dev.piecewise.cli.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.checker.Options;
import dev.piecewise.checker.Suite;
import dev.piecewise.cli.Verb;
import dev.piecewise.examples.tickets.TicketChecks;
import dev.piecewise.store.admin.Exit;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebElement;

/** Both pages, in a real browser. */
class InABrowserTest {
  @TempDir Path folder;

  private Path traceOf(Suite suite, String check) {
    Options options = Options.standard().threads(1).traces(folder).suite(suite.getClass());
    return suite.find(check).orElseThrow().run(options).trace().orElseThrow();
  }

  private Path view(Path trace) {
    Path page = folder.resolve("trace.html");
    assertThat(Verb.run("view", trace, "--out", page).succeeds().out()).contains(page.toString());
    return page;
  }

  private Path report(int exitCode, String... names) {
    Path page = folder.resolve("plan.html");
    Object[] scratch = {"--traces", folder, "--verdicts", folder, "--threads", 2, "--no-diagnosis"};
    assertThat(Verb.run("check", names, "--page", page, scratch).exitCode()).isEqualTo(exitCode);
    return page;
  }

  @Test
  void keysStepThroughACrashAndShowWhatChanged() {
    try (var browser = new Browser()) {
      browser.open(view(traceOf(new HastyScribe(), "hasty-scribe")));
      assertThat(browser.text("h1")).contains("what was kept is on the disk");
      assertThat(browser.text("#step h2")).isEqualTo("Step 4 of 4");
      assertThat(browser.all(".arrow.DELIVERED")).hasSize(2);
      assertThat(browser.all(".marks.CRASH .cross")).hasSize(1);

      browser.press(Keys.HOME, Keys.ARROW_DOWN, Keys.ARROW_DOWN);
      assertThat(browser.text("#step")).contains("deliver Note", HastyScribe.TEXT, "send Kept");
      assertThat(browser.all("[data-name='scribe@0'] > table ins"))
          .map(WebElement::getText)
          .contains("1", '"' + HastyScribe.TEXT + '"');
      assertThat(browser.text("[data-name='author@1']")).doesNotContain("assured");
      browser.click("[data-name='author@1'] summary");
      assertThat(browser.text("[data-name='author@1']")).contains("assured false");

      browser.press("n");
      assertThat(browser.text("#step")).contains("crash node 0");
      assertThat(browser.all("[data-name='scribe@0'] > table del"))
          .map(WebElement::getText)
          .contains("1", '"' + HastyScribe.TEXT + '"');

      browser.press("p", "s");
      assertThat(browser.text("#step")).contains("Step 1 of 4", "start author@1");
    }
  }

  @Test
  void aRefinementFailureShowsCreationsAndTheModelsSide() {
    try (var browser = new Browser()) {
      browser.open(view(traceOf(new TicketChecks(), "examples.tickets.strict-model")));
      assertThat(browser.all(".arrow.CREATED")).as("a counter, two clerks, two runners").hasSize(5);
      assertThat(browser.text("#model .bad")).contains("no whole step for: send Ticket(number=2)");
      assertThat(browser.text("#model .effect")).contains("send Ticket(number=1)");
      browser.click("#model [data-name='reception@0'] summary");
      assertThat(browser.text("#model [data-name='reception@0']")).contains("unused [1, 2, 3");

      // The clerk's previous step took the draw, as the model's clerk did.
      browser.press("p");
      assertThat(browser.text("#model .effect")).startsWith("take Draw");
      assertThat(browser.text("#model .machine > table")).isEqualTo("asked false true");
      browser.press(Keys.ARROW_DOWN);
      assertThat(browser.text("#model")).contains("hidden from the model");
    }
  }

  @Test
  void aTraceThatTheCodeHasLeftSaysSo() {
    Path fixed =
        Path.of(
            System.getProperty("piecewise.root"),
            "store/coordinator/traces/shared-attempt-name.trace");
    try (var browser = new Browser()) {
      browser.open(view(fixed));
      assertThat(browser.text("header")).contains("does not recur", "leaves the trace at step");
      assertThat(browser.all(".violating")).isEmpty();
    }
  }

  @Test
  void aDamagedTraceIsRefused() throws IOException {
    Path trace = traceOf(new HastyScribe(), "hasty-scribe");
    Files.writeString(trace, Files.readString(trace).replace("Kept", "Lost"));
    Verb.run("view", trace).isRefused("checksum");
  }

  @Test
  void aPlansReportDrawsWhoReliesOnWhat() {
    try (var browser = new Browser()) {
      browser.open(report(Exit.HELD, "examples.tickets"));
      assertThat(browser.text("h1")).isEqualTo("pass 3 of 3 checks held");
      assertThat(browser.all(".edge"))
          .map(
              edge ->
                  String.join(
                      " ",
                      edge.getDomAttribute("data-from"),
                      edge.getDomAttribute("class"),
                      edge.getDomAttribute("data-to")))
          .containsExactlyInAnyOrder(
              "office edge refines office model",
              "office edge relies customer model",
              "customers edge refines customer model",
              "customers edge relies office model");
      assertThat(browser.text("tr[data-name='examples.tickets.office']"))
          .contains("exhausted", "states", "no crashes");
      assertThat(browser.text("#office .coverage")).containsPattern("\\d+ of \\d+ messages taken");

      browser.open(report(Exit.FAILED, "examples.tickets.hasty-clerks"));
      assertThat(browser.all(".box.violated[data-name='office']")).hasSize(1);
      assertThat(browser.text("#office")).contains("no ticket is issued twice", "piecewise view");
    }
  }
}
