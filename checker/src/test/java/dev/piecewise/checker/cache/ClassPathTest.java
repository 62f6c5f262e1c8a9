package dev.piecewise.checker.cache;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.zip.ZipEntry;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClassPathTest {
  @TempDir Path folder;

  private Path jar(String name, String classPath, String file) throws IOException {
    var manifest = new Manifest();
    manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
    manifest.getMainAttributes().put(Attributes.Name.CLASS_PATH, classPath);
    Path path = folder.toRealPath().resolve(name);
    Files.createDirectories(path.getParent());
    try (var jar = new JarOutputStream(Files.newOutputStream(path), manifest)) {
      jar.putNextEntry(new ZipEntry(file));
    }
    return path;
  }

  @Test
  void anEditToAJarThatAManifestNamesShows() throws IOException {
    List<Path> given = List.of(jar("suite.jar", "lib/till.jar", "Checks"));
    jar("lib/till.jar", "", "Till");
    String contents = new ClassPath(given).hashOfContents();
    String stamp = new ClassPath(given).stamp();

    jar("lib/till.jar", "", "BrokenTill");

    assertThat(new ClassPath(given).hashOfContents()).isNotEqualTo(contents);
    assertThat(new ClassPath(given).stamp()).isNotEqualTo(stamp);
  }

  @Test
  void manifestsAreFollowedInTheOrderOfTheSearch() throws IOException {
    Path absolute = jar("absolute.jar", "suite.jar", "A");
    Path suite = jar("suite.jar", "my%20lib/a+b.jar missing.jar  " + absolute.toUri(), "B");
    Path escaped = jar("my lib/a+b.jar", "classes/", "C");
    Path classes = Files.createDirectory(escaped.resolveSibling("classes"));
    Path last = jar("last.jar", "", "D");

    assertThat(new ClassPath(List.of(suite, last)).entries())
        .containsExactly(suite, escaped, classes, absolute, last);
  }
}
