package dev.piecewise.simulator;

import dev.piecewise.checker.Event;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Ref;
import dev.piecewise.runtime.StorageKind;
import dev.piecewise.runtime.disk.MemoryDisk;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** One life of one machine, and its context. */
final class SimulatedMachine implements Context {
  private static final int NOBODY = -1;

  /** Runs only if it has been neither cancelled nor replaced. */
  private final class Armed implements Runnable {
    private final Object reminder;
    private final int watched;

    Armed(Object reminder, int watched) {
      this.reminder = reminder;
      this.watched = watched;
    }

    boolean isLive() {
      return !hasStopped && armed.get(reminder) == this;
    }

    @Override
    public void run() {
      if (isLive()) {
        cancel(reminder);
        remind(reminder);
      }
    }
  }

  final Machine<Object> machine;

  private final NodeProcess process;
  private final Simulation simulation;
  private final Meter meter;
  private final SplittableRandom random;
  private final List<Interface<?>> faces;
  private final Ref<?> self;
  private final Meter.Group steps;
  private final long incarnation;
  private final Map<Object, Armed> armed = new HashMap<>();
  private Disk disk;
  private boolean hasStarted;
  private boolean hasStopped;

  @SuppressWarnings("unchecked") // Interfaces, not the class's type, say what may be sent.
  SimulatedMachine(NodeProcess process, Machine<?> machine, List<Interface<?>> faces, String name) {
    this.process = process;
    this.machine = (Machine<Object>) machine;
    this.faces = faces;
    simulation = process.simulation;
    meter = simulation.meter;
    random = process.node.random;
    self = faces.getFirst().at(process.node.id, name);
    steps = meter.group(self.face().name());
    incarnation = random.nextLong();
  }

  /** A message that was already waiting may come before the request to start. */
  void start() {
    if (!hasStarted) {
      hasStarted = true;
      step("its start", () -> machine.start(this));
    }
  }

  void receive(Ref<?> to, Object message) {
    start();
    if (!hasStopped) {
      if (simulation.isWatched()) {
        simulation.show(new Event.Delivered(to, message));
      }
      step(message, () -> machine.receive(message, this));
    }
  }

  void remind(Object reminder) {
    if (!hasStopped) {
      step(reminder, () -> machine.remind(reminder, this));
    }
  }

  private void step(Object input, Runnable handler) {
    simulation.noteStep(self, input);
    process.chargeTurn(process.cores.step);
    meter.begin();
    try {
      handler.run();
    } catch (RuntimeException e) {
      throw new IllegalStateException(
          "%s, when %s took %.1000s".formatted(e.getMessage(), self, input), e);
    }
    meter.end(steps, input, 0);
    meter.count(meter.counts, "steps", 1);
    if (hasStopped) {
      List.copyOf(armed.keySet()).forEach(this::cancel);
      process.remove(this, faces);
    }
  }

  private Armed arm(Object reminder, int watched) {
    cancel(reminder);
    var fresh = new Armed(reminder, watched);
    armed.put(reminder, fresh);
    return fresh;
  }

  @Override
  public Ref<?> self() {
    return self;
  }

  @Override
  public <M> void send(Ref<M> to, M message) {
    process.send(self, to, message);
  }

  @Override
  public <M> Ref<M> create(Interface<M> face) {
    return create(face, Ref.GENERATED + Long.toHexString(random.nextLong()));
  }

  @Override
  public <M> Ref<M> create(Interface<M> face, String name) {
    Ref<M> child = face.at(self.node(), name);
    process.create(child);
    return child;
  }

  @Override
  public void stop() {
    hasStopped = true;
  }

  @Override
  public void setTimer(Object reminder, Duration earliest, Duration latest) {
    meter.count(meter.counts, "timers", 1);
    Armed timer = arm(reminder, NOBODY);
    process.at(
        process.node.clock.after(random.nextLong(earliest.toNanos(), latest.toNanos() + 1)),
        () -> {
          if (timer.isLive()) {
            process.post(timer);
          }
        });
  }

  @Override
  public void onSuspicion(int node, Object reminder) {
    process.links.watch(node, arm(reminder, node));
  }

  @Override
  public void soon(Object reminder) {
    meter.count(meter.counts, "soons", 1);
    process.soon(arm(reminder, NOBODY));
  }

  @Override
  public void cancel(Object reminder) {
    Armed cancelled = armed.remove(reminder);
    if (cancelled != null && cancelled.watched != NOBODY) {
      process.links.unwatch(cancelled.watched, cancelled);
    }
  }

  @Override
  public Disk disk() {
    if (disk == null) {
      disk =
          self.isGenerated()
              ? new MemoryDisk(reminder -> process.post(() -> remind(reminder)))
              : new SimulatedDisk(
                  process, this, process.bindingOf(self).storage() != StorageKind.ROCKS_DB);
    }
    return disk;
  }

  @Override
  public int choose(int bound) {
    return random.nextInt(bound);
  }

  @Override
  public long incarnation() {
    return incarnation;
  }

  @Override
  public long clockMillis() {
    return process.node.clock.wallMillis();
  }

  @Override
  public long elapsedMillis() {
    return process.node.clock.elapsedMillis();
  }

  @Override
  public boolean isDiskHung() {
    return process.syncs.isHung();
  }

  @Override
  public void mark(String name) {
    meter.count(meter.marks, name, 1);
  }

  @Override
  public void observe(Object subject, Object event) {
    process.observer.observe(subject, event);
  }
}
