package dev.piecewise.store.admin;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.piecewise.runtime.net.ClusterSecret;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Optional;
import java.util.stream.IntStream;

/** The file whose bytes are a cluster's secret. */
public record SecretFile(Path path) {
  public static final String VARIABLE = "PIECEWISE_SECRET_FILE";

  /** A device that is named by mistake may never end. */
  private static final int MAX_BYTES = 1 << 20;

  private static final int LEAST_BYTES = 12;
  private static final int LEAST_DIFFERENT_BYTES = 5;

  /** What an editor or a shell adds. An HMAC also pads its key with zeros. */
  private static final String PADDING = " \t\r\n\0";

  /** A clause for the messages about a secret that differs. */
  static final String EVERY_BYTE_COUNTS =
      "Every byte of the file counts, even a line end or a byte order mark";

  public SecretFile {
    path = path.toAbsolutePath();
  }

  static Optional<SecretFile> inEnvironment() {
    return Optional.ofNullable(System.getenv(VARIABLE))
        .filter(name -> !name.isEmpty())
        .map(name -> new SecretFile(Path.of(name)));
  }

  /** Ends the verb unless the file holds a secret. */
  public ClusterSecret read() {
    return new ClusterSecret(bytes());
  }

  /** The same for a node or a witness, which takes none that anybody could guess. */
  ClusterSecret readToServe() {
    byte[] bytes = bytes();
    int[] own =
        IntStream.range(0, bytes.length)
            .map(at -> Byte.toUnsignedInt(bytes[at]))
            .filter(it -> PADDING.indexOf(it) < 0)
            .toArray();
    if (own.length < LEAST_BYTES || IntStream.of(own).distinct().count() < LEAST_DIFFERENT_BYTES) {
      throw new Exit(
          Exit.BAD_INPUT,
          ("the secret in %s can be guessed: besides white space it needs %d bytes, and %d"
               + " different ones. Make one with (umask 077; head -c 32 /dev/urandom > FILE), and"
               + " start every node and witness with that.")
              .formatted(path, LEAST_BYTES, LEAST_DIFFERENT_BYTES));
    }
    return new ClusterSecret(bytes);
  }

  private byte[] bytes() {
    try (var in = Files.newInputStream(path)) {
      byte[] bytes = in.readNBytes(MAX_BYTES + 1);
      if (bytes.length == 0 || bytes.length > MAX_BYTES) {
        throw new Exit(Exit.BAD_INPUT, "the secret in " + path + " is empty, or over 1 MiB.");
      }
      return bytes;
    } catch (IOException _) {
      throw new Exit(
          Exit.BAD_INPUT, "cannot read the cluster's secret from " + path + ": see --secret-file.");
    }
  }

  /** Fills the file with a new secret. */
  void draw() throws IOException {
    Folders.write(path, HexFormat.of().formatHex(ClusterSecret.randomBytes()).getBytes(US_ASCII));
  }
}
