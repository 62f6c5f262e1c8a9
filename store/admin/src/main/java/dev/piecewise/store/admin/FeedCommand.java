package dev.piecewise.store.admin;

import dev.piecewise.runtime.disk.DurableFiles;
import dev.piecewise.runtime.net.ClusterSecret;
import dev.piecewise.store.backup.BackupProtocol.Call;
import dev.piecewise.store.backup.feed.CursorExpired;
import dev.piecewise.store.backup.feed.FeedCursor;
import dev.piecewise.store.backup.feed.FeedProtocol;
import dev.piecewise.store.backup.feed.FeedStart;
import dev.piecewise.store.backup.feed.ForeignCursor;
import dev.piecewise.store.backup.feed.LeaderClocks;
import dev.piecewise.store.contracts.backup.Backup;
import dev.piecewise.store.node.ClusterConfig;
import dev.piecewise.store.node.TopologyReport;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "feed",
    sortOptions = false,
    description = {
      "Prints committed transactions as JSON lines with \"cursor\", \"id\" and \"ops\": each once,"
          + " whole, and in a serial order.",
      "The first feed or backup turns the feed on. It then keeps each transaction for the cluster's"
          + " retention time, and stays on until it has not been read for that long. It needs the"
          + " cluster's secret."
    })
public final class FeedCommand implements Callable<Integer> {
  /** Between two reads of a change log that was at its end. It is longer if there are many. */
  private static final Duration POLL = Duration.ofMillis(100);

  private static final int MOST_POLLS_A_SECOND = 1_000;

  @Spec private CommandSpec spec;

  @Option(
      names = "--after",
      paramLabel = "CURSOR",
      description =
          "That of a line, or of a backup. Default: from when all shards have kept everything.")
  private String after;

  @Option(
      names = "--follow",
      description = "Goes on until it is stopped, and waits for shards that are away.")
  private boolean follow;

  @Mixin private TargetOptions target;

  @Option(
      names = "--timeout",
      paramLabel = "TIME",
      defaultValue = "30s",
      description =
          "How long a shard may be silent before it gives up, or with --follow says so. Default:"
              + " ${DEFAULT-VALUE}.")
  private Duration timeout;

  private final long reader = new SecureRandom().nextLong();
  private final LeaderClocks clocks = new LeaderClocks();
  private long lines;

  @Override
  public Integer call() {
    ClusterConfig given = target.config();
    ClusterSecret secret = target.secret();
    ClusterSnapshot first = ClusterSnapshot.of(given);
    if (first.reports().isEmpty()) {
      throw new Exit(Exit.FAILED, "no node answers, and the feed needs a serving cluster.");
    }
    ClusterSnapshot cluster = first.awaitFork(timeout);
    ClusterConfig config = cluster.atlas().config();
    List<Integer> firstSlots =
        cluster.atlas().shards().stream().map(TopologyReport.Shard::first).toList();
    var protocol =
        new FeedProtocol(
            start(cluster),
            firstSlots,
            !follow,
            Backup.ticksIn(config.retention()),
            Backup.MOST_BYTES);
    try (var router = new BackupRouter(target, cluster, secret, Integer.MAX_VALUE);
        var out = new FeedWriter(cluster.identity())) {
      read(protocol, router, out);
    } catch (CursorExpired expired) {
      throw new Exit(
          Exit.FAILED,
          ("the cursor has expired: %s. Transactions are kept for %d s, but not across a recover, a"
               + " disk that is nearly full, or much traffic after a backup if the feed was never"
               + " read. Begin again from a new backup.")
              .formatted(expired.getMessage(), config.retention().toSeconds()));
    } catch (ForeignCursor foreign) {
      throw new Exit(
          Exit.BAD_INPUT,
          foreign.getMessage()
              + ": from a copy of its folders, from their original, or from writes that its disks"
              + " have lost. Begin again from a new backup.");
    } catch (UncheckedIOException failure) {
      throw new Exit(
          Exit.FAILED, "cannot write the feed: " + DurableFiles.explain(failure.getCause()) + ".");
    } catch (InterruptedException _) {
      throw new Exit(Exit.FAILED, "the feed was interrupted.");
    }
    // The logs also grow by what makes no line, such as declines, and the last cursor would age.
    spec.commandLine()
        .getErr()
        .println(
            (lines == 0 && after == null && protocol.start().leftOut() == 0
                    ? "The feed is on, and has no transaction yet. It has none from before it was"
                        + " turned on. "
                    : "")
                + "Go on with --after "
                + protocol.cursor().orElseThrow().text(cluster.identity()));
    return Exit.HELD;
  }

