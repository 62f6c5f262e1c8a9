package dev.piecewise.checker.aim;

import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;

/**
 * The lines in which one version of a project differs from another.
 *
 * @param classes by their names, with slashes
 */
public record Edit(NavigableMap<String, ChangedClass> classes) {
  public static final Edit NONE = new Edit(Collections.emptyNavigableMap());

  /** The new version of a class, and those of its lines that have changed. */
  public record ChangedClass(ClassModel model, SortedSet<Integer> lines) {}

  public static Edit between(ClassFiles old, ClassFiles now) throws IOException {
    List<String> names = now.differingFrom(old);
    Map<String, byte[]> before = old.read(names);
    var classes = new TreeMap<String, ChangedClass>();
    now.read(names)
        .forEach(
            (name, bytes) -> {
              var lines = ChangedLines.between(Optional.ofNullable(before.get(name)), bytes);
              if (!lines.isEmpty()) {
                classes.put(name, new ChangedClass(ClassFile.of().parse(bytes), lines));
              }
            });
    return new Edit(classes);
  }

  /** Every line of the classes that are directly in some packages. */
  public static Edit ofAll(List<Path> classPath, Set<String> packages) throws IOException {
    ClassFiles all = ClassFiles.of(classPath, packages);
    all.byName().keySet().removeIf(name -> !packages.contains(packageOf(name)));
    return between(new ClassFiles(Collections.emptyNavigableMap()), all);
  }

  public static String packageOf(String type) {
    return type.substring(0, Math.max(0, type.lastIndexOf('/'))).replace('/', '.');
  }

  /** The same, apart from the classes under a package. */
  public Edit without(String other) {
    var kept = new TreeMap<>(classes);
    kept.keySet().removeIf(name -> name.startsWith(other.replace('.', '/') + '/'));
    return new Edit(kept);
  }

  public boolean isEmpty() {
    return classes.isEmpty();
  }
}
