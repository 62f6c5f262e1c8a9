package dev.piecewise.store.identity.checks;

import dev.piecewise.machine.BrokenPromise;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Machine;
import dev.piecewise.store.contracts.placement.Identity;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.placement.TopologyRecord;
import dev.piecewise.store.identity.lease.IdentityControl;
import dev.piecewise.store.identity.lease.IdentitySettings;
import dev.piecewise.store.identity.lease.IdentityStatus;
import dev.piecewise.store.identity.lease.IdentityStatus.State;
import dev.piecewise.store.identity.lease.NodeIdentity;
import dev.piecewise.store.identity.quorum.Epoch;
import dev.piecewise.store.identity.quorum.Establishment;
import dev.piecewise.store.identity.quorum.Founding;
import dev.piecewise.store.identity.quorum.GenerationRaise;
import dev.piecewise.store.identity.quorum.NodeReport;
import dev.piecewise.store.identity.quorum.Procedure;
import dev.piecewise.store.identity.quorum.Replacement;
import dev.piecewise.store.identity.quorum.Table;
import dev.piecewise.store.identity.quorum.Witness;
import dev.piecewise.store.identity.quorum.WitnessLink;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Acquire;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Answer;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Call;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The processes of one node, its witnesses and their operators, all of them real machines. This
 * class stands for what surrounds those: a node's agent, its files, and the operator's commands.
 */
final class OneNodeCluster implements Deployment.Observer {
  static final Founding FOUNDING = new Founding("founding", "");
  private static final List<String> OPERATORS = List.of("operator 1", "operator 2");

  /** Longer than a silence after a load, a wait for a lease and a restart, one after another. */
  private static final int SECONDS_TO_MEND = 30;

  /**
   * What a process's machine knows outside the data folder.
   *
   * @param lastSync the disk as the process of the run file's epoch last synced it, or empty
   */
  private record Surroundings(Epoch runFile, Map<Bytes, Object> lastSync, boolean isDrill) {}

  final Deployment deployment = new Deployment();
  private final IdentityPromises promises = new IdentityPromises();
  private final TreeMap<String, Surroundings> surroundings = new TreeMap<>();

  /** The witnesses' addresses in the description. */
  private List<String> described = List.of();

  /** The replacements that have begun, as the leaver's address and the newcomer's. */
  private final TreeMap<String, String> replacements = new TreeMap<>();

  /** Whether the witnesses may not know where any node runs. Among many nodes, some report. */
  private boolean areAddressesLost;

  /** What the nodes told the last reset. */
  private List<NodeReport> reports = List.of();

  /** Whether that was a recovery's, and so nobody's word on the disks. */
  private boolean isResetByRecovery;

  private int witnessesMade;
  private long positions;
  private long generations;

  void found(int witnesses, Host first, Context step) {
    described = IntStream.range(0, witnesses).mapToObj(_ -> newWitness(step)).toList();
    operate(Establishment.found(described, FOUNDING), step);
    settle(step);
    start(first, NodeDisks.FOUNDED, step);
    settle(step);
  }

  List<String> witnesses() {
    return described;
  }

  private String newWitness(Context step) {
    Host host = deployment.host("witness " + ++witnessesMade);
    deployment.start(host, new Witness(), Map.of(), this, step);
    return host.name;
  }

  void crashWitness(String address, Context step) {
    Host host = deployment.host(address);
    deployment.start(host, new Witness(), host.durable, this, step);
  }

  /** The rival claims that every epoch has ended, to save the wait that a real one needs. */
  void promiseToNobody(String address) {
    Host host = deployment.host(address);
    if (host.machine instanceof Witness witness && witness.table().isPresent()) {
      Table table = witness.table().get();
      Epoch promised = table.row(0).promised();
      var acquire =
          new Acquire(0, new Epoch(table.set().era(), promised.number() + 1, 0), promised);
      var call = new Call(0, FOUNDING.id(), table.set(), acquire);
      deployment.tell(host, new WitnessLink.Incoming(call, WitnessLink.CONNECTION.at(0, "nobody")));
    }
  }

