package dev.piecewise.store.node;

import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/**
 * Initializes the classes that a node's loops may come to use. The compiler leaves out whatever
 * names a class that is not initialized, and throws the whole method away once that is reached.
 */
final class ClassPreloader {
  private static final Pattern USED_ON_LOOPS =
      Pattern.compile(
          "dev/piecewise/(machine|runtime|store/(?!admin|client))(?!.*/(model|checks)/)[^-]*\\.class");

  private ClassPreloader() {}

  /** Does nothing unless this class came from a jar, as it does in a node. */
  static void initializeAll() throws IOException {
    var source = ClassPreloader.class.getProtectionDomain().getCodeSource();
    var file = new File(URI.create(source.getLocation().toString()));
    if (!file.isFile()) {
      return;
    }
    try (var jar = new ZipFile(file)) {
      List<String> entries =
          jar.stream().map(ZipEntry::getName).filter(USED_ON_LOOPS.asMatchPredicate()).toList();
      for (String entry : entries) {
        Class.forName(entry.substring(0, entry.lastIndexOf('.')).replace('/', '.'));
      }
    } catch (ClassNotFoundException | LinkageError failure) {
      throw new IOException("cannot load " + failure.getMessage(), failure);
    }
  }
}
