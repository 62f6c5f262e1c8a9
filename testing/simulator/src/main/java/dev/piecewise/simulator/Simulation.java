package dev.piecewise.simulator;

import dev.piecewise.checker.Event;
import dev.piecewise.checker.Monitor;
import dev.piecewise.machine.Ref;
import dev.piecewise.runtime.codec.Codec;
import dev.piecewise.runtime.codec.Encoder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** The true time, what is due in it, and the nodes. */
public final class Simulation {
  /** What a wall clock that is right shows at the start. */
  public static final long EPOCH_MILLIS = 1_800_000_000_000L;

  private static final long POLL_MICROS = 1_000;

  private record Due(long micros, long order, Runnable action) implements Comparable<Due> {
    @Override
    public int compareTo(Due other) {
      return micros != other.micros
          ? Long.compare(micros, other.micros)
          : Long.compare(order, other.order);
    }
  }

  public final Meter meter = new Meter();
  public final Network network;

  final Hardware hardware;

  /** Null while messages are passed as they are. */
  Codec codec;

  Encoder encoder;

  private final long seed;
  private final SplittableRandom random;
  private final List<SimulatedNode> nodes = new ArrayList<>();
  private final List<Monitor> monitors = new ArrayList<>();
  private final Queue<Due> agenda = new PriorityQueue<>();
  private long nowMicros;
  private long scheduled;
  private long fingerprint;

  /** Null while nobody reads the steps. */
  private Consumer<String> trace;

  public Simulation(long seed, Hardware hardware) {
    this.seed = seed;
    this.hardware = hardware;
    random = new SplittableRandom(seed);
    network = new Network(this, newRandom());
  }

  public static long microsOf(Duration duration) {
    return duration.toNanos() / 1000;
  }

  /** A stream of its own, so that one user's draws do not shift those of the others. */
  public SplittableRandom newRandom() {
    return random.split();
  }

  /** The node has the next number, and is yet to be started. */
  public SimulatedNode addNode(Storage storage, Consumer<NodeProcess> boot) {
    nodes.add(new SimulatedNode(this, nodes.size(), storage, boot));
    return nodes.getLast();
  }

  public SimulatedNode node(int id) {
    return nodes.get(id);
  }

  public List<SimulatedNode> nodes() {
    return Collections.unmodifiableList(nodes);
  }

  /** Has remote messages encoded and decoded, which costs real time and gives their sizes. */
  public void encodeWith(Codec messageCodec) {
    codec = messageCodec;
    encoder = messageCodec.newEncoder();
  }

  /** It sees every message that is sent or delivered, every creation and every crash. */
  public void watch(Monitor monitor) {
    monitors.add(monitor);
  }

  /** Gives a line for each step and each fault from now on. It does not change the run. */
  public void traceTo(Consumer<String> lines) {
    trace = lines;
  }

  /** A hash of who has taken a step, and when. Two runs that differ have different ones. */
  public long fingerprint() {
    return fingerprint;
  }

  public long nowMicros() {
    return nowMicros;
  }

  /** Actions that are due together run in the order of these calls. */
  public void at(long dueMicros, Runnable action) {
    agenda.add(new Due(Math.max(dueMicros, nowMicros), scheduled++, action));
  }

  public void after(Duration delay, Runnable action) {
    at(nowMicros + microsOf(delay), action);
  }

  public void runFor(Duration time) {
    runUntil(nowMicros + microsOf(time));
  }

  /** Returns whether the condition came to hold in that time. */
  public boolean runUntil(BooleanSupplier condition, Duration patience) {
    for (long end = nowMicros + microsOf(patience); !condition.getAsBoolean(); ) {
      if (nowMicros >= end) {
        return false;
      }
      runUntil(nowMicros + POLL_MICROS);
    }
    return true;
  }

  /**
   * @throws SimulationFailure if a machine, a monitor or an action throws
   */
  public void runUntil(long endMicros) {
    try {
      while (!agenda.isEmpty() && agenda.peek().micros <= endMicros) {
        Due next = agenda.remove();
        nowMicros = next.micros;
        next.action.run();
      }
    } catch (RuntimeException e) {
      throw failure(e);
    }
    nowMicros = Math.max(nowMicros, endMicros);
  }

  public SimulationFailure failure(RuntimeException cause) {
    return new SimulationFailure(seed, nowMicros, cause);
  }

  boolean isWatched() {
    return !monitors.isEmpty();
  }

  void show(Event event) {
    monitors.forEach(monitor -> monitor.observe(event));
  }

  void noteStep(Ref<?> machine, Object input) {
    fingerprint = (fingerprint ^ nowMicros) * 0x9E3779B97F4A7C15L + machine.node();
    fingerprint = Long.rotateLeft(fingerprint, 29) ^ machine.name().hashCode();
    if (trace != null) {
      note(machine + " takes " + input);
    }
  }

  /** Adds a line to the trace. */
  public void note(String text) {
    if (trace != null) {
      trace.accept(String.format(Locale.ROOT, "%.6f %s", nowMicros / 1e6, text));
    }
  }
}
