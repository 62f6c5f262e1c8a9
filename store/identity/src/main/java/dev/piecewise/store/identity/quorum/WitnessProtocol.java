package dev.piecewise.store.identity.quorum;

import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * What passes between a witness and its clients. A witness dials nobody, and gives each {@link
 * Call} one {@link Answer}, from synced state. Either may be lost, late or repeated.
 */
public final class WitnessProtocol {
  private WitnessProtocol() {}

  /**
   * Unless it is an {@link Inspect} or a {@link Load}, a request is carried out only for the
   * witness's own founding and set. A witness first adopts a later version of its set that names
   * it.
   *
   * @param caller the client's incarnation
   * @param founding its id
   */
  public record Call(long caller, String founding, WitnessSet set, Request request) {
    /** Needs no knowledge of the cluster. */
    public static Call inspect(long caller) {
      return new Call(caller, "", WitnessSet.NONE, new Inspect());
    }
  }

  /**
   * @param name the witness's
   * @param set the witness's, or {@link WitnessSet#NONE} if it is empty or of another founding
   */
  public record Answer(long caller, long name, WitnessSet set, long generation, Reply reply) {}

  public sealed interface Request {}

  /**
   * Asks whether a node's id is free, and changes nothing.
   *
   * @param ended no process with this epoch or an earlier one will use a lease again
   * @param addresses the peer addresses of a sample of nodes, as the caller was told them, with its
   *     own. Empty if an operator has said that they have changed
   */
  public record Look(int node, Epoch ended, Map<Integer, String> addresses) implements Request {
    public Look {
      addresses = Map.copyOf(addresses);
    }
  }

  /** Asks for a promise to renew no earlier epoch. It gives no lease, and leaves the mark. */
  public record Acquire(int node, Epoch epoch, Epoch ended) implements Request {}

  /**
   * Asks for a lease, for an epoch that a quorum has promised. This witness need not be of that.
   *
   * @param mark synced, or {@link Mark#NONE}
   * @param generations the node's present one, and then those that it has as pending
   */
  public record Renew(
      int node, Epoch epoch, Mark mark, String address, List<Long> generations, Moment sent)
      implements Request {
    public Renew {
      generations = List.copyOf(generations);
    }
  }

  /** The readings of both of a client's clocks. */
  public record Moment(long elapsedMillis, long wallMillis) {}

  /** Reads the topology. The reply repeats the round. */
  public record Get(long round) implements Request {}

  /**
   * Stores a topology, unless the witness has a later one.
   *
   * @param isCopy whether it was read from a witness. Only then may it replace an earlier topology
   *     at the same position
   */
  public record Put(long round, PlacedTopology topology, boolean isCopy) implements Request {}

  /** Stores a generation, unless the witness has a later one. */
  public record Raise(long generation) implements Request {}

  /** Reads everything. */
  public record Inspect() implements Request {}

  /** Fills a witness that the table's set names, if it is empty or of an earlier era. */
  public record Load(Table table) implements Request {}

  public sealed interface Reply {}

  /** What a witness says to a {@link Look}. */
  public enum Vacancy {
    FREE,

    /** Another process may hold the node's lease. */
    HELD,

    /** The caller's addresses are mostly not this cluster's, as on a copy that is being tried. */
    ELSEWHERE
  }

  public record Looked(Vacancy vacancy, NodeRow row) implements Reply {}

  public record Acquired(Epoch epoch, boolean isGranted, NodeRow row) implements Reply {}

  public record Renewed(Epoch epoch, Moment sent, boolean isGranted, NodeRow row)
      implements Reply {}

  /** Answers {@link Get} and {@link Put} with the topology that the witness now has. */
  public record Held(long round, Optional<PlacedTopology> topology) implements Reply {}

  /** Says whether a process that lacks the generation may still have a lease from this witness. */
  public record Raised(boolean mayHaveOtherLeases) implements Reply {}

  /**
   * Answers {@link Inspect} and {@link Load}.
   *
   * @param table empty if the witness is
   * @param renewals the nodes whose lease it has renewed within {@link LeaseTimes#SILENCE}, with
   *     the generations of each one's last renewal
   * @param isStarting whether it was started or loaded within that time, and so may not know all
   */
  public record Inspected(
      Optional<Table> table, Map<Integer, List<Long>> renewals, boolean isStarting)
      implements Reply {
    public Inspected {
      renewals = Map.copyOf(renewals);
    }

    public List<Integer> heard() {
      return renewals.keySet().stream().sorted().toList();
    }
  }

  /** Why a request was not carried out. */
  public enum Refusal implements Reply {
    EMPTY,
    OTHER_FOUNDING,
    OTHER_SET
  }
}
