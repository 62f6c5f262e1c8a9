package dev.piecewise.store.identity.checks;

import dev.piecewise.machine.BrokenPromise;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.Require;
import dev.piecewise.store.identity.quorum.Witness;
import dev.piecewise.store.identity.quorum.WitnessLink;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Answer;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Call;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Runs real machines on one clock, which the checker does not have and leases need. Work is done in
 * the order in which it arose, and takes no time. Its owner decides when a second passes, and may
 * lose or hold back the next message, or stop any host between two handlers.
 */
final class Deployment {
  private static final long SECOND = 1_000;
  private static final int MOST_HANDLERS_AT_ONCE = 5_000;

  /** Is told of all that the machines do. */
  interface Observer {

    void onSent(Host sender, Object message, Context step);

    void afterHandler(Host host, Context step);

    void afterSecond(Context step);
  }

  private enum Kind {
    REMOTE,
    LOCAL,
    REMINDER,
    SYNC
  }

  private record Work(String host, Kind kind, Object input) {}

  private final TreeMap<String, Host> hosts = new TreeMap<>();
  private final List<Work> queue = new ArrayList<>();
  private final List<Work> late = new ArrayList<>();
  private long nowMillis;
  private long incarnations;

  long nowMillis() {
    return nowMillis;
  }

  Host host(String name) {
    return hosts.computeIfAbsent(name, Host::new);
  }

  <T> List<Host> running(Class<T> kind) {
    return hosts.values().stream().filter(host -> kind.isInstance(host.machine)).toList();
  }

  /** Ends whatever ran there, and starts a machine on this disk. */
  void start(
      Host host, Machine<?> machine, Map<Bytes, Object> disk, Observer observer, Context step) {
    kill(host);
    host.durable = disk;
    host.rows.clear();
    host.rows.putAll(new TreeMap<>(disk));
    host.machine = machine;
    host.incarnation = ++incarnations;
    machine.start(new HostContext(host, observer, step));
  }

  void kill(Host host) {
    host.machine = null;
    host.isPaused = false;
    host.isDiskHung = false;
    host.timers.clear();
    queue.removeIf(work -> work.host().equals(host.name) && work.kind() != Kind.REMOTE);
  }

  void tell(Host host, Object message) {
    queue.add(new Work(host.name, Kind.LOCAL, message));
  }

  private Optional<Work> next() {
    return queue.stream().filter(this::isPossible).findFirst();
  }

  private boolean isPossible(Work work) {
    Host host = hosts.get(work.host());
    return !host.isPaused && !(host.isDiskHung && work.kind() == Kind.SYNC);
  }

  boolean hasWork() {
    return next().isPresent();
  }

  boolean isNextRemote() {
    return next().filter(work -> work.kind() == Kind.REMOTE).isPresent();
  }

  void holdBackNext() {
    Work work = next().orElseThrow();
    queue.remove(work);
    late.add(work);
  }

  boolean hasLateMessages() {
    return !late.isEmpty();
  }

  void releaseLateMessages() {
    queue.addAll(late);
    late.clear();
  }

  void settle(Observer observer, Context step) {
    for (int handlers = 0; hasWork(); handlers++) {
      Require.that(handlers < MOST_HANDLERS_AT_ONCE, "machines come to rest unless time passes");
      runNext(observer, step);
    }
  }

  @SuppressWarnings("unchecked")
  void runNext(Observer observer, Context step) {
    Work work = next().orElseThrow();
    queue.remove(work);
    Host host = hosts.get(work.host());
    if (host.machine == null) {
      return;
    }
    var context = new HostContext(host, observer, step);
    if (work.kind() == Kind.SYNC) {
      host.durable = Map.copyOf(host.rows);
    }
    switch (work.kind()) {
      case REMOTE, LOCAL -> ((Machine<Object>) host.machine).receive(work.input(), context);
      case REMINDER, SYNC -> host.machine.remind(work.input(), context);
    }
    observer.afterHandler(host, step);
  }

