package dev.piecewise.checker.oracle.naive;

import dev.piecewise.checker.oracle.naive.Happening.Created;
import dev.piecewise.checker.oracle.naive.Happening.Sent;
import dev.piecewise.checker.oracle.naive.World.Running;
import dev.piecewise.checker.oracle.naive.World.Sync;
import dev.piecewise.checker.oracle.systems.Memory;
import dev.piecewise.checker.oracle.systems.Note;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.ModelContext;
import dev.piecewise.machine.Ref;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** One run of one handler, which makes at most one choice. It changes only its own machine. */
final class Handling implements ModelContext, Disk {
  private final World world;
  private final Ref<?> machine;
  private final int choice;
  private final Map<Object, Cause> reminders;
  private final List<Sync> syncs;
  private final List<Happening> outputs = new ArrayList<>();
  private Ref<?> self;
  private int options = 1;
  private boolean stopped;

  Handling(World before, Ref<?> machine, Ref<?> self, int choice) {
    this.world = before.copy();
    this.machine = machine;
    this.self = self;
    this.choice = choice;
    this.reminders = new LinkedHashMap<>(before.machines().get(machine).reminders());
    this.syncs = new ArrayList<>(before.machines().get(machine).syncs());
  }

  /** The state once the handler has returned, with none of its outputs made yet. */
  World finish(Memory memory) {
    if (stopped) {
      world.machines().remove(machine);
      outputs.removeIf(it -> it instanceof Created created && created.machine().equals(machine));
    } else {
      world.machines().put(machine, new Running(memory, true, reminders, syncs));
    }
    return world;
  }

  List<Happening> outputs() {
    return outputs;
  }

  int options() {
    return options;
  }

  @Override
  public ModelContext at(Ref<?> address) {
    self = address;
    return this;
  }

  @Override
  public Ref<?> self() {
    return self;
  }

  @Override
  public <M> void send(Ref<M> to, M message) {
    outputs.add(new Sent(self, to, (Note) message));
  }

  @Override
  public <M> Ref<M> create(Interface<M> face) {
    int birth = world.births().merge(machine, 1, Integer::sum);
    return create(face, machine.toString() + Ref.GENERATED + birth);
  }

  @Override
  public <M> Ref<M> create(Interface<M> face, String name) {
    Ref<M> made = face.at(self.node(), name);
    outputs.add(new Created(self, made));
    return made;
  }

  @Override
  public void stop() {
    stopped = true;
  }

  @Override
  public void setTimer(Object reminder, Duration earliest, Duration latest) {
    reminders.put(reminder, Cause.TIMER);
  }

  @Override
  public void onSuspicion(int node, Object reminder) {
    reminders.put(reminder, Cause.SUSPICION);
  }

  @Override
  public void soon(Object reminder) {
    reminders.put(reminder, Cause.SOON);
  }

  @Override
  public void cancel(Object reminder) {
    reminders.remove(reminder);
  }

  @Override
  public int choose(int bound) {
    options = bound;
    return choice;
  }

  @Override
  public Disk disk() {
    return this;
  }

  @Override
  public Object get(Bytes key) {
    return world.diskOf(machine).get(key);
  }

  @Override
  public void write(List<? extends Change> changes) {
    world.disks().put(machine, world.diskOf(machine).written((Put) changes.getFirst()));
  }

  @Override
  public void sync(Object reminder) {
    syncs.add(new Sync(world.diskOf(machine).unsynced().size(), reminder));
  }

  @Override
  public List<Row> scan(Bytes from, Bytes to, int limit) {
    throw new UnsupportedOperationException("puppets do not scan");
  }

  @Override
  public long incarnation() {
    throw new UnsupportedOperationException("puppets do not tell their starts apart");
  }

  @Override
  public long clockMillis() {
    throw new UnsupportedOperationException("puppets have no clock");
  }

  @Override
  public void mark(String name) {
    throw new UnsupportedOperationException("puppets leave no marks");
  }
}
