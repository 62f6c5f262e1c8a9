package dev.piecewise.audit.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.client.Cluster;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class HottestShareTest {
  @Test
  void everyTransferTouchesOneShardAndMostTouchOneAccount() {
    var cluster = new Cluster(List.of(), slot -> slot % 4);
    var skew = new Skew(Ledger.ZIPF, false, Skew.NEVER, true, false);
    var generator = new TransferGenerator(cluster, 100_000, skew, 1, Duration.ofHours(1));
    long hottest = generator.hottest();
    int ofHottest = 0;
    for (int number = 0; number < 10_000; number++) {
      Transfer transfer = generator.transfer(number);
      var ends = List.of(transfer.from(), transfer.to());
      assertThat(ends)
          .map(account -> cluster.shardOf(TransferGenerator.key(account)))
          .containsOnlyOnce(cluster.shardOf(TransferGenerator.key(hottest)));
      ofHottest += ends.contains(hottest) ? 1 : 0;
    }
    assertThat(ofHottest).isBetween(9_100, 9_450);
  }
}
