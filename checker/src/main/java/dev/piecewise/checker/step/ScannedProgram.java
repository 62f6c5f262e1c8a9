package dev.piecewise.checker.step;

import dev.piecewise.checker.CompositionError;
import dev.piecewise.checker.Suite;
import dev.piecewise.checker.value.Values;
import java.lang.reflect.Field;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Code that is read as a whole, since one part may make a set and another see its order. Reading
 * takes seconds, so it has a thread of its own, and nobody need wait for it beyond their time.
 *
 * @param roots all their methods are read, with those of every class that they construct
 * @param held the fields that already lead to an unordered set or map, and whether it is nested
 * @param driven whether it is a library and its driver
 */
public record ScannedProgram(Set<Class<?>> roots, Map<Field, Boolean> held, boolean driven) {
  private static final long MILLIS_BETWEEN_CLOCK_READINGS = 50;

  private static final Executor READER =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("piecewise-reader").daemon().factory());

  private static final Map<ScannedProgram, CompletableFuture<Optional<String>>> FINDINGS =
      new ConcurrentHashMap<>();

  /** All that a suite can make. */
  public static ScannedProgram of(Class<? extends Suite> suite) {
    return new ScannedProgram(Set.of(suite), Map.of(), false);
  }

  /**
   * What is known of a check that has no suite.
   *
   * @param classes of its machines and monitors
   * @param functions its predicates and factories
   */
  static ScannedProgram ofParts(Collection<Class<?>> classes, Collection<?> functions) {
    var held = new HashMap<Field, Boolean>();
    for (Object function : functions) {
      Values.forEachUnordered(
          function, (field, nested) -> held.merge(field, nested, Boolean::logicalOr));
    }
    return new ScannedProgram(
        Stream.concat(classes.stream(), functions.stream().map(Object::getClass))
            .collect(Collectors.toSet()),
        held,
        false);
  }

  /** Takes the classes of a driver and of its factory, and of their suite or null. */
  public static ScannedProgram ofLibrary(Class<?> driver, Class<?> factory, Class<?> suite) {
    return new ScannedProgram(
        Stream.concat(Stream.of(driver, factory), Stream.ofNullable(suite))
            .collect(Collectors.toSet()),
        Map.of(),
        true);
  }

  private CompletableFuture<Optional<String>> beginReading() {
    return FINDINGS.computeIfAbsent(
        this,
        _ -> CompletableFuture.supplyAsync(() -> NondeterminismScanner.findingOf(this), READER));
  }

  /**
   * Waits until it has been read, or the time is up. Returns whether it has. The reading goes on.
   */
  public boolean isReadBefore(BooleanSupplier timeUp) {
    CompletableFuture<?> reading = beginReading().exceptionally(_ -> null);
    while (!reading.isDone() && !timeUp.getAsBoolean()) {
      reading
          .copy()
          .completeOnTimeout(null, MILLIS_BETWEEN_CLOCK_READINGS, TimeUnit.MILLISECONDS)
          .join();
    }
    return reading.isDone();
  }

  /**
   * Waits until it has been read.
   *
   * @param owner the suite or check, for the report
   * @throws CompositionError if it can tell one JVM from another
   * @throws SearchInconclusive if the time is up first
   */
  public void requireDeterministic(String owner, BooleanSupplier timeUp) {
    if (!isReadBefore(timeUp)) {
      throw new SearchInconclusive(ResourceLimits.OUT_OF_TIME + " while its code was being read");
    }
    Optional<String> finding;
    try {
      finding = beginReading().join();
    } catch (CompletionException wrapper) {
      FINDINGS.remove(this);
      if (wrapper.getCause() instanceof OutOfMemoryError) {
        throw new SearchInconclusive(ResourceLimits.OUT_OF_MEMORY);
      }
      throw wrapper.getCause() instanceof RuntimeException cause ? cause : wrapper;
    }
    if (finding.isPresent()) {
      throw new CompositionError(
          "The code of %s is not deterministic: %s. Where order can show, use a list, or a set or"
              + " map that is sorted from the start. docs/soundness.md tells what else is refused.",
          owner, finding.get());
    }
  }
}
