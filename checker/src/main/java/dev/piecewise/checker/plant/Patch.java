package dev.piecewise.checker.plant;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A change to the sources: a header of {@code Name: value} lines, any prose, and a unified diff as
 * {@code git diff} writes it. Line numbers are ignored, so a bare {@code @@} starts a hunk too.
 *
 * <pre>
 * Breaks: a committed entry is never overwritten
 * Source: https://github.com/atomix/copycat/issues/265
 * Tags: replication deep
 *
 * --- a/store/replication/src/main/java/.../Follower.java
 * +++ b/store/replication/src/main/java/.../Follower.java
 * &#64;&#64;
 * -    log.commitUpTo(Math.min(append.commit(), verified));
 * +    log.commitUpTo(Math.min(append.commit(), log.lastIndex()));
 * </pre>
 */
public final class Patch {
  public static final String SUFFIX = ".patch";
  private static final Pattern FIELD = Pattern.compile("([A-Z][\\w-]*): +(.*)");

  private final Path file;
  private final String preamble;
  private final Map<String, String> header = new LinkedHashMap<>();
  private final List<Hunk> hunks = new ArrayList<>();

  private Patch(Path file, List<String> lines) {
    this.file = file;
    preamble =
        lines.stream()
            .takeWhile(line -> !line.matches("(---|\\+\\+\\+|diff) .*"))
            .map(line -> line + "\n")
            .collect(Collectors.joining());
    lines.stream()
        .map(FIELD::matcher)
        .takeWhile(field -> field.matches())
        .forEach(field -> header.put(field.group(1), field.group(2).strip()));
    String target = null;
    List<String> hunk = null;
    for (String line : lines) {
      if (line.startsWith("+++ ")) {
        target = line.substring(4).split("\t", -1)[0].replaceFirst("^b/", "");
      } else if (line.startsWith("--- ") || line.startsWith("diff ")) {
        hunk = null;
      } else if (line.startsWith("@@") && target != null) {
        hunk = new ArrayList<>();
        hunks.add(new Hunk(target, hunk));
      } else if (hunk != null && (line.isEmpty() || " +-".indexOf(line.charAt(0)) >= 0)) {
        hunk.add(line.isEmpty() ? " " : line);
      }
    }
    if (hunks.isEmpty()
        || hunks.stream()
            .anyMatch(each -> each.lines().stream().allMatch(line -> line.startsWith(" ")))) {
      throw new BadPatch(file + " is not a unified diff, or has a hunk that changes nothing");
    }
  }

  public static Patch read(Path file) throws IOException {
    return new Patch(file, Files.readAllLines(file));
  }

  /** The patches in a folder and those below it, by name. */
  public static List<Patch> allUnder(Path folder) throws IOException {
    var patches = new ArrayList<Patch>();
    try (Stream<Path> files = Files.walk(folder)) {
      for (Path file : files.filter(each -> each.toString().endsWith(SUFFIX)).sorted().toList()) {
        patches.add(read(file));
      }
    }
    return Collections.unmodifiableList(patches);
  }

  public Path file() {
    return file;
  }

  /** The file's name, without its folder and suffix. */
  public String name() {
    return file.getFileName().toString().replaceFirst("\\.[^.]*$", "");
  }

  public Optional<String> field(String name) {
    return Optional.ofNullable(header.get(name));
  }

  /** The words of the header's {@code Tags}. */
  public List<String> tags() {
    return field("Tags").map(words -> List.of(words.split("[\\s,]+"))).orElse(List.of());
  }

  /** The nearest folder above the patch that has all the files which it changes. */
  public Path root() {
    for (Path above = file.toAbsolutePath(); above != null; above = above.getParent()) {
      if (hunks.stream().map(Hunk::file).map(above::resolve).allMatch(Files::isRegularFile)) {
        return above;
      }
    }
    throw new BadPatch(name() + " no longer applies: no folder above it has its files");
  }

  /** The new text of each file that this changes. Nothing is written. */
  public Map<Path, String> applyTo(Path root) throws IOException {
    var texts = new LinkedHashMap<Path, String>();
    for (String path : files()) {
      Path source = root.resolve(path).toAbsolutePath().normalize();
      if (!Files.isRegularFile(source)) {
        throw new BadPatch(name() + " no longer applies: there is no " + path);
      }
      texts.put(source, applyTo(path, Files.readString(source)));
    }
    return texts;
  }

  /** The new text of one of the files that this changes. */
  String applyTo(String path, String text) {
    List<String> lines = text.lines().toList();
    try {
      for (Hunk hunk : hunks) {
        lines = hunk.file().equals(path) ? hunk.applyTo(lines) : lines;
      }
    } catch (BadPatch stale) {
      throw new BadPatch(name() + " no longer applies: " + stale.getMessage());
    }
    return String.join("\n", lines) + "\n";
  }

  List<String> files() {
    return hunks.stream().map(Hunk::file).distinct().toList();
  }

  /** The header and the prose. */
  String preamble() {
    return preamble;
  }

  @Override
  public String toString() {
    return name();
  }
}
