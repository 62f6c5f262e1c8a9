package dev.piecewise.audit.trial;

import static dev.piecewise.audit.history.Violation.Kind.UNAVAILABLE;
import static dev.piecewise.audit.history.Violation.Kind.WRONG_LEDGER;

import com.fasterxml.jackson.databind.JsonNode;
import dev.piecewise.audit.backup.BackupAudit;
import dev.piecewise.audit.faults.Event;
import dev.piecewise.audit.faults.Fault;
import dev.piecewise.audit.faults.Nemesis;
import dev.piecewise.audit.history.Stopwatch;
import dev.piecewise.audit.history.Violation;
import dev.piecewise.audit.history.Workload;
import dev.piecewise.audit.ledger.Ledger;
import dev.piecewise.audit.ledger.Load;
import dev.piecewise.audit.ledger.Traffic;
import dev.piecewise.audit.ledger.Verdict;
import dev.piecewise.audit.operator.FatalViolation;
import dev.piecewise.audit.operator.Json;
import dev.piecewise.audit.operator.Nodes;
import dev.piecewise.audit.operator.Operator;
import dev.piecewise.audit.operator.Processes;
import dev.piecewise.audit.operator.Status;
import dev.piecewise.store.client.Cluster;
import dev.piecewise.store.client.Reply;
import dev.piecewise.store.client.RetryingClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Puts a running cluster through a {@link Plan}, and fills a {@link RunFolder}. Two loads run side
 * by side: the recorded clients, who wait for each answer, and the ledger, which does not and so
 * measures the stalls.
 */
public final class AuditRunner {
  /** So that no fault passes over a cluster that is doing nothing. */
  private static final int COMMITS_FOR_EACH_FAULT = 200;

  private static final Duration FAILOVER = Duration.ofSeconds(10);
  private static final Duration POLL = Duration.ofMillis(20);

  private final Plan plan;
  private final Operator operator;
  private final Optional<Path> localFolder;
  private final RunFolder runFolder;
  private final Consumer<String> progress;

  private final Timeline ledgerWaits = new Timeline();
  private final Map<String, String> unavailable = new TreeMap<>();
  private final List<String> missed = new ArrayList<>();
  private final List<Violation> breaches = new ArrayList<>();
  private Stopwatch clock;
  private double loadSeconds;
  private int retentionSeconds;

  /** The folder is the cluster's, if it is on this machine. */
  public AuditRunner(
      Plan plan,
      Operator operator,
      Optional<Path> localFolder,
      RunFolder runFolder,
      Consumer<String> progress) {
    this.plan = plan;
    this.operator = operator;
    this.localFolder = localFolder;
    this.runFolder = runFolder;
    this.progress = progress;
  }

  /** Throws {@link IllegalArgumentException} if the plan cannot be carried out here. */
  public void run() throws IOException, InterruptedException {
    Status first = operator.await("some shards do not serve", Status::serves);
    var nodes = new Nodes(first);
    var cluster =
        new Cluster(List.copyOf(nodes.clients().values()), slot -> first.ownerOf(slot).id());
    retentionSeconds = retentionSecondsOf(cluster);
    var ledger =
        new Ledger(
            cluster,
            plan.accounts(),
            Ledger.ZIPF,
            plan.seed(),
            Duration.ofSeconds(retentionSeconds));
    ledger.openAccounts();
    int hottestSlot = Cluster.slotOf(ledger.hottestKey());
    Path history = Files.createDirectories(runFolder.history());

    clock = Stopwatch.start();
    try (var nemesis =
        new Nemesis(
            operator, nodes, clock, localFolder, runFolder.attic(), hottestSlot, plan.seed())) {
      List<Fault> kinds = possibleFaults(nemesis);
      nemesis.prepareBeforeLoad(kinds);
      Verdict verdict = null;
      try (var workload = new Workload(nodes.clients(), clock, history, operator.recovery());
          BackupAudit backups =
              plan.backsUp()
                  ? new BackupAudit(
                      operator, cluster.nodes(), runFolder.backups(), plan.seed(), progress)
                  : null) {
        try (Load load =
            ledger.offer(Traffic.endless(plan.rate(), plan.warmUp()), this::noteWait)) {
          workload.start(plan.seed(), plan.crowds());
          load.awaitWarmUp();
          strike(nemesis, kinds, workload);
          load.stop();
          workload.stop();
        } catch (FatalViolation fatalViolation) {
          if (fatalViolation.violation().kind() == Violation.Kind.BREAKDOWN) {
            readWhatIsLeft(workload);
          }
          throw fatalViolation;
        } finally {
          loadSeconds = clock.seconds();
        }
        if (backups != null) {
          judge(backups);
        }
        progress.accept("Reading everything back...");
        readBack(workload, nemesis.processes());
        verdict = ledger.audit();
        verdict.examples().stream()
            .limit(3)
            .forEach(example -> breaches.add(new Violation(WRONG_LEDGER, example)));
        if (localFolder.isPresent()) {
          try (var retryingClient = new RetryingClient(cluster.nodes(), 0, operator.recovery())) {
            KeyCountCheck.take(retryingClient).ifPresent(breaches::add);
          }
        }
      } catch (FatalViolation fatalViolation) {
        breaches.add(fatalViolation.violation());
      } catch (IOException failure) {
        breaches.add(new Violation(UNAVAILABLE, "with no fault in force: " + failure));
      }
      save(nemesis, verdict);
    }
  }

