package dev.piecewise.store.contracts.shard;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpEvaluator;
import dev.piecewise.store.contracts.ops.OpResult;
import dev.piecewise.store.contracts.ops.Receipts;
import dev.piecewise.store.contracts.ops.Slots;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** One shard's share of a transaction. The claim, if there is one, is judged first. */
public record Subtransaction(Optional<IdClaim> claim, List<Op> ops) {
  public Subtransaction {
    ops = List.copyOf(ops);
    Require.that(claim.isPresent() || !ops.isEmpty(), "a part has something to do");
  }

  /**
   * Puts an outcome on record for an id that has none, if the attempt commits. Ids are apart from
   * keys, but placed as keys are. A decline is recorded by a claim with no operations. The claim's
   * deadline is no later than that of a dated id.
   */
  public record IdClaim(Bytes id, RecordedOutcome outcome) {}

  public static Subtransaction of(Op... ops) {
    return new Subtransaction(Optional.empty(), List.of(ops));
  }

  /** The slot that names this part. Only the slot's owner may vote on the part. */
  public int slot() {
    return Slots.of(claim.isPresent() ? claim.get().id() : ops.getFirst().key());
  }

  public boolean mayWrite() {
    return claim.isPresent() || ops.stream().anyMatch(OpEvaluator::mayWrite);
  }

  /** Whether a scan or a count must wait for its decision. A range waits only for its own keys. */
  public boolean holdsUp(Shard.Request survey) {
    if (!(survey instanceof Shard.Scan scan) || scan.prefix().isEmpty()) {
      return true;
    }
    Bytes prefix = scan.prefix().get();
    return ops.stream()
        .map(Op::key)
        .anyMatch(
            key -> key.length() >= prefix.length() && key.slice(0, prefix.length()).equals(prefix));
  }

  /** The same with another receipt in its claim. */
  public Subtransaction withReceipt(List<OpResult> receipt) {
    return new Subtransaction(
        claim.map(it -> new IdClaim(it.id(), it.outcome().withReceipt(receipt))), ops);
  }

  /** That of its claim, if any. */
  public List<OpResult> receipt() {
    return claim.isPresent() ? claim.get().outcome().receipt() : List.of();
  }

  /** What is held and committed after a vote. A yes fills the blanks of the claim's receipt. */
  public Subtransaction completedBy(Vote vote) {
    return !receipt().isEmpty() && vote instanceof Vote.Yes yes
        ? withReceipt(Receipts.filled(receipt(), Receipts.of(ops, yes.results())))
        : this;
  }

  /** The slots of the claim and of every operation. A split may come to run between them. */
  public IntStream slots() {
    return IntStream.concat(
        claim.stream().mapToInt(it -> Slots.of(it.id())),
        ops.stream().mapToInt(op -> Slots.of(op.key())));
  }

  /** What this part does in some slots, if anything. */
  public Optional<Subtransaction> within(SlotRange slotRange) {
    Optional<IdClaim> ownClaim = claim.filter(it -> slotRange.contains(Slots.of(it.id())));
    List<Op> ownOps = ops.stream().filter(op -> slotRange.contains(Slots.of(op.key()))).toList();
    return ownClaim.isEmpty() && ownOps.isEmpty()
        ? Optional.empty()
        : Optional.of(new Subtransaction(ownClaim, ownOps));
  }
}
