package dev.piecewise.checker.cache;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.jar.Attributes;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/** Jars and folders, in the order in which they are searched. */
public record ClassPath(List<Path> entries) {
  /** Adds what the jars' manifests name, as a class loader does. */
  public ClassPath {
    var all = new LinkedHashSet<Path>();
    entries.forEach(entry -> follow(entry, all));
    entries = List.copyOf(all);
  }

  private static void follow(Path entry, Set<Path> all) {
    if (all.add(entry) && Files.isRegularFile(entry)) {
      namedByManifestOf(entry).forEach(named -> follow(named, all));
    }
  }

  private static List<Path> namedByManifestOf(Path jar) {
    try (var file = new JarFile(jar.toFile(), false)) {
      Manifest manifest = file.getManifest();
      String urls =
          manifest == null
              ? null
              : manifest.getMainAttributes().getValue(Attributes.Name.CLASS_PATH);
      Path real = jar.toRealPath();
      return Stream.ofNullable(urls)
          .flatMap(Pattern.compile("\\s+")::splitAsStream)
          .filter(url -> !url.isEmpty())
          .map(url -> real.resolveSibling(pathOf(url)).normalize())
          .filter(Files::exists)
          .toList();
    } catch (IOException _) {
      return List.of(); // A class loader skips a file that is no jar, too.
    }
  }

  /** Unlike a {@code URI}, a manifest may leave any character unescaped. */
  private static String pathOf(String url) {
    String path = url.replaceFirst("(?i)^file:(//localhost)?", "");
    return URLDecoder.decode(
        path.replace("+", "%2B").replaceAll("%(?!\\p{XDigit}{2})", "%25"), StandardCharsets.UTF_8);
  }

  public static ClassPath ofThisProcess() {
    return new ClassPath(
        Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
            .map(Path::of)
            .toList());
  }

  /** Changes whenever a jar or a class file is written, and costs almost nothing. */
  public String stamp() {
    return Hashes.of(
        code().map(file -> List.of(file, file.length(), file.lastModified())).toList());
  }

  /** Whether a jar or a class file was written after this process began to load classes. */
  public boolean isNewerThanThisProcess() {
    long began = ManagementFactory.getRuntimeMXBean().getStartTime();
    return code().anyMatch(file -> file.lastModified() > began);
  }

  private Stream<File> code() {
    return entries.stream()
        .flatMap(entry -> filesUnder(entry.toFile()))
        .filter(file -> file.getName().endsWith(".class") || file.getName().endsWith(".jar"));
  }

  /** Of what the entries hold, and not of when they were built. */
  String hashOfContents() {
    return Hashes.of(entries.stream().map(ClassPath::contentsOf).toList());
  }

  private static SortedMap<String, String> contentsOf(Path entry) {
    var hashes = new TreeMap<String, String>();
    try {
      if (Files.isRegularFile(entry)) {
        try (var jar = new ZipFile(entry.toFile())) {
          for (ZipEntry file : jar.stream().toList()) {
            hashes.put(file.getName(), Hashes.of(jar.getInputStream(file).readAllBytes()));
          }
        }
      } else {
        for (Path file : filesUnder(entry.toFile()).map(File::toPath).toList()) {
          hashes.put(entry.relativize(file).toString(), Hashes.of(Files.readAllBytes(file)));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return hashes;
  }

  private static Stream<File> filesUnder(File place) {
    File[] inside = place.listFiles();
    return inside == null
        ? Stream.of(place).filter(File::isFile)
        : Stream.of(inside).sorted().flatMap(ClassPath::filesUnder);
  }
}
