package dev.piecewise.store.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piecewise.runtime.disk.DurableFiles;
import dev.piecewise.store.server.node.StateFolder;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * Tells an unused witness from one whose file share is not mounted, which looks as empty but may
 * name a cluster. The evidence is what the machine declares, and a receipt of where an earlier
 * founding on this machine found the same path.
 *
 * @param witness an absolute path, which need not exist
 * @param systemRoot where the {@link MountTable} is read
 * @param receipts a folder outside the data folder, so that it outlasts a lost disk
 */
record WitnessShare(Path witness, Path systemRoot, Path receipts) {
  private static final String MOUNT_POINT = "mount-point";

  static WitnessShare onThisMachine(Path witness) {
    return new WitnessShare(witness, Path.of("/"), StateFolder.path().resolve("witnesses"));
  }

  /** Ends the verb if anything shows that the share is missing. */
  void requireMounted(Path data) throws IOException {
    // Looking inside makes an automounter act, so it comes before the table is read.
    var _ = Files.exists(witness.resolve("."));
    Path real = realPathOf(witness);
    MountTable mounts = MountTable.read(systemRoot);
    for (String point : mounts.declared()) {
      // What would hold the data folder too is no share, as in a container with its host's fstab.
      if (mounts.lacks(point, real) && !MountTable.covers(point, realPathOf(data))) {
        throw refusal(point + " is declared as a mount point and is not mounted", "");
      }
    }
    Properties earlier = readReceipt();
    String otherwise = " If that witness is gone for good, delete " + receipt() + ".";
    String point = earlier.getProperty(MOUNT_POINT, "/");
    if (mounts.lacks(point, real)) {
      throw refusal(point + " was mounted at an earlier founding and is not now", otherwise);
    }
    // A folder above the witness has been swapped, as when a container is given a new volume.
    Path nearest = nearestExisting(witness);
    String inode = earlier.getProperty(nearest.toString());
    if (inode != null && !inode.equals(inodeOf(nearest)) && isEmpty(nearest)) {
      throw refusal(nearest + " is empty and is not the folder of an earlier founding", otherwise);
    }
  }

  /** Notes where the witness is, which must exist. */
  void writeReceipt() throws IOException {
    var receipt = new Properties();
    receipt.setProperty(MOUNT_POINT, MountTable.read(systemRoot).pointOf(witness.toRealPath()));
    for (Path above = witness.getParent(); above != null; above = above.getParent()) {
      receipt.setProperty(above.toString(), inodeOf(above));
    }
    var bytes = new ByteArrayOutputStream();
    receipt.store(bytes, witness.toString());
    DurableFiles.create(receipts);
    DurableFiles.replace(receipt(), bytes.toByteArray());
  }

  private Properties readReceipt() {
    var receipt = new Properties();
    try (InputStream in = Files.newInputStream(receipt())) {
      receipt.load(in);
      return receipt;
    } catch (IOException | IllegalArgumentException _) {
      return new Properties();
    }
  }

  private Path receipt() {
    return receipts.resolve(UUID.nameUUIDFromBytes(witness.toString().getBytes(UTF_8)).toString());
  }

  private Exit refusal(String evidence, String otherwise) {
    return new Exit(
        Exit.BAD_INPUT,
        "cannot tell whether %s is a cluster's witness already, since %s. Mount the share.%s"
            .formatted(witness, evidence, otherwise));
  }

  private static Path realPathOf(Path path) throws IOException {
    Path absolute = path.toAbsolutePath().normalize();
    Path existing = nearestExisting(absolute);
    return existing.toRealPath().resolve(existing.relativize(absolute));
  }

  private static Path nearestExisting(Path path) {
    return Files.exists(path) ? path : nearestExisting(path.getParent());
  }

  private static String inodeOf(Path path) throws IOException {
    return Files.getAttribute(path, "unix:ino").toString();
  }

  private static boolean isEmpty(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.findAny().isEmpty();
    }
  }
}
