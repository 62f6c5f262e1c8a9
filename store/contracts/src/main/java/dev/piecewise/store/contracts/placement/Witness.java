package dev.piecewise.store.contracts.placement;

import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Ref;
import java.util.List;
import java.util.Optional;

/**
 * Storage outside every node's disk, which does not go back when disks do. It holds the directory's
 * latest {@link WitnessRecord}, and the <em>starts</em> of nodes, each with the latest mark that
 * its node has put there. Each node has a {@link #STORE}, which serves the machines of that node.
 *
 * <p>A request names the witness by its <em>location</em>, which only the store interprets. A
 * location must have been claimed for this cluster's founding. The store never claims one: a folder
 * that is missing, empty, damaged or another cluster's is {@link Failed}.
 *
 * <p>Each request gets one reply, unless the witness hangs, and then it may get none. A location
 * that hangs holds up no other. A client that waits for a location does not ask it again. A write
 * that failed, or whose node crashed, may take effect all the same.
 */
public final class Witness {
  public static final Interface<Request> STORE = Interface.of("witness store", Request.class);
  public static final Interface<Reply> CLIENT = Interface.of("witness client", Reply.class);

  /** The directory's address as a client. */
  public static final Interface<Reply> WRITER = Interface.of("witness writer", Reply.class);

  /** The location of a cluster that has no witness. It is in no request. */
  public static final String NONE = "";

  private Witness() {}

  /** To a store, from a machine of its own node. */
  public sealed interface Request {
    String location();

    Ref<Reply> client();
  }

  /** Answered by {@link Contents}. */
  public record Read(String location, Ref<Reply> client) implements Request {}

  /**
   * Adds a start of the client's node, or a later mark of it, durably. Answered by {@link
   * StartRecorded}.
   */
  public record RecordStart(String location, DiskMark mark, Ref<Reply> client) implements Request {}

  /**
   * Adds a record, durably. Answered by {@link Written} or {@link Superseded}. Once it is durable,
   * the store may delete the earlier records, and each start that a mark of the record {@linkplain
   * DiskMark#replaces replaces}, or whose node is removed.
   */
  public record Write(String location, WitnessRecord record, Ref<Reply> client)
      implements Request {}

  /**
   * Makes a former witness name a successor, durably, unless it does already or has only been
   * reserved. The record takes the place after that witness's latest, in that witness's generation,
   * so that disks of that time can read it. Answered by {@link Forwarded}, and by {@link Failed} if
   * the witness has been in use since the record's topology.
   */
  public record Forward(String location, WitnessRecord record, Ref<Reply> client)
      implements Request {}

  public sealed interface Reply {
    String location();
  }

  /**
   * What the witness held at some moment after the request. The store reads the starts before the
   * record, so that it misses none which a later record has replaced.
   *
   * @param latest empty if the location is claimed and no record was ever written to it, or none
   *     since a recovery that the node has survived
   * @param starts those of the client's node
   */
  public record Contents(String location, Optional<WitnessRecord> latest, List<DiskMark> starts)
      implements Reply {
    public Contents {
      starts = List.copyOf(starts);
    }
  }

  public record StartRecorded(String location, DiskMark mark) implements Reply {}

  /**
   * The record is the latest, or equal to the latest. A reply may outlive the client that asked, so
   * this one repeats the record.
   *
   * @param starts those of all nodes that this record does not replace, for the directory to log
   */
  public record Written(String location, WitnessRecord record, List<DiskMark> starts)
      implements Reply {
    public Written {
      starts = List.copyOf(starts);
    }
  }

  /** The witness has a later record, or another one at the same place, and keeps that. */
  public record Superseded(String location, WitnessRecord latest) implements Reply {}

  /** The witness confirms no disk any more. It names this successor, or {@link #NONE}. */
  public record Forwarded(String location, String successor) implements Reply {}

  /** Answers any request. The reason is a sentence for the operator. */
  public record Failed(String location, String reason) implements Reply {}
}
