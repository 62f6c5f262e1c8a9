package dev.piecewise.audit.faults;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** Edits a node's files. It knows their names, and nothing of their formats. */
public final class FileCorruptor {
  private static final int SECTOR_BYTES = 512;

  private FileCorruptor() {}

  /**
   * The log file that a node is writing, as it was at some moment. Log files are reused, so their
   * ends mean nothing: the log's tail is whatever has changed since.
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Glimpse(Path file, byte[] bytes) {
    static Glimpse ofLog(Path data) throws IOException {
      Path newest = newestIn(data.resolve("log"));
      return new Glimpse(newest, read(newest));
    }

    private static Path newestIn(Path log) throws IOException {
      List<Path> files = list(log, ".*\\.log");
      IneffectiveFault.unlessAny(files.size(), "log files");
      return files.getLast();
    }

    /** Makes the writes since then stop short, at a sector's boundary or in mid-sector. */
    String tear(FaultRandom faultRandom) throws IOException {
      Path newest = newestIn(file.getParent());
      if (!newest.equals(file)) {
        return new Glimpse(newest, new byte[0]).tear(faultRandom);
      }
      byte[] now = read(file);
      int first = firstChange(now);
      int last = lastChange(now);
      int at = faultRandom.between(first, last + 1);
      at = faultRandom.oneIn(2) ? Math.max(first, at - at % SECTOR_BYTES) : at;
      try (var out = new RandomAccessFile(file.toFile(), "rw")) {
        out.seek(at);
        out.write(bytes, Math.min(at, bytes.length), Math.max(0, bytes.length - at));
        out.setLength(Math.max(at, bytes.length));
      }
      return "the last %,d bytes written to %s".formatted(last + 1 - at, file.getFileName());
    }

    /** Flips a bit among the writes since then. */
    String flip(FaultRandom faultRandom) throws IOException {
      byte[] now = read(file);
      int at = faultRandom.between(firstChange(now), lastChange(now) + 1);
      while (!changed(now, at)) {
        at--;
      }
      return FileCorruptor.flip(file, at, faultRandom);
    }

    private int firstChange(byte[] now) {
      int at = Math.max(0, Arrays.mismatch(bytes, now));
      while (at < now.length && !changed(now, at)) {
        at++;
      }
      IneffectiveFault.unlessAny(now.length - at, "writes to the log");
      return at;
    }

    private int lastChange(byte[] now) {
      int at = now.length - 1;
      while (!changed(now, at)) {
        at--;
      }
      return at;
    }

    private boolean changed(byte[] now, int at) {
      return now[at] != (at < bytes.length ? bytes[at] : 0);
    }
  }

  /** Flips a bit anywhere in one of a folder's files whose names match. */
  static String flipAny(Path folder, String names, FaultRandom faultRandom) throws IOException {
    List<Path> files = list(folder, names).stream().filter(f -> f.toFile().length() > 0).toList();
    IneffectiveFault.unlessAny(files.size(), "files like " + names);
    Path file = faultRandom.any(files);
    return flip(
        file, faultRandom.random().nextLong(Math.max(1, file.toFile().length())), faultRandom);
  }

  private static String flip(Path file, long at, FaultRandom faultRandom) throws IOException {
    IneffectiveFault.unlessAny(file.toFile().length(), "bytes left in " + file.getFileName());
    try (var bytes = new RandomAccessFile(file.toFile(), "rw")) {
      bytes.seek(at);
      int flipped = bytes.read() ^ (1 << faultRandom.between(0, Byte.SIZE));
      bytes.seek(at);
      bytes.write(flipped);
    }
    return "byte %,d of %s".formatted(at, file.getFileName());
  }

  static void replace(Path folder, Path with) throws IOException {
    erase(folder);
    try (var paths = Files.walk(with)) {
      for (Path path : paths.toList()) {
        Files.copy(path, folder.resolve(with.relativize(path)));
      }
    }
  }

  public static void erase(Path folder) throws IOException {
    if (Files.exists(folder)) {
      try (var paths = Files.walk(folder)) {
        for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(path);
        }
      }
    }
  }

  private static List<Path> list(Path folder, String names) throws IOException {
    try (var files = Files.list(folder)) {
      return files.filter(file -> file.getFileName().toString().matches(names)).sorted().toList();
    }
  }

  private static byte[] read(Path file) throws IOException {
    try {
      return Files.readAllBytes(file);
    } catch (NoSuchFileException _) {
      throw new IneffectiveFault(file.getFileName() + " was no longer needed");
    }
  }
}
