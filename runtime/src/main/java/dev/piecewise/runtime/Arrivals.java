package dev.piecewise.runtime;

import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Ref;
import dev.piecewise.runtime.net.Network;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** Passes what the network hears to the lanes. Until it is opened, the node is deaf. */
final class Arrivals implements Network.Listener {
  private record Audience(List<Lane> lanes, BooleanSupplier congested) {}

  private final Directory directory;
  private final Set<Interface<?>> local;
  private final Health health;
  private final Handover handover = new Handover();
  private volatile Audience audience = new Audience(List.of(), () -> true);

  Arrivals(Directory directory, Set<Interface<?>> local, Health health) {
    this.local = local;
    this.directory = directory;
    this.health = health;
  }

  void open(List<Lane> lanes, BooleanSupplier congested) {
    audience = new Audience(lanes, congested);
  }

  @Override
  public boolean hasRoom() {
    return !audience.congested().getAsBoolean();
  }

  @Override
  public void receive(Ref<?> to, byte[] bytes, int offset, int length) {

    Cell cell = directory.find(to);
    if (cell == null) {
      health.mark(Directory.UNDELIVERABLE);
    } else if (local.contains(to.face())) {
      health.mark("runtime: messages from afar to a local interface");
    } else {
      handover.add(cell.lane, new Input.Letter(cell, bytes, offset, length), length);
    }
  }

  @Override
  public void flush() {
    handover.flush();
    audience.lanes().forEach(Lane::wake);
  }

  @Override
  public void suspect(int node) {
    // What the node said before it fell silent comes first.
    flush();
    for (Lane lane : audience.lanes()) {
      lane.post(new Input.Chore(() -> lane.suspect(node)));
    }
  }

  @Override
  public void count(String event) {
    health.mark(event);
  }

  @Override
  public void fail(Throwable cause) {
    health.fail(cause);
  }
}
