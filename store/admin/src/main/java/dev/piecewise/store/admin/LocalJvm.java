package dev.piecewise.store.admin;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What the processes of a local cluster have in common.
 *
 * @param verb {@code node} or {@code witness}
 */
record LocalJvm(String verb, ClusterFolder folder, Path data, Path log, Path pidFile) {
  private static final Path SETSID = Path.of("/usr/bin/setsid");

  /** The process, if it runs. Ids are reused, so it must also be working on this data folder. */
  Optional<ProcessHandle> find() {
    try {
      return ProcessHandle.of(Long.parseLong(Files.readString(pidFile).strip()))
          .filter(process -> runs(process, verb, data));
    } catch (IOException | NumberFormatException _) {
      return Optional.empty();
    }
  }

  /** Whether the process runs that verb, with one of these paths among its arguments. */
  static boolean runs(ProcessHandle process, String verb, Path... paths) {
    List<String> arguments = argumentsOf(process);
    return arguments.contains(verb)
        // An earlier release, which `down` must stop before an upgrade, has another main class.
        && arguments.stream().anyMatch(argument -> argument.startsWith("dev.piecewise."))
        && Stream.of(paths).map(Path::toString).anyMatch(arguments::contains);
  }

  static List<String> argumentsOf(ProcessHandle process) {
    return process.info().arguments().map(List::of).orElse(List.of());
  }

  /** A dying process holds its folder's lock for a moment after its arguments have gone. */
  boolean isFolderInUse() {
    return isLocked(data.resolve("lock"));
  }

  /** Two threads of one process must not try one lock at once. */
  private static synchronized boolean isLocked(Path lock) {
    try (var file = FileChannel.open(lock, StandardOpenOption.READ)) {
      return file.tryLock(0, Long.MAX_VALUE, true) == null;
    } catch (IOException _) {
      // No process can hold a folder whose lock is missing, or on a disk that is gone.
      return false;
    }
  }

  /** The JVM options in the resource that is named after a verb. */
  static List<String> optionsOf(String verb) throws IOException {
    try (InputStream file = LocalJvm.class.getResourceAsStream("/" + verb + ".options")) {
      return new String(file.readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .filter(line -> line.startsWith("-"))
          .toList();
    }
  }

  /** Takes the JVM's options and the verb's arguments, beyond those that every process has. */
  ProcessBuilder builder(List<String> options, List<String> arguments, LocalCluster.Tenure tenure)
      throws IOException {
    var command = new ArrayList<String>();
    if (Files.isExecutable(SETSID)) {
      // In a session of its own, it is spared the Ctrl-C and the hang-up of this terminal.
      command.add(SETSID.toString());
    }
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(optionsOf(verb));
    command.add("-Djava.library.path=" + System.getProperty("java.library.path"));
    command.addAll(options);
    command.addAll(List.of(NodeMain.class.getName(), verb));
    command.addAll(arguments);
    command.addAll(List.of("--data", data.toString()));
    command.addAll(List.of("--secret-file", folder.secretFile().path().toString()));
    if (tenure == LocalCluster.Tenure.WHILE_THIS_PROCESS_LIVES) {
      // Its input is a pipe from this process, which closes however that ends.
      command.add("--until-end-of-input");
    }
    Folders.openPrivate(log).close();
    var builder =
        new ProcessBuilder(command)
            .directory(folder.path().toFile())
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(log.toFile()));
    // Not an argument: only the first 4 KiB of those can be read back.
    builder.environment().put("CLASSPATH", classPath());
    return builder;
  }

  Process start(ProcessBuilder builder) throws IOException {
    Process process = builder.start();
    Files.writeString(pidFile, process.pid() + "\n");
    return process;
  }

  /** Without the launcher, as in an IDE, a child gets this process's class path. */
  static String classPath() {
    String path =
        System.getenv()
            .getOrDefault(NodeMain.CLASS_PATH_VARIABLE, System.getProperty("java.class.path"));
    return Arrays.stream(path.split(File.pathSeparator))
        .map(entry -> Path.of(entry).toAbsolutePath().toString())
        .collect(Collectors.joining(File.pathSeparator));
  }

  /** What a process that would not start said last, without the launcher's prefix. */
  String lastWords() throws IOException {
    List<String> lines = Files.readAllLines(log);
    return lines.isEmpty() ? "it said nothing." : lines.getLast().replaceFirst("^piecewise: ", "");
  }
}
