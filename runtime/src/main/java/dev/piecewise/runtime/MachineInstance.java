package dev.piecewise.runtime;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Ref;
import dev.piecewise.runtime.disk.MemoryDisk;
import dev.piecewise.runtime.record.MachineRecorder;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;

/** One life of one machine, and its {@link Context}. Used only on its loop's thread. */
final class MachineInstance implements Context {
  private static final SecureRandom incarnations = new SecureRandom();

  final Ref<?> address;
  final MachineBinding machineBinding;
  final RunQueue runQueue;

  private final NodeServices nodeServices;
  private final MachineRecorder machineRecorder;
  private final Map<Object, TimerEvent> armed = new HashMap<>();
  private final Map<String, MemoryPool.Share> shares = new HashMap<>();

  /** Null until it starts, and after it stops. */
  private Machine<Object> machine;

  private Disk disk;
  private Long incarnation;
  private boolean stopping;

  MachineInstance(
      Ref<?> address, MachineBinding machineBinding, RunQueue runQueue, NodeServices nodeServices) {
    this.address = address;
    this.machineBinding = machineBinding;
    this.runQueue = runQueue;
    this.nodeServices = nodeServices;
    machineBinding.pools().forEach((name, pool) -> shares.put(name, pool.newShare()));
    machineRecorder =
        nodeServices
            .recorder()
            .map(it -> it.tap(address, machineBinding.faces()))
            .orElse(MachineRecorder.NONE);
  }

  /**
   * Returns whether the machine runs. Every input asks, because a message from a third thread may
   * overtake the request to start.
   */
  @SuppressWarnings("unchecked") // Interfaces, not the factory's type, say what may be sent.
  boolean startIfNew() {
    if (machine == null && !stopping) {
      try {
        machine = (Machine<Object>) machineBinding.factory().apply(address);
        machineRecorder.starting(this::disk);
        machine.start(this);
      } catch (RuntimeException e) {
        throw failure("its start", e);
      }
      retireIfStopping();
    }
    return machine != null;
  }

  void receive(Object message) {
    if (startIfNew()) {
      try {
        machineRecorder.taking(message);
        machine.receive(message, this);
      } catch (RuntimeException e) {
        throw failure(message, e);
      }
      retireIfStopping();
    }
  }

  void receiveFromPeer(Object message) {
    try {
      receive(message);
    } catch (IllegalStateException failure) {
      throw new PeerMessageFailure(failure);
    }
  }

  void remindIfArmed(TimerEvent timerEvent) {
    if (armed.remove(timerEvent.value, timerEvent)) {
      remind(timerEvent.value);
    }
  }

  void remind(Object reminder) {
    if (machine != null) {
      try {
        machineRecorder.reminding();
        machine.remind(reminder, this);
      } catch (RuntimeException e) {
        throw failure(reminder, e);
      }
      retireIfStopping();
    }
  }

  /** Null if it has stopped. */
  Object machine() {
    startIfNew();
    return machine;
  }

  void stopFromOutside() {
    if (startIfNew()) {
      stop();
      retireIfStopping();
    }
  }

  private void retireIfStopping() {
    if (stopping) {
      machineRecorder.stopping();
      machine = null;
      armed.values().forEach(runQueue::disarm);
      armed.clear();
      shares.values().forEach(MemoryPool.Share::close);
      nodeServices.directory().remove(this);
    }
  }

  private RuntimeException failure(Object input, RuntimeException cause) {
    return new IllegalStateException("%s failed on %.1000s".formatted(address, input), cause);
  }

  @Override
  public Ref<?> self() {
    return address;
  }

  @Override
  public <M> void send(Ref<M> to, M message) {
    machineRecorder.sending(to, message);
    runQueue.send(Objects.requireNonNull(to), Objects.requireNonNull(message));
  }

  @Override
  public <M> Ref<M> create(Interface<M> face) {
    MachineInstance child =
        nodeServices.directory().createFresh(nodeServices.directory().bindingOf(face), runQueue);
    runQueue.start(child);
    return child.address.as(face);
  }

  @Override
  public <M> Ref<M> create(Interface<M> face, String name) {
    Ref<M> child = face.at(nodeServices.node(), name);
    nodeServices.directory().create(List.of(child)).forEach(runQueue::start);
    return child;
  }

  @Override
  public void stop() {
    stopping = true;
  }

  @Override
  public void setTimer(Object reminder, Duration earliest, Duration latest) {
    long least = earliest.toNanos();
    long most = latest.toNanos();
    runQueue.setTimer(
        arm(reminder), least == most ? least : ThreadLocalRandom.current().nextLong(least, most));
  }

  @Override
  public void onSuspicion(int node, Object reminder) {
    runQueue.onSuspicion(node, arm(reminder));
  }

  @Override
  public void soon(Object reminder) {
    runQueue.soon(arm(reminder));
  }

  @Override
  public void cancel(Object reminder) {
    disarm(armed.remove(reminder));
  }

  private TimerEvent arm(Object value) {
    var timerEvent = new TimerEvent(this, value);
    disarm(armed.put(value, timerEvent));
    return timerEvent;
  }

  private void disarm(TimerEvent timerEvent) {
    if (timerEvent != null) {
      runQueue.disarm(timerEvent);
    }
  }

  @Override
  public Disk disk() {
    if (disk == null) {
      Consumer<Object> synced = reminder -> runQueue.post(new LoopTask.Synced(this, reminder));
      if (address.isGenerated()) {
        disk = new MemoryDisk(synced);
      } else {
        Disk stored = nodeServices.folder().disk(machineBinding, address.name(), synced);
        disk =
            machineBinding.storage() == StorageKind.SHARED_LOG
                ? new DeferredSyncDisk(stored, this)
                : stored;
      }
    }
    return disk;
  }

  @Override
  public int choose(int bound) {
    return ThreadLocalRandom.current().nextInt(bound);
  }

  @Override
  public long incarnation() {
    if (incarnation == null) {
      incarnation = incarnations.nextLong();
    }
    return incarnation;
  }

  @Override
  public long clockMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public long elapsedMillis() {
    return Uptime.SYSTEM.getAsLong();
  }

  @Override
  public boolean tryToReserve(String pool, long bytes) {
    MemoryPool.Share share = shares.get(pool);
    return share == null || share.tryToReserve(bytes);
  }

  @Override
  public boolean isDiskHung() {
    return nodeServices.folder().isStalled();
  }

  @Override
  public boolean isDiskFull() {
    return nodeServices.folder().isFull();
  }

  @Override
  public boolean lacksLease() {
    return !nodeServices.network().hasLease();
  }

  @Override
  public void nowHolds(String pool, long bytes) {
    MemoryPool.Share share = shares.get(pool);
    if (share != null) {
      share.nowHolds(bytes);
    }
  }

  @Override
  public long evenShareOf(String pool) {
    MemoryPool.Share share = shares.get(pool);
    return share == null ? Long.MAX_VALUE : share.evenBytes();
  }

  @Override
  public void mark(String name) {
    nodeServices.health().mark(name);
  }

  @Override
  public void note(Object value) {
    machineRecorder.noting(value);
  }

  @Override
  public void observe(Object subject, Object event) {
    nodeServices.observer().observe(subject, event);
  }
}
