package dev.piecewise.checker;

import java.nio.file.Path;

/** A file is not a whole, unchanged trace. */
public final class DamagedTrace extends RuntimeException {
  public DamagedTrace(Path file, String why) {
    super(file + " cannot be replayed: " + why + ".");
  }
}
