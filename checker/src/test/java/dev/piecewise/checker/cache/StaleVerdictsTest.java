package dev.piecewise.checker.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Options;
import dev.piecewise.checker.Result;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.Suite;
import dev.piecewise.checker.module.ImmutableLists;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compiles a small project, changes one thing, and sees whether its pass is still believed. */
class StaleVerdictsTest {
  private static final SearchEffort DECLARED = SearchEffort.asDeclared(1);

  private final Map<String, String> sources =
      new HashMap<>(
          Map.of(
              "Checks",
              """
              public class Checks implements Suite {
                public List<Check> checks() {
                  return List.of(
                      Check.named("c")
                          .of(Piece.real("p").bind(_ -> new Server(), Server.FACE).start(Server.FACE.at(0)))
                          .invariant("small", view -> view.inFlight() < 5)
                          .search(Search.deep(Bounds.standard().timers(3), 10, 10)));
                }
              }\
              """,
              "Server",
              """
              class Server implements Machine<Message> {
                static final Interface<Message> FACE = Interface.of("s", Message.class);
                public void receive(Message message, Context context) {
                  if (context.choose(Limits.MOST) == 99) {
                    Rare.run();
                  }
                }
              }\
              """,
              "Message",
              "sealed interface Message { record Unsent(int first) implements Message {} }",
              "Limits",
              "class Limits { static final int MOST = 100; }",
              "Rare",
              "class Rare { static void run() { Rarer.count = 1; } }",
              "Rarer",
              "class Rarer { static long count = 7; }",
              "Neighbour",
              "class Neighbour { int size = 11; }"));

  @TempDir Path folder;
  private final List<Path> firstOnThePath = new ArrayList<>();
  private int builds;

  private record Build(Check check, CodeFingerprints.Fingerprint fingerprint) {
    CodeFingerprints.Hash hash() {
      return (CodeFingerprints.Hash) fingerprint;
    }
  }

