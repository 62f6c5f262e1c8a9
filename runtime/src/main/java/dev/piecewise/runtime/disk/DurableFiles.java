package dev.piecewise.runtime.disk;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Comparator;
import java.util.Objects;
import java.util.Set;

/** A synced file survives a power cut only if the names that lead to it do. */
public final class DurableFiles {
  private static final int PROBE_BYTES = 4 << 20;

  /** A start needs a little more room than a probe. */
  private static final int START_BYTES = PROBE_BYTES + (1 << 20);

  private static final Set<PosixFilePermission> OWNER_ONLY =
      Set.copyOf(PosixFilePermissions.fromString("rwx------"));

  private DurableFiles() {}

  /** Creates a folder and any missing parents, durably, for their owner alone. */
  public static void create(Path folder) throws IOException {
    Path parent = folder.toAbsolutePath().getParent();
    if (!Files.isDirectory(folder)) {
      create(parent);
      Files.createDirectories(folder, PosixFilePermissions.asFileAttribute(OWNER_ONLY));
      force(parent);
    }
  }

  /**
   * The same, and an empty folder that someone else has made for the purpose is closed to others
   * too. One that holds anything may have other uses, and keeps its permissions.
   */
  public static void occupy(Path folder) throws IOException {
    create(folder);
    try (var entries = Files.list(folder)) {
      if (entries.allMatch(entry -> entry.endsWith("lost+found"))) {
        try {
          Files.setPosixFilePermissions(folder, OWNER_ONLY);
        } catch (FileSystemException _) {
          // It is another user's, as a mounted volume may be. The folders made in it are private.
        }
      }
    }
  }

  /** Gives a file new contents in one step. Only one writer may do so at a time. */
  public static void replace(Path file, byte[] contents) throws IOException {
    Path draft = file.resolveSibling(file.getFileName() + ".draft");
    Files.write(draft, contents, CREATE, TRUNCATE_EXISTING, WRITE, SYNC);
    Files.move(draft, file, ATOMIC_MOVE);
    force(file.toAbsolutePath().getParent());
  }

  /** Deletes a folder with all that is in it, if it exists. */
  public static void erase(Path folder) throws IOException {
    if (Files.exists(folder)) {
      try (var paths = Files.walk(folder)) {
        for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(path);
        }
      }
    }
  }

  /** The bytes in a folder's files. */
  public static long size(Path folder) throws IOException {
    try (var paths = Files.walk(folder)) {
      return paths.map(Path::toFile).filter(File::isFile).mapToLong(File::length).sum();
    }
  }

  /** Throws unless the folder's disk has some room, and syncs what is written there. */
  public static void probe(Path folder) throws IOException {
    probe(folder, PROBE_BYTES);
  }

  private static void probe(Path folder, int bytes) throws IOException {
    create(folder);
    Path file = folder.resolve("probe");
    try (FileChannel channel = FileChannel.open(file, CREATE, WRITE)) {
      for (var zeros = ByteBuffer.allocate(bytes); zeros.hasRemaining(); ) {
        channel.write(zeros);
      }
      channel.force(true);
    } finally {
      Files.deleteIfExists(file);
    }
  }

  /** Whether a folder exists, and its disk lacks the room to start in it. */
  public static boolean isFull(Path folder) {
    File it = folder.toFile();
    if (it.getTotalSpace() == 0 || it.getUsableSpace() >= START_BYTES) {
      return false;
    }
    // The superuser may have room that is not counted.
    try {
      probe(folder, START_BYTES);
      return false;
    } catch (IOException _) {
      return true;
    }
  }

  /** Says what went wrong with a file. Some exceptions say only which file it was. */
  public static String explain(Exception failure) {
    return switch (failure) {
      case AccessDeniedException e -> "there is no permission for " + e.getFile();
      case FileAlreadyExistsException e -> e.getFile() + " is not a folder";
      case NoSuchFileException e -> e.getFile() + " does not exist";
      case NotDirectoryException e -> e.getFile() + " is not a folder";
      default -> Objects.requireNonNullElse(failure.getMessage(), failure.toString());
    };
  }

  /** Locks a file until it is closed. False if any process holds it, this one included. */
  public static boolean tryLock(FileChannel file) throws IOException {
    try {
      return file.tryLock() != null;
    } catch (OverlappingFileLockException _) {
      return false;
    }
  }

  public static void force(Path folder) throws IOException {
    try (FileChannel channel = FileChannel.open(folder, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }
}
