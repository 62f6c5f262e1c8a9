package dev.piecewise.store.participant;

import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Ref;

/**
 * How a shard's leader reads the wall clocks of the other replicas: see {@link ClockQuorum}. A node
 * reads them too, to check its own.
 */
public final class ClockPoll {
  public static final Interface<Message> REPLICA = Interface.of("clock poll", Message.class);

  private ClockPoll() {}

  public static Ref<Message> at(int node, int shard) {
    return REPLICA.at(node, Integer.toString(shard));
  }

  /** To a replica, or back. */
  public sealed interface Message {}

  /** Every replica answers this with a {@link Reading}, whether or not it leads. */
  public record Request(Ref<Message> leader, long tag) implements Message {}

  /** What the wall clock of a node showed, with the request's tag. */
  public record Reading(int node, long millis, long tag) implements Message {}
}
