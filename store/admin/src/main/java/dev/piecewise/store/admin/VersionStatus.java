package dev.piecewise.store.admin;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.piecewise.store.identity.version.Release;
import dev.piecewise.store.identity.version.VersionReport;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The part of a {@link Status} that is about releases.
 *
 * @param cluster the version that is in use, or null if no node answers
 * @param releases those of the nodes that answer
 * @param reason one or more sentences, left out if there is nothing to do
 * @param cure likewise
 */
public record VersionStatus(
    Integer cluster,
    State state,
    List<Installed> releases,
    @JsonInclude(JsonInclude.Include.NON_NULL) String reason,
    @JsonInclude(JsonInclude.Include.NON_NULL) String cure) {

  public record Installed(Release release, List<Integer> nodes) {
    private String describe() {
      return "%s, for %s, is on %s"
          .formatted(release.name(), release.range(), Diagnosis.name(nodes));
    }
  }

  public enum State {
    CURRENT,
    /** Nodes of several releases serve together. */
    MIXED,
    /** Every node that answers could run a higher version than it does. */
    UPGRADABLE,
    /** Some node's release cannot run the cluster's version, so its peers refuse it. */
    MISMATCH,
    UNKNOWN;

    @JsonValue
    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** Takes the reports of the nodes that answer, by id. */
  static VersionStatus of(Map<Integer, VersionReport> reports) {
    if (reports.isEmpty()) {
      return new VersionStatus(null, State.UNKNOWN, List.of(), null, null);
    }
    int known = reports.values().stream().mapToInt(VersionReport::cluster).max().orElseThrow();
    List<Installed> all = installed(reports);
    List<Installed> unfit = all.stream().filter(it -> !it.release().runs(known)).toList();
    if (!unfit.isEmpty()) {
      return new VersionStatus(
          known,
          State.MISMATCH,
          all,
          describe(unfit) + " The other nodes refuse that mismatch.",
          "Restart each such node with a release that runs version " + known + ".");
    } else if (all.size() > 1) {
      return new VersionStatus(
          known,
          State.MIXED,
          all,
          describe(all),
          "Restart one node at a time until all have the same release.");
    }
    int newest = all.getFirst().release().newest();
    if (reports.values().stream().allMatch(it -> it.cluster() == newest)) {
      return new VersionStatus(known, State.CURRENT, all, null, null);
    }
    return new VersionStatus(
        known,
        State.UPGRADABLE,
        all,
        describe(all),
        known == newest
            ? "An upgrade has begun: run `upgrade` again."
            : "Once you will not go back to an earlier release, run `upgrade`.");
  }

  private static List<Installed> installed(Map<Integer, VersionReport> reports) {
    var nodes = new LinkedHashMap<Release, List<Integer>>();
    new TreeMap<>(reports)
        .forEach((id, it) -> nodes.computeIfAbsent(it.release(), _ -> new ArrayList<>()).add(id));
    return nodes.entrySet().stream().map(it -> new Installed(it.getKey(), it.getValue())).toList();
  }

  private static String describe(List<Installed> releases) {
    return releases.stream()
        .map(Installed::describe)
        .collect(Collectors.joining("; release ", "Release ", "."));
  }
}
