package dev.piecewise.gate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.Plan;
import dev.piecewise.checker.Result;
import dev.piecewise.checker.Suite;
import dev.piecewise.checker.Verdict;
import dev.piecewise.checker.step.ResourceLimits;
import dev.piecewise.cli.Verb;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import dev.piecewise.store.admin.Exit;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Enumeration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Once its time is up, {@code check} neither does nor awaits work that no verdict needs. */
public class OvertimeTest {
  private static final Interface<Object> FACE = Interface.of("idle", Object.class);

  @TempDir Path folder;

  record Idle() implements Machine<Object> {
    @Override
    public void receive(Object message, Context context) {}
  }

  /** Runs something whenever its machine is made. */
  private static Piece idle(Runnable onMaking) {
    return Piece.real("idle")
        .bind(
            _ -> {
              onMaking.run();
              return new Idle();
            },
            FACE)
        .start(FACE.at(0));
  }

  /** To hash it shows: it has no class file, so its verdicts are said to be never remembered. */
  private static final Suite UNKNOWABLE = List::of;

  @Test
  void codeIsHashedOnlyForAVerdictThatIsWorthRemembering() {
    var said = new ArrayList<String>();
    var cachedVerdicts = new CachedVerdicts(folder, said::add);
    Check check = Check.named("idle");
    var entries =
        List.of(CachedVerdicts.observed(new Catalogue.Entry(check, UNKNOWABLE.getClass())));

    cachedVerdicts.learn(
        entries,
        ended(check, Verdict.INCONCLUSIVE, ResourceLimits.OUT_OF_TIME),
        Optional.empty(),
        true);
    assertThat(said).noneMatch(line -> line.contains("never remembered"));

    List<Result> exhausted = ended(check, Verdict.EXHAUSTED, "one state");
    cachedVerdicts.note(entries, exhausted);
    cachedVerdicts.learn(entries, exhausted, Optional.empty(), true);
    assertThat(said).anyMatch(line -> line.contains("never remembered"));
  }

  private static List<Result> ended(Check check, Verdict verdict, String summary) {
    return List.of(
        new Result(
            check, verdict, 0, 0, 0, 0, 0, List.of(), summary, Optional.empty(), Optional.empty()));
  }

  @Test
  void noFactoryIsCalledToReportThatNothingWasReached() {
    var made = new AtomicInteger();
    Check check = Check.named("idle").of(idle(made::incrementAndGet));
    new CachedVerdicts(folder, _ -> {})
        .coverageOf(List.of(new Catalogue.Entry(check, UNKNOWABLE.getClass())));
    assertThat(made).hasValue(0);
  }

  /** Its plan is not verified until the command has ended, or has been seen to wait for it. */
  public static final class SlowToVerify implements Suite {
    static final CompletableFuture<Thread> COMMAND = new CompletableFuture<>();
    static final CompletableFuture<Boolean> BEGUN = new CompletableFuture<>();
    static final CompletableFuture<Boolean> WAS_AWAITED = new CompletableFuture<>();

    private final Check check = Check.named("idle").of(idle(() -> {}));

    @Override
    public List<Check> checks() {
      return List.of(check);
    }

    @Override
    public List<Plan> plans() {
      return List.of(Plan.named("slow").about(idle(SlowToVerify::linger)).by(check));
    }

    /** It counts looks and reads no clock, so a machine that stalls does not look like a wait. */
    private static void linger() {
      BEGUN.complete(true);
      for (int looks = 0; looks < 500 && !WAS_AWAITED.isDone(); ) {
        LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
        looks = COMMAND.join().getState() == Thread.State.WAITING ? looks + 1 : 0;
      }
      WAS_AWAITED.complete(true);
    }
  }

  @Test
  void aPlanIsNotAwaitedBeyondTheTime() throws Exception {
    Thread thread = Thread.currentThread();
    ClassLoader usual = thread.getContextClassLoader();
    SlowToVerify.COMMAND.complete(thread);
    Verb ended;
    try (URLClassLoader loader = listingOnly(SlowToVerify.class)) {
      thread.setContextClassLoader(loader);
      ended = Verb.run("check", "--all", "--time", "1ms", "--verdicts", folder, "--traces", folder);
    } finally {
      thread.setContextClassLoader(usual);
      SlowToVerify.WAS_AWAITED.complete(false);
    }
    assertThat(SlowToVerify.WAS_AWAITED).isCompletedWithValue(false);
    assertThat(ended.exitCode()).as(ended.err()).isEqualTo(Exit.INCONCLUSIVE);
    assertThat(SlowToVerify.BEGUN.get(1, TimeUnit.MINUTES)).isTrue();
  }

  private URLClassLoader listingOnly(Class<? extends Suite> suite) throws IOException {
    Path services = Files.createDirectories(folder.resolve("META-INF/services"));
    Files.writeString(services.resolve(Suite.class.getName()), suite.getName());
    return new URLClassLoader(new URL[] {folder.toUri().toURL()}, suite.getClassLoader()) {
      @Override
      public Enumeration<URL> getResources(String name) throws IOException {
        return name.endsWith(Suite.class.getName())
            ? findResources(name)
            : super.getResources(name);
      }
    };
  }
}
