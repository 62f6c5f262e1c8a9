package dev.piecewise.store.server.witness;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.piecewise.machine.Bytes;
import dev.piecewise.runtime.disk.DurableFiles;
import dev.piecewise.store.contracts.placement.DiskMark;
import dev.piecewise.store.server.witness.WitnessFile.Kind;
import dev.piecewise.store.server.witness.WitnessFile.Name;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * One cluster's view of its witness: a folder outside every node's disk, in which the latest file
 * counts. Any number of processes may use it at once, with no lock. Every method blocks for as long
 * as the folder's file system does, and an {@link IOException} means that it is out of reach.
 *
 * <p>Only a claim puts a cluster's first file there. So an empty mount point, or a folder that has
 * been erased, is never taken for a witness that has nothing against a disk.
 *
 * @param founding the id of the cluster's founding
 */
public record WitnessFolder(Path path, String founding) {
  /** The payload of a reservation with which a generation follows another in the same folder. */
  static final Bytes BY_A_RECOVERY = Bytes.of("recovery");

  private static final String DRAFT = ".draft";
  private static final String GENERATION_DRAFT = ".generation" + DRAFT;
  private static final int MOST_LISTINGS = 8;
  private static final long MOST_BYTES = 256 << 20;

  /** A record has the hash of every password. */
  private static final FileAttribute<?> OWNER_ONLY =
      PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));

  /**
   * Makes the folder if need be, and shows that a new cluster could claim it. All founders may do
   * so at the same time.
   */
  public static void prepare(Path path) throws IOException {
    DurableFiles.occupy(path);
    requireNone(path, namesIn(path));
    Path probe = path.resolve("probe." + UUID.randomUUID());
    Files.write(probe, new byte[1], CREATE_NEW, WRITE, SYNC);
    Files.delete(probe);
  }

  /**
   * Claims the folder for a cluster that has never had a witness.
   *
   * @param founder tells an earlier claim of the same founder, which a crash cut short and which is
   *     replaced, from that of another cluster
   */
  public void claimForFounding(String founder) throws IOException {
    for (Name name : namesIn(path)) {
      var abandoned = new WitnessFile(name, Kind.FOUNDING, Bytes.of(founder));
      if (name.index() == 0 && read(name).equals(abandoned)) {
        Files.delete(fileOf(name));
      }
    }
    claim(new WitnessFile(firstOf(0), Kind.FOUNDING, Bytes.of(founder)));
  }

  /** Claims the folder as the next witness of a cluster that exists. It may be repeated. */
  public void reserve(long generation) throws IOException {
    DurableFiles.occupy(path);
    Name first = firstOf(generation);
    if (!namesIn(path).equals(List.of(first)) || read(first).kind() != Kind.RESERVED) {
      claim(new WitnessFile(first, Kind.RESERVED, Bytes.EMPTY));
    }
  }

  /** Makes a generation take effect in a folder that is nobody's. False if it is this cluster's. */
  public boolean claimForRecovery(long generation) throws IOException {
    if (isClaimed()) {
      return false;
    }
    DurableFiles.occupy(path);
    claim(reservationByARecovery(generation));
    return hasTakenEffect(generation);
  }

  /**
   * Makes a generation take effect, if the witness is still of the one that was seen. All that
   * earlier ones have recorded is void from then on.
   *
   * <p>Of two such calls at once, at most one renames its draft. The one whose draft came later
   * either deletes the other's, or sees that it has been renamed.
   */
  public boolean beginAfter(long seen, long generation) throws IOException {
    WitnessFile file = reservationByARecovery(generation);
    Path draft = path.resolve(UUID.randomUUID() + GENERATION_DRAFT);
    try {
      writeDraft(draft, file);
      for (String other : filesIn(path)) {
        if (other.endsWith(GENERATION_DRAFT) && !draft.endsWith(other)) {
          Files.deleteIfExists(path.resolve(other));
        }
      }
      if (latestName().generation() != seen || generation <= seen) {
        return false;
      }
      Files.move(draft, fileOf(file.name()), ATOMIC_MOVE);
    } catch (NoSuchFileException _) {
      return false;
    } finally {
      Files.deleteIfExists(draft);
    }
    return hasTakenEffect(generation);
  }

  private WitnessFile reservationByARecovery(long generation) {
    return new WitnessFile(firstOf(generation), Kind.RESERVED, BY_A_RECOVERY);
  }

  /** Syncs the latest generation's file, and deletes all that it voids. */
  private boolean hasTakenEffect(long generation) throws IOException {
    Name latest = latestName();
    prune(latest);
    new WitnessStarts(this, latest.generation()).deleteEarlier();
    return latest.generation() == generation;
  }

  /** Records a mark for a generation that is about to move to this folder. */
  public void carryFromElsewhere(DiskMark mark, long next) throws IOException {
    DurableFiles.occupy(path);
    new WitnessStarts(this, next).add(mark);
  }

  /** Records a survivor's mark for the next generation. False if this is not the present one's. */
  public boolean carry(DiskMark mark, long present, long next) throws IOException {
    if (latestName().generation() != present) {
      return false;
    }
    new WitnessStarts(this, next).add(mark);
    return true;
  }

  /** Of two claims at once, at least one sees the other's file, and withdraws. */
  private void claim(WitnessFile first) throws IOException {
    requireNone(path, namesIn(path));
    put(first);
    List<Name> others = namesIn(path).stream().filter(name -> !name.equals(first.name())).toList();
    if (!others.isEmpty()) {
      Files.deleteIfExists(fileOf(first.name()));
      requireNone(path, others);
    }
  }

  /** Whether the folder exists, and has been claimed for this cluster. */
  public boolean isClaimed() throws IOException {
    return Files.isDirectory(path)
        && namesIn(path).stream().anyMatch(name -> name.founding().equals(founding));
  }

  /** The name of the latest file, which costs only a listing. */
  public Name latestName() throws IOException {
    return ownNames().getLast();
  }

  /** The marks that the nodes of a generation have put here themselves, which costs a listing. */
  public List<DiskMark> starts(long generation) throws IOException {
    return new WitnessStarts(this, generation).list();
  }

  /** The latest file. If that is damaged, no earlier one stands in for it. */
  public WitnessFile latest() throws IOException {
    for (int listing = 1; ; listing++) {
      try {
        return read(latestName());
      } catch (NoSuchFileException pruned) {
        if (listing == MOST_LISTINGS) {
          throw pruned;
        }
      }
    }
  }

  /**
   * Adds a record durably, and prunes the files before it.
   *
   * @return empty if this record is now the latest, and otherwise the file that is, which may be
   *     another record with the same name
   */
  public Optional<WitnessFile> write(long generation, long index, Bytes record) throws IOException {
    var name = new Name(founding, generation, index);
    var file = new WitnessFile(name, Kind.RECORD, record);
    Name before = latestName();
    if (name.equals(before)) {
      Optional<WitnessFile> rival = decode(name).filter(it -> it.kind() == Kind.RECORD);
      if (rival.isPresent() && !rival.get().equals(file)) {
        return rival;
      }
    }
    if (!name.isBefore(before)) {
      deleteDraftsOf(name);
      put(file);
    }
    // A writer that was deposed meanwhile prunes its own file here.
    List<Name> names = ownNames();
    prune(names.getLast());
    return names.getLast().equals(name) ? Optional.empty() : Optional.of(latest());
  }

  /** A write that has timed out in its rename must not replace the one that repeats it. */
  private void deleteDraftsOf(Name name) throws IOException {
    for (String file : filesIn(path)) {
      if (file.startsWith(name + ".") && file.endsWith(DRAFT)) {
        Files.deleteIfExists(path.resolve(file));
      }
    }
  }

  private static void writeDraft(Path draft, WitnessFile file) throws IOException {
    Files.write(Files.createFile(draft, OWNER_ONLY), file.encode(), WRITE, SYNC);
  }

  private void put(WitnessFile file) throws IOException {
    Path draft = path.resolve(file.name() + "." + UUID.randomUUID() + DRAFT);
    try {
      writeDraft(draft, file);
      if (WitnessQueue.hasTimedOut()) {
        throw new IOException(path + " has answered too late");
      }
      Files.move(draft, fileOf(file.name()), ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(draft);
    }
    DurableFiles.force(path);
  }

  /**
   * Deletes earlier files and drafts. None is kept, so that the loss of the latest leaves no older
   * one to be believed. Another writer may not have synced its file's name yet.
   */
  private void prune(Name latest) throws IOException {
    DurableFiles.force(path);
    for (String file : filesIn(path)) {
      if (Name.parse(file.replaceFirst("\\.[0-9a-f-]{36}\\" + DRAFT + "$", ""))
          .filter(name -> name.founding().equals(founding) && name.isBefore(latest))
          .isPresent()) {
        Files.deleteIfExists(path.resolve(file));
      }
    }
  }

  private WitnessFile read(Name name) throws IOException {
    return decode(name).orElseThrow(() -> new IOException(fileOf(name) + " is damaged"));
  }

  private Optional<WitnessFile> decode(Name name) throws IOException {
    Path file = fileOf(name);
    return Files.size(file) > MOST_BYTES
        ? Optional.empty()
        : WitnessFile.decode(name, Files.readAllBytes(file));
  }

  /** Oldest first, and never empty. A listing may miss both a new file and the one it replaces. */
  private List<Name> ownNames() throws IOException {
    for (int listing = 1; ; listing++) {
      List<Name> all = namesIn(path);
      List<Name> own = all.stream().filter(name -> name.founding().equals(founding)).toList();
      if (!own.isEmpty()) {
        return own;
      } else if (listing == MOST_LISTINGS) {
        throw new IOException(
            path + (all.isEmpty() ? " holds no record" : " is the witness of another cluster"));
      }
    }
  }

  private Name firstOf(long generation) {
    return new Name(founding, generation, 0);
  }

  private Path fileOf(Name name) {
    return path.resolve(name.toString());
  }

  private static void requireNone(Path path, List<Name> names) throws IOException {
    if (!names.isEmpty()) {
      throw new WitnessTaken(path, names.getLast().founding());
    }
  }

  private static List<Name> namesIn(Path path) throws IOException {
    return filesIn(path).stream()
        .flatMap(file -> Name.parse(file).stream())
        .sorted(Name.OLDEST_FIRST)
        .toList();
  }

  static List<String> filesIn(Path path) throws IOException {
    try (Stream<Path> files = Files.list(path)) {
      return files.map(file -> file.getFileName().toString()).toList();
    } catch (UncheckedIOException failure) {
      throw failure.getCause();
    }
  }
}
