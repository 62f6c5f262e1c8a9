package dev.piecewise.runtime.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piecewise.fuzz.Pieces;
import dev.piecewise.fuzz.Scratch;
import dev.piecewise.fuzz.Target;
import dev.piecewise.machine.Bytes;
import dev.piecewise.runtime.codec.Codec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** What we read of RocksDB's own files: {@code CURRENT}, and then the manifest. */
public final class TablesTarget implements Target {
  @Override
  public void run(byte[] input) throws IOException {
    Path folder = Scratch.folder();
    List<byte[]> files = Pieces.of(input);
    Files.write(folder.resolve("CURRENT"), files.getFirst());
    Files.write(folder.resolve("MANIFEST-1"), files.getLast());
    try {
      RocksFiles.verifyBeforeOpening(folder);
    } catch (DamagedDisk _) {
      RocksFiles.mend(folder);
    }
  }

  @Override
  public List<byte[]> seeds() throws IOException {
    Path folder = Scratch.folder();
    var settings = new RocksStore.Settings(1 << 20, 1 << 20, Duration.ZERO, "fuzz");
    try (var store = new RocksStore(folder, settings, Codec.of(List.of(), List.of()), _ -> {})) {
      store.disk("owner", _ -> {}).put(Bytes.EMPTY, "value");
    }
    Path manifest = folder.resolve(Files.readString(folder.resolve("CURRENT")).strip());
    return List.of(Pieces.join("MANIFEST-1\n".getBytes(UTF_8), Files.readAllBytes(manifest)));
  }
}
