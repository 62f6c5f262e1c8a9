package dev.piecewise.cli.cluster;

import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The flag that names a local cluster. */
class FolderOption {
  @Option(
      names = "--dir",
      paramLabel = "D",
      description = "A local cluster's folder; .piecewise/cluster if none is named.")
  Path dir;

  ClusterFolder folder() {
    return new ClusterFolder(dir == null ? Folders.home().resolve("cluster") : dir);
  }
}
