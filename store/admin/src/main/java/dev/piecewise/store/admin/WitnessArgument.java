package dev.piecewise.store.admin;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** A witness as an operator names it: a folder, or {@code none}. */
final class WitnessArgument {
  private WitnessArgument() {}

  /** The absolute path, or empty for none. Ends the verb if it lies in one of the data folders. */
  static Optional<Path> folderOf(String given, List<Path> dataFolders) {
    if (given.equals("none")) {
      return Optional.empty();
    } else if (given.isBlank() || !given.matches("\\P{Cntrl}+")) {
      throw new Exit(Exit.BAD_INPUT, "a witness is the path of a folder, or none.");
    }
    Path folder = Exit.onBadInput(() -> Path.of(given)).toAbsolutePath().normalize();
    for (Path data : dataFolders) {
      if (folder.startsWith(data.toAbsolutePath().normalize())) {
        throw new Exit(
            Exit.BAD_INPUT,
            "the witness cannot be in the data folder "
                + data
                + ", since it would go back with it.");
      }
    }
    return Optional.of(folder);
  }
}
