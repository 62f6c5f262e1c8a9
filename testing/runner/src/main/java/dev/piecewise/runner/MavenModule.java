package dev.piecewise.runner;

import dev.piecewise.runner.worker.Worker;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.platform.launcher.Launcher;

/** A built module, and how to start a JVM that sees what its tests see under Maven. */
record MavenModule(Path root, String name) {
  /** Those of the default build that have tests. */
  static List<MavenModule> allIn(Path root) throws IOException {
    String pom = Files.readString(root.resolve("pom.xml"));
    return Pattern.compile("<module>(.*)</module>")
        .matcher(pom.substring(0, pom.indexOf("</modules>")))
        .results()
        .map(match -> new MavenModule(root, match.group(1)))
        .filter(module -> Files.isDirectory(module.folder().resolve("src/test/java")))
        .toList();
  }

  Path folder() {
    return root.resolve(name);
  }

  /** Its source files whose names end in {@code Test.java}. */
  List<Path> testSources() throws IOException {
    try (Stream<Path> files = Files.walk(folder().resolve("src/test/java"))) {
      return files.filter(file -> file.toString().endsWith("Test.java")).toList();
    }
  }

  static String classNameOf(Path source) {
    return source.getFileName().toString().replace(".java", "");
  }

  Path testClasses() {
    return folder().resolve("target/test-classes");
  }

  /** A search sizes its memory by the heap, so the limit is the same on every machine. */
  List<String> java(List<String> options, Class<?> main, Object... arguments) {
    var command = new ArrayList<String>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-ea", "-Xmx8g", "-Xms256m", "-XX:+UseParallelGC"));
    command.add("-XX:+EnableDynamicAgentLoading");
    command.add("--enable-native-access=ALL-UNNAMED");
    command.add("--sun-misc-unsafe-memory-access=allow");
    command.add("-Dpiecewise.root=" + root);
    command.add("-DlocalRepository=" + mavenRepository());
    command.addAll(options);
    command.add(main.getName());
    for (Object argument : arguments) {
      command.add(argument.toString());
    }
    return command;
  }

  Map<String, String> environment() {
    Path secret = testClasses().resolve("secret-for-tests");
    return Files.exists(secret)
        ? Map.of("CLASSPATH", classPath(), "PIECEWISE_SECRET_FILE", secret.toString())
        : Map.of("CLASSPATH", classPath());
  }

  private String classPath() {
    try {
      return String.join(
          File.pathSeparator,
          testClasses().toString(),
          folder().resolve("target/classes").toString(),
          Files.readString(folder().resolve("target/test.classpath")).strip(),
          placeOf(Launcher.class).toString(),
          placeOf(Worker.class).toString());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static Path mavenRepository() {
    return placeOf(Launcher.class).resolve("../../../../../..").normalize();
  }

  private static Path placeOf(Class<?> type) {
    try {
      return Path.of(type.getProtectionDomain().getCodeSource().getLocation().toURI());
    } catch (URISyntaxException failure) {
      throw new IllegalStateException(failure);
    }
  }
}