  void start(Host process, Map<Bytes, Object> disk, Context step) {
    surroundings.putIfAbsent(process.name, new Surroundings(Epoch.NONE, Map.of(), false));
    Surroundings around = surroundings.get(process.name);
    boolean isCopied = around.isDrill() && !disk.isEmpty();
    String address = around.isDrill() ? "elsewhere" : "home";
    IdentityControl.InGeneration generation = NodeDisks.generationOn(disk);
    var settings =
        new IdentitySettings(
            FOUNDING.id(),
            described,
            address,
            Map.of(0, address),
            false,
            around.isDrill() ? 1 : 0,
            around.runFile(),
            !disk.isEmpty() && disk.equals(around.lastSync()),
            generation.current(),
            generation.pending());
    setRunFile(process, around.runFile(), Map.of());
    process.rows.clear();
    process.rows.putAll(new TreeMap<>(disk));
    Identity.Origin origin = NodeDisks.originOf(disk);
    promises.onStart(process, isCopied || origin == Identity.Origin.EMPTY, around.isDrill());
    deployment.start(process, new NodeIdentity(settings), disk, this, step);
    deployment.tell(process, new Identity.Open(Identity.AGENT.at(0), origin, Optional.empty()));
  }

  /** From now on they may fail to vouch for a disk. */
  void expectLossAtTheWitnesses() {
    promises.onLossAtTheWitnesses();
  }

  boolean canTellADrill() {
    return !areAddressesLost;
  }

  void startDrill(Host process, Map<Bytes, Object> disk, Context step) {
    surroundings.put(process.name, new Surroundings(Epoch.NONE, Map.of(), true));
    start(process, disk, step);
  }

  void reboot(Host process, Context step) {
    setRunFile(process, Epoch.NONE);
    start(process, process.durable, step);
  }

  private void setRunFile(Host process, Epoch epoch) {
    setRunFile(process, epoch, epoch.equals(Epoch.NONE) ? Map.of() : process.durable);
  }

  private void setRunFile(Host process, Epoch epoch, Map<Bytes, Object> lastSync) {
    surroundings.compute(
        process.name, (_, around) -> new Surroundings(epoch, lastSync, around.isDrill()));
  }

  void claim(Host process) {
    promises.onClaim(process);
    deployment.tell(process, new Identity.Claim());
  }

  void put(Host process) {
    positions++;
    var record = new TopologyRecord(positions, new Topology(positions, List.of(), List.of()));
    deployment.tell(process, new Identity.Put(record, Identity.WRITER.at(0)));
  }

  boolean hasIdleOperator() {
    return deployment.running(Procedure.class).size() < OPERATORS.size();
  }

  private void operate(Procedure procedure, Context step) {
    Host operator =
        OPERATORS.stream()
            .map(deployment::host)
            .filter(host -> host.machine == null)
            .findFirst()
            .orElseThrow();
    deployment.start(operator, procedure, Map.of(), this, step);
  }

  void replace(String leaver, Context step) {
    String newcomer = newWitness(step);
    replacements.put(newcomer, leaver);
    operate(new Replacement(described, leaver, newcomer), step);
  }

  /** Whether the operator's word would be true: a node that answers has the latest of all. */
  boolean mayReset(Optional<Host> reporter) {
    return reporter
        .map(process -> promises.isTrue(reportOf(process)) && maySurvive(process))
        .orElse(
            generations == 0 && surroundings.values().stream().noneMatch(Surroundings::isDrill));
  }

  boolean maySurvive(Host process) {
    return !surroundings.get(process.name).isDrill()
        && NodeDisks.generationOn(process.durable).current() == generations;
  }

  void reset(Optional<String> survivor, Optional<Host> reporter, Context step) {
    isResetByRecovery = false;
    beginEra(survivor, reporter, step);
  }

  /** It takes a moment, so that no two eras begin at one reading of the clock. */
  void recoverWithNewWitnesses(Host survivor, Context step) {
    deployment.passSecond(this, step);
    isResetByRecovery = true;
    beginEra(Optional.empty(), Optional.of(survivor), step);
  }

  private Establishment establishment(List<String> next, List<String> former) {
    return isResetByRecovery
        ? Establishment.forRecovery(next, FOUNDING, reports)
        : Establishment.reset(next, former, FOUNDING, reports);
  }

  /** All witnesses are switched off but the survivor, if there is one. */
  private void beginEra(Optional<String> survivor, Optional<Host> reporter, Context step) {
    expectLossAtTheWitnesses();
    areAddressesLost |= reporter.isEmpty();
    deployment.running(Procedure.class).forEach(deployment::kill);
    replacements.clear();
    deployment.running(Witness.class).stream()
        .filter(witness -> !survivor.equals(Optional.of(witness.name)))
        .forEach(deployment::kill);
    var next = new ArrayList<>(survivor.stream().toList());
    while (next.size() < 3) {
      next.add(newWitness(step));
    }
    reports = reporter.stream().map(this::reportOf).toList();
    reports.forEach(report -> promises.onRightful(report.row().mark()));
    operate(establishment(next, described), step);
    described = List.copyOf(next);
  }

