package dev.piecewise.store.node;

import dev.piecewise.runtime.FolderOwnership;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Releases up to 305d4910 wrote the number of shards in a cluster's identity in the digits of the
 * locale, such as Persian ones. Their folders and feed cursors may hold any of these spellings.
 */
public final class LocalizedIdentities {
  private LocalizedIdentities() {}

  /** Every spelling of {@link ClusterConfig#identity}, today's first. */
  public static Stream<String> of(ClusterConfig config) {
    String binding = config.identity().substring(config.layout().length());
    return layoutsOf(config).map(layout -> layout + binding);
  }

  /** Gives a closed folder today's spelling, if it has another. */
  static void respell(ClusterConfig config, int node, Path folder) throws IOException {
    String stored = FolderOwnership.clusterOf(folder, node).orElse(config.layout());
    Optional<String> layout = layoutsOf(config).filter(stored::startsWith).findFirst();
    if (layout.isPresent() && !layout.get().equals(config.layout())) {
      FolderOwnership.transfer(
          folder, node, stored, config.layout() + stored.substring(layout.get().length()));
    }
  }

  private static Stream<String> layoutsOf(ClusterConfig config) {
    return IntStream.rangeClosed('0', Character.MAX_VALUE)
        .filter(zero -> Character.digit(zero, 10) == 0)
        .mapToObj(
            zero -> {
              int[] digits =
                  Integer.toString(config.shards()).chars().map(it -> it - '0' + zero).toArray();
              return config.layout(new String(digits, 0, digits.length));
            });
  }
}
