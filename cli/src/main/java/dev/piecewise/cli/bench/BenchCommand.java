package dev.piecewise.cli.bench;

import dev.piecewise.audit.ledger.Connections;
import dev.piecewise.audit.ledger.Generators;
import dev.piecewise.audit.ledger.Ledger;
import dev.piecewise.audit.ledger.RetryPolicy;
import dev.piecewise.audit.ledger.Skew;
import dev.piecewise.audit.ledger.Traffic;
import dev.piecewise.runtime.codec.Json;
import dev.piecewise.store.admin.ClusterSnapshot;
import dev.piecewise.store.admin.Exit;
import dev.piecewise.store.admin.LedgerKeys;
import dev.piecewise.store.admin.LocalCluster;
import dev.piecewise.store.admin.ScratchCluster;
import dev.piecewise.store.admin.ShapeOptions;
import dev.piecewise.store.admin.Status;
import dev.piecewise.store.admin.Status.Health;
import dev.piecewise.store.admin.TargetOptions;
import dev.piecewise.store.backup.KeySource;
import dev.piecewise.store.client.Cluster;
import dev.piecewise.store.node.Address;
import dev.piecewise.store.node.ClusterConfig;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "bench",
    sortOptions = false,
    showDefaultValues = true,
    description = {
      "Runs the ledger workload, open-loop, and audits it.",
      "With neither --dir nor --connect it starts a cluster of its own, with --nodes 12 and"
          + " --shards 256 unless told otherwise, and removes it afterwards. Exits with 1 if the"
          + " audit fails; the report says whether the waits were within their limits."
    })
public final class BenchCommand implements Callable<Integer> {
  /** Beyond this, writing or reading every account would take hours. */
  private static final long MOST_ACCOUNTS_UNLESS_LOADED = 1_000_000_000;

  private static final Duration ELECTION_PATIENCE = Duration.ofSeconds(30);
  private static final Duration BETWEEN_SURVEYS = Duration.ofMillis(500);

  @Spec private CommandSpec spec;

  @Option(
      names = "--rate",
      split = ",",
      paramLabel = "N",
      defaultValue = "5000",
      description = "Transfers offered each second. Several are offered in turn, each for --time.")
  private List<Integer> rates;

  @Option(
      names = "--time",
      paramLabel = "T",
      description = "How long to measure, as 60s or 10m.",
      defaultValue = "60s")
  private Duration time;

  @Option(
      names = "--warm-up",
      paramLabel = "T",
      description = "Rising load before that, not measured.",
      defaultValue = "45s")
  private Duration warmUp;

  @Option(names = "--accounts", paramLabel = "N", description = "Accounts, all of them stored.")
  private long accounts = 1_000_000;

  @Option(names = "--zipf", paramLabel = "S", description = "The skew; 0 is uniform.")
  private double zipf = Ledger.ZIPF;

  /**
   * Measures other loads, and gains no speed. It is off since the targets are for the plain ledger.
   * Turn it on to see how a skew or other work changes the waits. journal/speed.md and
   * journal/overload.md have the figures.
   */
  @Option(
      names = "--traffic",
      split = ",",
      paramLabel = "KIND",
      converter = WorkloadVariant.ByWord.class,
      description = {
        "Changes the ledger: uniform; one-key, in every transfer; moving, hot spots every 2 s;"
            + " hot-reads, eight times as many; bursts, of four times the rate for 100 ms a"
            + " second; hottest-share, only what touches the hottest of 256 shards among 4"
            + " billion accounts, of which --rate 3550 is the share of 40,000;"
            + " patient, clients that resend after 3 s of silence in place of 100 ms.",
        "Or adds to it: wide, TXN and MGET of 100 accounts; watch, loops; large, values; stock,"
            + " MULTI/EXEC, SET and GET; history, an XADD on both accounts of each transfer."
      })
  private List<WorkloadVariant> twists = List.of();

  @Option(names = "--seed", paramLabel = "N", description = "Default: a fresh one.")
  private Long seed;

  /**
   * Saves writing the accounts, though it reads them all; the gain was not measured. It is off
   * since a new cluster has none. Turn it on for a later run on the same cluster. No journal entry
   * covers it, though journal/first-version.md uses it.
   */
  @Option(names = "--reuse", description = "Goes on from the balances that an earlier run left.")
  private boolean reuse;

  /**
   * Saves writing or reading all the accounts, which would also warm the caches; the gain was not
   * measured. It is off since the opening balances are then assumed. Turn it on for every run after
   * {@code up --load-ledger}. See journal/loading.md.
   */
  @Option(
      names = "--loaded",
      description =
          "The accounts are as --load-ledger and earlier runs with this flag left them, so it"
              + " need not open them.")
  private boolean loaded;

  @Option(
      names = "--connections",
      paramLabel = "N",
      description = "In all. Transfers and reads are multiplexed on them.")
  private int connections = 128;

