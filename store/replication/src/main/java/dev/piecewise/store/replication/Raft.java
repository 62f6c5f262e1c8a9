package dev.piecewise.store.replication;

import dev.piecewise.machine.Interface;
import java.util.List;
import java.util.Optional;

/** What the replicas of one log say to each other. */
public final class Raft {
  public static final Interface<Message> PEER = Interface.of("raft", Message.class);

  private Raft() {}

  public sealed interface Message {}

  /**
   * Would you vote for me in this term? It changes nothing at the receiver (pre-vote, §9.6).
   *
   * @param history as far as the candidate knows it to be committed
   */
  public record PreVoteRequest(long term, int candidate, LogId last, RecoveryHistory history)
      implements Message {}

  /** Yes to a {@link PreVoteRequest}. A no is silence. */
  public record PreVote(long term, ReplicaIncarnation from) implements Message {}

  public record VoteRequest(
      long term, int candidate, long incarnation, LogId last, RecoveryHistory history)
      implements Message {}

  /**
   * A vote for one start of a candidate. With an older disk it could stand in the same term again,
   * on a shorter log.
   */
  public record Vote(long term, long candidateIncarnation, ReplicaIncarnation from)
      implements Message {}

  /** The leader has stepped down, and the receiver should stand at once (§3.10). */
  public record TimeoutNow(long term) implements Message {}

  /** From a node that is about to stop, to its own replica: hand the lead of this term over. */
  public record TransferLeadership(long term) implements Message {}

  /** From a follower: for each {@code Log.SetFitness}, and to a new leader if it is not fit. */
  public record FitnessReport(long term, int node, boolean isFit) implements Message {}

  /** The sender of the message that this answers is in an earlier term. */
  public record StaleTerm(long term) implements Message {}

  /** What makes its receiver a follower. */
  public sealed interface FromLeader extends Message {
    long term();

    int leader();

    /** The leader's. Disks that go back together forget terms, which are then used again. */
    long incarnation();

    /** It always ends with the leader's last origin, which is the same throughout its term. */
    RecoveryHistory history();
  }

  /**
   * Entries that follow {@code previous}; with none, it is a heartbeat. Everything else that a
   * follower needs to know rides along, and is never worth a message for each entry.
   *
   * @param forgettable no replica that the leader waits for needs the entries up to this index
   * @param round the latest request to confirm the leadership, to be echoed
   * @param cleared the registration of the receiver, once that has committed and until it knows
   * @param history the leader's, or as much of it as the receiver may lack
   */
  public record AppendEntries(
      long term,
      int leader,
      long incarnation,
      LogId previous,
      List<RaftEntry> entries,
      long commit,
      long forgettable,
      long round,
      Optional<IncarnationRecord> cleared,
      RecoveryHistory history)
      implements FromLeader {}

  /** The leader's log starts after {@code base}, and the receiver seems to be behind that. */
  public record InstallSnapshot(
      long term,
      int leader,
      long incarnation,
      RaftEntry.Configuration base,
      RecoveryHistory history)
      implements FromLeader {}

  /** The log has gone on without this start of the receiver, which holds another history. */
  public record EvictDiverged(long term, long incarnation) implements Message {}

  /** A follower's answer to one start of its leader. */
  public sealed interface Reply extends Message {
    long term();

    long leaderIncarnation();

    ReplicaIncarnation from();

    default boolean diskHangs() {
      return false;
    }

    /** An index that the leader's log had reached before this answer was sent. */
    long index();
  }

  /**
   * The follower durably holds the leader's log up to {@code matched}.
   *
   * @param diskHangs whether a write to its disk has been waiting for seconds. It then claims
   *     nothing
   */
  public record AppendAccepted(
      long term,
      long leaderIncarnation,
      ReplicaIncarnation from,
      long matched,
      long round,
      boolean diskHangs)
      implements Reply {

    @Override
    public long index() {
      return matched;
    }
  }

  /** The follower has committed entries of another history, and can take none of this one. */
  public record HistoryMismatch(
      long term, long leaderIncarnation, ReplicaIncarnation from, long index) implements Reply {}

  /** The follower lacks the leader's entry at {@code index}, and cannot match past {@code hint}. */
  public record AppendRejected(
      long term, long leaderIncarnation, ReplicaIncarnation from, long index, LogId hint)
      implements Reply {}
}
