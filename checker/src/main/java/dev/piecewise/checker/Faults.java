package dev.piecewise.checker;

import dev.piecewise.machine.Crash;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;

/**
 * What can go wrong. {@link Bounds} say how often.
 *
 * @param nodes the nodes that may crash; empty for all
 */
public record Faults(Network network, Set<Crash> crashes, Set<Integer> nodes) {
  /** What remote links do. All of them reorder. */
  public enum Network {
    /** Delivers each message once. */
    REORDERING,
    /** May also lose and duplicate. */
    LOSSY,
    /** A sent message stays deliverable for ever, as in many TLA+ specifications. */
    STICKY
  }

  public static Faults reordering() {
    return new Faults(Network.REORDERING, Set.of(), Set.of());
  }

  public static Faults lossy() {
    return new Faults(Network.LOSSY, Set.of(), Set.of());
  }

  public static Faults sticky() {
    return new Faults(Network.STICKY, Set.of(), Set.of());
  }

  /**
   * Lets nodes crash, which is how bugs of recovery are found; that gain was not measured. It is
   * off since it multiplies the states, and the kinds are the check's to choose. Turn it on, with
   * {@link Bounds#crashes}, for whatever must survive a restart. No journal entry covers the
   * switch; journal/replication-checks.md has the sizes of such searches.
   */
  public Faults crashing(Crash... kinds) {
    return new Faults(network, Set.copyOf(List.of(kinds)), nodes);
  }

  public Faults onNodes(Integer... only) {
    return new Faults(network, crashes, Set.copyOf(List.of(only)));
  }

  public boolean mayCrash(int node) {
    return !crashes.isEmpty() && (nodes.isEmpty() || nodes.contains(node));
  }

  /** The kinds of crash, in a fixed order. */
  public List<Crash> kinds() {
    return crashes.stream().sorted().toList();
  }

  @Override
  public String toString() {
    String text =
        network
            + " network"
            + (crashes.isEmpty() ? ", no crashes" : ", crashes " + kinds())
            + (nodes.isEmpty() ? "" : " on nodes " + new TreeSet<>(nodes));
    return text.toLowerCase(Locale.ROOT).replace('_', ' ');
  }
}
