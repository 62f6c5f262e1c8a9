package dev.piecewise.store.identity.lease;

import dev.piecewise.store.contracts.placement.DiskVerdict;
import dev.piecewise.store.identity.quorum.Epoch;
import dev.piecewise.store.identity.quorum.NodeRow;
import dev.piecewise.store.identity.quorum.WitnessSet;
import java.util.List;

/**
 * All that a node's host knows of its identity. It gets a new one at each change.
 *
 * @param epoch this process's, once it is synced, or {@link Epoch#NONE}
 * @param isClaimed whether a quorum has a mark of this process. Until then, the node must neither
 *     lead nor answer a leader
 * @param row what the node would tell new witnesses
 * @param answering the addresses of the witnesses that have lately renewed the lease
 * @param problem a sentence on why it does not serve, or empty
 */
public record IdentityStatus(
    State state,
    Epoch epoch,
    DiskVerdict verdict,
    boolean isClaimed,
    Lease lease,
    WitnessSet set,
    NodeRow row,
    List<String> answering,
    String problem)
    implements IdentityControl.Notice {
  /** Before the machine has sent any. */
  public static final IdentityStatus OPENING =
      new IdentityStatus(
          State.WAITING,
          Epoch.NONE,
          DiskVerdict.WAITING,
          false,
          Lease.NONE,
          WitnessSet.NONE,
          NodeRow.NONE,
          List.of(),
          "it has yet to ask the witnesses");

  public IdentityStatus {
    answering = List.copyOf(answering);
  }

  /** The first four differ only in what the node waits for. */
  public enum State {
    /** For a quorum to say that its id is free. */
    WAITING,

    /** For {@code recover --witness}: it seems to be part of a copy of the cluster. */
    DRILL,

    /** A recovery has gone on without it. */
    SUPERSEDED,

    /** Its witnesses belong to another founding. */
    FOREIGN,

    /** It has asked for a new epoch. */
    ACQUIRING,

    /** It is storing that, with the verdict on its disk, and asking for its first lease. */
    JUDGING,

    SERVING,

    /** Its lease has run out. It serves again when a quorum renews it. */
    LAPSED,

    /** Another process has run as this node. The host starts it again. */
    REPLACED,

    /** It has given up its lease, and is storing why. */
    STOPPING,

    STOPPED
  }
}
