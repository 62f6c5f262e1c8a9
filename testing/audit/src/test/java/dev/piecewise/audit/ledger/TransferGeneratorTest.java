package dev.piecewise.audit.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import dev.piecewise.store.client.Cluster;
import dev.piecewise.store.client.Reply;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TransferGeneratorTest {
  private final Cluster cluster = new Cluster(List.of(), slot -> slot / 1024);
  private final TransferGenerator transferGenerator =
      new TransferGenerator(cluster, 1_000, Skew.steady(Ledger.ZIPF), 7, Duration.ofHours(1));

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.6, 0.99, 1})
  void everyRankIsDrawnInProportionToItsWeight(double exponent) {
    int draws = 1_000_000;
    int[] counts = new int[50];
    var zipf = new Zipf(counts.length, exponent);
    var random = new SplittableRandom(1);
    for (int each = 0; each < draws; each++) {
      counts[zipf.draw(random)]++;
    }

    double total = IntStream.rangeClosed(1, 50).mapToDouble(r -> Math.pow(r, -exponent)).sum();
    for (int rank = 0; rank < counts.length; rank++) {
      double expected = draws * Math.pow(rank + 1, -exponent) / total;
      assertThat((double) counts[rank]).isCloseTo(expected, within(4.5 * Math.sqrt(expected)));
    }
  }

  @Test
  void transfersHaveTheBenchmarksShape() {
    var transfers = IntStream.range(0, 50_000).mapToObj(transferGenerator::transfer).toList();

    for (Transfer transfer : transfers) {
      String from = TransferGenerator.key(transfer.from());
      assertThat(cluster.shardOf(from))
          .isNotEqualTo(cluster.shardOf(TransferGenerator.key(transfer.to())));
      assertThat(from).hasSize(16);
      assertThat(Transfer.journalKey(transfer.name())).hasSize(16);
      assertThat(transfer.journalEntry()).hasSize(64);
    }
    var amounts = transfers.stream().mapToInt(Transfer::amount).summaryStatistics();
    assertThat(List.of(amounts.getMin(), amounts.getMax())).containsExactly(1, 100);
    assertThat(transfers.stream().map(Transfer::from).distinct().count()).isGreaterThan(990);
    assertThat(transfers.stream().map(Transfer::id).distinct()).hasSameSizeAs(transfers);
  }

  @Test
  void anotherSeedMakesAnotherAccountTheHottest() {
    assertThat(
            new TransferGenerator(cluster, 1_000, Skew.steady(Ledger.ZIPF), 8, Duration.ofHours(1))
                .hottest())
        .isNotEqualTo(transferGenerator.hottest());
  }

  @Test
  void oneShardIsRefused() {
    assertThatThrownBy(
            () ->
                new TransferGenerator(
                    new Cluster(List.of(), _ -> 0),
                    1_000,
                    Skew.steady(Ledger.ZIPF),
                    7,
                    Duration.ofHours(1)))
        .hasMessageContaining("two shards");
  }

  @Test
  void twoOutcomesForOneIdAreAViolation() {
    var findings = new Findings();
    var outcomes = new Outcomes(transferGenerator, findings);

    outcomes.record(0, new Reply.Status("COMMITTED"));
    outcomes.record(0, new Reply.Status("COMMITTED"));
    assertThat(findings.count()).isZero();
    outcomes.record(0, new Reply.Status("DECLINED 0"));
    assertThat(findings.examples()).singleElement().asString().contains("both");
  }
}
