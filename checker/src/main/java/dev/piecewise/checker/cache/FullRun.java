package dev.piecewise.checker.cache;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.aim.ChangedMethods;
import dev.piecewise.checker.aim.ClassFiles;
import dev.piecewise.checker.aim.Project;
import dev.piecewise.checker.cache.VerdictCache.Remembered;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.TreeMap;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/**
 * The last run in which every check passed as it is declared: the project's classes then, and the
 * methods that each check executed. It is one jar, so that the two cannot be of different runs.
 */
public final class FullRun {
  private static final String FILE = "full-run.jar";
  private static final String PASSES = "passes/";
  private static final String SURROUNDINGS = "surroundings";

  /** The pass of one check, which must have its methods. */
  public record Pass(CodeFingerprints.Hash code, Remembered remembered) {}

  private final Project project;
  private final ChangedMethods changes;
  private final Map<String, Properties> byCheck = new TreeMap<>();

  private FullRun(Project project, ChangedMethods changes) {
    this.project = project;
    this.changes = changes;
  }

  /** Empty if the folder has none. Takes the project's classes as they are now. */
  public static Optional<FullRun> read(Path folder, Project project, ClassFiles now)
      throws IOException {
    Path file = folder.resolve(FILE);
    if (!Files.exists(file)) {
      return Optional.empty();
    }
    try (var jar = new ZipFile(file.toFile())) {
      var fullRun =
          new FullRun(
              project, ChangedMethods.between(ClassFiles.of(List.of(file), Set.of("")), now));
      for (ZipEntry entry : jar.stream().filter(it -> it.getName().startsWith(PASSES)).toList()) {
        String text = new String(jar.getInputStream(entry).readAllBytes(), StandardCharsets.UTF_8);
        fullRun.byCheck.put(
            entry.getName().substring(PASSES.length()),
            VerdictCache.parse(text).orElseThrow(() -> new IOException(file + " is damaged")));
      }
      return Optional.of(fullRun);
    }
  }

  public static void write(Path folder, Project project, ClassFiles classes, List<Pass> passes)
      throws IOException {
    var files = new TreeMap<String, byte[]>();
    for (Pass pass : passes) {
      Properties entry = VerdictCache.describe(pass.remembered);
      entry.setProperty(SURROUNDINGS, surroundingsOf(pass.code, project));
      files.put(
          PASSES + pass.remembered.result().check().name(),
          VerdictCache.textOf(entry).getBytes(StandardCharsets.UTF_8));
    }
    Path part = Files.createTempFile(Files.createDirectories(folder), FILE, ".part");
    classes.writeTo(part, files);
    Files.move(part, folder.resolve(FILE), StandardCopyOption.ATOMIC_MOVE);
  }

  /** What a check depends on outside the project, where no method is watched. */
  private static String surroundingsOf(CodeFingerprints.Hash code, Project project) {
    var libraries = new TreeMap<>(code.classes());
    libraries.keySet().removeIf(project::contains);
    return Hashes.of(code.platform() + libraries);
  }

  public ChangedMethods changes() {
    return changes;
  }

  /** A check's pass, if it would make the very same runs on the present code. */
  public Optional<Remembered> recall(Check check, CodeFingerprints.Hash code) {
    return Optional.ofNullable(byCheck.get(check.name()))
        // What fills a static cache runs only for the first check that needs it.
        .filter(_ -> check.ignoredStatics().isEmpty())
        .filter(it -> it.getProperty(SURROUNDINGS).equals(surroundingsOf(code, project)))
        .map(it -> VerdictCache.remembered(check, it))
        .filter(it -> !changes.touch(it.methods().orElseThrow(), code.classes()::containsKey));
  }

  /** The edited methods that one of some checks executed then. */
  public List<String> editedMethodsOf(List<Check> checks) {
    var executed =
        checks.stream()
            .filter(it -> byCheck.containsKey(it.name()))
            .flatMap(it -> VerdictCache.methodsOf(byCheck.get(it.name())).stream())
            .toList();
    return changes.edited().stream()
        .filter(method -> executed.stream().anyMatch(it -> it.contains(method)))
        .toList();
  }
}
