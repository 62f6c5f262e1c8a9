package dev.piecewise.audit.operator;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.List;
import java.util.Map;

/** Runs other programs. */
public final class Shell {
  private Shell() {}

  /** What it printed. If it fails, that is the exception's message. */
  public static String run(String... words) throws IOException {
    return run(List.of(words), Map.of());
  }

  static String run(List<String> words, Map<String, String> environment) throws IOException {
    var builder = new ProcessBuilder(words).redirectErrorStream(true);
    builder.environment().putAll(environment);
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    if (process.onExit().join().exitValue() != 0) {
      throw new IOException(output.strip());
    }
    return output;
  }
}
