package dev.piecewise.store.contracts.shard;

import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.log.LogDependency;
import dev.piecewise.store.contracts.log.LogExtent;
import dev.piecewise.store.contracts.store.ShardMap;
import java.util.List;
import java.util.Optional;

/**
 * How a shard's leader finds out that a {@link LogDependency} is under the recovery point which the
 * other shard has now. A message may be delayed for any time, and that shard's disks may have gone
 * back since.
 */
public final class RecoveryPointCheck {
  public static final Interface<Message> SHARD = Interface.of("vouching", Message.class);

  /** One on each node. It puts the questions for that node's leaders. */
  public static final Interface<ToFetcher> FETCHER = Interface.of("notary", ToFetcher.class);

  private RecoveryPointCheck() {}

  /** The address of a shard's replica on a node. */
  public static Ref<Message> at(int node, int shard) {
    return SHARD.at(node, Integer.toString(shard));
  }

  /** To a shard, from a fetcher or from its node agent. */
  public sealed interface Message {}

  /** From a shard to a fetcher. */
  public sealed interface ToFetcher {}

  /** Tells a request from all others of its asker. */
  public record RequestId(long incarnation, long leadership, long number) {}

  /**
   * Asks for the origins of these shards. Answered by {@link Verified}, if they all answer.
   *
   * @param slots the asker's. The origin of a shard that has them unchecked is left out
   */
  public record Request(
      RequestId name, List<ShardMap.Owner> shards, Ref<Message> asker, Optional<SlotRange> slots)
      implements ToFetcher {
    public Request {
      shards = List.copyOf(shards);
    }
  }

  /** Each shard had a majority under its origin at some moment after the request was made. */
  public record Verified(RequestId name, List<LogDependency> origins) implements Message {
    public Verified {
      origins = List.copyOf(origins);
    }
  }

  /** Asks a leader for the origin of its log. The numbers are the fetcher's. */
  public record Question(long incarnation, long number, Ref<ToFetcher> fetcher)
      implements Message {}

  /**
   * From a leader that still led after it was asked.
   *
   * @param unchecked the shards of these slots must not depend on this origin yet, or they would
   *     forget what they depend on under earlier ones
   */
  public record Answer(
      long incarnation, long number, LogDependency origin, List<SlotRange> unchecked)
      implements ToFetcher {
    public Answer {
      unchecked = List.copyOf(unchecked);
    }

    public Answer(long incarnation, long number, LogDependency origin) {
      this(incarnation, number, origin, List.of());
    }
  }

  /**
   * From the host: these logs are about to go on from disks alone, so earlier answers about them no
   * longer count. The replica then passes the rollback check on to its log.
   */
  public record Invalidate(List<LogExtent> ends, int node, long round) implements Message {
    public Invalidate {
      ends = List.copyOf(ends);
    }
  }

  /**
   * From the host: under this origin, the log has been compared with all shards but those of these
   * slots.
   */
  public record Compared(LogDependency origin, List<SlotRange> unchecked) implements Message {
    public Compared {
      unchecked = List.copyOf(unchecked);
    }
  }
}
