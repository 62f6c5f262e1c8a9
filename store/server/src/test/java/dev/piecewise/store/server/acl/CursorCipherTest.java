package dev.piecewise.store.server.acl;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.runtime.net.ClusterSecret;
import dev.piecewise.store.contracts.shard.KeyRanges;
import dev.piecewise.store.contracts.shard.ScanCursors;
import dev.piecewise.store.server.resp.RespReply;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CursorCipherTest {
  /** B255. */
  @Test
  void aHiddenCursorAndAPlainOneAreNeverTakenForEachOther() {
    var cipher = new CursorCipher(ClusterSecret.draw(), true);
    for (long plain : new SplittableRandom(0).longs(2_000, 100, ScanCursors.END).toArray()) {
      assertThat(cipher.hide(0, plain)).isGreaterThanOrEqualTo(ScanCursors.END);
      assertThat(cipher.reveal(plain)).isEqualTo(KeyRanges.LOST);
      assertThat(cipher.reveal(cipher.hide(plain - 17, plain))).isBetween(plain - 16, plain);
    }
  }

  /** B255. At most one in 262,144 passes, so ten of these do once in 10^24 runs. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCursorOfAnotherSecretNamesNoPlace(boolean isCursorKey) {
    var former = new CursorCipher(ClusterSecret.draw(), isCursorKey);
    var cipher = new CursorCipher(ClusterSecret.draw(), isCursorKey);
    long accepted =
        new SplittableRandom(0)
            .longs(5_000, 1 << 30, ScanCursors.END)
            .map(plain -> cipher.reveal(former.hide(0, plain)))
            .filter(place -> place >= 0 && place < ScanCursors.END)
            .count();
    assertThat(accepted).isLessThan(10);
  }

  /** B255. */
  @Test
  void noCursorOfTheSecretPassesUnderTheCursorKeyOrTheOtherWayRound() {
    var before = new CursorCipher(ClusterSecret.draw(), false);
    var after = new CursorCipher(ClusterSecret.draw(), true);
    for (long plain : new SplittableRandom(0).longs(2_000, 1 << 30, ScanCursors.END).toArray()) {
      assertThat(after.reveal(before.hide(0, plain))).isEqualTo(KeyRanges.LOST);
      assertThat(before.reveal(after.hide(0, plain))).isEqualTo(KeyRanges.LOST);
      assertThat(before.hide(0, plain)).isGreaterThanOrEqualTo(ScanCursors.END);
      assertThat(before.reveal(plain)).isEqualTo(KeyRanges.LOST);
      long asJavaScriptPrints =
          BigDecimal.valueOf((double) after.hide(plain - 1, plain)).longValue();
      assertThat(after.reveal(asJavaScriptPrints)).isEqualTo(plain);
    }
  }

  /** B255. Another node's cipher cannot be told from that of a replaced secret. */
  @Test
  void untilTheUpgradeANodeReadsOnlyTheCursorsThatItGave() {
    var secret = ClusterSecret.draw();
    var here = new CursorCipher(secret, false);
    long hidden = here.hide(0, 1 << 30);

    assertThat(here.reveal(hidden)).isBetween(1L, 1L << 30);
    assertThat(new CursorCipher(secret, false).reveal(hidden)).isEqualTo(KeyRanges.LOST);
  }

  @Test
  void aLongScanDoesNotPushOutTheCursorOfAnother() {
    var cipher = new CursorCipher(ClusterSecret.draw(), false);
    long ofSlowScan = cipher.hide(0, 1L << 40);
    long from = 0;
    for (int page = 0; page < 20_000; page++) {
      from = cipher.reveal(cipher.hide(from, from + 1_000));
    }
    assertThat(cipher.reveal(ofSlowScan)).isBetween(1L, 1L << 40);
  }

  /** B255. A node of 0.1.0 takes any cursor from 2^52 on for the end of an ordinary scan. */
  @Test
  void duringAnUpgradeAPageGetsAnErrorOrACursorThatAnOldNodeReads() {
    var cipher = new CursorCipher(new ClusterSecret(new byte[32]), false);
    int errors = 0;
    for (long next = 1; next <= 1_000; next++) {
      RespReply page = RespReply.array(RespReply.bulk("" + next), RespReply.array());
      if (cipher.hideIn(page, next - 1) instanceof RespReply.Array(List<RespReply> items)) {
        assertThat(Long.parseLong(((RespReply.Bulk) items.getFirst()).bytes().utf8()))
            .isBetween(ScanCursors.END, (1L << 52) - 1);
      } else {
        errors++;
      }
    }
    assertThat(errors).as("of pages of one place").isBetween(1, 50);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aScanOfACrowdedSlotGivesEachKeyOnceThoughItsCursorIsKeptInADouble(boolean isCursorKey) {
    var byPlace = new TreeMap<Long, RespReply>();
    for (int key = 0; key < 20_000; key++) {
      byPlace.put(ScanCursors.of(Bytes.of("{a}" + key)), RespReply.bulk("{a}" + key));
    }
    var cipher = new CursorCipher(new ClusterSecret(new byte[32]), isCursorKey);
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
