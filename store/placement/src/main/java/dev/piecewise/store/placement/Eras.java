package dev.piecewise.store.placement;

import dev.piecewise.store.contracts.log.Origin;
import dev.piecewise.store.contracts.placement.Chart;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Names the history of a chart, since epochs order only the charts of one history. The directory
 * begins an era after each {@link Origin} of its own log, once every node that may hold replicas
 * has shown that it has no later chart. A later chart that turns up afterwards and lacks that era
 * is from a history which was abandoned, as when the cluster was put back to a backup.
 *
 * @param eras the latest, and the last forced one, oldest first
 */
public record Eras(List<Era> eras) {
  public static final Eras NONE = new Eras(List.of());

  private static final int MOST_ERAS = 16;

  /**
   * One era.
   *
   * @param nodes how many nodes the directory knew of when it began
   * @param forced whether an operator had restarted the directory's log since the era before
   */
  public record Era(Origin origin, int nodes, boolean forced) {}

  public Eras {
    eras = List.copyOf(eras);
  }

  /** These eras, and one for the last of the log's origins unless it has one. */
  Eras naming(List<Origin> origins, Chart chart) {
    List<Origin> unnamed =
        origins.reversed().stream()
            .takeWhile(origin -> eras.stream().noneMatch(era -> era.origin().equals(origin)))
            .toList();
    if (unnamed.isEmpty()) {
      return this;
    }
    boolean forced = unnamed.stream().anyMatch(Origin::forced);
    var era = new Era(unnamed.getFirst(), chart.members().size(), forced);
    var kept = new ArrayList<>(eras);
    kept.add(era);
    if (kept.size() > MOST_ERAS) {
      // An operator's last word holds however often the cluster has restarted since.
      boolean isLastForced =
          kept.getFirst().forced() && kept.stream().skip(1).noneMatch(Era::forced);
      kept.remove(isLastForced ? 1 : 0);
    }
    return new Eras(kept);
  }

  /** Whether an operator has chosen this history since it and the other were last one. */
  boolean wasForcedSince(Eras other) {
    return since(other).anyMatch(Era::forced);
  }

  private Stream<Era> since(Eras other) {
    return eras.reversed().stream().takeWhile(era -> !other.eras.contains(era));
  }

  /** A random number that another history is unlikely to have. */
  long name() {
    return eras.isEmpty() ? 0 : eras.getLast().origin().incarnation();
  }

  /** Whether this history is the other one, or has gone on from it. */
  boolean includes(Eras other) {
    return other.eras.isEmpty() || eras.contains(other.eras.getLast());
  }

  /** Whether the last era began later, by the nodes' clocks, than all of the other history. */
  boolean isYoungerThan(Eras other) {
    return !eras.isEmpty()
        && other.eras.stream()
            .allMatch(era -> era.origin().clockMillis() < eras.getLast().origin().clockMillis());
  }

  /**
   * Whether a chart of the other history may follow one of this. Nodes that all went back to old
   * disks begin an era without knowing it, while the cluster may live on at nodes that joined
   * later. So only an operator's era holds against a chart with nodes that it never asked.
   */
  boolean yieldsTo(Eras other, Chart theirs) {
    return other.includes(this)
        || since(other).allMatch(era -> !era.forced() && era.nodes() < theirs.members().size());
  }
}
