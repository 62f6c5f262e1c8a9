package dev.piecewise.store.admin;

import static dev.piecewise.store.admin.MountTable.realPathOf;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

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
   * For a sole founder, which no other can show that the folder is shared. The folder above a mount
   * point is not on the share, so a marker there does not count.
   */
  void requireMarked() {
    Path real = realPathOf(witness);
    Path nearest = nearestExisting(real);
    boolean isMountPoint = MountTable.read(systemRoot).mounted().contains(real.toString());
    if (!Files.exists(nearest.resolve(MARKER))
        && (isMountPoint || !Files.exists(real.resolveSibling(MARKER)))) {
      throw refusal(
          "%s has no file named %s".formatted(nearest, MARKER),
          " If it is mounted, or this is a trial with no share, make that file, by hand and only"
              + " once.");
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