  /** Witnesses' timers go first, since they are what a waiting process hopes for. */
  boolean passSecond(Observer observer, Context step) {
    nowMillis += SECOND;
    observer.afterSecond(step);
    boolean hasSilenceEnded = false;
    for (Host host : running(Witness.class)) {
      hasSilenceEnded |= fireTimers(host, observer, step);
    }
    for (Host host : running(Machine.class)) {
      fireTimers(host, observer, step);
    }
    return hasSilenceEnded;
  }

  private boolean fireTimers(Host host, Observer observer, Context step) {
    boolean hasFired = false;
    for (Host.Timer timer : List.copyOf(host.timers)) {
      if (!host.isPaused && timer.dueMillis() <= nowMillis && host.timers.remove(timer)) {
        host.machine.remind(timer.reminder(), new HostContext(host, observer, step));
        observer.afterHandler(host, step);
        hasFired = true;
      }
    }
    return hasFired;
  }

  private final class HostContext implements Context, Disk {
    private final Host host;
    private final Observer observer;
    private final Context step;

    HostContext(Host host, Observer observer, Context step) {
      this.host = host;
      this.observer = observer;
      this.step = step;
    }

    @Override
    public Ref<?> self() {
      return WitnessLink.CLIENT.at(0);
    }

    @Override
    public <M> void send(Ref<M> to, M message) {
      if (message instanceof Answer answer) {
        if (!host(to.name()).cutFrom.contains(host.name)) {
          queue.add(new Work(to.name(), Kind.REMOTE, new WitnessLink.Received(host.name, answer)));
        }
      } else if (message instanceof WitnessLink.Send(String address, Call call, _)
          && !host.cutFrom.contains(address)) {
        var incoming = new WitnessLink.Incoming(call, WitnessLink.CONNECTION.at(0, host.name));
        queue.add(
            host(address).machine == null
                ? new Work(host.name, Kind.LOCAL, new WitnessLink.Failed(address))
                : new Work(address, Kind.REMOTE, incoming));
      }
      observer.onSent(host, message, step);
    }

    @Override
    public <M> Ref<M> create(Interface<M> face) {
      return create(face, "");
    }

    @Override
    public <M> Ref<M> create(Interface<M> face, String name) {
      throw new BrokenPromise("these machines create no others");
    }

    @Override
    public void stop() {
      kill(host);
    }

    @Override
    public void setTimer(Object reminder, Duration earliest, Duration latest) {
      cancel(reminder);
      host.timers.add(new Host.Timer(nowMillis + earliest.toMillis(), reminder));
    }

    @Override
    public void onSuspicion(int node, Object reminder) {}

    @Override
    public void soon(Object reminder) {
      queue.add(new Work(host.name, Kind.REMINDER, reminder));
    }

    @Override
    public void cancel(Object reminder) {
      host.timers.removeIf(timer -> timer.reminder().equals(reminder));
    }

    @Override
    public int choose(int bound) {
      return step.choose(bound);
    }

    /** Far apart, since a procedure counts on from it. */
    @Override
    public long incarnation() {
      return 100 * host.incarnation;
    }

    @Override
    public long clockMillis() {
      return nowMillis;
    }

    @Override
    public void mark(String name) {
      step.mark(name);
    }

    @Override
    public Disk disk() {
      return this;
    }

    @Override
    public Object get(Bytes key) {
      return host.rows.get(key);
    }

    @Override
    public List<Row> scan(Bytes from, Bytes to, int limit) {
      return host.rows.subMap(from, to).entrySet().stream()
          .limit(limit)
          .map(row -> new Row(row.getKey(), row.getValue()))
          .toList();
    }

    @Override
    public void write(List<? extends Change> changes) {
      for (Change change : changes) {
        var put = (Disk.Put) change;
        host.rows.put(put.key(), put.value());
      }
    }

    @Override
    public void sync(Object reminder) {
      queue.add(new Work(host.name, Kind.SYNC, reminder));
    }
  }
}
