package dev.piecewise.store.contracts.shard;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.OpFailure;
import dev.piecewise.store.contracts.ops.OpResult;
import java.util.List;

/**
 * A shard's durable and unchangeable word on its part of an attempt. The attempt is committed
 * exactly when every part has a {@link Yes}.
 *
 * <p>A {@code Yes} or a {@link Declined} stays true until the attempt is decided. So if all parts
 * have one of these, they were all true together when the last was cast, which is the attempt's
 * place in the serial order.
 */
public sealed interface Vote {
  /** About how many bytes its results take. */
  default int resultBytes() {
    int bytes = 0;
    if (this instanceof Yes(List<OpResult> results)) {
      for (OpResult opResult : results) {
        bytes +=
            switch (opResult) {
              case OpResult.Value(var value) -> value.orElse(Bytes.EMPTY).length();
              case OpResult.Entries entries -> entries.approximateBytes();
              default -> 1;
            };
      }
    }
    return bytes;
  }

  /** Whether its results include stored values, which may be far larger than the request. */
  default boolean showsValues() {
    if (this instanceof Yes(List<OpResult> results)) {
      for (OpResult opResult : results) {
        if (opResult instanceof OpResult.Value(var value) && value.isPresent()) {
          return true;
        }
      }
    }
    return false;
  }

  /** Every operation holds, with these results, and the id is free. */
  record Yes(List<OpResult> results) implements Vote {
    public Yes {
      results = List.copyOf(results);
    }
  }

  /**
   * The id is free, and the part's operation at {@code index} is its first false one. An index past
   * the last says that all hold, but the claim's receipt would be too long.
   */
  record Declined(int index, OpFailure why) implements Vote {}

  /** A vote that aborts the attempt whatever the others are. */
  sealed interface No extends Vote {}

  /** The id has this outcome already. */
  record Known(RecordedOutcome outcome) implements No {}

  /**
   * The id has no outcome on record, and its deadline has expired: no claim with that deadline gets
   * a yes from now on, whoever comes to own the slot. An outcome may have been forgotten.
   */
  record Expired() implements No {}

  /** Says nothing about the data. */
  enum Refused implements No {
    /** It stood in another's way, was withdrawn, or came too late. A new attempt may do better. */
    CONFLICT,
    /**
     * A new attempt would do no better now. The shard is overloaded, the keys have long been held
     * by an attempt in doubt, or a watch is too old to judge.
     */
    BUSY,

    /**
     * Only for a prepare that {@linkplain Shard.Prepare#mayAwaitFunds may await funds}: one of its
     * debits would have had to wait for money.
     */
    LACKS_FUNDS,

    /**
     * Only for {@link Shard.AwaitFunds}: the money is kept for a moment, so the attempt should
     * begin.
     */
    FUNDS_RESERVED;

    /** Advice about funds is told once, and not stored. */
    public Refused asLogged() {
      return this == BUSY ? BUSY : CONFLICT;
    }
  }
}
