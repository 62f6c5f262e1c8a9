package dev.piecewise.store.server.node;

import dev.piecewise.machine.Ref;
import dev.piecewise.runtime.MachineBinding;
import dev.piecewise.runtime.codec.Codec;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.placement.Witness;
import dev.piecewise.store.contracts.store.Store;
import dev.piecewise.store.server.version.Release;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;

/** A node's own wiring, for a simulation that has no witness and no addresses. */
public final class SimulatedWiring implements AddressBook.Listener {
  private final NodeWiring wiring;
  private final int node;

  public SimulatedWiring(ClusterConfig config, int node) {
    this.wiring = new NodeWiring(config, node, Witness.NONE);
    this.node = node;
    wiring.onVersion(Release.THIS.newest(), _ -> {});
  }

  public static Codec codec() {
    return NodeWiring.codec();
  }

  public static Optional<Path> tableOf(BulkLoader loader, int group) {
    return loader.tableOf(group);
  }

  public List<MachineBinding> bindings() {
    return wiring.bindings(ConfigSource.OPERATOR, this, () -> node, List::of, () -> null);
  }

  public List<Ref<?>> machines() {
    return wiring.machines().stream().filter(it -> !it.face().equals(Witness.STORE)).toList();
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

  @Override
  public void abandoned() {}
}
