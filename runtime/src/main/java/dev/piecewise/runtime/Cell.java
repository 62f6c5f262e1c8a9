package dev.piecewise.runtime;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Ref;
import dev.piecewise.runtime.disk.MemoryDisk;
import dev.piecewise.runtime.record.Tap;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;

/** One life of one machine, and its {@link Context}. Used only on its lane's thread. */
final class Cell implements Context {
  private static final SecureRandom incarnations = new SecureRandom();

  final Ref<?> address;
  final Binding binding;
  final Lane lane;

  private final Services services;
  private final Tap tap;
  private final Map<Object, Reminder> armed = new HashMap<>();
  private final Map<String, MemoryPool.Share> shares = new HashMap<>();

  /** Null until it starts, and after it stops. */
  private Machine<Object> machine;

  private Disk disk;
  private Long incarnation;
  private boolean stopping;

  Cell(Ref<?> address, Binding binding, Lane lane, Services services) {
    this.address = address;
    this.binding = binding;
    this.lane = lane;
    this.services = services;
    binding.pools().forEach((name, pool) -> shares.put(name, pool.newShare()));
    tap = services.recorder().map(it -> it.tap(address, binding.faces())).orElse(Tap.NONE);
  }

  /**
   * Returns whether the machine runs. Every input asks, because a message from a third thread may
   * overtake the request to start.
   */
  @SuppressWarnings("unchecked") // Interfaces, not the factory's type, say what may be sent.
  boolean startIfNew() {
    if (machine == null && !stopping) {
      try {
        machine = (Machine<Object>) binding.factory().apply(address);
        tap.starting(this::disk);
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
        tap.taking(message);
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
      throw new Provoked(failure);
    }
  }

  void remindIfArmed(Reminder reminder) {
    if (armed.remove(reminder.value, reminder)) {
      remind(reminder.value);
    }
  }

  void remind(Object reminder) {
    if (machine != null) {
      try {
        tap.reminding();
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
      tap.stopping();
      machine = null;
      armed.values().forEach(lane::disarm);
      armed.clear();
      shares.values().forEach(MemoryPool.Share::close);
      services.directory().remove(this);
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
    tap.sending(to, message);
    lane.send(Objects.requireNonNull(to), Objects.requireNonNull(message));
  }

  @Override
  public <M> Ref<M> create(Interface<M> face) {
    Cell child = services.directory().createFresh(services.directory().bindingOf(face), lane);
    lane.start(child);
    return child.address.as(face);
  }

  @Override
  public <M> Ref<M> create(Interface<M> face, String name) {
    Ref<M> child = face.at(services.node(), name);
    services.directory().create(List.of(child)).forEach(lane::start);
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
    lane.setTimer(
        arm(reminder), least == most ? least : ThreadLocalRandom.current().nextLong(least, most));
  }

  @Override
  public void onSuspicion(int node, Object reminder) {
    lane.onSuspicion(node, arm(reminder));
  }

  @Override
  public void soon(Object reminder) {
    lane.soon(arm(reminder));
  }

  @Override
  public void cancel(Object reminder) {
    disarm(armed.remove(reminder));
  }

  private Reminder arm(Object value) {
    var reminder = new Reminder(this, value);
    disarm(armed.put(value, reminder));
    return reminder;
  }

  private void disarm(Reminder reminder) {
    if (reminder != null) {
      lane.disarm(reminder);
    }
  }

  @Override
  public Disk disk() {
    if (disk == null) {
      Consumer<Object> synced = reminder -> lane.post(new Input.Synced(this, reminder));
      if (address.isGenerated()) {
        disk = new MemoryDisk(synced);
      } else {
        Disk stored = services.folder().disk(binding, address.name(), synced);
        disk = binding.storage() == Storage.SHARED_LOG ? new TurnDisk(stored, this) : stored;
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
    return services.folder().isHung();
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
    services.health().mark(name);
  }

  @Override
  public void note(Object value) {
    tap.noting(value);
  }
}
