package dev.piecewise.store.identity.quorum;

import dev.piecewise.store.contracts.placement.DiskMark;
import java.util.List;

/**
 * What a witness stores about one node. The epochs, the mark and the era only rise.
 *
 * @param promised no earlier epoch is renewed
 * @param ran the latest epoch that has renewed
 * @param knownInEra the latest era in which this row had the node's own word. After a reset that
 *     the node did not answer, its mark may be far behind its disk
 * @param address the peer address of the process that {@code ran}, or empty
 * @param imported the marks that release 0.2.0's witness folder had, until there is a new one
 */
public record NodeRow(
    Epoch promised,
    Epoch ran,
    Mark mark,
    long knownInEra,
    String address,
    List<DiskMark> imported) {
  public static final NodeRow NONE =
      new NodeRow(Epoch.NONE, Epoch.NONE, Mark.NONE, 0, "", List.of());

  public NodeRow {
    imported = mark.equals(Mark.NONE) ? List.copyOf(imported) : List.of();
  }

  /** The row that a renewal with this mark, or with {@link Mark#NONE}, leaves at least. */
  public static NodeRow renewed(Epoch epoch, Mark mark, String address) {
    return new NodeRow(epoch, epoch, mark, mark.epoch().era(), address, List.of());
  }

  /** Whether any process has served as this node. */
  public boolean hasRun() {
    return !ran.equals(Epoch.NONE) || !imported.isEmpty();
  }

  boolean isAtAnotherAddressThan(NodeRow other) {
    return !address.isEmpty() && !address.equals(other.address);
  }

  public NodeRow max(NodeRow other) {
    return new NodeRow(
        promised.max(other.promised),
        ran.max(other.ran),
        mark.max(other.mark),
        Math.max(knownInEra, other.knownInEra),
        other.ran.isAfter(ran) || address.isEmpty() ? other.address : address,
        imported.isEmpty() ? other.imported : imported);
  }

  NodeRow promising(Epoch epoch) {
    return new NodeRow(promised.max(epoch), ran, mark, knownInEra, address, imported);
  }

  NodeRow knownIn(long era) {
    return new NodeRow(promised, ran, mark, Math.max(knownInEra, era), address, imported);
  }
}
