package dev.piecewise.checker.packed;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Bounds.Limit;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Faults.Network;

/**
 * Which steps {@link Successors} takes.
 *
 * @param losesFreely whether losing a message is a step, and not only the answer to an excess
 * @param calm whether faults have stopped
 * @param mostCopies how many equal remote messages are counted. That many means "any number", so a
 *     delivery need not use one up
 */
public record SuccessorRules(
    Network network,
    Bounds bounds,
    boolean reductions,
    boolean losesFreely,
    boolean calm,
    int mostCopies) {
  /** Enough that protocols which count on a second copy are still followed exactly. */
  private static final int COPIES_IN_A_LIVELOCK = 3;

  public static SuccessorRules searching(Check check, Bounds bounds, boolean reductions) {
    Network network = check.faults().network();
    // Safety cannot tell a lost message from one that is never delivered. Progress can.
    boolean loses = network == Network.LOSSY && (!reductions || !check.finishes().isEmpty());
    return new SuccessorRules(
        network, bounds, reductions, loses, false, copies(network, Integer.MAX_VALUE));
  }

  public static SuccessorRules calm(Check check) {
    Network network = check.faults().network();
    return new SuccessorRules(
        network, Bounds.standard(), true, false, true, copies(network, Integer.MAX_VALUE));
  }

  /**
   * Calm, but with finitely many networks even if resending never ends. It allows a little more.
   */
  public static SuccessorRules calmAndFinite(Check check) {
    Network network = check.faults().network();
    return new SuccessorRules(
        network, Bounds.standard(), true, false, true, copies(network, COPIES_IN_A_LIVELOCK));
  }

  /** For a model that explains a run. Loss and duplication without limit are a sticky network. */
  public static SuccessorRules explaining(Check check) {
    Network network =
        check.faults().network() == Network.LOSSY ? Network.STICKY : check.faults().network();
    Bounds bounds =
        Bounds.standard()
            .with(Limit.CRASHES, Bounds.UNLIMITED)
            .with(Limit.DAMAGED_DISKS, Bounds.UNLIMITED);
    return new SuccessorRules(
        network, bounds, true, false, false, copies(network, Integer.MAX_VALUE));
  }

  private static int copies(Network network, int otherwise) {
    return network == Network.STICKY ? 1 : otherwise;
  }
}
