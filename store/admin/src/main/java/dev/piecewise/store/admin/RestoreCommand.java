package dev.piecewise.store.admin;

import dev.piecewise.store.contracts.backup.Backup;
import dev.piecewise.store.server.backup.BackupFolder;
import dev.piecewise.store.server.backup.BackupManifest;
import dev.piecewise.store.server.node.BackupKeys;
import dev.piecewise.store.server.node.Connectivity;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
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

  @Override
  public Integer call() throws IOException {
    if (where.dir == null) {
      throw new Exit(Exit.BAD_INPUT, "name the new cluster's folder with --dir.");
    }
    BackupFolder backup;
    try (var _ = progress("Checking the backup.")) {
      backup = from.verified();
    }
    BackupManifest manifest = backup.manifest();
    shape.defaultTo(manifest);
    boolean isClosed = Boolean.TRUE.equals(manifest.needsLogins());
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
    if (isClosed) {
      spec.commandLine()
          .getOut()
          .println(
              "Clients must log in, as they had to before. A backup has no users: set them with"
                  + " acl.");
    } else if (manifest.needsLogins() == null) {
      spec.commandLine()
          .getOut()
          .println(
              "This backup has no users, and does not say whether clients had to log in. If so, add"
                  + " --secure.");
    }
    return Exit.HELD;
  }

  private Progress progress(String news) {
    return new Progress(spec.commandLine().getErr(), () -> Optional.of(news));
  }
}
