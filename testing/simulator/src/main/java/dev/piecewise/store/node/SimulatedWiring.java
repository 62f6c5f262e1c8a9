package dev.piecewise.store.node;

import dev.piecewise.machine.Blueprint;
import dev.piecewise.machine.Ref;
import dev.piecewise.runtime.MachineBinding;
import dev.piecewise.runtime.StorageKind;
import dev.piecewise.runtime.codec.Codec;
import dev.piecewise.simulator.NodeProcess;
import dev.piecewise.simulator.SimulatedDisk;
import dev.piecewise.simulator.SimulatedNode;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.store.Store;
import dev.piecewise.store.coordinator.Coordinator;
import dev.piecewise.store.identity.generation.Generation;
import dev.piecewise.store.identity.lease.IdentityControl;
import dev.piecewise.store.identity.lease.IdentitySettings;
import dev.piecewise.store.identity.lease.NodeIdentity;
import dev.piecewise.store.identity.quorum.Epoch;
import dev.piecewise.store.placement.DirectoryProtocol;
import dev.piecewise.store.placement.HealthMonitor;
import dev.piecewise.store.placement.MarkHistory;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntPredicate;

/** A node's own wiring, with stand-ins for what needs a socket, a file or a thread. */
public final class SimulatedWiring implements AddressBook.Listener {
  private static final DirectoryProtocol.DiskSpace ROOMY_DISK =
      new DirectoryProtocol.DiskSpace(1L << 40, 0, List.of());

  private final ClusterConfig config;
  private final int node;
  private final NodeWiring wiring;
  private final Function<NodeProcess, MachineBinding> witnessLink;

  /** Null until it boots. */
  private NodeProcess process;

  /** The run file, and the power cycle in which it was written. */
  private Epoch lastEpoch = Epoch.NONE;

  private int lastPowerCycle;

  public SimulatedWiring(
      ClusterConfig config, int node, Function<NodeProcess, MachineBinding> witnessLink) {
    this.config = config;
    this.node = node;
    this.witnessLink = witnessLink;
    wiring = new NodeWiring(config, node, MarkHistory.End.STOPPED);
  }

  public static Codec codec() {
    return NodeWiring.codec();
  }

  public static Optional<Path> tableOf(BulkLoader loader, int group) {
    return loader.tableOf(group);
  }

  /** Starts the machines that a real node does. */
  public void boot(NodeProcess started) {
    process = started;
    process.pace(NodeWiring::isBroadcast);
    process.bind(bindingsWith(identityBindings()));
    wiring.machines().forEach(process::create);
    process.send(IdentityControl.HOST.at(node), DirectoryProtocol.HOST.at(node), ROOMY_DISK);
    sampleLoad(process);
    var advisers = new ShardAdvisers();
    process.observeWith(advisers);
    Ref<?> first = coordinators().getFirst();
    process.attach(
        advisers.timer(
            coordinators(),
            () -> process.inspect(first, Coordinator.class).orElseThrow().map(),
            () -> 0),
        List.of(Store.CLIENT),
        Ref.GENERATED + "advisers");
  }

  /** Stands in for the {@link LoadSampler}. A simulated node is always warm. */
  private void sampleLoad(NodeProcess running) {
    int cpuMillis = LoadSampler.TURNS_FOR_A_VOTE * running.node.processor.takeStallMillis();
    var measured = new HealthMonitor.Measured(cpuMillis, 0, true, List.of());
    running.send(IdentityControl.HOST.at(node), HealthMonitor.at(node), measured);
    running.after(LoadSampler.PERIOD, () -> sampleLoad(running));
  }

  private List<MachineBinding> bindingsWith(List<MachineBinding> identity) {
    return wiring.bindings(ConfigSource.OPERATOR, this, () -> node, List::of, identity);
  }

  private List<MachineBinding> identityBindings() {
    if (lastPowerCycle != process.node.powerCycles()) {
      lastPowerCycle = process.node.powerCycles();
      lastEpoch = Epoch.NONE;
    }
    var settings =
        new IdentitySettings(
            config.founding().id(),
            Witnesses.addressesOf(config),
            config.node(node).peer().toString(),
            config.peerAddresses(),
            false,
            node,
            lastEpoch,
            // Only a power cycle damages a simulated disk.
            !lastEpoch.equals(Epoch.NONE),
            Generation.FIRST.id(),
            List.of());
    var host = new SimulatedIdentityHost(process, epoch -> lastEpoch = epoch, this::abandoned);
    return List.of(
        MachineBinding.of(new Blueprint(IdentityWiring.IDENTITY, _ -> new NodeIdentity(settings)))
            .storing(StorageKind.SHARED_LOG),
        witnessLink.apply(process),
        MachineBinding.of(_ -> host, IdentityControl.HOST));
  }

  /** The name of a machine's disk, whichever of its addresses is given. */
  public String diskOf(Ref<?> machine) {
    MachineBinding binding =
        bindingsWith(List.of()).stream()
            .filter(it -> it.faces().contains(machine.face()))
            .findFirst()
            .orElseThrow();
    return SimulatedDisk.ownerOf(machine.as(binding.faces().getFirst()));
  }

  public List<Ref<Store.Request>> coordinators() {
    return wiring.coordinators();
  }

  @Override
  public void meet(int peer, InetSocketAddress address) {}

  @Override
  public void exclude(IntPredicate removed) {}

  @Override
  public void removed() {}

  @Override
  public void learned(Topology topology) {}

  /** As its supervisor would, it starts the node again. */
  @Override
  public void abandoned() {
    SimulatedNode computer = process.node;
    process.at(
        0,
        () -> {
          computer.kill();
          computer.start();
        });
  }
}
