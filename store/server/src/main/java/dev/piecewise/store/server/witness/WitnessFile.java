package dev.piecewise.store.server.witness;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.piecewise.machine.Bytes;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/**
 * One file of a witness. Its bytes are a version, the kind, the payload, and a CRC-32C of the
 * file's name and all of those. So a file is believed only whole, and under the name that it was
 * given.
 */
public record WitnessFile(Name name, Kind kind, Bytes payload) {
  private static final byte VERSION = 1;
  private static final int HEADER_BYTES = 2;

  /** The order of the constants is stored. */
  public enum Kind {
    /** The cluster has recorded nothing yet, here or anywhere else, so no disk can be behind. */
    FOUNDING,
    /** An operator has named this folder, and the directory has yet to write to it. */
    RESERVED,
    /** A copy of the directory's record. */
    RECORD
  }

  /**
   * Whose a file is, and how recent.
   *
   * @param founding the id of the cluster's founding
   * @param generation the number of the cluster's generation
   * @param index a position in the directory's log
   */
  public record Name(String founding, long generation, long index) {
    static final Comparator<Name> OLDEST_FIRST =
        Comparator.comparingLong(Name::generation).thenComparingLong(Name::index);

    private static final Pattern FORM =
        Pattern.compile("([0-9a-f]{16})-([0-8][0-9]{18})-([0-8][0-9]{18})\\.witness");

    static Optional<Name> parse(String text) {
      Matcher parts = FORM.matcher(text);
      return parts.matches()
          ? Optional.of(
              new Name(
                  parts.group(1), Long.parseLong(parts.group(2)), Long.parseLong(parts.group(3))))
          : Optional.empty();
    }

    boolean isBefore(Name other) {
      return OLDEST_FIRST.compare(this, other) < 0;
    }

    @Override
    public String toString() {
      return String.format(Locale.ROOT, "%s-%019d-%019d.witness", founding, generation, index);
    }
  }

  public byte[] encode() {
    byte[] body = payload.unwrap();
    var bytes = ByteBuffer.allocate(HEADER_BYTES + body.length + Integer.BYTES);
    bytes.put(VERSION).put((byte) kind.ordinal()).put(body);
    return bytes.putInt(checksum(name, bytes.array(), bytes.position())).array();
  }

  /** Empty if the file is torn, damaged, renamed, or of a later version. */
  public static Optional<WitnessFile> decode(Name name, byte[] bytes) {
    int end = bytes.length - Integer.BYTES;
    if (end < HEADER_BYTES
        || ByteBuffer.wrap(bytes).getInt(end) != checksum(name, bytes, end)
        || bytes[0] != VERSION
        || Byte.toUnsignedInt(bytes[1]) >= Kind.values().length) {
      return Optional.empty();
    }
    Bytes payload = Bytes.wrap(Arrays.copyOfRange(bytes, HEADER_BYTES, end));
    return Optional.of(new WitnessFile(name, Kind.values()[bytes[1]], payload));
  }

  private static int checksum(Name name, byte[] bytes, int length) {
    var checksum = new CRC32C();
    checksum.update(name.toString().getBytes(US_ASCII));
    checksum.update(bytes, 0, length);
    return (int) checksum.getValue();
  }
}
