package dev.piecewise.store.server.version;

/**
 * A build of Piecewise, and the cluster versions at which it can run.
 *
 * @param oldest the lowest at which it can still hold back all that is newer
 * @param newest raised by each release that sends or stores anything new
 */
public record Release(String name, int oldest, int newest) {
  public static final String NAME = "0.2.0";
  public static final Release THIS = new Release(NAME, 1, 2);

  public boolean runs(int version) {
    return oldest <= version && version <= newest;
  }

  /** Such as "version 1" or "versions 1 to 2". */
  public String range() {
    return oldest == newest ? "version " + newest : "versions " + oldest + " to " + newest;
  }
}
