package dev.piecewise.store.recovery;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.participant.OrphanResolver;
import dev.piecewise.store.participant.Reconciler;
import java.util.List;
import java.util.Locale;

/**
 * How far one reconciliation of the shards has come, in reply to {@code PIECEWISE RECONCILE}.
 *
 * @param waitingFor the shards that keep it from being done
 */
public record ReconciliationReport(
    boolean done,
    List<Integer> waitingFor,
    List<Reconciler.UnrecordedSplit> unrecordedSplits,
    List<Slots> slots,
    List<Transaction> transactions) {
  /**
   * Slots whose owner did not agree with the topology.
   *
   * @param staleHolder the shard that had gone back to holding them, or null
   * @param ownerHadLostThem if so, the owner has only the rows that remained
   */
  public record Slots(
      int first, int last, int owner, Integer staleHolder, boolean ownerHadLostThem) {
    static Slots of(Reconciler.SlotRepair repair) {
      return new Slots(
          repair.slots().first(),
          repair.slots().last(),
          repair.owner(),
          repair.staleHolder().orElse(null),
          repair.ownerHadLostThem());
    }
  }

  /**
   * A transaction that the shards could not decide by themselves.
   *
   * @param id the client's, or null if it had none or no shard still knows it
   * @param idHex the same in hexadecimal, since an id need not be text
   * @param keys those on the {@code shards} that still held it; the others are not known
   * @param basis the name of an {@link OrphanResolver.Basis}, in lower case
   */
  public record Transaction(
      String attempt,
      String id,
      String idHex,
      List<String> keys,
      List<Integer> shards,
      boolean committed,
      boolean guessed,
      String basis) {
    static Transaction of(OrphanResolver.Decision decision) {
      return new Transaction(
          decision.attempt().toString(),
          decision.id().map(Bytes::utf8).orElse(null),
          decision.id().map(MarkedIds::hexOf).orElse(null),
          decision.keys().stream().map(Bytes::utf8).toList(),
          decision.shards(),
          decision.commits(),
          decision.basis() == OrphanResolver.Basis.GUESS,
          decision.basis().name().toLowerCase(Locale.ROOT));
    }
  }
}
