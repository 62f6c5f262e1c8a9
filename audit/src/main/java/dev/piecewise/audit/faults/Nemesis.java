package dev.piecewise.audit.faults;

import dev.piecewise.audit.faults.Fault.Means;
import dev.piecewise.audit.history.Stopwatch;
import dev.piecewise.audit.operator.Operator;
import dev.piecewise.audit.operator.Processes;
import dev.piecewise.audit.operator.Status;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;

/**
 * Hurts a cluster, one fault after another. Its seed fixes their order, their lengths and, as far
 * as shards are where they were, their victims.
 */
public final class Nemesis implements AutoCloseable {
  /** A fault that touches nothing is drawn afresh, so often at most. */
  private static final int TRIES = 4;

  private final Operator operator;
  private final Stopwatch clock;
  private final Status first;
  private final Path attic;
  private final Dice dice;
  private final Resharder resharder;
  private final Churn churn;

  /** Empty if the cluster is on other machines. */
  private final Optional<Harm> harm;

  private final Thread lastResort = new Thread(this::relent);
  private final List<Event> inflicted = new ArrayList<>();

  /** It keeps its tools and the nodes' older folders in the attic, and removes that at the end. */
  public Nemesis(
      Operator operator,
      Stopwatch clock,
      Optional<Path> localFolder,
      Path attic,
      int hottestSlot,
      long seed)
      throws IOException {
    this.operator = operator;
    this.clock = clock;
    this.attic = Files.createDirectories(attic);
    first = operator.status();
    dice = new Dice(new SplittableRandom(seed));
    resharder = new Resharder(operator, clock, first.holders(), hottestSlot);
    churn = new Churn(operator, clock, first.holders(), hottestSlot, dice.split());
    harm = localFolder.isEmpty() ? Optional.empty() : Optional.of(equip(localFolder.get()));
    Runtime.getRuntime().addShutdownHook(lastResort);
  }

  private Harm equip(Path folder) throws IOException {
    Optional<DiskShim> shim = DiskShim.buildIn(attic);
    Map<String, String> environment = shim.map(DiskShim::environment).orElse(Map.of());
    var processes = new Processes(operator.verbs(), folder, first.ids(), environment);
    return new Harm(
        processes, new Firewall(first.peerAddresses()), shim, new Damage(processes, attic));
  }

  public Optional<Processes> processes() {
    return harm.map(Harm::processes);
  }

  /** What a fault would take that is not to be had here, if anything. */
  public Optional<String> obstacleTo(Fault fault) {
    int holders = first.holders().size();
    String obstacle = null;
    if (harm.isEmpty() && fault.means() != Means.VERBS) {
      obstacle = "a cluster on this machine";
    } else if (holders < Change.REPLICAS) {
      obstacle = "three nodes with shards";
    } else if (fault.moves() && holders == Change.REPLICAS) {
      obstacle = "four nodes with shards";
    } else if (fault.means() == Means.FIREWALL && !Firewall.isAvailable()) {
      obstacle = "nftables and root";
    } else if (fault.means() == Means.DISK_SHIM && harm.get().shim().isEmpty()) {
      obstacle = "Linux and a C compiler";
    }
    return Optional.ofNullable(obstacle);
  }

  /** For faults of the disk, restarts every node with the shim, and copies its folder meanwhile. */
  public void prepareFor(List<Fault> faults) throws IOException, InterruptedException {
    if (faults.stream().anyMatch(f -> f.means() == Means.DISK_SHIM || f == Fault.OLDER_FOLDER)) {
      double from = clock.seconds();
      Harm tools = harm.orElseThrow();
      tools.processes().kill(first.ids());
      for (int node : first.ids()) {
        tools.damage().backUp(node);
      }
      tools.processes().startAll();
      note(Fault.KILL_ALL, "to copy their folders", from);
    }
  }

  /** From now on, shards split and move behind whatever else goes on. */
  public void startChurn() {
    churn.start();
  }

  /** Stands in for a fault when they come by other means. */
  public void idle() throws InterruptedException {
    churn.splitNext();
    dice.hold(3_000, 6_000);
  }

  public List<Fault> shuffled(List<Fault> faults) {
    return dice.shuffled(faults);
  }

  /**
   * Inflicts a fault and ends it. The next may strike while the cluster is still recovering, unless
   * it damages a disk: the store assumes one damaged disk in a shard at a time.
   *
   * @return nothing if it found nothing to hit
   */
  public Optional<Event> inflict(Fault fault) throws IOException, InterruptedException {
    Dice own = dice.split();
    for (int tries = 0; tries < TRIES; tries++) {
      try {
        return Optional.of(fault.reshards() ? reshard(fault, own) : hurt(fault, own));
      } catch (Miss _) {
        // Another draw may find something.
      } finally {
        own.hold(200, 2_000);
      }
    }
    return Optional.empty();
  }

  private Event hurt(Fault fault, Dice own) throws IOException, InterruptedException {
    Status status;
    if (fault.means() == Means.FILES) {
      churn.holdOff();
      status = operator.awaitWhole();
      churn.carryOn();
    } else {
      status = operator.status();
    }
    if (own.oneIn(2)) {
      churn.splitNext();
    }
    own.hold(0, 400);
    double from = clock.seconds();
    return note(fault, harm.orElseThrow().inflict(fault, status, own), from);
  }

  private Event reshard(Fault fault, Dice own) throws IOException, InterruptedException {
    churn.holdOff();
    try {
      Status status = operator.awaitWhole();
      double from = clock.seconds();
      String detail =
          fault.means() == Means.VERBS
              ? resharder.undisturbed(fault, status, own)
              : resharder.killedHalfWay(fault, status, processes().orElseThrow(), own);
      return note(fault, detail, from);
    } finally {
      churn.carryOn();
    }
  }

  /** Lets the last change finish, which it must. */
  public void finish() throws InterruptedException {
    churn.holdOff();
    churn.stop();
  }

  public List<Event> faults() {
    return List.copyOf(inflicted);
  }

  /** The splits and moves that ran behind the faults. */
  public List<Event> changes() {
    return churn.finished();
  }

  @Override
  public void close() throws IOException {
    churn.stop();
    Runtime.getRuntime().removeShutdownHook(lastResort);
    relent();
    Vandal.erase(attic);
  }

  private void relent() {
    try {
      if (harm.isPresent()) {
        harm.get().relent();
      }
    } catch (IOException failure) {
      System.err.println("A fault may still be in force: " + failure.getMessage());
    }
  }

  private Event note(Fault fault, String detail, double from) {
    inflicted.add(new Event(fault.toString(), detail, from, clock.seconds(), null));
    return inflicted.getLast();
  }
}
