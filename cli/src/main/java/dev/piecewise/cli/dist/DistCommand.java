package dev.piecewise.cli.dist;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piecewise.runtime.disk.DurableFiles;
import dev.piecewise.store.admin.Exit;
import dev.piecewise.store.identity.version.Release;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "dist",
    description = {
      "Builds piecewise-VERSION.tar.gz, which needs only a Java runtime.",
      "It has bin/piecewise with the node, the witness and the operator's subcommands, systemd"
          + " units, the documents, and the list of libraries and their licences."
    })
public final class DistCommand implements Callable<Integer> {
  private static final String NAME = "piecewise-" + Release.NAME;

  /** What the archive has, and where that is in a built tree. */
  private static final List<Map.Entry<String, String>> CONTENTS =
      List.of(
          Map.entry("", "store/admin/src/dist"),
          Map.entry("lib", "store/admin/target/node"),
          Map.entry("lib/native", "store/admin/target/native"),
          Map.entry("lib/node.options", "store/admin/src/main/resources/node.options"),
          Map.entry("lib/witness.options", "store/admin/src/main/resources/witness.options"),
          Map.entry("docs", "docs"),
          Map.entry("README.md", "README.md"),
          Map.entry("CHANGELOG.md", "CHANGELOG.md"));

  @Spec private CommandSpec spec;

  @Option(
      names = "--to",
      paramLabel = "FOLDER",
      required = true,
      description = "Where the archive goes. It replaces one of the same version.")
  private Path to;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path root = Path.of(System.getProperty("piecewise.root", ".")).toAbsolutePath();
    Path staging;
    try {
      staging = Files.createTempDirectory(Files.createDirectories(to), ".dist-");
    } catch (IOException failure) {
      throw new Exit(Exit.BAD_INPUT, "cannot write there: " + DurableFiles.explain(failure) + ".");
    }
    try {
      for (var entry : CONTENTS) {
        link(staging.resolve(NAME).resolve(entry.getKey()), root.resolve(entry.getValue()));
      }
      Files.writeString(
          staging.resolve(NAME).resolve("DEPENDENCIES.md"),
          Dependencies.asMarkdown(root.resolve("store/admin/target/dependencies.txt")));
      ArchivePages.dropDeadLinks(staging.resolve(NAME));
      Path archive = pack(staging);
      Path target = to.resolve(archive.getFileName());
      Files.move(archive, target, StandardCopyOption.ATOMIC_MOVE);
      spec.commandLine().getOut().println(target);
      return Exit.HELD;
    } finally {
      DurableFiles.erase(staging);
    }
  }

  private static void link(Path place, Path source) throws IOException {
    try (Stream<Path> files = Files.walk(source)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        Path link = place.resolve(source.relativize(file));
        Files.createDirectories(link.getParent());
        Files.createSymbolicLink(link, file);
      }
    }
  }

  /** Whoever builds it, and with whatever umask, every user may read it and none but root write. */
  private static Path pack(Path staging) throws IOException, InterruptedException {
    String command =
        "tar --create --gzip --dereference --sort=name --owner=0 --group=0 --mode=u+w,go=rX --file %1$s.tar.gz %1$s"
            .formatted(NAME);
    Process tar =
        new ProcessBuilder(command.split(" ", -1))
            .directory(staging.toFile())
            .redirectErrorStream(true)
            .start();
    String complaint = new String(tar.getInputStream().readAllBytes(), UTF_8);
    if (tar.waitFor() != 0) {
      throw new Exit(Exit.FAILED, "tar failed: " + complaint.strip());
    }
    return staging.resolve(NAME + ".tar.gz");
  }
}
