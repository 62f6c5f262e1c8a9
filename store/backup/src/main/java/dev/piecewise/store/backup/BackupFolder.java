package dev.piecewise.store.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piecewise.machine.Bytes;
import dev.piecewise.runtime.codec.Json;
import dev.piecewise.runtime.disk.DurableFiles;
import dev.piecewise.store.backup.BackupManifest.DataFile;
import dev.piecewise.store.contracts.backup.Backup;
import dev.piecewise.store.contracts.ops.Sha256;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.io.StreamCorruptedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.util.HexFormat;
import java.util.function.BiConsumer;

/**
 * A finished backup: {@code backup.json}, which is written last, and the files in {@code data}.
 * Every {@link IOException} from here says in one clause what is wrong.
 */
public record BackupFolder(Path path, BackupManifest manifest) {
  static final String MANIFEST = "backup.json";
  static final String DATA = "data";
  static final int BUFFER_BYTES = 64 << 10;

  /**
   * Only a backup that has streams or expiries says so, and releases without them read any other.
   */
  private static final int FULL_FORMAT = 2;

  private static final int FORMAT = 1;

  private record Version(int format) {}

  private record ManifestFile(int format, BackupManifest backup, String sha256) {}

  /** Checks the manifest, and that each file is there with its length. */
  public static BackupFolder open(Path path) throws IOException {
    Path file = path.resolve(MANIFEST);
    if (Files.notExists(file)) {
      throw new IOException(
          Files.exists(path.resolve(DATA)) || Files.exists(path.resolve(BackupWriter.UNFINISHED))
              ? "the backup in " + path + " is incomplete: it has no " + MANIFEST
              : "there is no backup in " + path);
    }
    var folder = new BackupFolder(path, readManifest(file));
    for (DataFile data : folder.manifest.files()) {
      Path dataPath = folder.pathOf(data);
      if (Files.notExists(dataPath)) {
        throw new IOException("the backup is incomplete: " + dataPath + " is missing");
      } else if (Files.size(dataPath) != data.bytes()) {
        throw damaged(dataPath, "has " + Files.size(dataPath) + " bytes, not " + data.bytes());
      }
    }
    return folder;
  }

  /** The data files must be durable already. */
  static BackupFolder finish(Path path, BackupManifest manifest) throws IOException {
    String text =
        Json.write(new ManifestFile(formatOf(manifest), manifest, checksumOf(manifest))) + "\n";
    DurableFiles.replace(path.resolve(MANIFEST), text.getBytes(UTF_8));
    return new BackupFolder(path, manifest);
  }

  /** In hexadecimal. It covers every file's checksum. */
  public String checksum() {
    return checksumOf(manifest);
  }

  /** Compares every file with its checksum. */
  public void verify() throws IOException {
    for (DataFile file : manifest.files()) {
      try (var bytes = open(file)) {
        bytes.transferTo(OutputStream.nullOutputStream());
        requireChecksum(file, bytes);
      }
    }
  }

  /** Gives each row of a file. They may be believed only once this has returned. */
  public void read(DataFile file, BiConsumer<Bytes, Backup.Content> rows) throws IOException {
    try (var bytes = open(file)) {
      var in = new DataInputStream(new BufferedInputStream(bytes, BUFFER_BYTES));
      for (long row = 0; row < file.rows() + file.entries(); row++) {
        RowFormat.read(in, file.section(), rows);
      }
      requireChecksum(file, bytes);
    } catch (EOFException | StreamCorruptedException _) {
      throw damaged(pathOf(file), "has a row that cannot be read");
    }
  }

  private static BackupManifest readManifest(Path file) throws IOException {
    String text = new String(Files.readAllBytes(file), UTF_8).replaceFirst("^\uFEFF", "");
    try {
      int format = Json.readReply(text, Version.class).format();
      if (format > FULL_FORMAT) {
        throw new IOException(
            "%s is damaged, or its format %d needs a later release".formatted(file, format));
      }
      ManifestFile stored = Json.read(text, ManifestFile.class);
      if (stored.backup() == null
          || !checksumOf(stored.backup()).equals(stored.sha256())
          || format != formatOf(stored.backup())) {
        throw damaged(file, "does not match its checksum");
      }
      return stored.backup();
    } catch (IllegalArgumentException _) {
      throw damaged(file, "cannot be parsed");
    }
  }

  private static int formatOf(BackupManifest manifest) {
    return manifest.files().stream().anyMatch(it -> it.streams() > 0 || it.expiring() > 0)
        ? FULL_FORMAT
        : FORMAT;
  }

  private DigestInputStream open(DataFile file) throws IOException {
    return new DigestInputStream(Files.newInputStream(pathOf(file)), Sha256.newDigest());
  }

  private void requireChecksum(DataFile file, DigestInputStream read) throws IOException {
    if (!HexFormat.of().formatHex(read.getMessageDigest().digest()).equals(file.sha256())) {
      throw damaged(pathOf(file), "does not match its checksum");
    }
  }

  private Path pathOf(DataFile file) {
    return path.resolve(DATA).resolve(DataFile.nameOf(file.section(), file.firstSlot()));
  }

  /** White space is left out, so that the layout of the JSON may change. */
  private static String checksumOf(BackupManifest manifest) {
    byte[] text = Json.write(manifest).replaceAll("\\s", "").getBytes(UTF_8);
    return HexFormat.of().formatHex(Sha256.newDigest().digest(text));
  }

  private static IOException damaged(Path file, String how) {
    return new IOException("the backup is damaged: " + file + " " + how);
  }
}
