package dev.piecewise.store.identity;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.piecewise.store.identity.quorum.Epoch;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a start that the process which last ran a data folder's node is dead, so that it need not
 * wait for that one's lease to run out, and which block of the log that process had last synced.
 * The file is in memory, so no snapshot of a disk has it, and each process keeps it locked. Without
 * it a start takes longer, and its replicas are suspects.
 *
 * <pre>
 * the last sync's stamp(8), the id of the epoch that made it(8), epoch(24), header
 * </pre>
 */
public final class RunFile implements AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(RunFile.class);

  private static final Path FOLDER = Path.of("/dev/shm");
  private static final Path BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");
  private static final int STAMP_AT = 0;
  private static final int STAMPED_BY_AT = Long.BYTES;
  private static final int EPOCH_AT = 2 * Long.BYTES;
  private static final int HEADER_AT = EPOCH_AT + 3 * Long.BYTES;

  private final FileChannel file;

  /** Mapped, since a write could fail, and would leave a stamp that an old disk has too. */
  private final ByteBuffer content;

  private final Epoch ended;
  private final OptionalLong lastSync;

  /**
   * @param header the boot, the founding and the node. Under any other, the rest means nothing
   */
  private RunFile(FileChannel file, byte[] header) throws IOException {
    this.file = file;
    var found = ByteBuffer.allocate(HEADER_AT + header.length);
    file.read(found, 0);
    if (found.hasRemaining()
        || !found.slice(HEADER_AT, header.length).equals(ByteBuffer.wrap(header))) {
      found = ByteBuffer.allocate(found.capacity()).put(HEADER_AT, header);
    }
    found.position(EPOCH_AT);
    ended = new Epoch(found.getLong(), found.getLong(), found.getLong());
    lastSync =
        !ended.equals(Epoch.NONE) && found.getLong(STAMPED_BY_AT) == ended.id()
            ? OptionalLong.of(found.getLong(STAMP_AT))
            : OptionalLong.empty();
    // This process's syncs prove nothing about that epoch.
    found.putLong(STAMPED_BY_AT, ~ended.id()).rewind();
    if (file.write(found, 0) != found.capacity()) {
      throw new IOException("it is full");
    }
    content = file.map(FileChannel.MapMode.READ_WRITE, 0, HEADER_AT);
  }

  public static Path pathFor(Path data) {
    String folder = data.toAbsolutePath().normalize().toString();
    return FOLDER.resolve("piecewise-" + UUID.nameUUIDFromBytes(folder.getBytes(UTF_8)) + ".run");
  }

  /** Empty if another process has it, or the machine has no place for it. */
  public static Optional<RunFile> lock(Path data, String founding, int node) {
    Path path = pathFor(data);
    try {
      String header = Files.readString(BOOT_ID).strip() + " " + founding + " " + node + "\n";
      if (!Files.getFileStore(FOLDER).type().equals("tmpfs")) {
        throw new IOException(FOLDER + " is no tmpfs");
      }
      return Optional.of(openLocked(path, header.getBytes(UTF_8)));
    } catch (IOException | OverlappingFileLockException trouble) {
      log.info(
          "Cannot use {}, so a start after a crash waits for the lease: {}",
          path,
          trouble.toString());
      return Optional.empty();
    }
  }

  private static RunFile openLocked(Path path, byte[] header) throws IOException {
    var ownerOnly =
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));
    var file = FileChannel.open(path, Set.of(CREATE, READ, WRITE, NOFOLLOW_LINKS), ownerOnly);
    try {
      // Anyone may make a file there.
      if (!Files.getOwner(path, NOFOLLOW_LINKS).equals(Files.getOwner(Path.of("/proc/self/fd")))) {
        throw new IOException("it is another user's");
      } else if (file.tryLock() == null) {
        throw new IOException("another process has locked it");
      }
      return new RunFile(file, header);
    } catch (IOException | OverlappingFileLockException trouble) {
      file.close();
      throw trouble;
    }
  }

  /** The last epoch of the process before, or {@link Epoch#NONE}. */
  public Epoch ended() {
    return ended;
  }

  /** The stamp of the last block that the process of that epoch is known to have synced. */
  public OptionalLong lastSync() {
    return lastSync;
  }

  /** Must come before anything that relies on the sync leaves the node. */
  public void noteSync(long stamp) {
    content.putLong(STAMP_AT, stamp);
  }

  /** Comes after the sync of the epoch. One write, so that a kill leaves no half of it. */
  public void note(Epoch epoch) {
    var fields = ByteBuffer.allocate(HEADER_AT - STAMPED_BY_AT).putLong(epoch.id());
    fields.putLong(epoch.era()).putLong(epoch.number()).putLong(epoch.id());
    try {
      file.write(fields.flip(), STAMPED_BY_AT);
    } catch (IOException _) {
      // The file still names an earlier epoch, which has ended too, and is not the disk's last.
    }
  }

  /** Comes once nothing more can leave the node. */
  @Override
  public void close() {
    try {
      file.close();
    } catch (IOException _) {
      // The lock ends with the process.
    }
  }
}
