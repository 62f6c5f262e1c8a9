package dev.piecewise.cli.bench;

import dev.piecewise.audit.faults.Firewall;
import dev.piecewise.audit.ledger.Load;
import dev.piecewise.audit.operator.Processes;
import dev.piecewise.cli.audit.InProcessSubcommands;
import dev.piecewise.store.admin.ClusterSnapshot;
import dev.piecewise.store.admin.Exit;
import dev.piecewise.store.admin.LocalCluster;
import dev.piecewise.store.admin.Status;
import dev.piecewise.store.client.Cluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Strikes a loaded cluster with one fault after another, and lets it heal after each. */
final class FailoverBenchmark {
  /** A survey is work for every node, so they are few. */
  private static final Duration GLANCE = Duration.ofMillis(500);

  private static final Duration HEALING_LIMIT = Duration.ofMinutes(2);

  /** The lead need not return to a healed victim: the balancer may have had other plans. */
  private static final Duration LEAD_LIMIT = Duration.ofSeconds(30);

  /**
   * One fault. Times are numbers of ticks.
   *
   * @param back when the victim was let back, or the change was done
   * @param settled when every replica counted again, and the victim led what it had led
   * @param needlessLeaderChanges the shards that changed leaders, though they had not lost theirs
   */
  record Episode(
      BenchFault blow,
      int node,
      int shard,
      int struck,
      int back,
      int settled,
      int until,
      long needlessLeaderChanges) {}

  private final LocalCluster cluster;
  private final FailoverOptions options;
  private final int hottestSlot;
  private final Consumer<String> progress;
  private final Processes processes;
  private final Firewall firewall;

  FailoverBenchmark(
      LocalCluster cluster, FailoverOptions options, String hottestKey, Consumer<String> progress)
      throws IOException {
    this.cluster = cluster;
    this.options = options;
    this.hottestSlot = Cluster.slotOf(hottestKey);
    this.progress = progress;
    processes =
        new Processes(
            new InProcessSubcommands(cluster.folder().givenSecret()),
            cluster.folder().path(),
            cluster::ids,
            Map.of());
    firewall =
        new Firewall(cluster.config().nodes().stream().map(it -> it.peer().resolve()).toList());
    if (options.blows.contains(BenchFault.CUT_OFF) && !Firewall.isAvailable()) {
      throw new Exit(Exit.BAD_INPUT, "cut-off needs nft, and the right to use it.");
    }
  }

  List<Episode> run(Load load) throws IOException, InterruptedException {
    var relent = new Thread(this::relent);
    Runtime.getRuntime().addShutdownHook(relent);
    try {
      var episodes = new ArrayList<Episode>();
      Thread.sleep(options.rest);
      for (BenchFault benchFault : options.blows) {
        for (int time = 1; time <= options.times; time++) {
          progress.accept("Fault: %s, %d of %d...".formatted(benchFault, time, options.times));
          episodes.add(episode(benchFault, load));
        }
      }
      return episodes;
    } finally {
      Runtime.getRuntime().removeShutdownHook(relent);
      relent();
    }
  }

  private Episode episode(BenchFault benchFault, Load load)
      throws IOException, InterruptedException {
    ClusterSnapshot before = cluster.survey();
    Status status = before.status();
    Status.Shard hottest = status.ownerOf(hottestSlot);
    if (hottest.leader() == null) {
      throw new Exit(Exit.FAILED, "the hottest shard has no leader, even before the fault.");
    }
    int node =
        benchFault == BenchFault.KILL_COORDINATOR
            ? busiestThatLeadsNothing(status)
            : hottest.leader();
    int struck = load.awaitTick();
    switch (benchFault) {
      case KILL_COORDINATOR, KILL_LEADER -> cluster.kill(List.of(node));
      case PAUSE -> processes.pause(List.of(node));
      case PAUSE_ALL -> processes.pause(cluster.ids());
      case CUT_OFF -> firewall.cutOff(node);
      case SPLIT -> change("split", hottest, "--at=" + cutOf(hottest));
      case MOVE -> change("move", hottest, "--to=" + destinationOf(hottest, status));
      case HAND_OVER -> change("move", hottest, "--lead=" + nextMemberOf(hottest));
    }
    boolean reshards =
        List.of(BenchFault.SPLIT, BenchFault.MOVE, BenchFault.HAND_OVER).contains(benchFault);
    Thread.sleep(reshards ? Duration.ZERO : options.away);
    int back = load.awaitTick();
    switch (benchFault) {
      case KILL_COORDINATOR, KILL_LEADER -> cluster.start(node);
      case PAUSE -> processes.resume(List.of(node));
      case PAUSE_ALL -> processes.resume(cluster.ids());
      case CUT_OFF -> firewall.heal();
      case SPLIT, MOVE, HAND_OVER -> {}
    }
    List<Integer> deposed = reshards ? List.of(hottest.id()) : ledBy(node, status);
    awaitHealing(node, reshards ? List.of() : deposed);
    int settled = load.awaitTick();
    Thread.sleep(options.rest);
    long needless = newTerms(before, cluster.survey(), deposed);
    return new Episode(
        benchFault, node, hottest.id(), struck, back, settled, load.awaitTick(), needless);
  }

