package dev.piecewise.store.admin;

import dev.piecewise.runtime.disk.DurableFiles;
import dev.piecewise.store.backup.BackupFolder;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The flag that names a backup to read. */
final class BackupOption {
  @Option(
      names = "--from",
      paramLabel = "FOLDER",
      required = true,
      description = "A folder that the backup subcommand wrote.")
  private Path from;

  /** Ends the verb unless the whole backup is there and intact. */
  BackupFolder verified() {
    try {
      BackupFolder backup = BackupFolder.open(from);
      backup.verify();
      return backup;
    } catch (IOException failure) {
      throw refusal(failure);
    }
  }

  static Exit refusal(IOException failure) {
    return new Exit(Exit.BAD_INPUT, DurableFiles.explain(failure) + ".");
  }
}
