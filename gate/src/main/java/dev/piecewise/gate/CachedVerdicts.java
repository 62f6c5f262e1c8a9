package dev.piecewise.gate;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Result;
import dev.piecewise.checker.Suite;
import dev.piecewise.checker.agent.ExecutedMethods;
import dev.piecewise.checker.agent.MethodSet;
import dev.piecewise.checker.cache.ChangesSincePass;
import dev.piecewise.checker.cache.ClassPath;
import dev.piecewise.checker.cache.CodeFingerprints;
import dev.piecewise.checker.cache.CodeHashes;
import dev.piecewise.checker.cache.FullRun;
import dev.piecewise.checker.cache.SearchEffort;
import dev.piecewise.checker.cache.VerdictCache;
import dev.piecewise.checker.cache.VerdictCache.Remembered;
import dev.piecewise.checker.coverage.CoverageHits;
import dev.piecewise.checker.coverage.PieceCoverage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/** One command's use of remembered verdicts, and what its checks have reached, now or before. */
final class CachedVerdicts {
  private final VerdictCache verdictCache;
  private final Consumer<String> say;
  private final String classesAtFirst = ClassPath.ofThisProcess().stamp();
  private final Map<Class<? extends Suite>, CodeFingerprints.Fingerprint> bySuite = new HashMap<>();
  private final Set<Class<? extends Suite>> unknowable = new HashSet<>();
  private final Map<String, ChangesSincePass> changes = new HashMap<>();

  /** Of the checks that have run or been recalled, by their names. */
  private final Map<String, Remembered> runs = new TreeMap<>();

  private boolean keepsMethods;

  /** Null until it is needed: under --all, a search need not wait for it. */
  private CodeFingerprints codeFingerprints;

  private CodeHashes codeHashes;

  CachedVerdicts(Path folder, Consumer<String> say) {
    verdictCache = new VerdictCache(folder);
    this.say = say;
  }

  private synchronized CodeFingerprints.Fingerprint fingerprintOf(Class<? extends Suite> suite) {
    if (codeFingerprints == null) {
      codeHashes = verdictCache.codeHashes();
      codeFingerprints = CodeFingerprints.ofThisProcess(codeHashes);
    }
    return bySuite.computeIfAbsent(suite, codeFingerprints::of);
  }

  /** Empty if the verdicts of its suite cannot be remembered, which is said once. */
  private Optional<CodeFingerprints.Hash> codeOf(Catalogue.Entry entry) {
    CodeFingerprints.Fingerprint found = fingerprintOf(entry.suite());
    if (found instanceof CodeFingerprints.Unknowable(String why) && unknowable.add(entry.suite())) {
      say.accept(
          "The verdicts of " + entry.suite().getSimpleName() + " are never remembered: " + why);
    }
    return found instanceof CodeFingerprints.Hash code ? Optional.of(code) : Optional.empty();
  }

  /** Hashes their code on another thread, so that this is not left until the time is up. */
  void prepareFor(List<Catalogue.Entry> entries) {
    Thread.ofPlatform()
        .daemon()
        .start(() -> entries.forEach(entry -> fingerprintOf(entry.suite())));
  }

  /** Takes which passes will do. */
  Optional<Result> recall(Catalogue.Entry entry, SearchEffort asked, Predicate<Remembered> fits) {
    return recall(entry, code -> verdictCache.recall(entry.check(), code, asked).filter(fits));
  }

  Optional<Result> recall(Catalogue.Entry entry, FullRun fullRun) {
    return recall(entry, code -> fullRun.recall(entry.check(), code));
  }

  private Optional<Result> recall(
      Catalogue.Entry entry, Function<CodeFingerprints.Hash, Optional<Remembered>> source) {
    Optional<Remembered> found = codeOf(entry).flatMap(source);
    found.ifPresent(it -> runs.put(entry.check().name(), it));
    return found.map(Remembered::result);
  }

  /** Has it keep the methods that {@link ExecutedMethods} records. */
  void keepMethods() {
    keepsMethods = true;
  }

