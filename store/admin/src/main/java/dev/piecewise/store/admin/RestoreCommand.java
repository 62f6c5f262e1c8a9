package dev.piecewise.store.admin;

import dev.piecewise.store.backup.BackupFolder;
import dev.piecewise.store.backup.BackupKeys;
import dev.piecewise.store.backup.BackupManifest;
import dev.piecewise.store.contracts.backup.Backup;
import dev.piecewise.store.node.Connectivity;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "restore",
    sortOptions = false,
    description = {
      "Makes a new, stopped local cluster from a backup.",
      "It has --nodes 3 --port 7400, and the backup's shards and retention time, unless told"
          + " otherwise. For real machines, see node --found --restore."
    })
public final class RestoreCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private BackupOption from;
  @Mixin private FolderOption where;
  @Mixin private ShapeOptions shape;

  @Option(
      names = "--secure",
      description = "Serves only clients that log in. Default: as the backup's cluster did.")
  private boolean secure;

  @Option(
      names = "--insecure",
      description = "Serves every client, if the backup does not say whether they had to log in.")
  private boolean insecure;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (where.dir == null) {
      throw new Exit(Exit.BAD_INPUT, "name the new cluster's folder with --dir.");
    } else if (secure && insecure) {
      throw new Exit(Exit.BAD_INPUT, "give --secure or --insecure, not both.");
    }
    BackupFolder backup;
    try (var _ = progress("Checking the backup.")) {
      backup = from.verified();
    }
    BackupManifest manifest = backup.manifest();
    shape.defaultTo(manifest);
    boolean isClosed = needsLogins(manifest);
    if (isClosed) {
      shape.connectBy(Connectivity::secured);
    }
    LocalCluster cluster;
    try (var _ = progress("Writing the shards' tables.")) {
      cluster = LocalCluster.restore(where.folder(), shape, new BackupKeys(backup));
    }
    spec.commandLine()
        .getOut()
        .printf(
            "Restored %,d keys and %,d ids, as of %s, to %d shards on %d nodes.%n"
                + "Start them with: piecewise up --dir %s%n",
            manifest.rowsOf(Backup.Section.KEYS),
            manifest.rowsOf(Backup.Section.IDS),
            manifest.ended(),
            cluster.config().shards(),
            cluster.config().ids().size(),
            cluster.folder().path());
    manifest.guards().stream()
        .map(pattern -> "Only a TXN may write " + AclLines.format(pattern))
        .forEach(spec.commandLine().getOut()::println);
    if (isClosed) {
      spec.commandLine()
          .getOut()
          .println("Clients must log in. A backup has no users: set them with acl.");
    }
    return Exit.HELD;
  }

  private boolean needsLogins(BackupManifest manifest) {
    boolean wasClosed = Boolean.TRUE.equals(manifest.needsLogins());
    if (wasClosed && insecure) {
      throw new Exit(
          Exit.BAD_INPUT,
          "the backup's cluster needed logins: restore it so. Then up --insecure would open it.");
    } else if (manifest.needsLogins() == null && !secure && !insecure) {
      throw new Exit(Exit.BAD_INPUT, ListenOptions.LOGINS_UNKNOWN + ".");
    }
    return wasClosed || secure;
  }

  private Progress progress(String news) {
    return new Progress(spec.commandLine().getErr(), () -> Optional.of(news));
  }
}
