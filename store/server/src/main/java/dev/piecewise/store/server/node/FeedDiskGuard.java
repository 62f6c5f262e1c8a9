package dev.piecewise.store.server.node;

import dev.piecewise.runtime.Node;
import dev.piecewise.store.contracts.backup.Backup;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.server.monitor.Monitor;
import dev.piecewise.store.server.monitor.NodeSample;
import java.io.File;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Ends the feed on every shard that this node holds, while its disk is nearly full. The shards
 * bound what they keep only by age and by their own size, and a node may hold many.
 */
final class FeedDiskGuard implements AutoCloseable {
  private static final long MOST_RESERVE_BYTES = 4L << 30;
  private static final int RESERVES_IN_A_DISK = 10;

  /** Of its own, since a disk that hangs may hold it. */
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("feed-guard").factory());

  FeedDiskGuard(Node node, Path folder, Monitor monitor) {
    long seconds = Backup.LEASE_TICK.toSeconds();
    Runnable look =
        () -> {
          // Rows go on arriving while a merge runs, and the tables may have a volume of their own.
          long forMerges = node.bytesForMerges() / 2 * 3;
          if (isNearlyFull(folder.toFile(), 0)
              || isNearlyFull(folder.resolve("table").toFile(), forMerges)) {
            monitor.sample().flatMap(NodeSample::map).ifPresent(map -> endFeeds(node, map));
          }
        };
    var _ = thread.scheduleWithFixedDelay(look, seconds, seconds, TimeUnit.SECONDS);
  }

  private static boolean isNearlyFull(File disk, long bytesForMerges) {
    return disk.getUsableSpace() - bytesForMerges
        < Math.min(MOST_RESERVE_BYTES, disk.getTotalSpace() / RESERVES_IN_A_DISK);
  }

  private static void endFeeds(Node node, ShardMap map) {
    for (ShardMap.Range range : map.ranges()) {
      ShardMap.Owner owner = range.owner();
      if (owner.nodes().contains(node.id())) {
        var request =
            new Backup.Request(
                0, 0, range.slots().first(), new Backup.EndFeed(), Backup.READER.at(node.id()));
        owner.nodes().forEach(replica -> node.send(Backup.at(replica, owner.shard()), request));
      }
    }
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }
}
