package dev.piecewise.store.server.node;

import com.fasterxml.jackson.annotation.JsonIgnore;
import dev.piecewise.store.contracts.placement.DiskVerdict;
import dev.piecewise.store.placement.RestartRules;
import java.util.List;
import java.util.Objects;

/**
 * The part of a {@link NodeReport} that says whether the node's disk has gone back.
 *
 * @param start the name of the node's present start, for {@code resume}
 * @param witness the folder that it takes for the witness, or null if it knows of none
 * @param witnessProblem why it cannot use that folder, or null if it can or has no need to
 * @param formerWitnesses the folders that the directory has yet to tell of their successor
 * @param unrecorded whether it runs, but that folder could not yet vouch for it after a power cut
 */
public record DiskReport(
    DiskVerdict verdict,
    long start,
    String witness,
    String witnessProblem,
    List<String> formerWitnesses,
    boolean unrecorded,
    Lease lease) {
  /**
   * Why the node has no lease, if so.
   *
   * @param awaited the peers that are silent, while the witness is out of reach too
   * @param replaced whether another process has started with its id
   * @param inDoubt whether one may have during a pause, and no witness is in reach that could tell
   */
  public record Lease(List<Integer> awaited, boolean replaced, boolean inDoubt) {}

  /** Stands for the report of a node from before there were witnesses. */
  public static final DiskReport UNWITNESSED =
      new DiskReport(DiskVerdict.CURRENT, 0, null, null, List.of());

  public DiskReport {
    formerWitnesses = List.copyOf(Objects.requireNonNullElse(formerWitnesses, List.of()));
    lease = Objects.requireNonNullElse(lease, new Lease(List.of(), false, false));
  }

  /** That of a node which has its lease. */
  public DiskReport(
      DiskVerdict verdict,
      long start,
      String witness,
      String witnessProblem,
      List<String> formerWitnesses) {
    this(verdict, start, witness, witnessProblem, formerWitnesses, false, null);
  }

  /** Whether it answers no client until the witness or its peers return, or {@code resume}. */
  public boolean awaitsLease() {
    return !lease.awaited().isEmpty() || lease.inDoubt();
  }

  /** Whether it has read the witness, and the record there is too old to vouch for its disk. */
  public boolean hasStaleRecord() {
    return RestartRules.STALE_RECORD.equals(witnessProblem);
  }

  /** Whether only the directory, a witness that returns, or {@code resume} can end its wait. */
  @JsonIgnore
  public boolean isStranded() {
    return verdict == DiskVerdict.WAITING && (witness == null || witnessProblem != null);
  }
}
