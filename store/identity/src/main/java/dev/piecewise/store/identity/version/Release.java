package dev.piecewise.store.identity.version;

/**
 * A build of Piecewise, and the cluster versions at which it can run.
 *
 * @param oldest the lowest at which it can still hold back all that is newer. It opens a folder of
 *     any lower version, and raises that to this one
 * @param newest raised by each release that sends or stores anything new
 */
public record Release(String name, int oldest, int newest) {
  public static final String NAME = "0.3.0";
  public static final Release THIS = new Release(NAME, 3, 3);

  public boolean runs(int version) {
    return oldest <= version && version <= newest;
  }

  /** Such as "version 1" or "versions 1 to 2". */
  public String range() {
    return oldest == newest ? "version " + newest : "versions " + oldest + " to " + newest;
  }
}
