package dev.piecewise.store.participant;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.shard.RecoveryPointCheck;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Runs machines in virtual time, on infinitely fast processors. The checker says what can happen;
 * this says how long queues get when links and commits take what they usually do.
 */
final class Simulation {
  /** Between the threads of a node, and for {@link Context#soon}. */
  private static final long HOP_MICROS = 50;

  /** Nodes from this one up hold only followers, which would ignore what they are sent. */
  static final int FIRST_FOLLOWER = 10_000;

  private record Event(long atMicros, long order, Runnable action) {}

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::atMicros).thenComparingLong(Event::order));
  private final Map<Ref<?>, Host> hosts = new HashMap<>();
  private final Map<Ref<?>, SortedMap<Bytes, Object>> disks = new HashMap<>();
  private final Map<String, Long> marks = new HashMap<>();
  private final SplittableRandom random = new SplittableRandom(1);
  private long nowMicros;
  private long scheduled;
  private final Map<Class<?>, Long> sent = new HashMap<>();
  private final Pace pace;

  /** Between nodes, those to followers included. */
  long remoteMessages;

  /** All machines draw on one pool of this size, as those of one node do. */
  long poolBytes = Long.MAX_VALUE;

  /** How much of it they hold. */
  long heldBytes;

  /** The same two for {@link Participant#EXPANSION_MEMORY}. */
  long expansionPoolBytes = Long.MAX_VALUE;

  long expansionBytes;

  long mostHeldBytes;
  long incarnation = 1;
  long evenShareBytes = Long.MAX_VALUE;

  /** The pairs of nodes between which every message is lost. */
  final Set<Set<Integer>> cutLinks = new HashSet<>();

  final Set<Integer> suspected = new HashSet<>();

  /** Of every wall clock. Timers do not notice. */
  long clocksAheadMillis;

  /** Of the followers' clocks, beyond that. */
  long followersAheadMillis;

  /** Is shown each message as it is sent, with its sender. */
  BiConsumer<Ref<?>, Object> onlooker = (_, _) -> {};

  Simulation(Pace pace) {
    this.pace = pace;
  }

  long sent(Class<?> kind) {
    return sent.getOrDefault(kind, 0L);
  }

  void add(Machine<Object> machine, Ref<?> address, Iterable<Interface<?>> faces) {
    var host = new Host(machine, address);
    faces.forEach(face -> hosts.put(address.as(face), host));
    after(0, () -> machine.start(host));
    if (machine instanceof Participant
        && !hosts.containsKey(RecoveryPointCheck.FETCHER.at(address.node()))) {
      addFetcher(address.node());
    }
  }

  @SuppressWarnings("unchecked") // It is sent only its own messages.
  private void addFetcher(int node) {
    add(
        (Machine<Object>) (Machine<?>) new RecoveryPointFetcher(),
        RecoveryPointCheck.FETCHER.at(node),
        RecoveryPointFetcher.INTERFACES);
  }

  Context contextOf(Ref<?> address) {
    return hosts.get(address);
  }

  long nowMicros() {
    return nowMicros;
  }

  long marked(String name) {
    return marks.getOrDefault(name, 0L);
  }

  long markedBy(Ref<?> machine, String name) {
    return hosts.get(machine).ownMarks.getOrDefault(name, 0L);
  }

  void after(long micros, Runnable action) {
    events.add(new Event(nowMicros + micros, scheduled++, action));
  }

  void runFor(Duration time) {
    long end = nowMicros + time.toNanos() / 1_000;
    while (!events.isEmpty() && events.peek().atMicros() <= end) {
      Event event = events.remove();
      nowMicros = event.atMicros();
      event.action().run();
    }
    nowMicros = end;
  }

  private record InstantDisk(SortedMap<Bytes, Object> rows, Consumer<Object> synced)
      implements Disk {
    @Override
    public Object get(Bytes key) {
      return rows.get(key);
    }

    @Override
    public List<Row> scan(Bytes from, Bytes to, int limit) {
      return rows.subMap(from, to).entrySet().stream()
          .limit(limit)
          .map(it -> new Row(it.getKey(), it.getValue()))
          .toList();
    }

    @Override
    public void write(List<? extends Change> changes) {
      for (Change change : changes) {
        switch (change) {
          case Put(Bytes key, Object value) -> rows.put(key, value);
          case Delete(Bytes key) -> rows.remove(key);
          case DeleteRange(Bytes from, Bytes to) -> rows.subMap(from, to).clear();
        }
      }
    }

    @Override
    public void sync(Object reminder) {
      synced.accept(reminder);
    }
  }

  private final class Host implements Context {
    private final Machine<Object> machine;
    private final Ref<?> address;
    private final Map<Object, Long> timers = new HashMap<>();
    private final Map<String, Long> ownMarks = new HashMap<>();
    private long ownBytes;
    private long ownExpansionBytes;

    Host(Machine<Object> machine, Ref<?> address) {
      this.machine = machine;
      this.address = address;
    }

    @Override
    public Ref<?> self() {
      return address;
    }

    @Override
    public <M> void send(Ref<M> to, M message) {
      Host host = hosts.get(to);
      boolean local = to.node() == address.node();
      sent.merge(message.getClass(), 1L, Long::sum);
      onlooker.accept(address, message);
      remoteMessages += local ? 0 : 1;
      if (!local && !cutLinks.isEmpty() && cutLinks.contains(Set.of(to.node(), address.node()))) {
        return;
      }
      if (to.node() < FIRST_FOLLOWER) {
        after(local ? HOP_MICROS : pace.link(random), () -> host.machine.receive(message, host));
      } else if (message instanceof ClockPoll.Request(var leader, long tag)) {
        // Followers are not simulated, and this is all that a leader asks of their participants.
        var reading = new ClockPoll.Reading(to.node(), clockMillis() + followersAheadMillis, tag);
        after(pace.link(random) + pace.link(random), () -> send(leader, reading));
      }
    }

    @Override
    public void setTimer(Object reminder, Duration earliest, Duration latest) {
      long token = scheduled;
      timers.put(reminder, token);
      after(
          earliest.toNanos() / 1_000,
          () -> {
            if (timers.remove(reminder, token)) {
              machine.remind(reminder, this);
            }
          });
    }

    @Override
    public void soon(Object reminder) {
      setTimer(reminder, Duration.ofNanos(1_000 * HOP_MICROS));
    }

    @Override
    public void cancel(Object reminder) {
      timers.remove(reminder);
    }

    @Override
    public boolean tryToReserve(String pool, long bytes) {
      return pool.equals(Participant.EXPANSION_MEMORY)
          ? expansionBytes + bytes <= expansionPoolBytes
          : heldBytes + bytes <= poolBytes;
    }

    @Override
    public long evenShareOf(String pool) {
      return evenShareBytes;
    }

    @Override
    public void nowHolds(String pool, long bytes) {
      if (pool.equals(Participant.EXPANSION_MEMORY)) {
        expansionBytes += bytes - ownExpansionBytes;
        ownExpansionBytes = bytes;
        return;
      }
      heldBytes += bytes - ownBytes;
      ownBytes = bytes;
      mostHeldBytes = Math.max(mostHeldBytes, heldBytes);
    }

    @Override
    public long clockMillis() {
      return nowMicros / 1_000 + clocksAheadMillis;
    }

    @Override
    public void mark(String name) {
      marks.merge(name, 1L, Long::sum);
      ownMarks.merge(name, 1L, Long::sum);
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
    public void onSuspicion(int node, Object reminder) {
      if (suspected.contains(node)) {
        setTimer(reminder, Duration.ZERO);
      }
    }

    @Override
    public <M> Ref<M> create(Interface<M> face) {
      throw new UnsupportedOperationException();
    }

    @Override
    public <M> Ref<M> create(Interface<M> face, String name) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void stop() {
      throw new UnsupportedOperationException();
    }

    @Override
    public Disk disk() {
      return new InstantDisk(
          disks.computeIfAbsent(address, _ -> new TreeMap<>()),
          reminder -> after(HOP_MICROS, () -> machine.remind(reminder, this)));
    }
  }
}
