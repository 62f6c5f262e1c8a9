package dev.piecewise.runtime;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.piecewise.machine.Disk;
import dev.piecewise.runtime.codec.Codec;
import dev.piecewise.runtime.disk.DamagedDisk;
import dev.piecewise.runtime.disk.DiskStore;
import dev.piecewise.runtime.disk.Folders;
import dev.piecewise.runtime.disk.RocksStore;
import dev.piecewise.runtime.disk.SharedLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** A node's folder: its lock, whose it is, and the stores that its bindings need. */
final class DataFolder implements AutoCloseable {
  private static final String FORMAT = "format 1";

  private final Path folder;
  private final Map<Storage, DiskStore> stores = new EnumMap<>(Storage.class);
  private FileChannel lock;

  DataFolder(
      NodeSettings settings, List<Binding> bindings, Codec codec, Consumer<Throwable> onFailure) {
    folder = settings.folder;
    try {
      Folders.create(folder);
      lock();
      claim("node " + settings.id + " of cluster " + settings.cluster);
      List<Storage> needed = bindings.stream().map(Binding::storage).toList();
      if (needed.contains(Storage.SHARED_LOG)) {
        stores.put(
            Storage.SHARED_LOG,
            new SharedLog(folder.resolve("log"), settings.sharedLog(), codec, onFailure));
      }
      if (needed.contains(Storage.ROCKS_DB)) {
        stores.put(
            Storage.ROCKS_DB,
            new RocksStore(folder.resolve("table"), settings.rocksDb(), codec, onFailure));
      }
    } catch (IOException | RuntimeException e) {
      close();
      throw switch (e) {
        case StartRefused refused -> refused;
        case DamagedDisk _ -> new StartRefused(folder + " is damaged: " + e.getMessage() + ".", e);
        default -> new StartRefused("Cannot use " + folder + ": " + e + ".", e);
      };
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

  private void claim(String owner) throws IOException {
    Path file = folder.resolve("owner");
    if (!Files.exists(file)) {
      Path draft = folder.resolve("owner.draft");
      Files.write(draft, List.of(FORMAT, owner), CREATE, TRUNCATE_EXISTING, WRITE, SYNC);
      Files.move(draft, file, ATOMIC_MOVE);
      Folders.force(folder);
    }
    List<String> lines = Files.readAllLines(file);
    if (lines.size() != 2 || !lines.getFirst().equals(FORMAT)) {
      throw new StartRefused(folder + " is in a format that this version cannot read.");
    }
    if (!lines.getLast().equals(owner)) {
      throw new StartRefused(folder + " belongs to " + lines.getLast() + ", not " + owner + ".");
    }
  }

  Disk disk(Binding binding, String name, Consumer<Object> synced) {
    DiskStore store = stores.get(binding.storage());
    if (store == null) {
      throw new IllegalStateException(binding.main() + " is bound without storage");
    }
    return store.disk(binding.main().name() + "/" + name, synced);
  }

  void awaitSync(Storage storage) {
    stores.get(storage).awaitSync();
  }

  boolean isCongested() {
    DiskStore log = stores.get(Storage.SHARED_LOG);
    return log != null && log.isCongested();
  }

  @Override
  public void close() {
    stores.values().forEach(DiskStore::close);
    try {
      if (lock != null) {
        lock.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
