package dev.piecewise.store.admin;

import dev.piecewise.runtime.codec.Json;
import dev.piecewise.runtime.disk.DurableFiles;
import dev.piecewise.runtime.net.ClusterSecret;
import dev.piecewise.store.backup.BackupFolder;
import dev.piecewise.store.backup.BackupManifest;
import dev.piecewise.store.backup.BackupProtocol;
import dev.piecewise.store.backup.BackupSpool;
import dev.piecewise.store.backup.BackupWriter;
import dev.piecewise.store.backup.SubscriptionLost;
import dev.piecewise.store.contracts.backup.Backup;
import dev.piecewise.store.frontend.acl.GuardList;
import dev.piecewise.store.node.ClusterConfig;
import dev.piecewise.store.node.TopologyReport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "backup",
    sortOptions = false,
    description = {
      "Copies a serving cluster, as it was at one point of a serial order.",
      "The copy has every key, the outcomes of ids, and all that was acknowledged before it began."
          + " It needs the cluster's secret."
    })
public final class BackupCommand implements Callable<Integer> {
  private static final int MOST_TRIES = 3;

  private record Summary(
      String folder, long keys, long ids, long bytes, String began, String ended, String cursor) {}

  private final AtomicReference<String> news = new AtomicReference<>("Waiting for every shard.");

  private LoginSurvey logins;
  private GuardSurvey guards;

  @Spec private CommandSpec spec;

  @Option(
      names = "--to",
      paramLabel = "FOLDER",
      required = true,
      description = "A new or empty folder on this machine.")
  private Path to;

  @Mixin private TargetOptions target;

  @Option(
      names = "--rate",
      paramLabel = "N",
      defaultValue = "50000",
      description =
          "The most keys a second to read from each node. A key counts once for each "
              + BackupConnections.ROW_BYTES
              + " bytes. Default: ${DEFAULT-VALUE}.")
  private int rate;

  @Option(
      names = "--timeout",
      paramLabel = "TIME",
      defaultValue = "2m",
      description = "How long to wait for a shard that does not serve. Default: ${DEFAULT-VALUE}.")
  private Duration timeout;

  @Option(names = "--json", description = "Prints one JSON document.")
  private boolean json;

  @Override
  public Integer call() {
    if (rate < 1) {
      throw new Exit(Exit.BAD_INPUT, "--rate must be at least 1.");
    }
    ClusterConfig config = target.config();
    ClusterSecret secret = target.secret();
    ClusterSnapshot first = ClusterSnapshot.of(config);
    if (first.reports().isEmpty()) {
      throw new Exit(Exit.FAILED, "no node answers, and a backup needs a serving cluster.");
    }
    ClusterSnapshot cluster = first.awaitFork(timeout);
    logins = new LoginSurvey(cluster, secret);
    guards = new GuardSurvey(cluster, secret);
    try (var _ = new InterruptOnShutdown();
        var writer = occupy();
        var _ = new Progress(spec.commandLine().getErr(), () -> Optional.of(news.get()));
        var router = new BackupRouter(target, cluster, secret, rate)) {
      print(copy(cluster, router, writer));
      return Exit.HELD;
    } catch (UncheckedIOException failure) {
      throw failure(DurableFiles.explain(failure.getCause()));
    } catch (IOException failure) {
      throw failure(DurableFiles.explain(failure));
    } catch (InterruptedException _) {
      throw failure("it was interrupted");
    }
  }

  private static Exit failure(String reason) {
    return new Exit(Exit.FAILED, "no backup was made: " + reason + ".");
  }

  private BackupWriter occupy() {
    try {
      return BackupWriter.occupy(to.toAbsolutePath().normalize());
    } catch (IOException failure) {
      throw new Exit(Exit.BAD_INPUT, DurableFiles.explain(failure) + ".");
    }
  }

  private BackupFolder copy(ClusterSnapshot cluster, BackupRouter router, BackupWriter writer)
      throws IOException, InterruptedException {
    for (int tries = 1; ; tries++) {
      try {
        return tryToCopy(cluster, router, writer);
      } catch (SubscriptionLost lost) {
        if (tries == MOST_TRIES) {
          throw failure(lost.getMessage());
        }
        spec.commandLine().getErr().println("Beginning again: " + lost.getMessage() + ".");
      }
    }
  }

  private BackupFolder tryToCopy(ClusterSnapshot cluster, BackupRouter router, BackupWriter writer)
      throws IOException, InterruptedException {
    ClusterConfig config = cluster.atlas().config();
    Optional<Boolean> neededLogins = logins.needsLogins();
    Optional<GuardList> guardsBefore = guards.latest();
    Instant began = Instant.now();
    List<Integer> firstSlots =
        router.topology().shards().stream().map(TopologyReport.Shard::first).toList();
    BackupSpool spool = writer.newSpool(firstSlots);
    BackupProtocol done =
        new BackupRun(
                router, firstSlots, Backup.ticksIn(config.retention()), rate, timeout, news::set)
            .copyTo(spool);
    Instant ended = Instant.now();
    news.set("The cluster has been read. Writing the files.");
    return writer.finish(
        new BackupManifest(
            cluster.identity(),
            began.toString(),
            ended.toString(),
            done.firstSlots().size(),
            (int) config.retention().toSeconds(),
            done.cursor().text(cluster.identity()),
            Stream.concat(neededLogins.stream(), logins.needsLogins().stream())
                .reduce(Boolean::logicalOr)
                .orElse(null),
            Stream.concat(guardsBefore.stream(), guards.latest().stream())
                .max(Comparator.comparingLong(GuardList::epoch))
                .orElseThrow(() -> failure("no node could tell the cluster's guards"))
                .patterns(),
            spool.merge()));
  }

  private void print(BackupFolder backup) {
    BackupManifest manifest = backup.manifest();
    var summary =
        new Summary(
            backup.path().toString(),
            manifest.rowsOf(Backup.Section.KEYS),
            manifest.rowsOf(Backup.Section.IDS),
            manifest.files().stream().mapToLong(BackupManifest.DataFile::bytes).sum(),
            manifest.began(),
            manifest.ended(),
            manifest.cursor());
    spec.commandLine()
        .getOut()
        .println(
            json
                ? Json.write(summary)
                : "Backed up %,d keys and %,d ids to %s.%nThe feed goes on from it with --after %s"
                    .formatted(summary.keys(), summary.ids(), summary.folder(), summary.cursor()));
  }
}
