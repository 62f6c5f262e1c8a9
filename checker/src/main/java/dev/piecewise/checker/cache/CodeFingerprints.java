package dev.piecewise.checker.cache;

import dev.piecewise.checker.Suite;
import dev.piecewise.checker.engine.DefaultCheckEngine;
import dev.piecewise.checker.search.TimeSlicedRunner;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URL;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Hashes all that a suite's checks can depend on: every class that the suite or the checker names,
 * directly or through others, as the class loader would find it, and the JDK. Bounds, workloads and
 * settings are made by that code, so they are covered with it.
 */
public final class CodeFingerprints {
  /** What is known of a suite. */
  public sealed interface Fingerprint {}

  /**
   * @param platform a hash of all else: the JDK, the checker and, if it counts, the class path
   * @param classes a hash for each class outside the checker, with its nested ones
   */
  public record Hash(String value, String platform, Map<String, String> classes)
      implements Fingerprint {}

  /** Its verdicts cannot be remembered. */
  public record Unknowable(String why) implements Fingerprint {}

  /** Where a log goes is no input to a check, though a logger reads properties to find out. */
  private static final String LOGGING = "org/slf4j/";

  private static final List<String> JDK_PROPERTIES =
      List.of("java.vendor", "java.vm.name", "java.vm.version", "java.runtime.version", "os.arch");

  private final ClassLoader loader;
  private final ClassPath classPath;
  private final CodeHashes hashes;
  private final Map<String, ClassDependencies> facts = new ConcurrentHashMap<>();

  /** The checker's own reflection is on classes that the suite names, and its clock is effort. */
  private final SortedSet<String> checker;

  private String wholeClassPath;

  /** Reads each class once, so a later change shows only to a new instance. */
  public CodeFingerprints(ClassLoader loader, ClassPath classPath) {
    this(loader, classPath, new CodeHashes(Map.of()));
  }

  private CodeFingerprints(ClassLoader loader, ClassPath classPath, CodeHashes hashes) {
    this.hashes = hashes;
    this.loader = loader;
    this.classPath = classPath;
    checker = reachableFrom(DefaultCheckEngine.class, TimeSlicedRunner.class, VerdictCache.class);
  }

  /** For the classes of this process. */
  public static CodeFingerprints ofThisProcess() {
    return ofThisProcess(new CodeHashes(Map.of()));
  }

  public static CodeFingerprints ofThisProcess(CodeHashes hashes) {
    return new CodeFingerprints(
        CodeFingerprints.class.getClassLoader(), ClassPath.ofThisProcess(), hashes);
  }

  public Fingerprint of(Class<? extends Suite> suite) {
    try {
      return hash(suite);
    } catch (IllegalArgumentException | UncheckedIOException e) {
      return new Unknowable("some class file cannot be read: " + e.getMessage());
    }
  }

  private Fingerprint hash(Class<? extends Suite> suite) {
    var parts = new TreeMap<String, String>();
    JDK_PROPERTIES.forEach(name -> parts.put(name, System.getProperty(name)));
    parts.put("assertions", String.valueOf(suite.desiredAssertionStatus()));
    parts.put("suite", suite.getName());
    if (factsOf(nameOf(suite)).equals(ClassDependencies.ABSENT)) {
      return new Unknowable("its class file cannot be read");
    }
    checker.forEach(name -> parts.put(name, factsOf(name).hash()));
    SortedSet<String> own = reachableFrom(suite);
    own.removeAll(checker);
    for (String name : own) {
      ClassDependencies found = factsOf(name);
      parts.put(name, found.hash());
      if (found.outsideInput() != null) {
        return new Unknowable((name + " uses " + found.outsideInput()).replace('/', '.'));
      } else if (found.lookup() != null) {
        parts.put("class path", wholeClassPath());
      }
    }
    var classes = new TreeMap<String, String>();
    own.forEach(name -> classes.merge(outerOf(name), parts.get(name), (a, b) -> Hashes.of(a + b)));
    String value = Hashes.of(parts);
    parts.keySet().removeAll(own);
    return new Hash(value, Hashes.of(parts), classes);
  }

  /** The outer classes that some machines can lead to. */
  Set<String> usedBy(List<Class<?>> machines) {
    return reachableFrom(machines.toArray(Class<?>[]::new)).stream()
        .map(CodeFingerprints::outerOf)
        .collect(Collectors.toSet());
  }

  private static String outerOf(String name) {
    return name.replaceFirst("\\$.*", "").replace('/', '.');
  }

  private SortedSet<String> reachableFrom(Class<?>... roots) {
    var all = new TreeSet<String>();
    List<String> level = Stream.of(roots).map(CodeFingerprints::nameOf).toList();
    while (!level.isEmpty()) {
      all.addAll(level);
      level =
          level.parallelStream()
              .flatMap(name -> factsOf(name).names().stream())
              .filter(
                  name ->
                      !all.contains(name) && !name.startsWith("java/") && !name.startsWith(LOGGING))
              .distinct()
              .toList();
    }
    return all;
  }

  private static String nameOf(Class<?> type) {
    return type.getName().replace('.', '/');
  }

  private ClassDependencies factsOf(String name) {
    return facts.computeIfAbsent(name, this::read);
  }

  private ClassDependencies read(String name) {
    URL place = loader.getResource(name + ".class");
    if (place == null || place.getProtocol().equals("jrt")) {
      return ClassDependencies.ABSENT;
    }
    try (InputStream bytes = loader.getResourceAsStream(name + ".class")) {
      return ClassDependencies.of(bytes.readAllBytes(), hashes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Code that looks things up by name may depend on anything that is there to be found. */
  private String wholeClassPath() {
    if (wholeClassPath == null) {
      wholeClassPath = classPath.hashOfContents();
    }
    return wholeClassPath;
  }
}
