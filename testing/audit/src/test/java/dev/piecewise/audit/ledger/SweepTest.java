package dev.piecewise.audit.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.client.Cluster;
import java.net.InetSocketAddress;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SweepTest {
  /** No visitor here sends anything, so nothing is dialled. */
  private final Cluster cluster =
      new Cluster(
          Collections.nCopies(128, InetSocketAddress.createUnresolved("unused", 1)),
          slot -> slot % 256);

  private List<List<Integer>> batchesOf(BitSet numbers) throws Exception {
    var batches = new ConcurrentLinkedQueue<List<Integer>>();
    new Sweep(cluster).visit(numbers, TransferGenerator::key, (batch, _) -> batches.add(batch));
    return List.copyOf(batches);
  }

  @Test
  void aSmallSweepAsksEachShardOnce() throws Exception {
    assertThat(batchesOf(Sweep.upTo(10_000)))
        .hasSize(256)
        .allMatch(
            batch ->
                batch.stream()
                        .map(it -> cluster.shardOf(TransferGenerator.key(it)))
                        .distinct()
                        .count()
                    == 1);
  }

  @Test
  void everyNumberIsVisitedOnceHoweverFarApartTheyAre() throws Exception {
    var numbers = new BitSet();
    IntStream.rangeClosed(0, 3 * 4096).forEach(it -> numbers.set(it << 10));

    assertThat(batchesOf(numbers).stream().flatMap(List::stream).sorted().toList())
        .isEqualTo(numbers.stream().boxed().toList());
    assertThat(batchesOf(new BitSet())).isEmpty();
  }
}