  private NodeReport reportOf(Host process) {
    IdentityStatus status = process.status();
    long generation = NodeDisks.generationOn(process.durable).current();
    return new NodeReport(0, status.set(), generation, status.row(), Optional.empty());
  }

  void recover(Optional<Host> survivor, Context step) {
    generations++;
    survivor.ifPresent(
        process -> {
          IdentityControl.InGeneration before = NodeDisks.generationOn(process.durable);
          var pending = Stream.concat(before.pending().stream(), Stream.of(generations)).toList();
          enter(process, new IdentityControl.InGeneration(before.current(), pending));
        });

    operate(new GenerationRaise(described, generations), step);
  }

  private void enter(Host process, IdentityControl.InGeneration generation) {
    process.putDurably(NodeDisks.GENERATION, generation);
    deployment.tell(process, generation);
  }

  void settle(Context step) {
    deployment.settle(this, step);
  }

  /** Lets seconds pass. It stops early, with work under way, when a witness's silence ends. */
  void waitUpTo(int seconds, Context step) {
    for (int second = 0; second < seconds; second++) {
      settle(step);
      if (deployment.passSecond(this, step)) {
        return;
      }
    }
  }

  /** Ends every fault, has operators finish what they began, and demands progress. */
  void mend(Context step) {
    for (Host host : deployment.running(Machine.class)) {
      host.isPaused = false;
      host.isDiskHung = false;
      host.cutFrom.clear();
    }
    deployment.releaseLateMessages();
    for (int second = 0; second < SECONDS_TO_MEND; second++) {
      settle(step);
      if (deployment.running(Procedure.class).isEmpty()) {
        if (!replacements.isEmpty()) {
          var replacement = replacements.pollFirstEntry();
          operate(new Replacement(described, replacement.getValue(), replacement.getKey()), step);
          second = 0;
        } else if (promises.isMended(deployment)) {
          return;
        }
      }
      deployment.passSecond(this, step);
    }
    throw new BrokenPromise("once faults end, one process renews at every witness");
  }

  @Override
  public void onSent(Host sender, Object message, Context step) {
    if (message instanceof Procedure.Done(Table table)) {
      onDone(sender.machine, table, step);
    } else if (message instanceof Procedure.Failed && sender.machine instanceof Establishment) {
      operate(establishment(described, List.of()), step);
    } else if (message instanceof Answer answer) {
      IdentityPromises.onAnswer(sender, answer);
    } else if (sender.machine instanceof NodeIdentity) {
      IdentityControl.InGeneration generation = NodeDisks.generationOn(sender.durable);
      promises.onSent(sender, message, generation);
      switch (message) {
        case Identity.Judged _ -> {
          sender.putDurably(NodeDisks.ORIGIN, Identity.Origin.JUDGED);
          deployment.tell(sender, new Identity.VerdictStored());
        }
        case IdentityControl.GenerationFound(long found) -> {
          if (generation.pending().contains(found)
              || NodeDisks.originOf(sender.durable) == Identity.Origin.EMPTY) {
            var later = generation.pending().stream().filter(it -> it > found).toList();
            enter(sender, new IdentityControl.InGeneration(found, later));
          }
        }
        default -> {}
      }
    }
  }

  private void onDone(Machine<?> procedure, Table table, Context step) {
    if (procedure instanceof GenerationRaise) {

      promises.onRecovered(table.generation());
    } else if (procedure instanceof Replacement) {
      step.mark("witness replaced");
      described = table.set().addresses();
      described.forEach(replacements::remove);
    } else {
      deployment
          .running(NodeIdentity.class)
          .forEach(process -> deployment.tell(process, new IdentityControl.UseSet(table.set())));
    }
  }

  @Override
  public void afterHandler(Host host, Context step) {
    if (host.machine instanceof Witness) {
      promises.afterWitness(host);
    } else if (host.machine instanceof NodeIdentity) {
      promises.afterProcess(host);
      promises.checkLeases(deployment);
      promises.confirmWrite(host, deployment.nowMillis());
      IdentityStatus status = host.status();
      if (!status.epoch().equals(Epoch.NONE)) {
        setRunFile(host, status.epoch());
      }
      if (status.state() == State.REPLACED) {
        start(host, host.durable, step);
      } else if (status.state() == State.STOPPED) {
        reboot(host, step);
      }
    }
  }

  @Override
  public void afterSecond(Context step) {
    promises.checkLeases(deployment);
  }
}
