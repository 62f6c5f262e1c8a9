package dev.piecewise.checker.cache;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Result;
import dev.piecewise.checker.Verdict;
import dev.piecewise.checker.agent.MethodSet;
import dev.piecewise.checker.coverage.CoverageHits;
import dev.piecewise.checker.step.SearchInconclusive;
import java.io.File;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The passes that a folder remembers. Nothing else is kept: a check that failed, or could not
 * decide, runs again. A file that is missing or damaged costs a run, and no more.
 */
public final class VerdictCache {
  /** Enough to go back and forth between a few branches. */
  private static final int KEPT_FOR_EACH_CHECK = 16;

  private static final String LAST_PASS = "last-pass";
  private static final String CODE_HASHES = "code-hashes";
  private static final String CHECKSUM = "#checksum ";

  /**
   * A result, with what its search reached.
   *
   * @param methods those that it executed, if they were recorded
   */
  public record Remembered(
      Result result, Set<CoverageHits.Item> reached, Optional<MethodSet> methods) {}

  private final Path folder;

  public VerdictCache(Path folder) {
    this.folder = folder;
  }

  /** A pass of the same code that looked at least as hard, or looked everywhere. */
  public Optional<Remembered> recall(Check check, CodeFingerprints.Hash code, SearchEffort asked) {
    return Stream.of(asked, asked.outsideGate())
        .flatMap(effort -> Stream.of(exhaustedAt(effort), nameOf(effort)))
        .distinct()
        .map(kind -> fileOf(check, code, kind))
        .flatMap(file -> read(file).stream())
        .filter(it -> it.getProperty("key").equals(keyOf(check, code)))
        .filter(
            it ->
                it.getProperty("verdict").equals("exhausted")
                    || new SearchEffort(
                            number(it, "seed"),
                            Double.parseDouble(it.getProperty("core seconds")),
                            Boolean.parseBoolean(it.getProperty("of gate")))
                        .covers(asked))
        .findFirst()
        .map(it -> remembered(check, it));
  }

  /**
   * Keeps a pass. A violation or an alarm wipes out the passes of the same code, since they have
   * been shown not to have looked hard enough.
   *
   * @param given empty if the run was called off before its time
   */
  public void learn(Remembered run, CodeFingerprints.Hash code, Optional<SearchEffort> given)
      throws IOException {
    Result result = run.result;
    Check check = result.check();
    if (refutesPasses(result)) {
      for (Path file : filesOf(check)) {
        if (file.getFileName().toString().startsWith(keyOf(check, code))) {
          Files.deleteIfExists(file);
        }
      }
    } else if (result.verdict() == Verdict.EXHAUSTED) {
      SearchEffort declared = SearchEffort.asDeclared(0);
      Properties entry = describe(run, code, declared);
      // The gate has only a few of its passes confirmed in a second JVM.
      if (given.filter(SearchEffort::ofGate).isEmpty()) {
        write(fileOf(check, code, exhaustedAt(declared)), entry);
      }
      if (given.filter(SearchEffort::isTimed).isPresent()) {
        write(fileOf(check, code, exhaustedAt(given.get())), entry);
      }
    } else if (result.verdict() == Verdict.SAMPLED && given.isPresent()) {
      write(fileOf(check, code, nameOf(given.get())), describe(run, code, given.get()));
    }
    if (result.verdict() == Verdict.EXHAUSTED || (result.verdict().passed() && given.isPresent())) {
      var classes = new Properties();
      classes.putAll(code.classes());
      write(folderOf(check).resolve(LAST_PASS), classes);
    }
    List<Path> files = filesOf(check);
    for (Path old : files.subList(0, Math.max(0, files.size() - KEPT_FOR_EACH_CHECK))) {
      Files.deleteIfExists(old);
    }
  }

  /** A search that merely ran out of time or memory changes nothing that is remembered. */
  public static boolean isWorthLearning(Result result) {
    return result.verdict().passed() || refutesPasses(result);
  }

  private static boolean refutesPasses(Result result) {
    return result.verdict() == Verdict.VIOLATED
        || (result.verdict() == Verdict.INCONCLUSIVE
            && SearchInconclusive.raisesAlarm(result.summary()));
  }

  /** The hashes of the classes with which a check last ran and passed. */
  public Optional<Map<String, String>> lastPass(Check check) {
    return readMap(folderOf(check).resolve(LAST_PASS));
  }

  public CodeHashes codeHashes() {
    return new CodeHashes(readMap(folder.resolve(CODE_HASHES)).orElse(Map.of()));
  }

