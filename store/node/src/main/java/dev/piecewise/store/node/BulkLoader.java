package dev.piecewise.store.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.piecewise.machine.Bytes;
import dev.piecewise.runtime.StartRefused;
import dev.piecewise.runtime.disk.DurableFiles;
import dev.piecewise.runtime.disk.RowSorter;
import dev.piecewise.store.backup.KeySource;
import dev.piecewise.store.contracts.backup.Backup;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.ops.TransactionIds;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.shard.SlotRange;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.participant.BulkLoadRows;
import dev.piecewise.store.participant.RowKeys;
import dev.piecewise.store.participant.ShardRow;
import dev.piecewise.store.placement.DirectoryRows;
import dev.piecewise.store.table.StoredTable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/**
 * The tables that a cluster is founded with: a sorted file for each shard, for its replicas to
 * copy. They start as if their log's first command had written it all, and been forgotten since. So
 * a replica that loses its table copies another's, as it would at any later time.
 *
 * <p>Founders that are loaded apart compare the digests of their keys before they found anything,
 * so they cannot begin with different rows. A cluster's name may end with that digest too.
 */
public final class BulkLoader implements AutoCloseable {
  /** The name for a scratch folder, which a founder's empty folder may hold. */
  public static final String SCRATCH = ".piecewise-sorting";

  private static final String DIGEST_MARK = "+keys-";
  private static final String DIGEST_FILE = "founding-keys";
  private static final String ROWS = "rows";
  private static final long FIRST_POSITION = 1;
  private static final int UNWANTED = -1;

  private interface Job {
    void run(int number) throws IOException;
  }

  private final Path scratch;
  private final FileChannel lock;
  private final Map<Integer, Path> tables = new ConcurrentHashMap<>();
  private String digest;
  private List<String> guards;
  private long expiredBelowMillis;

  private BulkLoader(Path scratch, FileChannel lock) {
    this.scratch = scratch;
    this.lock = lock;
  }

  /** Two loads in one folder would erase each other's rows, and neither would notice. */
  private static BulkLoader occupy(Path scratch) {
    try {
      DurableFiles.create(scratch);
      Path file = scratch.resolve("lock");
      var lock = FileChannel.open(file, CREATE, WRITE);
      if (!DurableFiles.tryLock(lock) || !Files.exists(file)) {
        lock.close();
        throw new StartRefused(scratch.getParent() + " is in use by another load.");
      }
      return new BulkLoader(scratch, lock);
    } catch (IOException failure) {
      throw refusal(failure);
    }
  }

  /** The name that a cluster must have to be founded with these keys. */
  public static String nameFor(String name, KeySource source) {
    return name.replaceFirst("\\+keys-\\p{XDigit}{16}$", "") + DIGEST_MARK + source.digest();
  }

  static boolean isNeededBy(ClusterConfig config) {
    return config.name().matches(".*\\+keys-\\p{XDigit}{16}");
  }

  /**
   * Makes the tables of some founders' shards, on all the processors.
   *
   * @param scratch is erased, before and afterwards
   */
  public static BulkLoader pack(
      ClusterConfig config, List<Integer> nodes, KeySource source, Path scratch) {
    BulkLoader bulkLoader = occupy(scratch);
    try {
      DurableFiles.erase(scratch.resolve(ROWS));
      bulkLoader.fill(config, nodes, source);
      return bulkLoader;
    } catch (IOException | UncheckedIOException | RowSorter.RepeatedKey failure) {
      bulkLoader.close();
      throw refusal(failure);
    }
  }