  private void awaitHealing(int node, List<Integer> led) throws InterruptedException {
    Instant start = Instant.now();
    while (true) {
      Thread.sleep(GLANCE);
      Status status = cluster.survey().status();
      Instant now = Instant.now();
      if (status.count(Status.Health.HEALTHY) == status.shards().size()) {
        if (ledBy(node, status).containsAll(led) || now.isAfter(start.plus(LEAD_LIMIT))) {
          return;
        }
      } else if (now.isAfter(start.plus(HEALING_LIMIT))) {
        throw new Exit(Exit.FAILED, "the cluster has not healed from a fault at node " + node);
      }
    }
  }

  private static List<Integer> ledBy(int node, Status status) {
    return status.shards().stream()
        .filter(shard -> shard.leader() != null && shard.leader() == node)
        .map(Status.Shard::id)
        .toList();
  }

  private static int busiestThatLeadsNothing(Status status) {
    return status.nodes().stream()
        .filter(node -> ledBy(node.id(), status).isEmpty())
        .max(Comparator.comparing(Status.Node::coordinated))
        .orElseThrow(() -> new Exit(Exit.BAD_INPUT, "every node leads: see --coordinators."))
        .id();
  }

  /** Gives the hottest slot away if it can, and leaves enough slots with it for more splits. */
  private int cutOf(Status.Shard shard) {
    int first = shard.slots().getFirst().getFirst();
    int end = shard.slots().getFirst().getLast() + 1;
    int step = Math.max(1, (end - first) / 5);
    return hottestSlot > first ? Math.min(hottestSlot, first + step) : end - step;
  }

  /** As many new nodes as there are, and those with the fewest shards to lead first. */
  private String destinationOf(Status.Shard shard, Status status) {
    return cluster.ids().stream()
        .filter(node -> !cluster.config().node(node).coordinatorOnly())
        .sorted(
            Comparator.comparing((Integer node) -> shard.replicas().contains(node))
                .thenComparing(node -> ledBy(node, status).size()))
        .limit(shard.replicas().size())
        .map(String::valueOf)
        .collect(Collectors.joining(","));
  }

  private static int nextMemberOf(Status.Shard shard) {
    List<Integer> members = shard.replicas();
    return members.get((members.indexOf(shard.leader()) + 1) % members.size());
  }

  private void change(String verb, Status.Shard shard, String how) {
    var outcome =
        new InProcessSubcommands(cluster.folder().givenSecret())
            .run(List.of(verb, "" + shard.id(), how, "--dir=" + cluster.folder().path()));
    if (!outcome.succeeded()) {
      throw new Exit(Exit.FAILED, verb + " failed: " + outcome.lastWords());
    }
  }

  private static long newTerms(
      ClusterSnapshot before, ClusterSnapshot after, List<Integer> excused) {
    Map<Integer, Long> was = termsIn(before);
    Map<Integer, Long> is = termsIn(after);
    return was.keySet().stream()
        .filter(shard -> !excused.contains(shard) && is.getOrDefault(shard, 0L) > was.get(shard))
        .count();
  }

  private static Map<Integer, Long> termsIn(ClusterSnapshot clusterSnapshot) {
    var terms = new HashMap<Integer, Long>();
    clusterSnapshot.reports().values().stream()
        .flatMap(report -> report.replicas().stream())
        .forEach(replica -> terms.merge(replica.shard(), replica.term(), Math::max));
    return terms;
  }

  private void relent() {
    try {
      firewall.heal();
      processes.resume(cluster.ids());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
