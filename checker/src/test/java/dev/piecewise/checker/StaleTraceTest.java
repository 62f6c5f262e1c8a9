package dev.piecewise.checker;

import static dev.piecewise.checker.Fixtures.OPTIONS;
import static dev.piecewise.checker.Fixtures.between;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piecewise.checker.Fixtures.Greeter;
import dev.piecewise.checker.Fixtures.Idle;
import dev.piecewise.checker.junit.CheckTests;
import dev.piecewise.checker.stale.Doorman;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

class StaleTraceTest {
  @Test
  void aTraceOfWhichNoStepIsPossibleGuardsNothing(@TempDir Path folder) {
    between(() -> new Greeter(1), Idle::new)
        .invariant("it is quiet", view -> view.inFlight() == 0)
        .run(OPTIONS.traces(folder));
    Suite changed = () -> List.of(between(Idle::new, Idle::new));
    DynamicTest replay = CheckTests.staysFixed(changed, folder).toList().getFirst();

    assertThatThrownBy(replay.getExecutable()::execute)
        .hasMessageContaining("no step of the trace");
  }

  private static Path traceOf(Doorman broken, Path folder) throws IOException {
    Result found = broken.checks().getFirst().run(OPTIONS.traces(folder));
    return Files.move(found.trace().orElseThrow(), folder.resolve("door.trace"));
  }

  private static Executable staysFixed(Suite suite, Path folder) {
    return CheckTests.staysFixed(suite, folder).toList().getFirst().getExecutable();
  }

  @Test
  void aTraceThatIsStaleInPartPassesNeitherWithItsBugNorWithout(@TempDir Path folder)
      throws Throwable {
    traceOf(new Doorman("hello", false), folder);
    for (boolean fixed : List.of(false, true)) {
      assertThatThrownBy(staysFixed(new Doorman("good day", fixed), folder)::execute)
          .hasMessageContaining("the bug may still be there");
    }
    staysFixed(new Doorman(), folder).execute();
  }

  @Test
  void aRenamedPromiseOfProgressIsNotTakenForKept(@TempDir Path folder) {
    Check check = between(() -> new Greeter(1), Idle::new);
    Path trace =
        check.finishes("old", _ -> false).run(OPTIONS.traces(folder)).trace().orElseThrow();
    assertThat(check.finishes("new", _ -> false).replay(trace).outcome())
        .isEqualTo(Replay.Outcome.UNDECIDED);
  }

  private static void writePatch(Path folder, String arguments) throws IOException {
    Files.writeString(
        folder.resolve("door.patch"),
        """
        +++ b/Doorman.java
        @@
        -    this("hello", true);
        +    this(%s);
        """
            .formatted(arguments));
  }

  @Test
  void aTraceThatDivergesPassesJustIfItCatchesItsPlantedBug(@TempDir Path folder) throws Throwable {
    Files.copy(
        Path.of("src/test/java/dev/piecewise/checker/stale/Doorman.java"),
        folder.resolve("Doorman.java"));
    traceOf(new Doorman("good day", false), folder);
    writePatch(folder, "\"good day\", false");
    staysFixed(new Doorman(), folder).execute();
    writePatch(folder, "\"hello\", false");
    assertThatThrownBy(staysFixed(new Doorman(), folder)::execute)
        .hasMessageContaining("no longer catches");
  }
}
