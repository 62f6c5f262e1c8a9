package dev.piecewise.runtime;

import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Ref;
import dev.piecewise.runtime.net.Network;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** Passes what the network hears to the lanes. Until it is opened, the node is deaf. */
final class InboundDispatcher implements Network.Listener {
  private record Audience(List<MachineLoop> lanes, BooleanSupplier congested) {}

  private final MachineRegistry machineRegistry;
  private final Set<Interface<?>> local;
  private final NodeHealth nodeHealth;
  private final CrossLoopBatch crossLoopBatch = new CrossLoopBatch();
  private volatile Audience audience = new Audience(List.of(), () -> true);

  InboundDispatcher(
      MachineRegistry machineRegistry, Set<Interface<?>> local, NodeHealth nodeHealth) {
    this.local = local;
    this.machineRegistry = machineRegistry;
    this.nodeHealth = nodeHealth;
  }

  void open(List<MachineLoop> lanes, BooleanSupplier congested) {
    audience = new Audience(lanes, congested);
  }

  @Override
  public boolean hasRoom() {
    return !audience.congested().getAsBoolean();
  }

  @Override
  public void receive(Ref<?> to, byte[] bytes, int offset, int length) {

    MachineInstance machineInstance = machineRegistry.find(to);
    if (machineInstance == null) {
      nodeHealth.mark(MachineRegistry.UNDELIVERABLE);
    } else if (local.contains(to.face())) {
      nodeHealth.mark("runtime: messages from afar to a local interface");
    } else {
      crossLoopBatch.add(
          machineInstance.machineLoop,
          new LoopTask.Letter(machineInstance, bytes, offset, length),
          length);
    }
  }

  @Override
  public void flush() {
    crossLoopBatch.flush();
    audience.lanes().forEach(MachineLoop::wake);
  }

  @Override
  public void suspect(int node) {
    // What the node said before it fell silent comes first.
    flush();
    for (MachineLoop machineLoop : audience.lanes()) {
      machineLoop.post(new LoopTask.Chore(() -> machineLoop.suspect(node)));
    }
  }

  @Override
  public void count(String event) {
    nodeHealth.mark(event);
  }

  @Override
  public void fail(Throwable cause) {
    nodeHealth.fail(cause);
  }
}
