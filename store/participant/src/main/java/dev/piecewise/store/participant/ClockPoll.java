package dev.piecewise.store.participant;

import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Ref;

/**
 * How a shard's leader reads the wall clocks of the other replicas. Nobody else may rely on it. See
 * {@link ClockQuorum}.
 */
public final class ClockPoll {
  public static final Interface<Message> REPLICA = Interface.of("clock poll", Message.class);

  private ClockPoll() {}

  static Ref<Message> at(int node, int shard) {
    return REPLICA.at(node, Integer.toString(shard));
  }

  /** From a leader to another replica, or back. */
  public sealed interface Message {}

  /** Every replica answers this with a {@link Reading}, whether or not it leads. */
  public record Request(Ref<Message> leader) implements Message {}

  /** What the wall clock of a node showed. */
  public record Reading(int node, long millis) implements Message {}
}
