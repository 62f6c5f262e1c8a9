package dev.piecewise.store.admin;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.piecewise.runtime.net.ClusterSecret;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Optional;

/** The file whose bytes are a cluster's secret. */
public record SecretFile(Path path) {
  public static final String VARIABLE = "PIECEWISE_SECRET_FILE";

  /** A device that is named by mistake may never end. */
  private static final int MAX_BYTES = 1 << 20;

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
    try (var in = Files.newInputStream(path)) {
      byte[] bytes = in.readNBytes(MAX_BYTES + 1);
      if (bytes.length == 0 || bytes.length > MAX_BYTES) {
        throw new Exit(Exit.BAD_INPUT, "the secret in " + path + " is empty, or over 1 MiB.");
      }
      return new ClusterSecret(bytes);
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
