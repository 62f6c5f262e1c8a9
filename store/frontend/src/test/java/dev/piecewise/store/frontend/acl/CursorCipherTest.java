package dev.piecewise.store.frontend.acl;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.runtime.net.ClusterSecret;
import dev.piecewise.store.contracts.shard.KeyRanges;
import dev.piecewise.store.contracts.shard.ScanCursors;
import dev.piecewise.store.frontend.resp.RespReply;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class CursorCipherTest {
  /** B255. */
  @Test
  void aHiddenCursorAndAPlainOneAreNeverTakenForEachOther() {
    var cipher = new CursorCipher(ClusterSecret.draw());
    for (long plain : new SplittableRandom(0).longs(2_000, 100, ScanCursors.END).toArray()) {
      assertThat(cipher.hide(0, plain)).isGreaterThanOrEqualTo(ScanCursors.END);
      assertThat(cipher.reveal(plain)).isEqualTo(KeyRanges.LOST);
      assertThat(cipher.reveal(cipher.hide(plain - 17, plain))).isBetween(plain - 16, plain);
      long asJavaScriptPrints =
          BigDecimal.valueOf((double) cipher.hide(plain - 1, plain)).longValue();
      assertThat(cipher.reveal(asJavaScriptPrints)).isEqualTo(plain);
    }
  }

  /** B255. At most one in 262,144 passes, so ten of these do once in 10^24 runs. */
  @Test
  void aCursorOfAnotherKeyNamesNoPlace() {
    var former = new CursorCipher(ClusterSecret.draw());
    var cipher = new CursorCipher(ClusterSecret.draw());
    long accepted =
        new SplittableRandom(0)
            .longs(5_000, 1 << 30, ScanCursors.END)
            .map(plain -> cipher.reveal(former.hide(0, plain)))
            .filter(place -> place >= 0 && place < ScanCursors.END)
            .count();
    assertThat(accepted).isLessThan(10);
  }

  @Test
  void aScanOfACrowdedSlotGivesEachKeyOnceThoughItsCursorIsKeptInADouble() {
    var byPlace = new TreeMap<Long, RespReply>();
    for (int key = 0; key < 20_000; key++) {
      byPlace.put(ScanCursors.of(Bytes.of("{a}" + key)), RespReply.bulk("{a}" + key));
    }
    var cipher = new CursorCipher(new ClusterSecret(new byte[32]));
    var found = new ArrayList<RespReply>();
    long hidden = 0;
    do {
      long from = cipher.reveal((long) (double) hidden);
      assertThat(from).isBetween(0L, ScanCursors.END);
      var first = byPlace.ceilingEntry(from);
      Long next = byPlace.higherKey(first.getKey());
      RespReply reply =
          RespReply.array(
              RespReply.bulk(next == null ? "0" : "" + next), RespReply.array(first.getValue()));
      List<RespReply> page = ((RespReply.Array) cipher.hideIn(reply, from)).items();
      hidden = Long.parseLong(((RespReply.Bulk) page.getFirst()).bytes().utf8());
      found.addAll(((RespReply.Array) page.getLast()).items());
    } while (hidden != 0);

    assertThat(found).isEqualTo(List.copyOf(byPlace.values()));
  }
}
