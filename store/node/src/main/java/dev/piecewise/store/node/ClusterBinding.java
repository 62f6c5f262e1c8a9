package dev.piecewise.store.node;

import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Which founding a data folder belongs to. Machines run only on a {@link Bound} folder, and a
 * folder that is bound stays so. Each state is written as a suffix of the cluster's identity.
 */
sealed interface ClusterBinding {
  /** The folder was empty, or is that of a node that holds no shards. */
  record Unbound() implements ClusterBinding {
    @Override
    public String suffix() {
      return "";
    }
  }

  /**
   * A founder's folder, as {@code --found} leaves it.
   *
   * @param proposal the settings that it was prepared with; its id is this folder's own nonce
   * @param keys the digest of those that it was prepared with; empty if there are none
   */
  record Prepared(ClusterIdentity proposal, String keys) implements ClusterBinding {
    @Override
    public String suffix() {
      return suffixOf("prepared", proposal);
    }
  }

  /**
   * The folder of a member.
   *
   * @param nonces those of the prepared folders from which the cluster was founded, if known
   */
  record Bound(ClusterIdentity founding, List<String> nonces) implements ClusterBinding {
    @Override
    public String suffix() {
      return suffixOf("founding", founding);
    }

    boolean includes(Prepared founder) {
      return nonces.contains(founder.proposal().id());
    }
  }

  Pattern SUFFIX =
      Pattern.compile(
          "/(prepared|founding)-([0-9a-f]{16})/retention-([1-9][0-9]{0,9})s(?:/zones-(?=[^/]{1,"
              + ZoneLayout.LONGEST
              + "}(?:/|$))("
              + ZoneLayout.PATTERN
              + "))?(?:/copysets-([35]))?(?:/forgotten-([1-9][0-9]{0,12}))?");

  String suffix();

  private static String suffixOf(String state, ClusterIdentity clusterIdentity) {
    return "/"
        + state
        + "-"
        + clusterIdentity.id()
        + "/retention-"
        + clusterIdentity.retentionSeconds()
        + "s"
        + (clusterIdentity.zones().isEmpty() ? "" : "/zones-" + clusterIdentity.zones())
        + (clusterIdentity.copysets() == 0 ? "" : "/copysets-" + clusterIdentity.copysets())
        + (clusterIdentity.forgottenBelowMillis() == 0
            ? ""
            : "/forgotten-" + clusterIdentity.forgottenBelowMillis());
  }

  /**
   * Empty unless the identity is that of a cluster with this name, shards and founders.
   *
   * @param details the keys of a prepared folder, or the nonces of a bound one
   */
  static Optional<ClusterBinding> parse(ClusterConfig config, String identity, String details) {
    if (!identity.startsWith(config.layout())) {
      return Optional.empty();
    }
    String suffix = identity.substring(config.layout().length());
    if (suffix.isEmpty()) {
      return Optional.of(new Unbound());
    }
    Matcher parts = SUFFIX.matcher(suffix);
    if (!parts.matches() || Long.parseLong(parts.group(3)) > Integer.MAX_VALUE) {
      return Optional.empty();
    }
    var clusterIdentity =
        new ClusterIdentity(
            parts.group(2),
            Integer.parseInt(parts.group(3)),
            parts.group(4),
            parts.group(5) == null ? 0 : Integer.parseInt(parts.group(5)),
            parts.group(6) == null ? 0 : Long.parseLong(parts.group(6)));
    return Optional.of(
        parts.group(1).equals("prepared")
            ? new Prepared(clusterIdentity, details)
            : new Bound(clusterIdentity, details.lines().toList()));
  }
}