  private void judge(BackupAudit backups) throws IOException, InterruptedException {
    backups.close();
    if (backups.taken() == 0) {
      missed.add("backup");
    }
    operator.awaitWhole();
    breaches.addAll(backups.judge());
  }

  private int retentionSecondsOf(Cluster cluster) throws IOException {
    try (var retryingClient = new RetryingClient(cluster.nodes(), 0, operator.recovery())) {
      Reply reply = retryingClient.call(List.of("PIECEWISE", "CONFIG"));
      if (!(reply instanceof Reply.Bulk(String config))) {
        throw new IOException("PIECEWISE CONFIG was answered " + reply);
      }
      return Json.read(config, JsonNode.class).at("/founding/retention_seconds").asInt();
    }
  }

  private List<Fault> possibleFaults(Nemesis nemesis) {
    for (Fault fault : plan.faults()) {
      Optional<String> obstacle = nemesis.obstacleTo(fault);
      if (obstacle.isPresent() && plan.insists()) {
        throw new IllegalArgumentException(fault + " takes " + obstacle.get());
      }
      obstacle.ifPresent(need -> unavailable.put(fault.toString(), need));
    }
    return plan.faults().stream().filter(f -> !unavailable.containsKey(f.toString())).toList();
  }

  private void strike(Nemesis nemesis, List<Fault> kinds, Workload workload)
      throws IOException, InterruptedException {
    Instant end = Instant.now().plus(plan.time());
    awaitCommits(workload, COMMITS_FOR_EACH_FAULT);
    nemesis.prepareFor(kinds);
    if (plan.churns()) {
      nemesis.startChurn(kinds);
    }
    while (kinds.isEmpty() && Instant.now().isBefore(end)) {
      nemesis.idle();
    }
    var deck = new ArrayList<Fault>();
    int least = kinds.isEmpty() ? 0 : Math.max(kinds.size(), plan.count());
    for (int dealt = 0; dealt < least || Instant.now().isBefore(end); dealt++) {
      if (deck.isEmpty()) {
        deck.addAll(nemesis.shuffled(kinds));
      }
      long goal = workload.commits() + COMMITS_FOR_EACH_FAULT;
      nemesis.inflict(deck.removeFirst()).map(Event::toString).ifPresent(progress);
      requireSound(nemesis.processes());
      awaitCommits(workload, goal);
    }
    nemesis.finish();
    kinds.stream()
        .map(Fault::toString)
        .filter(kind -> nemesis.faults().stream().noneMatch(fault -> fault.kind().equals(kind)))
        .forEach(missed::add);
  }

  private void awaitCommits(Workload workload, long goal) throws InterruptedException {
    Instant deadline = Instant.now().plus(operator.recovery());
    while (workload.commits() < goal) {
      if (Instant.now().isAfter(deadline)) {
        throw operator.overdue("commits have not resumed", operator.ailments());
      }
      Thread.sleep(POLL);
    }
  }

  /**
   * Here everything is read without each node in turn, so no one replica can cover for the rest.
   */
  private void readBack(Workload workload, Optional<Processes> local)
      throws IOException, InterruptedException {
    Status status = operator.awaitWhole();
    operator.await("transactions are still in doubt", now -> now.inDoubt() == 0);
    List<Integer> ids = status.ids();
    workload.readEverything(ids.getFirst());
    workload.writeEverything(ids.getLast());
    if (local.isEmpty() || status.holders().size() < 3) {
      workload.readEverything(ids.get(1 % ids.size()));
      return;
    }
    for (int node : status.holders()) {
      local.get().kill(List.of(node));
      workload.readEverything(ids.get((ids.indexOf(node) + 1) % ids.size()));
      local.get().start(node);
      operator.awaitWhole();
    }
    requireSound(local);
  }

  /** A node may have stopped because it saw data being lost, which only the others can show. */
  private void readWhatIsLeft(Workload workload) throws InterruptedException {
    try {
      Optional<Status> serving = operator.within(FAILOVER, Status::serves);
      if (serving.isPresent()) {
        progress.accept("A node has broken down. Reading back what the others have...");
        Status status = serving.get();
        workload.stop();
        workload.readEverything(status.ids().stream().filter(status::isUp).findFirst().orElse(0));
      }
    } catch (IOException failure) {
      progress.accept("Not all could be read back: " + failure.getMessage());
    }
  }

  private static void requireSound(Optional<Processes> local) throws IOException {
    if (local.isPresent()) {
      local.get().requireSound();
    }
  }

  private void noteWait(long dueNanos, long nowNanos, boolean answered) {
    ledgerWaits.add(nowNanos - clock.originNanos(), nowNanos - dueNanos, answered);
  }

  private void save(Nemesis nemesis, Verdict ledger) throws IOException {
    var faults = new ArrayList<>(nemesis.faults());
    for (int at = 0; at < faults.size(); at++) {
      double until = at + 1 < faults.size() ? faults.get(at + 1).from() : loadSeconds;
      faults.set(at, faults.get(at).withStall(ledgerWaits.stallMs(faults.get(at).from(), until)));
    }
    runFolder.save(
        new Run(
            plan.seed(),
            clock.originUnixMillis(),
            loadSeconds,
            retentionSeconds,
            faults,
            nemesis.changes(),
            unavailable,
            missed,
            ledger,
            ledgerWaits.points(loadSeconds, Plot.POINTS),
            breaches));
  }
}
