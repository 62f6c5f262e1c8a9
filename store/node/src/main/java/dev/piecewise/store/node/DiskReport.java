package dev.piecewise.store.node;

import com.fasterxml.jackson.annotation.JsonIgnore;
import dev.piecewise.store.contracts.placement.DiskVerdict;
import java.util.List;
import java.util.Objects;

/**
 * The part of a {@link NodeReport} that says whether the node may serve, and on what disk.
 *
 * @param start the name of the node's present start, for {@code resume}
 * @param problem a clause on why it has no lease, or else on why it cannot use the witnesses'
 *     topology, or null
 */
public record DiskReport(
    DiskVerdict verdict,
    long start,
    boolean hasLease,
    String problem,
    List<WitnessContact> witnesses) {

  /** A witness, and whether it has lately renewed the node's lease. */
  public record WitnessContact(String address, boolean isAnswering) {}

  /** That of a node which is well. */
  public static final DiskReport SERVING =
      new DiskReport(DiskVerdict.CURRENT, 0, true, null, List.of());

  public DiskReport {
    witnesses = List.copyOf(Objects.requireNonNullElse(witnesses, List.of()));
  }

  /** Whether the witnesses have answered, and only leaders or {@code resume} can end its wait. */
  @JsonIgnore
  public boolean isStranded() {
    return hasLease
        && (verdict == DiskVerdict.UNVOUCHED
            || (verdict == DiskVerdict.WAITING && problem != null));
  }
}
