package dev.piecewise.checker.memory;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.TreeMap;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/** SHA-256, as text. */
final class Hashes {
  private Hashes() {}

  static String of(byte[] bytes) {
    try {
      return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(bytes));
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JDK has SHA-256", e);
    }
  }

  static String of(Object printable) {
    return of(printable.toString().getBytes(StandardCharsets.UTF_8));
  }

  /** Of what a jar or a folder holds, and not of when it was built. */
  static String ofContents(Path entry) throws IOException {
    var files = new TreeMap<String, String>();
    if (Files.isDirectory(entry)) {
      try (Stream<Path> all = Files.walk(entry)) {
        for (Path file : all.filter(Files::isRegularFile).toList()) {
          files.put(entry.relativize(file).toString(), of(Files.readAllBytes(file)));
        }
      }
    } else if (Files.exists(entry)) {
      try (var jar = new ZipFile(entry.toFile())) {
        for (ZipEntry file : jar.stream().toList()) {
          files.put(file.getName(), of(jar.getInputStream(file).readAllBytes()));
        }
      }
    }
    return of(files);
  }
}
