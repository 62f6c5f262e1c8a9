package dev.piecewise.runtime;

import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Ref;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The machines that run on a node, by address. Finding one takes no lock. */
final class MachineRegistry {
  static final String UNDELIVERABLE = "runtime: messages to nobody";

  private final Map<Interface<?>, MachineBinding> bindings = new HashMap<>();
  private final Map<String, Namesakes> byName = new ConcurrentHashMap<>();
  private final Map<Interface<?>, Map<String, RunQueue>> placements = new HashMap<>();

  /** Random, so that no name is used again after a restart, even on an old or empty disk. */
  private final String generatedPrefix =
      Long.toUnsignedString(new SecureRandom().nextLong(), Character.MAX_RADIX) + Ref.GENERATED;

  private NodeServices services;
  private MachineLoopGroup machineLoopGroup;
  private long generated;

  MachineRegistry(List<MachineBinding> all) {
    for (MachineBinding machineBinding : all) {
      if (bindings.put(machineBinding.main(), machineBinding) != null) {
        throw new IllegalArgumentException(machineBinding.main() + " is bound twice");
      }
    }
    // Classes may share an interface that is the main one of neither, as two clients of a table do.
    all.forEach(
        machineBinding ->
            machineBinding.faces().forEach(face -> bindings.putIfAbsent(face, machineBinding)));
  }

  /** Comes after construction, since the loops need the directory too. */
  synchronized void runOn(MachineLoopGroup nodeLoops, NodeServices nodeServices) {
    machineLoopGroup = nodeLoops;
    services = nodeServices;
  }

  /** Null if nothing runs there. */
  MachineInstance find(Ref<?> address) {
    Namesakes namesakes = byName.get(address.name());
    return namesakes == null ? null : namesakes.find(address.face(), address.node());
  }

  MachineBinding bindingOf(Interface<?> face) {
    MachineBinding machineBinding = bindings.get(face);
    if (machineBinding == null) {
      throw new IllegalArgumentException("nothing is bound to " + face);
    }
    return machineBinding;
  }

  /** Adds those that are not running, and returns them for the caller to start. */
  synchronized List<MachineInstance> create(List<? extends Ref<?>> addresses) {
    var created = new ArrayList<MachineInstance>();
    for (Ref<?> address : addresses) {
      if (address.isGenerated() || address.node() != services.node()) {
        throw new IllegalArgumentException("node " + services.node() + " cannot make " + address);
      }
      MachineBinding machineBinding = bindingOf(address.face());
      if (find(address) == null) {
        created.add(
            add(machineBinding, address.name().intern(), place(machineBinding, address.name())));
      }
    }
    return created;
  }

  /** Adds a machine with a generated name, on a neighbour's loop. */
  synchronized MachineInstance createFresh(MachineBinding machineBinding, RunQueue neighbour) {
    return add(
        machineBinding,
        generatedPrefix + Long.toString(generated++, Character.MAX_RADIX),
        neighbour);
  }

  synchronized void remove(MachineInstance machineInstance) {
    byName.computeIfPresent(
        machineInstance.address.name(), (_, namesakes) -> namesakes.without(machineInstance));
  }

  private MachineInstance add(MachineBinding machineBinding, String name, RunQueue runQueue) {
    var machineInstance =
        new MachineInstance(
            machineBinding.main().at(services.node(), name), machineBinding, runQueue, services);
    byName.merge(name, Namesakes.of(machineInstance), Namesakes::with);
    return machineInstance;
  }

  /** A name keeps its loop for good, so a disk never has two threads. */
  private RunQueue place(MachineBinding machineBinding, String name) {
    if (machineBinding.placing() == MachineBinding.Placing.BY_NAME) {
      return machineLoopGroup.byName(name);
    } else if (machineBinding.placing() == MachineBinding.Placing.APART) {
      return machineLoopGroup.apart();
    }
    Map<String, RunQueue> placed =
        placements.computeIfAbsent(machineBinding.main(), _ -> new HashMap<>());
    RunQueue next = machineLoopGroup.inTurn(placed.size());
    return placed.computeIfAbsent(name, _ -> next);
  }
}
