package dev.piecewise.runtime.disk;

import java.io.IOException;
import java.nio.file.Path;

/** Each store says whose it is, since it may be restored without the rest of its folder. */
final class StoreOwnership {
  private StoreOwnership() {}

  /**
   * A store that was prepared before its cluster was founded has only the first parts of the
   * cluster's identity. It gets the whole before any machine runs on it.
   */
  static void require(Path path, String found, String claim) throws IOException {
    if (!(claim + "/").startsWith(found + "/")) {
      throw new IOException(path + " belongs to " + found + ", not " + claim);
    }
  }
}