  /**
   * At 30,000 transfers a second, two runs with pools of 8 kept up, with a p99 of 111 and 231 ms,
   * where runs on shared connections fell behind by up to seconds. Pools are off since they are
   * kinder to the store than the shared connections of the other figures. Turn them on to compare
   * with older versions. The gain of {@code separate} was not measured. See journal/rounds.md.
   */
  @Option(
      names = "--connection-use",
      paramLabel = "USE",
      description =
          "shared; separate, where a quarter carry all the reads; or pooled, where each load thread"
              + " has --connections to each node, and each read gets an idle one of its own.")
  private Connections.Use use = Connections.Use.SHARED;

  /**
   * Measures how much of the peak is kept under overload, and gains no speed. It is off since it
   * swamps the cluster. Turn it on after a change to admission control. With stubborn clients, one
   * run kept 34%. See journal/admission.md.
   */
  @Option(
      names = "--overload",
      arity = "0..1",
      fallbackValue = "yielding",
      paramLabel = "CLIENTS",
      description =
          "Climbs from --rate to the peak, offers three times that for --time, and returns to"
              + " normal. Yielding clients accept a refusal; stubborn ones resend 5 ms later.")
  private OverloadBenchmark.Clients overload;

  @Mixin private ViaOption via;
  @Mixin private GeneratorOptions sharing;

  @Option(names = "--timeline", description = "Shows each second; with --json, each tenth too.")
  private boolean timeline;

  @Option(names = "--json", description = "Prints one JSON document.")
  private boolean json;

  @Mixin private FailoverOptions drill;
  @Mixin private TargetOptions target;
  @Mixin private ShapeOptions shape;

  @Override
  public Integer call() throws Exception {
    requireOneKindOfRun();
    int rate = rates.getFirst();
    RetryPolicy retryPolicy = WorkloadVariant.habits(twists);
    int lanes = Run.lanesFor(rate, retryPolicy);
    Traffic traffic =
        Exit.onBadInput(
            () ->
                new Traffic(
                    rate, warmUp, time, lanes, new Connections(use, connections), retryPolicy));
    Report report;
    if (target.isGiven()) {
      if (!shape.isBlank()) {
        throw new Exit(Exit.BAD_INPUT, "a running cluster is as it is: give its flags to up.");
      }
      try (Generators generators = sharing.meet()) {
        requireSameFlags(generators);
        report = run(target.config(), target.local(), traffic, generators);
        if (generators.index() > 0) {
          progress("Generator 0 has the report.");
          if (json) {
            spec.commandLine()
                .getOut()
                .println(Json.write(Map.of("audit_passed", report.auditPassed())));
          }
          return report.auditPassed() ? Exit.HELD : Exit.FAILED;
        }
      }
    } else {
      try (var scratch = new ScratchCluster("bench", target.givenSecret())) {
        progress("Starting a cluster for this run...");
        if (drill.blows.contains(BenchFault.KILL_COORDINATOR)) {
          shape.wantCoordinator();
        }
        loaded = true;
        KeySource keys = Exit.onBadInput(() -> new LedgerKeys(accounts));
        LocalCluster cluster = scratch.up(shape.orElse(12, 256), Optional.of(keys));
        report = run(cluster.config(), Optional.of(cluster), traffic, Generators.alone());
      }
    }
    PrintWriter out = spec.commandLine().getOut();
    if (json) {
      out.println(Json.write(report));
    } else {
      report.printSummary(out);
    }
    return report.auditPassed() ? Exit.HELD : Exit.FAILED;
  }

  private void requireOneKindOfRun() {
    boolean faults = !drill.blows.isEmpty();
    if (Collections.frequency(List.of(faults, rates.size() > 1, overload != null), true) > 1) {
      throw new Exit(Exit.BAD_INPUT, "give one of --fault, --overload and several rates.");
    } else if (Collections.min(rates) < 1 || drill.times < 1) {
      throw new Exit(Exit.BAD_INPUT, "rates and --faults must be above zero.");
    } else if (faults && (target.isGiven() && target.local().isEmpty())) {
      throw new Exit(Exit.BAD_INPUT, "--fault needs a cluster on this machine.");
    } else if (faults && !WorkloadVariant.sidelines(twists).isEmpty()) {
      throw new Exit(Exit.BAD_INPUT, "--fault runs the ledger with nothing beside it.");
    } else if (sharing.isGiven() && (faults || !target.isGiven())) {
      throw new Exit(Exit.BAD_INPUT, "several generators need --connect or --dir, and no --fault.");
    } else if (sharing.isGiven() && !WorkloadVariant.sidelines(twists).isEmpty()) {
      throw new Exit(Exit.BAD_INPUT, "several generators run the ledger with nothing beside it.");
    } else if (accounts > MOST_ACCOUNTS_UNLESS_LOADED && (reuse || (target.isGiven() && !loaded))) {
      throw new Exit(
          Exit.BAD_INPUT,
          "for over a billion accounts, found the cluster with --load-ledger and give --loaded.");
    }
  }

