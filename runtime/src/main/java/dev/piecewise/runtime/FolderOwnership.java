package dev.piecewise.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.piecewise.runtime.disk.DurableFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/**
 * Whose a folder is. No peer can say, and a wrong guess would serve or erase a stranger's rows. So
 * the claim has a checksum, and is written twice in each of two files, and any one restores all.
 */
public record FolderOwnership(Path folder, String owner) {
  private static final List<String> FILES = List.of("owner", "owner.copy");
  private static final String FORMAT_NAME = "format 7";
  private static final String FORMAT = FORMAT_NAME + ", ";

  /** A further claim, at which a release that knows no cluster version refuses the folder. */
  private static final String CLOSED = "format 8, closed to earlier releases";

  private static final Pattern SEALED = Pattern.compile("\\[(\\p{XDigit}{8})] ([^\n]*?) \\[\\1]");
  private static final int MOST_BYTES = 8 << 10;

  static String ownerOf(int node, String cluster) {
    return "node " + node + " of cluster " + cluster;
  }

  /** Empty unless the folder is in this version's format, and says that it is this node's. */
  public static Optional<String> clusterOf(Path folder, int node) throws IOException {
    if (!Files.isDirectory(folder)) {
      return Optional.empty();
    }
    String prefix = FORMAT + ownerOf(node, "");
    List<String> claims = new FolderOwnership(folder, "").claims();
    return claims.size() == 1 && claims.getFirst().startsWith(prefix)
        ? Optional.of(claims.getFirst().substring(prefix.length()))
        : Optional.empty();
  }

  /**
   * Gives a closed folder's cluster a new identity. The copy is deleted first, so that the two
   * files never disagree, whenever the process dies.
   *
   * @throws StartRefused if the folder does not have the old identity
   */
  public static void transfer(Path folder, int node, String from, String to) throws IOException {
    new FolderOwnership(folder, ownerOf(node, from)).claim(false);
    Files.delete(folder.resolve(FILES.getLast()));
    DurableFiles.force(folder);
    new FolderOwnership(folder, ownerOf(node, to)).mend();
  }

  private List<String> claims() throws IOException {

    var claims = new ArrayList<String>();
    for (String name : FILES) {
      claims.addAll(claimsIn(read(name)));
    }
    return claims.stream().filter(claim -> !claim.equals(CLOSED)).distinct().toList();
  }

  /**
   * Claims a new folder, or mends the claim on one that is this owner's.
   *
   * @param isNew whether the folder holds nothing that could be someone else's
   * @throws StartRefused if it is or may be another's
   */
  void claim(boolean isNew) throws IOException {
    List<String> claims = claims();
    if (claims.isEmpty() && !isNew) {
      throw new StartRefused(
          folder
              + " holds data but no readable file named owner: restore that file, or move the"
              + " data away to have this node copy its shards from the others.");
    }
    for (String claim : claims) {
      if (!claim.startsWith(FORMAT)) {
        throw new StartRefused(
            "%s is in %s, and this version reads only %s."
                .formatted(folder, claim.split(",", 2)[0], FORMAT_NAME));
      }
      String other = claim.substring(FORMAT.length());
      if (!other.equals(owner)) {
        String hint =
            (other + owner).contains("\uFFFD")
                ? " One of these names was not text in its locale: set LC_ALL as it was at the"
                    + " founding."
                : "";
        throw new StartRefused(folder + " belongs to " + other + ", not " + owner + "." + hint);
      }
    }
    mend();
  }

  /** Writes the claim wherever it is not whole. */
  void mend() throws IOException {

    String text = (seal(CLOSED) + "\n" + seal(FORMAT + owner) + "\n").repeat(2);
    for (String name : FILES) {
      if (!read(name).equals(text)) {
        Path draft = folder.resolve("owner.draft");
        Files.writeString(draft, text, CREATE, TRUNCATE_EXISTING, WRITE, SYNC);
        Files.move(draft, folder.resolve(name), ATOMIC_MOVE);
        DurableFiles.force(folder);
      }
    }
  }

  private static List<String> claimsIn(String text) {
    return SEALED
        .matcher(text)
        .results()
        .filter(found -> found.group().equals(seal(found.group(2))))
        .map(found -> found.group(2))
        .toList();
  }

  /** The checksum goes at both ends, so that no claim depends on the byte that follows it. */
  private static String seal(String claim) {
    var checksum = new CRC32C();
    checksum.update(claim.getBytes(UTF_8));
    return "[%1$08x] %2$s [%1$08x]".formatted(checksum.getValue(), claim);
  }

  private String read(String name) throws IOException {
    try (InputStream bytes = Files.newInputStream(folder.resolve(name))) {
      return new String(bytes.readNBytes(MOST_BYTES), UTF_8);
    } catch (NoSuchFileException _) {
      return "";
    }
  }
}
