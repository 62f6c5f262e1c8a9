package dev.piecewise.store.identity.link;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import dev.piecewise.machine.Bytes;
import dev.piecewise.runtime.codec.Codec;
import dev.piecewise.runtime.disk.DurableFiles;
import dev.piecewise.store.contracts.placement.DiskMark;
import dev.piecewise.store.contracts.placement.WitnessRecord;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * The shared folder that was a cluster's witness up to release 0.2.0, for {@code witness import}.
 * The record with the last name counts. Each node's own later marks are empty files beside it.
 *
 * <p>To retire the folder is to note which witnesses take its place, and to move its files to a
 * subfolder in which no earlier release looks.
 */
public record LegacyWitnessFolder(Path path) {
  private static final String RETIRED = "retired";
  private static final String SUCCESSORS = "imported-into";

  /** The founding, the generation, and a position in the directory's log. */
  private static final Pattern RECORD =
      Pattern.compile("([0-9a-f]{16})-([0-8][0-9]{18})-[0-8][0-9]{18}\\.witness");

  /** The founding, the node, a mark's serial, start and count, the generation, and its disk. */
  private static final Pattern MARK =
      Pattern.compile("([0-9a-f]{16})-([0-9a-f]{8})" + "-([0-9a-f]{16})".repeat(5) + "\\.start");

  private static final byte VERSION = 1;
  private static final int HEADER_BYTES = 2;
  private static final long MOST_BYTES = 256 << 20;

  /** The order of the constants is stored. */
  public enum Kind {
    FOUNDING,
    RESERVED,
    RECORD
  }

  /** A record's file: a version, the kind, the payload, and a CRC-32C of its name and those. */
  public record RecordFile(Kind kind, Bytes payload) {
    /** Empty if the file is torn, damaged, or renamed. */
    public static Optional<RecordFile> decode(String name, byte[] bytes) {
      int end = bytes.length - Integer.BYTES;
      if (end < HEADER_BYTES
          || bytes[0] != VERSION
          || Byte.toUnsignedInt(bytes[1]) >= Kind.values().length) {
        return Optional.empty();
      }
      var checksum = new CRC32C();
      checksum.update(name.getBytes(US_ASCII));
      checksum.update(bytes, 0, end);
      Bytes payload = Bytes.wrap(Arrays.copyOfRange(bytes, HEADER_BYTES, end));
      return ByteBuffer.wrap(bytes).getInt(end) == (int) checksum.getValue()
          ? Optional.of(new RecordFile(Kind.values()[bytes[1]], payload))
          : Optional.empty();
    }
  }

  /**
   * What the folder knew.
   *
   * @param record empty if the directory had written none since the founding or a recovery
   * @param marks by node, those of the record and those beside it
   */
  public record Contents(
      String founding,
      long generation,
      Optional<WitnessRecord> record,
      Map<Integer, List<DiskMark>> marks) {}

  /** Retired or not. Throws with a clause for the operator unless it can vouch for a cluster. */
  public Contents read(Codec codec) throws IOException {
    List<Path> files = files();
    List<Path> records = files.stream().filter(it -> match(RECORD, it).matches()).toList();
    if (records.isEmpty()) {
      throw new IOException(path + " holds no record");
    }
    Path latest = records.getLast();
    Matcher name = match(RECORD, latest);
    if (!name.matches() || !records.getFirst().getFileName().toString().startsWith(name.group(1))) {
      throw new IOException(path + " holds the records of several clusters");
    }
    long generation = Long.parseLong(name.group(2));
    Optional<WitnessRecord> record = recordIn(latest, codec);
    var marks = new ArrayList<>(record.map(WitnessRecord::marks).orElse(List.of()));
    for (Path file : files) {
      Matcher mark = match(MARK, file);
      if (mark.matches() && mark.group(1).equals(name.group(1)) && hex(mark, 6) == generation) {
        marks.add(
            new DiskMark(
                (int) hex(mark, 2), hex(mark, 3), hex(mark, 4), hex(mark, 5), hex(mark, 7)));
      }
    }
    return new Contents(
        name.group(1),
        generation,
        record,
        marks.stream()
            .distinct()
            .collect(Collectors.groupingBy(DiskMark::node, TreeMap::new, Collectors.toList())));
  }

  /** If the latest file is damaged, no earlier one stands in for it. */
  private Optional<WitnessRecord> recordIn(Path latest, Codec codec) throws IOException {
    Optional<RecordFile> decoded =
        Files.size(latest) > MOST_BYTES
            ? Optional.empty()
            : RecordFile.decode(latest.getFileName().toString(), Files.readAllBytes(latest));
    RecordFile file = decoded.orElseThrow(() -> new IOException(latest + " is damaged"));
    if (file.kind() == Kind.RESERVED && !file.payload().equals(Bytes.of("recovery"))) {
      throw new IOException("the cluster had not begun to use " + path);
    }
    return Optional.of(file)
        .filter(it -> it.kind() == Kind.RECORD)
        .map(it -> (WitnessRecord) codec.decode(it.payload().unwrap()));
  }

  /** The records and marks, in order of name. Every write of a running cluster changes the list. */
  public List<Path> files() throws IOException {
    Path retired = path.resolve(RETIRED);
    return Stream.concat(
            filesIn(path).stream(),
            Files.isDirectory(retired) ? filesIn(retired).stream() : Stream.empty())
        .sorted(Comparator.comparing(Path::getFileName))
        .toList();
  }

  /** What {@link #retire} was given, if it has been called. */
  public Optional<String> successors() throws IOException {
    Path note = path.resolve(SUCCESSORS);
    return Files.exists(note) ? Optional.of(Files.readString(note).strip()) : Optional.empty();
  }

  /** It may be repeated, and finishes what a crash has cut short. */
  public void retire(String successors) throws IOException {
    DurableFiles.replace(path.resolve(SUCCESSORS), (successors + "\n").getBytes(UTF_8));
    Path retired = path.resolve(RETIRED);
    DurableFiles.create(retired);
    // Records go first and in order, so what a crash leaves here vouches for no older disk.
    for (Path file :
        filesIn(path).stream().sorted(Comparator.comparing(it -> !isRecord(it))).toList()) {
      Files.move(file, retired.resolve(file.getFileName()), ATOMIC_MOVE);
    }
    DurableFiles.force(retired);
    DurableFiles.force(path);
  }

  private static boolean isRecord(Path file) {
    return match(RECORD, file).matches();
  }

  private static List<Path> filesIn(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.filter(it -> isRecord(it) || match(MARK, it).matches()).sorted().toList();
    }
  }

  private static Matcher match(Pattern form, Path file) {
    return form.matcher(file.getFileName().toString());
  }

  private static long hex(Matcher name, int group) {
    return HexFormat.fromHexDigitsToLong(name.group(group));
  }
}
