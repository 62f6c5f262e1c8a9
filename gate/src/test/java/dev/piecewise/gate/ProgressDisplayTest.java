package dev.piecewise.gate;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class ProgressDisplayTest {
  private final ByteArrayOutputStream written = new ByteArrayOutputStream();
  private final PrintStream out = new PrintStream(written, true, UTF_8);
  private int second;

  /** Two checks report once a second, and the first ends after twelve. */
  private ProgressDisplay after25Seconds(boolean live) {
    var progressDisplay =
        new ProgressDisplay(out, live, 2, () -> Duration.ofSeconds(second).toNanos());
    while (second++ < 25) {
      progressDisplay.update("long", "long: " + second + " runs");
      if (second < 12) {
        progressDisplay.update("short", "short: " + second + " runs");
      } else if (second == 12) {
        progressDisplay.finish("short", () -> out.println("sampled short"));
      }
    }
    return progressDisplay;
  }

  /** The lines that a terminal would be left with. */
  private List<String> screen() {
    var lines = new ArrayList<String>();
    String text = written.toString(UTF_8).replaceAll("\033\\[\\?7[lh]", "");
    for (Matcher next = Pattern.compile("\033\\[(\\d+)A\033\\[J|(.*)\n").matcher(text);
        next.find(); ) {
      if (next.group(1) == null) {
        lines.add(next.group(2));
      } else {
        lines.subList(lines.size() - Integer.parseInt(next.group(1)), lines.size()).clear();
      }
    }
    return lines;
  }

  @Test
  void aTerminalShowsTheLatestBelowTheResultsAndKeepsOnlyThose() {
    ProgressDisplay progressDisplay = after25Seconds(true);
    assertThat(screen())
        .containsExactly(
            "sampled short", "1 of 2 checks done after 25 s, 1 running", "  long: 25 runs");
    progressDisplay.close();
    assertThat(screen()).containsExactly("sampled short");
  }

  @Test
  void aLogGetsPlainLinesEveryTenSeconds() {
    after25Seconds(false).close();
    assertThat(written.toString(UTF_8))
        .isEqualTo(
            """
            0 of 2 checks done after 10 s, 2 running
              long: 10 runs
              short: 9 runs
            sampled short
            1 of 2 checks done after 20 s, 1 running
              long: 20 runs
            """);
  }
}
