package dev.piecewise.store.admin;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.piecewise.store.placement.RestartRules;
import dev.piecewise.store.server.node.NodeReport;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;

/**
 * The part of a {@link Status} that is about the witness.
 *
 * @param folder null if the cluster has none, or no node answers
 * @param reason one or more sentences, left out if nothing is amiss
 * @param cure likewise
 * @param former earlier witnesses that do not name a successor yet, left out if there are none
 */
public record WitnessStatus(
    String folder,
    State state,
    @JsonInclude(JsonInclude.Include.NON_NULL) String reason,
    @JsonInclude(JsonInclude.Include.NON_NULL) String cure,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> former) {
  public WitnessStatus {
    former = List.copyOf(Objects.requireNonNullElse(former, List.of()));
  }

  public enum State {
    /** No node that answers has failed to use it. */
    OK,
    OUT_OF_REACH,
    NONE,
    /** No node that has a topology answers. */
    UNKNOWN;

    @JsonValue
    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  static WitnessStatus of(Collection<NodeReport> reports) {
    Optional<NodeReport> informed =
        reports.stream()
            .filter(it -> it.epoch() >= 0)
            .max(
                Comparator.comparing(NodeReport::epoch)
                    .thenComparing(it -> it.disk().witness() != null));
    if (informed.isEmpty()) {
      return new WitnessStatus(null, State.UNKNOWN, null, null, List.of());
    }
    String folder = informed.get().disk().witness();
    List<String> former = informed.get().disk().formerWitnesses();
    if (folder == null) {
      return new WitnessStatus(
          null,
          State.NONE,
          "Nothing shows whether disks have gone back, so a restart of all nodes waits for"
              + " `resume`.",
          "Name one with `witness FOLDER`.",
          former);
    }
    List<NodeReport> troubled =
        reports.stream()
            .filter(it -> Objects.equals(it.disk().witness(), folder))
            .filter(it -> it.disk().witnessProblem() != null)
            .sorted(Comparator.comparing(NodeReport::id))
            .toList();
    List<Integer> withoutLease =
        reports.stream()
            .filter(it -> it.disk().awaitsLease())
            .map(NodeReport::id)
            .sorted()
            .toList();
    if (!withoutLease.isEmpty() && troubled.stream().noneMatch(it -> it.disk().isStranded())) {
      return new WitnessStatus(
          folder,
          State.OUT_OF_REACH,
          "For %s, a node is or was away too, so clients get no answer there."
              .formatted(Diagnosis.name(withoutLease)),
          Diagnosis.LEASE_CURE,
          former);
    } else if (!troubled.isEmpty()
        && troubled.stream().allMatch(it -> it.disk().hasStaleRecord())) {
      return new WitnessStatus(
          folder,
          State.OK,
          "For %s, %s."
              .formatted(
                  Diagnosis.name(troubled.stream().map(NodeReport::id).toList()),
                  RestartRules.STALE_RECORD),
          "If no disk has gone back to a snapshot, run `resume`.",
          former);
    }
    return troubled.isEmpty()
        ? new WitnessStatus(folder, State.OK, null, null, former)
        : new WitnessStatus(
            folder,
            State.OUT_OF_REACH,
            "For %s, %s. Moves and repairs wait meanwhile, and so does a restart of all nodes."
                .formatted(
                    Diagnosis.name(troubled.stream().map(NodeReport::id).toList()),
                    troubled.getFirst().disk().witnessProblem()),
            "Bring it back, or name another with `witness FOLDER`.",
            former);
  }
}
