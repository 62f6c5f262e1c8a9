package dev.piecewise.store.admin;

import dev.piecewise.store.backup.KeySource;
import dev.piecewise.store.node.BulkLoader;
import dev.piecewise.store.node.CommandFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Option;

/** The flags that give a new cluster its first keys. */
final class LoadOptions {
  /**
   * Loaded keys are not voted on or logged. It is off since it needs the keys beforehand, and works
   * only at the founding. Use it to bring in many keys. 100 million took 72 s on a busy machine;
   * the gain over writing them was not measured. See journal/loading.md.
   */
  @Option(
      names = "--load",
      arity = "1..*",
      paramLabel = "FILE",
      description =
          "Founds the cluster with the keys in these regular files, which are read side by side."
              + " They hold SET commands, inline or as redis-cli --pipe takes them, for each key"
              + " one.")
  private List<Path> files;

  /**
   * The same for the made-up accounts of a benchmark, which no other cluster wants. The figure
   * above is for these. See journal/loading.md.
   */
  @Option(
      names = "--load-ledger",
      paramLabel = "N",
      description = "Founds it with N accounts, for bench --loaded.")
  private Long accounts;

  Optional<KeySource> source() {
    if (files != null && accounts != null) {
      throw new Exit(Exit.BAD_INPUT, "give --load or --load-ledger, not both.");
    }
    try {
      return files != null
          ? Optional.of(new CommandFiles(files))
          : Optional.ofNullable(accounts)
              .map(count -> Exit.onBadInput(() -> new LedgerKeys(count)));
    } catch (IOException failure) {
      throw BulkLoader.refusal(failure);
    }
  }
}
