package dev.piecewise.store.contracts.shard;

import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.log.Citation;
import dev.piecewise.store.contracts.log.Reach;
import java.util.List;

/**
 * How a shard's leader finds out that a {@link Citation} is of the history which the cited shard
 * has now. A message may be held up for any time, and that shard's disks may have gone back since.
 */
public final class Vouching {
  public static final Interface<Message> SHARD = Interface.of("vouching", Message.class);

  private Vouching() {}

  /** The address of a shard's replica on a node. */
  public static Ref<Message> at(int node, int shard) {
    return SHARD.at(node, Integer.toString(shard));
  }

  /** To a shard, from another or from its host. */
  public sealed interface Message {}

  /** Tells a question from all others of its asker. */
  public record Name(long incarnation, long reign, long number) {}

  /**
   * Asks a leader for the origin of its log.
   *
   * @param via the asker, or the replica through which the answer is to go
   */
  public record Question(Name name, Ref<Message> asker, Ref<Message> via) implements Message {}

  /** The shard had a majority under this origin at some moment after the question was asked. */
  public record Answer(Name name, Citation origin) implements Message {}

  /** Has any replica pass a message on, in case the link between two leaders is cut. */
  public record Detour(Ref<Message> to, Message message) implements Message {}

  /**
   * From the host: these logs are about to go on from disks alone, so earlier answers about them no
   * longer count. The replica then passes the canvass on to its log.
   */
  public record Doubt(List<Reach> ends, int node, long round) implements Message {
    public Doubt {
      ends = List.copyOf(ends);
    }
  }
}
