package dev.piecewise.store.server.node;

import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Which founding a data folder belongs to. Machines run only on a {@link Bound} folder, and a
 * folder that is bound stays so. Each state is written as a suffix of the cluster's identity.
 */
sealed interface Affiliation {
  /** The folder was empty, or is that of a node that holds no shards. */
  record Unbound() implements Affiliation {
    @Override
    public String suffix() {
      return "";
    }
  }

  /**
   * A founder's folder, as {@code --found} leaves it.
   *
   * @param proposal the settings that it was prepared with; its id is this folder's own nonce
   */
  record Prepared(Founding proposal) implements Affiliation {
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
  record Bound(Founding founding, List<String> nonces) implements Affiliation {
    @Override
    public String suffix() {
      return suffixOf("founding", founding);
    }

    boolean includes(Prepared founder) {
      return nonces.contains(founder.proposal().id());
    }
  }

  Pattern SUFFIX =
      Pattern.compile("/(prepared|founding)-([0-9a-f]{16})/retention-([1-9][0-9]{0,9})s");

  String suffix();

  private static String suffixOf(String state, Founding founding) {
    return "/" + state + "-" + founding.id() + "/retention-" + founding.retentionSeconds() + "s";
  }

  /** Empty unless the identity is that of a cluster with this name, shards and founders. */
  static Optional<Affiliation> parse(ClusterConfig config, String identity, String nonces) {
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
    var founding = new Founding(parts.group(2), Integer.parseInt(parts.group(3)));
    return Optional.of(
        parts.group(1).equals("prepared")
            ? new Prepared(founding)
            : new Bound(founding, nonces.lines().toList()));
  }
}
