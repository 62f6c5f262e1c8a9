package dev.piecewise.store.admin;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.piecewise.store.node.DiskReport.WitnessContact;
import dev.piecewise.store.node.NodeReport;
import dev.piecewise.store.node.Witnesses;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * One witness in a {@link Status}.
 *
 * @param pid left out unless it is a running process of a local cluster
 * @param unheardBy the nodes that answer and do not hear from it, left out if there are none
 */
public record WitnessStatus(
    String address,
    State state,
    @JsonInclude(JsonInclude.Include.NON_NULL) Long pid,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Integer> unheardBy) {
  public WitnessStatus {
    unheardBy = List.copyOf(Objects.requireNonNullElse(unheardBy, List.of()));
  }

  public enum State {
    UP,
    /** Dead, paused or out of reach. Without the secret, an empty or foreign one shows so too. */
    DOWN,
    /** It runs on a new, erased or damaged folder, and counts for nothing. */
    EMPTY,
    /** It belongs to another cluster, or has been replaced. */
    FOREIGN,
    /** No node answers that could say. */
    UNKNOWN;

    @JsonValue
    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** What is wrong with the witnesses, and what to do. Each is one or more sentences. */
  public record Problem(String reason, String cure) {}

  /** Those that most nodes use, or else those of the description. */
  static List<String> addressesIn(ClusterSnapshot cluster) {
    return cluster.reports().values().stream()
        .map(it -> it.disk().witnesses().stream().map(WitnessContact::address).sorted().toList())
        .filter(it -> !it.isEmpty())
        .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()))
        .entrySet()
        .stream()
        .max(
            Map.Entry.<List<String>, Long>comparingByValue()
                .thenComparing(it -> it.getKey().toString(), Comparator.naturalOrder()))
        .map(Map.Entry::getKey)
        .orElseGet(() -> Witnesses.addressesOf(cluster.config()));
  }

  /** As the nodes see them. */
  static List<WitnessStatus> allOf(ClusterSnapshot cluster) {
    return addressesIn(cluster).stream().map(it -> of(it, cluster)).toList();
  }

  private static WitnessStatus of(String address, ClusterSnapshot cluster) {
    List<Integer> unheardBy =
        cluster.reports().values().stream()
            .filter(it -> !it.disk().witnesses().contains(new WitnessContact(address, true)))
            .map(NodeReport::id)
            .sorted()
            .toList();
    State state = unheardBy.size() < cluster.reports().size() ? State.UP : State.DOWN;
    return new WitnessStatus(
        address, cluster.reports().isEmpty() ? State.UNKNOWN : state, null, unheardBy);
  }

  WitnessStatus in(State known) {
    return new WitnessStatus(address, known, pid, unheardBy);
  }

  WitnessStatus runBy(Optional<ProcessHandle> process) {
    return process
        .map(it -> new WitnessStatus(address, state, it.pid(), unheardBy))
        .orElseGet(() -> in(State.DOWN));
  }

  /** Whether too few could count, even if every one that is down came back. */
  static boolean needReset(List<WitnessStatus> all) {
    return 2 * all.stream().filter(WitnessStatus::isLost).count() > all.size();
  }

  private boolean isLost() {
    return state == State.EMPTY || state == State.FOREIGN;
  }

  /** Null if there is none. */
  static Problem problemWith(List<WitnessStatus> all) {
    List<WitnessStatus> out =
        all.stream().filter(it -> it.state() == State.DOWN || it.isLost()).toList();
    if (all.isEmpty()) {
      return new Problem(
          "No node knows of any witness, so none can serve.",
          "Start the nodes with --witnesses. After release 0.2.0, first run `witness import`.");
    } else if (out.isEmpty()) {
      return all.stream()
          .filter(it -> !it.unheardBy().isEmpty())
          .findFirst()
          .map(
              it ->
                  new Problem(
                      "%s is not heard by %s."
                          .formatted(it.address(), Diagnosis.name(it.unheardBy())),
                      "If this lasts, see those nodes' logs, and check the network to it."))
          .orElse(null);
    }
    String which =
        out.stream()
            .map(it -> it.address() + " is " + it.state())
            .collect(Collectors.joining(", "));
    if (2 * out.size() > all.size()) {
      return new Problem(
          which + ". Without a majority of the witnesses, no node serves.",
          (needReset(all) ? "Put their folders back" : "Start them on their folders")
              + ". If those are lost, start every node and run `witness reset A,B,C"
              + " --old-are-off`.");
    }
    return new Problem(
        which + ". The cluster would stop if it lost another.",
        "Start it on its folder. If that is lost, start an empty one and run `witness replace %s NEW`."
            .formatted(out.getFirst().address()));
  }
}
