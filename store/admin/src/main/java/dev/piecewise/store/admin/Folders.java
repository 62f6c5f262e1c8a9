package dev.piecewise.store.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piecewise.runtime.codec.Json;
import dev.piecewise.store.node.ClusterConfig;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/** Files and folders on the operator's machine. */
public final class Folders {
  private Folders() {}

  /** Where clusters go unless a folder is named: {@code .piecewise}, beside the launcher. */
  public static Path home() {
    return Path.of(System.getProperty("piecewise.root", "."), ".piecewise").toAbsolutePath();
  }

  /** Deletes a folder with all that is in it, if it exists. */
  public static void erase(Path folder) throws IOException {
    dev.piecewise.runtime.disk.DurableFiles.erase(folder);
  }

  static String textOf(Path file) {
    try {
      return Files.readString(file).replace("\uFEFF", "");
    } catch (CharacterCodingException _) {
      throw new Exit(Exit.BAD_INPUT, file + " is not text in UTF-8.");
    } catch (IOException _) {
      throw new Exit(Exit.BAD_INPUT, "cannot read " + file + ".");
    }
  }

  static ClusterConfig readConfig(Path file) {
    try {
      return Json.read(textOf(file), ClusterConfig.class);
    } catch (IllegalArgumentException failure) {
      throw new Exit(Exit.BAD_INPUT, file + " is not valid: " + failure.getMessage() + ".");
    }
  }

  /** Makes a folder that only its owner can enter, or closes an empty one to others. */
  static void occupy(Path folder) throws IOException {
    dev.piecewise.runtime.disk.DurableFiles.occupy(folder);
  }

  /** Opens a file for writing. If it is new, only its owner can read it. */
  static FileChannel openPrivate(Path file) throws IOException {
    return FileChannel.open(
        file,
        Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
  }

  static void writeConfig(Path file, ClusterConfig config) throws IOException {
    write(file, (Json.write(config) + "\n").getBytes(UTF_8));
  }

  /** After a crash the file is either as it was or complete. */
  static void write(Path file, byte[] content) throws IOException {
    Path draft = file.resolveSibling(file.getFileName() + ".next");
    Files.deleteIfExists(draft);
    try (var out = openPrivate(draft)) {
      for (var bytes = ByteBuffer.wrap(content); bytes.hasRemaining(); ) {
        out.write(bytes);
      }
      out.force(true);
    }
    rename(draft, file);
  }

  /** Atomic and durable. */
  static void rename(Path from, Path to) throws IOException {
    Files.move(from, to, StandardCopyOption.ATOMIC_MOVE);
    try (var folder = FileChannel.open(to.getParent())) {
      folder.force(true);
    }
  }
}
