package dev.piecewise.store.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The mount points of a Linux machine. A table that cannot be read is empty.
 *
 * @param declared those in {@code fstab} and in the administrator's systemd units
 * @param mounted those that have a file system now. An automounter's placeholder is none
 */
record MountTable(List<String> declared, List<String> mounted) {
  private static final int MOST_LINKS = 40;
  private static final Pattern OCTAL_ESCAPE = Pattern.compile("\\\\([0-7]{3})");

  /** Reads {@code etc} and {@code proc} below {@code root}. */
  static MountTable read(Path root) {
    List<String> mounted = pointsIn(root.resolve("proc/self/mounts"), "autofs").toList();
    Stream<String> declared =
        Stream.concat(
            pointsIn(root.resolve("etc/fstab"), "tmpfs"),
            pointsOfUnits(root.resolve("etc/systemd/system")).stream());
    return new MountTable(mounted.isEmpty() ? List.of() : declared.toList(), mounted);
  }

  /** The real paths of the declared points at or above a path. Either may be spelled with links. */
  List<String> declaredAbove(Path path) {
    Path real = realPathOf(path);
    // No point off the path's way is looked at, since another share may hang.
    return declared.stream()
        .filter(point -> point.startsWith("/"))
        .filter(
            point -> covers(point, path.toAbsolutePath().normalize()) || hasLastNameOf(point, real))
        .map(point -> realPathOf(Path.of(point)).toString())
        .filter(point -> covers(point, real))
        .toList();
  }

  private static boolean hasLastNameOf(String point, Path path) {
    return (path + "/").contains(point.substring(point.lastIndexOf('/')) + "/");
  }

  /**
   * Follows every link, even one whose target is missing, as it is on a volume that is not mounted.
   */
  static Path realPathOf(Path path) {
    Path rest = path.toAbsolutePath().normalize();
    try {
      for (int links = 0; links < MOST_LINKS; links++) {
        Path nearest = rest;
        while (!Files.exists(nearest, LinkOption.NOFOLLOW_LINKS)) {
          nearest = nearest.getParent();
        }
        Path below = nearest.relativize(rest);
        if (Files.exists(nearest)) {
          return nearest.toRealPath().resolve(below);
        }
        Path target = nearest.getParent().toRealPath().resolve(Files.readSymbolicLink(nearest));
        rest = target.resolve(below).normalize();
      }
    } catch (IOException _) {
      // Whoever uses the path meets the same trouble, and reports it.
    }
    return rest;
  }

  /** The mount point of the file system that holds a real path. */
  String pointOf(Path path) {
    return mounted.stream()
        .filter(point -> covers(point, path))
        .max(Comparator.comparingInt(String::length))
        .orElse("/");
  }

  /** Whether the path is at or below the point, and lies on a file system from above it. */
  boolean lacks(String point, Path path) {
    return covers(point, path) && pointOf(path).length() < point.length();
  }

  static boolean covers(String point, Path path) {
    return point.equals("/") || (path + "/").startsWith(point + "/");
  }

  private static Stream<String> pointsIn(Path table, String ignoredType) {
    return linesOf(table)
        .filter(line -> !line.startsWith("#"))
        .map(line -> line.split("\\s+", -1))
        .filter(fields -> fields.length > 2 && !fields[2].equals(ignoredType))
        .map(fields -> withoutLastSlash(unescape(fields[1])));
  }

  private static List<String> pointsOfUnits(Path folder) {
    try (Stream<Path> units = Files.list(folder)) {
      return units
          .filter(unit -> unit.toString().endsWith(".mount"))
          .flatMap(MountTable::linesOf)
          .filter(line -> line.matches("Where\\s*=.*"))
          .map(line -> withoutLastSlash(line.substring(line.indexOf('=') + 1).strip()))
          .toList();
    } catch (IOException _) {
      return List.of();
    }
  }

  private static String unescape(String field) {
    return OCTAL_ESCAPE
        .matcher(field)
        .replaceAll(
            code ->
                Matcher.quoteReplacement(Character.toString(Integer.parseInt(code.group(1), 8))));
  }

  private static String withoutLastSlash(String point) {
    return point.replaceFirst("(?<=.)/+$", "");
  }

  private static Stream<String> linesOf(Path file) {
    try {
      return new String(Files.readAllBytes(file), UTF_8).lines().map(String::strip);
    } catch (IOException _) {
      return Stream.empty();
    }
  }
}
