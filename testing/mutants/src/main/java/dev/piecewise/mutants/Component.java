package dev.piecewise.mutants;

import java.util.List;
import java.util.Locale;

/** A package of protocol classes. Its models and checks are in packages below, and are spared. */
enum Component {
  REPLICATION("replication"),
  TABLE("table"),
  PARTICIPANT("participant"),
  COORDINATOR("coordinator"),
  PLACEMENT("placement"),
  CONNECTION("frontend/connection");

  private final String folder;

  Component(String folder) {
    this.folder = "dev/piecewise/store/" + folder + "/";
  }

  boolean has(String classFile) {
    return classFile.startsWith(folder)
        && classFile.endsWith(".class")
        && classFile.indexOf('/', folder.length()) < 0;
  }

  /** Its own checks, and those of the plan that run several real pieces together. */
  List<String> checks() {
    return List.of(
        toString(),
        "placement.prompt",
        "store.on-log-models",
        "store.prompt",
        "store.resharding",
        "store.tidy-resharding");
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
