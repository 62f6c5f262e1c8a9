package dev.piecewise.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piecewise.fuzz.Pieces;
import dev.piecewise.fuzz.Scratch;
import dev.piecewise.fuzz.Target;
import dev.piecewise.machine.Require;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/** The files that say whose a folder is: it is claimed only if one of them truly says so. */
public final class OwnerTarget implements Target {
  private static final String OWNER = "node 0 of cluster books";

  @Override
  public void run(byte[] input) throws IOException {
    Path folder = Scratch.folder();
    List<byte[]> files = Pieces.of(input);
    Files.write(folder.resolve("owner"), files.getFirst());
    Files.write(folder.resolve("owner.copy"), files.getLast());
    try {
      new FolderOwnership(folder, OWNER).claim(false);
    } catch (StartRefused refusal) {
      Require.that(refusal.getMessage().lines().count() == 1, "a refusal is one line");
      Require.that(
          Arrays.equals(files.getFirst(), Files.readAllBytes(folder.resolve("owner"))),
          "a folder that is refused is left alone");
      return;
    }
    Require.that(new String(input, UTF_8).contains(OWNER), "only the owner's folder is claimed");
  }

  @Override
  public List<byte[]> seeds() throws IOException {
    return List.of(claimOf(OWNER), Pieces.join(claimOf("node 1 of cluster books"), claimOf(OWNER)));
  }

  private static byte[] claimOf(String owner) throws IOException {
    Path folder = Scratch.folder();
    new FolderOwnership(folder, owner).claim(true);
    return Files.readAllBytes(folder.resolve("owner"));
  }
}
