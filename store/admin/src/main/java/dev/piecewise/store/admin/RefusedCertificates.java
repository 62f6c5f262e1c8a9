package dev.piecewise.store.admin;

import dev.piecewise.store.node.ClusterConfig;
import java.io.IOException;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Gatherers;

/** Tells the nodes that only seem to be down, since this process refuses their certificates. */
final class RefusedCertificates {
  private static final Duration SILENCE = Duration.ofSeconds(2);
  private static final int AT_ONCE = 256;

  private RefusedCertificates() {}

  /** A sentence for each. */
  static List<String> in(ClusterSnapshot cluster) {
    ClusterConfig config = cluster.config();
    return config.ids().stream()
        .filter(node -> config.connectivity().tls() != null && !cluster.reports().containsKey(node))
        .gather(Gatherers.mapConcurrent(AT_ONCE, node -> refusalOf(node, config)))
        .flatMap(Optional::stream)
        .toList();
  }

  private static Optional<String> refusalOf(int node, ClusterConfig config) {
    try (var _ = Operators.dial(config.node(node).client(), config.connectivity(), SILENCE)) {
      return Optional.empty();
    } catch (IOException failure) {
      return failure.getCause() instanceof CertificateException refusal
          ? Optional.of(
              "Node %d runs, but its certificate has expired or is not trusted (%s)."
                  .formatted(node, refusal.getMessage()))
          : Optional.empty();
    }
  }
}
