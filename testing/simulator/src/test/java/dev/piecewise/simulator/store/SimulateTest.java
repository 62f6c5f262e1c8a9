package dev.piecewise.simulator.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SimulateTest {
  private static final String WITH_FAULTS =
      "--faults --fault-gap 400ms --longest-fault 3s --time 8s --rate 50 --drift 0.01";

  private static String run(int exitCode, String arguments) {
    var text = new StringWriter();
    var out = new PrintWriter(text, true);
    int ended = Simulate.commandLine().setOut(out).setErr(out).execute(arguments.split(" "));
    assertThat(ended).as(text.toString()).isEqualTo(exitCode);
    return text.toString();
  }

  @Test
  void thePromisesHoldUnderFaultsOfEveryKind() {
    List<String> lines =
        run(0, WITH_FAULTS + " --seeds 4").lines().filter(it -> it.contains("passed")).toList();
    assertThat(lines).hasSize(4).allMatch(it -> it.matches("seed . passed, with [1-9].*"));
    assertThat(lines.stream().map(it -> it.replaceAll(".* Run", ""))).doesNotHaveDuplicates();
  }

  /** That has other identity hashes, and another order of {@code Set.of}. */
  @Test
  void aRunRepeatsExactlyInAnotherJvmAndUnderATrace() throws Exception {
    String java = ProcessHandle.current().info().command().orElseThrow();
    String classPath = System.getProperty("java.class.path");
    var command = new ArrayList<>(List.of(java, "-cp", classPath, Simulate.class.getName()));
    command.addAll(List.of(WITH_FAULTS.split(" ")));
    Process other = new ProcessBuilder(command).redirectErrorStream(true).start();
    String traced = run(0, WITH_FAULTS + " --trace 13s");
    String there = new String(other.getInputStream().readAllBytes(), UTF_8);

    assertThat(other.waitFor()).as(there).isZero();
    assertThat(traced.lines().findFirst().orElseThrow()).startsWith("13.");
    assertThat(traced.lines().filter(it -> it.startsWith("seed ")))
        .containsExactlyElementsOf(there.lines().toList());
  }

  private static double medianMillis(String more) {
    String load = "--nodes 24 --shards 8 --rate 1500 --accounts 100000 --ramp 400ms --time 400ms";
    Matcher median = Pattern.compile("p50 ([0-9.]+)").matcher(run(0, load + more));
    assertThat(median.find()).isTrue();
    return Double.parseDouble(median.group(1));
  }

  @Test
  void itRanksSlowLeadersAndLongLinksBelowTheUsualOnes() {
    double usual = medianMillis("");
    assertThat(medianMillis(" --slow 0,1,2,3,4,5,6,7")).isGreaterThan(1.2 * usual);
    assertThat(medianMillis(" --link 3000")).isGreaterThan(usual + 5);
  }

  @ParameterizedTest
  @CsvSource({
    "--faults flood, no fault called flood",
    "--nodes 2, 3 nodes",
    "--slow 5, a node that there is not",
    "--faults --resend 0, must resend",
    "--time 0s, above zero"
  })
  void badOptionsAreNamed(String arguments, String cause) {
    assertThat(run(2, arguments)).contains(cause);
  }
}
