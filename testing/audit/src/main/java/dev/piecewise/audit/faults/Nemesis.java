package dev.piecewise.audit.faults;

import dev.piecewise.audit.faults.Fault.Means;
import dev.piecewise.audit.history.Stopwatch;
import dev.piecewise.audit.operator.Nodes;
import dev.piecewise.audit.operator.Operator;
import dev.piecewise.audit.operator.Processes;
import dev.piecewise.audit.operator.Status;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * Hurts a cluster, one fault after another. Its seed fixes their order, their lengths and, as far
 * as shards are where they were, their victims.
 */
public final class Nemesis implements AutoCloseable {
  /** A fault that touches nothing is drawn afresh, so often at most. */
  private static final int TRIES = 4;

  private final Operator operator;
  private final Stopwatch clock;
  private final Nodes nodes;
  private final int hottestSlot;
  private final Path attic;
  private final FaultRandom faultRandom;
  private final Resharder resharder;
  private final Churn churn;

  /** Empty if the cluster is on other machines. */
  private final Optional<LocalFaults> harm;

  private final Optional<Membership> membership;
  private final Optional<ForeignFolder> foreignFolder;

  /** The changes of membership that take turns behind other faults. */
  private final List<Fault> behindFaults = new ArrayList<>();

  private final List<Event> membershipChanges = new ArrayList<>();
  private final Thread lastResort = new Thread(this::relent);
  private final List<Event> inflicted = new ArrayList<>();

  /** It keeps its tools and the nodes' older folders in the attic, and removes that at the end. */
  public Nemesis(
      Operator operator,
      Nodes nodes,
      Stopwatch clock,
      Optional<Path> localFolder,
      Path attic,
      int hottestSlot,
      long seed)
      throws IOException {
    this.operator = operator;
    this.clock = clock;
    this.attic = Files.createDirectories(attic);
    this.nodes = nodes;
    this.hottestSlot = hottestSlot;
    faultRandom = new FaultRandom(new SplittableRandom(seed));
    resharder = new Resharder(operator, clock, nodes, hottestSlot);
    churn = new Churn(operator, clock, nodes, hottestSlot, faultRandom.split());
    harm = localFolder.isEmpty() ? Optional.empty() : Optional.of(equip(localFolder.get()));
    membership =
        harm.map(it -> new Membership(operator, nodes, it.processes(), it.damage(), hottestSlot));
    foreignFolder =
        processes().map(it -> new ForeignFolder(operator, nodes, it, attic.resolve("foreign")));
    Runtime.getRuntime().addShutdownHook(lastResort);
  }

  private LocalFaults equip(Path folder) throws IOException {
    Optional<DiskShim> shim = DiskShim.buildIn(attic);
    Map<String, String> environment = shim.map(DiskShim::environment).orElse(Map.of());
    var processes = new Processes(operator.verbs(), folder, nodes::ids, environment);
    return new LocalFaults(
        processes, new Firewall(nodes.peers()), shim, new Damage(processes, attic));
  }

  public Optional<Processes> processes() {
    return harm.map(LocalFaults::processes);
  }

  /** What a fault would take that is not to be had here, if anything. */
  public Optional<String> obstacleTo(Fault fault) {
    int holders = nodes.holders().size();
    String obstacle = null;
    if (harm.isEmpty() && fault.means() != Means.VERBS) {
      obstacle = "a cluster on this machine";
    } else if (holders < Change.REPLICAS) {
      obstacle = "three nodes with shards";
    } else if (fault.moves() && holders == Change.REPLICAS) {
      obstacle = "four nodes with shards";
    } else if (fault.cutsLinks() && !Firewall.isAvailable()) {
      obstacle = "nftables and root";
    } else if (fault.means() == Means.DISK_SHIM && harm.get().shim().isEmpty()) {
      obstacle = "Linux and a C compiler";
    }
    return Optional.ofNullable(obstacle);
  }

  /** Does what is best done before the load begins. */
  public void prepareBeforeLoad(List<Fault> faults) throws IOException, InterruptedException {
    if (faults.contains(Fault.FOREIGN_FOLDER)) {
      foreignFolder.orElseThrow().foundOtherCluster();
    }
  }

  /** For faults of the disk, restarts every node with the shim, and copies its folder meanwhile. */
  public void prepareFor(List<Fault> faults) throws IOException, InterruptedException {
    if (faults.stream().anyMatch(f -> f.means() == Means.DISK_SHIM || f == Fault.OLDER_FOLDER)) {
      double from = clock.seconds();
      LocalFaults tools = harm.orElseThrow();
      tools.processes().kill(nodes.ids());
      for (int node : nodes.ids()) {
        tools.damage().backUp(node);
      }
      tools.processes().startAll();
      note(Fault.KILL_ALL, "to copy their folders", from);
    }
  }

  /**
   * From now on, shards split and move behind whatever else goes on. So do the changes of
   * membership that are among the faults.
   */
  public void startChurn(List<Fault> faults) {
    faults.stream().filter(fault -> fault.means() == Means.MEMBERSHIP).forEach(behindFaults::add);
    churn.start();
  }

