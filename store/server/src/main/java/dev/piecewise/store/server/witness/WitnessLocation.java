package dev.piecewise.store.server.witness;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piecewise.runtime.disk.DurableFiles;
import dev.piecewise.store.contracts.placement.Witness;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;

/**
 * Where a cluster's witness is, as its nodes spell it: a path, or {@link Witness#NONE}. A relative
 * path starts at the node's data folder. That is how a local cluster can be moved, and why a copy
 * of its folder has a witness of its own.
 *
 * <p>A data folder keeps the location in a file, which can be read before any machine runs. The
 * file has no checksum, since a wrong path leads to no witness of this cluster.
 */
public final class WitnessLocation {
  private static final String FILE = "witness-location";

  private WitnessLocation() {}

  public static Path resolve(Path data, String location) throws IOException {
    try {
      return data.toAbsolutePath().resolve(location).normalize();
    } catch (InvalidPathException failure) {
      throw new IOException("the witness's location is no path", failure);
    }
  }

  /** {@link Witness#NONE} too if the file cannot be read. */
  public static String storedIn(Path data) {
    try {
      return Files.readString(data.resolve(FILE), UTF_8);
    } catch (IOException _) {
      return Witness.NONE;
    }
  }

  /** False for an empty folder, and for one from before there were witnesses. */
  public static boolean isStoredIn(Path data) {
    return Files.exists(data.resolve(FILE));
  }

  public static void store(Path data, String location) throws IOException {
    DurableFiles.replace(data.resolve(FILE), location.getBytes(UTF_8));
  }
}
