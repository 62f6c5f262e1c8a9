package dev.piecewise.cli.conform;

import dev.piecewise.runtime.codec.Json;
import dev.piecewise.store.admin.ClusterFolder;
import dev.piecewise.store.admin.Exit;
import dev.piecewise.store.admin.Folders;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "conform",
    sortOptions = false,
    description = {
      "Checks what a cluster recorded against the plan's log, shard and placement models.",
      "Start the cluster with --record. It may be running or stopped. Exits with 1 if a model"
          + " cannot explain the recording, and with 3 if some of it could not be judged."
    })
public final class ConformCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(paramLabel = "FOLDER", description = "Each node's recording, instead of --dir.")
  private List<Path> folders = new ArrayList<>();

  @Option(
      names = "--dir",
      paramLabel = "D",
      description = "A local cluster's folder; .piecewise/cluster if none is named.")
  private Path dir;

  @Option(names = "--threads", paramLabel = "N", description = "Default: one for each processor.")
  private int threads = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--out",
      paramLabel = "D",
      description = "For excerpts, and for the models' scratch files. Default: .piecewise/conform.")
  private Path out = Folders.home().resolve("conform");

  @Option(names = "--json", description = "Prints one JSON document.")
  private boolean json;

  @Override
  public Integer call() throws IOException {
    if (threads < 1 || (dir != null && !folders.isEmpty())) {
      throw new Exit(Exit.BAD_INPUT, "give --dir or folders, not both, and at least one thread.");
    }
    if (folders.isEmpty()) {
      folders =
          new ClusterFolder(dir == null ? Folders.home().resolve("cluster") : dir).recordings();
    }
    ConformReport report = ConformReport.of(folders, threads, out.toAbsolutePath());
    PrintWriter writer = spec.commandLine().getOut();
    if (json) {
      writer.println(Json.write(report));
    } else {
      report.print(writer);
    }
    return report.exitCode();
  }
}
