package dev.piecewise.runner;

import dev.piecewise.runner.worker.Found;
import dev.piecewise.runner.worker.Lister;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Finds all that there is to run: JUnit's tests, the checks of the sources, the known issues. */
record Discovery(Path root, Sandbox sandbox, Path scratch) {
  private static final int PATIENCE_MINUTES = 5;

  private record Listing(MavenModule module, Process process, Path list, Path log) {}

  List<Case> all(List<MavenModule> modules, int atOnce) throws IOException, InterruptedException {
    var cases = new ArrayList<Case>();
    var listings = new ArrayDeque<Listing>();
    for (MavenModule module : modules) {
      if (listings.size() == atOnce) {
        cases.addAll(finish(listings.remove()));
      }
      listings.add(start(module));
    }
    for (Listing listing : listings) {
      cases.addAll(finish(listing));
    }
    for (String script : List.of("strict-build", "lint-scripts")) {
      cases.add(
          new Case.Script(
              "sources/" + script, List.of(root.resolve("testing/runner/" + script).toString())));
    }
    // They use fixed ports and packet filters, and leave processes behind.
    if (sandbox.isolates()) {
      cases.addAll(knownIssues());
    }
    return cases;
  }

  private Listing start(MavenModule module) throws IOException {
    Path list = Files.createTempFile(scratch, "list", "");
    Path log = Files.createTempFile(scratch, "log", "");
    List<String> options = List.of("-XX:TieredStopAtLevel=1", "-Djava.io.tmpdir=" + scratch);
    ProcessBuilder builder =
        sandbox.builder(
            module.java(options, Lister.class, module.testClasses(), list),
            List.of(),
            false,
            false);
    builder.environment().putAll(module.environment());
    builder.directory(module.folder().toFile()).redirectOutput(log.toFile());
    return new Listing(module, builder.start(), list, log);
  }

  private static List<Case> finish(Listing listing) throws IOException, InterruptedException {
    Process process = listing.process();
    if (!process.waitFor(PATIENCE_MINUTES, TimeUnit.MINUTES) || process.exitValue() != 0) {
      throw new IOException(
          "the tests of %s could not be listed:\n%s"
              .formatted(listing.module().name(), Files.readString(listing.log())));
    }
    List<Found> found = Files.readAllLines(listing.list()).stream().map(Found::parse).toList();
    requireEveryTestClass(listing.module(), found);
    return found.stream().<Case>map(test -> new Case.Test(listing.module(), test)).toList();
  }

  /** The sources are a second witness, so that no fault in the listing can drop a class. */
  private static void requireEveryTestClass(MavenModule module, List<Found> found)
      throws IOException {
    for (Path source : module.testSources()) {
      String name = MavenModule.classNameOf(source);
      if (found.stream().noneMatch(test -> test.owner().equals(name))
          && !Files.readString(source).contains("abstract class " + name)) {
        throw new IOException("JUnit finds no test in " + source + ".");
      }
    }
  }

  private List<Case> knownIssues() throws IOException {
    Path folder = root.resolve("testing/known-issues");
    var cases = new ArrayList<Case>();
    for (String line : Files.readAllLines(folder.resolve("cases.txt"))) {
      if (!line.isBlank() && !line.startsWith("#")) {
        List<String> words = List.of(line.strip().split("\\s+"));
        var command = new ArrayList<>(List.of("python3", "-B", "-u"));
        command.add(folder.resolve("scripts").resolve(words.get(2)).toString());
        command.addAll(words.subList(3, words.size()));
        String script = String.join(" ", words.subList(2, words.size())).replace(".py", "");
        cases.add(
            new Case.KnownIssue(
                "known-issues/" + words.getFirst() + "." + script,
                Integer.parseInt(words.get(1)),
                command));
      }
    }
    return cases;
  }
}
