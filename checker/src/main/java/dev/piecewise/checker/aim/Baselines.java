package dev.piecewise.checker.aim;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The last few versions of a project that have passed, as jars in a folder. They only say where to
 * look, and no verdict rests on them.
 */
public record Baselines(Path folder) {
  private static final int KEPT = 6;

  /**
   * The smallest edit that leads from one of them to a version. One that has passed itself, as
   * under another seed, is compared with those before it.
   */
  public Edit editLeadingTo(ClassFiles now) throws IOException {
    ClassFiles nearest = null;
    int distance = Integer.MAX_VALUE;
    for (Path jar : oldestFirst()) {
      ClassFiles old = read(jar);
      int differing = now.differingFrom(old).size();
      if (differing == 0) {
        break;
      } else if (differing <= distance) {
        nearest = old;
        distance = differing;
      }
    }
    return nearest == null ? Edit.NONE : Edit.between(nearest, now);
  }

  public void add(ClassFiles passed) throws IOException {
    List<Path> jars = oldestFirst();
    for (Path jar : jars) {
      if (passed.differingFrom(read(jar)).isEmpty()) {
        return;
      }
    }
    Path part = Files.createTempFile(Files.createDirectories(folder), "next", ".part");
    passed.writeTo(part, Map.of());
    Files.move(
        part, folder.resolve(System.currentTimeMillis() + ".jar"), StandardCopyOption.ATOMIC_MOVE);
    for (Path old : jars.subList(0, Math.max(0, jars.size() + 1 - KEPT))) {
      Files.deleteIfExists(old);
    }
  }

  private static ClassFiles read(Path jar) throws IOException {
    try {
      return ClassFiles.of(List.of(jar), Set.of(""));
    } catch (IOException damaged) {
      Files.deleteIfExists(jar);
      throw damaged;
    }
  }

  private List<Path> oldestFirst() throws IOException {
    if (!Files.isDirectory(folder)) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(folder)) {
      return files.filter(it -> it.toString().endsWith(".jar")).sorted().toList();
    }
  }
}
