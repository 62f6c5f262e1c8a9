package dev.piecewise.store.contracts.shard;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.ops.Meaning;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.Slots;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** One shard's share of a transaction. The claim, if there is one, is judged first. */
public record Part(Optional<Claim> claim, List<Op> ops) {
  public Part {
    ops = List.copyOf(ops);
    Require.that(claim.isPresent() || !ops.isEmpty(), "a part has something to do");
  }

  /**
   * Puts an outcome on record for an id that has none, if the attempt commits. Ids are apart from
   * keys, but placed as keys are. A decline is recorded by a claim with no operations.
   *
   * @param renews whether it repeats an outcome that was on record, under a later deadline. Such a
   *     claim is the whole of its attempt
   */
  public record Claim(Bytes id, Outcome outcome, boolean renews) {
    public Claim(Bytes id, Outcome outcome) {
      this(id, outcome, false);
    }

    /** Whether it may take the place of what is on record. A deadline only ever moves on. */
    public boolean replaces(Outcome known) {
      long untilMillis = outcome.untilMillis();
      return renews && !known.covers(untilMillis) && known.until(untilMillis).equals(outcome);
    }
  }

  public static Part of(Op... ops) {
    return new Part(Optional.empty(), List.of(ops));
  }

  /** The slot that names this part. Only the slot's owner may vote on the part. */
  public int slot() {
    return Slots.of(claim.isPresent() ? claim.get().id() : ops.getFirst().key());
  }

  public boolean mayWrite() {
    return claim.isPresent() || ops.stream().anyMatch(Meaning::mayWrite);
  }

  /** The slots of the claim and of every operation. A split may come to run between them. */
  public IntStream slots() {
    return IntStream.concat(
        claim.stream().mapToInt(it -> Slots.of(it.id())),
        ops.stream().mapToInt(op -> Slots.of(op.key())));
  }

  /** What this part does in some slots, if anything. */
  public Optional<Part> within(Span span) {
    Optional<Claim> ownClaim = claim.filter(it -> span.contains(Slots.of(it.id())));
    List<Op> ownOps = ops.stream().filter(op -> span.contains(Slots.of(op.key()))).toList();
    return ownClaim.isEmpty() && ownOps.isEmpty()
        ? Optional.empty()
        : Optional.of(new Part(ownClaim, ownOps));
  }
}
