package dev.piecewise.simulator;

import dev.piecewise.machine.Crash;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Strikes nodes at random, and undoes each fault after a while. Faults overlap. */
public final class Nemesis {
  /** What it may do to a node. */
  public enum Fault {
    /** The process dies, and the computer runs on. */
    KILL,
    /** A loss of power, which keeps some prefix of the writes that were not synced. */
    CRASH,
    /** A crash, after which the disk is as it was at some earlier time. */
    OLD_DISK,
    EMPTY_DISK,
    PAUSE,
    /** It and perhaps some others are cut off from the rest, in one direction or both. */
    PARTITION,
    /** Its packets are delayed, reordered, lost and doubled. */
    BAD_LINK,
    SLOW_CORE,
    STALLED_DISK,
    /** Its wall clock is up to a minute wrong, either way. */
    CLOCK_JUMP
  }

  private static final Duration SHORTEST = Duration.ofMillis(20);

  private final Simulation simulation;
  private final SplittableRandom random;
  private final List<Fault> faults;
  private final BitSet struck = new BitSet();
  private final List<String> history = new ArrayList<>();
  private boolean isPartitioned;

  /** Two damaged disks may lose what only they had, so a run has one at most. */
  private boolean hasDamagedADisk;

  public Nemesis(Simulation simulation, Set<Fault> faults) {
    this.simulation = simulation;
    this.faults = faults.stream().sorted().toList();
    random = simulation.newRandom();
  }

  /**
   * Plans faults for some time from now. All have ended when it has passed.
   *
   * @param longest how long one may last. Short ones are as likely as long ones
   */
  public void strikeFor(Duration time, Duration meanGap, Duration longest) {
    long end = simulation.nowMicros() + Simulation.microsOf(time);
    for (long at = simulation.nowMicros() + gap(meanGap); !faults.isEmpty() && at < end; ) {
      double ratio = (double) longest.toMillis() / (double) SHORTEST.toMillis();
      long millis = (long) ((double) SHORTEST.toMillis() * Math.pow(ratio, random.nextDouble()));
      Duration length = Duration.ofMillis(Math.min(millis, (end - at) / 1000));
      simulation.at(at, () -> strike(faults.get(random.nextInt(faults.size())), length));
      at += gap(meanGap);
    }
  }

  private long gap(Duration mean) {
    return (long) ((double) Simulation.microsOf(mean) * random.nextExponential());
  }

  /** A line for each fault so far. */
  public List<String> history() {
    return Collections.unmodifiableList(history);
  }

  private void strike(Fault fault, Duration length) {
    SimulatedNode node = simulation.node(random.nextInt(simulation.nodes().size()));
    boolean damages = fault == Fault.OLD_DISK || fault == Fault.EMPTY_DISK;
    if (struck.get(node.id)
        || node.process().isEmpty()
        || (damages && hasDamagedADisk)
        || (fault == Fault.PARTITION && isPartitioned)) {
      return;
    }
    hasDamagedADisk |= damages;
    String text = "%s on node %d for %d ms".formatted(fault, node.id, length.toMillis());
    simulation.note(text);
    history.add(String.format(Locale.ROOT, "%.6f %s", simulation.nowMicros() / 1e6, text));
    struck.set(node.id);
    Runnable undo = inflict(fault, node, length);
    simulation.after(
        length,
        () -> {
          undo.run();
          struck.clear(node.id);
        });
  }

  /** Returns what undoes it. */
  private Runnable inflict(Fault fault, SimulatedNode node, Duration length) {
    return switch (fault) {
      case KILL -> {
        node.kill();
        yield node::start;
      }
      case CRASH, EMPTY_DISK -> {
        node.crash(fault == Fault.CRASH ? Crash.INTACT_DISK : Crash.EMPTY_DISK);
        yield node::start;
      }
      case OLD_DISK -> {
        node.copyDisk();
        yield () -> {
          node.crash(Crash.OLDER_DISK);
          node.start();
        };
      }
      case PAUSE -> {
        node.pause(length);
        yield () -> {};
      }
      case STALLED_DISK -> {
        node.stallDisk(length);
        yield () -> {};
      }
      case PARTITION -> partition(node);
      case BAD_LINK -> {
        var trouble =
            new Network.Trouble(
                Duration.ofMillis(random.nextInt(1, 100)),
                random.nextDouble(0.3),
                random.nextDouble(0.1));
        simulation.network.trouble(node.id, trouble);
        yield () -> simulation.network.calm(node.id);
      }
      case SLOW_CORE -> {
        node.processor.slowDown(random.nextDouble(2, 10));
        yield () -> node.processor.slowDown(1);
      }
      case CLOCK_JUMP -> {
        Duration ahead = Duration.ofMillis(random.nextInt(-60_000, 60_001));
        node.clock.jump(ahead);
        yield () -> node.clock.jump(ahead.negated());
      }
    };
  }

  private Runnable partition(SimulatedNode node) {
    double share = random.nextBoolean() ? 0 : random.nextDouble(0.5);
    List<Integer> side =
        IntStream.range(0, simulation.nodes().size())
            .filter(id -> id == node.id || random.nextDouble() < share)
            .boxed()
            .toList();
    if (random.nextBoolean()) {
      simulation.network.partition(side);
    } else {
      simulation.network.partitionOneWay(side);
    }
    isPartitioned = true;
    return () -> {
      simulation.network.heal();
      isPartitioned = false;
    };
  }
}
