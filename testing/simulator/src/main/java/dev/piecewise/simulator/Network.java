package dev.piecewise.simulator;

import java.time.Duration;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;

/** The links between nodes. Those to clients have no faults. */
public final class Network {
  /**
   * What happens to the packets to and from one node.
   *
   * @param jitter each is delayed by up to so much, so that they overtake each other
   */
  public record Trouble(Duration jitter, double lostShare, double doubledShare) {}

  private final Simulation simulation;
  private final SplittableRandom random;
  private final Map<Integer, Trouble> troubles = new HashMap<>();
  private final BitSet mute = new BitSet();
  private final BitSet deaf = new BitSet();

  Network(Simulation simulation, SplittableRandom random) {
    this.simulation = simulation;
    this.random = random;
  }

  /** Some nodes and the rest no longer hear each other. It replaces the last partition. */
  public void partition(Collection<Integer> side) {
    partitionOneWay(side);
    deaf.or(mute);
  }

  /** The rest no longer hears some nodes, which still hear the rest. */
  public void partitionOneWay(Collection<Integer> unheard) {
    heal();
    unheard.forEach(mute::set);
  }

  public void heal() {
    mute.clear();
    deaf.clear();
  }

  public void trouble(int node, Trouble trouble) {
    troubles.put(node, trouble);
  }

  public void calm(int node) {
    troubles.remove(node);
  }

  void carry(int from, int to, Runnable arrival) {
    if ((mute.get(from) && !mute.get(to)) || (deaf.get(to) && !deaf.get(from))) {
      return;
    }
    long due = simulation.nowMicros() + simulation.hardware.linkMicros();
    Trouble trouble = troubles.isEmpty() ? null : troubles.getOrDefault(from, troubles.get(to));
    if (trouble == null) {
      simulation.at(due, arrival);
    } else if (random.nextDouble() >= trouble.lostShare) {
      for (int copies = random.nextDouble() < trouble.doubledShare ? 2 : 1; copies > 0; copies--) {
        simulation.at(due + random.nextLong(Simulation.microsOf(trouble.jitter) + 1), arrival);
      }
    }
  }
}
