package dev.piecewise.audit.backup;

import static dev.piecewise.audit.history.Violation.Kind.UNAVAILABLE;
import static dev.piecewise.audit.history.Violation.Kind.WRONG_BACKUP;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.piecewise.audit.faults.FileCorruptor;
import dev.piecewise.audit.history.Violation;
import dev.piecewise.audit.operator.FatalViolation;
import dev.piecewise.audit.operator.Operator;
import dev.piecewise.audit.operator.Shell;
import dev.piecewise.audit.operator.Subcommands;
import dev.piecewise.store.client.RetryingClient;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Takes one backup after another while {@link Payments} go on. Later it restores each to a cluster
 * of one node, and compares that with what the clients were told. For some, it also replays the
 * feed.
 */
public final class BackupAudit implements AutoCloseable {
  /** Low, so that a backup lasts through several faults. */
  private static final int KEYS_A_SECOND = 5_000;

  private static final Duration PAUSE = Duration.ofSeconds(2);

  /** Each takes as long as the rest of the run has transactions. */
  private static final int MOST_REPLAYS = 4;

  private record Taken(Path folder, long beganNanos, long endedNanos) {}

  private final Operator operator;
  private final Path folder;
  private final Consumer<String> progress;
  private final Payments payments;
  private final List<Taken> backups = new CopyOnWriteArrayList<>();
  private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor();

  /** Begins at once. It keeps the backups, and their clusters, in the given folder. */
  public BackupAudit(
      Operator operator,
      List<InetSocketAddress> nodes,
      Path folder,
      long seed,
      Consumer<String> progress) {
    this.operator = operator;
    this.folder = folder;
    this.progress = progress;
    payments = new Payments(nodes, seed);
    var _ =
        thread.scheduleWithFixedDelay(
            () -> take("--rate=" + KEYS_A_SECOND),
            PAUSE.toMillis(),
            PAUSE.toMillis(),
            TimeUnit.MILLISECONDS);
  }

  public int taken() {
    return backups.size();
  }

  /**
   * Judges every backup, once this is closed and the cluster has healed. A backup may fail while
   * faults last, so it first takes one more, which must not. A wrong one is left in its folder.
   */
  public List<Violation> judge() throws IOException {
    Subcommands.Outcome last = take("--timeout=" + operator.recovery().toSeconds() + "s");
    if (!last.succeeded()) {
      throw new FatalViolation(UNAVAILABLE, "with no fault in force, " + last.lastWords());
    }
    var violations = new ArrayList<Violation>();
    for (int at = 0; at < backups.size(); at += Math.ceilDiv(backups.size(), MOST_REPLAYS)) {
      Path backup = backups.get(at).folder();
      feedFaultAfter(backup)
          .ifPresent(
              fault ->
                  violations.add(
                      new Violation(Violation.Kind.WRONG_FEED, "after " + backup + ", " + fault)));
    }
    for (Taken backup : backups) {
      Optional<String> fault = faultOf(backup);
      if (fault.isPresent()) {
        violations.add(new Violation(WRONG_BACKUP, "in " + backup.folder() + ", " + fault.get()));
      } else {
        FileCorruptor.erase(backup.folder());
      }
    }
    progress.accept("Restored %d backups: %d were wrong.".formatted(taken(), violations.size()));
    return violations;
  }

  private Subcommands.Outcome take(String flag) {
    Path to = folder.resolve("backup-" + backups.size());
    long began = System.nanoTime();
    Subcommands.Outcome outcome = operator.run(List.of("backup", "--to=" + to, flag));
    if (outcome.succeeded()) {
      backups.add(new Taken(to, began, System.nanoTime()));
    }
    progress.accept(outcome.succeeded() ? outcome.out().strip() : outcome.lastWords());
    return outcome;
  }

  private Optional<String> feedFaultAfter(Path backup) throws IOException {
    String cursor =
        new ObjectMapper()
            .readTree(backup.resolve("backup.json").toFile())
            .findValue("cursor")
            .asText();
    var feed = new ArrayList<>(List.of("feed", "--after=" + cursor));
    feed.addAll(operator.target());
    var replay = new FeedReplay();
    if (!readLines(List.of("export", "--from=" + backup), replay::load)
        || !readLines(feed, replay::apply)) {
      return Optional.of("export or feed has failed");
    }
    var nodes = operator.status().nodes().stream().map(it -> it.clientAddress()).toList();
    try (var live = new RetryingClient(nodes, 0, operator.recovery())) {
      Optional<String> fault = replay.faultAgainst(live);
      progress.accept(
          "Replayed the feed after "
              + backup.getFileName()
              + ": "
              + fault.orElse("it gives the live state")
              + ".");
      return fault;
    }
  }

  /** Returns whether the verb succeeded. */
  private boolean readLines(List<String> words, Consumer<String> lines) throws IOException {
    var command = new ArrayList<>(operator.verbs().launcher());
    command.addAll(words);
    Process verb =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    try (var out = verb.inputReader(UTF_8)) {
      out.lines().forEach(lines);
    }
    return verb.onExit().join().exitValue() == 0;
  }

  private Optional<String> faultOf(Taken backup) throws IOException {
    Path dir = folder.resolve("restored");
    var there = new Operator(operator.verbs(), List.of("--dir=" + dir), operator.recovery());
    String port = "--port=" + operator.verbs().freePort();
    Subcommands.Outcome restore =
        there.run(
            List.of(
                "restore",
                "--from=" + backup.folder(),
                "--nodes=1",
                "--shards=3",
                "--insecure",
                port));
    if (!restore.succeeded()) {
      return Optional.of("restore failed: " + restore.lastWords());
    }
    try {
      var up = new ArrayList<>(operator.verbs().launcher());
      up.addAll(List.of("up", "--dir=" + dir));
      Shell.run(up.toArray(String[]::new));
      InetSocketAddress node = there.status().nodes().getFirst().clientAddress();
      return payments.faultOf(node, backup.beganNanos(), backup.endedNanos());
    } finally {
      there.run(List.of("down"));
      FileCorruptor.erase(dir);
    }
  }

  /** Lets the backup that is under way end, and stops the clients. It may be called again. */
  @Override
  public void close() {
    thread.close();
    payments.close();
  }
}
