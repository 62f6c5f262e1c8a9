package dev.piecewise.store.server.witness;

import java.io.IOException;
import java.nio.file.Path;

/** A folder cannot be claimed, since it is or was a cluster's witness. */
public final class WitnessTaken extends IOException {
  /** For an operator who wanted to found a cluster. */
  public static final String ADVICE =
      "A node of that cluster that has lost its disk starts on an empty folder, without --found,"
          + " and with --join if the cluster has grown. A new cluster needs a witness of its own.";

  WitnessTaken(Path folder, String founding) {
    super(folder + " is already the witness of a cluster (founding " + founding + ")");
  }
}
