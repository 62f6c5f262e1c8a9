package dev.piecewise.store.backup;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.piecewise.runtime.disk.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Set;

/**
 * Holds the folder of a backup that is being taken. If that is not finished, closing empties it.
 */
public final class BackupWriter implements Closeable {
  /** The scratch folder. It also shows that what lies beside it was left by an earlier try. */
  static final String UNFINISHED = "unfinished-backup";

  private static final String DRAFT = BackupFolder.MANIFEST + ".draft";
  private static final Set<String> LEFTOVERS = Set.of(UNFINISHED, BackupFolder.DATA, DRAFT);

  private final Path folder;
  private final Path scratch;
  private final FileChannel lock;

  private BackupWriter(Path folder, FileChannel lock) {
    this.folder = folder;
    this.lock = lock;
    scratch = folder.resolve(UNFINISHED).resolve("spool");
  }

  /** Takes a folder that is new or empty, or has only what a killed backup left. */
  public static BackupWriter occupy(Path folder) throws IOException {
    if (Files.exists(folder) && !Files.isDirectory(folder)) {
      throw new IOException(folder + " is not a folder");
    }
    DurableFiles.occupy(folder);
    requireUnused(folder);
    DurableFiles.create(folder.resolve(UNFINISHED));
    var lock = FileChannel.open(folder.resolve(UNFINISHED).resolve("lock"), CREATE, WRITE);
    try {
      if (!DurableFiles.tryLock(lock)) {
        throw new IOException("another backup is writing to " + folder);
      }
      requireUnused(folder);
      return new BackupWriter(folder, lock);
    } catch (IOException failure) {
      lock.close();
      throw failure;
    }
  }

  /** Begins a try, and erases all of the one before. Each of the slots begins a data file. */
  public BackupSpool newSpool(Collection<Integer> firstSlots) throws IOException {
    Path data = folder.resolve(BackupFolder.DATA);
    for (Path it : List.of(scratch, data)) {
      DurableFiles.erase(it);
      DurableFiles.create(it);
    }
    return new BackupSpool(scratch, data, firstSlots);
  }

  public BackupFolder finish(BackupManifest manifest) throws IOException {
    DurableFiles.erase(scratch);
    DurableFiles.force(folder.resolve(BackupFolder.DATA));
    return BackupFolder.finish(folder, manifest);
  }

  @Override
  public void close() throws IOException {
    try (lock) {
      if (Files.notExists(folder.resolve(BackupFolder.MANIFEST))) {
        DurableFiles.erase(folder.resolve(BackupFolder.DATA));
        DurableFiles.erase(folder.resolve(DRAFT));
      }
      DurableFiles.erase(scratch);
    }
    // On NFS, a folder cannot be deleted while a file in it is open.
    DurableFiles.erase(folder.resolve(UNFINISHED));
  }

  private static void requireUnused(Path folder) throws IOException {
    List<String> names;
    try (var entries = Files.list(folder)) {
      names =
          entries
              .map(it -> it.getFileName().toString())
              .filter(it -> !it.equals("lost+found"))
              .toList();
    }
    if (names.contains(BackupFolder.MANIFEST)) {
      throw new IOException(folder + " holds a backup already, which is never overwritten");
    } else if (!names.isEmpty() && !(names.contains(UNFINISHED) && LEFTOVERS.containsAll(names))) {
      throw new IOException(folder + " is not empty");
    }
  }
}
