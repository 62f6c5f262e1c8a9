package dev.piecewise.store.contracts.placement;

import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Ref;
import java.util.Optional;

/**
 * What placement asks of the machine that speaks to the witnesses for its node: a verdict on the
 * node's disk, and a place for the topology that does not go back when disks do. All these messages
 * stay within a node.
 *
 * <p>The machine repeats each request until two witnesses have answered, so there is no reply for a
 * failure. A {@link Put} whose node crashed, or that a later one replaced, may take effect all the
 * same.
 */
public final class Identity {
  public static final Interface<Request> NODE = Interface.of("identity", Request.class);

  /** The address of the node's agent. */
  public static final Interface<ToAgent> AGENT = Interface.of("identity agent", ToAgent.class);

  /** The directory's address. */
  public static final Interface<ToWriter> WRITER = Interface.of("identity writer", ToWriter.class);

  private Identity() {}

  /** What the agent has found on its disk. It counts only if the identity's own disk is empty. */
  public enum Origin {
    /** A founder's rows, on which no start has been judged. */
    FOUNDED,

    /** Nothing. */
    EMPTY,

    /** The rows of a release whose witness was a folder. */
    UPGRADED,

    /** An earlier verdict. So the identity's rows are lost, and the disk is old. */
    JUDGED
  }

  public sealed interface Request {}

  /**
   * The agent's first message in each start. Answered by {@link Judged}.
   *
   * @param earlier present exactly if the origin is {@link Origin#UPGRADED}
   */
  public record Open(Ref<ToAgent> agent, Origin origin, Optional<EarlierRun> earlier)
      implements Request {}

  /** The agent has synced what follows from the verdict. Until then, a restart repeats it. */
  public record VerdictStored() implements Request {}

  /**
   * The node is about to count on an old or unvouched disk, so that must become the disk whose
   * marks the witnesses have. It takes effect after {@link VerdictStored}, and may be repeated.
   */
  public record Claim() implements Request {}

  /** From the agent, after the verdict. Answered by {@link Latest}. */
  public record Get() implements Request {}

  /**
   * Stores a record on two witnesses, in the node's generation. Answered by {@link Written} or
   * {@link Superseded}, unless a later {@code Put} of this node replaces it.
   */
  public record Put(TopologyRecord record, Ref<ToWriter> writer) implements Request {}

  public sealed interface ToAgent {}

  /**
   * Once in each start, before the verdict: since this start of the node, its disk has lost nothing
   * that it had synced, and no other disk has served. Unless that is proved, it names the present
   * start.
   *
   * @param start compare it only for equality
   */
  public record TrustSince(long start) implements ToAgent {}

  /**
   * The verdict on the disk, once in each start.
   *
   * @param verdict never {@link DiskVerdict#WAITING}
   * @param latest as in {@link Latest}, read since the start
   */
  public record Judged(DiskVerdict verdict, Optional<TopologyRecord> latest) implements ToAgent {}

  /**
   * The latest record at some moment after the request. Two witnesses have it.
   *
   * @param latest empty if none has been put in the node's generation
   */
  public record Latest(Optional<TopologyRecord> latest) implements ToAgent {}

  public sealed interface ToWriter {}

  /**
   * Two witnesses have the record. A reply may outlive the leader that asked, so it is repeated.
   */
  public record Written(TopologyRecord record) implements ToWriter {}

  /** A witness keeps a later record than this one, or another at the same position. */
  public record Superseded(TopologyRecord record, TopologyRecord latest) implements ToWriter {}
}
