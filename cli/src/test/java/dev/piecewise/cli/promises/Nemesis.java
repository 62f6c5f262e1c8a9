package dev.piecewise.cli.promises;

import dev.piecewise.audit.history.Recorder;
import dev.piecewise.cli.TestCluster;
import dev.piecewise.cli.cluster.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** Hurts a cluster. Its seed fixes the faults, their victims and their lengths. */
final class Nemesis {
  enum Fault {
    KILL,
    KILL_TWO,
    KILL_ALL,
    PAUSE,
    PAUSE_ALL,
    /** Of each node in turn, too briefly for one failover to end before the next. */
    STUTTER,
    ERASED_FOLDER,
    OLDER_FOLDER,
    CUT_OFF,
    CUT_INCOMING,
    CUT_OUTGOING,
    CUT_ONE_LINK;

    boolean needsFirewall() {
      return name().startsWith("CUT");
    }
  }

  private final TestCluster cluster;
  private final Firewall firewall;
  private final Recorder clock;
  private final Path attic;
  private final int nodes;
  private final int shardHolders;
  private final Random random;
  private final List<String> diary = new ArrayList<>();
  private long droppedPackets;

  /** The first {@code shardHolders} nodes have disks worth damaging. */
  Nemesis(
      TestCluster cluster,
      int shardHolders,
      Firewall firewall,
      Recorder clock,
      Path attic,
      long seed) {
    this.cluster = cluster;
    this.shardHolders = shardHolders;
    this.firewall = firewall;
    this.clock = clock;
    this.attic = attic;
    nodes = cluster.status().nodes().size();
    random = new Random(seed);
  }

  /** What it did and when, by the history's clock. */
  List<String> diary() {
    return diary;
  }

  long droppedPackets() {
    return droppedPackets;
  }

  /** Gives every node an older folder to come back with. */
  void backUpAll() throws IOException {
    note("kill all, and copy their folders");
    cluster.killAll();
    for (int node = 0; node < shardHolders; node++) {
      replace(backup(node), cluster.data(node));
    }
    cluster.run("up").succeeds();
  }

  List<Fault> shuffled(List<Fault> faults) {
    var deck = new ArrayList<>(faults);
    Collections.shuffle(deck, random);
    return deck;
  }

  /** Inflicts a fault and ends it. The next may strike while the cluster is still recovering. */
  void inflict(Fault fault) throws IOException, InterruptedException {
    boolean anyNode = fault == Fault.KILL_TWO || fault == Fault.STUTTER || random.nextInt(4) == 0;
    List<Integer> victims = draw(anyNode ? nodes : shardHolders);
    int victim = victims.getFirst();
    switch (fault) {
      case KILL -> kill(victims.subList(0, 1));
      case KILL_TWO -> kill(victims.subList(0, 2));
      case KILL_ALL -> killAll();
      case PAUSE -> pause(victims.subList(0, 1), 500, 3_000);
      case PAUSE_ALL -> pause(draw(nodes), 500, 1_500);
      case STUTTER -> {
        for (int node : victims) {
          pause(List.of(node), 200, 700);
        }
      }
      case ERASED_FOLDER, OLDER_FOLDER -> damage(fault, draw(shardHolders));
      case CUT_OFF -> cut(victim, allBut(victim), allBut(victim));
      case CUT_INCOMING -> cut(victim, allBut(victim), List.of());
      case CUT_OUTGOING -> cut(victim, List.of(), allBut(victim));
      case CUT_ONE_LINK -> cut(victim, victims.subList(1, 2), victims.subList(1, 2));
    }
    note(fault + " is over");
    hold(200, 2_000);
  }

  private void kill(List<Integer> victims) throws IOException, InterruptedException {
    note("kill " + victims);
    victims.forEach(cluster::kill);
    if (random.nextBoolean() && victims.getFirst() < shardHolders) {
      replace(backup(victims.getFirst()), cluster.data(victims.getFirst()));
    }
    hold(0, 2_000);
    victims.forEach(cluster::start);
  }

  private void killAll() {
    note("kill all");
    cluster.killAll();
    cluster.run("up").succeeds();
  }

  private void pause(List<Integer> victims, int leastMillis, int mostMillis)
      throws InterruptedException {
    note("pause " + victims);
    victims.forEach(cluster::pause);
    hold(leastMillis, mostMillis);
    victims.forEach(cluster::resume);
  }

  /**
   * At the worst moment: one node has missed the latest writes, and of the two that have them one
   * is silent while the other forgets. If the forgetful one then counted, they would be lost.
   */
  private void damage(Fault fault, List<Integer> order) throws IOException, InterruptedException {
    int forgetful = order.get(0);
    int witness = order.get(1);
    int laggard = order.get(2);
    // The store assumes one damaged disk in a shard at a time.
    cluster.awaitHealthy();
    note("pause " + laggard);
    cluster.pause(laggard);
    hold(1_500, 2_500);
    note("pause " + witness + ", and give " + forgetful + " an " + fault);
    cluster.pause(witness);
    cluster.kill(forgetful);
    if (fault == Fault.OLDER_FOLDER) {
      replace(cluster.data(forgetful), backup(forgetful));
    } else {
      Folders.erase(cluster.data(forgetful));
    }
    cluster.start(forgetful);
    note("resume " + laggard);
    cluster.resume(laggard);
    hold(1_500, 2_500);
    cluster.resume(witness);
  }

  private void cut(int victim, List<Integer> deafTo, List<Integer> muteTo)
      throws InterruptedException {
    note("cut " + victim + " from hearing " + deafTo + " and from reaching " + muteTo);
    deafTo.forEach(other -> firewall.cut(other, victim));
    muteTo.forEach(other -> firewall.cut(victim, other));
    hold(1_500, 4_000);
    droppedPackets += firewall.heal();
  }

  private List<Integer> draw(int among) {
    var order = new ArrayList<>(IntStream.range(0, among).boxed().toList());
    Collections.shuffle(order, random);
    return order;
  }

  private List<Integer> allBut(int node) {
    return IntStream.range(0, nodes).filter(other -> other != node).boxed().toList();
  }

  private void hold(int leastMillis, int mostMillis) throws InterruptedException {
    Thread.sleep(random.nextInt(leastMillis, mostMillis));
  }

  private void note(String event) {
    diary.add("%.6f %s".formatted(clock.nowNanos() / 1e9, event));
  }

  private Path backup(int node) {
    return attic.resolve("backup-" + node);
  }

  private static void replace(Path folder, Path with) throws IOException {
    Folders.erase(folder);
    try (var paths = Files.walk(with)) {
      for (Path path : paths.toList()) {
        Files.copy(path, folder.resolve(with.relativize(path)));
      }
    }
  }
}
