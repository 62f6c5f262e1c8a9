package dev.piecewise.store.server.witness;

import java.io.IOException;
import java.nio.file.Path;

/** A folder cannot be claimed, since it is or was a cluster's witness. */
public final class WitnessTaken extends IOException {
  WitnessTaken(Path folder, String founding) {
    super(folder + " is already the witness of a cluster (founding " + founding + ")");
  }
}
