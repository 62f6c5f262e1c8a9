package dev.piecewise.runtime;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Interface;
import dev.piecewise.runtime.codec.Codec;
import dev.piecewise.runtime.disk.DamagedDisk;
import dev.piecewise.runtime.disk.DiskFault;
import dev.piecewise.runtime.disk.DiskStore;
import dev.piecewise.runtime.disk.DurableFiles;
import dev.piecewise.runtime.disk.RocksStore;
import dev.piecewise.runtime.disk.Scrubber;
import dev.piecewise.runtime.disk.SharedLog;
import dev.piecewise.runtime.disk.TableSpace;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's folder: its lock, whose it is, and the stores that its bindings need.
 *
 * <p>A machine's disk that is damaged anywhere is set aside whole, and only at a start. So all that
 * machines ever see of damage is a crash, and then an empty disk.
 */
final class DataFolder implements AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(Node.class);
  private static final String LOG = "log";
  private static final String TABLE = "table";
  private static final String REPLICATED = "replicated";
  private static final Duration PROBE_PERIOD = Duration.ofSeconds(1);

  private interface Opener {
    DiskStore open(Path store) throws IOException;
  }

  private interface Salvager {
    void salvage(Path store, String reason) throws IOException;
  }

  private final Path folder;
  private final Quarantine quarantine;
  private final NodeHealth nodeHealth;
  private final FolderOwnership folderOwnership;
  private final Map<StorageKind, DiskStore> stores = new EnumMap<>(StorageKind.class);
  private FileChannel lock;
  private Scrubber scrubber;
  private volatile DiskWatchdog watchdog;
  private final AtomicLong probeProgress = new AtomicLong();
  private volatile boolean probeAwaitsLog;
  private volatile boolean replicated;
  private volatile boolean verified;
  private volatile boolean full;
  private boolean warned;
  private final long place;

  DataFolder(
      NodeSettings settings, List<MachineBinding> bindings, Codec codec, NodeHealth nodeHealth) {
    folder = settings.folder;
    quarantine = new Quarantine(folder);
    replicated = settings.replicated || Files.exists(folder.resolve(REPLICATED));
    this.nodeHealth = nodeHealth;
    folderOwnership =
        new FolderOwnership(folder, FolderOwnership.ownerOf(settings.id, settings.cluster));
    try {
      DurableFiles.occupy(folder);
      lock();
      FolderCopyDetector.requireUnmixed(folder);
      folderOwnership.claim(!hasStores(folder));
      for (Path store : List.of(folder.resolve(LOG), folder.resolve(TABLE))) {
        if (Files.isDirectory(store) && isVacant(store)) {
          DurableFiles.occupy(store);
        }
      }
      if (settings.discardsStores) {
        quarantine.abandon(List.of(folder.resolve(LOG), folder.resolve(TABLE)));
      } else if (replicated) {
        quarantine.examineSuspect();
      }
      List<StorageKind> needed = bindings.stream().map(MachineBinding::storage).toList();
      if (needed.contains(StorageKind.SHARED_LOG)) {
        quarantine.resume(folder.resolve(LOG));
        stores.put(
            StorageKind.SHARED_LOG,
            open(
                LOG,
                store -> new SharedLog(store, settings.sharedLog(), codec, nodeHealth::fail),
                (store, reason) -> quarantine.salvageLog(store, settings.sharedLog(), reason)));
      }
      if (needed.contains(StorageKind.ROCKS_DB)) {
        stores.put(
            StorageKind.ROCKS_DB,
            open(
                TABLE,
                store -> new RocksStore(store, settings.rocksDb(), codec, nodeHealth::fail),
                (store, reason) -> quarantine.salvageTable(store, settings.rocksDb(), reason)));
      }
      place = FolderCopyDetector.of(folder);
    } catch (IOException | RuntimeException e) {
      close();
      throw switch (e) {
        case StartRefused refused -> refused;
        case DamagedDisk damage -> new StartRefused(irreparable(damage), e);
        default ->
            new StartRefused("Cannot use " + folder + ": " + DurableFiles.explain(e) + ".", e);
      };
    }
  }

  SharedLog sharedLog() {
    return (SharedLog) stores.get(StorageKind.SHARED_LOG);
  }

  static boolean hasStores(Path folder) {
    return !isVacant(folder.resolve(LOG)) || !isVacant(folder.resolve(TABLE));
  }

  /** A store's folder may be a volume of its own, which exists before the store does. */
  private static boolean isVacant(Path store) {
    try (var entries = Files.list(store)) {
      return entries.allMatch(entry -> entry.endsWith("lost+found"));
    } catch (IOException | UncheckedIOException _) {
      return Files.notExists(store);
    }
  }

  private DiskStore open(String name, Opener opener, Salvager salvager) throws IOException {
    while (true) {
      try {
        return openOrSalvage(folder.resolve(name), opener, salvager);
      } catch (IOException | UncheckedIOException e) {
        if (!replicated || !quarantine.replaceUnreadable(DurableFiles.explain(e))) {
          throw e;
        }
      }
    }
  }

  private DiskStore openOrSalvage(Path store, Opener opener, Salvager salvager) throws IOException {
    Optional<String> reason = replicated ? quarantine.takeReport(store) : Optional.empty();
    if (reason.isEmpty()) {
      try {
        return opener.open(store);
      } catch (DamagedDisk damage) {
        if (!replicated) {
          throw damage;
        }
        reason = Optional.of(damage.getMessage());
      }
    }
    try {
      salvager.salvage(store, reason.get());
      return opener.open(store);
    } catch (DamagedDisk unattributed) {
      quarantine.add(store, unattributed.getMessage());
      return opener.open(store);
    }
  }

  private String irreparable(DamagedDisk damage) {
    return "%s is damaged (%s) and no other node has a copy, so it is left as it is: restore it from a backup."
        .formatted(folder, damage.getMessage());
  }

  /** It is recorded in a file of its own, since a start needs it before it can trust a store. */
  void noteReplicated() throws IOException {
    Files.write(folder.resolve(REPLICATED), new byte[0]);
    DurableFiles.force(folder);
    replicated = true;
  }

  long place() {
    return place;
  }

  boolean isReplicated() {
    return replicated;
  }

  void startMonitoring() {
    scrubber = new Scrubber(this::scrub, nodeHealth::fail);
    watchdog = new DiskWatchdog(this::probe, probeProgress::get, PROBE_PERIOD);
  }

  boolean isHung() {
    return watchdog != null && watchdog.isHung();
  }

  boolean isFull() {
    return full;
  }

  void setFull(boolean isFull) {
    full = isFull;
  }

  boolean isStalled() {
    return watchdog != null && watchdog.isStalled();
  }

  /**
   * Nothing reads the lock file's byte. The log's sync writes nothing unless the log has unsynced
   * writes, but it waits behind one that is stuck.
   */
  private void probe() throws IOException, InterruptedException {
    lock.write(ByteBuffer.allocate(1), 0);
    lock.force(false);
    probeProgress.incrementAndGet();
    DiskStore sharedLog = stores.get(StorageKind.SHARED_LOG);
    if (sharedLog != null) {
      var synced = new CountDownLatch(1);
      probeAwaitsLog = true;
      sync(StorageKind.SHARED_LOG, synced::countDown);
      while (!synced.await(1, TimeUnit.SECONDS) && !nodeHealth.hasEnded()) {
        // A log that has failed or closed never answers.
      }
      probeAwaitsLog = false;
    }
  }

  /** Whether every checksum has been seen to hold since the start. */
  boolean isVerified() {
    return verified;
  }

  private void scrub(Scrubber.Reader reader) throws IOException {
    try {
      for (DiskStore store : stores.values()) {
        store.verify(reader);
      }
      folderOwnership.mend();
      verified = true;
      nodeHealth.mark("runtime: scrub passes");
    } catch (DamagedDisk damage) {
      verified = false;
      if (replicated) {
        throw damage;
      }
      // Stopping would repair nothing, and the rows that are still good may be wanted.
      if (!warned) {
        log.warn(irreparable(damage));
      }
      warned = true;
    }
  }

  private void lock() throws IOException {
    lock = FileChannel.open(folder.resolve("lock"), CREATE, WRITE);
    try {
      if (lock.tryLock() == null) {
        throw new StartRefused(folder + " is in use by another process.");
      }
    } catch (OverlappingFileLockException e) {
      throw new StartRefused(folder + " is in use by another node in this process.", e);
    }
  }

  Disk disk(MachineBinding machineBinding, String name, Consumer<Object> synced) {
    DiskStore store = stores.get(machineBinding.storage());
    if (store == null) {
      throw new IllegalStateException(
          machineBinding.main() + " is bound without storage: see MachineBinding.storing");
    }
    return store.disk(ownerOf(machineBinding, name), synced);
  }

  void adopt(MachineBinding machineBinding, String name, Path sorted) {
    ((RocksStore) stores.get(machineBinding.storage()))
        .adopt(ownerOf(machineBinding, name), sorted);
  }

  TableSpace tableSpace(Interface<?> main) {
    return ((RocksStore) stores.get(StorageKind.ROCKS_DB)).space(ownerOf(main, ""));
  }

  boolean areTablesWarm() {
    return !(stores.get(StorageKind.ROCKS_DB) instanceof RocksStore tables) || tables.isWarm();
  }

  void reclaimTableSpace() {
    ((RocksStore) stores.get(StorageKind.ROCKS_DB)).reclaim();
  }

  List<String> tablesOf(Interface<?> main) {
    return ((RocksStore) stores.get(StorageKind.ROCKS_DB)).ownersAfter(ownerOf(main, ""));
  }

  private static String ownerOf(MachineBinding machineBinding, String name) {
    return ownerOf(machineBinding.main(), name);
  }

  private static String ownerOf(Interface<?> main, String name) {
    return main.name() + "/" + name;
  }

  void sync(StorageKind storageKind, Runnable done) {
    stores
        .get(storageKind)
        .sync(
            () -> {
              // The log may be on another volume, so it says nothing of a probe that waits for the
              // lock file.
              if (probeAwaitsLog && storageKind == StorageKind.SHARED_LOG) {
                probeProgress.incrementAndGet();
              }
              done.run();
            });
  }

  void awaitSync(StorageKind storageKind) {
    stores.get(storageKind).awaitSync();
  }

  boolean isCongested() {
    for (DiskStore store : stores.values()) {
      if (store.isCongested()) {
        return true;
      }
    }
    return false;
  }

  @Override
  public void close() {
    if (scrubber != null) {
      watchdog.close();
      scrubber.close();
    }
    for (DiskStore store : stores.values()) {
      try {
        store.close();
      } catch (RuntimeException e) {
        // A last flush only saves the next start some time.
        if (DiskFault.behind(e).isEmpty()) {
          throw e;
        }
      }
    }
    try {
      if (replicated && nodeHealth.diskFault() instanceof DamagedDisk damage) {
        quarantine.report(folder.resolve(damage.isInTable() ? TABLE : LOG), damage.getMessage());
      } else if (replicated && nodeHealth.diskFault() != null) {
        quarantine.suspect(nodeHealth.diskFault());
      }
    } catch (IOException e) {
      log.warn("Cannot note the damage, so the next start must find it again: {}.", e.toString());
    }
    try {
      if (lock != null) {
        lock.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
