package dev.piecewise.store.server.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.piecewise.runtime.disk.DurableFiles;
import dev.piecewise.store.placement.RestartRules;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * A file in the data folder that tells a start how the last run has ended. An orderly stop deletes
 * it. It names the machine's boot and the folder, so whoever finds its own there, and has the
 * folder's lock, knows that the last process is dead and that this is no clone.
 */
record RunMarker(Path folder) {
  private static final Path BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");
  private static final String MISSED_A_START = "missed a start";

  RestartRules restartRules() {
    if (Files.notExists(file())) {
      return RestartRules.AFTER_A_STOP;
    } else if (says(MISSED_A_START)) {
      return RestartRules.AFTER_A_MISSED_START;
    }
    return isOfThisPlace() ? RestartRules.AFTER_A_CRASH : RestartRules.AFTER_AN_UNKNOWN_END;
  }

  /** Comes before the node's machines start. An earlier marker stays, for a second restart. */
  void onStart() throws IOException {
    if (Files.notExists(file())) {
      write();
    }
  }

  /** The node has met its {@link #restartRules}. */
  void onPassed() throws IOException {
    if (Files.exists(file()) && !isOfThisPlace() && place().isPresent()) {
      write();
    }
  }

  /** The node has met its rules, and will acknowledge nothing more. */
  void onStop() throws IOException {
    Files.deleteIfExists(file());
    DurableFiles.force(folder);
  }

  /** The next start is to take the disk for an old one. This run must note nothing more. */
  void onMissedStart() throws IOException {
    DurableFiles.replace(file(), MISSED_A_START.getBytes(ISO_8859_1));
  }

  private void write() throws IOException {
    DurableFiles.replace(file(), place().orElse("").getBytes(ISO_8859_1));
  }

  private boolean isOfThisPlace() {
    return place().filter(this::says).isPresent();
  }

  private boolean says(String text) {
    try {
      return text.equals(Files.readString(file(), ISO_8859_1));
    } catch (IOException _) {
      return false;
    }
  }

  /** Empty if the system does not say. */
  private Optional<String> place() {
    try {
      return Optional.of(
          Files.readString(BOOT_ID).strip()
              + " "
              + Files.getAttribute(folder, "unix:dev")
              + " "
              + Files.getAttribute(folder, "unix:ino"));
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  private Path file() {
    return folder.resolve("running");
  }
}