  /** Stands in for a fault when they come by other means. */
  public void idle() throws InterruptedException {
    churn.splitNext();
    faultRandom.hold(3_000, 6_000);
  }

  public List<Fault> shuffled(List<Fault> faults) {
    return faultRandom.shuffled(faults);
  }

  /**
   * Inflicts a fault and ends it. The next may strike while the cluster is still recovering, unless
   * it damages a disk: the store assumes one damaged disk in a shard at a time.
   *
   * @return nothing if it found nothing to hit
   */
  public Optional<Event> inflict(Fault fault) throws IOException, InterruptedException {
    FaultRandom own = faultRandom.split();
    for (int tries = 0; tries < TRIES; tries++) {
      try {
        return Optional.of(strike(fault, own));
      } catch (IneffectiveFault _) {
        // Another draw may find something.
      } finally {
        own.hold(200, 2_000);
      }
    }
    return Optional.empty();
  }

  private Event strike(Fault fault, FaultRandom own) throws IOException, InterruptedException {
    return switch (fault) {
      case SPLIT, MOVE, KILLED_SPLIT, KILLED_MOVE -> withoutChurn(fault, () -> reshard(fault, own));
      case JOIN, DRAIN, REMOVE ->
          withoutChurn(
              fault, () -> membership.orElseThrow().prepare(fault, true, own).step().run());
      case STALE_TOGETHER, STALE_TOGETHER_CUT_OFF, STALE_IN_TURN, STALE_IN_TURN_CUT_OFF -> {
        var stale =
            new StaleReplicas(operator, harm.orElseThrow(), membership.orElseThrow(), hottestSlot);
        yield withoutChurn(fault, () -> stale.inflict(fault, own));
      }
      case FOREIGN_FOLDER -> withoutChurn(fault, () -> foreignFolder.orElseThrow().inflict(own));
      case HUNG_DISK -> {
        LocalFaults tools = harm.orElseThrow();
        var disk = new HungDisk(operator, nodes, tools.processes(), tools.shim().orElseThrow());
        yield withoutChurn(fault, () -> disk.inflict(own));
      }
      default -> {
        Optional<Fault> change = membershipChangeBehind(fault, own);
        yield change.isPresent() ? hurtDuring(change.get(), fault, own) : hurt(fault, own);
      }
    };
  }

  /**
   * The change whose turn it is, until each has had one, and then behind one fault in eight. A
   * fault that restarts several nodes gets only a drain: it would wait for the other verbs, which
   * lock the folder, as they waited for it.
   */
  private Optional<Fault> membershipChangeBehind(Fault fault, FaultRandom own) {
    if (behindFaults.isEmpty()
        || fault.means() == Means.FILES
        || (membershipChanges.size() >= behindFaults.size() && !own.oneIn(8))) {
      return Optional.empty();
    }
    boolean restartsSeveral =
        fault == Fault.KILL_TWO || fault == Fault.KILL_ALL || fault == Fault.FAILING_SYNC_ALL;
    return behindFaults.stream().findFirst().filter(it -> it == Fault.DRAIN || !restartsSeveral);
  }

  private Event hurtDuring(Fault change, Fault fault, FaultRandom own)
      throws IOException, InterruptedException {
    behindFaults.remove(change);
    behindFaults.add(change);
    churn.holdOff();
    try {
      Membership.Prepared prepared = membership.orElseThrow().prepare(change, false, own.split());
      Status status = operator.status().among(prepared.unaffected());
      double changeFrom = clock.seconds();
      var changing = new Background<>(prepared.step()::run);
      try {
        own.hold(0, 1_000);
        double from = clock.seconds();
        return note(fault, harm.orElseThrow().inflict(fault, status, own), from);
      } finally {
        String detail = changing.await();
        membershipChanges.add(
            new Event(change.toString(), detail, changeFrom, clock.seconds(), null));
      }
    } finally {
      churn.carryOn();
    }
  }

  private Event hurt(Fault fault, FaultRandom own) throws IOException, InterruptedException {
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

  private String reshard(Fault fault, FaultRandom own) throws IOException, InterruptedException {
    Status status = operator.awaitWhole();
    return fault.means() == Means.VERBS
        ? resharder.undisturbed(fault, status, own)
        : resharder.killedHalfWay(fault, status, processes().orElseThrow(), own);
  }

  /** Waits for a whole cluster, and keeps shards where the fault puts them. */
  private Event withoutChurn(Fault fault, Step step) throws IOException, InterruptedException {
    churn.holdOff();
    try {
      operator.awaitWhole();
      double from = clock.seconds();
      return note(fault, step.run(), from);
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

  /** The splits, moves and changes of membership that ran behind the faults. */
  public List<Event> changes() {
    return Stream.concat(churn.finished().stream(), membershipChanges.stream())
        .sorted(Comparator.comparing(Event::from))
        .toList();
  }

  @Override
  public void close() throws IOException {
    churn.stop();
    Runtime.getRuntime().removeShutdownHook(lastResort);
    relent();
    FileCorruptor.erase(attic);
  }

  private void relent() {
    try {
      if (harm.isPresent()) {
        harm.get().relent();
        foreignFolder.orElseThrow().stopOtherCluster();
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