  private void fill(ClusterConfig config, List<Integer> nodes, KeySource source)
      throws IOException {
    digest = source.digest();
    guards = source.guards();
    expiredBelowMillis = source.expiredBelowMillis(SlotRange.ALL);
    ShardMap map = config.shardMap();
    int[] shardOfSlot =
        IntStream.range(0, Slots.COUNT)
            .mapToObj(map::ownerOf)
            .mapToInt(
                owner -> Collections.disjoint(owner.nodes(), nodes) ? UNWANTED : owner.shard())
            .toArray();
    var slots = new BitSet();
    IntStream.range(0, Slots.COUNT).filter(it -> shardOfSlot[it] != UNWANTED).forEach(slots::set);
    var sorter = new RowSorter(scratch.resolve(ROWS), config.shards() + 1, NodeWiring.codec());
    if (!guards.isEmpty()) {
      fillDirectory(config, sorter);
    }
    var keys = new AtomicLongArray(config.shards());
    var undatedIds = new AtomicLongArray(config.shards());
    Set<Integer> withExpiries = ConcurrentHashMap.newKeySet();
    inParallel(
        IntStream.range(0, source.parts())
            .filter(part -> isWanted(source.slotsOf(part), shardOfSlot)),
        part -> {
          var counts = new long[config.shards()];
          try (var chute = sorter.newChute()) {
            source.read(
                part,
                slots,
                (key, value) -> {
                  int shard = shardOfSlot[Slots.of(key)];
                  if (shard != UNWANTED) {
                    counts[shard]++;
                    BulkLoadRows.ofKey(
                        key, value, (row, shardRow) -> chute.add(shard, row, shardRow));
                  }
                });
            source.readOthers(
                part,
                (key, content) -> {
                  int shard = shardOfSlot[Slots.of(key)];
                  if (shard != UNWANTED) {
                    counts[shard] += content instanceof Backup.Entry ? 0 : 1;
                    if (content instanceof Backup.Value) {
                      withExpiries.add(shard);
                    }
                    BulkLoadRows.ofContent(
                        key, content, (row, shardRow) -> chute.add(shard, row, shardRow));
                  }
                });
            source.readIds(
                part,
                (id, outcome) -> {
                  int shard = shardOfSlot[Slots.of(id)];
                  if (shard != UNWANTED) {
                    undatedIds.addAndGet(shard, TransactionIds.isDated(id) ? 0 : 1);
                    BulkLoadRows.ofId(
                        id, outcome, (row, shardRow) -> chute.add(shard, row, shardRow));
                  }
                });
          }
          IntStream.range(0, counts.length).forEach(shard -> keys.addAndGet(shard, counts[shard]));
        });
    inParallel(
        IntStream.of(IntStream.of(shardOfSlot).filter(it -> it != UNWANTED).distinct().toArray()),
        shard -> {
          try (var chute = sorter.newChute()) {
            BiConsumer<Bytes, ShardRow> rows = (row, shardRow) -> chute.add(shard, row, shardRow);
            BulkLoadRows.ofShard(keys.get(shard), undatedIds.get(shard), rows);
            if (withExpiries.contains(shard)) {
              BulkLoadRows.ofExpiries(rows);
            }
            BulkLoadRows.ofUnknownIds(
                source.expiredBelowMillis(map.slotsOf(shard).getFirst()),
                source.deadlinesBelowMillis(),
                source.closed(),
                rows);
            chute.add(shard, StoredTable.POSITION_KEY, FIRST_POSITION);
          }
          tables.put(shard, sorter.sort(shard));
        });
  }

  /** Its rows go into the bin after the shards'. */
  private void fillDirectory(ClusterConfig config, RowSorter sorter) throws IOException {
    int bin = config.shards();
    Topology founding = config.foundingTopology();
    try (var chute = sorter.newChute()) {
      DirectoryRows.of(withGuards(founding).since(founding.epoch()))
          .forEach(row -> chute.add(bin, row.key(), row.value()));
      chute.add(bin, StoredTable.POSITION_KEY, FIRST_POSITION);
    }
    tables.put(ReplicaGroup.DIRECTORY, sorter.sort(bin));
  }

  /**
   * What the founders' disks begin with. The directory's table has the same, so no node ever holds
   * a topology without the guards.
   */
  Topology withGuards(Topology founding) {
    return founding.withFoundingGuards(guards);
  }

  /** What a founder proposes. It is of all shards, and so the same on every founder. */
  ClusterIdentity withForgottenIds(ClusterIdentity drawn) {
    return drawn.forgettingBelow(expiredBelowMillis);
  }

  private static boolean isWanted(SlotRange slots, int[] shardOfSlot) {
    return Arrays.stream(shardOfSlot, slots.first(), slots.last() + 1)
        .anyMatch(it -> it != UNWANTED);
  }

  /** Returns only when no job runs, even if one has failed: the scratch folder is erased next. */
  private static void inParallel(IntStream numbers, Job job) throws IOException {
    var failure = new AtomicReference<Exception>();
    numbers
        .parallel()
        .forEach(
            number -> {
              try {
                if (failure.get() == null) {
                  job.run(number);
                }
              } catch (IOException | RuntimeException e) {
                failure.compareAndSet(null, e);
              }
            });
    switch (failure.get()) {
      case null -> {}
      case IOException e -> throw e;
      default -> throw (RuntimeException) failure.get();
    }
  }

  /** Notes in a founder's folder which keys it has, for the founders to compare. */
  void storeDigest(Path folder) throws IOException {
    DurableFiles.replace(folder.resolve(DIGEST_FILE), digest.getBytes(ISO_8859_1));
  }

  /** Empty if the founder has no keys. */
  static String digestIn(Path folder) throws IOException {
    Path file = folder.resolve(DIGEST_FILE);
    return Files.exists(file) ? Files.readString(file, ISO_8859_1) : "";
  }

  /** Empty for the directory, unless there are guards. */
  Optional<Path> tableOf(int group) {
    return Optional.ofNullable(tables.get(group));
  }

  /** Tells the operator why keys cannot be loaded. */
  public static StartRefused refusal(Exception failure) {
    String reason =
        failure instanceof RowSorter.RepeatedKey repeated
            ? "the key " + RowKeys.keyIn(repeated.key()) + " is given twice"
            : DurableFiles.explain(failure);
    return new StartRefused("Cannot load the keys: " + reason + ".", failure);
  }

  @Override
  public void close() {
    try (lock) {
      DurableFiles.erase(scratch);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