  private Remembered runOf(Catalogue.Entry entry, Result result) {
    return new Remembered(
        result,
        ((CoverageHits) entry.check().onlooker()).items(),
        keepsMethods ? Optional.of(ExecutedMethods.of(entry.check().name())) : Optional.empty());
  }

  /** Takes the results of {@link #observed} checks, whether or not they are to be learned. */
  void note(List<Catalogue.Entry> entries, List<Result> results) {
    for (int index = 0; index < entries.size(); index++) {
      runs.put(entries.get(index).check().name(), runOf(entries.get(index), results.get(index)));
    }
  }

  /** What each check that has run or been recalled executed, where that is known. */
  List<MethodSet> methods() {
    return runs.values().stream().flatMap(it -> it.methods().stream()).toList();
  }

  /** Those of some checks that have passed, but for suites that are never remembered. */
  List<FullRun.Pass> passesOf(List<Catalogue.Entry> entries) {
    return entries.stream()
        .flatMap(
            it ->
                codeOf(it)
                    .map(code -> new FullRun.Pass(code, runs.get(it.check().name())))
                    .stream())
        .toList();
  }

  /**
   * Classes are loaded as they are needed, so a build during the run may have mixed two versions.
   */
  boolean wereClassesRebuilt() {
    ClassPath classes = ClassPath.ofThisProcess();
    return classes.isNewerThanThisProcess() || !classes.stamp().equals(classesAtFirst);
  }

  /** The same check, with an eye on what it reaches. */
  static Catalogue.Entry observed(Catalogue.Entry entry) {
    return new Catalogue.Entry(entry.check().observedBy(new CoverageHits()), entry.suite());
  }

  /**
   * Takes results that it has {@linkplain #note noted}.
   *
   * @param given empty if the checks were called off
   */
  void learn(
      List<Catalogue.Entry> entries,
      List<Result> results,
      Optional<SearchEffort> given,
      boolean takesPasses) {
    var codes = new TreeMap<Integer, CodeFingerprints.Hash>();
    for (int index = 0; index < entries.size(); index++) {
      int at = index;
      Result result = results.get(at);
      if (VerdictCache.isWorthLearning(result) && (takesPasses || !result.verdict().passed())) {
        codeOf(entries.get(at)).ifPresent(code -> codes.put(at, code));
      }
    }
    if (wereClassesRebuilt()) {
      say.accept("Classes were rebuilt during this run, so its verdicts are not remembered.");
      return;
    }
    try {
      if (!codes.isEmpty()) {
        verdictCache.keep(codeHashes);
      }
      for (int index : codes.keySet()) {
        noteChanges(results.get(index), codes.get(index));
        verdictCache.learn(runs.get(entries.get(index).check().name()), codes.get(index), given);
      }
    } catch (IOException e) {
      say.accept("Some verdicts could not be remembered: " + e);
    }
  }

  private synchronized void noteChanges(Result result, CodeFingerprints.Hash code) {
    // Telling what has changed calls the factories, so it would throw or hang as they did.
    if (result.violation().filter(it -> !it.promise().startsWith("the factory of ")).isPresent()) {
      verdictCache
          .lastPass(result.check())
          .flatMap(then -> ChangesSincePass.between(then, code, result.check(), codeFingerprints))
          .ifPresent(found -> changes.put(result.check().name(), found));
    }
  }

  /** The classes on which the suites of some checks are known to depend. */
  Set<String> classesOf(List<Catalogue.Entry> entries) {
    var classes = new HashSet<String>();
    entries.forEach(
        entry -> codeOf(entry).ifPresent(code -> classes.addAll(code.classes().keySet())));
    return classes;
  }

  /** For a check that has failed, if it has ever passed here. */
  Optional<ChangesSincePass> changesOf(Check check) {
    return Optional.ofNullable(changes.get(check.name()));
  }

  /** What these checks have reached, in this run or in the one that is remembered. */
  List<PieceCoverage> coverageOf(List<Catalogue.Entry> selected) {
    var reached = new HashSet<CoverageHits.Item>();
    runs.values().forEach(it -> reached.addAll(it.reached()));
    return reached.isEmpty()
        ? List.of()
        : PieceCoverage.of(selected.stream().map(Catalogue.Entry::check).toList(), reached);
  }
}