  public void keep(CodeHashes hashes) throws IOException {
    var entry = new Properties();
    entry.putAll(hashes.news());
    if (!entry.isEmpty()) {
      write(folder.resolve(CODE_HASHES), entry);
    }
  }

  private static Optional<Map<String, String>> readMap(Path file) {
    return read(file)
        .map(
            it ->
                it.stringPropertyNames().stream()
                    .collect(Collectors.toMap(name -> name, it::getProperty)));
  }

  private static Properties describe(
      Remembered run, CodeFingerprints.Hash code, SearchEffort searchEffort) {
    Properties entry = describe(run);
    Map.of(
            "key", keyOf(run.result.check(), code),
            "seed", searchEffort.seed(),
            "core seconds", searchEffort.coreSeconds(),
            "of gate", searchEffort.ofGate())
        .forEach((name, value) -> entry.setProperty(name, value.toString()));
    return entry;
  }

  static Properties describe(Remembered run) {
    Result result = run.result;
    var entry = new Properties();
    Map.of(
            "verdict", result.verdict().name().toLowerCase(Locale.ROOT),
            "when", Instant.now().truncatedTo(ChronoUnit.SECONDS),
            "states", result.states(),
            "schedules", result.schedules(),
            "steps", result.steps(),
            "summary", result.summary(),
            "reached",
                run.reached.stream()
                    .map(CoverageHits.Item::toLine)
                    .collect(Collectors.joining("\n")))
        .forEach((name, value) -> entry.setProperty(name, value.toString()));
    run.methods.ifPresent(it -> entry.setProperty("methods", it.toText()));
    return entry;
  }

  static Optional<MethodSet> methodsOf(Properties entry) {
    return Optional.ofNullable(entry.getProperty("methods")).map(MethodSet::ofText);
  }

  static Remembered remembered(Check check, Properties entry) {
    var result =
        new Result(
            check,
            Verdict.REMEMBERED,
            number(entry, "states"),
            0,
            number(entry, "schedules"),
            number(entry, "steps"),
            0,
            List.of(),
            "%s at %s: %s".formatted(entry.get("verdict"), entry.get("when"), entry.get("summary")),
            Optional.empty(),
            Optional.empty());
    return new Remembered(
        result,
        entry
            .getProperty("reached")
            .lines()
            .map(CoverageHits.Item::ofLine)
            .collect(Collectors.toSet()),
        methodsOf(entry));
  }

  private static long number(Properties entry, String name) {
    return Long.parseLong(entry.getProperty(name));
  }

  private static String keyOf(Check check, CodeFingerprints.Hash code) {
    return Hashes.of(List.of(check.name(), code.value()));
  }

  /**
   * Against the clock, random runs go before an exhaustive search. They apply step rules and exceed
   * its bounds, so only a search that made the same runs stands for it.
   */
  private static String exhaustedAt(SearchEffort effort) {
    return effort.isTimed() ? "exhausted-" + nameOf(effort) : "exhausted";
  }

  private static String nameOf(SearchEffort searchEffort) {
    String kind = searchEffort.ofGate() ? "gate-" : searchEffort.isTimed() ? "timed-" : "declared-";
    return kind + searchEffort.seed();
  }

  private Path folderOf(Check check) {
    return folder.resolve(check.name().replaceAll("[^\\w.-]", "_") + ".passes");
  }

  private Path fileOf(Check check, CodeFingerprints.Hash code, String kind) {
    return folderOf(check).resolve(keyOf(check, code) + "." + kind);
  }

  /** Oldest first. Another process may be deleting them. */
  private List<Path> filesOf(Check check) {
    return Stream.of(Objects.requireNonNullElse(folderOf(check).toFile().listFiles(), new File[0]))
        .map(file -> Map.entry(file.toPath(), file.lastModified()))
        .sorted(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey)
        .toList();
  }

  private static void write(Path file, Properties entry) throws IOException {
    Files.createDirectories(file.getParent());
    Files.writeString(file, textOf(entry));
  }

  static String textOf(Properties entry) throws IOException {
    var text = new StringWriter();
    entry.store(text, null);
    return text + CHECKSUM + Hashes.of(text);
  }

  private static Optional<Properties> read(Path file) {
    try {
      return parse(Files.readString(file));
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  /** Empty if it is damaged. */
  static Optional<Properties> parse(String text) throws IOException {
    String body = text.substring(0, Math.max(0, text.lastIndexOf(CHECKSUM)));
    if (!text.equals(body + CHECKSUM + Hashes.of(body))) {
      return Optional.empty();
    }
    var entry = new Properties();
    entry.load(new StringReader(body));
    return Optional.of(entry);
  }
}