  private void requireSameFlags(Generators generators) throws IOException {
    String own =
        Arrays.asList(
                rates,
                time,
                warmUp,
                accounts,
                zipf,
                twists,
                seed,
                reuse,
                loaded,
                connections,
                use,
                overload)
            .toString();
    if (!generators.gather(own, String.class).stream().allMatch(own::equals)) {
      throw new Exit(Exit.BAD_INPUT, "the generators were given different flags.");
    } else if (use != Connections.Use.POOLED) {
      Exit.onBadInput(() -> new Connections(use, connections / generators.count()));
    }
  }

  private Report run(
      ClusterConfig config, Optional<LocalCluster> local, Traffic traffic, Generators generators)
      throws IOException, InterruptedException {
    int rate = rates.getFirst();
    // Generators that each made a survey could choose different nodes.
    Survey survey =
        generators.gather(generators.index() == 0 ? survey(config) : null, Survey.class).getFirst();
    long chosenSeed = survey.seed;
    var nodes =
        new Cluster(
            survey.via.stream().map(Address::resolve).toList(),
            ClusterSnapshot.clientDialler(config),
            survey.shardOfSlot::get);
    Skew skew = Exit.onBadInput(() -> WorkloadVariant.skew(twists, zipf, rate));
    Ledger ledger =
        Exit.onBadInput(
            () ->
                new Ledger(
                    nodes,
                    accounts,
                    skew,
                    chosenSeed,
                    Duration.ofSeconds(survey.retentionSeconds),
                    generators));
    if (reuse) {
      progress("Reading %,d accounts...".formatted(accounts));
      ledger.adoptAccounts();
    } else if (loaded) {
      ledger.adoptFoundingBalances();
    } else {
      progress("Opening %,d accounts...".formatted(accounts));
      ledger.openAccounts();
    }

    var setting =
        new BenchReport.Setting(
            config.nodes().size(),
            config.shards(),
            accounts,
            skew.zipf(),
            chosenSeed,
            rate,
            twists.stream().map(WorkloadVariant::word).toList());
    var run =
        new Run(
            config,
            local.isPresent(),
            ledger,
            generators,
            WorkloadVariant.sidelines(twists),
            setting,
            this::progress,
            generators.index() == 0 ? this::showFigures : _ -> {});
    String hottest = ledger.hottestKey();
    progress("The hottest account is %s, on shard %d.".formatted(hottest, nodes.shardOf(hottest)));
    progress("Warming up for %d s, then measuring...".formatted(warmUp.toSeconds()));
    if (overload != null) {
      return new OverloadBenchmark(run, traffic).offer(overload);
    }
    if (rates.size() > 1) {
      return RateSweepReport.climb(run, traffic, rates);
    }
    if (!drill.blows.isEmpty()) {
      return run.undergo(
          new FailoverBenchmark(local.orElseThrow(), drill, ledger.hottestKey(), this::progress),
          traffic);
    }
    Run.Measured measured = run.measure(traffic);
    return run.audited(audit -> new BenchReport(setting, measured, timeline, audit));
  }

  /** What generator 0 settles for all. */
  record Survey(long seed, List<Address> via, List<Integer> shardOfSlot, long retentionSeconds) {}

  private Survey survey(ClusterConfig config) throws InterruptedException {
    long chosenSeed = seed == null ? ThreadLocalRandom.current().nextLong(1L << 48) : seed;
    ClusterSnapshot snapshot = awaitService(config);
    snapshot.requireAccess();
    return new Survey(
        chosenSeed,
        Exit.onBadInput(() -> via.choose(snapshot, connections, chosenSeed)),
        IntStream.range(0, Cluster.SLOTS).mapToObj(snapshot.atlas()::shardOf).toList(),
        snapshot.atlas().config().retention().toSeconds());
  }

  /** Among many shards one is often between leaders, so each need only be seen to serve once. */
  private static ClusterSnapshot awaitService(ClusterConfig config) throws InterruptedException {
    Instant deadline = Instant.now().plus(ELECTION_PATIENCE);
    ClusterSnapshot snapshot = ClusterSnapshot.of(config);
    Set<Integer> waiting = unavailableIn(snapshot);
    while (!waiting.isEmpty()) {
      if (Instant.now().isAfter(deadline)) {
        throw new Exit(Exit.FAILED, waiting.size() + " shards do not serve: see status.");
      }
      Thread.sleep(BETWEEN_SURVEYS);
      snapshot = ClusterSnapshot.of(config);
      waiting.retainAll(unavailableIn(snapshot));
    }
    return snapshot;
  }

  private static Set<Integer> unavailableIn(ClusterSnapshot snapshot) {
    return snapshot.status().shards().stream()
        .filter(shard -> shard.state() == Health.UNAVAILABLE)
        .map(Status.Shard::id)
        .collect(Collectors.toCollection(HashSet::new));
  }

  /** With {@code --json}, standard output is kept for the one document. */
  private void showFigures(Report report) {
    PrintWriter out = json ? spec.commandLine().getErr() : spec.commandLine().getOut();
    if (timeline && !json) {
      report.printTimeline(out);
    }
    report.printFigures(out);
    out.flush();
  }

  private void progress(String line) {
    spec.commandLine().getErr().println(line);
  }
}
