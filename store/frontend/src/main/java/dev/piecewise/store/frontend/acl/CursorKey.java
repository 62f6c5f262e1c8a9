package dev.piecewise.store.frontend.acl;

import dev.piecewise.runtime.net.ClusterSecret;
import dev.piecewise.store.contracts.placement.TopologyChange;
import dev.piecewise.store.contracts.placement.UserList;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;

/**
 * The key of the {@link CursorCipher} . It is drawn once, and outlasts the cluster's secret, since
 * a cursor that is read with another key may name a wrong place. It is stored as the password of
 * {@link UserList#RESERVED}, and so goes wherever the users go.
 */
public final class CursorKey {
  private static final SecureRandom IDS = new SecureRandom();

  private CursorKey() {}

  static Optional<ClusterSecret> in(UserList users) {
    return users
        .find(UserList.RESERVED)
        .map(entry -> new ClusterSecret(HexFormat.of().parseHex(entry.passwords().getFirst())));
  }

  /** Blocks for a moment, and may fail. If several nodes succeed, the first one's key holds. */
  public static void draw(UserDirectory directory, long fence) {
    String key = HexFormat.of().formatHex(ClusterSecret.randomBytes());
    var change = new TopologyChange.SetUser(UserList.RESERVED, List.of("#" + key));
    var _ = directory.submit(IDS.nextLong(), new TopologyChange.Fenced(fence, change));
  }
}
