package dev.piecewise.steps;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Ref;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** One machine of a {@link VirtualNode}, and its context. Each of its steps is metered. */
final class VirtualMachine implements Context {
  /** Runs only if it has been neither cancelled nor replaced. */
  private final class Armed implements Runnable {
    private final Object reminder;

    Armed(Object reminder) {
      this.reminder = reminder;
    }

    @Override
    public void run() {
      if (armed.remove(reminder, this)) {
        remind(reminder);
      }
    }
  }

  private final VirtualNode node;
  private final VirtualCluster cluster;
  private final Machine<Object> machine;
  private final Ref<?> self;
  private final Meter.Group steps;
  private final long incarnation;
  private final Map<Object, Armed> armed = new HashMap<>();
  private Disk disk;

  @SuppressWarnings("unchecked") // Interfaces, not the class's type, say what may be sent.
  VirtualMachine(VirtualNode node, Machine<?> machine, Ref<?> self) {
    this.node = node;
    this.cluster = node.cluster;
    this.machine = (Machine<Object>) machine;
    this.self = self;
    steps = cluster.meter.group(self.face().name());
    incarnation = cluster.random.nextLong();
  }

  void start() {
    machine.start(this);
  }

  void receive(Object message) {
    cluster.meter.begin();
    machine.receive(message, this);
    endStep(message);
  }

  void remind(Object reminder) {
    cluster.meter.begin();
    machine.remind(reminder, this);
    endStep(reminder);
  }

  private void endStep(Object input) {
    cluster.meter.end(steps, input, 0);
    cluster.meter.count(cluster.counts, "steps", 1);
  }

  private Armed arm(Object reminder) {
    var fresh = new Armed(reminder);
    armed.put(reminder, fresh);
    return fresh;
  }

  @Override
  public Ref<?> self() {
    return self;
  }

  @Override
  public <M> void send(Ref<M> to, M message) {
    node.send(to, message);
  }

  @Override
  public <M> Ref<M> create(Interface<M> face) {
    return create(face, Ref.GENERATED + Long.toHexString(cluster.random.nextLong()));
  }

  @Override
  public <M> Ref<M> create(Interface<M> face, String name) {
    Ref<M> child = face.at(node.id, name);
    node.create(child);
    return child;
  }

  @Override
  public void stop() {
    throw new IllegalStateException(self + " stopped, though nothing has failed or moved");
  }

  @Override
  public void setTimer(Object reminder, Duration earliest, Duration latest) {
    cluster.meter.count(cluster.counts, "timers", 1);
    long nanos = cluster.random.nextLong(earliest.toNanos(), latest.toNanos() + 1);
    node.at(cluster.nowMicros + nanos / 1000, arm(reminder));
  }

  /** No node is ever suspected. */
  @Override
  public void onSuspicion(int suspect, Object reminder) {
    cancel(reminder);
  }

  @Override
  public void soon(Object reminder) {
    cluster.meter.count(cluster.counts, "soons", 1);
    node.soon(arm(reminder));
  }

  @Override
  public void cancel(Object reminder) {
    armed.remove(reminder);
  }

  @Override
  public Disk disk() {
    if (disk == null) {
      disk = node.diskOf(this);
    }
    return disk;
  }

  @Override
  public int choose(int bound) {
    return cluster.random.nextInt(bound);
  }

  @Override
  public long incarnation() {
    return incarnation;
  }

  @Override
  public long clockMillis() {
    return cluster.clockMillis();
  }

  @Override
  public void mark(String name) {
    cluster.meter.count(cluster.marks, name, 1);
  }
}
