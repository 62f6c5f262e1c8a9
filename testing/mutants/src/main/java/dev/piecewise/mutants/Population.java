package dev.piecewise.mutants;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Stream;
import org.pitest.bytecode.analysis.ClassTree;
import org.pitest.classinfo.ClassByteArraySource;
import org.pitest.classinfo.ClassName;
import org.pitest.classpath.ClassloaderByteArraySource;
import org.pitest.mutationtest.build.InterceptorType;
import org.pitest.mutationtest.build.MutationInterceptor;
import org.pitest.mutationtest.config.PluginServices;
import org.pitest.mutationtest.config.ReportOptions;
import org.pitest.mutationtest.config.SettingsFactory;
import org.pitest.mutationtest.engine.Mutater;
import org.pitest.mutationtest.engine.MutationDetails;
import org.pitest.mutationtest.engine.gregor.GregorMutater;
import org.pitest.mutationtest.engine.gregor.config.Mutator;

/**
 * Every mutant that PIT makes of the protocol classes, with its default operators and its default
 * filters. Those leave out what the compiler wrote, such as the methods of records.
 */
final class Population {
  private final ClassByteArraySource classes = ClassloaderByteArraySource.fromContext();
  private final Mutater mutater = new GregorMutater(classes, _ -> true, Mutator.newDefaults());
  private final List<Mutant> mutants = new ArrayList<>();

  Population() throws IOException {
    var defaults = new ReportOptions();
    MutationInterceptor filters =
        new SettingsFactory(defaults, PluginServices.makeForContextLoader())
            .getInterceptor()
            .createInterceptor(defaults, null, classes, null, null, null)
            .filter(type -> type != InterceptorType.REPORT);
    Collection<String> files = classFiles();
    for (Component component : Component.values()) {
      for (String file : files.stream().filter(component::has).toList()) {
        ClassName name = ClassName.fromString(file.replaceFirst("\\.class$", ""));
        filters.begin(ClassTree.fromBytes(original(name)));
        add(component, filters.intercept(mutater.findMutations(name), mutater));
        filters.end();
      }
    }
  }

  private void add(Component component, Collection<MutationDetails> ofOneClass) {
    Map<String, Integer> counts = new HashMap<>();
    for (MutationDetails each : ofOneClass) {
      String family =
          String.join(
                  ".",
                  component.toString(),
                  each.getClassName().getNameWithoutPackage().asJavaName(),
                  each.getMethod().replace("<init>", "new"),
                  each.getMutator().replaceAll(".*\\.|Mutator$", ""))
              .replace('$', '-');
      mutants.add(
          new Mutant(family + "." + counts.merge(family, 1, Integer::sum), component, each));
    }
  }

  private static Collection<String> classFiles() throws IOException {
    var files = new TreeSet<String>();
    for (String entry : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
      Path path = Path.of(entry);
      if (Files.isDirectory(path)) {
        list(path, files);
      } else if (entry.contains("piecewise-")) {
        try (FileSystem jar = FileSystems.newFileSystem(path)) {
          list(jar.getPath("/"), files);
        }
      }
    }
    return files;
  }

  private static void list(Path root, Collection<String> into) throws IOException {
    try (Stream<Path> all = Files.walk(root)) {
      all.forEach(file -> into.add(root.relativize(file).toString()));
    }
  }

  /**
   * All of them, in an order that the seed gives. A mutant's place hangs on its own name alone, so
   * the same seed draws nearly the same mutants from code that has changed a little.
   */
  List<Mutant> shuffled(long seed) {
    return mutants.stream()
        .sorted(
            Comparator.comparing(
                mutant -> UUID.nameUUIDFromBytes((seed + " " + mutant.name()).getBytes(UTF_8))))
        .toList();
  }

  /** Writes the mutant's class, with a {@link Probe}, where a class path that has it will look. */
  Path write(Mutant mutant, Path folder) throws IOException {
    MutationDetails details = mutant.details();
    Path file = folder.resolve(details.getClassName().asInternalName() + ".class");
    Files.createDirectories(file.getParent());
    byte[] mutated = mutater.getMutation(details.getId()).getBytes();
    return Files.write(
        file, ProbeInserter.insert(original(details.getClassName()), mutated, details));
  }

  private byte[] original(ClassName name) {
    return classes.getBytes(name.asJavaName()).orElseThrow();
  }
}
