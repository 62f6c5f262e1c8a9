package dev.piecewise.cli.bench;

import dev.piecewise.audit.ledger.Ledger;
import dev.piecewise.audit.ledger.Load;
import dev.piecewise.audit.ledger.LoadStatistics;
import dev.piecewise.audit.ledger.Traffic;
import dev.piecewise.audit.ledger.Verdict;
import dev.piecewise.store.admin.Exit;
import dev.piecewise.store.admin.LocalCluster;
import dev.piecewise.store.admin.ScratchCluster;
import dev.piecewise.store.admin.ShapeOptions;
import dev.piecewise.store.admin.Status;
import dev.piecewise.store.admin.Status.Health;
import dev.piecewise.store.client.Cluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(
    name = "demo",
    description =
        "Starts a local cluster, commits transfers, kills a leader, audits, and cleans up.")
public final class DemoCommand implements Callable<Integer> {
  private static final int NODES = 3;
  private static final int SHARDS = 16;
  private static final int ACCOUNTS = 10_000;
  private static final int TRANSFERS_PER_SECOND = 200;
  private static final Duration BEFORE_THE_KILL = Duration.ofSeconds(6);
  private static final Duration AFTER_THE_KILL = Duration.ofSeconds(3);
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  @Spec private CommandSpec spec;

  @Override
  public Integer call() throws Exception {
    Verdict verdict;
    try (var scratch = new ScratchCluster("demo")) {
      out()
          .printf("1. Starting %d nodes, with three copies of each of %d shards.%n", NODES, SHARDS);
      verdict = play(scratch.up(new ShapeOptions().orElse(NODES, SHARDS)));
    }
    out()
        .println(
            "6. The cluster is stopped and its folder removed. For one that stays: ./piecewise up");
    return verdict.passed() ? Exit.HELD : Exit.FAILED;
  }

  private Verdict play(LocalCluster cluster) throws IOException, InterruptedException {
    long seed = ThreadLocalRandom.current().nextLong();
    var ledger =
        new Ledger(
            cluster.survey().forClients(),
            ACCOUNTS,
            Ledger.ZIPF,
            seed,
            cluster.config().retention());
    out()
        .printf(
            "2. Opening %,d accounts, and offering %d transfers a second, each across shards.%n",
            ACCOUNTS, TRANSFERS_PER_SECOND);
    ledger.openAccounts();
    int victim;
    LoadStatistics loadStatistics;
    var traffic =
        new Traffic(TRANSFERS_PER_SECOND, BEFORE_THE_KILL, PATIENCE.multipliedBy(2), 1, 4);
    try (Load load = ledger.offer(traffic)) {
      load.awaitWarmUp();
      victim = killLeaderOfHottestAccount(cluster, ledger);
      long before = ledger.acknowledged();
      Thread.sleep(AFTER_THE_KILL);
      loadStatistics = load.stop();
      out()
          .printf(
              "   %,d more transfers committed without it. The longest wait was %.0f ms.%n",
              ledger.acknowledged() - before, loadStatistics.all().longestMs());
    }

    out().printf("4. Restarting node %d, which must catch up before it counts.%n", victim);
    cluster.start(victim);
    await(cluster, "every replica to catch up", Status::allHealthy);

    out()
        .println("5. Auditing every balance and journal entry against what the clients were told.");
    Verdict verdict = ledger.audit();
    out()
        .printf(
            "   The touched accounts opened with %,d and now hold %,d: %s.%n",
            verdict.openingMoney(),
            verdict.money(),
            verdict.money() == verdict.openingMoney() ? "no money was lost" : "THAT IS WRONG");
    out().print("   ");
    BenchReport.printAudit(verdict, out());
    return verdict;
  }

  private int killLeaderOfHottestAccount(LocalCluster cluster, Ledger ledger)
      throws InterruptedException {
    int slot = Cluster.slotOf(ledger.hottestKey());
    Status.Shard shard = await(cluster, "a leader", Status::allHealthy).ownerOf(slot);
    out().printf("   %,d transfers have committed.%n", ledger.acknowledged());
    out()
        .printf(
            "3. kill -9 of node %d, which leads shard %d, home of the busiest account.%n",
            shard.leader(), shard.id());
    cluster.kill(List.of(shard.leader()));
    Status after = await(cluster, "new leaders", status -> status.count(Health.UNAVAILABLE) == 0);
    out().printf("   Node %d has taken over.%n", after.ownerOf(slot).leader());
    return shard.leader();
  }

  private static Status await(LocalCluster cluster, String what, Predicate<Status> condition)
      throws InterruptedException {
    return cluster
        .await(PATIENCE, condition)
        .orElseThrow(() -> new Exit(Exit.FAILED, "waited in vain for " + what + "."));
  }

  private PrintWriter out() {
    return spec.commandLine().getOut();
  }
}
