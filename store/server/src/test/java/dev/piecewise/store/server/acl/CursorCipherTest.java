package dev.piecewise.store.server.acl;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.runtime.net.ClusterSecret;
import dev.piecewise.store.contracts.shard.KeyRanges;
import dev.piecewise.store.contracts.shard.ScanCursors;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class CursorCipherTest {
  /** B255. */
  @Test
  void aHiddenCursorAndAPlainOneAreNeverTakenForEachOther() {
    var cipher = new CursorCipher(ClusterSecret.draw());
    for (long plain : new SplittableRandom(0).longs(2_000, 100, ScanCursors.END).toArray()) {
      assertThat(cipher.hide(plain)).isGreaterThanOrEqualTo(ScanCursors.END);
      assertThat(cipher.reveal(plain)).isEqualTo(KeyRanges.LOST);
      assertThat(cipher.reveal(cipher.hide(plain))).isBetween(plain - 16, plain);
    }
  }
}
