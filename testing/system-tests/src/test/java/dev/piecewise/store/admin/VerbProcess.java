package dev.piecewise.store.admin;

import dev.piecewise.cli.Piecewise;
import java.nio.file.Path;
import java.util.stream.Stream;

/** A verb in a JVM of its own. */
final class VerbProcess {
  private VerbProcess() {}

  static ProcessBuilder of(String... words) {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    var start =
        Stream.of(java, "-cp", System.getProperty("java.class.path"), Piecewise.class.getName());
    return new ProcessBuilder(Stream.concat(start, Stream.of(words)).toList());
  }
}