  private void explain(FeedStart start, FeedWriter out) {
    if (after != null) {
      return;
    }
    PrintWriter err = spec.commandLine().getErr();
    Instant nowRoundedUp = Instant.ofEpochMilli(System.currentTimeMillis() + 1);
    err.printf(
        "The feed has all that was sent after %s, by this machine's clock.%n",
        nowRoundedUp.minus(start.completeFor()));
    if (!start.trustsClocks()) {
      err.println("The nodes' clocks disagree, so its lines from before then may have gaps.");
    }
    if (start.leftOut() > 0) {
      err.printf(
          "It leaves out %d earlier transactions, since not all shards have kept theirs. They"
              + " follow the cursor %s%n",
          start.leftOut(), out.textOf(start.earliest()));
    }
  }

  private Optional<FeedCursor> start(ClusterSnapshot cluster) {
    return Optional.ofNullable(after)
        .map(
            text ->
                cluster
                    .identities()
                    .flatMap(
                        identity ->
                            FeedCursor.parse(text.replace("\uFEFF", "").strip(), identity).stream())
                    .findFirst()
                    .orElseThrow(
                        () ->
                            new Exit(
                                Exit.BAD_INPUT,
                                "--after is no cursor of this cluster: it is damaged, or from"
                                    + " another.")));
  }

  private void read(FeedProtocol protocol, BackupRouter router, FeedWriter out)
      throws InterruptedException {
    ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    try {
      var replies = new ExecutorCompletionService<Backup.Reply>(threads);
      long lastSent = 0;
      while (follow || !protocol.hasCaughtUp()) {
        for (Call call : protocol.callsAfter(lastSent)) {
          lastSent = call.number();
          var _ = replies.submit(() -> exchange(call, router));
        }
        Backup.Reply reply = replies.take().get();
        protocol.start().noteSkew(clocks);
        protocol.accept(
            reply,
            entry -> {
              if (lines++ == 0) {
                explain(protocol.start(), out);
              }
              out.write(entry);
            });
        out.flush();
      }
      if (lines == 0) {
        explain(protocol.start(), out);
      }
    } catch (ExecutionException failure) {
      throw failure.getCause() instanceof Exit exit ? exit : new IllegalStateException(failure);
    } finally {
      threads.shutdownNow();
    }
  }

  private Backup.Reply exchange(Call call, BackupRouter router) throws InterruptedException {
    if (call.idle()) {
      Duration paced =
          Duration.ofSeconds(router.topology().shards().size()).dividedBy(MOST_POLLS_A_SECOND);
      Thread.sleep(Collections.max(List.of(POLL, paced)));
    }
    while (true) {
      long askedAt = elapsedMillis();
      Optional<Backup.Reply> reply =
          router.ask(reader, call.number(), call.slot(), call.query(), timeout);
      if (reply.isPresent()) {
        if (reply.get().answer() instanceof Backup.FeedChanges changes) {
          clocks.hear(changes.clockMillis(), askedAt, elapsedMillis());
        }
        return reply.get();
      }
      String silence =
          "for %d s, shard %d was out of reach or had a transaction in doubt. See status."
              .formatted(timeout.toSeconds(), router.topology().shardOf(call.slot()));
      if (!follow) {
        throw new Exit(Exit.FAILED, "the feed has not reached its end: " + silence);
      }
      spec.commandLine().getErr().println("Still waiting: " + silence);
    }
  }

  private static long elapsedMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }
}
