package dev.piecewise.checker.aim;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import java.util.zip.ZipOutputStream;

/**
 * One version of a project's classes.
 *
 * @param byName with slashes
 */
public record ClassFiles(NavigableMap<String, Source> byName) {
  private static final String SUFFIX = ".class";

  /** The jar or folder that holds a class. */
  public record Source(Path place, long checksum) {}

  /** The classes under some packages, each from the first jar or folder that has it. */
  public static ClassFiles of(List<Path> places, Set<String> packages) throws IOException {
    List<String> prefixes = packages.stream().map(it -> it.replace('.', '/')).toList();
    var classes = new TreeMap<String, Source>();
    for (Path place : places) {
      Predicate<String> wanted =
          file ->
              file.endsWith(SUFFIX)
                  && prefixes.stream().anyMatch(file::startsWith)
                  && !classes.containsKey(nameIn(file));
      if (Files.isRegularFile(place)) {
        try (var jar = new ZipFile(place.toFile())) {
          // Most jars are libraries, which this spares a look at each of their files.
          if (prefixes.stream().anyMatch(it -> it.isEmpty() || jar.getEntry(it) != null)) {
            jar.stream()
                .filter(it -> wanted.test(it.getName()))
                .forEach(it -> classes.put(nameIn(it.getName()), new Source(place, it.getCrc())));
          }
        }
      } else if (Files.isDirectory(place)) {
        try (Stream<Path> files = Files.walk(place)) {
          for (Path file : files.toList()) {
            String name = place.relativize(file).toString();
            if (wanted.test(name)) {
              var checksum = new CRC32();
              checksum.update(Files.readAllBytes(file));
              classes.put(nameIn(name), new Source(place, checksum.getValue()));
            }
          }
        }
      }
    }
    return new ClassFiles(classes);
  }

  private static String nameIn(String file) {
    return file.substring(0, file.length() - SUFFIX.length());
  }

  /** The classes of this version that another lacks, or has with other bytes. */
  List<String> differingFrom(ClassFiles other) {
    return byName.keySet().stream()
        .filter(
            name ->
                !other.byName.containsKey(name)
                    || other.byName.get(name).checksum != byName.get(name).checksum)
        .toList();
  }

  /** The bytes of those of some classes that it has. */
  Map<String, byte[]> read(Collection<String> names) throws IOException {
    var bytes = new TreeMap<String, byte[]>();
    Map<Path, List<String>> byPlace =
        names.stream()
            .filter(byName::containsKey)
            .collect(Collectors.groupingBy(name -> byName.get(name).place));
    for (Path place : byPlace.keySet()) {
      try (ZipFile jar = Files.isDirectory(place) ? null : new ZipFile(place.toFile())) {
        for (String name : byPlace.get(place)) {
          bytes.put(
              name,
              jar == null
                  ? Files.readAllBytes(place.resolve(name + SUFFIX))
                  : jar.getInputStream(jar.getEntry(name + SUFFIX)).readAllBytes());
        }
      }
    }
    return bytes;
  }

  /** Takes other files for the same jar, by their names. */
  public void writeTo(Path jar, Map<String, byte[]> others) throws IOException {
    try (var out = new ZipOutputStream(new BufferedOutputStream(Files.newOutputStream(jar)))) {
      for (Map.Entry<String, byte[]> each : read(byName.keySet()).entrySet()) {
        out.putNextEntry(new ZipEntry(each.getKey() + SUFFIX));
        out.write(each.getValue());
      }
      for (Map.Entry<String, byte[]> each : others.entrySet()) {
        out.putNextEntry(new ZipEntry(each.getKey()));
        out.write(each.getValue());
      }
    }
  }
}