  private Path compile() throws IOException {
    Path classes = Files.createDirectory(folder.resolve("classes" + builds++));
    var arguments = new ArrayList<>(List.of("-proc:none", "-d", classes.toString()));
    for (var source : sources.entrySet()) {
      String text =
          "import dev.piecewise.checker.*; import dev.piecewise.machine.*; import java.util.*;\n";
      arguments.add(
          Files.writeString(folder.resolve(source.getKey() + ".java"), text + source.getValue())
              .toString());
    }
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(null, null, null, arguments.toArray(String[]::new)))
        .isZero();
    return classes;
  }

  private Build build() throws Exception {
    List<Path> path = ImmutableLists.plus(firstOnThePath, compile());
    var urls = new ArrayList<URL>();
    for (Path entry : path) {
      urls.add(entry.toUri().toURL());
    }
    var loader = new URLClassLoader(urls.toArray(URL[]::new), getClass().getClassLoader());
    Class<? extends Suite> suite = loader.loadClass("Checks").asSubclass(Suite.class);
    Check check = suite.getConstructor().newInstance().checks().getFirst();
    return new Build(check, new CodeFingerprints(loader, new ClassPath(path)).of(suite));
  }

  private void edit(String source, String from, String to) {
    assertThat(sources.get(source)).contains(from);
    sources.put(source, sources.get(source).replace(from, to));
  }

  private VerdictCache verdicts() {
    return new VerdictCache(folder.resolve("verdicts"));
  }

  private void learn(Build build, Check check, Optional<SearchEffort> given) throws IOException {
    Result result = check.run(Options.standard().threads(1).traces(folder));
    verdicts()
        .learn(
            new VerdictCache.Remembered(result, Set.of(), Optional.empty()), build.hash(), given);
  }

  private Build pass(SearchEffort given) throws Exception {
    Build build = build();
    learn(build, build.check, Optional.of(given));
    assertThat(isRemembered(build, given)).isTrue();
    return build;
  }

  private boolean isRemembered(Build build, SearchEffort asked) {
    return verdicts().recall(build.check, build.hash(), asked).isPresent();
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "a handler, Server, == 99, == 98",
    "a lambda, Checks, < 5, < 6",
    "a bound, Checks, timers(3), timers(4)",
    "an inlined constant, Limits, 100, 101",
    "a class that no run has loaded, Rarer, 7, 8",
    "a message that nobody names, Message, int first, long first"
  })
  void aChangeRunsItAgain(String what, String source, String from, String to) throws Exception {
    pass(DECLARED);
    edit(source, from, to);
    assertThat(isRemembered(build(), DECLARED)).as(what).isFalse();
  }

  @Test
  void aChangeElsewhereDoesNot() throws Exception {
    pass(DECLARED);
    edit("Neighbour", "11", "12");
    Build build = build();
    Result result = verdicts().recall(build.check, build.hash(), DECLARED).orElseThrow().result();
    assertThat(result.report()).startsWith("remembered").contains("sampled at", "10 runs");
  }

  @Test
  void aLibraryThatComesFirstOnTheClassPathCounts() throws Exception {
    pass(DECLARED);
    edit("Rarer", "7", "8");
    firstOnThePath.add(compile());
    edit("Rarer", "8", "7");
    assertThat(isRemembered(build(), DECLARED)).isFalse();
  }

  @Test
  void codeThatLooksThingsUpByNameDependsOnEverything() throws Exception {
    edit("Rare", "Rarer.count = 1;", "Rare.class.getResource(\"Neigh\" + \"bour.class\");");
    pass(DECLARED);
    edit("Neighbour", "11", "12");
    assertThat(isRemembered(build(), DECLARED)).isFalse();
  }

  @Test
  void codeThatReadsAPropertyIsNeverRemembered() throws Exception {
    edit("Rarer", "7", "Long.getLong(\"count\", 7)");
    assertThat(build().fingerprint)
        .isEqualTo(new CodeFingerprints.Unknowable("Rarer uses java.lang.Long.getLong"));
  }

  @Test
  void anotherJdkRunsItAgain() throws Exception {
    pass(DECLARED);
    String version = System.setProperty("java.vm.version", "another");
    try {
      assertThat(isRemembered(build(), DECLARED)).isFalse();
    } finally {
      System.setProperty("java.vm.version", version);
    }
  }

  @Test
  void aSampleCountsOnlyForItsSeedAndForNoMoreEffort() throws Exception {
    Duration minute = Duration.ofMinutes(1);
    Build build = pass(SearchEffort.timed(1, minute, 8, 100));
    assertThat(isRemembered(build, SearchEffort.timed(1, minute, 4, 100))).isTrue();
    assertThat(
            List.of(
                DECLARED,
                SearchEffort.timed(2, minute, 8, 100),
                SearchEffort.timed(1, minute.plusSeconds(1), 8, 100),
                SearchEffort.timed(1, minute, 9, 100),
                SearchEffort.timed(1, minute, 8, 1)))
        .noneMatch(asked -> isRemembered(build, asked));
  }

  @Test
  void anExhaustedSearchCountsAgainstTheClockOnlyIfItMadeTheSameRandomRuns() throws Exception {
    Build build = build();
    Check exhaustive = build.check.search(Search.exhaustive(Bounds.standard()));
    SearchEffort aDay = SearchEffort.timed(2, Duration.ofDays(1), 64, 1);
    learn(build, exhaustive, Optional.empty());
    assertThat(isRemembered(build, SearchEffort.asDeclared(2))).isTrue();
    learn(build, exhaustive, Optional.of(SearchEffort.asDeclared(2)));
    learn(build, exhaustive, Optional.of(SearchEffort.timed(1, Duration.ofDays(1), 64, 1)));
    assertThat(isRemembered(build, aDay)).isFalse();

    learn(build, exhaustive, Optional.of(SearchEffort.timed(2, Duration.ofSeconds(1), 1, 9)));
    assertThat(isRemembered(build, aDay)).isTrue();
  }

  @Test
  void aSampleThatWasCalledOffIsNotKept() throws Exception {
    Build build = build();
    learn(build, build.check, Optional.empty());
    assertThat(folder.resolve("verdicts")).doesNotExist();
  }

  @Test
  void aViolationUnderAnotherSeedWipesOutThePass() throws Exception {
    Build build = pass(DECLARED);
    learn(
        build, build.check.invariant("never", _ -> false), Optional.of(SearchEffort.asDeclared(2)));
    assertThat(isRemembered(build, DECLARED)).isFalse();
  }

  @Test
  void soDoesAGoalThatIsNeverReached() throws Exception {
    Build build = pass(DECLARED);
    learn(build, build.check.reachesMark("the moon"), Optional.of(SearchEffort.asDeclared(2)));
    assertThat(isRemembered(build, DECLARED)).isFalse();
  }

  @Test
  void aBuildDuringARunShows() throws Exception {
    Path classes = compile();
    var path = new ClassPath(List.of(classes));
    String before = path.stamp();
    assertThat(path.stamp()).isEqualTo(before);
    Files.copy(
        classes.resolve("Rare.class"),
        classes.resolve("Rarer.class"),
        StandardCopyOption.REPLACE_EXISTING);
    assertThat(path.stamp()).isNotEqualTo(before);
  }

  @Test
  void aDamagedFileIsNotBelieved() throws Exception {
    Build build = pass(DECLARED);
    try (Stream<Path> files = Files.walk(folder.resolve("verdicts"))) {
      Path file =
          files.filter(it -> it.toString().endsWith(".declared-1")).findFirst().orElseThrow();
      Files.writeString(file, Files.readString(file).replace("sampled", "exhausted"));
    }
    assertThat(isRemembered(build, DECLARED)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "new Scanner(java.nio.file.Path.of(\"workload\"))",
        "new java.util.zip.ZipFile(\"workload\")",
        "javax.xml.parsers.DocumentBuilderFactory.newInstance().newDocumentBuilder().parse(\"a\")",
        "new Random()",
        "Math.random()"
      })
  void codeWithAnyOtherInputIsNeverRemembered(String input) throws Exception {
    edit("Rare", "Rarer.count = 1;", "try { " + input + "; } catch (Exception e) {}");
    assertThat(build().fingerprint).isInstanceOf(CodeFingerprints.Unknowable.class);
  }

  @Test
  void aBuildBeforeTheFirstLookAtTheClassesShows() throws Exception {
    assertThat(new ClassPath(List.of(compile())).isNewerThanThisProcess()).isTrue();
  }
}
