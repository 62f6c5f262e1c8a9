package dev.piecewise.store.admin;

import static dev.piecewise.store.admin.MountTable.realPathOf;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/**
 * Tells an unused witness from one whose file share is not mounted, which looks as empty but may
 * name a cluster.
 *
 * @param witness an absolute path, which need not exist
 * @param systemRoot where the {@link MountTable} is read
 */
record WitnessShare(Path witness, Path systemRoot) {
  /** An operator puts a file of this name on the share. No verb ever does. */
  static final String MARKER = "piecewise-share";

  /** Ends the verb if the machine declares the share, and it is missing. */
  void requireMounted(Path data) throws IOException {
    // Looking inside makes an automounter act, so it comes before the table is read.
    var _ = Files.exists(witness.resolve("."));
    Path real = realPathOf(witness);
    MountTable mounts = MountTable.read(systemRoot);
    for (String point : mounts.declaredAbove(witness)) {
      // What would hold the data folder too is no share, as in a container with its host's fstab.
      if (mounts.lacks(point, real) && !MountTable.covers(point, realPathOf(data))) {
        throw refusal(point + " is declared as a mount point and is not mounted", "");
      }
    }
  }

  /**
   * For a sole founder, which no other can show that the folder is shared.
   *
   * @param isOnOneMachine whether it has a loopback address. It then needs no marker for a witness
   *     beside its data or other files, or right in a mounted file system
   */
  void requireMarked(Path data, boolean isOnOneMachine) throws IOException {
    Path nearest = nearestExisting(witness).toRealPath();
    boolean isMarked =
        Files.exists(nearest.resolve(MARKER)) || Files.exists(witness.resolveSibling(MARKER));
    if (!isMarked && !(isOnOneMachine && isATrial(nearest, data))) {
      throw refusal(
          "%s has no file named %s".formatted(nearest, MARKER),
          " If it is mounted, make that file on it, by hand and only once.");
    }
  }

  private boolean isATrial(Path nearest, Path data) throws IOException {
    Path above =
        Files.exists(witness) && nearest.getParent() != null ? nearest.getParent() : nearest;
    boolean isBesideTheData = above.getParent() != null && realPathOf(data).startsWith(above);
    boolean isMounted =
        nearest.getParent() != null
            && MountTable.read(systemRoot).mounted().contains(nearest.toString());
    return isBesideTheData || isMounted || isNewInAFolderInUse();
  }

  private boolean isNewInAFolderInUse() throws IOException {
    if (Files.exists(witness) || !Files.isDirectory(witness.getParent())) {
      return false;
    }
    try (Stream<Path> files = Files.list(witness.getParent())) {
      return files.findAny().isPresent();
    }
  }

  private Exit refusal(String evidence, String otherwise) {
    return new Exit(
        Exit.BAD_INPUT,
        "cannot tell whether %s is a cluster's witness already, since %s. Mount the share.%s"
            .formatted(witness, evidence, otherwise));
  }

  private static Path nearestExisting(Path path) {
    return Files.exists(path) ? path : nearestExisting(path.getParent());
  }
}
