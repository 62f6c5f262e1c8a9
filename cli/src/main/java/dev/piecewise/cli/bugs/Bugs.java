package dev.piecewise.cli.bugs;

import dev.piecewise.checker.plant.Overlay;
import dev.piecewise.checker.plant.Patch;
import dev.piecewise.cli.Piecewise;
import dev.piecewise.store.admin.Exit;
import dev.piecewise.store.admin.NodeMain;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Stream;

/** The catalogue: every patch under {@code bugs/}. */
public final class Bugs {
  private Bugs() {}

  /** The root of the sources, as the launcher and the build give it. */
  public static Path root() {
    return Path.of(System.getProperty("piecewise.root", ".")).toAbsolutePath();
  }

  public static List<Patch> all() throws IOException {
    return Patch.allUnder(root().resolve("bugs"));
  }

  /** A bug of the catalogue, or any patch file. */
  public static Patch named(String name) throws IOException {
    if (Files.isRegularFile(Path.of(name))) {
      return Patch.read(Path.of(name));
    }
    return all().stream()
        .filter(patch -> patch.name().equals(name))
        .findFirst()
        .orElseThrow(
            () -> new Exit(Exit.BAD_INPUT, name + " is neither a patch file nor a bug in bugs/."));
  }

  /** The bugs with these names or tags. No name means all that the checker could find. */
  static List<Patch> select(List<String> names) throws IOException {
    List<Patch> all = all();
    if (names.isEmpty()) {
      return all.stream().filter(patch -> !patch.tags().contains("cluster")).toList();
    }
    var selected = new LinkedHashMap<Path, Patch>();
    for (String name : names) {
      List<Patch> tagged = all.stream().filter(patch -> patch.tags().contains(name)).toList();
      (tagged.isEmpty() ? List.of(named(name)) : tagged)
          .forEach(patch -> selected.putIfAbsent(patch.file(), patch));
    }
    return List.copyOf(selected.values());
  }

  /** The stored traces of the store's old bugs. Each has a patch of its name that puts it back. */
  public static List<Path> traces() throws IOException {
    try (Stream<Path> files = Files.walk(root().resolve("store"), 3)) {
      return files
          .filter(file -> file.getParent().endsWith("traces") && file.toString().endsWith(".trace"))
          .sorted()
          .toList();
    }
  }

  /** A place for a bug's classes and traces. They outlast the verb, until the next clean build. */
  static Path newFolder(Patch patch) throws IOException {
    Path planted = Files.createDirectories(root().resolve("cli/target/planted"));
    return Files.createTempDirectory(planted, patch.name() + "-");
  }

  /** Compiles a bug into a folder, which must last as long as the processes that use it. */
  public static Overlay plant(Patch patch, Path folder) throws IOException {
    return Overlay.compile(patch, root(), folder);
  }

  /** A process that runs a verb with a bug planted, also in the nodes that it starts. */
  public static ProcessBuilder verb(Overlay planted, List<String> arguments) {
    ProcessBuilder process = planted.java(Piecewise.class, arguments);
    process
        .environment()
        .computeIfPresent(
            NodeMain.CLASS_PATH_VARIABLE,
            (_, path) -> planted.folder() + File.pathSeparator + path);
    return process;
  }
}
