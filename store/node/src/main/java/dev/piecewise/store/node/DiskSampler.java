package dev.piecewise.store.node;

import dev.piecewise.runtime.Node;
import dev.piecewise.runtime.disk.TableSpace;
import dev.piecewise.store.contracts.backup.Backup;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.placement.DirectoryProtocol;
import dev.piecewise.store.placement.FullDiskDetector;
import dev.piecewise.store.table.TableReplica;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Measures the room on a node's disks, and acts before that runs out. As it shrinks, placement
 * sends no more replicas and the feed ends. Then the node merges its tables to free what has been
 * deleted, and at last it counts as full, which may stop clients' writes. With half of its reserve
 * gone, it stops copying tables too.
 */
final class DiskSampler implements AutoCloseable {
  private static final Duration LONGEST_PERIOD = Duration.ofSeconds(1);
  private static final Duration SHORTEST_PERIOD = Duration.ofMillis(100);

  /** It looks again before a disk that is written so fast could be full. */
  private static final long BYTES_PER_MILLISECOND = 1 << 20;

  /** For the log's next files, for deletions, and for what comes until all nodes have heard. */
  private static final long LEAST_RESERVE_BYTES = 96 << 20;

  private static final long MOST_RESERVE_BYTES = 2L << 30;
  private static final int RESERVES_IN_A_DISK = 20;

  /**
   * One volume.
   *
   * @param spareBytes what is free beyond the reserve and the tables' own needs
   */
  private record Room(long spareBytes, long reserveBytes) {
    static Room of(File volume, long neededBytes) {
      long size = volume.getTotalSpace();
      // A volume that cannot be measured fails in its own way.
      if (size == 0) {
        return new Room(Long.MAX_VALUE / 2, 0);
      }
      long reserve = Math.clamp(size / RESERVES_IN_A_DISK, LEAST_RESERVE_BYTES, MOST_RESERVE_BYTES);
      return new Room(volume.getUsableSpace() - neededBytes - reserve, reserve);
    }
  }

  private final Node node;
  private final Path folder;
  private final Supplier<Optional<ShardMap>> map;

  /** Of its own, since a disk that hangs may hold it. */
  private final Thread thread =
      Thread.ofPlatform().daemon().name("disk-sampler").unstarted(this::run);

  private boolean isFull;
  private long nextFeedEndNanos = System.nanoTime();

  DiskSampler(Node node, Path folder, Supplier<Optional<ShardMap>> map) {
    this.node = node;
    this.folder = folder;
    this.map = map;
    thread.start();
  }

  private void run() {
    try {
      while (true) {
        long millis = sample() / BYTES_PER_MILLISECOND;
        Thread.sleep(Math.clamp(millis, SHORTEST_PERIOD.toMillis(), LONGEST_PERIOD.toMillis()));
      }
    } catch (InterruptedException _) {
      // The node is closing.
    }
  }

  /** Returns the spare bytes. The log and the tables may each have a volume of their own. */
  private long sample() {
    TableSpace tables = node.tableSpace(TableReplica.INTERFACES.getFirst());
    File tableVolume = folder.resolve("table").toFile();
    Room forTables = Room.of(tableVolume, tables.mergeBytes() + tables.unflushedBytes());
    Room forLog = Room.of(folder.resolve("log").toFile(), 0);
    Room least = forLog.spareBytes() < forTables.spareBytes() ? forLog : forTables;

    // Rows go on arriving while a merge runs. The feed gives way before clients' writes do.
    if (forTables.spareBytes() - tables.mergeBytes() / 2 < feedMarginOf(tableVolume)
        || forLog.spareBytes() < feedMarginOf(folder.resolve("log").toFile())) {
      endFeeds();
    }
    long bytesToRecover = least.reserveBytes() / 8;
    boolean full = least.spareBytes() < (isFull ? bytesToRecover : 0);
    if (full != isFull) {
      isFull = full;
      node.send(FullDiskDetector.at(node.id()), new FullDiskDetector.Measured(full));
    }
    node.setDiskFull(forTables.spareBytes() < -forTables.reserveBytes() / 2);
    // Early enough that no write is refused for the space of rows that are gone.
    if (forTables.spareBytes() < forTables.reserveBytes() / 2) {
      node.reclaimTableSpace();
    }
    // Replicas take none of the log's volume.
    Room forReplicas = forLog.spareBytes() < 0 ? least : forTables;
    node.send(
        DirectoryProtocol.HOST.at(node.id()),
        new DirectoryProtocol.DiskSpace(
            forReplicas.spareBytes(),
            forReplicas.reserveBytes() / 4,
            tables.bytesByName().entrySet().stream()
                .map(
                    it ->
                        new DirectoryProtocol.TableSize(
                            ReplicaGroup.idOf(it.getKey()), it.getValue()))
                .toList()));
    return least.spareBytes();
  }

  /** With the reserve, it is a tenth of the disk or 4 GiB, unless the disk is very small. */
  private static long feedMarginOf(File volume) {
    return Math.min(MOST_RESERVE_BYTES, volume.getTotalSpace() / RESERVES_IN_A_DISK);
  }

  /**
   * The shards bound what they keep only by age and by their own size, and a node may hold many.
   */
  private void endFeeds() {
    Optional<ShardMap> known = map.get();
    if (known.isEmpty() || System.nanoTime() - nextFeedEndNanos < 0) {
      return;
    }
    nextFeedEndNanos = System.nanoTime() + Backup.LEASE_TICK.toNanos();
    for (ShardMap.Range range : known.get().ranges()) {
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
    thread.interrupt();
  }
}
