package dev.piecewise.ignite;

import dev.piecewise.store.admin.Exit;
import dev.piecewise.store.admin.Folders;
import dev.piecewise.store.frontend.monitor.ResourceUsage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;

/** The processes of one run, and their folder. Ctrl-C leaves neither behind. */
final class Members implements AutoCloseable {
  private static final Duration TIME_TO_START = Duration.ofMinutes(10);

  private static final List<String> JAVA_OPTIONS =
      List.of(
          "-Xms4g",
          "-Xmx4g",
          "-XX:+AlwaysPreTouch",
          "-XX:+UseTransparentHugePages",
          "-XX:+DisableExplicitGC",
          "-XX:+PerfDisableSharedMem",
          "--sun-misc-unsafe-memory-access=allow",
          "-Djava.net.preferIPv4Stack=true",
          "-DIGNITE_UPDATE_NOTIFIER=false",
          "-DIGNITE_NO_ASCII=true");

  /** The parts of the JDK that Ignite reaches into. */
  private static final List<String> OPENED =
      List.of(
          "java.base/jdk.internal.access",
          "java.base/jdk.internal.misc",
          "java.base/sun.nio.ch",
          "java.base/java.io",
          "java.base/java.nio",
          "java.base/java.net",
          "java.base/java.util",
          "java.base/java.util.concurrent",
          "java.base/java.util.concurrent.locks",
          "java.base/java.util.concurrent.atomic",
          "java.base/java.lang",
          "java.base/java.lang.invoke",
          "java.base/java.time",
          "java.management/com.sun.jmx.mbeanserver",
          "jdk.management/com.sun.management.internal");

  private final Path folder;
  private final List<Process> processes = new CopyOnWriteArrayList<>();

  Members(Path parent) throws IOException {
    folder = Files.createTempDirectory(Files.createDirectories(parent), "ignite-").toAbsolutePath();
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  static Path readyFile(Path folder, int process) {
    return folder.resolve(process + ".ready");
  }

  static Path primedFile(Path folder, int process) {
    return folder.resolve(process + ".primed");
  }

  /** What all the doors together managed in closed loop, which is a quick guide for tuning. */
  long primedPerSecond() throws IOException {
    long total = 0;
    for (int process = 0; process < processes.size(); process++) {
      Path file = primedFile(folder, process);
      total += Files.exists(file) ? Long.parseLong(Files.readString(file)) : 0;
    }
    return total;
  }

  void start(Settings settings, List<String> arguments) throws IOException, InterruptedException {
    for (int count : new int[] {settings.nodes, settings.processes()}) {
      while (processes.size() < count) {
        processes.add(spawn(processes.size(), settings, arguments));
      }
      for (int process = 0; process < count; process++) {
        awaitReady(process);
      }
    }
  }

  private Process spawn(int process, Settings settings, List<String> arguments) throws IOException {
    var command = new ArrayList<String>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(JAVA_OPTIONS);
    OPENED.forEach(part -> command.add("--add-opens=" + part + "=ALL-UNNAMED"));
    command.addAll(settings.javaOptions);
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), Member.class.getName()));
    command.addAll(List.of(Integer.toString(process), folder.toString()));
    command.addAll(arguments);
    return new ProcessBuilder(command)
        .redirectErrorStream(true)
        .redirectOutput(log(process).toFile())
        .start();
  }

  private void awaitReady(int process) throws IOException, InterruptedException {
    Instant deadline = Instant.now().plus(TIME_TO_START);
    while (!Files.exists(readyFile(folder, process))) {
      if (!processes.get(process).isAlive() || Instant.now().isAfter(deadline)) {
        throw new Exit(Exit.FAILED, "process " + process + " did not start.");
      }
      Thread.sleep(100);
    }
  }

  List<ResourceUsage> usage() {
    return processes.stream().map(process -> ResourceUsage.of(process.toHandle())).toList();
  }

  private Path log(int process) {
    return folder.resolve(process + ".log");
  }

  @Override
  public synchronized void close() {
    var dead =
        IntStream.range(0, processes.size())
            .filter(at -> !processes.get(at).isAlive())
            .boxed()
            .toList();
    processes.forEach(process -> process.destroyForcibly().onExit().join());
    processes.clear();
    try {
      for (int process : dead) {
        System.err.print(Files.readString(log(process)));
      }
      Folders.erase(folder);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
