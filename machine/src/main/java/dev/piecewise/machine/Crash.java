package dev.piecewise.machine;

/** How a node comes back from a crash. */
public enum Crash {
  /** With everything that it synced. */
  INTACT_DISK,
  /** With nothing. */
  EMPTY_DISK,
  /** With each machine's disk as it was at some earlier time. */
  OLDER_DISK,
  /** Never. */
  FOR_GOOD;

  public boolean damagesDisk() {
    return this == EMPTY_DISK || this == OLDER_DISK;
  }
}
