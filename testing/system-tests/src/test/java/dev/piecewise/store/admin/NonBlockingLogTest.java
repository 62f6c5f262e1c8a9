package dev.piecewise.store.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class NonBlockingLogTest {
  @Test
  void aBlockedOutputHoldsNobodyUpAndLosesOnlyWhatItReports() {
    var unblocked = new CompletableFuture<Boolean>();
    var written = new ByteArrayOutputStream();
    var blocked =
        new OutputStream() {
          @Override
          public void write(int oneByte) {
            unblocked.join();
            written.write(oneByte);
          }
        };
    int lines = 3 * NonBlockingLog.MOST_WAITING;
    try (var log = new NonBlockingLog(new PrintStream(blocked, false, StandardCharsets.UTF_8))) {
      for (int line = 0; line < lines; line++) {
        log.println("line " + line);
        log.flush();
      }
      unblocked.complete(true);
    }

    String text = written.toString(StandardCharsets.UTF_8);
    List<String> kept = text.lines().filter(line -> line.startsWith("line ")).toList();
    assertThat(kept)
        .hasSizeBetween(NonBlockingLog.MOST_WAITING, NonBlockingLog.MOST_WAITING + 1)
        .startsWith("line 0", "line 1");
    assertThat(text).contains("could not be written: " + (lines - kept.size()) + ".");
  }
}
