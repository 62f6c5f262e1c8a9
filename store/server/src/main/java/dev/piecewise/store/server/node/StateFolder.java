package dev.piecewise.store.server.node;

import java.nio.file.Path;

/** Where a machine keeps what must outlast its data folders. */
public final class StateFolder {
  private StateFolder() {}

  /** It need not exist, and is not absolute if the user has no home. */
  public static Path path() {
    String given = System.getenv().getOrDefault("XDG_STATE_HOME", "");
    return given.isEmpty()
        ? Path.of(System.getProperty("user.home"), ".local/state/piecewise")
        : Path.of(given, "piecewise");
  }
}
